//! The stations that have dialled this one, and what is sent to those that are its children.

use std::collections::BTreeMap;
use std::sync::Arc;

use crate::config::{
    JAMMED_BACKLOG, MAX_BACKLOG, MAX_OVERTAKING, NOMINAL_BITS, SWEEPS_BETWEEN_SNAPSHOTS,
    VECTORS_PER_SNAPSHOT,
};
use crate::io::effects::Effects;
use crate::relay::sums::Open;
use crate::state::replica::{Replica, Sealed};
use crate::telemetry::Subscription;
use crate::timers::recent::Recent;
use crate::timers::{
    CHILD_TIMEOUT, DEADLINE_MARGIN, IDLE_LINK_TIMEOUT, LONGEST_REPLAY, MAX_JITTER_MARGIN,
    MAX_PARCEL_MARGIN, MAX_PERIOD, MAX_RARE_DELAY, NEEDY_FOR, PING_INTERVAL, SEALS_ONLY_FOR,
};
use crate::{
    BufferMean, Chain, EdgeId, FragmentId, Layout, Link, MS, Message, Micros, Packed, Remainder,
    Report, Round, RoundParams, SECOND, Schedule, Seal, StationId, Vector,
};

/// The far end of a connection that came in.
#[derive(Default)]
pub(crate) struct Guest {
    pub heard_at: Micros,
    /// When its last ping came, and how long after the one before, with the peaks wearing off slowly.
    pinged: Option<(Micros, Micros)>,
    /// Our clock at a ping's arrival, less the guest's at its sending.
    ping_delays: Recent,
    /// How much longer than a ping a parcel takes.
    parcel_extras: Recent,
    /// The most of that lately. It wears off over a few hundred parcels.
    worst_extra: Micros,
    pub child: Option<Child>,
}

pub(crate) struct Child {
    pub edge: EdgeId,
    pub report: Report,
    /// In a synchronous run, the last round that its branch is done with.
    pub delivered: Round,
    pub subscription: Subscription,
    /// The mean of its branch's buffers, once training is over.
    pub buffers: Option<BufferMean>,
    /// The next seal to send.
    next: Round,
    /// A parcel that we did not hold is in the child's tally and not in ours, so up to its round
    /// neither tally is used.
    pub untallied_through: Round,
    /// The child's fragments that are behind, and the rounds that they have reached.
    behind: BTreeMap<FragmentId, Option<Round>>,
    /// When it last had to catch up. For a while after that, it is fed here even if Raft feeds it too.
    needy_at: Option<Micros>,
    /// Whether Raft took the last seal to it.
    has_entries: bool,
    /// Whether Raft alone took the last seal to it.
    pub by_raft: bool,
    /// When sums last had to wait for its link.
    queued_at: Option<Micros>,
    /// Whether a seal has ever found it up to date. Until then, sums that wait are no sign of trouble.
    in_step: bool,
    /// Whether its seals go without their sums, because its link cannot keep up. It then asks for the
    /// sums, and gets them as its link has room.
    is_spared: bool,
    /// When the snapshot that is on its way was sent.
    snapshot_at: Option<Micros>,
    /// How many more seals may overtake what waits for its link. None may pass metadata or a merged change.
    may_overtake: u32,
    /// The sum that would make a fragment current. It stands until the child asks for that fragment again.
    last_missed: Option<(FragmentId, Round)>,
    /// How many seals have been put on the bulk lane since one last overtook.
    in_bulk: u32,
    /// No snapshot goes before this.
    rests_until: Micros,
}

pub(crate) struct Children {
    pub guests: BTreeMap<StationId, Guest>,
    /// How long a healthy child may be too busy to ping.
    busy_time: Micros,
}

impl Guest {
    pub fn note_ping(&mut self, now: Micros, sent_at: Micros) {
        self.ping_delays.push(now, now - sent_at);
        let gap = self
            .pinged
            .map_or(0, |(at, gap)| (now - at).min(IDLE_LINK_TIMEOUT / 3).max(gap * 7 / 8));
        self.pinged = Some((now, gap));
    }

    pub fn note_parcel(&mut self, now: Micros, sent_at: Micros) {
        if let Some(median) = self.ping_delays.quantile(0.5) {
            // After a clock jump the pings are as late as the parcels, and the median is slow to say so.
            let jumped = self.ping_delays.latest().filter(|delay| *delay > median + SECOND / 2);
            let usual = jumped.unwrap_or(median);
            let extra = now - sent_at - usual;
            self.parcel_extras.push(now, extra);
            self.worst_extra =
                (self.worst_extra - self.worst_extra / 256).max(extra.min(MAX_RARE_DELAY));
        }
    }

    fn has_slow_link(&self) -> bool {
        self.child.as_ref().is_some_and(|child| child.report.slow_link.is_some())
    }

    /// The schedule by which the guest's parcels would be in time for `ours`.
    pub fn schedule(&self, ours: Schedule, layout: &Layout, link_mbit: f32) -> Option<Schedule> {
        // Rounds are long when links are slow, and the first parcel on an edge would then always be late.
        let mut extra = self.parcel_extras.allowance().unwrap_or(ours.period / 8);
        if layout.is_split() {
            // A parcel that misses its round waits a whole sweep, and some fragments' parcels are
            // always longer than the rest. So the allowance is for the longest, with room to spare.
            let guess = (layout.len(FragmentId(0)) as f32 * NOMINAL_BITS / link_mbit) as Micros;
            let longest =
                self.parcel_extras.allowance_for(0.97).filter(|_| self.parcel_extras.is_full());
            extra = extra.max(longest.unwrap_or(guess.min(SECOND))) + ours.period / 8;
        }
        // A guest that is told to aim beyond the horizon sends no parcel that could correct the figure.
        let most_extra = MAX_PARCEL_MARGIN.clamp(2 * ours.period, 8 * ours.period);
        let parcel = self.ping_delays.quantile(0.5)? + extra.min(most_extra);
        // A missed round costs one commit latency. Leaving early enough for any stall would cost more, every time.
        let rounds = if layout.is_split() { 9 } else { 3 };
        let most = self.ping_delays.quantile(0.25).max(self.ping_delays.lately())?
            + MAX_JITTER_MARGIN.max(rounds * ours.period)
            + if self.has_slow_link() { most_extra } else { 0 };
        let delay = self.ping_delays.allowance()?.max(parcel).min(most);
        // A rarer delay, such as a step that refreshes the preconditioner, need not be allowed for at each hop.
        // A late parcel is passed on at once, so all the margins on its way count.
        let delay = delay.max(self.ping_delays.quantile(0.5)? + self.worst_extra - ours.slack);
        let usual = self.ping_delays.quantile(0.5)? + self.parcel_extras.quantile(0.5).unwrap_or(0);
        let ahead = delay + DEADLINE_MARGIN + layout.busy_time();
        let slack = (ours.slack + ahead - usual).clamp(0, MAX_PERIOD);
        Some(Schedule { at: ours.at - ahead, slack, ..ours })
    }
}

impl Child {
    pub fn new(edge: EdgeId, round: Round) -> Child {
        Child {
            edge,
            report: Report::default(),
            delivered: Round(0),
            subscription: Subscription::default(),
            buffers: None,
            next: round + 1,
            untallied_through: Round(0),
            behind: BTreeMap::new(),
            needy_at: None,
            has_entries: false,
            by_raft: false,
            queued_at: None,
            in_step: false,
            is_spared: false,
            snapshot_at: None,
            may_overtake: 0,
            last_missed: None,
            in_bulk: 0,
            rests_until: Micros::MIN,
        }
    }

    pub fn want(&mut self, fragment: FragmentId, have: Option<Round>) {
        self.behind.insert(fragment, have);
        self.last_missed.take_if(|(of, _)| *of == fragment);
        // It takes nothing more from Raft for now, and what we send must match its metadata.
        self.resend_last_seal();
    }

    /// Has the last seal sent after all, if it was left to Raft. That shows up any earlier gap too.
    fn resend_last_seal(&mut self) {
        if std::mem::take(&mut self.by_raft) {
            self.next = Round(self.next.0 - 1);
        }
    }

    fn is_needy(&self, now: Micros) -> bool {
        !self.behind.is_empty() || self.needy_at.is_some_and(|at| now - at < NEEDY_FOR)
    }

    /// Whether a parcel for `round` would be of use to the child.
    pub fn takes_parcels(&self, round: Round, chain: &Chain) -> bool {
        self.next == chain.round() + 1
            && round > self.untallied_through
            && self.behind.is_empty()
            && self.queued_at.is_none()
    }

    /// The next thing that the child lacks. Fragments wait until it has the seals and the link is idle.
    fn catch_up(
        &mut self,
        now: Micros,
        chain: &Chain,
        replica: &Replica,
        effects: &mut Effects,
        idle: bool,
    ) -> Option<Message> {
        let (edge, layout) = (self.edge, chain.layout());
        if self.next <= chain.round() {
            let Some(sealed) = replica.recall(self.next) else {
                let (seal, metadata) = (chain.head()?.clone(), Box::new(chain.metadata().clone()));
                effects.require(chain.verify())?;
                (self.next, self.needy_at) = (seal.round + 1, Some(now));
                self.may_overtake = 0;
                return Some(Message::Metadata { edge, seal, metadata });
            };
            let remainder = || match is_worth_merging(&sealed.seal, chain) {
                true => Remainder::Withheld,
                false => Remainder::Whole(sealed.packed()),
            };
            return Some(self.next_seal(now, chain, sealed, remainder));
        }
        self.needy_at = Some(now);
        if !idle || self.next != chain.round() + 1 {
            return None;
        }
        // A slow link gets a rest between snapshots.
        let sweep = || Some(Micros::from(chain.head()?.period_us) * Micros::from(layout.fragments));
        if let Some(sent_at) = self.snapshot_at.take().filter(|_| self.report.slow_link.is_some()) {
            let sweep = sweep()?;
            self.rests_until = now + (now - sent_at).clamp(sweep, SWEEPS_BETWEEN_SNAPSHOTS * sweep);
        }
        // A link that is too slow for all the fragments takes them in turn.
        let (&fragment, &have) = self.behind.iter().min_by_key(|(_, have)| **have)?;
        self.behind.remove(&fragment);
        if let Some(since) = have
            && let Some(missed) = replica.recall_since(fragment, since)
        {
            let change = effects.require(replica.merge(fragment, &missed))?;
            self.may_overtake = 0;
            return Some(Message::Merged { edge, sent_at: now, fragment, since, change });
        }
        let next = have.map(|have| layout.next_round(fragment, have));
        let Some(sealed) = next.and_then(|round| replica.recall(round)) else {
            if now < self.rests_until {
                self.behind.insert(fragment, have);
                return None;
            }
            self.snapshot_at = Some(now);
            // One that would be stale on arrival is not sent. The last vector goes in its place, only
            // so that the child finds out when its link has recovered.
            if let Some(time) = self.report.slow_link
                && let Some(RoundParams { staleness_bound, .. }) = chain.latest_round_params()
                && Micros::from(time) * VECTORS_PER_SNAPSHOT / sweep()?
                    > Micros::from(staleness_bound)
                && let Some(last) = replica.recall(chain.round())
            {
                self.behind.insert(fragment, have);
                let (seal, remainder) = (last.seal.clone(), Remainder::Whole(last.packed()));
                return Some(Message::Sealed { edge, sent_at: now, seal, remainder });
            }
            // A seal that overtakes leaves its fragment behind, and another one may be current.
            if self.report.slow_link.is_some() || !layout.is_split() {
                (self.is_spared, self.may_overtake) = (true, MAX_OVERTAKING);
            }
            let tensors =
                effects.require(replica.current(chain, fragment)?.tensors(layout, fragment))?;
            return Some(Message::Snapshot { edge, fragment, tensors });
        };
        if sealed.seal.round < chain.metadata().marks[fragment.index()].round {
            self.behind.insert(fragment, Some(sealed.seal.round));
        } else {
            self.last_missed = Some((fragment, sealed.seal.round));
        }
        let remainder = Remainder::Whole(sealed.packed());
        Some(Message::Sealed { edge, sent_at: now, seal: sealed.seal.clone(), remainder })
    }

    fn overtakes(&self) -> bool {
        self.is_spared && self.may_overtake > 0
    }

    /// Whether another seal may be sent, with `backlog` messages waiting.
    fn has_room(&self, backlog: u32) -> bool {
        backlog < MAX_BACKLOG || self.overtakes() && self.in_bulk == 0
    }

    /// Decides whether the seals go ahead of their sums. If so, those that wait are sent again first.
    fn review_lane(&mut self, backlog: u32, is_slow: bool, (layout, replica): (&Layout, &Replica)) {
        self.in_bulk = self.in_bulk.min(backlog);
        // Where all links are full, a child that skipped its sums would not find the room to make them up.
        // So there the seals pass only a snapshot that has the link to itself.
        match (layout.is_split(), backlog) {
            (false, 0) => self.may_overtake = MAX_OVERTAKING,
            (true, 0 | 2..) => self.may_overtake = 0,
            _ => {}
        }
        // Whatever the seals have overtaken, they go on overtaking.
        self.is_spared = is_slow || self.overtakes() && backlog > 0;
        if self.overtakes() && self.in_bulk > 0 {
            let first = Round(self.next.0.saturating_sub(self.in_bulk.into()).max(1));
            match replica.recall(first) {
                Some(_) => (self.next, self.in_bulk) = (first, 0),
                None => self.may_overtake = 0,
            }
        }
    }

    fn next_seal(
        &mut self,
        now: Micros,
        chain: &Chain,
        sealed: &Sealed,
        remainder: impl FnOnce() -> Remainder,
    ) -> Message {
        let fragment = chain.layout().fragment_of(self.next);
        let of_no_use = self.behind.contains_key(&fragment);
        self.next = self.next + 1;
        let remainder = if self.overtakes() {
            self.may_overtake -= 1;
            // The child will still be behind, and will not ask again.
            if let Some((_, round)) = self.last_missed.take_if(|(of, _)| *of == fragment) {
                self.behind.entry(fragment).or_insert(Some(round));
            }
            Remainder::Overtaking
        } else {
            self.in_bulk += 1;
            if of_no_use || self.is_spared { Remainder::Withheld } else { remainder() }
        };
        // It will take nothing from Raft until it has that fragment, and its request may be long on the way.
        if matches!(remainder, Remainder::Withheld | Remainder::Overtaking) {
            self.needy_at = Some(now);
        }
        Message::Sealed { edge: self.edge, sent_at: now, seal: sealed.seal.clone(), remainder }
    }
}

/// Whether a child that lacks this seal's change does better to ask for it with those that came after.
fn is_worth_merging(seal: &Seal, chain: &Chain) -> bool {
    let mark = chain.metadata().marks[chain.layout().fragment_of(seal.round).index()];
    let age_ms = chain.elapsed_ms().saturating_sub(seal.elapsed_ms);
    seal.coarse.is_some() && mark.round > seal.round && age_ms > (LONGEST_REPLAY / MS) as u64
}

impl Children {
    pub fn new(busy_time: Micros) -> Children {
        Children { guests: BTreeMap::new(), busy_time }
    }

    /// The child at the far end of this edge, if the edge is still the current one.
    pub fn on_edge(&mut self, id: StationId, edge: EdgeId) -> Option<&mut Child> {
        self.get_mut(id).filter(|child| child.edge == edge)
    }

    pub fn get_mut(&mut self, id: StationId) -> Option<&mut Child> {
        self.guests.get_mut(&id)?.child.as_mut()
    }

    pub fn iter(&self) -> impl Iterator<Item = (StationId, &Child)> {
        self.guests.iter().filter_map(|(id, guest)| Some((*id, guest.child.as_ref()?)))
    }

    fn iter_mut(&mut self) -> impl Iterator<Item = (StationId, &mut Child)> {
        self.guests.iter_mut().filter_map(|(id, guest)| Some((*id, guest.child.as_mut()?)))
    }

    /// The children that have been heard from lately.
    pub fn present(&self, now: Micros) -> impl Iterator<Item = (StationId, &Child)> {
        self.iter().filter(move |(id, _)| {
            let Guest { heard_at, pinged, .. } = self.guests[id];
            now - heard_at
                < CHILD_TIMEOUT.max(3 * pinged.map_or(0, |(_, gap)| gap)) + self.busy_time
        })
    }

    /// Looks at the children's links. Gives how many children have caught up, and whether sums wait for
    /// most of those at once. The slow link is then ours, and not theirs.
    pub fn note_backlogs(
        &mut self,
        now: Micros,
        (layout, replica): (&Layout, &Replica),
        effects: &Effects,
    ) -> (usize, bool) {
        let (mut waiting, mut children) = (0, 0);
        for (id, guest) in &mut self.guests {
            let Some(child) = guest.child.as_mut().filter(|child| child.in_step) else { continue };
            // A member of the council gets its sums over the connection that we dialled.
            let by_raft = effects.backlogs.get(&Link::Out(*id)).map_or(0, |backlog| backlog / 2);
            let queued = effects.backlog(Link::In(*id)).saturating_add(by_raft) >= 3;
            child.queued_at =
                queued.then_some(now).or(child.queued_at.filter(|at| now - at < SEALS_ONLY_FOR));
            let is_talking = now - guest.heard_at < 3 * PING_INTERVAL;
            waiting += usize::from((queued || child.report.slow_link.is_some()) && is_talking);
            children += 1;
        }
        let is_choked = waiting >= 2 && 2 * waiting > children;
        for (id, child) in self.iter_mut() {
            let backlog = effects.backlog(Link::In(id));
            let is_slow = child.report.slow_link.is_some()
                && (backlog > 0 || child.queued_at.is_some())
                // Where links have room, there is no need to wait for the child to measure its own.
                || !layout.is_split() && child.in_step && backlog >= JAMMED_BACKLOG;
            child.review_lane(
                backlog,
                is_slow && !is_choked && !child.has_entries,
                (layout, replica),
            );
        }
        (children, is_choked)
    }

    /// Ends an edge. If sums still wait for it, they would only clog our link, so the connection goes.
    pub fn release(&mut self, id: StationId, effects: &mut Effects) {
        let was_child = self.guests.get_mut(&id).and_then(|guest| guest.child.take()).is_some();
        if was_child && effects.backlog(Link::In(id)) > 0 {
            self.guests.remove(&id);
            effects.hang_up(Link::In(id));
        }
    }

    /// Ends every edge. The children learn of it from their next heartbeat.
    pub fn release_all(&mut self, effects: &mut Effects) {
        for id in self.iter().map(|(id, _)| id).collect::<Vec<_>>() {
            self.release(id, effects);
        }
    }

    /// Sends a seal that has just been applied to the children that are ready for it. Raft has already
    /// taken it to those for which `by_raft` holds.
    pub fn pass_on(
        &mut self,
        now: Micros,
        chain: &Chain,
        (sealed, sum): (&Sealed, &Arc<Vector>),
        open: Option<&Open>,
        by_raft: impl Fn(StationId) -> bool,
        effects: &mut Effects,
    ) {
        let round = sealed.seal.round;
        for (id, child) in self.iter_mut().filter(|(_, child)| child.next == round) {
            child.in_step |= effects.backlog(Link::In(id)) <= 1;
            child.has_entries = by_raft(id);
            child.by_raft = child.has_entries && !child.is_needy(now);
            if child.by_raft {
                child.next = round + 1;
            } else if child.has_room(effects.backlog(Link::In(id))) {
                let tallied = open.filter(|_| round > child.untallied_through);
                let remainder = || match tallied.and_then(|open| open.remainder(id, sum)) {
                    Some((inward, rest)) => Remainder::Beyond { inward, rest: rest.pack() },
                    None => Remainder::Whole(sealed.packed()),
                };
                effects.send(Link::In(id), child.next_seal(now, chain, sealed, remainder));
            }
        }
    }

    /// Raft can take a member for fed that has just restarted. A later seal would show the gap, but may be
    /// waiting for that very member.
    pub fn take_over_from_raft(&mut self, still_knows: impl Fn(StationId) -> bool) {
        for (_, child) in self.iter_mut().filter(|(id, child)| child.by_raft && !still_knows(*id)) {
            child.resend_last_seal();
        }
    }

    /// Helps children catch up as fast as their links allow, and closes idle connections.
    pub fn advance(
        &mut self,
        now: Micros,
        chain: &Chain,
        replica: &Replica,
        effects: &mut Effects,
    ) {
        self.guests.retain(|id, guest| {
            let idle = now - guest.heard_at > IDLE_LINK_TIMEOUT;
            if idle {
                effects.hang_up(Link::In(*id));
            }
            !idle
        });
        let lacking = |child: &Child| child.next <= chain.round() || !child.behind.is_empty();
        for (id, child) in self.iter_mut().filter(|(_, child)| lacking(child)) {
            let link = Link::In(id);
            while child.has_room(effects.backlog(link)) && lacking(child) {
                let idle = effects.backlog(link) == 0;
                let Some(message) = child.catch_up(now, chain, replica, effects, idle) else {
                    break;
                };
                effects.send(link, message);
            }
        }
    }
}

/// Codes a vector once for all the children that get the very same one.
#[derive(Default)]
pub(crate) struct SharedCoding(Option<(Arc<Vector>, Packed)>);

impl SharedCoding {
    pub fn pack(&mut self, vector: &Arc<Vector>) -> Packed {
        match &self.0 {
            Some((known, packed)) if Arc::ptr_eq(known, vector) => packed.clone(),
            _ => {
                let packed = vector.pack();
                // A vector made for one child is held by its tally and by the caller, and no more.
                if Arc::strong_count(vector) > 2 {
                    self.0 = Some((vector.clone(), packed.clone()));
                }
                packed
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::MS;

    const PERIOD: Micros = 100 * MS;

    /// A guest whose pings and parcels took each `(ping, parcel)` by our clock, for so many pings.
    fn guest(spells: &[(usize, (Micros, Micros))]) -> Guest {
        let mut guest = Guest::default();
        let delays = spells.iter().flat_map(|(count, delays)| vec![*delays; *count]);
        for (now, (ping, parcel)) in (0..).step_by(PING_INTERVAL as usize).zip(delays) {
            guest.note_ping(now, now - ping);
            guest.note_parcel(now, now - parcel);
        }
        guest
    }

    /// How long before our own deadline the guest is told to send.
    fn head_start(guest: &Guest, period: Micros) -> Micros {
        let ours = Schedule { round: Round(1), at: 0, period, quickening: None, slack: 0 };
        -guest.schedule(ours, &Layout::new(&[[8, 1]], 1), 100.0).unwrap().at
    }

    #[test]
    fn a_deadline_allows_for_a_parcel_being_slower_than_a_ping() {
        let early = head_start(&guest(&[(100, (10 * MS, 50 * MS))]), PERIOD);
        assert!((50 * MS..70 * MS).contains(&early), "{early}");
    }

    #[test]
    fn a_rare_delay_is_allowed_for_once_on_the_way_to_the_leader() {
        let (usual, late) = ((10 * MS, 10 * MS), (10 * MS, 30 * MS));
        let guest = guest(&[(50, usual), (1, late), (10, usual)]);
        let below = |ours| guest.schedule(ours, &Layout::new(&[[8, 1]], 1), 100.0).unwrap();
        let leaders =
            Schedule { round: Round(1), at: 0, period: PERIOD, quickening: None, slack: 0 };
        let (first, second) = (below(leaders), below(below(leaders)));
        assert!((-35 * MS..=-30 * MS).contains(&first.at), "{first:?}");
        assert_eq!(first.at - second.at, 10 * MS + DEADLINE_MARGIN);
    }

    /// A guest that aimed beyond the horizon would send no parcel that could correct the figure.
    #[test]
    fn parcels_that_seem_to_take_a_minute_move_a_deadline_by_two_seconds_at_most() {
        let early = head_start(&guest(&[(100, (0, 60 * SECOND))]), SECOND);
        assert!(early <= 2 * SECOND + 2 * DEADLINE_MARGIN, "{early}");
    }

    #[test]
    fn a_deadline_follows_a_jump_of_our_clock_within_a_second() {
        let jump = 20 * SECOND;
        let guest = guest(&[(100, (10 * MS, 10 * MS)), (10, (jump + 10 * MS, jump + 10 * MS))]);
        assert!(guest.parcel_extras.allowance() < Some(10 * MS), "parcels seem slower than pings");
        let early = head_start(&guest, PERIOD) - jump;
        assert!((0..=MAX_JITTER_MARGIN + DEADLINE_MARGIN).contains(&(early - 10 * MS)), "{early}");
    }
}
