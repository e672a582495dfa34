//! Following the seals, and catching up.

use std::sync::Arc;

use bytes::Bytes;

use super::Node;
use crate::state::replay::{Failure, Proposal, Replay, Replayed};
use crate::state::replica::{Fragment, Sealed};
use crate::tree::congestion::Route;
use crate::{
    Amendment, Chain, EdgeId, Entry, Event, FragmentId, Halt, Link, Message, Metadata, Micros,
    MoveReason, Packed, Rejection, Remainder, Round, Seal, SealedMetadata, StationId, Vector,
};

/// A round's whole sum, with its coded form if it came that way.
pub(super) struct Whole {
    pub vector: Arc<Vector>,
    pub packed: Option<Packed>,
    /// The state that it leads to, if this station made the seal.
    pub after: Option<Fragment>,
}

impl Node {
    pub(super) fn on_sealed(
        &mut self,
        sent_at: Micros,
        seal: Arc<Seal>,
        remainder: Remainder,
    ) -> Result<(), Rejection> {
        if let Remainder::Whole(sum) | Remainder::Beyond { rest: sum, .. } = &remainder {
            self.time_seal(sent_at, sum.0.len(), Route::Tree);
        }
        let round = seal.round;
        if self.note_divergence(&seal) || self.diverged.is_some() && round != self.chain.round() + 1
        {
            return Ok(());
        }
        if round > self.chain.round() + 1 {
            self.change_parent(None, MoveReason::SkippedSeal);
            return Ok(());
        }
        let is_next = round > self.chain.round();
        if !is_next && !self.replica.awaits(round) {
            return Ok(());
        }
        let sum = match remainder {
            Remainder::Whole(packed) => Some(self.unpack_whole(round, packed)?),
            Remainder::Beyond { inward, rest } if is_next => {
                let rest = Arc::unwrap_or_clone(self.unpack_whole(round, rest)?.vector);
                let vector = self.relay.get(round).and_then(|open| open.complete(inward, rest));
                Some(Whole {
                    vector: vector.ok_or(Rejection::Mismatch("the edge's tally"))?.into(),
                    packed: None,
                    after: None,
                })
            }
            _ => None,
        };
        self.apply(seal, sum, Route::Tree)
    }

    /// A seal has come from the parent, with a sum of this many bytes.
    pub(super) fn time_seal(&mut self, sent_at: Micros, bytes: usize, route: Route) {
        // A synchronous step's sums all queue at once, on any link.
        if !self.is_in_lockstep() {
            self.congestion.gauge.note_seal(self.now, sent_at);
            let planned = (8.0 * bytes as f32 / self.plan.bottleneck_mbit()) as Micros;
            let childless = self.children.iter().next().is_none();
            self.congestion.review(self.now, route, (planned, self.period()), childless);
        }
    }

    pub(super) fn unpack_whole(&self, round: Round, packed: Packed) -> Result<Whole, Rejection> {
        let layout = self.chain.layout();
        Ok(Whole {
            vector: packed.unpack(layout.len(layout.fragment_of(round)))?.into(),
            packed: Some(packed),
            after: None,
        })
    }

    /// Carries out a seal that is the chain's next, or an older one that a fragment still awaits.
    /// Nothing changes unless everything checks.
    pub(super) fn apply(
        &mut self,
        seal: Arc<Seal>,
        sum: Option<Whole>,
        route: Route,
    ) -> Result<(), Rejection> {
        let id = self.chain.layout().fragment_of(seal.round);
        let before = self.replica.get(id).filter(|_| self.replica.awaits(seal.round));
        let replay = Replay {
            chain: &self.chain,
            replica: &self.replica,
            keys: &*self.keys,
            seal: &seal,
            sum: sum.as_ref().map(|sum| &*sum.vector),
            before,
            after: sum.as_ref().and_then(|sum| sum.after.as_ref()),
        };
        let is_unconfirmed = before.is_some() && self.replica.current(&self.chain, id).is_none();
        let Replayed { chain, fragment } = match replay.run() {
            Ok(replayed) => replayed,
            Err(Failure::Unproven(reason)) => return Err(reason),
            Err(Failure::Corrupt(part)) => {
                self.halt(Halt::Corrupt(part));
                return Ok(());
            }
            // The metadata does not vouch for our copy, which may be of a history that was given up.
            Err(Failure::Diverged(_)) if is_unconfirmed => {
                self.replica.set_aside(id);
                self.asked.remove(&id);
                return self.apply(seal, sum, route);
            }
            Err(Failure::Diverged(reason)) => {
                self.refuse_seal(&seal, route);
                return Err(reason);
            }
        };
        self.progress_at = self.now;
        let manifest = chain.map(|(chain, manifest)| {
            self.chain = chain;
            manifest
        });
        if let Some((fragment, moved)) = fragment {
            self.replica.set(&self.chain, id, fragment);
            self.effects.event(Event::Stepped { round: seal.round, moved });
        }
        if let Some(manifest) = manifest {
            self.extend_chain(seal, manifest.into(), sum);
        }
        Ok(())
    }

    /// A signed seal does not replay on a state that we have verified, so we keep that state. The first
    /// time, it may be a lie of the parent's that never committed. If it has, nothing can follow.
    fn refuse_seal(&mut self, seal: &Seal, route: Route) {
        let is_second_time = self.refused_seal.replace(seal.digest()) == Some(seal.digest());
        if is_second_time || matches!(route, Route::Raft) {
            self.halt(Halt::BadSeal { round: seal.round, signer: seal.signer });
        }
    }

    /// Tells the other parts of the seal that the chain has just taken.
    fn extend_chain(&mut self, seal: Arc<Seal>, manifest: Arc<[Entry]>, sum: Option<Whole>) {
        let round = seal.round;
        (self.applied_at, self.diverged) = (self.now, None);
        self.usual_entries = (3 * self.usual_entries + manifest.len()) / 4;
        let sum_bytes = sum.as_ref().and_then(|sum| Some(sum.packed.as_ref()?.0.len()));
        self.effects.event(Event::Applied {
            seal: seal.clone(),
            manifest: manifest.clone(),
            sum_bytes,
        });

        let open = self.relay.close(round);
        if let Some(Whole { vector, packed, .. }) =
            sum.filter(|_| self.chain.roster().may_relay(self.me))
        {
            let sealed = Sealed::new(seal.clone(), &vector, packed);
            let by_raft = |id| self.council.as_ref().is_some_and(|council| council.feeds(id));
            self.children.pass_on(
                self.now,
                &self.chain,
                (&sealed, &vector),
                open.as_ref(),
                by_raft,
                &mut self.effects,
            );
            if self.replica.is_whole(&self.chain) {
                self.seal_log.add(&Proposal { seal: seal.clone(), sum: sealed.packed() });
            }
            self.replica.remember(sealed);
        }
        self.review_leaves(&seal);
        self.settle_offers(&manifest);
        let reshapes = |amendment| {
            !matches!(
                amendment,
                &Amendment::RoundParams(_) | &Amendment::Sponsor { .. } | &Amendment::Alarm
            )
        };
        if seal.amendments.iter().any(reshapes) {
            self.replan();
        }
    }

    pub(super) fn on_metadata(
        &mut self,
        peer: StationId,
        seal: Arc<Seal>,
        metadata: Metadata,
    ) -> Result<(), Rejection> {
        if seal.round <= self.chain.round() && !self.is_outranked_by(&seal) {
            return Ok(());
        }
        // A leader that is leaving has only its own word for having been trusted, unless our roster
        // says so. That is no offence, but we must wait for its successor's metadata.
        let (signer, roster) = (seal.signer, self.chain.roster());
        if metadata.admin.leaving.contains_key(&signer) && !roster.is_trusted(signer) {
            if self.uplink.parent().is_some_and(|parent| parent.station == peer) {
                let reason = MoveReason::UnknownSigner;
                self.uplink.backoffs.add(self.now, peer, Some(reason));
                self.change_parent(None, reason);
            }
            return Ok(());
        }
        let sealed_metadata = SealedMetadata { seal, metadata };
        sealed_metadata.check(self.chain.metadata(), &*self.keys)?;
        if sealed_metadata.metadata.admin.epoch() != self.chain.metadata().admin.epoch() {
            return Err(Rejection::Mismatch("the epoch of the connection"));
        }
        if !self.is_continued_by(&sealed_metadata) {
            return self.on_other_history(peer, sealed_metadata);
        }
        // One leader abandons none of its own seals.
        if sealed_metadata.seal.term == self.chain.term() {
            self.replica.confirm(&self.chain);
        }
        self.chain = Chain::resume(
            self.chain.layout().clone(),
            sealed_metadata.seal,
            sealed_metadata.metadata,
        )?;
        (self.applied_at, self.progress_at) = (self.now, self.now);
        self.effects.event(Event::Restored { round: self.chain.round(), from: Some(peer) });
        self.relay.close(self.chain.round());
        self.outbox.settle_after_jump(&self.chain, false, &mut self.effects);
        self.congestion.note_jump(self.period());
        self.asked.clear();
        self.replan();
        Ok(())
    }

    pub(super) fn on_snapshot(
        &mut self,
        id: FragmentId,
        tensors: &[Bytes],
    ) -> Result<(), Rejection> {
        let mark = self.chain.metadata().marks.get(id.index());
        let mark = mark.ok_or(Rejection::Malformed("a snapshot of no fragment"))?;
        if self.replica.current(&self.chain, id).is_none() {
            let fragment = Fragment::from_tensors(mark.round, tensors, self.chain.layout().len(id));
            let fragment = fragment.filter(|fragment| fragment.digest == mark.state);
            let fragment =
                fragment.ok_or(Rejection::Mismatch("the metadata' digest of the state"))?;
            self.effects.require(self.replica.replaced(id).map_or(Ok(()), Fragment::verify));
            self.replica.check_snapshot(id, &fragment, self.chain.metadata().admin.epoch())?;
            self.replica.set(&self.chain, id, fragment);
            self.progress_at = self.now;
        }
        Ok(())
    }

    pub(super) fn on_want(
        &mut self,
        peer: StationId,
        edge: EdgeId,
        fragment: FragmentId,
        have: Option<Round>,
    ) -> Result<(), Rejection> {
        if fragment.0 >= self.chain.layout().fragments {
            return Err(Rejection::Malformed("a request for no fragment"));
        }
        if let Some(child) = self.children.on_edge(peer, edge) {
            child.want(fragment, have);
        }
        Ok(())
    }

    pub(super) fn ask_for_fragments(&mut self) {
        let Some(parent) = self.uplink.parent() else { return };
        self.asked.retain(|id| self.replica.current(&self.chain, *id).is_none());
        for (fragment, have) in self.replica.behind(&self.chain) {
            if self.asked.insert(fragment) {
                let want = Message::Want { edge: parent.edge, fragment, have };
                self.effects.send(Link::Out(parent.station), want);
            }
        }
    }
}
