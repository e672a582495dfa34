//! Once the faults end the cluster recovers, nobody starves, and everything drains.

use std::collections::{BTreeMap, BTreeSet};

use relaywood_proto::{Event, Micros, Node, Round, StationId, UpdateId};

use super::{Checked, Checker, Violation, require};
use crate::{Happening, Phase, Record, World};

pub(crate) const PROMISE: &str = "progress";

/// Every station that runs has had a verdict, for each fragment, on an update that it accepted after
/// `since` and made from a model no older than that.
pub fn serves_everyone(world: &World, since: Micros) -> Checked {
    let record = world.record();
    let recent = record.seals.iter().rev().take_while(|sealed| sealed.at > since);
    let ids = recent.flat_map(|sealed| sealed.manifest.iter().map(|entry| entry.id));
    let sealed_by_then = record.seals.iter().rfind(|sealed| sealed.at <= since);
    let oldest_base = sealed_by_then.map_or(Round(0), |sealed| sealed.seal.round);
    let is_fresh = |id: &UpdateId| {
        record.updates[id].at > since && record.updates[id].update.base >= oldest_base
    };
    let served: BTreeSet<_> =
        ids.filter(is_fresh).map(|id| (id.origin, record.updates[&id].update.fragment)).collect();
    let stalled = record.seals.last().is_none_or(|sealed| sealed.at + 10_000_000 < world.now());
    require!(!stalled, "nothing is sealed after round {}", record.round());
    let starved: Vec<_> = world
        .honest_nodes()
        .map(|(id, _)| id.0)
        .filter(|id| {
            record.layout.fragment_ids().any(|one| !served.contains(&(StationId(*id), one)))
        })
        .collect();
    require!(starved.is_empty(), "stations {starved:?} starve");
    Ok(())
}

/// Every update that was accepted by `time`, and still exists, has had its verdict.
pub fn has_drained(world: &World, time: Micros) -> Checked {
    let owed = world.record().owed().find(|accepted| accepted.at <= time);
    if let Some(origin) = owed.map(|accepted| accepted.update.id.origin) {
        // An update that its origin no longer holds is not late but lost.
        let due = world.record().owed().filter(|one| one.update.id.origin == origin).count();
        // One that is still on an abandoned history holds those that were sealed there too.
        let held = |node: &Node| {
            let status = node.status();
            status.waiting + if world.record().is_astray(node) { status.unstable } else { 0 }
        };
        if let Some(held) = world.node(origin).map(|node| held(node) as usize)
            && held < due
        {
            let detail = format!("station {origin} holds {held} of its {due} unsealed updates");
            return Err(Violation::new("exactly once", detail));
        }
    }
    require!(
        owed.is_none(),
        "{} waits for ever",
        owed.map_or(String::new(), |a| a.update.id.to_string())
    );
    Ok(())
}

/// `round` has become stable, unless too few of the stations that count are left for that.
pub fn is_stable(world: &World, round: Round) -> Checked {
    let record = world.record();
    let may_be = record.electorates.latest().is_stable(|id| world.node(id).is_some());
    let stable = record.seals.last().map_or(Round(0), |sealed| sealed.seal.stable);
    require!(!may_be || stable >= round, "nothing is stable after round {stable}");
    Ok(())
}

/// If anyone leads, every station has halted or has come to that leader's term.
pub fn is_united(world: &World) -> Checked {
    let term = |node: &Node| (node.chain().metadata().admin.epoch(), node.chain().term());
    let leaders = world.nodes().filter(|(_, node)| node.status().leading);
    let Some(latest) = leaders.map(|(_, node)| term(node)).max() else { return Ok(()) };
    for (id, node) in world.honest_nodes() {
        let status = node.status();
        let is_astray = term(node) != latest && status.rooted && status.whole;
        require!(!is_astray || status.halted.is_some(), "station {id} trains on another history");
    }
    Ok(())
}

/// No station that runs is still on a history that the run has left.
pub fn has_one_history(world: &World) -> Checked {
    for (id, node) in world.nodes() {
        require!(!world.record().is_astray(node), "station {id} keeps its abandoned seals");
    }
    Ok(())
}

/// Every member of the council that runs can vote again.
pub fn has_whole_council(world: &World) -> Checked {
    for &member in world.record().council() {
        let voting = world.node(member).is_none_or(|node| node.status().voting);
        require!(voting, "member {member} never rejoins");
    }
    Ok(())
}

pub fn has_sealed(world: &World, round: Round) -> Checked {
    require!(world.record().round() >= round, "sealing stops at round {}", world.record().round());
    Ok(())
}

/// Every station that runs holds the whole model as of `round` or later.
pub fn has_spread(world: &World, round: Round) -> Checked {
    for (id, node) in world.honest_nodes() {
        let whole = world.record().layout.fragment_ids().all(|f| node.params(f).is_some());
        require!(whole && node.chain().round() >= round, "station {id} never catches up");
    }
    Ok(())
}

/// In the steady phase most of each station's offers are sealed in the round that they were made to.
#[derive(Default)]
pub struct Smooth {
    /// Each offer, by one of its updates.
    offers: BTreeMap<StationId, Vec<(UpdateId, Round)>>,
}

impl Checker for Smooth {
    fn see(&mut self, record: &Record, station: StationId, what: &Happening) -> Checked {
        if let Happening::Event(Event::Offered { round, manifest, .. }) = what
            && record.phase == Phase::Steady
            && !record.is_liar(station)
        {
            self.offers
                .entry(station)
                .or_default()
                .extend(manifest.first().map(|e| (e.id, *round)));
        }
        Ok(())
    }

    fn finish(&mut self, record: &Record) -> Checked {
        for (station, offers) in &self.offers {
            let missed = |(id, round): &&(UpdateId, Round)| {
                record.updates[id].fate.is_none_or(|(sealed_in, _)| sealed_in != *round)
            };
            let (missed, made) = (offers.iter().filter(missed).count(), offers.len());
            require!(
                made < 10 || 4 * missed <= 3 * made,
                "{station} missed {missed} of {made} rounds"
            );
        }
        Ok(())
    }
}

/// Training is over, at every station.
pub fn is_over(world: &World) -> Checked {
    for (id, node) in world.honest_nodes() {
        require!(node.is_over(), "training never ends at station {id}");
    }
    Ok(())
}

/// The run has closed, at every station.
pub fn has_closed(world: &World) -> Checked {
    for (id, node) in world.honest_nodes() {
        require!(node.chain().metadata().admin.closed, "the run never closes at station {id}");
    }
    Ok(())
}
