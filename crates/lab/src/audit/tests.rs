//! A small, sound run is made up, and then doctored. Each lie must be caught by its checker.

use relaywood_optim::Scale;
use relaywood_proto::{
    Amendment, Entry, FragmentId, Incarnation, Round, RoundParams, UpdateId, Verdict, Weighting,
};
use relaywood_station::record::{Applied, Fact, Line, Logged};

use super::*;
use crate::faults::Episode;
use crate::run::Watch;
use crate::scenario::{Fault, Kind, Target};

const STATIONS: usize = 3;
const ROUNDS: u64 = 300;
const MS: u64 = 1_000;
const GO_US: u64 = 1_000_000 * MS;

struct Run {
    lines: Vec<Vec<Line>>,
    seen: Observed,
    models: Vec<Option<Digest>>,
    accuracy: f32,
}

fn id(station: usize, round: u64) -> UpdateId {
    let origin = StationId(station as u32);
    UpdateId { origin, incarnation: Incarnation(7), sequence: round as u32 - 1 }
}

fn accepted(id: UpdateId, base: u64) -> Fact {
    let (fragment, base) = (FragmentId(0), Round(base));
    let weighting = Weighting { weight: 1.0, backlog: 0, capped: false };
    Fact::Accepted(Logged {
        id,
        fragment,
        base,
        weighting,
        quant_step: 1.0,
        checksum: 5,
        values: None,
        len: 1,
    })
}

fn full(id: UpdateId) -> Entry {
    Entry { id, verdict: Verdict::Full }
}

fn seal(round: u64) -> Applied {
    let scale = Scale { quant_step: 1.0, clip: 1.0 };
    Applied {
        round: Round(round),
        fragment: FragmentId(0),
        manifest: (0..STATIONS).map(|station| full(id(station, round))).collect(),
        stations: STATIONS as u32,
        round_params: Some(RoundParams { scale, cap: 1.0, staleness_bound: 10, refuse_after: 20 }),
        step: None,
        sum: Digest::default(),
        checksum: 15,
        coarse: None,
        state: Digest::default(),
        seal: Digest::default(),
        term: 1,
        stable: Round(round.saturating_sub(20)),
        elapsed_ms: 100 * round,
        period_us: 100_000,
        signer: StationId(0),
        amendments: Vec::new(),
        sum_bytes: None,
    }
}

/// Every 100 ms each station accepts an update. Station `s` applies its seal `30 + 10 s` ms later.
fn sound_run() -> Run {
    let record = |station: usize| {
        let of_round = move |round: u64| {
            let (id, at_us) = (id(station, round), GO_US + 100 * MS * round);
            let offered =
                Fact::Offered { round: Round(round), manifest: vec![full(id)], checksum: 5 };
            let applied_us = at_us + (30 + 10 * station as u64) * MS;
            [
                Line { at_us, fact: accepted(id, round - 1) },
                Line { at_us, fact: offered },
                Line { at_us: applied_us, fact: Fact::Applied(Box::new(seal(round))) },
                Line { at_us: applied_us, fact: Fact::Stepped { round: Round(round), moved: 0.5 } },
            ]
        };
        (1..=ROUNDS).flat_map(of_round).collect()
    };
    let (halt_us, end_us) = (GO_US + 100 * MS * ROUNDS, GO_US + 200 * MS * ROUNDS);
    let (live, mut watch) = (vec![true; STATIONS], Watch::new(STATIONS));
    watch.diameters = vec![2.0];
    let seen = Observed { go_us: GO_US, halt_us, end_us, live, watch, ..Observed::default() };
    let models = vec![Some(Digest::default()); STATIONS];
    Run { lines: (0..STATIONS).map(record).collect(), seen, models, accuracy: 79.0 }
}

impl Run {
    fn audit(&self) -> Audit {
        let text =
            format!("duration_s = 30\n[stations]\ncount = {STATIONS}\nsteps_per_s = [10, 10]");
        let lines = |station: usize| Ok(self.lines[station].iter().cloned().map(Ok));
        Audit::of(&Evidence {
            scenario: &Scenario::parse(&text, &[]).unwrap(),
            parameters: 1,
            fragments: 1,
            bottleneck_mbit: 20.0,
            norm_bound: 1.0,
            roster: &Default::default(),
            founding_council: &[0, 1, 2].map(StationId),
            seen: &self.seen,
            records: &Records::read(STATIONS, lines).unwrap(),
            models: &self.models,
            accuracy: self.accuracy,
            baseline_accuracy: Some(80.0),
        })
    }

    fn broken(&self) -> Vec<&'static str> {
        let checks = self.audit().checks.into_iter();
        checks.filter(|check| check.held == Some(false)).map(|check| check.name).collect()
    }

    /// One of a round's four lines in a station's record.
    fn fact(&mut self, station: usize, round: usize, which: usize) -> &mut Fact {
        &mut self.lines[station][4 * (round - 1) + which].fact
    }

    /// Changes a seal in the same way at every station.
    fn reseal(&mut self, round: usize, change: impl Fn(&mut Applied)) {
        for station in 0..STATIONS {
            let Fact::Applied(seal) = self.fact(station, round, 2) else { unreachable!() };
            change(seal);
        }
    }

    /// Station 2 hears no seal from `from_s` to `to_s`, and then all that it missed.
    fn starve(&mut self, from_s: u64, to_s: u64) {
        let silence = GO_US + from_s * 1000 * MS..GO_US + to_s * 1000 * MS;
        let seals = self.lines[2].iter_mut().filter(|line| matches!(line.fact, Fact::Applied(_)));
        seals
            .filter(|line| silence.contains(&line.at_us))
            .for_each(|line| line.at_us = silence.end);
    }

    fn strike(&mut self, kind: Kind, station: usize, from_s: u64, to_s: u64) -> &mut Episode {
        let (age_s, mbit, attack) = (None, None, None);
        self.seen.episodes.push(Episode {
            fault: Fault {
                at_s: 0.0,
                for_s: None,
                kind,
                target: Target::MidTree,
                age_s,
                mbit,
                attack,
            },
            is_churn: false,
            targets: vec![station],
            cut_off: Vec::new(),
            start_us: GO_US + from_s * 1000 * MS,
            end_us: GO_US + to_s * 1000 * MS,
            erased_us: Vec::new(),
        });
        self.seen.episodes.last_mut().unwrap()
    }

    /// From `from_s` on, rounds take `times` as long, and say so. The run ends at the same time.
    fn slow_down(&mut self, from_s: u64, times: u64) {
        let (from_us, first) = (GO_US + from_s * 1000 * MS, 10 * from_s);
        for lines in &mut self.lines {
            lines.truncate(4 * (first + (ROUNDS - first) / times) as usize);
            for line in lines.iter_mut().filter(|line| line.at_us > from_us) {
                line.at_us = from_us + times * (line.at_us - from_us);
                if let Fact::Applied(seal) = &mut line.fact {
                    seal.period_us *= times as u32;
                }
            }
        }
    }

    /// Station 2 accepts one more update, 5.5 s in, and no seal names it.
    fn drop_an_update(&mut self) {
        self.lines[2].push(Line { at_us: GO_US + 5_500 * MS, fact: accepted(id(2, 999), 1) });
    }
}

#[test]
fn a_sound_run_passes_and_is_timed_to_its_last_station() {
    let audit = sound_run().audit();
    assert!(audit.passed(), "{:#?}", audit.checks);
    assert_eq!(audit.updates, Updates { accepted: 900, applied: 900, ..Updates::default() });
    assert_eq!((audit.delivery_ms.count, audit.delivery_ms.max), (900, 50.0));
}

#[test]
fn an_update_in_no_seal_is_lost_unless_the_lab_killed_or_erased_it() {
    let mut run = sound_run();
    run.drop_an_update();
    assert_eq!(run.audit().updates.lost, 1);
    assert_eq!(run.broken(), ["exactly_once", "delivery"]);

    // The old disk was copied after the update was accepted, so it is no excuse.
    run.strike(Kind::Rollback, 2, 7, 8).erased_us =
        vec![(2, GO_US + 6_000 * MS..GO_US + 7_000 * MS)];
    assert_eq!(run.audit().updates.lost, 1);
    run.seen.live[2] = false;
    assert_eq!(run.audit().updates.held_by_dead_origin, 1);
    run.seen.episodes[0].erased_us[0].1.start = GO_US;
    assert_eq!(run.audit().updates.lost_with_disk, 1);
}

#[test]
fn an_update_in_two_seals_is_a_duplicate() {
    let mut run = sound_run();
    run.reseal(9, |seal| seal.manifest.push(full(id(1, 8))));
    assert_eq!(run.audit().updates.duplicated, 1);
    assert!(run.broken().contains(&"exactly_once"));
}

#[test]
fn a_round_applied_twice_is_caught_unless_the_station_went_back() {
    let mut run = sound_run();
    let again = run.lines[1][4 * 8 + 2].clone();
    run.lines[1].insert(4 * 9, again.clone());
    assert_eq!((run.broken(), run.audit().updates.duplicated), (vec!["exactly_once"], 3));
    run.lines[1]
        .insert(4 * 9, Line { fact: Fact::Restored { round: Round(8), from: None }, ..again });
    assert!(run.audit().passed());
}

#[test]
fn skipped_forked_and_invented_rounds_are_caught() {
    let lies: [fn(&mut Run); 3] = [
        |run| *run.fact(1, 9, 2) = Fact::Stop,
        |run| *run.fact(1, 9, 2) = Fact::Applied(Box::new(Applied { stations: 9, ..seal(9) })),
        |run| *run.fact(1, 9, 0) = Fact::Stop,
    ];
    for lie in lies {
        let mut run = sound_run();
        lie(&mut run);
        assert_eq!(run.broken(), ["exactly_once"]);
    }
}

/// Station 2 alone applies a first seal for round 99, at once. A later term then seals it again.
fn run_with_an_abandoned_seal(stable: u64, disks_lost: usize) -> Run {
    let mut run = sound_run();
    (99..=ROUNDS as usize).for_each(|round| run.reseal(round, |seal| seal.term = 2));
    let at_us = run.lines[2][4 * 98].at_us;
    let first = Applied { manifest: vec![full(id(2, 99))], stable: Round(stable), ..seal(99) };
    let back = Fact::Restored { round: Round(98), from: None };
    let lines = [Fact::Applied(Box::new(first)), back].map(|fact| Line { at_us, fact });
    run.lines[2].splice(4 * 98 + 2..4 * 98 + 2, lines);
    run.strike(Kind::Rollback, 0, 9, 10).erased_us = (0..disks_lost).map(|id| (id, 0..1)).collect();
    run
}

#[test]
fn an_abandoned_seal_delivers_nothing_and_is_no_fork() {
    let run = run_with_an_abandoned_seal(90, 2);
    let audit = run.audit();
    assert!(audit.passed(), "{:#?}", audit.checks);
    assert_eq!(audit.updates, Updates { accepted: 900, applied: 900, ..Updates::default() });
    let records = Records::read(STATIONS, |s| Ok(run.lines[s].iter().cloned().map(Ok))).unwrap();
    assert_eq!(records.stations[2].reached_us(Round(99)), GO_US + 9_950 * MS);
}

#[test]
fn a_seal_may_not_be_abandoned_if_it_was_stable_or_the_disks_were_kept() {
    assert_eq!(run_with_an_abandoned_seal(99, 2).broken(), ["exactly_once"]);
    assert_eq!(run_with_an_abandoned_seal(90, 0).broken(), ["exactly_once"]);

    let mut run = run_with_an_abandoned_seal(90, 2);
    run.seen.episodes[0].erased_us.fill((STATIONS, 0..1));
    assert!(
        run.audit().checks.iter().any(|check| check.name == "exactly_once" && check.violations > 0)
    );
}

#[test]
fn disks_that_were_lost_at_another_time_or_twice_over_do_not_excuse_it() {
    let is_caught = |run: Run| run.broken().contains(&"exactly_once");
    assert!(is_caught(run_with_an_abandoned_seal(90, 1)));
    let mut twice = run_with_an_abandoned_seal(90, 2);
    twice.seen.episodes[0].erased_us.fill((0, 0..1));
    assert!(is_caught(twice));
    for from_s in [3, 20] {
        let mut run = run_with_an_abandoned_seal(90, 0);
        run.strike(Kind::Rollback, 0, from_s, from_s + 1).erased_us = vec![(0, 0..1), (1, 0..1)];
        assert!(is_caught(run), "at {from_s} s");
    }
}

#[test]
fn a_new_council_may_abandon_seals_only_if_half_of_the_old_one_was_long_out_of_reach() {
    let is_caught = |term, kind, away: &[usize], from_s| {
        let mut run = run_with_an_abandoned_seal(90, 0);
        for line in run.lines.iter_mut().flatten() {
            if let Fact::Applied(seal) = &mut line.fact
                && seal.term == 2
            {
                seal.term = term;
            }
        }
        // The rounds before the new council's are then taken for a silence of five seconds.
        run.lines
            .iter_mut()
            .flatten()
            .filter(|line| line.at_us > GO_US + 9_890 * MS)
            .for_each(|line| line.at_us += 5_000 * MS);
        run.seen.episodes.clear();
        run.strike(kind, 0, from_s, 15).targets = away.to_vec();
        let audit = run.audit();
        audit.checks.iter().any(|check| check.name == "exactly_once" && check.violations > 0)
    };
    let new_council = 1 << 32;
    assert!(!is_caught(new_council, Kind::Partition, &[1, 2], 9));
    assert!(is_caught(2, Kind::Partition, &[1, 2], 9));
    assert!(is_caught(new_council, Kind::Partition, &[2], 9));
    assert!(is_caught(new_council, Kind::Partition, &[1, 2], 11));
    assert!(is_caught(new_council, Kind::SlowLink, &[1, 2], 9));
}

#[test]
fn a_receipt_from_an_abandoned_seal_is_caught() {
    let mut run = run_with_an_abandoned_seal(90, 2);
    let fact = Fact::Settled { id: id(2, 100), outcome: Some((Round(99), Verdict::Full)) };
    run.lines[2].push(Line { at_us: GO_US + 40_000 * MS, fact });
    assert_eq!(run.broken(), ["exactly_once"]);
}

#[test]
fn a_sum_must_match_the_offers_and_the_offers_the_updates() {
    let mut run = sound_run();
    run.reseal(9, |seal| seal.checksum += 1);
    assert_eq!(run.broken(), ["checksums"]);
    let Fact::Offered { checksum, .. } = run.fact(1, 9, 1) else { unreachable!() };
    *checksum += 1;
    assert_eq!(run.broken(), ["checksums"]);
}

#[test]
fn an_old_update_at_full_weight_is_caught_and_a_refusal_is_listed() {
    let mut run = sound_run();
    *run.fact(1, 50, 0) = accepted(id(1, 50), 29);
    assert_eq!(run.broken(), ["staleness"]);

    let refused = Entry { id: id(1, 50), verdict: Verdict::Refused { age: 21 } };
    run.reseal(50, |seal| (seal.manifest[1], seal.checksum) = (refused, 10));
    *run.fact(1, 50, 1) = Fact::Offered { round: Round(50), manifest: vec![refused], checksum: 0 };
    let audit = run.audit();
    assert!(audit.passed(), "{:#?}", audit.checks);
    assert_eq!(
        (audit.refusals[0].id.as_str(), audit.refusals[0].age_sweeps),
        ("1/00000007/49", 21)
    );
}

#[test]
fn a_backlog_that_was_never_logged_does_not_excuse_a_refusal() {
    let mut run = sound_run();
    let Fact::Accepted(update) = run.fact(1, 50, 0) else { unreachable!() };
    update.weighting.backlog = 21;
    let refused = Entry { id: id(1, 50), verdict: Verdict::Refused { age: 21 } };
    run.reseal(50, |seal| (seal.manifest[1], seal.checksum) = (refused, 10));
    *run.fact(1, 50, 1) = Fact::Offered { round: Round(50), manifest: vec![refused], checksum: 0 };
    assert_eq!(run.broken(), ["staleness"]);
}

#[test]
fn a_late_station_breaks_the_bound_unless_it_was_struck() {
    let mut run = sound_run();
    run.starve(10, 20);
    assert_eq!(run.broken(), ["delivery"]);
    assert_eq!(run.audit().delivery_ms.max, 10_000.0);
    run.strike(Kind::Pause, 2, 10, 20);
    assert!(run.audit().passed());
    assert_eq!(run.audit().delivery_ms.max, 50.0);
}

#[test]
fn a_long_round_does_not_loosen_the_delivery_bound() {
    let mut run = sound_run();
    run.starve(10, 20);
    run.reseal(200, |seal| seal.period_us = 5_000_000);
    assert_eq!(run.broken(), ["delivery"]);
}

#[test]
fn bystanders_that_step_on_while_fewer_updates_are_sealed_have_been_slowed() {
    let mut run = sound_run();
    (run.seen.watch.bystanders.taken, run.seen.watch.bystanders.allowed) = (1000.0, 1000.0);
    run.strike(Kind::SlowLink, 2, 10, 30);
    assert!(run.audit().passed());
    run.slow_down(10, 2);
    assert_eq!(run.broken(), ["bystanders"]);
}

#[test]
fn a_protocol_that_is_slow_with_no_fault_is_caught() {
    let mut run = sound_run();
    run.slow_down(0, 4);
    assert_eq!(run.broken(), ["bystanders"]);
}

#[test]
fn repair_lasts_until_the_stations_cut_off_hear_again() {
    let mut run = sound_run();
    run.starve(10, 12);
    run.strike(Kind::Pause, 1, 10, 20).cut_off = vec![2];
    let audit = run.audit();
    assert!(audit.passed(), "{:#?}", audit.checks);
    assert_eq!((audit.repair_ms.max, audit.delivery_in_faults_ms.max), (2_000.0, 2_000.0));
}

#[test]
fn each_other_promise_can_be_broken_alone() {
    type Lie = fn(&mut Run);
    let lies: [(&str, Lie); 6] = [
        ("norm_bound", |run| *run.fact(1, 9, 3) = Fact::Stepped { round: Round(9), moved: 1.01 }),
        ("identical_models", |run| run.models[1] = Some(Digest::of_bytes(b"another"))),
        ("identical_models", |run| run.models[1] = None),
        ("accuracy", |run| run.accuracy = 78.9),
        ("no_crashes", |run| run.seen.failures.push("station 1 ended by itself".into())),
        ("bystanders", |run| {
            (run.seen.watch.bystanders.taken, run.seen.watch.bystanders.allowed) = (940.0, 1000.0);
        }),
    ];
    for (name, lie) in lies {
        let mut run = sound_run();
        lie(&mut run);
        assert_eq!(run.broken(), [name]);
    }
}

#[test]
fn a_quarantine_is_deserved_only_after_an_attack() {
    let mut run = sound_run();
    run.reseal(50, |seal| seal.amendments.push(Amendment::Quarantine(StationId(2))));
    run.reseal(90, |seal| seal.amendments.push(Amendment::Release(StationId(2))));
    run.strike(Kind::Hostile, 1, 1, 20);
    run.strike(Kind::Hostile, 2, 6, 20);
    assert_eq!(run.broken(), ["quarantine"]);

    run.strike(Kind::Hostile, 2, 4, 5);
    assert!(run.audit().passed());
    assert!(run.audit().quarantines[0].end_s.is_some());
}
