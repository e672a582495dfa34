//! A station's monotonic clock, which agrees with nobody's.

use rand::Rng;
use relaywood_proto::{Micros, SECOND};

use crate::Dice;

const MILLION: i64 = 1_000_000;

#[derive(Clone, Copy, Debug)]
pub(crate) struct Clock {
    offset: Micros,
    drift_ppm: i64,
}

impl Clock {
    /// A clock for one start of a station. It may read less than that of the start before.
    pub fn draw(dice: &mut Dice, now: Micros, max_drift_ppm: i64) -> Clock {
        let mut clock =
            Clock { offset: 0, drift_ppm: dice.random_range(-max_drift_ppm..=max_drift_ppm) };
        let reading = if dice.random() { 0 } else { dice.random_range(0..100_000 * SECOND) };
        clock.offset = reading - clock.read(now);
        clock
    }

    pub fn read(&self, now: Micros) -> Micros {
        self.offset + now + (now * self.drift_ppm).div_euclid(MILLION)
    }

    /// A true time, no earlier than `now`, by which the clock has reached `reading`.
    pub fn when(&self, now: Micros, reading: Micros) -> Micros {
        let wait = reading.saturating_sub(self.read(now)).clamp(0, 3600 * SECOND);
        now + wait * MILLION / (MILLION + self.drift_ppm) + 2
    }

    pub fn jump(&mut self, span: Micros) {
        self.offset += span;
    }
}
