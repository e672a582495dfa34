//! Runs whose models have tens or hundreds of fragments, so that a sweep is far longer than a round.

use rand::{Rng, SeedableRng};
use relaywood_proto::{MS, Micros, SECOND};

use crate::{Dice, Fault, Harm, Scenario, Target, log_uniform};

/// One ordinary seed in this many gets such a model. Each costs as much as some tens of others.
const RARITY: u32 = 250;
const LONGEST_SWEEP: Micros = 40 * SECOND;
/// The cost grows with the stations too, so larger clusters keep their small models.
const MOST_STATIONS: usize = 8;

impl Scenario {
    /// Another scenario for each seed: nearly always one with many fragments.
    pub fn draw_many_fragments(seed: u64) -> Scenario {
        Scenario::draw_with_few_fragments(seed).sometimes_split(1)
    }

    pub(crate) fn rarely_split(self) -> Scenario {
        self.sometimes_split(RARITY)
    }

    /// It has dice of its own, so that the other runs are as they would be without it.
    fn sometimes_split(mut self, rarity: u32) -> Scenario {
        let dice = &mut Dice::seed_from_u64(self.seed ^ 0x6672_6167);
        if !dice.random_ratio(1, rarity) || self.machines.len() > MOST_STATIONS {
            return self;
        }
        let fragments = log_uniform(dice, 10.0, 400.0) as u32;
        self.set_model(2 * fragments as usize, fragments);
        let round = log_uniform(dice, 100e3, 1e6) as Micros;
        let round = round.min(LONGEST_SWEEP / Micros::from(fragments));
        self.settings.round_ms = Some((round / MS) as u32);

        let sweep = round * Micros::from(fragments);
        self.calm_at = self.calm_at.max(sweep * dice.random_range(2..=6));
        self.faults = Fault::draw_all(dice, self.calm_at);
        if dice.random() {
            // Three files are saved at a time, so this disk is close to the pace of the rounds.
            let harm = Harm::SlowSync((round as f64 * log_uniform(dice, 2.5, 8.0)) as Micros);
            let (at, target) = (dice.random_range(0..sweep), Target::Random(1));
            self.faults.push(Fault { at, span: self.calm_at, target, harm });
        }
        self
    }
}
