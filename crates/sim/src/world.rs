//! The simulated world, and the loop that runs it.

use std::collections::BTreeMap;
use std::sync::Arc;

use rand::SeedableRng;
use relaywood_proto::{
    Event, File, Genesis, Halt, Micros, Node, Round, StationId, founding_writes,
};

use crate::agenda::{Action, Agenda};
use crate::attack::Plot;
use crate::check::{self, Checked, Checker};
use crate::digest::Transcript;
use crate::disk::Disk;
use crate::host::{Host, Input};
use crate::network::Network;
use crate::takeover::Answers;
use crate::{Dice, Fault, Happening, Harm, Loss, Record, Scenario};

type Watcher = Box<dyn FnMut(Micros, StationId, &Happening)>;

/// A cluster in virtual time.
pub struct World {
    pub(crate) scenario: Scenario,
    pub(crate) genesis: Arc<Genesis>,
    pub(crate) dice: Dice,
    pub(crate) agenda: Agenda,
    pub(crate) network: Network,
    pub(crate) hosts: Vec<Host>,
    pub(crate) record: Record,
    pub(crate) checkers: Vec<Box<dyn Checker>>,
    /// Faults that wait for their moment.
    pub(crate) ambushes: Vec<Fault>,
    /// Stations whose votes went with their disks, each with the newest round at the time.
    pub(crate) damaged: BTreeMap<StationId, Round>,
    /// Whether faults have followed a death before the run could get over it.
    pub(crate) is_freshly_bereaved: bool,
    pub(crate) answers: Answers,
    pub(crate) has_had_three_voters: bool,
    pub(crate) plot: Plot,
    pub(crate) transcript: Option<Transcript>,
    watcher: Option<Watcher>,
}

impl World {
    /// The world at time zero. Nothing has been started yet.
    pub fn new(scenario: Scenario) -> World {
        let genesis = Arc::new(scenario.genesis());
        let mut agenda = Agenda::default();
        let rolls_back = |f: &Fault| matches!(f.harm, Harm::Crash { loss: Loss::Recent(_), .. });
        if scenario.faults.iter().any(rolls_back) {
            agenda.add(0, Action::CopyDisks);
        }
        let mut hosts = Vec::new();
        for (id, machine) in (0..).map(StationId).zip(&scenario.machines) {
            let disk = Disk::with(founding_writes(&genesis, id));
            hosts.push(Host { disk, process: None, starts: 0, silent: false, swallows_until: 0 });
            agenda.add(machine.joins_at, Action::Start(id));
        }
        for fault in &scenario.faults {
            agenda.add(fault.at, Action::Inject(Box::new(fault.clone())));
        }
        for (at, id) in scenario.operator.iter().flat_map(|operator| &operator.changes_of_trust) {
            agenda.add(*at, Action::ChangeTrust(*id));
        }
        for (at, after) in scenario.operator.iter().flat_map(|operator| &operator.new_ends) {
            agenda.add(*at, Action::EndTraining(*after));
        }
        for (at, steer) in scenario.operator.iter().flat_map(|operator| &operator.steering) {
            agenda.add(*at, Action::Steer(*steer));
        }
        World {
            dice: Dice::seed_from_u64(scenario.seed ^ 0x776f_726c),
            network: Network::new(&scenario),
            record: Record::new(&scenario),
            checkers: check::all(&scenario),
            ambushes: Vec::new(),
            damaged: BTreeMap::new(),
            is_freshly_bereaved: false,
            answers: Answers::default(),
            has_had_three_voters: genesis.council.len() >= 3,
            plot: Plot::default(),
            transcript: None,
            watcher: None,
            scenario,
            genesis,
            agenda,
            hosts,
        }
    }

    /// Shows `watcher` everything that happens from now on, with its time and place.
    pub fn watch(&mut self, watcher: impl FnMut(Micros, StationId, &Happening) + 'static) {
        self.watcher = Some(Box::new(watcher));
    }

    /// From now on, every disk takes up to this long to sync.
    pub fn set_sync(&mut self, longest: Micros) {
        self.scenario.sync = longest;
    }

    /// Lets the run go on as if no promise held any more, to see what stations do then.
    pub fn stop_judging(&mut self) {
        self.record.branches.is_unjudged = true;
    }

    /// The true time.
    pub fn now(&self) -> Micros {
        self.agenda.now()
    }

    /// What has been accepted and sealed so far.
    pub fn record(&self) -> &Record {
        &self.record
    }

    /// The node of a station that is running.
    pub fn node(&self, id: StationId) -> Option<&Node> {
        self.hosts[id.index()].process.as_ref().map(|process| &process.node)
    }

    /// Has somebody look at a station's overview. Returns whether it has heard of all the others.
    pub fn look(&mut self, id: StationId) -> bool {
        self.hosts[id.index()].process.as_mut().is_some_and(|process| process.node.watch())
    }

    /// Has a station's trainer hand over its buffers.
    pub fn set_buffers(&mut self, id: StationId, values: &[f32]) {
        if let Some(process) = &mut self.hosts[id.index()].process {
            process.node.handle_buffers(values.into(), true);
        }
    }

    /// Every station that is running.
    pub fn nodes(&self) -> impl Iterator<Item = (StationId, &Node)> {
        self.ids().filter_map(|id| Some((id, self.node(id)?)))
    }

    /// Every station that is running and tells no lies.
    pub(crate) fn honest_nodes(&self) -> impl Iterator<Item = (StationId, &Node)> {
        self.nodes().filter(|(id, _)| !self.record.is_liar(*id))
    }

    pub(crate) fn ids(&self) -> impl Iterator<Item = StationId> + use<> {
        (0..self.hosts.len() as u32).map(StationId)
    }

    /// Runs until the true time is `limit`, or a checker objects.
    pub fn run_until(&mut self, limit: Micros) -> Checked {
        while let Some(action) = self.agenda.advance(limit) {
            self.act(action)?;
            while let Some(delivery) = self.network.deliveries.pop_front() {
                let to = delivery.to;
                self.give(to, Input::Network(delivery));
                if self.network.deliveries.front().is_none_or(|next| next.to != to) {
                    self.wake(to)?;
                }
            }
        }
        Ok(())
    }

    fn act(&mut self, action: Action) -> Checked {
        let (now, hosts) = (self.agenda.now(), &self.hosts);
        let presence = |id: StationId| hosts[id.index()].presence(now);
        let lives = |id: StationId, start| {
            hosts[id.index()].process.is_some() && hosts[id.index()].starts == start
        };
        match action {
            Action::Handshake(id) => self.network.handshake(&mut self.agenda, id, presence),
            Action::Deliver(end) => self.network.deliver(&mut self.agenda, end, presence),
            Action::Leave(end) => self.network.leave(end),
            Action::Step(id, start) if lives(id, start) => {
                self.give(id, Input::Step);
                return self.wake(id);
            }
            Action::Sync(id, start, file) if lives(id, start) => {
                let Some(ticket) = self.hosts[id.index()].disk.sync(file) else { return Ok(()) };
                if !matches!(file, File::Outbox | File::Council | File::Promise) {
                    self.witness_disk(id)?;
                }
                self.give(id, Input::Synced(ticket));
                return self.wake(id);
            }
            Action::Step(..) | Action::Sync(..) => {}
            Action::Wake(id) if self.awaits_wake(id) => return self.wake(id),
            Action::Wake(_) => {}
            Action::Start(id) => return self.start(id),
            Action::Inject(fault) => return self.inject(*fault),
            Action::ChangeTrust(id) => return self.change_trust(id),
            Action::EndTraining(after) => return self.end_training(after),
            Action::Steer(steer) => return self.steer(steer),
            Action::BringCheckpoint => return self.bring_checkpoint(),
            Action::CopyDisks => self.copy_disks(),
        }
        Ok(())
    }

    /// Shows a happening to the watcher, the record and the checkers.
    pub(crate) fn witness(&mut self, station: StationId, happening: Happening) -> Checked {
        let now = self.agenda.now();
        if let Some(watcher) = &mut self.watcher {
            watcher(now, station, &happening);
        }
        self.watch_for_takeover(station, &happening);
        // The station that holds the history which this one has given way to, or has halted at.
        let winner = match happening {
            Happening::Event(Event::Abandoned { .. }) => Some(station),
            Happening::Event(Event::Halted(Halt::Fork { peer, .. })) => Some(*peer),
            _ => None,
        };
        if let Some(head) = winner.and_then(|id| self.node(id)?.chain().head().cloned()) {
            self.record.note_switch(&head)?;
        }
        self.record.enter(now, station, &happening)?;
        if self.record.branches.is_unjudged {
            self.checkers.retain(|checker| checker.outlasts_the_promises());
        }
        let record = &self.record;
        self.checkers
            .iter_mut()
            .try_for_each(|checker| checker.see(record, station, &happening))?;
        self.record.end_detour()
    }

    pub(crate) fn witness_disk(&mut self, station: StationId) -> Checked {
        let seal = self.hosts[station.index()].disk.whole_model(&self.record.layout);
        self.witness(station, Happening::Stored(seal.as_ref()))
    }

    /// Shows the checkers a node that has said all that it had to say.
    pub(crate) fn inspect(&mut self, station: StationId) -> Checked {
        let Some(process) = &self.hosts[station.index()].process else { return Ok(()) };
        let (record, node) = (&self.record, &process.node);
        self.checkers.iter_mut().try_for_each(|checker| checker.inspect(record, station, node))
    }
}
