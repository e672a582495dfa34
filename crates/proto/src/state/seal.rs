//! A round's final word.

use std::collections::BTreeSet;
use std::sync::Arc;

use relaywood_optim::{Step, Stride};
use serde::{Deserialize, Serialize};

use crate::{
    AdminCommand, Certificate, Digest, Layout, PackedManifest, Round, RoundParams, Signature,
    StationId,
};

/// A change to how the run is organised. It is made by a seal, so every station makes it at the
/// same round.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Amendment {
    /// New parameters, for the rounds to which nobody can have offered yet.
    RoundParams(RoundParams),
    /// The stations that hold a seat on the council, and so may sign seals.
    Council(Vec<StationId>),
    /// The proof for a station that is being seated for the first time.
    Vouch(StationId, Certificate),
    /// A relay that its children have left is planned as a leaf from now on.
    Demote(StationId),
    /// A demoted station may be planned as a relay again.
    Reinstate(StationId),
    /// A repeat offender's parcels are dropped from now on. If it is trusted, it is demoted too.
    Quarantine(StationId),
    /// A station's quarantine ends.
    Release(StationId),
    /// A partly trusted station has a new parent, which becomes its sponsor.
    Sponsor {
        /// The partly trusted station.
        leaf: StationId,
        /// Its new sponsor.
        sponsor: StationId,
    },
    /// A partly trusted station has spoiled a sum, so for a while each is tied to its sponsor.
    Alarm,
    /// The stations that are to be [left out of the count](crate::Absent), once this seal is stable.
    Absent(BTreeSet<StationId>),
    /// An order of the operator's.
    AdminCommand(Box<AdminCommand>),
    /// Training is over, and the model is final.
    Close {
        /// The stations that were not known to have drained. There are none unless the operator has
        /// told the run to finish.
        undrained: Vec<StationId>,
    },
    /// A station in quarantine is there for poisoning, so it does not get off with the shortest term.
    Convict(StationId),
    /// The round takes no step, and refuses its updates. Its outward vector moves the weights towards
    /// the checkpoint of the operator's [`Rollback`](crate::Rollback).
    RollBack {
        /// What that vector means on the full stream.
        stride: Stride,
        /// Whether the whole model has arrived.
        is_last: bool,
    },
    /// With the close: the mean of the stations' buffers.
    Buffers(Arc<[f32]>),
}

/// What a seal says besides on the coarse stream.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Coarse {
    /// The digest of the change to the rounded weights, which goes outward in place of the sum.
    pub change: Digest,
    /// The digest of the optimiser's state after this round. There is none until it has taken a step.
    pub optimiser: Option<Digest>,
    /// The state that it had before.
    pub start: Start,
}

/// What the council's optimiser begins a round with.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Start {
    /// The state that the fragment's last round left.
    Kept,
    /// There is none yet, so it is at rest at the rounded weights.
    Fresh,
    /// The same, because the leader lacks the state that the last round left.
    Restarted,
}

/// What the council decided for one round.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Seal {
    /// The round.
    pub round: Round,
    /// The digest of the seal before, or of the genesis.
    pub previous: Digest,
    /// The updates and their verdicts, packed against the ledger before this round.
    pub manifest: PackedManifest,
    /// The n by which the sum is divided.
    pub stations: u32,
    /// The round's parameters. There are none until the stations have reported their first norms.
    pub round_params: Option<RoundParams>,
    /// The optimiser's step. With none the model is at rest, and the sum is zero.
    pub step: Option<Step>,
    /// The digest of the sum.
    pub sum: Digest,
    /// The linear checksum of the sum, for comparison with what the origins recorded.
    pub checksum: u32,
    /// On the coarse stream, what came of the sum.
    pub coarse: Option<Coarse>,
    /// The digest of the fragment's state after this round.
    pub state: Digest,
    /// The digest of the [`Metadata`](crate::Metadata) after this round.
    pub metadata: Digest,
    /// The last round to which anyone who has seen this seal may offer. It never goes back.
    pub horizon: Round,
    /// The newest round that most of the stations that may relay have on disk. It never goes back.
    pub stable: Round,
    /// The signer's term in Raft. Of two histories, that with the later term is the newer.
    pub term: u64,
    /// Training time so far, by the clocks of successive leaders.
    pub elapsed_ms: u64,
    /// The length of a round at present.
    pub period_us: u32,
    /// Changes to the run's organisation.
    pub amendments: Vec<Amendment>,
    /// The leader that proposed it. Nobody outside the council sees a seal before it has committed.
    pub signer: StationId,
    /// The leader's signature of [`Seal::digest`].
    pub signature: Signature,
}

impl Seal {
    /// The digest of everything but the signature.
    pub fn digest(&self) -> Digest {
        Digest::of(&Seal { signature: Signature::default(), ..self.clone() })
    }

    /// The ballot, as Paxos would call it. It changes only when the council has had to ask the other
    /// stations how far the run has come. Raft keeps the seals of one ballot in one history.
    pub(crate) fn ballot(&self) -> u64 {
        super::term::ballot(self.term)
    }

    /// The stride, if this round is on the way back to a checkpoint.
    pub fn stride(&self) -> Option<Stride> {
        self.amendments.iter().find_map(|amendment| match amendment {
            Amendment::RollBack { stride, .. } => Some(*stride),
            _ => None,
        })
    }

    /// The digest of the vector that goes outward with the seal: the sum, or the change.
    pub fn outward(&self) -> Digest {
        self.coarse.map_or(self.sum, |coarse| coarse.change)
    }

    /// The length of that vector.
    pub fn outward_len(&self, layout: &Layout) -> usize {
        let id = layout.fragment_of(self.round);
        if self.coarse.is_some() { layout.change_len(id) } else { layout.len(id) }
    }

    /// Training time so far, in seconds.
    pub fn elapsed_s(&self) -> f32 {
        self.elapsed_ms as f32 / 1e3
    }

    /// What one step of the sum is worth in the round's mean update: the quantisation step over n.
    pub fn unit(&self) -> f32 {
        self.round_params
            .map_or(0.0, |round_params| round_params.scale.quant_step / self.stations as f32)
    }
}
