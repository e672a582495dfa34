//! A station's own account of what it did, for audits. See `docs/record.md`.
//!
//! The record's folder has a new file for each start of the station, and for each that fills up. The
//! station never reads them.

mod json;
mod query;
mod reader;
mod recorder;
mod segments;
#[cfg(test)]
mod tests;

use std::path::{Path, PathBuf};

use relaywood_optim::Step;
use relaywood_proto::{
    Amendment, Coarse, Digest, Entry, FragmentId, Incarnation, Packed, PackedManifest, Rejection,
    Round, RoundParams, StationId, UpdateId, Verdict, Weighting,
};
use serde::{Deserialize, Serialize};

pub use self::query::{
    Coverage, Ruling, SealedSequences, each_verdict, has_accepted, refusal_reason, saved_metadata,
};
pub use self::reader::Reader;
pub(crate) use self::recorder::Recorder;
use crate::{Error, Result};

/// The megabytes that a record keeps by default. Ten days of 640 stations take about 2,400.
pub const DEFAULT_LIMIT_MB: u64 = 4000;
/// A folder within the record's, with a second copy of each refusal that outlasts the first.
const REFUSALS: &str = "refusals";

/// One thing that happened, and when.
#[derive(Clone, Debug, PartialEq)]
pub struct Line {
    /// The wall clock, in microseconds since 1970.
    pub at_us: u64,
    /// What happened.
    pub fact: Fact,
}

/// What a record can say. Most facts are [events](relaywood_proto::Event), and mean the same.
///
/// This is the format on disk, which has to stay readable when the protocol's own types change. That
/// is why it repeats their fields, and does not embed them. Add new variants at the end.
///
/// `M` is the form that manifests take: packed on the disk, and a list of entries once read.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Fact<M = Vec<Entry>> {
    /// The station started.
    Start {
        /// Its id.
        station: StationId,
        /// The name of this start.
        incarnation: Incarnation,
        /// The digest of the genesis.
        run: Digest,
    },
    /// An update of this station became durable.
    Accepted(Logged),
    /// An earlier incarnation's update was found in the outbox.
    Recovered(Logged),
    /// This station offered some of its updates to a round.
    Offered {
        /// The round.
        round: Round,
        /// The updates.
        manifest: M,
        /// The checksum of what they add to the round.
        checksum: u32,
    },
    /// An update of this station had its final verdict, in a stable seal.
    Settled {
        /// The update.
        id: UpdateId,
        /// The round and the verdict, unless this station skipped that seal.
        outcome: Option<(Round, Verdict)>,
    },
    /// A parcel arrived.
    Heard {
        /// The neighbour that sent it.
        from: StationId,
        /// Its round.
        round: Round,
        /// Its updates.
        manifest: M,
    },
    /// This station carried out a seal.
    Applied(Box<Applied<M>>),
    /// A fragment took a round's step.
    Stepped {
        /// The round.
        round: Round,
        /// The L2 distance between the weights before and after.
        moved: f32,
    },
    /// The station's metadata became that of a round that it did not reach seal by seal.
    Restored {
        /// The round.
        round: Round,
        /// The neighbour that supplied them, or none for the station's own disk.
        from: Option<StationId>,
    },
    /// The station's parent changed.
    Parent {
        /// The new parent.
        parent: Option<StationId>,
        /// Why.
        reason: String,
    },
    /// The station began or ceased to lead the council.
    Leading(bool),
    /// Messages were rejected. A flood of them makes only ten lines a second.
    Rejected {
        /// The sender of the first.
        peer: StationId,
        /// What was wrong with the first.
        reason: String,
        /// How many this line stands for.
        count: u32,
    },
    /// The disk refused a write, or was found damaged.
    Trouble(String),
    /// The station stopped cleanly.
    Stop,
    /// A file goes on from an earlier one. It repeats the [`Start`](Fact::Start), which may be deleted.
    Continued {
        /// The station's id.
        station: StationId,
        /// The name of this start.
        incarnation: Incarnation,
        /// The digest of the genesis.
        run: Digest,
    },
    /// The station gave up its last seals, because the run had gone on without them.
    Abandoned {
        /// The newest round that it knew to be stable.
        stable: Round,
    },
}

/// An update, as its origin logged it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Logged {
    /// Its name.
    pub id: UpdateId,
    /// The fragment that it changes.
    pub fragment: FragmentId,
    /// The newest sealed round that all of its work had seen.
    pub base: Round,
    /// How much work it stands for.
    pub weighting: Weighting,
    /// The size of one step of its values.
    pub quant_step: f32,
    /// The linear checksum of its values.
    pub checksum: u32,
    /// Its values, if the record keeps vectors.
    pub values: Option<Packed>,
    /// How many values it has.
    pub len: u32,
}

/// What an audit needs of a [seal](relaywood_proto::Seal) that was carried out.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Applied<M = Vec<Entry>> {
    /// The round.
    pub round: Round,
    /// The fragment that it changed.
    pub fragment: FragmentId,
    /// The updates and their verdicts.
    pub manifest: M,
    /// The n by which the sum was divided.
    pub stations: u32,
    /// The round's parameters.
    pub round_params: Option<RoundParams>,
    /// The optimiser's step.
    pub step: Option<Step>,
    /// The digest of the sum.
    pub sum: Digest,
    /// The linear checksum of the sum.
    pub checksum: u32,
    /// On the coarse stream, what came of the sum.
    pub coarse: Option<Coarse>,
    /// The digest of the fragment's state afterwards.
    pub state: Digest,
    /// The digest of the seal, and so of every seal before it.
    pub seal: Digest,
    /// The signer's term in Raft. Of two seals for one round, that of the earlier term was abandoned.
    pub term: u64,
    /// The newest round that was known to be stable.
    pub stable: Round,
    /// Training time so far.
    pub elapsed_ms: u64,
    /// The length of a round at the time.
    pub period_us: u32,
    /// The leader that proposed it.
    pub signer: StationId,
    /// Changes to the run's organisation.
    pub amendments: Vec<Amendment>,
    /// The size on the wire of the sum, or of the change on the coarse stream, if it came whole.
    pub sum_bytes: Option<u32>,
}

/// Each origin's last update in the seals of one file so far. Manifests are packed against it, so
/// that a file can be read with nothing but itself.
#[derive(Default)]
struct LatestIds(Vec<Option<UpdateId>>);

impl LatestIds {
    fn get(&self, origin: StationId) -> Option<UpdateId> {
        *self.0.get(origin.index())?
    }

    fn pack(&self, manifest: &[Entry]) -> PackedManifest {
        PackedManifest::pack(manifest, |origin| self.get(origin))
    }

    fn unpack(&self, manifest: &PackedManifest) -> Result<Vec<Entry>, Rejection> {
        manifest.unpack(|origin| self.get(origin))
    }

    fn follow(&mut self, sealed: &[Entry]) {
        let origins = sealed.last().map_or(0, |entry| entry.id.origin.index() + 1);
        self.0.resize(self.0.len().max(origins), None);
        sealed.iter().for_each(|entry| self.0[entry.id.origin.index()] = Some(entry.id));
    }
}

/// The files of a record, with their numbers, oldest first.
fn files(folder: &Path) -> Result<Vec<(u32, PathBuf)>> {
    let mut files = Vec::new();
    for entry in folder.read_dir().map_err(Error::disk("read", folder))? {
        let path = entry.map_err(Error::disk("read", folder))?.path();
        let number = path.file_name().and_then(|name| name.to_str()?.strip_suffix(".rec"));
        files.extend(number.and_then(|number| number.parse().ok()).map(|n| (n, path.clone())));
    }
    files.sort();
    Ok(files)
}
