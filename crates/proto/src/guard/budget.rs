//! How much each origin may move the model over time.
//!
//! The cap on one offer has to fit the slowest station's update, which stands for many sweeps. A fast
//! liar could send that much in every round. So an origin also earns one [allowance] a sweep, saves
//! up to one cap, and pays for its offers by their norm. A parcel is paid for by all of its origins
//! together, which holds a relay's whole branch to the same rule.
//!
//! [allowance]: crate::Terms::allowance_steps

use std::collections::BTreeMap;

use crate::{Chain, Entry, Round, StationId, Terms, Verdict};

/// What an origin is taken to have saved when its last offer did not come this way.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Opening {
    /// Nothing as of its last sealed update, so that it gains nothing by changing parent.
    Empty,
    /// A whole cap. For trusted branches, so that no repair has to wait for savings.
    Full,
}

/// An origin's savings, in sweeps of allowance, just after its offer to `round`.
#[derive(Clone, Copy)]
struct Savings {
    round: Round,
    sweeps: f64,
}

#[derive(Default)]
pub(crate) struct Budgets(BTreeMap<StationId, Savings>);

/// What some origins could spend on one round.
pub(crate) struct Purse {
    round: Round,
    allowance_steps: f64,
    sweeps: Vec<(StationId, f64)>,
}

impl Purse {
    /// The greatest norm that it pays for, in grid steps.
    pub fn steps(&self) -> f64 {
        self.allowance_steps * self.sweeps.iter().map(|(_, sweeps)| sweeps).sum::<f64>()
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

    /// What `origins` have for `round`, whose terms are `terms`.
    pub fn purse(
        &self,
        chain: &Chain,
        (round, terms): (Round, &Terms),
        origins: impl Iterator<Item = StationId>,
        opening: Opening,
    ) -> Purse {
        let layout = chain.layout();
        let allowance_steps = terms.allowance_steps(layout.len(layout.fragment_of(round)));
        // Each fragment is clipped alone, so a sweep's earnings come once for each of its rounds.
        let most = f64::from(layout.fragments)
            * (f64::from(terms.cap / terms.scale.grid) / allowance_steps).max(1.0);
        let saved = |origin| {
            let account = chain.books().ledger.account(origin);
            let sealed = account.map_or(Round(0), |account| account.last_round);
            let savings = match (self.0.get(&origin), opening) {
                (Some(known), _) if known.round >= sealed => *known,
                (_, Opening::Empty) => Savings { round: sealed, sweeps: 0.0 },
                (_, Opening::Full) => Savings { round, sweeps: most },
            };
            (origin, (savings.sweeps + round.since(savings.round) as f64).min(most))
        };
        Purse { round, allowance_steps, sweeps: origins.map(saved).collect() }
    }

    /// Has an origin's next purse opened afresh, as a new parent opens it.
    pub fn forget(&mut self, origin: StationId) {
        self.0.remove(&origin);
    }

    /// Pays for a sum of this norm. Each origin gives up the same share of its savings.
    pub fn spend(&mut self, purse: Purse, norm_steps: f64) {
        let kept = (1.0 - norm_steps / purse.steps()).max(0.0);
        for (origin, sweeps) in purse.sweeps {
            // Offers can arrive out of order, and the rounds between them are not earned twice.
            let known = self.0.get(&origin).map_or(Round(0), |known| known.round);
            self.0.insert(origin, Savings { round: purse.round.max(known), sweeps: sweeps * kept });
        }
    }
}
