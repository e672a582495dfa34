//! Taking up another station's metadata: from later in our own history, or from another.
//!
//! There are two ways for a run to leave a history behind.
//!
//! **Abandoned seals.** A seal is *stable* once most of the stations that may relay have it on disk.
//! Until then it rests on the council's disks. If those are lost, the run goes on from the newest seal
//! that most stations can show. Origins keep their updates until then, so none is lost.
//!
//! **Epochs** are the operator's way out when a majority of the council is gone for good. Each has its
//! own Raft group, and what one has sealed need not lead to the next one's start. So stations of
//! different epochs say nothing to each other, except that the later hands the earlier its metadata. Until
//! a run's operator first gives a command, none of this sends a message.

use super::{Change, Follower};
use crate::config::MAX_BACKLOG;
use crate::io::context::{Context, Place};
use crate::state::ledger::Released;
use crate::timers::SPLIT_PATIENCE;
use crate::{
    Chain, Event, Halt, Heartbeat, Link, Message, Micros, Rejection, SECOND, Seal, SealedMetadata,
    StationId,
};

/// A sign that the run may have gone on without our last seals.
#[derive(Clone, Copy)]
pub(super) struct Divergence {
    /// When another history was last seen.
    pub seen_at: Micros,
    /// When to ask the parent for its metadata next.
    pub ask_at: Micros,
}

/// Taking metadata.
impl Follower {
    fn suspect_divergence(&mut self, cx: &Context) {
        let ask_at = self.diverged.map_or(cx.now, |divergence| divergence.ask_at);
        self.diverged = Some(Divergence { seen_at: cx.now, ask_at });
    }

    /// Whether `seal` is a trusted station's, for our next round, and follows another seal than ours.
    /// If so, either it or our last seals have been abandoned.
    pub(super) fn note_divergence(&mut self, cx: &Context, seal: &Seal) -> bool {
        let diverges = seal.round == self.chain.round() + 1
            && seal.previous != self.chain.head_digest()
            && (self.chain.roster().is_trusted(seal.signer)
                // What was abandoned may be the very seal that took its signer's trust away.
                || seal.term > self.chain.term()
                || self.chain.metadata().certificates.contains_key(&seal.signer))
            && self.chain.check_signature(seal, &*cx.keys).is_ok();
        if diverges {
            self.suspect_divergence(cx);
        }
        diverges
    }

    /// A parent with a later term and no more rounds than we have is on another history. It has no seal to
    /// send us until it passes our round, so nothing else would show that.
    pub fn handle_parents_heartbeat(&mut self, cx: &Context, heartbeat: &Heartbeat) {
        if heartbeat.term > self.chain.term() && heartbeat.round <= self.chain.round() {
            self.suspect_divergence(cx);
        }
    }

    /// Metadata of our epoch has come. `released` is what our origin has let go.
    pub fn handle_metadata(
        &mut self,
        cx: &mut Context,
        peer: StationId,
        theirs: SealedMetadata,
        released: &Released,
    ) -> Result<Option<Change>, Rejection> {
        if theirs.seal.round <= self.chain.round() && !self.is_outranked_by(&theirs.seal) {
            return Ok(None);
        }
        // A leader that is leaving has only its own word for having been trusted, unless our roster
        // says so. That is no offence, but we must wait for its successor's metadata.
        let (signer, roster) = (theirs.seal.signer, self.chain.roster());
        if theirs.metadata.admin.leaving.contains_key(&signer) && !roster.is_trusted(signer) {
            return Ok(Some(Change::Unverifiable(peer)));
        }
        theirs.check(self.chain.metadata(), &*cx.keys).or_else(|reason| {
            self.may_undo_roster(&theirs.seal).then_some(()).ok_or(reason)?;
            theirs.check(Chain::found(&cx.genesis).metadata(), &*cx.keys)
        })?;
        if theirs.metadata.admin.epoch() != self.epoch() {
            return Err(Rejection::Mismatch("the epoch of the connection"));
        }
        if !self.is_continued_by(&theirs) {
            return self.on_other_history(cx, peer, theirs, released);
        }
        // One leader abandons none of its own seals.
        if theirs.seal.term == self.chain.term() {
            self.replica.confirm(&self.chain);
        }
        self.resume(cx, theirs)?;
        cx.effects.event(Event::Restored { round: self.chain.round(), from: Some(peer) });
        self.asked.clear();
        Ok(Some(Change::Jumped))
    }

    /// Metadata has come that the parent's edge did not bring.
    pub fn handle_correction(
        &mut self,
        cx: &mut Context,
        place: Place,
        peer: StationId,
        metadata: SealedMetadata,
        released: &Released,
    ) -> Result<Option<Change>, Rejection> {
        let (theirs, ours) = (&metadata.metadata.admin, &self.chain.metadata().admin);
        if theirs.epoch() > ours.epoch() {
            return self.enter_epoch(cx, Some(peer), metadata, released);
        }
        let is_orphan = place.parent.is_none() && !place.leads;
        let is_in_doubt =
            place.leads || self.has_diverged() || self.is_outranked_by(&metadata.seal);
        let wanted = is_in_doubt && self.chain.roster().is_trusted(peer)
            || is_orphan && theirs.commands() > ours.commands();
        if wanted && theirs.epoch() == ours.epoch() {
            return self.handle_metadata(cx, peer, metadata, released);
        }
        Ok(None)
    }

    /// The operator has brought the start of a new epoch.
    pub fn handle_refounding(
        &mut self,
        cx: &mut Context,
        start: SealedMetadata,
        released: &Released,
    ) -> Result<Option<Change>, Rejection> {
        let founding = start.metadata.council == [cx.me];
        if founding && (start.seal.round != self.chain.round() || !self.is_whole()) {
            return Err(Rejection::Mismatch("the model that the founder holds"));
        }
        if start.metadata.admin.epoch() <= self.epoch() {
            return Ok(None);
        }
        self.enter_epoch(cx, None, start, released)
    }

    /// Whether `seal` may bring back an older roster. Our last change of trust must not be stable, so that it
    /// can have been abandoned, and the signer must be trusted even after it.
    fn may_undo_roster(&self, seal: &Seal) -> bool {
        let metadata = self.chain.metadata();
        seal.term > self.chain.term()
            && metadata.absent.changed_in.1 > self.chain.stable()
            && metadata.commanded_roster().is_trusted(seal.signer)
    }

    /// Whether `seal` is of a later term than a round that we have already, and so of another history.
    fn is_outranked_by(&self, seal: &Seal) -> bool {
        seal.term > self.chain.term() && seal.round <= self.chain.round()
    }

    /// Whether metadata can be taken for a continuation of ours.
    fn is_continued_by(&self, theirs: &SealedMetadata) -> bool {
        !self.has_diverged()
            && theirs.seal.round > self.chain.round()
            && theirs.seal.term >= self.chain.term()
            && theirs.metadata.ledger.includes(&self.chain.metadata().ledger)
    }

    /// Deals with metadata of our epoch that does not continue ours. We give up our last seals only when
    /// they can never become stable.
    fn on_other_history(
        &mut self,
        cx: &mut Context,
        peer: StationId,
        theirs: SealedMetadata,
        released: &Released,
    ) -> Result<Option<Change>, Rejection> {
        let round = self.chain.round();
        // Seals that are not on our disk yet have not been counted towards anything.
        let counted = self.durable_round().unwrap_or_default().max(self.chain.stable());
        let is_later = theirs.seal.term > self.chain.term();
        // A later term was vouched for, so it has all that can ever become stable of ours. But we hold
        // no model while we fetch its own, so the stations that have it get time to make it stable first.
        let is_outvoted = is_later
            && self.chain.roster().may_relay(peer)
            && cx.now - self.applied_at > SPLIT_PATIENCE;
        if !is_outvoted && theirs.seal.stable < if is_later { counted } else { round } {
            if theirs.seal.term < self.chain.term() {
                self.turn_down_history(cx, peer);
                return Ok(Some(Change::Outranked(peer)));
            }
            self.suspect_divergence(cx);
            return Ok(None);
        }
        if self.would_lose(released, &theirs) {
            cx.effects.halt(Halt::Fork { round, peer });
            return Ok(None);
        }
        self.change_history(cx, Some(peer), theirs)?;
        Ok(Some(Change::Abandoned))
    }

    /// Whether what our origin has `released` is in our history, and not in theirs.
    fn would_lose(&self, released: &Released, theirs: &SealedMetadata) -> bool {
        let ours = &self.chain.metadata().ledger;
        let lacks = |part| ours.includes(part) && !theirs.metadata.ledger.includes(part);
        [&released.before_start, &released.since_start].into_iter().any(lacks)
    }

    /// A peer's seals go further than ours, but they are of an earlier term, so it is the one that must
    /// give way. Until it knows that, it would draw children from the stations that are in the right.
    fn turn_down_history(&mut self, cx: &mut Context, peer: StationId) {
        self.diverged = None;
        if self.chain.roster().is_trusted(cx.me) {
            let mut links = [Link::Out(peer), Link::In(peer)].into_iter();
            if let Some(link) = links.find(|link| cx.effects.is_open(*link)) {
                self.handle_want_metadata(cx, link);
            }
        }
    }

    /// Takes up a later epoch's metadata, even if that means going back some rounds.
    fn enter_epoch(
        &mut self,
        cx: &mut Context,
        from: Option<StationId>,
        theirs: SealedMetadata,
        released: &Released,
    ) -> Result<Option<Change>, Rejection> {
        theirs.check(self.chain.metadata(), &*cx.keys)?;
        let is_accepted = theirs.metadata.admin.loss_accepted_in > self.epoch();
        if !is_accepted && self.would_lose(released, &theirs) {
            let peer = from.unwrap_or(theirs.seal.signer);
            cx.effects.halt(Halt::Fork { round: self.chain.round(), peer });
            return Ok(None);
        }
        let founding = from.is_none() && theirs.metadata.council == [cx.me];
        self.change_history(cx, from, theirs)?;
        Ok(Some(Change::NewEpoch { founding }))
    }

    /// Takes up metadata that has been checked, and drops all that came of seals which it may not have.
    fn change_history(
        &mut self,
        cx: &mut Context,
        from: Option<StationId>,
        theirs: SealedMetadata,
    ) -> Result<(), Rejection> {
        let stable = self.chain.stable();
        self.resume(cx, theirs)?;
        cx.effects.event(Event::Abandoned { stable });
        cx.effects.event(Event::Restored { round: self.chain.round(), from });
        self.storage.erase(cx);
        self.replica.keep_current(&self.chain);
        self.epochs.clear();
        self.diverged = None;
        Ok(())
    }

    fn resume(&mut self, cx: &Context, theirs: SealedMetadata) -> Result<(), Rejection> {
        self.chain = Chain::resume(self.chain.layout().clone(), theirs.seal, theirs.metadata)?;
        (self.applied_at, self.progress_at) = (cx.now, cx.now);
        Ok(())
    }
}

/// Giving metadata to those that need it.
impl Follower {
    pub fn epoch(&self) -> u32 {
        self.chain.metadata().admin.epoch()
    }

    /// A new connection starts with our epoch.
    pub fn announce_epoch(&mut self, cx: &mut Context, link: Link) {
        self.epochs.remove(&link);
        if self.epoch() > 0 {
            cx.effects.send(link, Message::Epoch(self.epoch()));
        }
    }

    pub fn shares_epoch(&self, link: Link) -> bool {
        self.epochs.get(&link).copied().unwrap_or(0) == self.epoch()
    }

    pub fn handle_epoch(
        &mut self,
        cx: &mut Context,
        link: Link,
        theirs: u32,
    ) -> Result<(), Rejection> {
        if self.epochs.insert(link, theirs).is_some() {
            return Err(Rejection::Forbidden("a second epoch on one connection"));
        }
        if theirs < self.epoch() {
            self.send_metadata(cx, link);
        } else if self.epoch() == 0 && theirs > 0 {
            cx.effects.send(link, Message::Epoch(0));
        }
        Ok(())
    }

    /// Whoever dials a station that may not relay has an old roster, and may know of no relay that is
    /// left. The operator's signature proves our metadata, though we are no longer trusted. Without the model it
    /// would only cost that station its own.
    pub fn correct_roster(&self, cx: &mut Context, link: Link) {
        if !self.chain.roster().may_relay(cx.me)
            && self.chain.metadata().admin.commands() > 0
            && self.is_whole()
        {
            self.send_metadata(cx, link);
        }
    }

    /// A new leader may not know that its last seals have committed. It finds out by committing more,
    /// but the members that it needs for that may first need the model as of those seals, from it. And a
    /// leader whose council has forgotten seals must hear of them, and stop.
    pub fn correct_leader(
        &self,
        cx: &mut Context,
        peer: StationId,
        heartbeat: &Heartbeat,
        has_seat: bool,
    ) {
        let is_behind =
            heartbeat.rooted && heartbeat.path == [peer] && heartbeat.round < self.chain.round();
        // Any other station's metadata would lead it to a model that nobody could hand over.
        let is_donor = self.chain.roster().may_relay(cx.me) && self.is_whole();
        let may_correct = (is_donor || has_seat) && !self.has_diverged();
        if is_behind && may_correct && cx.now - self.applied_at > SECOND {
            self.send_metadata(cx, Link::Out(peer));
        }
    }

    pub fn handle_want_metadata(&self, cx: &mut Context, link: Link) {
        if cx.effects.backlog(link) < MAX_BACKLOG {
            self.send_metadata(cx, link);
        }
    }

    fn send_metadata(&self, cx: &mut Context, link: Link) {
        if let Some(ours) = self.chain.sealed_metadata()
            && cx.effects.require(self.chain.verify()).is_some()
        {
            cx.effects.send(link, Message::Correction(Box::new(ours)));
        }
    }
}
