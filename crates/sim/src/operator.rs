//! The operator: changes of trust during the storm, and afterwards a removal, a refounding and the close.

use rand::Rng;
use rand::seq::IteratorRandom;
use relaywood_proto::{
    AdminCommand, Change, Micros, Node, SECOND, SealedMetadata, Station, StationId, Trust,
};

use crate::check::{Checked, Violation, progress};
use crate::keys::FakeKeys;
use crate::network::Barrier;
use crate::{Dice, Happening, Scenario, Steer, Target, World};

/// The operator's key is that of a station that no roster reaches.
pub(crate) const OPERATOR: FakeKeys = FakeKeys(StationId(u32::MAX));

/// What the operator does in a run that has one.
#[derive(Clone, Debug, Default)]
pub struct Operator {
    /// When a station's trust is changed, from full to partial or back.
    pub changes_of_trust: Vec<(Micros, StationId)>,
    /// Whether a majority of the council is lost after the storm, so that a new one must be founded.
    pub refounds: bool,
    /// Whether the planned time runs out during the storm.
    pub ends_in_storm: bool,
    /// When a command to finish is given, and how much longer it lets training go on.
    pub new_ends: Vec<(Micros, Micros)>,
    /// When the run is upgraded, given another rate or rolled back.
    pub steering: Vec<(Micros, Steer)>,
}

impl Operator {
    pub(crate) fn draw(dice: &mut Dice, scenario: &Scenario) -> Operator {
        let mut changes_of_trust = Vec::new();
        for _ in 0..dice.random_range(0..=4) {
            let station = StationId(dice.random_range(0..scenario.machines.len() as u32));
            changes_of_trust.push((dice.random_range(0..scenario.calm_at), station));
        }
        changes_of_trust.retain(|(_, id)| scenario.liar.is_none_or(|(liar, _)| liar != *id));
        Operator { changes_of_trust, refounds: dice.random(), ..Operator::default() }
    }
}

impl World {
    /// Brings the leader a command, if there is a leader and the command makes sense. It may be lost.
    pub(crate) fn command(&mut self, change: impl Fn(&[Station]) -> Change) -> Checked {
        let (now, leaders) = (self.now(), self.resolve(&Target::Leader));
        let Some(&leader) = leaders.first() else { return Ok(()) };
        let Some(process) = self.process(leader).filter(|p| p.paused_until <= now) else {
            return Ok(());
        };
        let metadata = process.node.chain().metadata();
        if let Ok(command) =
            AdminCommand::sign(change(&metadata.commanded_roster().0), metadata, &OPERATOR)
        {
            let taken = process.node.handle_command(process.clock.read(now), command);
            taken.map_err(|error| Violation::new("honest", format!("a command: {error}")))?;
        }
        self.wake(leader)
    }

    pub(crate) fn change_trust(&mut self, id: StationId) -> Checked {
        self.command(|roster| {
            let old = &roster[id.index()];
            let trust = if old.trust == Trust::Full { Trust::Partial } else { Trust::Full };
            Change::Amend(id, Station { trust, ..old.clone() })
        })
    }

    /// Takes a station that is gone for good off the roster.
    pub(crate) fn remove(&mut self, id: StationId) -> Checked {
        let removed =
            |roster: &[Station]| Station { trust: Trust::Removed, ..roster[id.index()].clone() };
        self.command(|roster| Change::Amend(id, removed(roster)))
    }

    /// Ends training, and waits for the run to close.
    pub(crate) fn finish(&mut self) -> Checked {
        self.command(|_| Change::Finish { at_s: 0.0 })?;
        self.await_calm(progress::has_closed)
    }

    /// Does what `relaywood recover --accept-loss` would: founds a new council on the newest whole model,
    /// even if that undoes stable seals. The promises do not hold from here on.
    pub fn recover_accepting_loss(&mut self) -> Checked {
        let none = || Violation::new(progress::PROMISE, "no station has a whole model".into());
        self.found_epoch(true, |_| true)?.then_some(()).ok_or_else(none)
    }

    /// The most advanced station in reach that may relay and holds the whole model.
    pub(crate) fn fittest(
        &self,
        is_in_reach: impl Fn(StationId) -> bool,
    ) -> Option<(StationId, &Node)> {
        let fit = self.nodes().filter(|(id, node)| {
            let roster = node.chain().metadata().commanded_roster();
            is_in_reach(*id) && node.status().whole && roster.may_relay(*id)
        });
        fit.max_by_key(|(_, node)| {
            (node.chain().metadata().admin.epoch(), node.chain().term(), node.chain().round())
        })
    }

    /// Founds a new council on the most advanced station in reach. Says whether there is one.
    pub fn found_epoch(
        &mut self,
        accepts_loss: bool,
        is_in_reach: impl Fn(StationId) -> bool,
    ) -> Result<bool, Violation> {
        let start = self.fittest(&is_in_reach).and_then(|(founder, node)| {
            let start = node.chain().sealed_metadata()?.refound(founder, accepts_loss, &OPERATOR);
            Some((founder, node.chain().head_digest(), start.ok()?))
        });
        let Some((founder, last, start)) = start else { return Ok(false) };
        self.record.branches.is_unjudged |= accepts_loss;
        self.record.begin_epoch(last, &start.seal, founder)?;
        self.witness(founder, Happening::Refounded)?;
        self.announce_epoch(founder, &start, is_in_reach).map(|()| true)
    }

    /// The operator visits every relay in reach, the founder first. The rest hear of it from those.
    fn announce_epoch(
        &mut self,
        founder: StationId,
        start: &SealedMetadata,
        is_in_reach: impl Fn(StationId) -> bool,
    ) -> Checked {
        let relays = start.metadata.roster.relays().filter(|id| *id != founder && is_in_reach(*id));
        for id in std::iter::once(founder).chain(relays) {
            let now = self.now();
            let Some(process) = self.process(id) else { continue };
            let taken = process.node.handle_refounding(process.clock.read(now), start.clone());
            taken.map_err(|error| Violation::new("honest", format!("a refounding: {error}")))?;
            self.wake(id)?;
        }
        Ok(())
    }

    /// Loses a majority of the council, and founds a new one on the most advanced survivor. Then one of
    /// the lost returns after all, still in the old epoch.
    pub(crate) fn refound(&mut self) -> Checked {
        let council = self.record.council().to_vec();
        let majority = council.iter().filter(|id| self.node(**id).is_some());
        let lost: Vec<_> = majority.take(council.len() / 2 + 1).copied().collect();
        // They may have sealed for a while with nobody else to hear, or with one that stays out of reach.
        let (now, alone) = (self.now(), self.dice.random_range(-SECOND..2 * SECOND).max(0));
        let bystander = self.ids().choose(&mut self.dice).filter(|_| self.dice.random());
        let is_hidden = |id: StationId| lost.contains(&id) || Some(id) == bystander;
        let (inside, until) = (self.ids().map(is_hidden).collect(), now + alone + 3 * SECOND);
        self.network.raise(now, Barrier { inside, inward: true, outward: true, until });
        self.run_until(now + alone)?;
        lost.iter().for_each(|id| self.kill(*id, self.scenario.seed.is_multiple_of(2)));
        self.run_until(self.now() + 2 * SECOND)?;

        // The operator is told to wait for more stations if a stable seal is out of reach.
        let stable = self.record.seals.last().map(|last| last.seal.stable);
        let best = self.fittest(|id| !is_hidden(id));
        let may_go_on = best.is_some_and(|(_, node)| Some(node.chain().round()) >= stable)
            && 3 * self.nodes().count() >= self.hosts.len() + 3;
        if !(may_go_on && self.found_epoch(false, |id| !is_hidden(id))?) {
            return lost.iter().try_for_each(|id| self.start(*id));
        }
        lost.iter().try_for_each(|id| self.witness(*id, Happening::DiskLost(0)))?;
        self.recover()?;
        lost.first().filter(|_| council.len() > 1).map_or(Ok(()), |id| self.start(*id))
    }
}
