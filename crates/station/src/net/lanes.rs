//! Two lanes of messages on one stream of bytes.
//!
//! Messages are cut into chunks, so that a small one can overtake a large one that is half sent.
//! A chunk starts with 16 bits: its lane, whether it ends its message, and its length.

use std::collections::VecDeque;
use std::io;

use relaywood_proto::{Lane, Message, Rejection};
use tokio::io::{AsyncRead, AsyncReadExt};

const BULK: u16 = 1 << 15;
const LAST: u16 = 1 << 14;
const LEN_MASK: u16 = LAST - 1;
const MAX_CONTROL_LEN: usize = 1 << 20;

/// Something to put on a connection.
#[derive(Clone, Debug)]
pub enum Outgoing {
    /// A message, on its own lane.
    Message(Message),
    /// Any bytes, framed as a message.
    Payload(Lane, Vec<u8>),
    /// Any bytes, not framed at all.
    Raw(Vec<u8>),
}

/// A place in a lane's queue.
enum Slot {
    /// It is encoded only when its turn comes. Until then, its vector is shared with other links.
    Message(Box<Message>),
    Bytes {
        bytes: Vec<u8>,
        taken: usize,
    },
    Raw(Vec<u8>),
    /// The point at which the node is told that a bulk message has left.
    Mark,
}

/// What waits to be sent on one connection.
#[derive(Default)]
pub struct Lanes {
    control: VecDeque<Slot>,
    bulk: VecDeque<Slot>,
}

impl Lanes {
    pub fn push(&mut self, outgoing: Outgoing) {
        let (lane, slot) = match outgoing {
            Outgoing::Message(message) => (message.lane(), Slot::Message(Box::new(message))),
            Outgoing::Payload(lane, bytes) => (lane, Slot::Bytes { bytes, taken: 0 }),
            Outgoing::Raw(bytes) => (Lane::Control, Slot::Raw(bytes)),
        };
        match lane {
            Lane::Control => self.control.push_back(slot),
            Lane::Bulk => self.bulk.push_back(slot),
        }
    }

    /// Asks to be told, by [`fill`](Self::fill), when the bulk lane has got this far.
    pub fn mark(&mut self) {
        self.bulk.push_back(Slot::Mark);
    }

    pub fn waiting(&self) -> usize {
        self.control.len() + self.bulk.len()
    }

    /// Moves about `budget` bytes to `out`, control first, and counts the marks that it passes.
    pub fn fill(&mut self, out: &mut Vec<u8>, budget: usize) -> usize {
        let mut marks = 0;
        for (queue, lane_bit) in [(&mut self.control, 0), (&mut self.bulk, BULK)] {
            while let Some(slot) = queue.front_mut() {
                let room = budget.saturating_sub(out.len()).min(LEN_MASK.into());
                match slot {
                    Slot::Mark => marks += 1,
                    _ if room == 0 => return marks,
                    Slot::Raw(bytes) => out.append(bytes),
                    Slot::Message(message) => {
                        *slot = Slot::Bytes { bytes: message.encode(), taken: 0 };
                        continue;
                    }
                    Slot::Bytes { bytes, taken } => {
                        let chunk = &bytes[*taken..bytes.len().min(*taken + room)];
                        *taken += chunk.len();
                        let last_bit = if *taken == bytes.len() { LAST } else { 0 };
                        out.extend((lane_bit | last_bit | chunk.len() as u16).to_le_bytes());
                        out.extend(chunk);
                        if last_bit == 0 {
                            continue;
                        }
                    }
                }
                queue.pop_front();
            }
        }
        marks
    }
}

/// The half-received message of each lane. It grows only as bytes arrive.
pub struct Assembler {
    control: Vec<u8>,
    bulk: Vec<u8>,
    max_len: usize,
}

impl Assembler {
    pub fn new(max_len: usize) -> Assembler {
        Assembler { control: Vec::new(), bulk: Vec::new(), max_len }
    }

    /// Reads until some message is whole. After a rejection the stream is of no more use.
    pub async fn next(
        &mut self,
        input: &mut (impl AsyncRead + Unpin),
    ) -> io::Result<Result<Vec<u8>, Rejection>> {
        loop {
            let header = input.read_u16_le().await?;
            let (message, max_len) = match header & BULK {
                0 => (&mut self.control, MAX_CONTROL_LEN.min(self.max_len)),
                _ => (&mut self.bulk, self.max_len),
            };
            let (start, len) = (message.len(), usize::from(header & LEN_MASK));
            if start + len > max_len {
                return Ok(Err(Rejection::Malformed("a message longer than any honest one")));
            }
            if len == 0 && header & LAST == 0 {
                return Ok(Err(Rejection::Malformed("an empty chunk")));
            }
            message.resize(start + len, 0);
            input.read_exact(&mut message[start..]).await?;
            if header & LAST != 0 {
                return Ok(Ok(std::mem::take(message)));
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn send(lanes: &mut Lanes, wire: &mut Vec<u8>) -> usize {
        let mut batch = Vec::new();
        let marks = lanes.fill(&mut batch, 4096);
        wire.extend(batch);
        marks
    }

    #[tokio::test]
    async fn control_overtakes_a_bulk_message_that_is_half_sent() {
        let (mut lanes, mut wire) = (Lanes::default(), Vec::new());
        let long: Vec<u8> = (0..10_000).map(|i| i as u8).collect();
        lanes.push(Outgoing::Payload(Lane::Bulk, long.clone()));
        lanes.mark();
        assert_eq!(send(&mut lanes, &mut wire), 0);
        lanes.push(Outgoing::Payload(Lane::Control, b"ping".to_vec()));
        assert_eq!([(); 2].map(|()| send(&mut lanes, &mut wire)), [0, 1]);
        assert_eq!(lanes.waiting(), 0);

        let (mut assembler, mut input) = (Assembler::new(10_000), &wire[..]);
        assert_eq!(assembler.next(&mut input).await.unwrap(), Ok(b"ping".to_vec()));
        assert_eq!(assembler.next(&mut input).await.unwrap(), Ok(long));
    }

    #[tokio::test]
    async fn an_overlong_message_is_rejected_before_its_bytes_are_read() {
        let header = (BULK | 5000).to_le_bytes();
        assert!(Assembler::new(4999).next(&mut &header[..]).await.unwrap().is_err());
    }
}
