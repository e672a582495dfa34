//! The leader's slow work on the tree: demoting relays that have been left, and naming sponsors.

use std::collections::BTreeMap;

use crate::{Amendment, Chain, Micros, Plan, Report, SECOND, StationId};

/// Local repair deals with shorter absences, and the plan stays as it is.
const DEMOTE_AFTER: Micros = 12 * SECOND;
const REINSTATE_AFTER: Micros = 90 * SECOND;

#[derive(Default)]
pub(crate) struct Rebalancer {
    deserted_since: BTreeMap<StationId, Micros>,
    demoted_since: BTreeMap<StationId, Micros>,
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

        self.demoted_since.retain(|relay, _| demoted.contains(relay));
        for &relay in demoted {
            let since = *self.demoted_since.entry(relay).or_insert(now);
            if now - since > REINSTATE_AFTER && is_alive(relay) && !tip.is_quarantined(relay) {
                amendments.push(Amendment::Reinstate(relay));
            }
        }
        amendments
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
