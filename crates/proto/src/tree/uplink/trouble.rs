//! What can be wrong with a parent.

use super::{Parent, Situation, Uplink};
use crate::io::effects::Effects;
use crate::tree::links::{Answer, Links};
use crate::{Link, MS, Micros, MoveReason, SECOND, StationId};

/// A reason to look for another parent.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Trouble {
    /// There is no parent.
    Orphaned,
    /// A ping is late. Fallbacks are asked now, so that they have answered if it comes to silence.
    Late,
    /// A ping is so late that the parent is taken to be dead, paused or out of reach.
    Silent,
    /// The parent was caught sending something wrong, or losing what we send.
    Faulty(MoveReason),
    /// The parent answers, but no seals come.
    Stalled,
}

/// If the edge to `parent` has ended, why. There is then nothing to keep while looking for another.
pub(super) fn edge_ended(
    me: StationId,
    parent: Parent,
    links: &Links,
    effects: &Effects,
) -> Option<MoveReason> {
    let open = effects.is_open(Link::Out(parent.station));
    let Some(Answer { heartbeat, .. }) = links.answer(parent.station).filter(|_| open) else {
        return Some(MoveReason::Disconnected);
    };
    if heartbeat.path.contains(&me) {
        Some(MoveReason::Cycle)
    } else if heartbeat.echo > Some(parent.since) && heartbeat.edge != Some(parent.edge) {
        Some(MoveReason::Released)
    } else {
        None
    }
}

impl Uplink {
    pub(super) fn trouble(
        &self,
        now: Micros,
        situation: &Situation,
        links: &Links,
        effects: &mut Effects,
    ) -> Option<Trouble> {
        let Some(parent) = self.parent else { return Some(Trouble::Orphaned) };
        if let Some(fault) =
            self.backoffs.get(now, parent.station).and_then(|back_off| back_off.fault)
        {
            return Some(Trouble::Faulty(fault));
        }
        let overdue_at = links.overdue_at(parent.station);
        if overdue_at.is_some_and(|(_, silent_at)| effects.is_due(now, silent_at)) {
            return Some(Trouble::Silent);
        }
        let round_trip = links.round_trip(parent.station).unwrap_or(0);
        let patience = 3 * situation.period + round_trip + 200 * MS;
        // A fragment can take a long time to arrive, and the seals queue behind it.
        let is_fetching = !situation.whole && !self.has_outrun_parent(links);
        let patience = if is_fetching { patience.max(30 * SECOND) } else { patience };
        if now > situation.progress_at.max(parent.since) + patience {
            return Some(Trouble::Stalled);
        }
        let late = overdue_at.is_some_and(|(late_at, _)| effects.is_due(now, late_at));
        late.then_some(Trouble::Late)
    }

    /// Whether our metadata is newer than the parent's. If so, it cannot give us fragments that match them.
    pub(super) fn has_outrun_parent(&self, links: &Links) -> bool {
        self.parents_answer(links).is_some_and(|answer| answer.lead < 0)
    }

    pub(super) fn parents_answer<'a>(&self, links: &'a Links) -> Option<&'a Answer> {
        links.answer(self.parent?.station)
    }
}
