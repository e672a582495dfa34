//! What a station does when its own link turns out slower than the roster says.
//!
//! If the link cannot bring one sum a round, the station would fall behind for ever, so it asks the
//! leader for longer rounds. If it cannot take the sums to the children, the station lets them go.

use crate::{Layout, MS, Micros, Round, SECOND};

/// How long a request for longer rounds stands. Then the link is tried at the usual pace again.
const HOLD: Micros = 10 * SECOND;
/// How long a choked relay takes no children. It doubles if that recurs.
const REST: Micros = 15 * SECOND;

/// A moment at which seals were queueing on the way here.
#[derive(Clone, Copy)]
struct Queue {
    since: Micros,
    ours: Round,
    parents: Round,
}

#[derive(Default)]
pub(crate) struct Strain {
    /// Where the links set the pace, queues are usual and fast links are few. A relay that rested would
    /// pass its children to a slower one, which would rest in turn, and the tree would fall apart.
    never_rests: bool,
    queue: Option<Queue>,
    pulse_at: Micros,
    /// The length of round that the link needs, and until when to say so.
    need: Option<(Micros, Micros)>,
    choked_since: Option<Micros>,
    rests: u32,
    resting_until: Option<Micros>,
}

impl Strain {
    pub fn new(layout: &Layout) -> Strain {
        Strain { never_rests: layout.fragments > 1, ..Strain::default() }
    }

    /// A pulse overtakes the seals that wait for the link, so it shows how many do. While some always
    /// do, they arrive as fast as the link can bring them.
    pub fn note_pulse(&mut self, now: Micros, parents: Round, ours: Round, period: Micros) {
        // A link on which nothing moved for a while was cut, not slow.
        let was_cut = now - std::mem::replace(&mut self.pulse_at, now) > SECOND;
        if was_cut || parents.since(ours) < 2 {
            self.queue = None;
            return;
        }
        let queue = *self.queue.get_or_insert(Queue { since: now, ours, parents });
        let (arrived, sealed) = (ours.since(queue.ours), parents.since(queue.parents));
        if arrived >= 2 && now - queue.since >= 400 * MS {
            // A queue that grows needs longer rounds, and so does a long one that hardly shrinks.
            if sealed > arrived || parents.since(ours) >= 4 {
                let pace = (now - queue.since) / arrived as Micros;
                self.need = Some(((pace * 3 / 2).min(3 * period), now + HOLD));
                if 3 * pace > 2 * period {
                    self.rest(now);
                }
            }
            self.queue = Some(Queue { since: now, ours, parents });
        }
    }

    /// What was measured may have been the old parent's link.
    pub fn forget_parent(&mut self) {
        (self.queue, self.need) = (None, None);
    }

    /// The length of round that this station needs, or zero.
    pub fn need(&self, now: Micros) -> Micros {
        self.need.filter(|(_, until)| now < *until).map_or(0, |(period, _)| period)
    }

    /// When sums wait for most of the children at once, the slow link is ours and not theirs.
    pub fn note_children(&mut self, now: Micros, waiting: usize, children: usize) {
        let choked = waiting >= 2 && 2 * waiting > children;
        self.choked_since = choked.then(|| self.choked_since.unwrap_or(now));
        if self.choked_since.take_if(|since| now - *since > 200 * MS).is_some() {
            self.rest(now);
        }
    }

    /// Takes the link to be too slow for relaying or leading.
    pub fn rest(&mut self, now: Micros) {
        if !self.is_resting(now) {
            let recurs = self.resting_until.is_some_and(|until| now < until + 4 * REST);
            self.rests = if recurs { self.rests + 1 } else { 0 };
        }
        self.resting_until = Some(now + (REST << self.rests.min(4)));
    }

    pub fn is_choked(&self) -> bool {
        !self.never_rests && self.choked_since.is_some()
    }

    /// Whether this station should neither relay nor lead for now.
    pub fn is_resting(&self, now: Micros) -> bool {
        !self.never_rests && self.resting_until.is_some_and(|until| now < until)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The need after a second of pulses, with a seal made every 100 ms and one arriving every `pace`.
    fn need_at(pace: Micros, head_start: u64) -> Micros {
        let mut strain = Strain::default();
        for beat in 0..=10 {
            let (now, parents) = (beat as Micros * 100 * MS, Round(head_start + beat));
            strain.note_pulse(now, parents, parents.min(Round((now / pace) as u64)), 100 * MS);
        }
        strain.need(SECOND)
    }

    #[test]
    fn a_growing_queue_asks_for_longer_rounds_and_a_quick_catch_up_does_not() {
        assert_eq!(need_at(200 * MS, 2), 300 * MS);
        assert!(need_at(50 * MS, 30) < 100 * MS);
    }
}
