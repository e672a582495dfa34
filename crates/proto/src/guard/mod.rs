//! The guard: it limits a station that does not keep the rules. `docs/threats.md` says what is left open.
//!
//! Every check is made by the receiver. One that an honest station could fail by bad luck only
//! delays it: the parcel is dropped, and its origins offer again. One that no honest station can fail
//! is an offence, and repeated offences lead to quarantine.

mod budget;
pub(crate) mod parcels;
mod poisoning_detector;
mod quarantine;
mod rate_limiter;
mod sketch;
mod sponsors;
mod work;

use self::budget::{Budgets, Opening, Purse};
use self::poisoning_detector::Offer;
pub(crate) use self::quarantine::Judge;
pub use self::quarantine::Quarantines;
use self::rate_limiter::RateLimiter;
pub(crate) use self::rate_limiter::Request;
pub use self::sponsors::Sponsors;
pub use self::work::{Debt, WorkReport};
use self::work::{Sealed, WorkMeter};
use crate::config::{FEW_TRUSTED, MAX_REPORTED};
use crate::io::context::{Context, Place};
use crate::io::effects::Effects;
use crate::relay::sums::{Sum, Sums};
use crate::state::follower::{Applied, Follower};
use crate::timers::LEAF_MAY_TRAIL;
use crate::{
    Amendment, Chain, Digest, Entry, Link, Message, Micros, Parcel, Rejection, Report, Round,
    RoundParams, Seal, StationId,
};

pub(crate) struct Guard {
    budgets: Budgets,
    rate_limiter: RateLimiter,
    /// There is one only at a relay, in a run that has partly trusted stations.
    work: Option<WorkMeter>,
}

/// A child's sum that has passed every check, and has yet to be held and paid for.
pub(crate) struct Screened {
    pub sum: Sum,
    child: StationId,
    round: Round,
    round_params: RoundParams,
    /// What its origins have, and its norm in quantisation steps. There are no budgets without a norm bound.
    bill: Option<(Purse, f64)>,
}

fn opening(chain: &Chain, station: StationId) -> Opening {
    if chain.roster().is_trusted(station) { Opening::Full } else { Opening::Empty }
}

impl Guard {
    pub fn new(cx: &Context) -> Guard {
        let rate_limiter = RateLimiter::new(cx.settings().layout.fragments);
        Guard { budgets: Budgets::default(), rate_limiter, work: None }
    }

    /// Records a message that no honest station would have sent.
    pub fn reject(
        &mut self,
        cx: &mut Context,
        chain: &Chain,
        place: Place,
        link: Link,
        reason: Rejection,
    ) {
        // With corrupt metadata we would take honest messages for wrong ones.
        cx.effects.require(chain.verify());
        cx.effects.reject(link.peer(), reason);
        self.rate_limiter.note_offence(cx.now, link, place.period());
    }

    /// Whether `peer` has lately sent such a message.
    pub fn has_caught(&self, cx: &Context, peer: StationId) -> bool {
        self.rate_limiter.has_offended(cx.now, peer)
    }

    /// Whether to carry out a request. A partly trusted station that floods us is hung up on.
    pub fn admit(
        &mut self,
        cx: &mut Context,
        chain: &Chain,
        place: Place,
        link: Link,
        request: Request,
    ) -> bool {
        let Link::In(peer) = link else { return true };
        let admitted = chain.roster().is_trusted(peer)
            || self.rate_limiter.admit(cx.now, peer, request, place.period());
        if !admitted {
            let reason = Rejection::Forbidden("a flood of messages or connections");
            self.reject(cx, chain, place, link, reason);
            cx.effects.hang_up(link);
        }
        admitted
    }

    /// Only a trusted station may. It is no offence to try: its metadata or ours may be from before a change
    /// in its trust.
    pub fn may_do_council_business(cx: &mut Context, chain: &Chain, peer: StationId) -> bool {
        let is_trusted = chain.roster().is_trusted(peer);
        if !is_trusted {
            let reason = Rejection::Forbidden("council business from a partly trusted station");
            cx.effects.reject(peer, reason);
        }
        is_trusted
    }

    /// What is believed of a child's report. A partly trusted one speaks only for itself, within limits.
    pub fn credible_part(
        cx: &mut Context,
        chain: &Chain,
        child: StationId,
        report: Report,
        our_wait: Micros,
    ) -> Report {
        if chain.roster().is_trusted(child) {
            return report;
        }
        let (rows, of_others): (Vec<_>, _) =
            report.rows.into_iter().partition(|row| row.station == child);
        if !of_others.is_empty() {
            // No offence: it may have been a relay until a seal that it has not seen yet.
            cx.effects.reject(child, Rejection::Forbidden("a leaf that reports for others"));
        }
        let longest_wait = report.longest_wait.min(2 * our_wait + LEAF_MAY_TRAIL);
        Report { rows, longest_wait, slow_link: report.slow_link, ..Report::default() }
    }

    /// The leader is told of a leaf that uses a parent other than its sponsor.
    pub fn note_child(&mut self, cx: &Context, chain: &Chain, child: StationId) {
        if !chain.roster().is_trusted(child) && chain.metadata().sponsors.of(child) != Some(cx.me) {
            self.rate_limiter.note_adoption(cx.now, child);
        }
    }

    /// Checks a child's parcel, and gives its sum if that may be held. Dropping a good one is no error.
    pub fn screen(
        &mut self,
        cx: &Context,
        chain: &Chain,
        place: Place,
        has_passed_fence: bool,
        child: StationId,
        parcel: &Parcel,
    ) -> Result<Option<Screened>, Rejection> {
        self.note_child(cx, chain, child);
        let (round, manifest) = (parcel.round, &parcel.manifest);
        // What cannot be taken is not judged: a leaf may have been a relay when it made the parcel.
        let takes = Some(round) > place.proposed && chain.may_take(cx.me, child);
        let Some(round_params) = chain.round_params(round).filter(|_| takes) else {
            return Ok(None);
        };
        parcels::check_names(chain, child, parcel)?;
        if parcel.round_params != Some(round_params) {
            return Ok(None);
        }
        let is_trusted = chain.roster().is_trusted(child);
        if !is_trusted && !self.rate_limiter.may_decode(child, round, chain.round()) {
            return Ok(None);
        }
        let sum = parcels::unpack(chain, parcel)?;
        parcels::check_sum(chain, &sum, &round_params)?;

        let has_room = |at: usize| chain.has_room_for(round, manifest[at].id, &manifest[..at]);
        // After a restart we have forgotten which of a leaf's updates we took, as it has its offers.
        let may_take = is_trusted || has_passed_fence && (0..manifest.len()).all(has_room);
        if !may_take || chain.is_quarantined(child) || self.rate_limiter.accuses(cx.now, child) {
            return Ok(None);
        }
        let bill = (!cx.settings().norm_bound.is_infinite()).then(|| {
            let payers = Budgets::payers(manifest);
            (
                self.budgets.purse(chain, (round, &round_params), payers, opening(chain, child)),
                sum.vector.norm(),
            )
        });
        let affordable =
            bill.as_ref().is_none_or(|(purse, norm)| *norm <= purse.steps() * (1.0 + 1e-6));
        Ok(affordable.then_some(Screened { sum, child, round, round_params, bill }))
    }

    /// A sum has been held. Its origins pay for it, and it is studied for signs of poisoning, against the
    /// norm of our own trainer's gradients.
    pub fn charge(
        &mut self,
        cx: &mut Context,
        follower: &Follower,
        place: Place,
        held: Screened,
        own_norm: f32,
    ) {
        let Screened { sum, child, round, round_params, bill } = held;
        let Some((purse, norm_steps)) = bill else { return };
        self.budgets.spend(purse, norm_steps);

        // The test can be wrong, so a trusted station is spared it.
        let (layout, roster) = (follower.chain().layout(), follower.chain().roster());
        let is_studied = cx.settings().poisoning_detector && !roster.is_trusted(child);
        let fragment = layout.fragment_of(round);
        let Some(sealed) = follower.replica().get(fragment).filter(|_| is_studied) else { return };
        let offer = Offer {
            fragment: fragment.0,
            sweep: layout.age(Round(0), round).into(),
            values: &sum.vector.0,
            is_several: sum.manifest.len() > 1,
            boosts: &sealed.params.boosts(),
            weights: sealed.params.iterate(),
            loss_left: follower.chain().progress().loss_left(),
            clips: (norm_steps / round_params.clip_steps(sum.vector.0.len())) as f32,
            own_clips: own_norm / round_params.scale.clip,
        };
        if self.rate_limiter.convicts(cx.now, child, &offer, place.period()) {
            cx.effects
                .reject(child, Rejection::Forbidden("heavy updates that keep pushing uphill"));
        }
    }

    /// Looks at why a relay's sum clashed with those that are held. A repair can bring a whole branch's
    /// sum twice. If only partly trusted stations' updates came twice, they will have used two parents.
    pub fn note_clash(&mut self, cx: &Context, chain: &Chain, held: &Sums, dropped: Screened) {
        let (ledger, roster) = (&chain.metadata().ledger, chain.roster());
        let is_trusted = |entry: &&Entry| roster.is_trusted(entry.id.origin);
        let of_trusted: Vec<_> = dropped.sum.manifest.iter().filter(is_trusted).copied().collect();
        if roster.is_trusted(dropped.child) && !held.clashes(dropped.round, &of_trusted, ledger) {
            self.rate_limiter.note_spoiled_sum(cx.now);
        }
    }

    /// Has `offer` keep within the budget that our parent keeps for us, so that a long backlog drains
    /// steadily rather than be dropped. It is given the greatest norm that it may have, in quantisation steps.
    pub fn within_own_budget(
        &mut self,
        cx: &mut Context,
        chain: &Chain,
        round: Round,
        offer: impl FnOnce(f64, &mut Effects) -> Option<Sum>,
    ) -> Option<Sum> {
        let round_params = chain.round_params(round)?;
        if cx.settings().norm_bound.is_infinite() {
            return offer(f64::INFINITY, &mut cx.effects);
        }
        let purse = self.budgets.purse(
            chain,
            (round, &round_params),
            [cx.me].into_iter(),
            opening(chain, cx.me),
        );
        let sum = offer(purse.steps(), &mut cx.effects)?;
        // The parent takes no note of an offer that is all refusals, so neither do we.
        if Budgets::payers(&sum.manifest).next().is_some() {
            self.budgets.spend(purse, sum.vector.norm());
        }
        Some(sum)
    }

    /// What the leader should hear of this station's neighbours.
    pub fn report(&self, cx: &Context, chain: &Chain) -> Report {
        let work = self.work.as_ref().map(|meter| {
            let is_sponsor = |leaf| chain.metadata().sponsors.of(leaf) == Some(cx.me);
            let (relays, stations) =
                (chain.roster().relays().count() as u32, chain.roster().size());
            meter.report(cx.me, is_sponsor, relays < FEW_TRUSTED.max(stations / 3))
        });
        let adopted = self.rate_limiter.adopted(cx.now).take(MAX_REPORTED);
        Report {
            adopted: adopted.map(|leaf| (leaf, cx.me)).collect(),
            spoiled: self.rate_limiter.has_seen_spoiled_sum(cx.now),
            accused: self.rate_limiter.accused(cx.now).take(MAX_REPORTED).collect(),
            convicted: self.rate_limiter.convicted(cx.now).take(MAX_REPORTED).collect(),
            work: work.unwrap_or_default(),
            ..Report::default()
        }
    }

    /// Charges for the work that a seal has done. `held` must still have its round.
    pub fn meter(&mut self, cx: &Context, follower: &Follower, held: &Sums, applied: &Applied) {
        let (chain, settings, round) = (follower.chain(), cx.settings(), applied.seal.round);
        let roster = chain.roster();
        let is_on = settings.poisoning_detector
            && settings.norm_bound.is_finite()
            && settings.lockstep.is_none()
            && roster.is_trusted(cx.me)
            && roster.iter().any(|(id, _)| !roster.is_trusted(id));
        // The way back to a checkpoint is nobody's work, and undoes what came before.
        if !is_on || applied.seal.stride().is_some() {
            return self.work = None;
        }
        let fragment = follower.fragment(chain.layout().fragment_of(round));
        let (Some(fragment), Some(round_params)) = (fragment, applied.seal.round_params) else {
            return;
        };
        // An offer that was not sealed must not count, or a leaf could take back its others with it.
        let counts = |(sender, sum): &(StationId, &Sum)| {
            (*sender == cx.me || !roster.is_trusted(*sender))
                && sum.manifest.iter().all(|entry| applied.manifest.binary_search(entry).is_ok())
        };
        let offers =
            held.get(round).into_iter().flat_map(|open| open.senders(cx.me)).filter(counts);
        // Only this station can make the signature, and it is shown to nobody.
        let secret = || Digest::of(&cx.keys.sign(&Digest::of_bytes(b"relaywood sketch"))).0;
        self.work.get_or_insert_with(|| WorkMeter::new(chain.layout(), secret())).on_seal(Sealed {
            round,
            params: &fragment.params,
            scale: round_params.scale,
            offers: offers.map(|(origin, sum)| (origin, &sum.vector.0[..])).collect(),
        });
    }

    pub fn on_seal(&mut self, cx: &Context, seal: &Seal) {
        for amendment in &seal.amendments {
            if let Amendment::Sponsor { leaf, sponsor } = *amendment
                && sponsor == cx.me
            {
                self.rate_limiter.settle_adoption(leaf);
            }
        }
    }

    /// A new parent opens a partly trusted station's budget afresh, so we do too.
    pub fn on_new_parent(&mut self, cx: &Context, chain: &Chain) {
        if !chain.roster().is_trusted(cx.me) {
            self.budgets.forget(cx.me);
        }
    }

    pub fn on_new_history(&mut self) {
        self.budgets = Budgets::default();
    }

    pub fn assert_invariants(&self) {
        self.budgets.assert_invariants();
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
