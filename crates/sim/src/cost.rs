//! What one fault costs in time.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

use relaywood_proto::{Event, MS, Micros, Round, SECOND, StationId};

use crate::{Fault, Happening, Record, Scenario, Violation, World};

/// How long after the fault's end its updates are followed.
const AFTERMATH: Micros = 10 * SECOND;

/// The delays that a fault caused. Delivery runs from an update's acceptance, during the fault and by a
/// station that was not struck, until the last such station has its verdict.
#[derive(Clone, Copy, Debug)]
pub struct Cost {
    /// The time until a leader was elected, if one was.
    pub new_leader: Option<Micros>,
    /// The longest that a station that was not struck went without a seal.
    pub silence: Micros,
    /// The 99th percentile of delivery.
    pub delivery_p99: Micros,
    /// The longest delivery.
    pub longest_delivery: Micros,
    /// The same, counting the stations that were struck among the receivers.
    pub longest_to_victim: Micros,
    /// The longest round, during the fault or its aftermath.
    pub longest_round: Micros,
    /// How many times any station took a new parent, during the fault or its aftermath.
    pub moves: u32,
}

#[derive(Default)]
struct Seen {
    struck: BTreeSet<StationId>,
    elected_at: Option<Micros>,
    moves: u32,
    /// When each station reached each round.
    reached: BTreeMap<StationId, Vec<(Micros, Round)>>,
}

impl Cost {
    /// Runs `scenario` with this one fault, under all the checkers.
    pub fn of(scenario: Scenario, fault: Fault) -> Result<Cost, Violation> {
        let (from, until) = (fault.at, fault.at + fault.span);
        let mut world = World::new(Scenario { faults: vec![fault], calm_at: until, ..scenario });
        world.run_until(from - MS)?;
        let seen = Rc::new(RefCell::new(Seen::default()));
        let sink = seen.clone();
        world.watch(move |now, station, what| sink.borrow_mut().note(now, station, what));
        world.run_until(until + AFTERMATH)?;
        let seen = seen.take();
        if seen.struck.is_empty() {
            return Err(Violation::new("cost", "the fault struck nobody".into()));
        }

        let is_bystander = |id: &StationId| !seen.struck.contains(id);
        let (everyone, bystanders): (Vec<_>, Vec<_>) =
            (world.ids().collect(), world.ids().filter(is_bystander).collect());
        let deliveries = seen.deliveries(world.record(), (from, until), &bystanders);
        let to_all = seen.deliveries(world.record(), (from, until), &everyone);
        let silences = bystanders.iter().map(|id| seen.silence(*id, (from, until)));
        let since_fault = world.record().seals.iter().filter(|sealed| sealed.at >= from);
        let periods = since_fault.map(|sealed| Micros::from(sealed.seal.period_us));
        let cost = Cost {
            new_leader: seen.elected_at.map(|at| at - from),
            silence: silences.max().unwrap_or(0),
            delivery_p99: deliveries.get(deliveries.len() * 99 / 100).copied().unwrap_or(0),
            longest_delivery: deliveries.last().copied().unwrap_or(0),
            longest_to_victim: to_all.last().copied().unwrap_or(0),
            longest_round: periods.max().unwrap_or(0),
            moves: seen.moves,
        };
        world.run().map(|_| cost)
    }
}

impl Seen {
    fn note(&mut self, now: Micros, station: StationId, what: &Happening) {
        let mut reach = |round| self.reached.entry(station).or_default().push((now, round));
        match what {
            Happening::Struck(..) => drop(self.struck.insert(station)),
            Happening::Event(Event::Leading(true)) => drop(self.elected_at.get_or_insert(now)),
            Happening::Event(Event::Parent { parent: Some(_), .. }) => self.moves += 1,
            Happening::Event(Event::Applied { seal, .. }) => reach(seal.round),
            Happening::Event(Event::Restored { round, .. }) => reach(*round),
            _ => {}
        }
    }

    fn silence(&self, station: StationId, (from, until): (Micros, Micros)) -> Micros {
        let seals = self.reached.get(&station).into_iter().flatten().map(|(at, _)| *at);
        let times: Vec<_> =
            [from].into_iter().chain(seals.filter(|at| *at < until)).chain([until]).collect();
        times.windows(2).map(|pair| pair[1] - pair[0]).max().unwrap_or(0)
    }

    /// Shortest first. What has not arrived by the end counts as arriving then.
    fn deliveries(
        &self,
        record: &Record,
        (from, until): (Micros, Micros),
        receivers: &[StationId],
    ) -> Vec<Micros> {
        let arrival = |id: &StationId, round: Option<Round>| {
            let mut reached = self.reached.get(id).into_iter().flatten();
            let first = reached.find(|(_, theirs)| round.is_some_and(|round| *theirs >= round));
            first.map_or(until + AFTERMATH, |(at, _)| *at)
        };
        let counted = record.updates.values().filter(|accepted| {
            (from..until).contains(&accepted.at)
                && !self.struck.contains(&accepted.update.id.origin)
        });
        let mut times: Vec<_> = counted
            .filter_map(|accepted| {
                let round = accepted.fate.map(|(round, _)| round);
                Some(receivers.iter().map(|id| arrival(id, round)).max()? - accepted.at)
            })
            .collect();
        times.sort_unstable();
        times
    }
}
