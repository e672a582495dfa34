//! What one station can tell an operator of how all of them are doing.

use super::{Telemetry, millis};
use crate::io::context::Context;
use crate::origin::weighing::Pace;
use crate::state::follower::Follower;
use crate::timers::PING_INTERVAL;
use crate::tree::Tree;
use crate::{Condition, Losses, Micros, Repair, RunSummary, SECOND, StationId, StationMetrics};

/// What telemetry says of one station.
#[derive(Clone, Debug, PartialEq)]
pub struct StationStatus {
    /// How it is doing.
    pub condition: Condition,
    /// The parent that the plan gives it, or none if that is the leader.
    pub planned_parent: Option<StationId>,
    /// Its latest metrics, and when it measured them.
    pub metrics: Option<(Micros, StationMetrics)>,
    /// Its latest repair, and when that ended.
    pub repair: Option<(Micros, Repair)>,
}

/// What one station knows of how all of them are doing.
#[derive(Clone, Copy)]
pub struct Monitor<'a> {
    pub(super) telemetry: &'a Telemetry,
    pub(super) cx: &'a Context,
    pub(super) follower: &'a Follower,
    pub(super) tree: &'a Tree,
}

impl<'a> Monitor<'a> {
    /// What is known here of a station. It is current for this branch, and for all the others only
    /// while somebody [watches](crate::Node::watch).
    pub fn station_status(self, station: StationId) -> StationStatus {
        StationStatus {
            condition: self.condition_of(station),
            planned_parent: self.tree.plan().parent(station),
            metrics: self.telemetry.metrics(station),
            repair: self.telemetry.repair(station).map(|(at, repair)| (at, repair.clone())),
        }
    }

    /// The last few minutes' run summaries, oldest first, each with when it arrived.
    pub fn run_summaries(self) -> impl DoubleEndedIterator<Item = &'a (Micros, RunSummary)> {
        self.telemetry.run_summaries.iter()
    }

    /// The losses since the run began.
    pub fn losses(self) -> &'a Losses {
        &self.telemetry.losses
    }

    /// When the newest seal arrived, or the station started.
    pub fn sealed_at(self) -> Micros {
        self.follower.applied_at()
    }

    /// The station at the head of this one's path: the leader, if the path is rooted.
    pub fn path_head(self) -> StationId {
        self.tree.path(self.cx).0[0]
    }

    /// How old a note or a run summary must be to mean that its sender is silent.
    pub fn silence_limit(self) -> Micros {
        let hops = Micros::from(self.cx.settings().min_diameter.max(10));
        3 * self.telemetry.period + hops * PING_INTERVAL
    }

    pub(super) fn condition_of(self, station: StationId) -> Condition {
        match self.telemetry.metrics(station) {
            _ if self.follower.chain().is_quarantined(station) => Condition::Quarantined,
            Some((at, metrics)) if self.cx.now - at < self.silence_limit() => metrics.condition,
            _ => Condition::Silent,
        }
    }

    pub(super) fn own_condition(
        self,
        metrics: &StationMetrics,
        Pace { sweep, step }: Pace,
    ) -> Condition {
        let chain = self.follower.chain();
        let bound = chain
            .latest_round_params()
            .map_or(u32::MAX, |round_params| round_params.staleness_bound);
        let usual_ms = self.run_summaries().next_back().map_or(0, |(_, all)| all.delivery_ms[0]);
        let straggles =
            usual_ms > 0 && metrics.delivery_ms / 3 > usual_ms.max(millis(sweep.max(SECOND / 3)));
        let patience = 3 * (step + sweep) + 2 * SECOND;
        if !self.tree.path(self.cx).1 {
            Condition::CutOff
        } else if metrics.bottleneck.is_some() {
            Condition::Slow
        } else if !self.follower.is_whole() {
            Condition::CatchingUp
        } else if metrics.lag_rounds / chain.layout().fragments > bound {
            Condition::Slow
        } else if self
            .telemetry
            .event_stats
            .accepted_at
            .is_none_or(|at| self.cx.now - at > patience)
        {
            Condition::Idle
        } else if straggles || metrics.staleness > bound {
            Condition::Slow
        } else {
            Condition::Well
        }
    }
}
