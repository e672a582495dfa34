//! A long run of a large model under churn, in which no log and no queue may grow.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::fmt;
use std::rc::Rc;

use rand::{Rng, SeedableRng};
use relaywood_proto::{File, MS, Micros, Node, SECOND, StationId, Trust};

use crate::{
    Dice, Fault, Happening, Harm, Loss, Scenario, Tally, Target, Violation, World, log_uniform,
};

/// A model of 400M parameters has rounds of about this length.
const ROUND: Micros = 400 * MS;
/// The mean time between one station's crashes: half of the stations crash in an hour. A short run has
/// them more often, so that each station still crashes about four times.
const LIFETIME: Micros = 2 * 3600 * SECOND;
/// A run is cut into this many spells, and the mean size of everything is noted for each.
/// A slow disk's log rises and falls over five sweeps, so a spell should be longer than that.
const SPELLS: usize = 24;

impl Scenario {
    /// Uneven stations, a quarter of them partly trusted, that crash and restart for `span`. Station 1
    /// never does, so that whatever it holds in memory has time to grow, and its disk is slightly slow.
    pub fn soak(seed: u64, stations: u32, fragments: u32, span: Micros) -> Scenario {
        let dice = &mut Dice::seed_from_u64(seed);
        let quiet = Scenario::quiet(stations, stations.min(3));
        let mut scenario = Scenario { seed, as_bytes: false, calm_at: span, ..quiet };
        scenario.set_model(2 * fragments as usize, fragments);
        scenario.settings.round_ms = Some((ROUND / MS) as u32);
        scenario.settings.planned_s = 2.0 * (span / SECOND) as f32 + 3600.0;
        for (id, machine) in (0..).map(StationId).zip(&mut scenario.machines) {
            machine.link_mbit = log_uniform(dice, 20.0, 500.0) as f32;
            machine.step = log_uniform(dice, 0.25e6, 3.3e6) as Micros;
            machine.trust = if id.0 % 4 == 3 { Trust::Partial } else { Trust::Full };
            let fault =
                |at, span, harm| Fault { at, span, target: Target::Stations(vec![id]), harm };
            if id == StationId(1) {
                // The fastest link earns it a seat on the council.
                machine.link_mbit = 500.0;
                scenario.faults.push(fault(10 * SECOND, span, Harm::SlowSync(15 * ROUND / 4)));
                continue;
            }
            let mut at = 0;
            while at < span {
                at +=
                    (LIFETIME.min(span / 4) as f64 * -(1.0 - dice.random::<f64>()).ln()) as Micros;
                let harm = Harm::Crash { loss: Loss::Unsynced, silent: dice.random() };
                scenario.faults.push(fault(at, dice.random_range(5 * SECOND..30 * SECOND), harm));
            }
        }
        scenario.faults.retain(|fault| fault.at < span);
        scenario
    }
}

/// The size of each log and queue at each station, in each spell of a run.
#[derive(Default)]
pub struct Sizes {
    readings: BTreeMap<Gauge, BTreeMap<StationId, [Readings; SPELLS]>>,
    /// The latest size of each file of a station's log of seals.
    seal_files: BTreeMap<StationId, [usize; 2]>,
}

#[derive(Clone, Copy, Default)]
struct Readings {
    count: usize,
    total: usize,
    greatest: usize,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Gauge {
    Bytes(File),
    /// The two files together. They take turns, so the mean of either alone depends on whose turn it was.
    BytesInTheLogOfSeals,
    UnsyncedWrites(File),
    MessagesOnAConnection,
    UpdatesWithoutAVerdict,
    OpenRounds,
    GapsInTheLedger,
}

impl Sizes {
    fn note(&mut self, (station, spell): (StationId, usize), gauge: Gauge, size: usize) {
        let spells = self.readings.entry(gauge).or_default().entry(station).or_default();
        if let Some(Readings { count, total, greatest }) = spells.get_mut(spell) {
            (*count, *total, *greatest) = (*count + 1, *total + size, size.max(*greatest));
        }
    }

    fn see(&mut self, place: (StationId, usize), what: &Happening) {
        match *what {
            Happening::Sent { backlog, .. } => {
                self.note(place, Gauge::MessagesOnAConnection, backlog)
            }
            Happening::Wrote { mut file, bytes, backlog } => {
                if let File::Fragment(id) = &mut file {
                    id.0 = 0;
                }
                if let File::Seals(which) = file {
                    let both = self.seal_files.entry(place.0).or_default();
                    both[usize::from(which)] = bytes;
                    let total = both.iter().sum();
                    self.note(place, Gauge::BytesInTheLogOfSeals, total);
                } else {
                    self.note(place, Gauge::Bytes(file), bytes);
                }
                self.note(place, Gauge::UnsyncedWrites(file), backlog);
            }
            _ => {}
        }
    }

    fn inspect(&mut self, place: (StationId, usize), node: &Node) {
        let chain = node.chain();
        self.note(place, Gauge::UpdatesWithoutAVerdict, node.status().waiting as usize);
        self.note(place, Gauge::OpenRounds, chain.horizon().since(chain.round()) as usize);
        // The ledger has one span for each start, and is meant to.
        let spans =
            chain.metadata().ledger.account(place.0).map_or(&[][..], |account| &account.spans);
        let starts: BTreeMap<_, _> = spans.iter().map(|span| (span.incarnation, ())).collect();
        self.note(place, Gauge::GapsInTheLedger, spans.len() - starts.len());
    }

    /// For each spell, the mean size at the station where that is greatest.
    fn means(&self, gauge: Gauge) -> [usize; SPELLS] {
        let mean = |readings: Readings| readings.total / readings.count.max(1);
        let worst =
            |spell: usize| self.readings[&gauge].values().map(|spells| mean(spells[spell])).max();
        std::array::from_fn(|spell| worst(spell).unwrap_or(0))
    }

    /// Objects to anything that is over a tenth larger in the run's last third than in its first.
    pub fn check(&self) -> Result<(), Violation> {
        for &gauge in self.readings.keys() {
            let means = self.means(gauge);
            let [early, _, late] = thirds(means);
            if late > early + early / 10 + 2 {
                let detail = format!("{gauge:?} grows from {early} to {late}: {means:?}");
                return Err(Violation::new("bounded", detail));
            }
        }
        Ok(())
    }
}

/// The median spell of each third of the run. One unlucky crash does not move it.
fn thirds(means: [usize; SPELLS]) -> [usize; 3] {
    [0, 1, 2].map(|third| {
        let mut means = means[third * SPELLS / 3..][..SPELLS / 3].to_vec();
        means.sort_unstable();
        means[means.len() / 2]
    })
}

impl fmt::Display for Sizes {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        writeln!(f, "{:42}{:>10}{:>10}{:>10}{:>10}", "", "early", "middle", "late", "peak")?;
        self.readings.iter().try_for_each(|(gauge, stations)| {
            let ([early, middle, late], name) = (thirds(self.means(*gauge)), format!("{gauge:?}"));
            let peak = stations.values().flatten().map(|one| one.greatest).max().unwrap_or(0);
            writeln!(f, "{name:42}{early:10}{middle:10}{late:10}{peak:10}")
        })
    }
}

/// Runs a scenario to its end under every checker, and notes the sizes until its faults end.
pub fn soak(scenario: Scenario) -> Result<(Tally, Sizes), Violation> {
    let span = scenario.calm_at;
    let spell = move |now: Micros| (now * SPELLS as Micros / span) as usize;
    let (mut world, sizes) = (World::new(scenario), Rc::new(RefCell::new(Sizes::default())));
    let sink = sizes.clone();
    world.watch(move |now, id, what| sink.borrow_mut().see((id, spell(now)), what));
    while world.now() < span {
        world.run_until(span.min(world.now() + SECOND))?;
        let spell = spell(world.now());
        world.nodes().for_each(|(id, node)| sizes.borrow_mut().inspect((id, spell), node));
    }
    Ok((world.run()?, sizes.take()))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn steady_growth_fails_and_one_spike_does_not() {
        let check = |size: fn(usize) -> usize| {
            let mut sizes = Sizes::default();
            for spell in 0..SPELLS {
                sizes.note((StationId(0), spell), Gauge::OpenRounds, 100);
                sizes.note((StationId(1), spell), Gauge::OpenRounds, size(spell));
            }
            sizes.check()
        };
        assert!(check(|spell| 100 + spell).is_err());
        assert!(check(|spell| if spell == 20 { 1000 } else { 100 }).is_ok());
    }
}
