//! An accepted update is in exactly one seal, unless its only copy was destroyed first. Its origin
//! reports no verdict that could still change.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use relaywood_proto::{Event, FragmentId, Round, StationId, Update, UpdateId, Vector};

use super::{Checked, Checker, require};
use crate::{Happening, Record};

const PROMISE: &str = "exactly once";

#[derive(Default)]
pub struct ExactlyOnce {
    /// What each trainer has handed over, and its node has not accepted yet.
    flushes: BTreeMap<StationId, VecDeque<(FragmentId, Round, Vec<i32>)>>,
    ids: BTreeSet<UpdateId>,
}

impl ExactlyOnce {
    /// An accepted update has a new id, and is the trainer's next piece of work, unchanged.
    fn accept(&mut self, station: StationId, update: &Update) -> Checked {
        let id = update.id;
        require!(
            id.origin == station && self.ids.insert(id),
            "station {station} reused the id {id}"
        );
        let flush = self.flushes.entry(station).or_default().pop_front();
        let same = flush.is_some_and(|(fragment, base, values)| {
            (fragment, base) == (update.fragment, update.base)
                && update.values.unpack(values.len()) == Ok(Vector(values))
        });
        require!(same, "{id} is not what the trainer handed over");
        Ok(())
    }
}

impl Checker for ExactlyOnce {
    fn see(&mut self, record: &Record, station: StationId, what: &Happening) -> Checked {
        match *what {
            Happening::Started => drop(self.flushes.remove(&station)),
            Happening::Flush(fragment, base, values) => {
                self.flushes.entry(station).or_default().push_back((
                    fragment,
                    base,
                    values.to_vec(),
                ));
            }
            Happening::Event(Event::Accepted(update)) => self.accept(station, update)?,
            Happening::Event(Event::Recovered(update)) => {
                let id = update.id;
                let (accepted, len) =
                    (&record.updates[&id].update, record.layout.len(update.fragment));
                // The code has spare bits, which may flip and change no value.
                let is_same = *accepted
                    == Update { values: accepted.values.clone(), ..update.clone() }
                    && accepted.values.unpack(len) == update.values.unpack(len);
                require!(is_same, "{id} changed on the disk");
            }
            Happening::Event(Event::Settled { id, outcome, .. }) => {
                let fate = record.updates.get(id).and_then(|accepted| accepted.fate);
                let is_final = fate.is_some_and(|(round, _)| round <= record.branches.stable);
                require!(is_final, "{id} was let go before a stable seal named it");
                require!(
                    // A liar may have sent the update to another round than its node offered it to.
                    outcome.is_none() || *outcome == fate || record.is_liar(station),
                    "{id}: {outcome:?} is not {fate:?}"
                );
            }
            _ => {}
        }
        let Some(sealed) = record.fresh_seal() else { return Ok(()) };
        let round = sealed.seal.round;
        require!(sealed.manifest.is_sorted_by(|a, b| a.id < b.id), "round {round} repeats an id");
        for id in sealed.manifest.iter().map(|entry| entry.id) {
            let first = record.updates.get(&id).and_then(|accepted| accepted.fate);
            require!(first.is_some(), "round {round} names {id}, which nobody had accepted");
            require!(first.is_some_and(|f| f.0 == round), "{id} is in round {round} and {first:?}");
        }
        Ok(())
    }

    fn finish(&mut self, record: &Record) -> Checked {
        let lost = record.owed().next().map(|accepted| accepted.update.id);
        require!(lost.is_none(), "{lost:?} is in no seal");
        Ok(())
    }
}
