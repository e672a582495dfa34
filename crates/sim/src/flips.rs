//! Flipping bits in a station's memory and arithmetic.

use rand::Rng;
use rand::seq::IndexedRandom;
use relaywood_proto::{
    File, Flip, FragmentId, MS, Micros, StationId, Write, saved_chain, saved_params,
};

use crate::agenda::Action;
use crate::check::Checked;
use crate::{Dice, Fault, Happening, Harm, Moment, Scenario, Target, World};

impl Scenario {
    /// Adds a few flips. Half are at the leader, which has nobody to check its work against.
    pub(crate) fn draw_flips(&mut self, dice: &mut Dice) {
        for _ in 0..dice.random_range(1..=4) {
            let fragment = FragmentId(dice.random_range(0..self.settings.layout.fragments));
            let places = [
                Flip::Fragment(fragment),
                Flip::Fragment(fragment),
                Flip::Ledger,
                Flip::ProposedLedger,
                Flip::Sum,
                Flip::Update,
                Flip::Proposal,
                Flip::Steps(1),
            ];
            let place = *places.choose(dice).expect("there are places");
            let target = match place {
                // These are in memory only for a moment.
                Flip::Sum | Flip::Update if dice.random() => Target::Next(Moment::Offering),
                Flip::Proposal if dice.random() => Target::Next(Moment::Voting),
                _ if dice.random() => Target::Leader,
                _ => Target::draw(dice),
            };
            let harm = Harm::Flip(place, dice.random::<u16>().into());
            let at: Micros = dice.random_range(0..self.calm_at);
            self.faults.push(Fault { at, span: MS, target, harm });
        }
    }
}

impl World {
    pub(crate) fn flip(&mut self, id: StationId, place: Flip, bit: usize) -> Checked {
        let Some(process) = self.process(id) else { return Ok(()) };
        if !process.node.flip_bit(place, bit) {
            return Ok(());
        }
        let round = match place {
            Flip::Fragment(fragment) => process.node.fragment_round(fragment),
            _ => None,
        };
        self.witness(id, Happening::Flipped(place, round))
    }

    /// Starts a node again that has found its memory corrupt, as its process would.
    pub(crate) fn restart(&mut self, id: StationId) {
        self.kill(id, false);
        self.agenda.add(self.now() + MS, Action::Start(id));
    }

    /// Whether a checkpoint would not be taken back by the station that writes it.
    pub(crate) fn is_corrupt(&self, write: &Write) -> bool {
        match write.file {
            File::Metadata => saved_chain(&self.genesis, &write.records).is_err(),
            File::Fragment(id) => {
                !matches!(saved_params(&self.record.layout, id, &write.records), Ok(Some(_)))
            }
            _ => false,
        }
    }
}
