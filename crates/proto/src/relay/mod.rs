//! The relay: it holds the open rounds' sums, and keeps the edges to the children.
//!
//! It is told when to send. What has crossed each edge, so that nothing is counted twice, it knows itself.

pub(crate) mod buffers;
pub(crate) mod children;
pub(crate) mod sums;

use self::buffers::Buffers;
use self::children::{Child, Children, Guest, SharedCoding};
use self::sums::{Open, Source, Sum, Sums};
use crate::config::MAX_WINDOW;
use crate::guard::{Guard, parcels};
use crate::io::context::{Context, Place};
use crate::origin::Origin;
use crate::state::follower::{Applied, Follower};
use crate::state::replica::Sealed;
use crate::telemetry::Subscription;
use crate::{
    Chain, EdgeId, Entry, Event, FragmentId, Heartbeat, Link, Message, Micros, Packed, Parcel,
    Ping, Rejection, Report, Round, Row, StationId,
};

pub(crate) struct Relay {
    sums: Sums,
    children: Children,
    buffers: Buffers,
}

/// How the links are bearing up.
#[derive(Clone, Copy)]
pub(crate) struct Load {
    /// The children that have caught up.
    pub children: usize,
    /// Whether sums wait for most of those at once, or both inward and outward. The slow link is then
    /// ours, and not theirs.
    pub is_choked: bool,
}

/// What an edge to a child has carried in one round, and what waits for it.
pub(crate) struct Outward {
    pub child: StationId,
    pub waiting_entries: usize,
    pub sent_entries: usize,
    pub sent_parcels: u32,
}

/// Sums.
impl Relay {
    pub fn new(cx: &Context) -> Relay {
        let children = Children::new(cx.settings().busy_time());
        Relay { sums: Sums::default(), children, buffers: Buffers::default() }
    }

    pub fn sums(&self) -> &Sums {
        &self.sums
    }

    pub fn hold_own(&mut self, chain: &Chain, round: Round, sum: Sum) {
        self.sums.add(round, Source::Own, sum, &chain.metadata().ledger);
    }

    /// A parcel has come from a child.
    pub fn handle_inward(
        &mut self,
        cx: &mut Context,
        follower: &Follower,
        origin: &Origin,
        guard: &mut Guard,
        place: Place,
        (peer, parcel): (StationId, Parcel),
    ) -> Result<(), Rejection> {
        let (chain, edge, round) = (follower.chain(), parcel.edge, parcel.round);
        if self.children.on_edge(peer, edge).is_none() || !chain.roster().may_relay(cx.me) {
            return Ok(());
        }
        let guest = self.children.guests.entry(peer);
        guest.and_modify(|guest| guest.note_parcel(cx.now, parcel.sent_at));

        let passed = guard.screen(cx, chain, place, origin.has_passed_fence(chain), peer, &parcel);
        let held = passed.map(|passed| {
            let Some(passed) = passed else { return false };
            let held = self.hold(cx, chain, peer, round, Source::Child(peer), passed.sum.clone());
            match held {
                true => guard.charge(cx, follower, place, passed, origin.sample().norm),
                false => guard.note_clash(cx, chain, &self.sums, passed),
            }
            held
        });
        if let Some(child) = self.children.on_edge(peer, edge).filter(|_| held != Ok(true)) {
            child.untallied_through = child.untallied_through.max(round);
        }
        held.map(drop)
    }

    /// A parcel has come from a station that is, or was, the parent.
    pub fn handle_outward(
        &mut self,
        cx: &mut Context,
        chain: &Chain,
        place: Place,
        peer: StationId,
        parcel: Parcel,
    ) -> Result<(), Rejection> {
        let round = parcel.round;
        let in_range = (1..=2 * MAX_WINDOW).contains(&round.since(chain.round()));
        if !place.is_on_edge(peer, parcel.edge) || !in_range {
            return Ok(());
        }
        if cx.settings().is_coarse() {
            return Err(Rejection::Forbidden("a sum that travels outward on the coarse stream"));
        }
        parcels::check_names(chain, peer, &parcel)?;
        let sum = parcels::unpack(chain, &parcel)?;
        self.sums.tally_from_parent(round, &sum.vector);
        if let Some(round_params) = chain
            .round_params(round)
            .filter(|round_params| parcel.round_params == Some(*round_params))
        {
            parcels::check_sum(chain, &sum, &round_params)?;
            self.hold(cx, chain, peer, round, Source::Parent, sum);
        }
        Ok(())
    }

    /// Adds a neighbour's sum to what this station holds, unless it clashes with that.
    fn hold(
        &mut self,
        cx: &mut Context,
        chain: &Chain,
        from: StationId,
        round: Round,
        source: Source,
        sum: Sum,
    ) -> bool {
        let manifest = sum.manifest.clone();
        let held = self.sums.add(round, source, sum, &chain.metadata().ledger);
        if held {
            cx.effects.event(Event::Heard { from, round, manifest });
        }
        held
    }

    /// Sends the parent what waits for it, in each round for which `when` gives the time to put on it.
    pub fn send_inward(
        &mut self,
        cx: &mut Context,
        chain: &Chain,
        (parent, edge): (StationId, EdgeId),
        when: impl Fn(&mut Context, Round, &Open) -> Option<Micros>,
    ) {
        for (round, open) in self.sums.iter_mut().filter(|(_, open)| open.has_inward()) {
            if let Some(sent_at) = when(cx, round, open)
                && let Some(sum) = open.take_inward(cx.now)
            {
                let Some(packed) = cx.effects.require(sum.pack()) else { return };
                cx.effects
                    .send(Link::Out(parent), parcel(chain, edge, sent_at, round, sum, packed));
            }
        }
    }

    /// Sends the children what waits for them in the rounds that are `due`, where that is `worthwhile`.
    pub fn send_outward(
        &mut self,
        cx: &mut Context,
        chain: &Chain,
        due: impl Fn(Round) -> bool,
        worthwhile: impl Fn(Outward) -> bool,
    ) {
        if cx.settings().is_coarse() {
            return;
        }
        for (round, open) in self.sums.iter_mut().filter(|(round, _)| due(*round)) {
            let mut coding = SharedCoding::default();
            for (id, child) in self.children.iter() {
                let worthwhile = |waiting_entries, sent_entries, sent_parcels| {
                    worthwhile(Outward { child: id, waiting_entries, sent_entries, sent_parcels })
                };
                if child.takes_parcels(round, chain)
                    && cx.effects.backlog(Link::In(id)) <= 1
                    && let Some(sum) = open.take_outward(id, worthwhile)
                {
                    let packed = coding.pack(&sum.vector);
                    cx.effects
                        .send(Link::In(id), parcel(chain, child.edge, cx.now, round, sum, packed));
                }
            }
        }
    }

    /// Closes a round, and passes its seal on to the children that do not get it `by_raft`. Gives the
    /// seal with its sum, if this station may relay and so should keep them.
    pub fn on_seal(
        &mut self,
        cx: &mut Context,
        chain: &Chain,
        applied: &Applied,
        by_raft: impl Fn(StationId) -> bool,
    ) -> Option<Sealed> {
        let open = self.sums.close(applied.seal.round);
        // The seal may have made a leaf's offer unfit to add to honest ones.
        self.sums.withhold(|child, manifest| {
            let is_sealed = |entry: &Entry| chain.metadata().ledger.contains(entry.id);
            !chain.roster().is_trusted(child)
                && (!chain.may_take(cx.me, child) || manifest.iter().any(is_sealed))
        });
        let sum = applied.sum.as_ref().filter(|_| chain.roster().may_relay(cx.me))?;
        let sealed = Sealed::new(applied.seal.clone(), &sum.vector, sum.packed.clone());
        let whole = (&sealed, &sum.vector);
        self.children.pass_on(cx.now, chain, whole, open.as_ref(), by_raft, &mut cx.effects);
        Some(sealed)
    }

    pub fn on_jump(&mut self, chain: &Chain) {
        self.sums.close(chain.round());
    }

    pub fn on_new_history(&mut self) {
        self.sums = Sums::default();
    }

    /// If `may_resend`, what has gone inward goes again on the new edge.
    pub fn on_new_parent(&mut self, may_resend: bool) {
        self.sums.forget_parent(may_resend);
    }

    pub fn flip_bit(&mut self, bit: usize) -> Option<()> {
        self.sums.iter_mut().find_map(|(_, open)| open.flip_bit(bit))
    }

    pub fn assert_invariants(&self, cx: &Context, follower: &Follower) {
        let chain = follower.chain();
        self.sums.assert_invariants(chain.round());
        let is_connected = |guest: &StationId| cx.effects.is_open(Link::In(*guest));
        assert!(self.children.guests.keys().all(is_connected), "a guest has no connection");
        let may_relay = || chain.may_lend(cx.me) && follower.is_whole();
        assert!(self.is_childless() || may_relay(), "a station has children that it cannot serve");
    }
}

fn parcel(
    chain: &Chain,
    edge: EdgeId,
    sent_at: Micros,
    round: Round,
    sum: Sum,
    packed: Packed,
) -> Message {
    let (Sum { manifest, checksum, .. }, round_params) = (sum, chain.round_params(round));
    Message::Parcel(Parcel { edge, sent_at, round, round_params, manifest, checksum, sum: packed })
}

/// Children, and the other stations that have dialled this one.
impl Relay {
    /// Every station that has dialled this one.
    pub fn guests(&self) -> Vec<StationId> {
        self.children.guests.keys().copied().collect()
    }

    pub fn has_guest(&self, station: StationId) -> bool {
        self.children.guests.contains_key(&station)
    }

    pub fn children(&self) -> impl Iterator<Item = StationId> {
        self.children.iter().map(|(id, _)| id)
    }

    pub fn is_childless(&self) -> bool {
        self.children().next().is_none()
    }

    /// The children that have been heard from lately.
    pub fn present_children(&self, cx: &Context) -> impl Iterator<Item = &Child> {
        self.children.present(cx.now).map(|(_, child)| child)
    }

    pub fn children_fed_by_raft(&self) -> Vec<StationId> {
        self.children.iter().filter(|(_, child)| child.by_raft).map(|(id, _)| id).collect()
    }

    /// What a child has asked of telemetry. It lasts as long as the edge.
    pub fn subscription(&mut self, child: StationId) -> Option<&mut Subscription> {
        Some(&mut self.children.get_mut(child)?.subscription)
    }

    pub fn handle_connected(&mut self, cx: &Context, peer: StationId) {
        self.children.guests.insert(peer, Guest::default());
        self.note_heard(cx, Link::In(peer));
    }

    pub fn handle_disconnected(&mut self, peer: StationId) {
        self.children.guests.remove(&peer);
    }

    pub fn note_heard(&mut self, cx: &Context, link: Link) {
        if let Link::In(peer) = link {
            self.children.guests.entry(peer).and_modify(|guest| guest.heard_at = cx.now);
        }
    }

    /// A station asks to be our child. It is taken if we are `serving`, and any old edge ends.
    pub fn handle_attach(&mut self, peer: StationId, edge: EdgeId, round: Round, serving: bool) {
        let child = serving.then(|| Child::new(edge, round));
        self.children.guests.entry(peer).and_modify(|guest| guest.child = child);
        self.sums.forget_child(peer);
    }

    /// If the ping is a child's, keeps its report and gives the rows in it. Otherwise it ends any edge.
    pub fn handle_ping(
        &mut self,
        cx: &mut Context,
        chain: &Chain,
        peer: StationId,
        ping: Ping,
        our_wait: Micros,
    ) -> Option<Vec<Row>> {
        let guest = self.children.guests.get_mut(&peer)?;
        guest.note_ping(cx.now, ping.sent_at);
        match (ping.as_child, &mut guest.child) {
            (Some((edge, report)), Some(child)) if child.edge == edge => {
                let report = Guard::credible_part(cx, chain, peer, *report, our_wait);
                let mut rows = report.rows;
                child.report = Report { rows: Vec::new(), ..report };
                rows.retain(|row| {
                    row.station != cx.me && chain.roster().get(row.station).is_some()
                });
                Some(rows)
            }
            _ => {
                self.children.release(peer, &mut cx.effects);
                None
            }
        }
    }

    /// Sends a heartbeat, with the guest's edge in it, and with its schedule moved to the guest's clock.
    pub fn send_heartbeat(
        &self,
        cx: &mut Context,
        chain: &Chain,
        peer: StationId,
        mut heartbeat: Heartbeat,
    ) {
        let Some(guest) = self.children.guests.get(&peer) else { return };
        let link_mbit = chain.roster().get(peer).map_or(f32::INFINITY, |peer| peer.link_mbit);
        heartbeat.edge = guest.child.as_ref().map(|child| child.edge);
        heartbeat.schedule =
            heartbeat.schedule.and_then(|ours| guest.schedule(ours, chain.layout(), link_mbit));
        cx.effects.send(Link::In(peer), Message::Heartbeat(heartbeat));
    }

    pub fn handle_want(
        &mut self,
        chain: &Chain,
        peer: StationId,
        edge: EdgeId,
        fragment: FragmentId,
        have: Option<Round>,
    ) -> Result<(), Rejection> {
        if fragment.0 >= chain.layout().fragments {
            return Err(Rejection::Malformed("a request for no fragment"));
        }
        if let Some(child) = self.children.on_edge(peer, edge) {
            child.want(fragment, have);
        }
        Ok(())
    }

    pub fn handle_delivered(&mut self, peer: StationId, edge: EdgeId, round: Round) {
        if let Some(child) = self.children.on_edge(peer, edge) {
            child.delivered = round;
        }
    }

    /// Looks at what waits for each link.
    pub fn review_load(&mut self, cx: &Context, follower: &Follower, place: Place) -> Load {
        let held = (follower.chain().layout(), follower.replica());
        let (children, is_choked) = self.children.note_backlogs(cx.now, held, &cx.effects);
        let waits = |link| (2..u32::MAX).contains(&cx.effects.backlog(link));
        let both_ways = place.parent().is_some_and(|parent| waits(Link::Out(parent)))
            && self.children().any(|child| waits(Link::In(child)));
        Load { children, is_choked: is_choked || both_ways }
    }

    pub fn release_children(&mut self, cx: &mut Context) {
        self.children.release_all(&mut cx.effects);
    }

    /// Sends the last seal after all to each child that was left to Raft, unless Raft `still_knows` it.
    pub fn take_over_from_raft(&mut self, still_knows: impl Fn(StationId) -> bool) {
        self.children.take_over_from_raft(still_knows);
    }

    /// Helps children catch up as fast as their links allow, and closes idle connections.
    pub fn feed_children(&mut self, cx: &mut Context, follower: &Follower) {
        self.children.advance(cx.now, follower.chain(), follower.replica(), &mut cx.effects);
    }
}
