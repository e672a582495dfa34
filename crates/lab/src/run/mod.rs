//! The timed part of a run: start, train, drain, stop.

mod curve;
mod interrupt;
mod watch;

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use anyhow::{Result, bail};
use indicatif::{ProgressBar, ProgressStyle};

use crate::clock::now_us;
use crate::cluster::{Cluster, ProcessEvent, Usage};
use crate::control::{Readiness, Reply, Request};
use crate::faults::{Episode, Injector, Tree};
use crate::founding::Founding;
use crate::scenario::Scenario;
use curve::Sampler;
pub use curve::{Curve, time_to_stay};
use interrupt::Interrupts;
pub use watch::{Footprint, Watch};

const TICK: Duration = Duration::from_millis(10);
const POLL: Duration = Duration::from_millis(250);
const START_LIMIT: Duration = Duration::from_secs(120);
const DRAIN_LIMIT: Duration = Duration::from_secs(60);
const ANSWER_LIMIT: Duration = Duration::from_secs(20);

/// What the lab itself saw of a run. Moments are on the wall clock.
#[derive(Clone, Debug, Default)]
pub struct Observed {
    /// From the first process's start until the tree was whole.
    pub startup_s: f64,
    /// When stepping began.
    pub go_us: u64,
    /// When stepping stopped.
    pub halt_us: u64,
    /// When the drain ended.
    pub end_us: u64,
    pub drained: bool,
    /// Whether each station was up at the end.
    pub live: Vec<bool>,
    pub episodes: Vec<Episode>,
    /// Stations that ended or hung, when no fault called for that.
    pub failures: Vec<String>,
    pub warnings: Vec<String>,
    pub curve: Curve,
    pub watch: Watch,
    pub usage: Vec<Usage>,
    /// Each station's bytes sent and received during training.
    pub traffic: Vec<[u64; 2]>,
    /// The rounds sealed during training.
    pub trained_rounds: u64,
}

struct Run<'a> {
    scenario: &'a Scenario,
    founding: &'a Founding,
    cluster: Cluster,
    faults: Injector,
    sampler: Sampler<'a>,
    /// When training began.
    go: Option<Instant>,
    polls: u64,
    readiness: BTreeMap<usize, Readiness>,
    exported: Vec<usize>,
    seen: Observed,
    bar: ProgressBar,
    interrupts: Interrupts,
}

/// Runs the cluster from its first process to its last.
pub fn conduct(scenario: &Scenario, founding: &Founding) -> Result<Observed> {
    std::thread::scope(|scope| {
        let (launched, interrupts) = (Instant::now(), Interrupts::defer());
        let mut cluster = Cluster::new(founding.briefing.clone(), &founding.draws)?;
        let mut run = Run {
            scenario,
            founding,
            faults: Injector::launch(&founding.timetable, &founding.draws, &mut cluster)?,
            cluster,
            sampler: Sampler::new(scope, &founding.workload),
            go: None,
            polls: 0,
            readiness: BTreeMap::new(),
            exported: Vec::new(),
            seen: Observed { watch: Watch::new(founding.draws.len()), ..Observed::default() },
            bar: progress_bar(scenario),
            interrupts,
        };
        run.await_tree()?;
        run.seen.startup_s = launched.elapsed().as_secs_f64();
        run.train()?;
        run.drain()?;
        run.stop()?;
        let (curve, episodes) = (run.sampler.finish(), run.faults.into_episodes());
        Ok(Observed { curve, episodes, ..run.seen })
    })
}

fn progress_bar(scenario: &Scenario) -> ProgressBar {
    let style = ProgressStyle::with_template("{prefix} {bar:30} {pos}/{len} s  {wide_msg}");
    ProgressBar::new(scenario.duration_s.ceil() as u64)
        .with_style(style.expect("the template is valid"))
        .with_prefix(scenario.name.clone())
        .with_finish(indicatif::ProgressFinish::AndClear)
}

impl Run<'_> {
    fn elapsed_s(&self) -> f64 {
        self.go.map_or(0.0, |go| go.elapsed().as_secs_f64())
    }

    /// Listens to the stations until `done` holds or `limit` has passed.
    fn listen(&mut self, limit: Duration, done: impl Fn(&Self) -> bool) -> Result<()> {
        let deadline = Instant::now() + limit;
        while !done(self) && Instant::now() < deadline {
            self.interrupts.check()?;
            let wait = TICK.min(deadline.saturating_duration_since(Instant::now()));
            match self.cluster.next_event(wait) {
                Some(ProcessEvent::Reply(station, reply)) => self.take(station, reply),
                Some(ProcessEvent::Ended { why, .. }) if self.go.is_none() => bail!(why),
                Some(ProcessEvent::Ended { clean: false, why }) => {
                    self.bar.println(&why);
                    self.seen.failures.push(why);
                }
                Some(ProcessEvent::Ended { clean: true, .. }) | None => {}
            }
        }
        Ok(())
    }

    fn take(&mut self, station: usize, reply: Reply) {
        match reply {
            Reply::Readiness(number, readiness) if number == self.polls => {
                self.readiness.insert(station, readiness);
            }
            Reply::Readiness(..) => {}
            Reply::Model(number, weights) => self.sampler.take(self.elapsed_s(), number, weights),
            Reply::Exported => self.exported.push(station),
        }
    }

    /// Asks every running station for its readiness, and counts those for which `good` does not hold.
    fn poll(&mut self, good: impl Fn(&Readiness) -> bool) -> Result<usize> {
        self.listen(POLL, |_| false)?;
        self.polls += 1;
        self.readiness.clear();
        let asked = self.cluster.running();
        for &station in &asked {
            self.cluster.request(station, &Request::Readiness(self.polls));
        }
        self.listen(ANSWER_LIMIT / 4, |run| run.readiness.len() == asked.len())?;
        Ok(asked.len() - self.readiness.values().filter(|readiness| good(readiness)).count())
    }

    fn await_tree(&mut self) -> Result<()> {
        let deadline = Instant::now() + START_LIMIT;
        // With too few present, nobody can lead until the late-joiners come.
        let council = &self.founding.briefing.genesis.council;
        let can_form = council.iter().all(|member| self.cluster.is_up(member.index()));
        loop {
            let missing = self.poll(|readiness| readiness.joined || !can_form)?;
            self.bar.set_message(format!("starting: {missing} stations to go"));
            if missing == 0 {
                return Ok(());
            } else if Instant::now() > deadline {
                bail!(
                    "{missing} stations had not joined the tree after {START_LIMIT:?}; see \
                     `relaywood lab history`, or try fewer stations if this machine is busy"
                );
            }
        }
    }

    fn newest_round(&self) -> u64 {
        self.cluster.rows().iter().map(|row| row.round.get()).max().unwrap_or(0)
    }

    fn traffic(&self) -> Vec<[u64; 2]> {
        let rows = self.cluster.rows().iter();
        rows.map(|row| [row.sent_bytes.get(), row.received_bytes.get()]).collect()
    }

    fn train(&mut self) -> Result<()> {
        let (duration_s, speeds) = (self.scenario.duration_s, &self.founding.briefing.steps_per_s);
        let (traffic, round) = (self.traffic(), self.newest_round());
        self.seen.watch.measure_tree(&self.cluster);
        (self.go, self.seen.go_us) = (Some(Instant::now()), now_us());
        self.cluster.set_training(true);
        loop {
            let at_s = self.elapsed_s();
            self.seen.watch.count_steps(at_s, speeds, &self.cluster, &self.faults);
            self.faults.advance(at_s.min(duration_s), &mut self.cluster)?;
            if at_s >= duration_s {
                break;
            }
            self.sampler.advance(at_s, &self.cluster);
            self.seen.watch.measure_footprint(at_s, duration_s, &self.cluster);
            self.show_progress(at_s);
            self.listen(TICK, |_| false)?;
        }
        self.cluster.set_training(false);
        self.seen.halt_us = now_us();
        self.seen.trained_rounds = self.newest_round() - round;
        let since = |(now, then): ([u64; 2], [u64; 2])| [now[0] - then[0], now[1] - then[1]];
        self.seen.traffic = self.traffic().into_iter().zip(traffic).map(since).collect();
        Ok(())
    }

    fn show_progress(&self, at_s: f64) {
        let pace = 100.0 * self.seen.watch.overall().rate().unwrap_or(1.0);
        let faults = self.faults.active().filter(|episode| !episode.is_churn);
        let faults: String = faults.map(|episode| format!(", {}", episode.fault.kind)).collect();
        self.bar.set_position(at_s as u64);
        self.bar.set_message(format!("round {}, pace {pace:.0}%{faults}", self.newest_round()));
    }

    /// Waits until every station is drained, and still is a whole sweep later with nothing new
    /// accepted. By then none can be holding work that it has yet to turn into an update.
    fn drain(&mut self) -> Result<()> {
        let deadline = Instant::now() + DRAIN_LIMIT;
        for fault in self.faults.end_with_training(&mut self.cluster)? {
            let (kind, target) = (fault.kind, fault.target);
            self.seen.warnings.push(format!("a {kind} fault never found its target, {target}"));
        }
        let sweep = u64::from(self.founding.briefing.genesis.settings.layout.fragments);
        // The round at which all were first seen drained, and the updates accepted by then.
        let mut quiet = None;
        while !self.seen.drained && Instant::now() < deadline {
            self.faults.advance(self.elapsed_s(), &mut self.cluster)?;
            self.sampler.advance(self.elapsed_s(), &self.cluster);
            let busy = self.poll(|readiness| readiness.drained)?;
            self.bar.set_message(format!("draining: {busy} stations to go"));
            let accepted: u64 = self.readiness.values().map(|readiness| readiness.accepted).sum();
            let rounds = self.readiness.values().map(|readiness| readiness.round.0);
            match quiet.filter(|(_, before)| busy == 0 && accepted == *before) {
                Some((round, _)) => {
                    self.seen.drained = rounds.min().is_none_or(|r| r > round + sweep)
                }
                None => quiet = (busy == 0).then(|| (rounds.max().unwrap_or(0), accepted)),
            }
        }
        self.seen.end_us = now_us();
        if Tree::observe(&self.cluster).is_none() {
            let why = "nobody led the council at the end, so updates that were still waiting in live \
                       stations' logs count as lost; a majority of its members or disks may be gone";
            self.seen.warnings.push(why.into());
        }
        Ok(())
    }

    fn stop(&mut self) -> Result<()> {
        let (stations, live) = (0..self.founding.draws.len(), self.cluster.running());
        self.bar.set_message("stopping");
        self.seen.live = stations.clone().map(|station| self.cluster.is_up(station)).collect();
        self.seen.usage = stations.map(|station| self.cluster.usage(station)).collect();
        live.iter().for_each(|station| self.cluster.request(*station, &Request::Export));
        self.listen(ANSWER_LIMIT, |run| run.exported.len() == live.len())?;
        live.iter().for_each(|station| self.cluster.request(*station, &Request::Stop));
        self.listen(ANSWER_LIMIT, |run| live.iter().all(|s| !run.cluster.is_up(*s)))?;
        let hung = self.cluster.running();
        self.seen.failures.extend(hung.iter().map(|station| format!("station {station} hung")));
        self.cluster.kill(&hung);
        Ok(())
    }
}
