//! The length of a round, as a pure function of what the leader knows.
//!
//! A round is as long as the greatest of four needs. A station that cannot keep up has no say in them, and
//! falls behind alone. A leader that cannot, where another member could, gives up the lead.

use std::collections::VecDeque;

use relaywood_optim::{Recipe, Survey, tune};

use crate::config::{
    DEAREST_STEP, FULL_LINK, LINK_SHARE, MAX_STRETCH, PROCESSOR_SHARE, ROUNDS_PER_COMMIT_LATENCY,
};
use crate::timers::{FIRST_PERIOD, MAX_PERIOD, MIN_PERIOD, OVERLOAD_PATIENCE};
use crate::wire::ids::micros;
use crate::{MS, Micros, Settings};

/// What the length of a round is chosen from.
#[derive(Clone, Copy)]
pub(crate) struct Needs<'a> {
    /// The stations' step times and commit latencies.
    pub survey: &'a Survey,
    /// How many stations that is.
    pub reach: u32,
    /// The time for which a round's vectors fill the busiest link of the plan, at the roster's speeds.
    pub planned: Micros,
    /// The processor time that a round has lately taken on the leader.
    pub worked: Micros,
    /// The length of round that many stations have measured their links and processors to need.
    pub measured: Micros,
    /// The length of a round at present.
    pub present: Micros,
    /// Whether the leader has yet to find out what a round costs it.
    pub is_untried: bool,
}

/// Why a round is no shorter.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Limit {
    /// Shorter rounds would teach the model no more.
    Learning,
    /// Every station must keep up with a round's arithmetic.
    Arithmetic,
    /// The busiest link must carry a round's vectors.
    Link,
    /// Many stations have turned out slower than the roster says.
    Overload,
    /// The settings give the length.
    Settings,
}

/// The length of a round, and what decides it.
pub(crate) fn choose(settings: &Settings, needs: Needs) -> (Micros, Limit) {
    if let Some(ms) = settings.round_ms {
        return ((Micros::from(ms) * MS).clamp(MS, MAX_PERIOD), Limit::Settings);
    }
    let with_room = |time: Micros| (time as f32 / LINK_SHARE) as Micros;
    // A round cannot be cut short, so one wild report of delays must not make a very long one.
    let for_learning = for_learning(settings, needs).min(needs.present * 3 / 2).max(MIN_PERIOD);
    // On the coarse stream only the council takes the optimiser's step, and it has threads to spare for that.
    let for_arithmetic = settings.layout.work_time() / if settings.is_coarse() { 6 } else { 2 };
    // Some steps cost several times the mean, and make short rounds late. Those leave it a third idle.
    // A large model's narrow blocks are cheap to refresh, so its steps are even.
    let guess = needs.present.min(DEAREST_STEP * settings.layout.work_time());
    let uneven = if settings.layout.is_large() { 0 } else { needs.worked * 3 / 2 };
    let when_short = if needs.is_untried { guess } else { uneven };
    let for_leader =
        ((needs.worked as f32 / PROCESSOR_SHARE) as Micros).max(when_short.min(FIRST_PERIOD));
    let mut chosen = (for_learning, Limit::Learning)
        .max((for_arithmetic.max(for_leader), Limit::Arithmetic))
        .max((with_room(needs.planned), Limit::Link));
    if needs.measured as f32 > FULL_LINK * chosen.0 as f32 {
        let most = chosen.0.saturating_mul(MAX_STRETCH);
        chosen = (with_room(needs.measured).min(most), Limit::Overload);
    }
    (chosen.0.min(MAX_PERIOD), chosen.1)
}

/// The shortest round that is of use, given how late the gradients are anyway.
fn for_learning(settings: &Settings, Needs { survey, reach, .. }: Needs) -> Micros {
    // The slowest station is always left out.
    let latency_s = |share: f32| survey.commit_latency_s(share.min(1.0 - 1.5 / reach as f32));
    let fragments = settings.layout.fragments as f32;
    let for_steps_s = tune::sweep_s(survey, &Recipe::DEFAULT) / fragments;
    // With a large model, a long commit latency is a station that is catching up. Nobody waits for that.
    let for_window_s = if settings.layout.is_large() {
        0.0
    } else {
        latency_s(2.0 / 3.0) / ROUNDS_PER_COMMIT_LATENCY as f32
    };
    // A limit that the user set in sweeps must not catch trainers for being slow. A very small one would
    // need rounds as long as the gradient delay, and one stall would then slow the run for long.
    let limit = settings.staleness_bound.or(settings.refuse_after).filter(|bound| *bound > 2);
    let for_limit_s = limit.map_or(0.0, |bound| {
        let spare = (bound / 2).min(3);
        // Stations that are catching up after an outage must not slow the rest.
        let far_s = latency_s(0.9).min(4.0 * latency_s(0.5) + 1.0);
        1.25 * (survey.step_s(0.98) + far_s) / (bound - spare) as f32 / fragments
    });
    micros(for_steps_s.max(for_window_s).max(for_limit_s))
}

/// The need that counts, of those that the stations below the leader have measured: one that over a
/// third of them have, and never one station's alone unless there is no other.
pub(crate) fn shared_need(mut needs: Vec<Micros>) -> Micros {
    needs.sort_unstable_by(|a, b| b.cmp(a));
    needs.get((needs.len() / 3).max(1)).or(needs.first()).copied().unwrap_or(0)
}

/// The least that a need has been for a while. One stall at the leader makes a burst on every link, and
/// rounds that grew for it would take seconds to shrink again.
#[derive(Default)]
pub(crate) struct Lasting {
    /// Each need that no later one is under, with its time.
    rising: VecDeque<(Micros, Micros)>,
}

impl Lasting {
    pub fn note(&mut self, now: Micros, need: Micros) -> Micros {
        self.rising.retain(|(at, earlier)| *earlier < need && now - at < OVERLOAD_PATIENCE);
        self.rising.push_back((now, need));
        self.rising[0].1
    }
}

#[cfg(test)]
mod tests {
    use relaywood_optim::Sample;

    use super::*;
    use crate::state::fixtures::genesis;
    use crate::{Layout, SECOND};

    /// The round of a small model whose stations have these commit latencies, after `change`.
    fn round_ms(latencies_s: &[f32], change: fn(&mut Settings, &mut Needs)) -> (Micros, Limit) {
        let sample = |&commit_latency_s| Sample { commit_latency_s, ..Sample::default() };
        let survey = &Survey::from_iter(latencies_s.iter().map(sample));
        let (reach, mut settings) = (latencies_s.len() as u32, genesis().settings);
        let mut needs = Needs {
            survey,
            reach,
            planned: 0,
            worked: 0,
            measured: 0,
            present: 100 * SECOND,
            is_untried: false,
        };
        change(&mut settings, &mut needs);
        let (period, limit) = choose(&settings, needs);
        ((period + MS / 2) / MS, limit)
    }

    #[test]
    fn a_round_is_as_long_as_the_greatest_need() {
        type Case = (fn(&mut Settings, &mut Needs), Micros, Limit);
        let cases: [Case; 9] = [
            (|_, _| {}, 100, Limit::Learning),
            (|_, needs| needs.present = 20 * MS, 30, Limit::Learning),
            (|run, _| run.layout = Layout::choose(&[[2048, 2048]], 1e4), 131, Limit::Arithmetic),
            (|_, needs| needs.worked = 170 * MS, 200, Limit::Arithmetic),
            (|_, needs| needs.planned = 300 * MS, 400, Limit::Link),
            (|_, needs| needs.measured = 85 * MS, 100, Limit::Learning),
            (|_, needs| needs.measured = 150 * MS, 200, Limit::Overload),
            (|_, needs| needs.measured = 60 * SECOND, 1000, Limit::Overload),
            (|run, needs| (run.round_ms, needs.planned) = (Some(7), SECOND), 7, Limit::Settings),
        ];
        for (row, (change, ms, limit)) in cases.into_iter().enumerate() {
            assert_eq!(round_ms(&[0.1; 5], change), (ms, limit), "row {row}");
        }
    }

    #[test]
    fn short_rounds_wait_until_the_leader_has_timed_its_work_and_leave_it_a_third_idle() {
        let many = |untried, worked| {
            let (survey, mut settings) = (&Survey::default(), genesis().settings);
            settings.layout = Layout::new(&[[1024, 512]], 8);
            let (present, is_untried) = (FIRST_PERIOD, untried);
            let needs =
                Needs { survey, reach: 5, planned: 0, worked, measured: 0, present, is_untried };
            choose(&settings, needs).0 / MS
        };
        assert_eq!([many(true, 0), many(false, 0), many(false, 30 * MS)], [100, 20, 45]);
    }

    #[test]
    fn one_stations_latency_does_not_lengthen_a_round() {
        for others in [1, 2, 4, 8, 30] {
            let latencies_s = [vec![0.1; others], vec![60.0]].concat();
            assert_eq!(round_ms(&latencies_s, |_, _| {}).0, 100, "with {others} others");
            assert_eq!(round_ms(&latencies_s, |run, _| run.staleness_bound = Some(8)).0, 100);
        }
    }

    #[test]
    fn nor_do_those_of_a_region_that_is_catching_up() {
        let latencies_s = [vec![0.1; 44], vec![45.0; 20]].concat();
        assert_eq!(round_ms(&latencies_s, |run, _| run.staleness_bound = Some(24)).0, 100);
    }

    #[test]
    fn a_need_counts_once_it_has_lasted_and_no_longer_than_it_lasts() {
        let mut lasting = Lasting::default();
        let needs = (0..).zip([40, 300, 200, 45, 90, 95, 99, 50]);
        let counted = needs.map(|(at, need)| lasting.note(at * OVERLOAD_PATIENCE * 2 / 5, need));
        assert_eq!(Vec::from_iter(counted), [40, 40, 40, 45, 45, 45, 90, 50]);
    }

    #[test]
    fn a_need_counts_when_over_a_third_of_the_stations_have_it() {
        let counts = |slow, quick| shared_need([vec![9; slow], vec![1; quick]].concat()) == 9;
        for (slow, quick) in [(1, 0), (2, 0), (2, 1), (2, 3), (11, 20)] {
            assert!(counts(slow, quick), "{slow} and {quick}");
        }
        for (slow, quick) in [(0, 0), (1, 1), (1, 2), (2, 4), (10, 21)] {
            assert!(!counts(slow, quick), "{slow} and {quick}");
        }
    }
}
