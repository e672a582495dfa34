//! What a node says of itself to the process around it.

use relaywood_optim::Diverging;
use serde::{Deserialize, Serialize};

use crate::council::{Consensus, Council};
use crate::io::context::{Context, Place};
use crate::origin::Origin;
use crate::relay::Relay;
use crate::state::follower::Follower;
use crate::tree::Tree;
use crate::{Bottleneck, Halt, Micros, Round, StationId};

/// A summary of a node's state.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Status {
    /// The newest seal.
    pub round: Round,
    /// The newest seal that the model has had. It is older than `round` while the model is being fetched.
    pub model_round: Round,
    /// The newest round that is known to be on most trusted stations' disks.
    #[serde(default)]
    pub stable: Round,
    /// The term in which the newest seal was made.
    #[serde(default)]
    pub term: u64,
    /// The parent.
    pub parent: Option<StationId>,
    /// The number of children.
    pub children: u32,
    /// Hops to the leader, or to the head of a branch that is cut off.
    pub depth: u32,
    /// Whether the path inward ends at the leader.
    pub rooted: bool,
    /// Whether this station leads the council.
    pub leading: bool,
    /// Whether it has a seat.
    pub member: bool,
    /// Whether it has a seat, and has earned its vote back since it started.
    pub voting: bool,
    /// Whether every fragment is current.
    pub whole: bool,
    /// On the coarse stream, the fragments for which this member has yet to fetch the optimiser's state.
    #[serde(default)]
    pub missing_optimisers: u32,
    /// Its own updates that have had no verdict yet.
    pub waiting: u32,
    /// Its own updates whose verdicts are not final, because their seals are not stable yet.
    #[serde(default)]
    pub unstable: u32,
    /// Whether the last sweep left the model unchanged.
    pub at_rest: bool,
    /// Whether the operator's run has had its training time, so that the trainer should stop.
    pub over: bool,
    /// How high the run's loss is, if it has exploded or is well above its start.
    pub diverging: Option<Diverging>,
    /// The share of its learning rate that the run uses. It is under 1 for a while after that, and
    /// follows the operator's factor.
    pub rate_share: f32,
    /// Whether the run has closed, and its model is final.
    pub closed: bool,
    /// Why the station has halted, if it has.
    pub halted: Option<Halt>,
    /// What part of this station cannot keep up with the run, if any.
    #[serde(default)]
    pub bottleneck: Option<Bottleneck>,
    /// The length of a round.
    pub period: Micros,
    /// How many stations of its branch it has heard from lately. The leader's is the whole cluster.
    pub reach: u32,
    /// The stations that had not drained when the run closed. Updates that they had accepted may have
    /// had no verdict.
    pub undrained: Vec<StationId>,
}

impl Status {
    /// All but `reach` and `bottleneck`.
    pub(crate) fn new(
        cx: &Context,
        follower: &Follower,
        origin: &Origin,
        relay: &Relay,
        consensus: &Consensus,
        tree: &Tree,
        place: Place,
    ) -> Status {
        let (chain, (path, rooted)) = (follower.chain(), tree.path(cx));
        Status {
            round: chain.round(),
            model_round: follower.reached().unwrap_or_default(),
            stable: chain.stable(),
            term: chain.term(),
            parent: place.parent(),
            children: relay.children().count() as u32,
            depth: path.len() as u32 - 1,
            rooted: rooted && cx.effects.halted().is_none(),
            leading: place.leads,
            member: consensus.seat().is_some(),
            voting: consensus.seat().is_some_and(Council::is_voting),
            whole: follower.is_whole(),
            missing_optimisers: consensus.missing_optimisers(chain) as u32,
            waiting: origin.waiting() as u32,
            unstable: origin.unstable() as u32,
            at_rest: chain.metadata().marks.iter().all(|mark| mark.at_rest),
            over: chain.is_over(cx.settings()),
            diverging: chain.progress().diverging(),
            rate_share: chain.progress().rate_share()
                * chain.metadata().admin.rate_factor.unwrap_or(1.0),
            closed: chain.metadata().admin.closed,
            halted: cx.effects.halted(),
            period: place.period(),
            undrained: chain.metadata().admin.undrained.clone(),
            reach: 0,
            bottleneck: None,
        }
    }
}
