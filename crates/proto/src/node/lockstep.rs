//! Synchronous training on the same tree, links and coding: the rival that Relaywood is raced against.
//!
//! A sweep is one step. Each station takes one gradient on the sealed model. A relay passes a round's
//! sum inward as soon as it and all of its live children have delivered, and the leader then seals at
//! once. With several fragments the rounds follow each other up and down the tree, as a pipelined
//! all-reduce. A station that dies, stalls or is catching up is not waited for.
//!
//! The first sweep is empty, and only announces the round parameters. When the run's time is up, the usual rules
//! take over and drain what is left.

use std::ops::RangeInclusive;

use super::Node;
use crate::{EdgeId, Flush, Link, Message, Micros, Output, Round, StationId};

/// A large model's fragments are cut as the disk takes them, so that the first are on their way
/// while the rest are still being coded.
const MOST_LOGGING: u64 = 2;

/// This station's part in the step under way.
#[derive(Default)]
pub(super) struct Barrier {
    /// The last sweep for which the trainer has stepped.
    stepped: u64,
    /// The last rounds for which an update has been flushed, and offered.
    flush: Round,
    offered: Round,
    /// The last round that the parent has been told is complete here.
    told: Option<(EdgeId, Round)>,
}

impl Node {
    /// Whether the trainer of a synchronous run should take a step now.
    pub fn wants_step(&self) -> bool {
        self.is_in_lockstep() && self.barrier.stepped < self.sweep()
    }

    /// The trainer of a synchronous run has taken its step.
    pub fn handle_step(&mut self, now: Micros) {
        self.stir(now);
        if self.wants_step() {
            self.barrier.stepped = self.sweep();
        }
    }

    pub(super) fn is_in_lockstep(&self) -> bool {
        let settings = &self.genesis.settings;
        settings.lockstep.is_some()
            && !self.chain.is_overtime(self.chain.elapsed_s(), settings)
            && !self.sealer().is_some_and(|sealer| sealer.is_overtime(self.now, settings))
    }

    fn sweep_len(&self) -> u64 {
        u64::from(self.chain.layout().fragments)
    }

    /// The sweep that the present step goes into.
    fn sweep(&self) -> u64 {
        (self.chain.round().0 / self.sweep_len()).max(1)
    }

    /// The rounds of that sweep that are not sealed yet.
    fn step_rounds(&self) -> RangeInclusive<u64> {
        let first = self.sweep() * self.sweep_len() + 1;
        first.max(self.chain.round().0 + 1)..=first + self.sweep_len() - 1
    }

    fn takes_part(&self) -> bool {
        self.fence.is_passed(&self.chain) && self.replica.is_whole(&self.chain)
    }

    /// Takes the place of the usual offers, which go by the clock.
    pub(super) fn offer_step(&mut self) {
        if !self.takes_part() || self.chain.round().0 < self.sweep_len() || self.wants_step() {
            return;
        }
        let (layout, mut logging) = (self.chain.layout().clone(), 0);
        for round in self.step_rounds().map(Round) {
            let fragment = layout.fragment_of(round);
            if round > self.barrier.flush {
                if layout.is_large() && logging >= MOST_LOGGING {
                    return;
                }
                let round_params =
                    self.chain.round_params(round).filter(|_| self.outbox.has_room(&layout));
                self.effects.extend(round_params.map(|round_params| {
                    let cap = round_params.cap_steps(self.chain.roster().size()) as f32 / 2.0;
                    let scale = round_params.scale;
                    Output::Flush(Flush {
                        fragment,
                        weight: 1.0,
                        backlog: 0,
                        scale,
                        cap: cap * scale.quant_step,
                    })
                }));
                (self.barrier.flush, logging) = (round, logging + 1);
            } else if logging > 0 || self.outbox.is_logging(fragment) {
                logging += 1;
            } else if round > self.barrier.offered {
                self.offer(round);
                self.barrier.offered = round;
            }
        }
    }

    /// Whether this station and all of its live children have delivered to `round`.
    fn is_complete(&self, round: Round) -> bool {
        self.step_rounds().contains(&round.0)
            && (self.barrier.offered >= round || !self.takes_part())
            && self.children.present(self.now).all(|(_, child)| child.delivered >= round)
    }

    /// Whether the leader should seal `round` now.
    pub(super) fn step_is_due(&self, round: Round) -> bool {
        let announces_round_params =
            round.0 <= self.sweep_len() && self.summary().survey.norm(0.75) > 0.0;
        announces_round_params || self.is_complete(round)
    }

    /// Takes the place of the usual relaying.
    pub(super) fn pass_step_inward(&mut self) {
        let Some(parent) = self.uplink.parent() else { return };
        let (link, edge) = (Link::Out(parent.station), parent.edge);
        for round in self.step_rounds().map(Round) {
            let told = self.barrier.told.is_some_and(|told| told.0 == edge && told.1 >= round);
            if !told && !self.is_complete(round) {
                return;
            }
            // What an orphan brings after that is sent on too, in case it is still in time.
            let open = self.relay.iter_mut().find(|(open, _)| *open == round);
            if let Some(sum) = open.and_then(|(_, open)| open.take_inward(self.now)) {
                let Some(packed) = self.effects.require(sum.pack()) else { return };
                self.effects.send(
                    link,
                    super::relaying::parcel(
                        edge,
                        self.now,
                        (round, self.chain.round_params(round)),
                        sum,
                        packed,
                    ),
                );
            }
            if !told {
                self.effects.send(link, Message::Delivered { edge, round });
                self.barrier.told = Some((edge, round));
            }
        }
    }

    pub(super) fn on_delivered(&mut self, peer: StationId, edge: EdgeId, round: Round) {
        if let Some(child) = self.children.on_edge(peer, edge) {
            child.delivered = round;
        }
    }
}
