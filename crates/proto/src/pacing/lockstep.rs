//! Synchronous training on the same tree, links and coding: the rival that Relaywood is raced against.
//!
//! A sweep is one step. Each station takes one gradient on the sealed model. A relay passes a round's
//! sum inward as soon as it and all of its live children have delivered, and the leader then seals at
//! once. With several fragments the rounds follow each other up and down the tree, as a pipelined
//! all-reduce. A station that dies, stalls or is catching up is not waited for.
//!
//! The first sweep is empty, and only announces the round parameters. When the run's time is up, timed rounds
//! take over and drain what is left.

use std::ops::RangeInclusive;

use super::{Due, Policy};
use crate::config::LOCKSTEP_MOST_LOGGING;
use crate::io::context::{Context, Place};
use crate::origin::Origin;
use crate::relay::Relay;
use crate::sealing::sealer::Sealer;
use crate::sealing::table::Summary;
use crate::state::follower::Follower;
use crate::{Chain, EdgeId, Link, Message, Micros, Round, View};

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

fn sweep_len(chain: &Chain) -> u64 {
    u64::from(chain.layout().fragments)
}

/// The sweep that the present step goes into.
fn sweep(chain: &Chain) -> u64 {
    (chain.round().0 / sweep_len(chain)).max(1)
}

/// The rounds of that sweep that are not sealed yet.
fn step_rounds(chain: &Chain) -> RangeInclusive<u64> {
    let first = sweep(chain) * sweep_len(chain) + 1;
    first.max(chain.round().0 + 1)..=first + sweep_len(chain) - 1
}

fn takes_part(follower: &Follower, origin: &Origin) -> bool {
    origin.has_passed_fence(follower.chain()) && follower.is_whole()
}

impl Barrier {
    /// Whether this station and all of its live children have delivered to `round`.
    fn is_complete(
        &self,
        cx: &Context,
        follower: &Follower,
        origin: &Origin,
        relay: &Relay,
        round: Round,
    ) -> bool {
        step_rounds(follower.chain()).contains(&round.0)
            && (self.offered >= round || !takes_part(follower, origin))
            && relay.present_children(cx).all(|child| child.delivered >= round)
    }

    pub fn assert_invariants(&self) {
        assert!(self.offered <= self.flush, "a step was offered before it was flushed");
    }
}

impl Policy for Barrier {
    fn wants_step(&self, chain: &Chain) -> bool {
        self.stepped < sweep(chain)
    }

    fn handle_step(&mut self, chain: &Chain) {
        self.stepped = self.stepped.max(sweep(chain));
    }

    fn adapt_view(&self, view: View) -> View {
        view.without_lag()
    }

    fn poll_origin(
        &mut self,
        _: &mut Context,
        follower: &Follower,
        origin: &Origin,
        _: &Relay,
        _: Place,
    ) -> Vec<Due> {
        let (chain, mut due, mut logging) = (follower.chain(), Vec::new(), 0);
        if !takes_part(follower, origin)
            || chain.round().0 < sweep_len(chain)
            || self.wants_step(chain)
        {
            return due;
        }
        for round in step_rounds(chain).map(Round) {
            if round > self.flush {
                if chain.layout().is_large() && logging >= LOCKSTEP_MOST_LOGGING {
                    break;
                }
                due.extend(origin.flush_one_step(chain, round).map(Due::Flush));
                (self.flush, logging) = (round, logging + 1);
            } else if logging > 0 || origin.is_logging(chain.layout().fragment_of(round)) {
                logging += 1;
            } else if round > self.offered {
                due.push(Due::Offer(round));
                self.offered = round;
            }
        }
        due
    }

    fn relay(
        &mut self,
        cx: &mut Context,
        follower: &Follower,
        origin: &Origin,
        relay: &mut Relay,
        place: Place,
    ) {
        let Some((parent, edge)) = place.parent else { return };
        for round in step_rounds(follower.chain()).map(Round) {
            let told = self.told.is_some_and(|told| told.0 == edge && told.1 >= round);
            if !told && !self.is_complete(cx, follower, origin, relay, round) {
                return;
            }
            // What an orphan brings after that is sent on too, in case it is still in time.
            relay.send_inward(cx, follower.chain(), (parent, edge), |cx, open, _| {
                (open == round).then_some(cx.now)
            });
            if !told {
                cx.effects.send(Link::Out(parent), Message::Delivered { edge, round });
                self.told = Some((edge, round));
            }
        }
    }

    fn poll_deadline(&self, cx: &mut Context, sealer: &mut Sealer) -> bool {
        // The schedule is kept current, or timed rounds would take over with arrears.
        sealer.forgive_arrears(cx.now);
        true
    }

    fn is_ready(
        &self,
        cx: &Context,
        follower: &Follower,
        origin: &Origin,
        relay: &Relay,
        summary: &Summary,
        round: Round,
    ) -> bool {
        let announces_round_params =
            round.0 <= sweep_len(follower.chain()) && summary.survey.norm(0.75) > 0.0;
        announces_round_params || self.is_complete(cx, follower, origin, relay, round)
    }

    fn retry_at(&self, _: &Context) -> Option<Micros> {
        None
    }
}
