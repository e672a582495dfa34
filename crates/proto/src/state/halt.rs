//! Bad state, and what an operator can do about it.
//!
//! A station that finds state which it can neither trust nor repair *halts*. It closes its connections,
//! and writes, sends and accepts nothing more, so it erases no evidence and spreads no damage. To the
//! others it has crashed. Its process stays up to say why. Nothing about a halt is saved: a restart
//! finds the same cause again, unless the remedy has been applied.
//!
//! The exceptions are those that [a restart mends](Halt::restarts), so the process around the node does
//! that by itself: it starts a new node from the disk, which catches up from the others.

use serde::{Deserialize, Serialize};

use crate::{File, Round, StationId, WrongBuild};

/// The version of what the state files hold. A build must go on reading those of the last release,
/// of which `crates/cli/tests/old-run` has a sample.
pub const STATE_VERSION: u8 = 4;

/// Why a station has halted. The message names the remedy.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize, thiserror::Error)]
pub enum Halt {
    /// A state file's label has another version.
    #[error(
        "the state file `{file}` is of version {version}, and this build reads version \
         {STATE_VERSION}. The file has been left alone. Start the station with the build that wrote it"
    )]
    OtherVersion {
        /// The file.
        file: File,
        /// Its version.
        version: u8,
    },
    /// A state file passes its checksums, but its records make no sense.
    #[error(
        "the state file `{0}` is intact but cannot be decoded. It has been left alone. Start the \
         station with the build that wrote it. If this is that build, move the file out of the state \
         folder and restart, and the station will treat it as lost"
    )]
    Undecodable(File),
    /// The run has gone on without a seal that was stable.
    #[error(
        "the run has forked: station {peer} shows a history that does not continue this station's \
         round {round}, and lacks updates that this station no longer holds. More disks were lost than \
         the run can bear. Nothing has been erased. Keep a copy of the state folder and the record. To \
         go on without those updates, remove the files `metadata`, `seals-*` and `fragment-*`, and restart"
    )]
    Fork {
        /// Our newest round.
        round: Round,
        /// The station that showed us the other history.
        peer: StationId,
    },
    /// A committed seal does not follow from a state that matches the seal before it.
    #[error(
        "seal {round}, signed by station {signer}, does not replay on this station's verified state, \
         which has been kept. If other stations carry on, test this machine's memory and processor, \
         check its build, and restart. If several have halted, stop station {signer}, move the `council` \
         file out of each halted station's state folder, restart them, and use `relaywood recover`"
    )]
    BadSeal {
        /// The seal's round.
        round: Round,
        /// Its signer.
        signer: StationId,
    },
    /// Something in memory no longer matches its digest or checksum.
    #[error(
        "a bit has flipped in {0}. The station restarts from its disk, and catches up from the others"
    )]
    Corrupt(Corruption),
    /// That has happened too often for another restart to be of use.
    #[error(
        "bits keep flipping on this machine, most recently in {0}. Test its memory and processor, and \
         restart. If it halts again at once, move its state folder away and restart"
    )]
    FaultyMachine(Corruption),
    /// The run's version is not one of this build's.
    #[error("{0}. Nothing has been erased")]
    WrongBuild(WrongBuild),
    /// A catch-up has lost its source, and the disk holds a whole model that the run may need.
    #[error(
        "no station hands over the rest of the newer model. This one restarts from the last whole model \
         on its disk, from which the run can go on"
    )]
    Stranded,
}

/// What a station has found corrupt in itself.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Corruption {
    /// They do not match the digest that they had.
    #[error("the weights or the optimiser's state")]
    Fragment,
    /// They do not match the newest seal.
    #[error("the metadata")]
    Metadata,
    /// It does not match its origins' checksums.
    #[error("a sum of updates")]
    Sum,
    /// It does not match its checksum.
    #[error("an update that waits for its verdict")]
    Update,
    /// It does not match its hash.
    #[error("a proposal in the council's log")]
    Proposal,
    /// Working it out twice gave two answers.
    #[error("the result of a step")]
    Arithmetic,
}

impl Halt {
    /// Whether the process should start a new node from the disk at once.
    pub fn restarts(&self) -> bool {
        matches!(self, Halt::Corrupt(_) | Halt::Stranded)
    }

    /// The cause in a word or two, for a metric's label.
    pub fn name(&self) -> &'static str {
        match self {
            Halt::OtherVersion { .. } => "other_version",
            Halt::Undecodable(_) => "undecodable",
            Halt::Fork { .. } => "fork",
            Halt::BadSeal { .. } => "bad_seal",
            Halt::Corrupt(_) => "corrupt",
            Halt::FaultyMachine(_) => "faulty_machine",
            Halt::WrongBuild(_) => "wrong_build",
            Halt::Stranded => "stranded",
        }
    }
}
