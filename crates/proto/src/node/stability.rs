//! Which seals are *stable*, and what a station does when the run has gone on without its last ones.
//!
//! A seal is stable once most of the stations that may relay have it on disk. Until then it rests on the
//! council's disks. If those are lost, the run goes on from the newest seal that most stations can
//! show, and any later ones are *abandoned*. Origins keep their updates until then, so none is lost.

use super::Node;
use crate::state::replay::Proposal;
use crate::tree::congestion::Route;
use crate::{
    Halt, Link, Message, MoveReason, Rejection, Round, SECOND, Seal, SealedMetadata, StationId,
};

impl Node {
    /// Takes the checkpoints forward through the seals that were logged after them.
    pub(super) fn replay(&mut self, seals: Vec<Proposal>) {
        for Proposal { seal, sum } in seals {
            let is_missed = seal.round <= self.chain.round() && self.replica.awaits(seal.round);
            if is_missed || seal.previous == self.chain.head_digest() {
                let sum = self.unpack_whole(seal.round, sum);
                // What does not replay is fetched from a neighbour, like any seal that is missing.
                _ = sum.and_then(|sum| self.apply(seal, Some(sum), Route::Tree));
            }
        }
        self.seal_log.resume(self.replica.is_whole(&self.chain).then(|| self.chain.round()));
    }

    /// The newest round as of which the disk holds the metadata and the whole model.
    pub(super) fn durable_round(&self) -> Option<Round> {
        let checkpointed = self.checkpoints.durable_round(self.chain.layout());
        // After a gap in the log, some files are ahead of what the others can be brought to.
        let is_whole = |round: &Round| Some(*round) >= self.checkpoints.newest_round();
        self.seal_log.durable_round(checkpointed).filter(is_whole)
    }

    pub(super) fn advance_saving(&mut self) {
        let checkpointed = self.checkpoints.durable_round(self.chain.layout());
        // The log is of no use until every fragment has a checkpoint to start from.
        if checkpointed.is_none() && self.chain.roster().may_relay(self.me) {
            self.checkpoints.hurry(self.now, Round(0), self.chain.layout());
        }
        if self.epochs.may_checkpoint() {
            let (chain, replica, log) = (&self.chain, &self.replica, &self.seal_log);
            self.checkpoints.advance(self.now, chain, replica, log, &mut self.effects);
        }
        // Seals leave the council through its children, so those keep them from the first moment.
        let seats = &self.chain.metadata().council;
        let is_child = self.council.is_none()
            && self.uplink.parent().is_some_and(|parent| seats.contains(&parent.station));
        let prompt = is_child || self.checkpoints.awaits_log();
        self.seal_log.advance(self.now, prompt, checkpointed, &mut self.effects);
    }

    /// On the leader: the newest round that most of the stations that may relay have on disk.
    ///
    /// Only a station whose newest seal is of our own term is known to hold the same history as we do.
    /// As in Raft, a round of an earlier term is not counted by itself, since a history of some term in
    /// between could still outrank it. It becomes stable with the first of ours.
    pub(super) fn stable_round(&self, term: u64) -> Round {
        let (roster, epoch) = (self.chain.roster(), self.chain.metadata().admin.epoch());
        let durable = |id| {
            let row = self.table.get(id).filter(|row| (row.epoch, row.term) == (epoch, term));
            row.map_or(Round(0), |row| row.durable)
        };
        let mut rounds: Vec<_> = roster.relays().map(durable).collect();
        rounds.sort_unstable();
        let most = rounds.get(rounds.len().saturating_sub(1) / 2).copied().unwrap_or_default();
        let is_ours = |round: &Round| self.sealer().is_some_and(|one| *round >= one.first_round);
        Some(most.min(self.chain.round())).filter(is_ours).unwrap_or_default()
    }

    /// Whether `seal` is a trusted station's, for our next round, and follows another seal than ours.
    /// If so, either it or our last seals have been abandoned.
    pub(super) fn note_divergence(&mut self, seal: &Seal) -> bool {
        let diverges = seal.round == self.chain.round() + 1
            && seal.previous != self.chain.head_digest()
            && (self.chain.roster().is_trusted(seal.signer)
                || self.chain.metadata().certificates.contains_key(&seal.signer))
            && self.chain.check_signature(seal, &*self.keys).is_ok();
        if diverges {
            self.diverged.get_or_insert(self.now);
        }
        diverges
    }

    /// A station that has diverged asks for its parent's metadata until they settle the matter.
    pub(super) fn ask_for_metadata(&mut self) {
        let Some((at, parent)) = self.diverged.as_mut().zip(self.uplink.parent()) else { return };
        if self.effects.is_due(self.now, *at) {
            *at = self.now + SECOND;
            self.effects.send(Link::Out(parent.station), Message::WantMetadata);
        }
    }

    /// Whether `seal` is of a later term than a round that we have already, and so of another history.
    pub(super) fn is_outranked_by(&self, seal: &Seal) -> bool {
        seal.term > self.chain.term() && seal.round <= self.chain.round()
    }

    /// Whether metadata can be taken for a continuation of ours.
    pub(super) fn is_continued_by(&self, theirs: &SealedMetadata) -> bool {
        self.diverged.is_none()
            && theirs.seal.round > self.chain.round()
            && theirs.seal.term >= self.chain.term()
            && theirs.metadata.ledger.includes(&self.chain.metadata().ledger)
    }

    /// Deals with metadata of our epoch that do not continue ours. We give up our last seals only when
    /// most stations have others in their place, for then ours can never become stable.
    pub(super) fn on_other_history(
        &mut self,
        peer: StationId,
        theirs: SealedMetadata,
    ) -> Result<(), Rejection> {
        let round = self.chain.round();
        // Seals that are not on our disk yet have not been counted towards anything.
        let counted = self.durable_round().unwrap_or_default().max(self.chain.stable());
        let is_later = theirs.seal.term > self.chain.term();
        if theirs.seal.stable < if is_later { counted } else { round } {
            if theirs.seal.term < self.chain.term() {
                self.turn_down_history(peer);
            } else {
                self.diverged.get_or_insert(self.now);
            }
            return Ok(());
        }
        let (ours, released) = (&self.chain.metadata().ledger, self.outbox.released());
        if released.is_some_and(|id| ours.contains(id) && !theirs.metadata.ledger.contains(id)) {
            self.effects.halt(Halt::Fork { round, peer });
            return Ok(());
        }
        self.change_history(Some(peer), theirs, MoveReason::Diverged)
    }

    /// A peer's seals go further than ours, but they are of an earlier term, so it is the one that must
    /// give way. Until it knows that, it would draw children from the stations that are in the right.
    fn turn_down_history(&mut self, peer: StationId) {
        self.diverged = None;
        if self.chain.roster().is_trusted(self.me) {
            let mut links = [Link::Out(peer), Link::In(peer)].into_iter();
            if let Some(link) = links.find(|link| self.effects.is_open(*link)) {
                self.on_want_metadata(link);
            }
        }
        if self.uplink.parent().is_some_and(|parent| parent.station == peer) {
            self.uplink.backoffs.add(self.now, peer, Some(MoveReason::ParentDiverged));
        }
    }
}
