//! The connections that this station dials, and what their pings say of the far ends.

use std::collections::{BTreeMap, VecDeque};

use crate::io::effects::Effects;
use crate::timers::backoff::Backoff;
use crate::timers::recent::Recent;
use crate::timers::{
    MAX_PING_INTERVAL, MAX_PING_SLACK, PING_SLACK, PING_SLACK_DECAY, REDIAL, SILENT_LINK_TIMEOUT,
    UNWANTED_LINK_TIMEOUT,
};
use crate::{
    EdgeId, Heartbeat, Link, Message, Micros, Output, Ping, Report, Round, SECOND, StationId,
};

/// A peer's latest heartbeat.
#[derive(Clone, Debug)]
pub(crate) struct Answer {
    pub heartbeat: Heartbeat,
    pub at: Micros,
    /// How many rounds the peer was ahead of us when it arrived.
    pub lead: i64,
    /// The same, for the heartbeat before it.
    pub lead_before: i64,
    /// Whether it came as quickly as answers from that peer do at their best.
    pub prompt: bool,
}

impl Answer {
    /// Whether the peer has fewer seals than we do, and no way to more.
    pub fn is_stranded(&self) -> bool {
        !self.heartbeat.rooted && self.lead < 0
    }
}

#[derive(Clone, Copy, PartialEq)]
enum State {
    Closed,
    Dialling { since: Micros },
    Open,
}

struct Peer {
    state: State,
    failures: u32,
    redial: Backoff,
    wanted_at: Micros,
    ping_interval: Micros,
    pinged_at: Option<Micros>,
    unanswered: VecDeque<Micros>,
    round_trips: Recent,
    /// The shortest round trip yet. What a ping takes beyond it, it spends in queues.
    best: Option<Micros>,
    /// How long an answer may take.
    patience: Micros,
    /// What is allowed beyond the round trips measured, and when that last grew.
    slack: (Micros, Micros),
    answer: Option<Answer>,
}

pub(crate) struct Links {
    peers: BTreeMap<StationId, Peer>,
    /// The station at the start of the last rooted path that anyone told us of.
    leader: Option<StationId>,
    /// How long a healthy peer may be too busy to answer.
    busy_time: Micros,
}

impl Links {
    pub fn new(busy_time: Micros) -> Links {
        Links { peers: BTreeMap::new(), leader: None, busy_time }
    }

    /// Asks for a connection, pinged every `ping_interval`. The wish must be renewed before each `advance`.
    pub fn want(&mut self, now: Micros, id: StationId, ping_interval: Micros) {
        let peer = self.peers.entry(id).or_insert_with(|| Peer {
            state: State::Closed,
            failures: 0,
            redial: REDIAL,
            wanted_at: now,
            ping_interval,
            pinged_at: None,
            unanswered: VecDeque::new(),
            round_trips: Recent::default(),
            best: None,
            patience: SECOND,
            slack: (PING_SLACK, now - SECOND),
            answer: None,
        });
        peer.ping_interval = if peer.wanted_at == now {
            peer.ping_interval.min(ping_interval)
        } else {
            ping_interval
        };
        peer.wanted_at = now;
    }

    /// Has the next `advance` ping this peer whether or not it is time.
    pub fn ping_soon(&mut self, id: StationId) {
        if let Some(peer) = self.peers.get_mut(&id) {
            peer.pinged_at = None;
        }
    }

    /// Whether the next `advance` would ping this peer. A report is worth gathering only then.
    pub fn ping_is_due(&self, now: Micros, id: StationId) -> bool {
        self.peers.get(&id).is_some_and(|peer| peer.state == State::Open && peer.ping_is_due(now))
    }

    /// Dials, pings and hangs up. `as_child` is the parent, with the edge and the report for its ping.
    pub fn advance(
        &mut self,
        now: Micros,
        effects: &mut Effects,
        mut as_child: Option<(StationId, (EdgeId, Box<Report>))>,
    ) {
        self.peers.retain(|id, peer| {
            let wanted = now - peer.wanted_at < UNWANTED_LINK_TIMEOUT;
            if !wanted && peer.state != State::Closed {
                effects.hang_up(Link::Out(*id));
            }
            wanted
        });
        for (&id, peer) in &mut self.peers {
            if peer.give_up_at().is_some_and(|at| effects.is_due(now, at + self.busy_time)) {
                effects.hang_up(Link::Out(id));
                peer.close(now);
            }
            let wanted = peer.wanted_at == now;
            match peer.state {
                State::Closed if wanted && effects.is_due(now, peer.redial.ends_at()) => {
                    peer.state = State::Dialling { since: now };
                    effects.push(Output::Dial(id));
                }
                State::Open if peer.ping_is_due(now) && (wanted || peer.pinged_at.is_none()) => {
                    peer.pinged_at = Some(now);
                    peer.unanswered.push_back(now);
                    let as_child =
                        as_child.take_if(|(parent, _)| *parent == id).map(|(_, news)| news);
                    effects.send(Link::Out(id), Message::Ping(Ping { sent_at: now, as_child }));
                }
                _ => {}
            }
            if let Some(pinged_at) = peer.pinged_at.filter(|_| wanted) {
                effects.is_due(now, pinged_at + peer.gap());
            }
        }
    }

    /// Starts afresh each `chosen` connection on which bulk messages wait.
    pub fn hang_up_backlogged(
        &mut self,
        now: Micros,
        effects: &mut Effects,
        chosen: impl Fn(StationId) -> bool,
    ) {
        for (&id, peer) in self.peers.iter_mut().filter(|(_, peer)| peer.state == State::Open) {
            if chosen(id) && effects.backlog(Link::Out(id)) > 1 {
                effects.hang_up(Link::Out(id));
                peer.close(now);
            }
        }
    }

    /// Returns whether the connection is still wanted.
    pub fn handle_connected(&mut self, id: StationId) -> bool {
        let Some(peer) = self.peers.get_mut(&id) else { return false };
        peer.state = State::Open;
        peer.pinged_at = None;
        true
    }

    pub fn handle_disconnected(&mut self, now: Micros, id: StationId) {
        if let Some(peer) = self.peers.get_mut(&id) {
            peer.close(now);
        }
    }

    pub fn handle_heartbeat(
        &mut self,
        now: Micros,
        id: StationId,
        heartbeat: Heartbeat,
        our_round: Round,
    ) {
        let Some(peer) = self.peers.get_mut(&id) else { return };
        let best = peer.round_trips.quantile(0.1);
        let prompt = heartbeat
            .echo
            .zip(best)
            .is_none_or(|(echo, best)| now - echo < best * 5 / 4 + PING_SLACK / 2);
        if let Some(echo) = heartbeat.echo.filter(|echo| peer.unanswered.contains(echo)) {
            peer.unanswered.retain(|sent_at| *sent_at > echo);
            peer.note_round_trip(now, now - echo);
        }
        self.leader = heartbeat.path.first().copied().filter(|_| heartbeat.rooted).or(self.leader);
        let lead = heartbeat.round.0 as i64 - our_round.0 as i64;
        let lead_before = peer.answer.as_ref().map_or(0, |answer| answer.lead);
        peer.answer = Some(Answer { heartbeat, at: now, lead, lead_before, prompt });
    }

    /// Who led the council when we last heard.
    pub fn leader(&self) -> Option<StationId> {
        self.leader
    }

    /// Whether the last attempt to reach a peer came to nothing.
    pub fn has_failed(&self, id: StationId) -> bool {
        self.peers.get(&id).is_some_and(|peer| peer.failures > 0)
    }

    /// The latest heartbeat on the present connection.
    pub fn answer(&self, id: StationId) -> Option<&Answer> {
        self.peers.get(&id)?.answer.as_ref()
    }

    /// When the oldest unanswered ping starts to look late, and when it amounts to silence.
    pub fn overdue_at(&self, id: StationId) -> Option<(Micros, Micros)> {
        let peer = self.peers.get(&id)?;
        let silent_at = peer.unanswered.front()? + peer.patience + self.busy_time;
        Some((silent_at - PING_SLACK / 2, silent_at))
    }

    pub fn is_silent(&self, now: Micros, id: StationId) -> bool {
        self.overdue_at(id).is_some_and(|(_, silent_at)| now >= silent_at)
    }

    /// How long pings to a peer have lately spent in queues.
    pub fn queueing(&self, id: StationId) -> Micros {
        self.peers.get(&id).map_or(0, Peer::queueing)
    }

    /// The usual round trip to a peer.
    pub fn round_trip(&self, id: StationId) -> Option<Micros> {
        self.peers.get(&id)?.round_trips.quantile(0.5)
    }
}

impl Peer {
    fn note_round_trip(&mut self, now: Micros, round_trip: Micros) {
        self.failures = 0;
        self.redial.reset();
        self.round_trips.push(now, round_trip);
        self.best = Some(self.best.map_or(round_trip, |best| best.min(round_trip)));
        let [usual, worst] = [0.5, 0.97].map(|q| self.round_trips.quantile(q).unwrap_or(0));
        // An answer that was nearly taken for silence doubles the slack, which then wears off slowly.
        // Otherwise a crowded machine would set off move after move, and each would crowd it more.
        let (peak, raised_at) = self.slack;
        let mut slack = (peak - peak * (now - raised_at).min(PING_SLACK_DECAY) / PING_SLACK_DECAY)
            .max(PING_SLACK);
        if round_trip - usual > slack / 2 && now - raised_at > SECOND {
            slack = (2 * slack).min(3 * (round_trip - usual)).clamp(slack, MAX_PING_SLACK);
            self.slack = (slack, now);
        }
        self.patience = worst + slack.max(worst - usual).max(usual / 2);
    }

    fn close(&mut self, now: Micros) {
        self.state = State::Closed;
        self.redial.start(now);
        self.failures = self.failures.saturating_add(1);
        self.unanswered.clear();
        self.answer = None;
    }

    fn give_up_at(&self) -> Option<Micros> {
        // Each failure allows longer, in case the path is merely slower than anything seen so far.
        let allowed = SILENT_LINK_TIMEOUT * Micros::from(1 + self.failures.min(6) / 2);
        match self.state {
            State::Closed => None,
            State::Dialling { since } => Some(since + allowed),
            State::Open => Some(self.unanswered.front()? + allowed.max(2 * self.patience)),
        }
    }

    fn queueing(&self) -> Micros {
        self.round_trips.lately().zip(self.best).map_or(0, |(lately, best)| lately - best)
    }

    /// The time between pings. It grows when they queue or go unanswered, or else a relay that is short
    /// of processor time would spend all of it on pings.
    fn gap(&self) -> Micros {
        let waited =
            self.unanswered.front().zip(self.pinged_at).map_or(0, |(oldest, last)| last - oldest);
        let overdue = waited - self.best.unwrap_or(0);
        self.ping_interval.max((2 * self.queueing()).max(overdue).min(MAX_PING_INTERVAL))
    }

    fn ping_is_due(&self, now: Micros) -> bool {
        // A ping may go a little early, so that those to different peers share a wake-up.
        let due = |at: Micros| now >= at + self.gap() - self.ping_interval / 8;
        self.pinged_at.is_none_or(due)
    }
}
