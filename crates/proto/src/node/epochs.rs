//! Epochs: the operator's way out when a majority of the council is gone for good.
//!
//! Each epoch has its own Raft group, and what one has sealed need not lead to the next one's start. So
//! stations of different epochs say nothing to each other, except that the later hands the earlier its
//! metadata. A station that changes epoch hangs up on everyone, so no connection spans two. Until a run's
//! operator first gives a command, none of this sends a message.

use std::collections::BTreeMap;

use rand::Rng;

use super::Node;
use crate::council::{self, Council, Outsider};
use crate::guard::Budgets;
use crate::relay::children::MAX_BACKLOG;
use crate::relay::sums::Relay;
use crate::{
    Chain, Event, File, Heartbeat, Link, Message, Micros, MoveReason, Rejection, SECOND,
    SealedMetadata, StationId, Ticket,
};

#[derive(Default)]
pub(super) struct Epochs {
    /// What the far end of each connection has announced. Silence means the first epoch.
    announced: BTreeMap<Link, u32>,
    /// The writes that erase the old history's logs. The new metadata must not reach the disk before them.
    erasing: Vec<Ticket>,
    /// Whether the operator has just made this station the founder. Only memory holds it, so that a
    /// station that loses its disk later can never found the same epoch again.
    founding: bool,
}

impl Epochs {
    pub fn handle_synced(&mut self, ticket: Ticket) {
        self.erasing.retain(|erasing| *erasing != ticket);
    }

    pub fn may_checkpoint(&self) -> bool {
        self.erasing.is_empty()
    }
}

impl Node {
    fn epoch(&self) -> u32 {
        self.chain.metadata().admin.epoch()
    }

    /// The operator has connected to this station, and given it the start of a new epoch.
    pub fn handle_refounding(
        &mut self,
        now: Micros,
        start: SealedMetadata,
    ) -> Result<(), Rejection> {
        self.stir(now);
        let founding = start.metadata.council == [self.me];
        if founding
            && (start.seal.round != self.chain.round() || !self.replica.is_whole(&self.chain))
        {
            return Err(Rejection::Mismatch("the model that the founder holds"));
        }
        if start.metadata.admin.epoch() > self.epoch() {
            self.enter_epoch(None, start)?;
            self.epochs.founding = founding;
        }
        Ok(())
    }

    /// A new connection starts with our epoch.
    pub(super) fn announce_epoch(&mut self, link: Link) {
        self.epochs.announced.remove(&link);
        if self.epoch() > 0 {
            self.effects.send(link, Message::Epoch(self.epoch()));
        }
    }

    pub(super) fn shares_epoch(&self, link: Link) -> bool {
        self.epochs.announced.get(&link).copied().unwrap_or(0) == self.epoch()
    }

    pub(super) fn on_epoch(&mut self, link: Link, theirs: u32) -> Result<(), Rejection> {
        if self.epochs.announced.insert(link, theirs).is_some() {
            return Err(Rejection::Forbidden("a second epoch on one connection"));
        }
        if theirs < self.epoch() {
            self.send_metadata(link);
        } else if self.epoch() == 0 && theirs > 0 {
            self.effects.send(link, Message::Epoch(0));
        }
        Ok(())
    }

    pub(super) fn on_correction(
        &mut self,
        peer: StationId,
        metadata: SealedMetadata,
    ) -> Result<(), Rejection> {
        let (theirs, ours) = (&metadata.metadata.admin, &self.chain.metadata().admin);
        if theirs.epoch() > ours.epoch() {
            return self.enter_epoch(Some(peer), metadata);
        }
        let is_orphan = self.uplink.parent().is_none() && self.leadership.is_none();
        let is_in_doubt = self.leadership.is_some()
            || self.diverged.is_some()
            || self.is_outranked_by(&metadata.seal);
        let wanted = is_in_doubt && self.chain.roster().is_trusted(peer)
            || is_orphan && theirs.commands() > ours.commands();
        if wanted && theirs.epoch() == ours.epoch() {
            return self.on_metadata(peer, metadata.seal, metadata.metadata);
        }
        Ok(())
    }

    /// Whoever dials a station that may not relay has an old roster, and may know of no relay that is
    /// left. The operator's signature proves our metadata, though we are no longer trusted.
    pub(super) fn correct_roster(&mut self, link: Link) {
        if !self.chain.roster().may_relay(self.me) && self.chain.metadata().admin.commands() > 0 {
            self.send_metadata(link);
        }
    }

    /// A new leader may not know that its last seals have committed. It finds out by committing more,
    /// but the members that it needs for that may first need the model as of those seals, from it. And a
    /// leader whose council has forgotten seals must hear of them, and stop.
    pub(super) fn correct_leader(&mut self, peer: StationId, heartbeat: &Heartbeat) {
        let is_behind =
            heartbeat.rooted && heartbeat.path == [peer] && heartbeat.round < self.chain.round();
        // Any other station's metadata would lead it to a model that nobody could hand over.
        let is_donor = self.chain.roster().may_relay(self.me) && self.replica.is_whole(&self.chain);
        let may_correct = (is_donor || self.council.is_some()) && self.diverged.is_none();
        if is_behind && may_correct && self.now - self.applied_at > SECOND {
            self.send_metadata(Link::Out(peer));
        }
    }

    pub(super) fn on_want_metadata(&mut self, link: Link) {
        if self.effects.backlog(link) < MAX_BACKLOG {
            self.send_metadata(link);
        }
    }

    fn send_metadata(&mut self, link: Link) {
        if let Some(ours) = self.chain.sealed_metadata()
            && self.effects.require(self.chain.verify()).is_some()
        {
            self.effects.send(link, Message::Correction(Box::new(ours)));
        }
    }

    /// Takes up a later epoch's metadata, even if that means going back some rounds.
    fn enter_epoch(
        &mut self,
        from: Option<StationId>,
        sealed_metadata: SealedMetadata,
    ) -> Result<(), Rejection> {
        sealed_metadata.check(self.chain.metadata(), &*self.keys)?;
        self.change_history(from, sealed_metadata, MoveReason::NewCouncil)
    }

    /// Takes up metadata that have been checked, and drops all that came of seals which they may not have.
    pub(super) fn change_history(
        &mut self,
        from: Option<StationId>,
        sealed_metadata: SealedMetadata,
        reason: MoveReason,
    ) -> Result<(), Rejection> {
        let stable = self.chain.stable();
        self.chain = Chain::resume(
            self.chain.layout().clone(),
            sealed_metadata.seal,
            sealed_metadata.metadata,
        )?;
        self.effects.event(Event::Abandoned { stable });
        self.effects.event(Event::Restored { round: self.chain.round(), from });
        (self.applied_at, self.progress_at) = (self.now, self.now);
        (self.council, self.outsider) = (None, Outsider::default());
        let mut erasing = self.seal_log.erase(&mut self.effects).to_vec();
        erasing.push(self.effects.replace(File::Council, Vec::new()));
        self.diverged = None;
        self.epochs = Epochs { erasing, ..Epochs::default() };
        self.checkpoints.forget(self.now);
        self.replica.keep_current(&self.chain);
        self.relay = Relay::default();
        self.budgets = Budgets::default();
        self.outbox.settle_after_jump(&self.chain, true, &mut self.effects);
        self.change_parent(None, reason);
        for link in self.effects.backlogs.keys().copied().collect::<Vec<_>>() {
            self.effects.hang_up(link);
            self.handle_disconnected(self.now, link);
        }
        self.replan();
        Ok(())
    }

    /// The founder starts its Raft group once the model that it starts from is on its disk.
    pub(super) fn found_council(&mut self) {
        let round = self.chain.round();
        if self.epochs.founding
            && self.checkpoints.durable_round(self.chain.layout()) >= Some(round)
        {
            self.epochs.founding = false;
            let log = council::founding_log(&[self.me], round);
            self.effects.replace(File::Council, log.clone());
            let nonce = self.rng.random();
            let council = Council::new(self.now, self.me, nonce, &log, &mut self.effects);
            self.council = Some(council.newly_founded(true));
        }
    }
}
