//! The newest notes of each station, in the order in which they arrived.

use std::collections::BTreeMap;

use super::notes::{AgedNote, Note};
use crate::{MS, Micros, StationId};

/// Where a note came from. It is never sent back there.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Source {
    Own,
    Child(StationId),
    Parent,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Kind {
    StationMetrics,
    Repair,
    Scalars,
}

struct Kept {
    station: StationId,
    made_at: Micros,
    source: Source,
    note: Note,
}

/// A place in the order of arrival. A neighbour has been sent everything before its cursor.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Cursor(u64);

/// It holds one note of each kind for each station, so a slow neighbour skips old news instead of
/// queueing it.
#[derive(Default)]
pub(crate) struct NoteStore {
    notes: BTreeMap<Cursor, Kept>,
    places: BTreeMap<(StationId, Kind), Cursor>,
    end: Cursor,
}

impl NoteStore {
    /// Keeps a note, unless a newer one has come by another path.
    pub fn keep(
        &mut self,
        now: Micros,
        source: Source,
        AgedNote { station, age_ms, note }: AgedNote,
    ) {
        let kind = match note {
            Note::StationMetrics(_) => Kind::StationMetrics,
            Note::Repair(_) => Kind::Repair,
            Note::Scalars(_) => Kind::Scalars,
        };
        let made_at = now - Micros::from(age_ms) * MS;
        if self.get(station, kind).is_some_and(|(held_at, _)| held_at > made_at) {
            return;
        }
        if let Some(old) = self.places.insert((station, kind), self.end) {
            self.notes.remove(&old);
        }
        self.notes.insert(self.end, Kept { station, made_at, source, note });
        self.end.0 += 1;
    }

    /// A station's note, and when it was made.
    pub fn get(&self, station: StationId, kind: Kind) -> Option<(Micros, &Note)> {
        let kept = &self.notes[self.places.get(&(station, kind))?];
        Some((kept.made_at, &kept.note))
    }

    /// Up to `limit` notes from `cursor` on, other than those from `neighbour`.
    pub fn take(
        &self,
        now: Micros,
        cursor: &mut Cursor,
        neighbour: Source,
        limit: usize,
    ) -> Vec<AgedNote> {
        let mut news = self.notes.range(*cursor..).filter(|(_, note)| note.source != neighbour);
        let pass = |(_, kept): (_, &Kept)| AgedNote {
            station: kept.station,
            age_ms: super::millis(now - kept.made_at),
            note: kept.note.clone(),
        };
        let taken = news.by_ref().take(limit).map(pass).collect();
        *cursor = news.next().map_or(self.end, |(next, _)| *next);
        taken
    }

    pub fn is_at_end(&self, cursor: Cursor) -> bool {
        cursor == self.end
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{MoveReason, Repair};

    fn aged(station: u32, age_ms: u32, silence_ms: u32) -> AgedNote {
        let repair =
            Repair { from: StationId(0), to: None, reason: MoveReason::Silent, silence_ms };
        AgedNote { station: StationId(station), age_ms, note: Note::Repair(repair) }
    }

    #[test]
    fn a_neighbour_gets_only_the_newest_of_what_it_did_not_send() {
        let (mut note_store, mut cursor, child) = (NoteStore::default(), Cursor(0), StationId(7));
        note_store.keep(0, Source::Parent, aged(1, 50, 1));
        note_store.keep(0, Source::Parent, aged(2, 0, 2));
        note_store.keep(0, Source::Child(child), aged(3, 0, 3));
        note_store.keep(0, Source::Parent, aged(1, 10, 4));
        note_store.keep(0, Source::Parent, aged(1, 90, 5));
        let mut take = || note_store.take(5 * MS, &mut cursor, Source::Child(child), 1);
        assert_eq!([take(), take(), take()], [vec![aged(2, 5, 2)], vec![aged(1, 15, 4)], vec![]]);
    }
}
