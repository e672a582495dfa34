//! An update that is too old is down-weighted or refused, and the ledger shows it.

use relaywood_proto::{Event, Node, StationId, Verdict};

use super::{Checked, Checker, require};
use crate::{Happening, Phase, Record, Scenario};

const PROMISE: &str = "staleness";

pub struct Staleness {
    /// The staleness bound and the refusal age, where the settings fix them.
    limits: [Option<u32>; 2],
    stations: usize,
    /// A station that has applied a seal since it was last looked at.
    unchecked: Option<StationId>,
}

impl Staleness {
    pub fn new(scenario: &Scenario) -> Staleness {
        let limits = [scenario.settings.staleness_bound, scenario.settings.refuse_after];
        Staleness { limits, stations: scenario.machines.len(), unchecked: None }
    }
}

impl Checker for Staleness {
    fn see(&mut self, record: &Record, station: StationId, what: &Happening) -> Checked {
        if let Happening::Event(Event::Applied { .. }) = what {
            self.unchecked = Some(station);
        }
        let Some(sealed) = record.fresh_seal() else { return Ok(()) };
        let (round, Some(round_params)) = (sealed.seal.round, sealed.seal.round_params) else {
            return Ok(());
        };
        let used = [round_params.staleness_bound, round_params.refuse_after];
        let obeyed =
            self.limits.iter().zip(used).all(|(set, used)| set.is_none_or(|set| set == used));
        require!(obeyed, "round {round} has the limits {used:?}, not {:?}", self.limits);
        for entry in sealed.manifest.iter() {
            let (id, base) = (entry.id, record.updates[&entry.id].update.base);
            require!(
                base < round || record.is_liar(id.origin),
                "{id} is in round {round}, which its work had already seen"
            );
            let sweeps = (round.since(base) / u64::from(record.layout.fragments)) as u32;
            let age = sweeps.max(record.updates[&id].update.weighting.backlog);
            let due = match age {
                _ if sealed.seal.stride().is_some() => Verdict::ROLLED_BACK,
                _ if age > round_params.refuse_after => Verdict::Refused { age },
                _ if age > round_params.staleness_bound => Verdict::DownWeighted { age },
                _ => Verdict::Full,
            };
            // Only its origin knows an update's base, so a liar chooses its own verdicts.
            let right = entry.verdict == due || record.is_liar(id.origin);
            require!(right, "{id} got {:?}, and was due {due:?}", entry.verdict);
        }
        Ok(())
    }

    /// In the end every station can tell how many of each origin's updates were refused.
    fn inspect(&mut self, record: &Record, station: StationId, node: &Node) -> Checked {
        if record.phase != Phase::Drain || self.unchecked.take() != Some(station) {
            return Ok(());
        }
        let (chain, origins) = (node.chain(), (0..).map(StationId));
        let mut refusals = vec![0; self.stations];
        for accepted in record.updates.values() {
            if let Some((round, Verdict::Refused { .. })) = accepted.fate {
                refusals[accepted.update.id.origin.index()] += usize::from(round <= chain.round());
            }
        }
        for (origin, refused) in origins.zip(refusals) {
            let shown =
                chain.metadata().ledger.account(origin).map_or(0, |account| account.refused);
            require!(
                shown as usize == refused,
                "{station} shows {shown} refusals of {origin}'s {refused}"
            );
        }
        Ok(())
    }
}
