//! The leader's slow work on the tree: demoting relays that have been left, and naming sponsors.

use std::collections::{BTreeMap, BTreeSet};

use crate::timers::backoff::Backoff;
use crate::timers::{DEMOTE_AFTER, DEMOTED_FOR};
use crate::{Amendment, Chain, Micros, Plan, Report, StationId};

#[derive(Default)]
pub(crate) struct Rebalancer {
    deserted_since: BTreeMap<StationId, Micros>,
    /// Who was demoted at the last review.
    demoted: BTreeSet<StationId>,
    backoffs: BTreeMap<StationId, Backoff>,
}

impl Rebalancer {
    /// The amendments that the cluster's report calls for. `is_alive` says who has been heard from.
    pub fn review(
        &mut self,
        now: Micros,
        (tip, plan): (&Chain, &Plan),
        report: &Report,
        is_alive: impl Fn(StationId) -> bool,
    ) -> Vec<Amendment> {
        let mut amendments = sponsorships(tip, report);
        let demoted = &tip.metadata().demoted;

        // One child with a bad link of its own does not condemn a relay.
        let mut deserted_since = BTreeMap::new();
        for deserters in report.deserted.chunk_by(|a, b| a.0 == b.0) {
            let relay = deserters[0].0;
            let planned =
                |id: &StationId| plan.parent(*id) == Some(relay) && tip.roster().is_trusted(*id);
            let children = tip.roster().iter().map(|(id, _)| id).filter(planned).take(8).count();
            if children > 0 && 2 * deserters.len() > children && !demoted.contains(&relay) {
                let since = self.deserted_since.get(&relay).copied().unwrap_or(now);
                deserted_since.insert(relay, since);
                amendments.extend((now - since > DEMOTE_AFTER).then_some(Amendment::Demote(relay)));
            }
        }
        self.deserted_since = deserted_since;

        let due = self.due_to_return(now, demoted);
        let fit = due.filter(|relay| is_alive(*relay) && !tip.is_quarantined(*relay));
        amendments.extend(fit.map(Amendment::Reinstate));
        amendments
    }

    /// Those of the `demoted` that have been so for long enough.
    fn due_to_return(
        &mut self,
        now: Micros,
        demoted: &BTreeSet<StationId>,
    ) -> impl Iterator<Item = StationId> {
        self.backoffs.retain(|_, backoff| !backoff.is_forgotten(now));
        for relay in demoted.difference(&self.demoted) {
            self.backoffs.entry(*relay).or_insert(DEMOTED_FOR).start(now);
        }
        self.demoted.clone_from(demoted);
        let waits = move |backoff: &Backoff| backoff.is_waiting(now);
        demoted.iter().copied().filter(move |relay| !self.backoffs.get(relay).is_some_and(waits))
    }
}

/// Makes each adopted leaf's parent its sponsor, and raises the alarm over a spoiled sum.
fn sponsorships(tip: &Chain, report: &Report) -> Vec<Amendment> {
    let (roster, sponsors) = (tip.roster(), &tip.metadata().sponsors);
    let mut adopted = report.adopted.clone();
    adopted.retain(|&(leaf, parent)| {
        let is_leaf = roster.get(leaf).is_some() && !roster.is_trusted(leaf);
        is_leaf && sponsors.of(leaf) != Some(parent) && roster.may_relay(parent)
    });
    adopted.dedup_by_key(|(leaf, _)| *leaf);
    let named = adopted.into_iter().map(|(leaf, sponsor)| Amendment::Sponsor { leaf, sponsor });
    let alarm = report.spoiled && !sponsors.is_alarmed(tip.round());
    named.chain(alarm.then_some(Amendment::Alarm)).collect()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::SECOND;

    #[test]
    fn a_relay_that_fails_again_at_once_is_demoted_for_twice_as_long() {
        let (mut rebalancer, demoted) = (Rebalancer::default(), BTreeSet::from([StationId(4)]));
        let mut seconds_demoted = |from_s: i64| {
            assert_eq!(rebalancer.due_to_return(from_s * SECOND, &BTreeSet::new()).count(), 0);
            (from_s..)
                .take_while(|at_s| rebalancer.due_to_return(at_s * SECOND, &demoted).count() == 0)
                .count()
        };
        assert_eq!([0, 110, 1000].map(&mut seconds_demoted), [90, 180, 90]);
    }
}
