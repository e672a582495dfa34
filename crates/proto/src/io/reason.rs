//! Why a station changed its parent.

use std::fmt;

use serde::{Deserialize, Serialize};

/// Why a station changed its parent. It displays as a clause that can follow "because".
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum MoveReason {
    /// The station had no parent.
    Orphaned,
    /// A parent that comes earlier in the plan is well. This alone is no sign of trouble.
    BetterPlace,
    /// The connection to the parent closed.
    Disconnected,
    /// The parent no longer counts this station as its child.
    Released,
    /// The parent is a descendant of this station.
    Cycle,
    /// The parent stopped answering pings.
    Silent,
    /// The parent answered pings, but passed on no seals.
    Stalled,
    /// A fallback stayed several rounds ahead.
    Slow,
    /// The parent has no path to the leader, and fewer seals than this station.
    CutOff,
    /// The parent is too far behind to supply the fragments that this station lacks.
    Behind,
    /// The parent left a gap in the seals.
    SkippedSeal,
    /// The parent sent a malformed message, or one that failed a check.
    BadMessage,
    /// The parent's metadata was signed by a leader that this station does not know yet.
    UnknownSigner,
    /// This station's updates kept missing their rounds.
    LostOffers,
    /// This station was elected, and a leader has no parent.
    Leading,
    /// The operator replaced the council.
    NewCouncil,
    /// The new parent has seals that this member of the council has lost with its disk.
    LostSeals,
    /// This station's last seals are not part of the run, and it has taken up the run's.
    Diverged,
    /// The parent's last seals are not part of the run.
    ParentDiverged,
}

impl fmt::Display for MoveReason {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str(match self {
            MoveReason::Orphaned => "it was the best parent in reach",
            MoveReason::BetterPlace => "a better place in the plan was free",
            MoveReason::Disconnected => "the connection closed",
            MoveReason::Released => "the parent ended the edge",
            MoveReason::Cycle => "the parent's path leads back here",
            MoveReason::Silent => "the parent fell silent",
            MoveReason::Stalled => "no seals came",
            MoveReason::Slow => "seals came too slowly",
            MoveReason::CutOff => "the parent was cut off, and behind us",
            MoveReason::Behind => "the parent was behind our metadata",
            MoveReason::SkippedSeal => "the parent skipped a seal",
            MoveReason::BadMessage => "the parent sent something wrong",
            MoveReason::UnknownSigner => "the parent's metadata cannot be checked yet",
            MoveReason::LostOffers => "offers kept missing their rounds",
            MoveReason::Leading => "this station leads the council",
            MoveReason::NewCouncil => "the operator founded a new council",
            MoveReason::LostSeals => "it had seals that the council had lost",
            MoveReason::Diverged => "the run went on without our last seals",
            MoveReason::ParentDiverged => "the parent's seals have been abandoned",
        })
    }
}
