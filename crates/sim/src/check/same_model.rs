//! Every station follows the same seals, and holds the model that the accepted values add up to.

use std::collections::BTreeMap;

use relaywood_optim::Params;
use relaywood_proto::{
    Amendment, Change, Coarse, Digest, Event, FragmentId, Message, Node, Parcel, Round,
    RoundParams, Seal, Start, StationId, Trust, Update, Vector, Verdict,
};

use super::{Checked, Checker, Violation, require};
use crate::record::Sealed;
use crate::{Happening, Phase, Record, Scenario};

const PROMISE: &str = "same model";

pub struct SameModel {
    stations: u32,
    removal_commanded: bool,
    /// The digest of each fragment's first state.
    first: Vec<Digest>,
    /// The state after each round, replayed from what the origins accepted, by its digest.
    replay: BTreeMap<Digest, Params>,
    /// The same for the optimiser's state, on the coarse stream.
    optimisers: BTreeMap<Digest, Params>,
    norm_bound: f32,
    /// What the operator rolls back to.
    checkpoint: Vec<f32>,
    /// The round that each station has said it is at.
    reached: Vec<Round>,
    /// The round at which each station's whole model was last found right.
    compared: Vec<Option<Round>>,
    /// The parcels that a liar has sent to each round.
    lies: BTreeMap<Round, Vec<Parcel>>,
}

impl SameModel {
    pub fn new(scenario: &Scenario) -> SameModel {
        let stations = scenario.machines.len();
        let firsts: Vec<_> = scenario.settings.first_params(&scenario.weights()).collect();
        SameModel {
            stations: stations as u32,
            removal_commanded: false,
            first: firsts.iter().map(Digest::of_params).collect(),
            replay: firsts.into_iter().map(|params| (Digest::of_params(&params), params)).collect(),
            optimisers: BTreeMap::new(),
            norm_bound: scenario.settings.norm_bound,
            checkpoint: scenario.weights(),
            reached: vec![Round(0); stations],
            compared: vec![None; stations],
            lies: BTreeMap::new(),
        }
    }

    fn replay(&mut self, record: &Record, sealed: &Sealed) -> Checked {
        let Sealed { seal, manifest, .. } = sealed;
        let (round, fragment) = (seal.round, record.layout.fragment_of(seal.round));
        let mut sum = Vector::zeros(record.layout.len(fragment));
        // A removal takes effect once the station has given up any seat.
        if self.removal_commanded && seal.stations + 1 == self.stations {
            (self.stations, self.removal_commanded) = (seal.stations, false);
        }
        require!(seal.stations == self.stations, "round {round} divides by {}", seal.stations);
        self.removal_commanded |= seal.amendments.iter().any(is_removal);
        if seal.stride().is_some() {
            return self.replay_stride(record, sealed);
        }
        for entry in manifest.iter().filter(|entry| !record.is_liar(entry.id.origin)) {
            let update = &record.updates[&entry.id].update;
            require!(update.fragment == fragment, "{} went to the wrong fragment", entry.id);
            let share =
                seal.round_params.and_then(|t| contribution(update, entry.verdict, t, sum.0.len()));
            require!(share.is_some(), "round {round} gives {} no value", entry.id);
            share.inspect(|share| sum.add(share));
        }
        let sum = self.with_lie(record, sealed, sum)?;
        require!(sum.digest() == seal.sum, "round {round}'s sum is not that of its updates");
        require!(sum.checksum() == seal.checksum, "round {round}'s checksum is wrong");
        let idle = sum.0.iter().all(|value| *value == 0);
        require!(idle || seal.step.is_some(), "round {round} takes no step with its sum");

        let before = &self.replay[&self.state(record, fragment, Round(round.0 - 1))];
        let unit = seal
            .round_params
            .map_or(0.0, |round_params| round_params.scale.quant_step / self.stations as f32);
        require!(
            seal.coarse.is_some() == before.is_rounded(),
            "round {round} is of the wrong stream"
        );
        let step = |from: &Params| {
            seal.step.map_or(from.clone(), |step| from.stepped(&step, &sum.0, unit))
        };
        let after = match seal.coarse {
            Some(coarse) => self.follow_optimiser(record, (seal, coarse), &before.clone(), step)?,
            None => step(before),
        };
        require!(
            Digest::of_params(&after) == seal.state,
            "round {round}'s state is not the replay's"
        );
        self.replay.insert(seal.state, after);
        Ok(())
    }

    /// A round on the way back refuses every update. After the last, the model is the checkpoint.
    fn replay_stride(
        &mut self,
        record: &Record,
        Sealed { seal, manifest, .. }: &Sealed,
    ) -> Checked {
        let (round, layout, mut target) = (seal.round, &record.layout, Vec::new());
        let is_idle = manifest.iter().all(|entry| entry.verdict == Verdict::ROLLED_BACK);
        require!(is_idle && seal.step.is_none(), "round {round} trains on the way back");
        let fragment = layout.fragment_of(round);
        let before = &self.replay[&self.state(record, fragment, Round(round.0 - 1))];
        layout.gather(fragment, &self.checkpoint, &mut target);
        let next = before.move_towards(&target, 0.99 * (0.5 * self.norm_bound.min(1e15)));
        let after = match before.is_rounded() {
            true => before.changed(&next.values, 1).expect("the change has been tried"),
            false => before.strode(next.stride, &next.values),
        };
        require!(Digest::of_params(&after) == seal.state, "round {round} is not the way back");
        self.replay.insert(seal.state, after);
        let arrives = |one: &Amendment| matches!(one, Amendment::RollBack { is_last: true, .. });
        for fragment in layout.fragment_ids().filter(|_| seal.amendments.iter().any(arrives)) {
            let state = &self.replay[&self.state(record, fragment, round)];
            layout.gather(fragment, &self.checkpoint, &mut target);
            let largest = target.iter().fold(0.0, |largest, weight| weight.abs().max(largest));
            let slack = if state.is_rounded() { largest / 4096.0 } else { 0.0 };
            let is_there = state.weights().iter().zip(&target).all(|(a, b)| (a - b).abs() <= slack);
            require!(is_there, "{fragment:?} is not the checkpoint after round {round}");
        }
        Ok(())
    }

    /// Takes a round's `step` with the council's optimiser, and gives the rounded weights that follow it.
    fn follow_optimiser(
        &mut self,
        record: &Record,
        (seal, coarse): (&Seal, Coarse),
        weights: &Params,
        step: impl Fn(&Params) -> Params,
    ) -> Result<Params, Violation> {
        let round = seal.round;
        let last = record.sealed(Round(round.0.saturating_sub(record.layout.fragments.into())));
        let kept = last.and_then(|last| last.seal.coarse?.optimiser);
        // Only a new leader can lack the state. Terms begin again with each epoch.
        let leader = |seal: &Seal| (seal.term, seal.signer);
        let is_new = || {
            last.is_some_and(|last| leader(&last.seal) != leader(seal))
                || record.tally().refoundings > 0
        };
        let is_lawful = match coarse.start {
            Start::Kept => kept.is_some(),
            Start::Fresh => kept.is_none(),
            Start::Restarted => kept.is_some() && is_new(),
        };
        let kept = kept.filter(|_| coarse.start == Start::Kept);
        require!(is_lawful, "round {round} is wrong to start the optimiser as {:?}", coarse.start);
        let before = match kept {
            Some(kept) => self.optimisers[&kept].clone(),
            None => weights.restarted(),
        };
        let after = step(&before);
        let digest = (seal.step.is_some() || kept.is_some()).then(|| Digest::of_params(&after));
        require!(digest == coarse.optimiser, "round {round}'s optimiser is not the replay's");

        let closes = |one: &Sealed| one.seal.amendments.iter().any(is_close);
        let is_final = record.undrained.is_some()
            && record.seals[..round.0 as usize - 1].iter().rev().any(closes);
        let limit = if is_final { 0.0 } else { 0.99 * 0.5 * self.norm_bound.min(1e15) };
        let change = Vector(weights.change_towards((&before, &after), limit));
        require!(change.digest() == coarse.change, "round {round}'s change is not the replay's");
        self.optimisers.extend(digest.map(|digest| (digest, after)));
        Ok(weights.changed(&change.0, 1).expect("the change has been tried"))
    }

    /// The digest of a fragment's state as of `round`.
    fn state(&self, record: &Record, fragment: FragmentId, round: Round) -> Digest {
        let next = record.layout.next_round(fragment, round);
        let last = Round(next.0.saturating_sub(record.layout.fragments.into()));
        record.sealed(last).map_or(self.first[fragment.index()], |sealed| sealed.seal.state)
    }

    /// What a liar logged is no guide to what it sent. Its share of a round must be some parcel that it
    /// sent there, which names just its entries in the seal and is within the cap.
    fn with_lie(
        &self,
        record: &Record,
        sealed: &Sealed,
        honest: Vector,
    ) -> Result<Vector, Violation> {
        let (seal, parcels) = (&sealed.seal, self.lies.get(&sealed.seal.round));
        let entries = sealed.manifest.iter().filter(|entry| record.is_liar(entry.id.origin));
        if entries.clone().next().is_none() {
            return Ok(honest);
        }
        let cap =
            seal.round_params.map_or(0.0, |round_params| round_params.cap_steps(self.stations));
        let mut sums = parcels.into_iter().flatten().filter_map(|parcel| {
            let mut sum = parcel.sum.unpack(honest.0.len()).ok()?;
            let lawful = parcel.manifest.iter().eq(entries.clone()) && sum.norm() <= cap;
            sum.add(&honest);
            lawful.then_some(sum)
        });
        let detail =
            || format!("round {} holds no lawful parcel for the liar's entries", seal.round);
        sums.find(|sum| sum.digest() == seal.sum).ok_or_else(|| Violation::new(PROMISE, detail()))
    }
}

fn is_close(amendment: &Amendment) -> bool {
    matches!(amendment, Amendment::Close { .. })
}

fn is_removal(amendment: &Amendment) -> bool {
    let Amendment::AdminCommand(command) = amendment else { return false };
    matches!(&command.change, Change::Amend(_, station) if station.trust == Trust::Removed)
}

/// What an update adds to a round's sum, by the rule as the docs give it.
fn contribution(
    update: &Update,
    verdict: Verdict,
    round_params: RoundParams,
    len: usize,
) -> Option<Vector> {
    let weight = match verdict {
        Verdict::Full => 1.0,
        Verdict::DownWeighted { age } => {
            (f64::from(round_params.staleness_bound) / f64::from(age)).powi(2)
        }
        Verdict::Refused { .. } => 0.0,
    };
    let factor = weight * (f64::from(update.quant_step) / f64::from(round_params.scale.quant_step));
    let seed = u64::from(update.id.incarnation.0) << 32 | u64::from(update.id.sequence);
    let values = update.values.unpack(len).ok()?;
    Some(if factor == 1.0 { values } else { values.scaled(factor, seed) })
}

impl Checker for SameModel {
    fn see(&mut self, record: &Record, station: StationId, what: &Happening) -> Checked {
        let reached = &mut self.reached[station.index()];
        match what {
            Happening::Started => (*reached, self.compared[station.index()]) = (Round(0), None),
            Happening::Event(Event::Restored { round, .. }) => {
                require!(
                    *round <= record.round()
                        || record.abandoned().any(|one| one.seal.round == *round),
                    "station {station} is at the unsealed round {round}"
                );
                let has_lost_seals = record.abandoned().any(|one| one.seal.round == *reached);
                require!(
                    *round >= *reached || has_lost_seals,
                    "station {station} went back to round {round}"
                );
                *reached = *round;
            }
            Happening::Event(Event::Applied { seal, manifest, .. }) => {
                let round = seal.round;
                require!(
                    round == *reached + 1,
                    "station {station} applied {round} after {reached}"
                );
                *reached = round;
                let same = |first: &Sealed| first.seal == *seal && first.manifest == *manifest;
                require!(record.find(seal).is_some_and(same), "round {round} has two seals");
            }
            Happening::Sent { message: Message::Parcel(parcel), .. } if record.is_liar(station) => {
                self.lies.entry(parcel.round).or_default().push(parcel.clone());
            }
            _ => {}
        }
        record.fresh_seal().map_or(Ok(()), |sealed| self.replay(record, sealed))
    }

    fn inspect(&mut self, record: &Record, station: StationId, node: &Node) -> Checked {
        let (round, said) = (node.chain().round(), self.reached[station.index()]);
        require!(round == said, "station {station} is at round {round}, and has told of {said}");
        let whole = record.layout.fragment_ids().all(|fragment| node.params(fragment).is_some());
        let compared = &mut self.compared[station.index()];
        if std::mem::replace(compared, whole.then_some(round)) == Some(round) {
            return Ok(());
        }
        // Until the cluster has recovered, a station may still be on an abandoned branch.
        let is_astray = record.is_astray(node) && record.phase < Phase::Steady;
        for fragment in record.layout.fragment_ids() {
            let state = match is_astray {
                true => node.chain().metadata().marks[fragment.index()].state,
                false => self.state(record, fragment, round),
            };
            let expected = self.replay.get(&state);
            let right = node.params(fragment).is_none_or(|params| Some(&**params) == expected);
            let right = right || record.holds_flip(station, fragment, node);
            require!(right, "station {station} has the wrong {fragment:?} at round {round}");
        }
        Ok(())
    }
}
