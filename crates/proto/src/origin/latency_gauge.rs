//! Measuring a station's *commit latency*: the time from a round's close at the station to its seal's arrival.
//!
//! The leader sets the length of rounds, the horizon and the learning rate by the latencies that stations
//! report. A station that is catching up gets old seals, and must not pass their age off as its latency.

use crate::Micros;
use crate::timers::recent::Recent;
use crate::timers::{LATENCY_JUMP, LATENCY_PATIENCE};

#[derive(Default)]
pub(crate) struct LatencyGauge {
    latencies: Recent,
    /// When a jump was first seen, or last seen to have shrunk, and by how many rounds we trailed then.
    jump: Option<(Micros, u64)>,
    /// The last seal's latency, whether or not it is believed.
    pub latest: Micros,
}

impl LatencyGauge {
    /// A seal has come `span` after its round closed here, and `trailing` later rounds have closed too.
    pub fn note(&mut self, now: Micros, span: Micros, trailing: u64) {
        // No seal comes before its round has closed, so the schedule was wrong. Taken for a short commit latency,
        // it would make the true one look like a jump.
        if span < 0 {
            return;
        }
        self.latest = span;
        if self.get().is_some_and(|usual| span > 2 * usual + LATENCY_JUMP) {
            let (since, trailed) = *self.jump.get_or_insert((now, trailing));
            if trailing + 1 < trailed {
                self.jump = Some((now, trailing));
                return;
            } else if now - since < LATENCY_PATIENCE {
                return;
            }
            self.latencies = Recent::default();
        }
        self.jump = None;
        self.latencies.push(now, span);
    }

    /// The commit latency, once a seal has come.
    pub fn get(&self) -> Option<Micros> {
        self.latencies.lately()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{MS, SECOND};

    const PERIOD: Micros = 100 * MS;

    /// The latency after each of some seals, which come `gap` apart and trail by these many rounds.
    fn latencies(gap: Micros, trailing: impl Iterator<Item = u64>) -> Vec<Micros> {
        let mut gauge = LatencyGauge::default();
        gauge.note(0, 3 * PERIOD, 3);
        let note = |(count, trailing): (Micros, u64)| {
            gauge.note(60 * SECOND + count * gap, trailing as Micros * PERIOD, trailing);
            gauge.get().unwrap()
        };
        (0..).zip(trailing).map(note).collect()
    }

    #[test]
    fn a_catch_up_is_not_taken_for_a_long_commit_latency_however_slow_it_is() {
        for gap in [MS, 300 * MS] {
            assert!(latencies(gap, (3..450).rev()).iter().all(|span| *span <= 8 * PERIOD));
        }
    }

    #[test]
    fn a_seal_that_seems_to_come_before_its_round_closed_is_no_measurement() {
        let mut gauge = LatencyGauge::default();
        gauge.note(0, -SECOND, 0);
        gauge.note(PERIOD, 5 * PERIOD, 5);
        assert_eq!(gauge.get(), Some(5 * PERIOD));
    }

    #[test]
    fn a_latency_that_stays_long_is_believed() {
        assert_eq!(latencies(PERIOD, [40; 21].into_iter())[19..], [3 * PERIOD, 40 * PERIOD]);
    }
}
