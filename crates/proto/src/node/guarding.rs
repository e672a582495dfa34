//! Holding neighbours to the rules.

use super::Node;
use crate::guard::{Budgets, Offer, Opening, Request};
use crate::origin::outbox::MAX_OFFERED;
use crate::relay::sums::{Source, Sum};
use crate::{
    Amendment, Entry, Link, Message, Parcel, Rejection, Round, RoundParams, Seal, StationId,
};

impl Node {
    /// Records a message that no honest station would have sent.
    pub(super) fn reject(&mut self, link: Link, reason: Rejection) {
        // With corrupt metadata we would take honest messages for wrong ones.
        self.effects.require(self.chain.verify());
        self.effects.reject(link.peer(), reason);
        self.rate_limiter.note_offence(self.now, link, self.period());
    }

    /// Whether to carry out a request. A partly trusted station that floods us is hung up on.
    pub(super) fn admit(&mut self, link: Link, request: Request) -> bool {
        let Link::In(peer) = link else { return true };
        let admitted = self.chain.roster().is_trusted(peer)
            || self.rate_limiter.admit(self.now, peer, request, self.period());
        if !admitted {
            self.reject(link, Rejection::Forbidden("a flood of messages or connections"));
            self.children.guests.remove(&peer);
            self.effects.hang_up(link);
        }
        admitted
    }

    /// Whether a child's parcels are checked and then dropped, however good they are.
    pub(super) fn is_barred(&self, child: StationId) -> bool {
        self.chain.is_quarantined(child) || self.rate_limiter.accuses(self.now, child)
    }

    /// Checks that a neighbour may offer the updates that its parcel names.
    pub(super) fn check_names(&self, peer: StationId, parcel: &Parcel) -> Result<(), Rejection> {
        let ids = || parcel.manifest.iter().map(|entry| entry.id);
        let is_alone = parcel.manifest.len() <= MAX_OFFERED && ids().all(|id| id.origin == peer);
        if !is_alone && !self.chain.roster().is_trusted(peer) {
            return Err(Rejection::Forbidden("a leaf that speaks for another origin"));
        }
        // An update is offered again only after its last round has been sealed without it.
        // A relay cannot answer for a leaf, which may have offered it through another parent too.
        let (ledger, roster) = (&self.chain.metadata().ledger, self.chain.roster());
        let mut vouched = ids().filter(|id| id.origin == peer || roster.is_trusted(id.origin));
        if parcel.round > self.chain.round() && vouched.any(|id| ledger.contains(id)) {
            return Err(Rejection::Forbidden("an offer of an update that is sealed already"));
        }
        Ok(())
    }

    /// The leader is told of a leaf that uses a parent other than its sponsor.
    pub(super) fn note_child(&mut self, child: StationId) {
        let sponsor = self.chain.metadata().sponsors.of(child);
        if !self.chain.roster().is_trusted(child) && sponsor != Some(self.me) {
            self.rate_limiter.note_adoption(self.now, child);
        }
    }

    /// Looks at why a relay's sum could not be held. A repair can bring a whole branch's sum twice.
    /// If only partly trusted stations' updates came twice, they will have used two parents.
    pub(super) fn look_for_double_offers(&mut self, from: StationId, round: Round, sum: &[Entry]) {
        let (ledger, roster) = (&self.chain.metadata().ledger, self.chain.roster());
        let is_trusted = |entry: &&Entry| roster.is_trusted(entry.id.origin);
        let of_trusted: Vec<_> = sum.iter().filter(is_trusted).copied().collect();
        if roster.is_trusted(from) && !self.relay.clashes(round, &of_trusted, ledger) {
            self.rate_limiter.note_spoiled_sum(self.now);
        }
    }

    /// Takes note of a seal's sponsors, and keeps back the leaves' offers that it has made unfit to add
    /// to honest ones.
    pub(super) fn review_leaves(&mut self, seal: &Seal) {
        let (chain, me) = (&self.chain, self.me);
        for amendment in &seal.amendments {
            match *amendment {
                Amendment::Sponsor { leaf, sponsor } if sponsor == me => {
                    self.rate_limiter.settle_adoption(leaf);
                }
                _ => {}
            }
        }
        self.relay.withhold(|child, manifest| {
            let is_sealed = |entry: &Entry| chain.metadata().ledger.contains(entry.id);
            !chain.roster().is_trusted(child)
                && (!chain.may_take(me, child) || manifest.iter().any(is_sealed))
        });
    }

    /// Holds a child's sum, if its origins' budgets cover its norm.
    pub(super) fn hold_within_budget(
        &mut self,
        child: StationId,
        round: (Round, &RoundParams),
        sum: Sum,
    ) -> bool {
        if self.genesis.settings.norm_bound.is_infinite() {
            return self.hold(child, round.0, Source::Child(child), sum);
        }
        let trusted = self.chain.roster().is_trusted(child);
        let opening = if trusted { Opening::Full } else { Opening::Empty };
        let purse = self.budgets.purse(&self.chain, round, Budgets::payers(&sum.manifest), opening);
        let norm = sum.vector.norm();
        let affordable = norm <= purse.steps() * (1.0 + 1e-6);
        let held = affordable && self.hold(child, round.0, Source::Child(child), sum.clone());
        if held {
            self.budgets.spend(purse, norm);
            self.scrutinise(child, round, &sum, norm);
        }
        held
    }

    /// Only a fresh update of the child's own says how its gradient follows the model. The test can
    /// be wrong, so a trusted station is spared it.
    fn scrutinise(
        &mut self,
        child: StationId,
        (round, round_params): (Round, &RoundParams),
        sum: &Sum,
        norm_steps: f64,
    ) {
        let is_own = matches!(*sum.manifest, [entry] if entry.id.origin == child);
        let (layout, period) = (self.chain.layout(), self.period());
        let fragment = layout.fragment_of(round);
        let is_studied = is_own
            && self.genesis.settings.poisoning_detector
            && !self.chain.roster().is_trusted(child);
        let Some(sealed) = self.replica.get(fragment).filter(|_| is_studied) else { return };
        let offer = Offer {
            fragment: fragment.0,
            sweep: layout.age(Round(0), round).into(),
            values: &sum.vector.0,
            weights: sealed.params.weights(),
            clips: (norm_steps / round_params.clip_steps(sum.vector.0.len())) as f32,
            own_clips: self.sample.norm / round_params.scale.clip,
        };
        if self.rate_limiter.convicts(self.now, child, &offer, period) {
            self.effects
                .reject(child, Rejection::Forbidden("heavy updates that keep pushing uphill"));
        }
    }

    /// Makes our own offer. It keeps within the budget that our parent keeps for us, so that a long
    /// backlog drains steadily rather than be dropped.
    pub(super) fn offer_within_budget(&mut self, round: Round) -> Option<Sum> {
        let round_params = self.chain.round_params(round)?;
        if self.genesis.settings.norm_bound.is_infinite() {
            return self.outbox.offer(round, &self.chain, f64::INFINITY, &mut self.effects);
        }
        let trusted = self.chain.roster().is_trusted(self.me);
        let opening = if trusted { Opening::Full } else { Opening::Empty };
        let purse =
            self.budgets.purse(&self.chain, (round, &round_params), [self.me].into_iter(), opening);
        let sum = self.outbox.offer(round, &self.chain, purse.steps(), &mut self.effects)?;
        // The parent takes no note of an offer that is all refusals, so neither do we.
        if Budgets::payers(&sum.manifest).next().is_some() {
            self.budgets.spend(purse, sum.vector.norm());
        }
        Some(sum)
    }
}

impl From<&Message> for Request {
    fn from(message: &Message) -> Request {
        match message {
            Message::Parcel(_) => Request::Parcel,
            Message::Want { .. } => Request::Fragment,
            Message::Attach { .. } | Message::WantMetadata => Request::Edge,
            _ => Request::Message,
        }
    }
}
