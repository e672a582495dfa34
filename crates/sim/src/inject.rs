//! Carrying out faults.

use rand::Rng;
use rand::seq::{IndexedRandom, IteratorRandom};
use relaywood_proto::{MS, Micros, Node, Output, SECOND, StationId, founding_writes, generation};

use crate::agenda::Action;
use crate::check::Checked;
use crate::network::Barrier;
use crate::{Fault, Happening, Harm, Loss, Target, World};

impl World {
    /// Begins a fault now.
    pub fn inject(&mut self, fault: Fault) -> Checked {
        if let Target::Next(_) = fault.target {
            self.ambushes.push(fault);
            return Ok(());
        }
        let targets = self.resolve(&fault.target);
        self.strike(&fault, &targets)
    }

    /// The waiting fault whose moment comes with `output`, if there is one.
    pub(crate) fn take_ambush(&mut self, output: &Output) -> Option<Fault> {
        let due = self.ambushes.iter_mut().position(|fault| match &mut fault.target {
            Target::Next(moment) => moment.comes(output),
            _ => false,
        })?;
        Some(self.ambushes.remove(due))
    }

    pub(crate) fn copy_disks(&mut self) {
        let now = self.now();
        self.count_voters();
        for id in self.ids() {
            // A disk from when its station was the only voter says that it may seal alone.
            if self.has_had_three_voters || self.scenario.reckless || self.genesis.council != [id] {
                self.hosts[id.index()].disk.take_copy(now);
            }
        }
        if now < self.scenario.calm_at {
            self.agenda.add(now + self.dice.random_range(100 * MS..2 * SECOND), Action::CopyDisks);
        }
    }

    /// The stations that `target` means just now.
    pub fn resolve(&mut self, target: &Target) -> Vec<StationId> {
        let statuses: Vec<_> = self.nodes().map(|(id, node)| (id, node.status())).collect();
        let (ids, dice) = (self.ids(), &mut self.dice);
        let relays = statuses.iter().filter(|(_, status)| status.children > 0 && !status.leading);
        let relay = relays.map(|(id, _)| *id).choose(dice);
        match target {
            Target::Stations(stations) => stations.clone(),
            Target::All => ids.collect(),
            Target::Random(count) => ids.choose_multiple(dice, *count),
            Target::Region => {
                let machines = &self.scenario.machines;
                let region = machines.choose(dice).map(|machine| machine.region);
                ids.filter(|id| Some(machines[id.index()].region) == region).collect()
            }
            Target::Leader => {
                statuses.iter().filter(|(_, status)| status.leading).map(|(id, _)| *id).collect()
            }
            Target::Follower => {
                let followers = statuses.iter().filter(|(_, s)| s.member && !s.leading);
                followers.map(|(id, _)| *id).choose_multiple(dice, 1)
            }
            Target::Members(count) => {
                let members = statuses.iter().filter(|(_, status)| status.member);
                members.map(|(id, _)| *id).choose_multiple(dice, *count)
            }
            Target::Council => self.record.council().to_vec(),
            Target::Side { members, others } => {
                let (seats, rest): (Vec<_>, Vec<_>) =
                    ids.partition(|id| self.record.council().contains(id));
                let counts = [(seats.len() * members).div_ceil(100), rest.len() * others / 100];
                let sides = [seats, rest].into_iter().zip(counts);
                sides
                    .flat_map(|(ids, count)| ids.into_iter().choose_multiple(dice, count))
                    .collect()
            }
            Target::Relay => relay.into_iter().collect(),
            Target::Branch => {
                let parent = |id: &StationId| statuses.iter().find(|s| s.0 == *id)?.1.parent;
                let line = |id| std::iter::successors(Some(id), parent).take(statuses.len());
                ids.filter(|id| line(*id).any(|above| Some(above) == relay)).collect()
            }
            Target::Next(_) => Vec::new(),
        }
    }

    pub(crate) fn strike(&mut self, fault: &Fault, targets: &[StationId]) -> Checked {
        let now = self.now();
        let until = self.scenario.calm_at.min(now + fault.span);
        if until <= now {
            return Ok(());
        }
        match fault.harm {
            Harm::Partition { inward, outward } => {
                let inside = self.ids().map(|id| targets.contains(&id)).collect();
                self.network.raise(now, Barrier { inside, inward, outward, until });
            }
            Harm::Flap(span) => {
                let harm = Harm::Partition { inward: true, outward: true };
                for at in (now..until).step_by(2 * span as usize) {
                    let target = Target::Stations(targets.to_vec());
                    self.agenda.add(at, Action::Inject(Box::new(Fault { at, span, target, harm })));
                }
            }
            _ => {}
        }
        targets.iter().try_for_each(|id| {
            self.witness(*id, Happening::Struck(fault.harm, until))?;
            self.harm(*id, fault, until)
        })
    }

    fn harm(&mut self, id: StationId, fault: &Fault, until: Micros) -> Checked {
        let (now, host) = (self.agenda.now(), &mut self.hosts[id.index()]);
        let Some(process) = &mut host.process else { return Ok(()) };
        match fault.harm {
            Harm::Crash { loss, silent } => return self.crash(id, loss, silent, until),
            Harm::Flip(place, bit) => return self.flip(id, place, bit),
            Harm::Pause => process.paused_until = process.paused_until.max(until),
            Harm::Swallow => host.swallows_until = until,
            Harm::SlowLink(mbit) => self.network.slow_down(id, mbit, until),
            Harm::SlowDisk => host.disk.stalled_until = until,
            Harm::SlowSync(each) => host.disk.slow = (each, until),
            Harm::FullDisk => {
                host.disk.full = true;
                let harm = Harm::Crash { loss: Loss::Unsynced, silent: false };
                let restart =
                    Fault { at: until - 1, span: MS, target: Target::Stations(vec![id]), harm };
                self.agenda.add(restart.at, Action::Inject(Box::new(restart)));
            }
            Harm::ClockJump => {
                process.clock.jump(fault.span);
                self.wake_by(id, now + 1);
            }
            Harm::Reset | Harm::Stall => {
                for end in process.links.values().filter(|_| self.dice.random()) {
                    match fault.harm {
                        Harm::Reset => self.network.reset(&mut self.agenda, *end),
                        _ => self.network.stall(*end, until),
                    }
                }
            }
            Harm::Partition { .. } | Harm::Flap(_) => {}
        }
        Ok(())
    }

    fn crash(&mut self, id: StationId, loss: Loss, silent: bool, until: Micros) -> Checked {
        self.count_voters();
        self.kill(id, silent);
        self.agenda.add(until, Action::Start(id));
        if loss == Loss::Unsynced {
            return Ok(());
        }
        if !self.may_lose_disk(id) {
            if !self.scenario.reckless {
                return Ok(());
            }
            (self.record.branches.may_abandon, self.record.branches.is_overrun) = (true, true);
        }
        let (now, disk) = (self.now(), &mut self.hosts[id.index()].disk);
        let since = if let Loss::Recent(age) = loss {
            disk.roll_back(now - age)
        } else {
            disk.wipe();
            0
        };
        let founding = founding_writes(&self.genesis, id);
        if founding.iter().all(|write| disk.read(write.file) == write.records) {
            self.record.branches.pristine.insert(id);
        }
        self.witness_disk(id)?;
        self.witness(id, Happening::DiskLost(since))
    }

    /// A council that has once had three voters never has fewer. A new one starts again from one.
    pub(crate) fn count_voters(&mut self) {
        let latest = self.record.seals.last().map_or(0, |last| generation(last.seal.term));
        let votes = |node: &Node| node.status().voting && generation(node.chain().term()) == latest;
        let voters = self.nodes().filter(|(_, node)| votes(node)).count();
        self.has_had_three_voters |= voters >= 3;
        // Unless the operator takes their seats away.
        let operator = self.scenario.operator.as_ref();
        self.has_had_three_voters &= operator.is_none_or(|one| one.changes_of_trust.is_empty());
    }

    /// What the council bears by itself. Other faults may restart all of its members at any moment, so only one
    /// of those that have ever sat on it may be without its votes at a time, and only if it has three.
    fn may_lose_disk(&mut self, id: StationId) -> bool {
        if !self.record.has_sat(id) {
            return true;
        }
        Vec::from_iter(self.damaged.keys().copied())
            .into_iter()
            .for_each(|id| self.note_recovery(id));
        let allowed = self.has_had_three_voters && self.damaged.keys().all(|other| *other == id);
        if allowed {
            self.damaged.insert(id, self.record.round());
        }
        allowed
    }

    /// A station that lost its disk has recovered once it votes, or has gone on for a while without a seat.
    pub(crate) fn note_recovery(&mut self, id: StationId) {
        let Some((round, node)) = self.damaged.get(&id).zip(self.node(id)) else { return };
        let status = node.status();
        if status.voting || !status.member && status.round > *round + 8 {
            self.damaged.remove(&id);
        }
    }
}
