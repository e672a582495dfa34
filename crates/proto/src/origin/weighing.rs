//! How much work an update stands for, and how often a station that hears no seals makes one.
//!
//! Every station counts equally, so an update's weight is the time for which its trainer worked. Nothing
//! here makes it lighter for its age. That is for the staleness rule alone, whose verdicts are on record.

use crate::config::{PROMPT_SWEEPS, PROMPT_UPDATES, SHARE_OF_BACKLOG};
use crate::{FragmentId, Layout, Micros, Round, SECOND};

/// How long one sweep and one step of the trainer take.
#[derive(Clone, Copy)]
pub(crate) struct Pace {
    pub sweep: Micros,
    pub step: Micros,
}

/// A fragment's latest update.
#[derive(Clone, Copy)]
struct Latest {
    /// When it was flushed, on the clock that stops while the trainer does.
    worked: Micros,
    /// The newest sealed round at the time.
    heard: Round,
    /// The weight of all the fragment's updates since that round was heard of.
    backlog: f32,
}

pub(crate) struct Weigher {
    latest: Vec<Option<Latest>>,
    /// The time for which the trainer has stood still.
    idle: Micros,
    /// When its next step will be long overdue.
    overdue_at: Option<Micros>,
}

impl Weigher {
    pub fn new(layout: &Layout) -> Weigher {
        Weigher { latest: vec![None; layout.fragments as usize], idle: 0, overdue_at: None }
    }

    pub fn note_step(&mut self, now: Micros, pace: Pace) {
        self.idle = now - self.worked(now);
        self.overdue_at = Some(now + 2 * (pace.step + pace.sweep));
    }

    /// The trainer's own clock. It stops once a step is long overdue, because a pause is not work.
    fn worked(&self, now: Micros) -> Micros {
        self.overdue_at.map_or(now, |at| now.min(at)) - self.idle
    }

    /// The sweeps of work in an update that is flushed at `at`. The first after a start stands for one
    /// sweep or one step, however long the station had to wait before it could log anything.
    pub fn weight(&self, fragment: FragmentId, at: Micros, pace: Pace) -> f32 {
        // A step that ends a pause counts, although the clock stood still for it.
        let least = pace.step.clamp(1, pace.sweep / 2);
        let since = |latest: Latest| (self.worked(at) - latest.worked).max(least);
        let covered = self.latest[fragment.index()].map_or(pace.step.max(pace.sweep), since);
        covered as f32 / pace.sweep as f32
    }

    /// The sweeps of work that have been logged for a fragment since the newest seal, `heard`, came.
    pub fn backlog(&self, fragment: FragmentId, heard: Round) -> f32 {
        let latest = self.latest[fragment.index()].filter(|latest| latest.heard == heard);
        latest.map_or(0.0, |latest| latest.backlog)
    }

    /// The fragment to flush when a round of `due` is about to close. A leader that cannot seal puts off
    /// the same round again and again, and the fragments must go on taking turns.
    pub fn next_in_turn(&self, due: FragmentId, heard: Round) -> FragmentId {
        if self.backlog(due, heard) == 0.0 {
            return due;
        }
        let fragments = (0..).map(FragmentId).zip(&self.latest);
        let oldest = fragments.min_by_key(|(_, latest)| latest.map(|latest| latest.worked));
        oldest.map_or(due, |(fragment, _)| fragment)
    }

    pub fn note_update(&mut self, flush: (FragmentId, f32), at: Micros, heard: Round) {
        let (fragment, weight) = flush;
        let (worked, backlog) = (self.worked(at), self.backlog(fragment, heard) + weight);
        self.latest[fragment.index()] = Some(Latest { worked, heard, backlog });
    }

    /// Whether work of this weight can wait for a later update, which may weigh up to `room`.
    pub fn may_wait(
        &self,
        weight: f32,
        backlog: f32,
        room: f32,
        waiting: usize,
        pace: Pace,
    ) -> bool {
        let is_prompt = waiting < (PROMPT_SWEEPS * self.latest.len()).min(PROMPT_UPDATES);
        let in_time = if is_prompt { SECOND as f32 / pace.sweep as f32 } else { f32::INFINITY };
        let next_time = weight + 1.0 + (pace.step / pace.sweep) as f32;
        next_time <= (SHARE_OF_BACKLOG * backlog).min(room).min(in_time)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const PACE: Pace = Pace { sweep: SECOND, step: SECOND / 2 };
    const FIRST: FragmentId = FragmentId(0);

    fn after_one_update() -> Weigher {
        let mut weigher = Weigher::new(&Layout::new(&[[4, 1]], 1));
        weigher.note_step(0, PACE);
        weigher.note_update((FIRST, 1.0), 0, Round(7));
        weigher
    }

    #[test]
    fn work_that_could_not_be_logged_for_a_while_keeps_its_weight() {
        let mut weigher = after_one_update();
        (1..=200).for_each(|step| weigher.note_step(step * PACE.step, PACE));
        assert_eq!(weigher.weight(FIRST, 100 * SECOND, PACE), 100.0);
    }

    #[test]
    fn a_pause_in_training_has_next_to_no_weight() {
        let mut weigher = after_one_update();
        assert_eq!(weigher.weight(FIRST, 99 * SECOND, PACE), 3.0);
        weigher.note_step(99 * SECOND, PACE);
        assert_eq!(weigher.weight(FIRST, 100 * SECOND, PACE), 4.0);
    }

    #[test]
    fn the_step_that_ends_a_pause_is_not_lost() {
        let mut weigher = after_one_update();
        weigher.note_update((FIRST, 3.0), 50 * SECOND, Round(7));
        weigher.note_step(99 * SECOND, PACE);
        assert_eq!(weigher.weight(FIRST, 99 * SECOND, PACE), 0.5);
    }

    #[test]
    fn the_trainers_clock_does_not_go_back_when_the_rounds_get_shorter() {
        let (mut weigher, quick) = (after_one_update(), Pace { sweep: SECOND / 2, ..PACE });
        weigher.note_update((FIRST, 3.0), 50 * SECOND, Round(7));
        weigher.note_step(50 * SECOND, quick);
        assert_eq!(weigher.weight(FIRST, 51 * SECOND, quick), 2.0);
    }

    #[test]
    fn a_backlog_ends_with_the_next_seal() {
        let mut weigher = after_one_update();
        weigher.note_update((FIRST, 2.0), 2 * SECOND, Round(7));
        assert_eq!([7, 8].map(|heard| weigher.backlog(FIRST, Round(heard))), [3.0, 0.0]);
    }
}
