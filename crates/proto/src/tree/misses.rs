//! Noticing a parent that answers and brings seals, but under which our offers miss their rounds.

use crate::config::MISSED_OFFERS;
use crate::timers::MISSING_PER_HOP;
use crate::wire::ids::micros;
use crate::{Micros, StationId};

#[derive(Default)]
pub(super) struct Misses {
    /// The offers in a row that have missed their rounds, until when that is borne, and our least depth since.
    run: Option<(u32, Micros, usize)>,
    /// The parent that we left for those misses, until an offer through another shows who was to blame.
    suspect: Option<StationId>,
}

impl Misses {
    /// An offer has missed its round, `hops` from the centre. Gives the parent, if it is time to leave it.
    pub fn note(
        &mut self,
        now: Micros,
        parent: Option<StationId>,
        hops: usize,
        commit_latency_s: f32,
    ) -> Option<StationId> {
        // An ancestor that moves shortens our path, and its cure takes a commit latency to reach us.
        let cure = micros(2.0 * commit_latency_s);
        let first = (0, now + MISSING_PER_HOP * hops as Micros + cure, hops);
        let (count, until, hops_before) = self.run.unwrap_or(first);
        let until = if hops < hops_before { until.max(now + cure) } else { until };
        self.run = Some((count + 1, until, hops.min(hops_before)));
        let suspect = parent.filter(|_| count >= MISSED_OFFERS && now > until);
        self.suspect = suspect.or(self.suspect);
        suspect
    }

    /// An offer through `parent` has been sealed. If another was the suspect, that one was to blame.
    pub fn culprit(&mut self, parent: Option<StationId>) -> Option<StationId> {
        self.suspect.take().filter(|suspect| Some(*suspect) != parent)
    }

    pub fn forget(&mut self) {
        self.run = None;
    }
}
