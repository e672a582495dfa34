//! How much each origin may move the model over time.
//!
//! The cap on one offer has to fit the slowest station's update, which stands for many sweeps. A fast
//! liar could send that much in every round. So an origin also earns one [allowance] a sweep, saves
//! up to one cap, and pays for its offers by their norm. A parcel is paid for by all of its origins
//! together, which holds a relay's whole branch to the same rule.
//!
//! A trusted origin may also save up for a backlog, which has its full weight until the staleness bound.
//! Savings are kept as a norm, so they still pay for that backlog if the clip falls while it waits.
//!
//! [allowance]: crate::RoundParams::allowance_steps

use std::collections::BTreeMap;

use crate::config::MAX_BACKLOG_SWEEPS;
use crate::{Chain, Entry, Round, RoundParams, StationId, Verdict};

/// What an origin is taken to have saved when its last offer did not come this way.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Opening {
    /// Nothing as of its last sealed update, so that it gains nothing by changing parent.
    Empty,
    /// All that it may save. For trusted branches, so that no repair has to wait for savings.
    Full,
}

/// An origin's savings just after its offer to `round`, and the most that it may save. Both are norms.
#[derive(Clone, Copy)]
struct Savings {
    round: Round,
    saved: f64,
    limit: f64,
}

#[derive(Default)]
pub(crate) struct Budgets(BTreeMap<StationId, Savings>);

/// What some origins could spend on one round.
pub(crate) struct Purse {
    quant_step: f64,
    savings: Vec<(StationId, Savings)>,
}

impl Purse {
    /// The greatest norm that it pays for, in quantisation steps.
    pub fn steps(&self) -> f64 {
        self.savings.iter().map(|(_, savings)| savings.saved).sum::<f64>() / self.quant_step
    }
}

impl Budgets {
    /// The origins that add something to a sum with this manifest. Refusals earn nothing.
    pub fn payers(manifest: &[Entry]) -> impl Iterator<Item = StationId> {
        let weighs =
            |offer: &&[Entry]| offer.iter().any(|e| !matches!(e.verdict, Verdict::Refused { .. }));
        let offers = manifest.chunk_by(|a, b| a.id.origin == b.id.origin);
        offers.filter(weighs).map(|offer| offer[0].id.origin)
    }

    /// What `origins` have for `round`, under its parameters.
    pub fn purse(
        &self,
        chain: &Chain,
        (round, round_params): (Round, &RoundParams),
        origins: impl Iterator<Item = StationId>,
        opening: Opening,
    ) -> Purse {
        let layout = chain.layout();
        let quant_step = f64::from(round_params.scale.quant_step);
        let allowance =
            quant_step * round_params.allowance_steps(layout.len(layout.fragment_of(round)));
        let backlog = match opening {
            Opening::Empty => 0.0,
            Opening::Full => {
                allowance * f64::from(round_params.staleness_bound.min(MAX_BACKLOG_SWEEPS))
            }
        };
        // Each fragment is clipped alone, so a sweep's earnings come once for each of its rounds.
        let most =
            f64::from(layout.fragments) * (f64::from(round_params.cap).max(allowance) + backlog);
        let savings = |origin| {
            let account = chain.metadata().ledger.account(origin);
            let sealed = account.map_or(Round(0), |account| account.last_round);
            let unknown = Savings { round: sealed, saved: 0.0, limit: 0.0 };
            let known = self.0.get(&origin).filter(|known| known.round >= sealed);
            let before = known.copied().unwrap_or(unknown);
            // A trusted origin's limit never falls, and it is given whatever the limit rises by.
            let (limit, gift) = match opening {
                Opening::Empty => (most, 0.0),
                Opening::Full => (most.max(before.limit), (most - before.limit).max(0.0)),
            };
            let earned = allowance * round.since(before.round) as f64;
            (origin, Savings { round, saved: (before.saved + earned + gift).min(limit), limit })
        };
        Purse { quant_step, savings: origins.map(savings).collect() }
    }

    /// Has an origin's next purse opened afresh, as a new parent opens it.
    pub fn forget(&mut self, origin: StationId) {
        self.0.remove(&origin);
    }

    /// Pays for a sum of this norm. Each origin gives up the same share of its savings.
    pub fn spend(&mut self, purse: Purse, norm_steps: f64) {
        let kept = (1.0 - norm_steps / purse.steps()).max(0.0);
        for (origin, Savings { round, saved, limit }) in purse.savings {
            // Offers can arrive out of order, and the rounds between them are not earned twice.
            let known = self.0.get(&origin).map_or(Round(0), |known| known.round);
            self.0.insert(origin, Savings { round: round.max(known), saved: saved * kept, limit });
        }
    }

    pub fn assert_invariants(&self) {
        let is_lawful = |savings: &Savings| (0.0..=savings.limit).contains(&savings.saved);
        assert!(
            self.0.values().all(is_lawful),
            "an origin is in debt, or has saved beyond its limit"
        );
    }
}
