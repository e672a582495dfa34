//! What a station promises when it vouches for a council, as in the first phase of Paxos.
//!
//! It has told that council how far it has come. If it then helped a later seal of an earlier term to
//! become stable, the council would go on without that seal. So it writes down the council's term, and
//! from then on counts towards no earlier one. That also keeps a term from being used twice.

use bytes::Bytes;

use crate::io::effects::Effects;
use crate::state::term::MAX_TERM;
use crate::{File, Halt, Ticket, encode};

/// Each promise is an epoch and a term, since each epoch starts its terms afresh.
#[derive(Default)]
pub(crate) struct Promise {
    made: (u32, u64),
    durable: (u32, u64),
    writing: Option<(Ticket, (u32, u64))>,
}

fn term_in(epoch: u32, promise: (u32, u64)) -> u64 {
    if promise.0 == epoch { promise.1 } else { 0 }
}

impl Promise {
    /// Reads the records of [`File::Promise`].
    pub fn open(records: &[Bytes], effects: &mut Effects) -> Promise {
        let read = records.first().map(|record| postcard::from_bytes(record)).transpose();
        let read = read.inspect_err(|_| effects.halt(Halt::Undecodable(File::Promise)));
        let made = read.ok().flatten().unwrap_or_default();
        Promise { made, durable: made, writing: None }
    }

    /// Promises to count towards no term before `term`.
    pub fn make(&mut self, epoch: u32, term: u64, effects: &mut Effects) {
        if term > self.term(epoch) && term < MAX_TERM {
            self.made = (epoch, term);
        }
        // Whoever needs the promise asks until it is durable.
        if self.made != self.durable && self.writing.is_none() {
            let ticket = effects.replace(File::Promise, vec![encode(&self.made).into()]);
            self.writing = Some((ticket, self.made));
        }
    }

    pub fn handle_synced(&mut self, ticket: Ticket) {
        if let Some((_, promise)) = self.writing.take_if(|(writing, _)| *writing == ticket) {
            self.durable = promise;
        }
    }

    /// The earliest term that this station still counts towards.
    pub fn term(&self, epoch: u32) -> u64 {
        term_in(epoch, self.made)
    }

    /// As much of that as a restart would keep. Only this may be told to a council.
    pub fn durable_term(&self, epoch: u32) -> u64 {
        term_in(epoch, self.durable)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Output;

    #[test]
    fn a_promise_is_told_once_it_is_synced_and_then_outlasts_a_restart() {
        let (mut promise, mut effects) = (Promise::default(), Effects::default());
        promise.make(1, 7, &mut effects);
        assert_eq!((promise.term(1), promise.durable_term(1)), (7, 0));
        let Some(Output::Write(ticket, write)) = effects.pop() else {
            panic!("nothing is written")
        };
        promise.handle_synced(ticket);
        assert_eq!(promise.durable_term(1), 7);

        let reopened = Promise::open(&write.records, &mut effects);
        assert_eq!((reopened.term(1), reopened.durable_term(1)), (7, 7));
        assert_eq!(reopened.term(2), 0);
    }
}
