//! Connections that behave like TCP: nothing is lost or reordered, but anything may stall or end.

use std::collections::{BTreeMap, VecDeque};

use rand::{Rng, SeedableRng};
use relaywood_proto::{Lane, Link, MS, Message, Micros, SECOND, StationId};

use crate::agenda::{Action, Agenda};
use crate::{Dice, Scenario};

const DIAL_TIMEOUT: Micros = 3 * SECOND;
const FIRST_RETRY: Micros = 200 * MS;
const LONGEST_RETRY: Micros = 1600 * MS;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct ConnectionId(u32);

/// One end of a connection.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct End {
    connection: ConnectionId,
    dialled: bool,
}

impl End {
    fn other(self) -> End {
        End { dialled: !self.dialled, ..self }
    }
}

/// What the network tells a station about one of its ends.
#[derive(Debug)]
pub(crate) enum News {
    Opened,
    Message(Message),
    Sent,
    Closed,
}

/// A piece of news, addressed.
#[derive(Debug)]
pub(crate) struct Delivery {
    pub to: StationId,
    pub link: Link,
    pub end: End,
    pub news: News,
}

/// How a station answers a dial.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Presence {
    Listening,
    Refusing,
    Silent,
}

/// A partition: packets that cross it in a blocked direction vanish.
pub(crate) struct Barrier {
    pub inside: Vec<bool>,
    pub inward: bool,
    pub outward: bool,
    pub until: Micros,
}

struct Flight {
    leaves: Micros,
    arrives: Micros,
    news: News,
}

/// An end, and the stream that it sends.
#[derive(Default)]
struct Socket {
    closed: bool,
    /// It was closed by a power cut, and the far end has not been told.
    vanished: bool,
    /// In order of arrival.
    flights: VecDeque<Flight>,
    last_control: Micros,
    last_bulk: Micros,
    free_at: Micros,
    /// While packets vanish: when they are next sent again, and the wait before that.
    retry: Option<(Micros, Micros)>,
    /// Bulk messages that cannot leave while the stream is stalled.
    held: u32,
}

struct Connection {
    /// The station that was dialled and the one that dialled, as are the sockets.
    stations: [StationId; 2],
    sockets: [Socket; 2],
    dialled_at: Micros,
    stalled_until: Micros,
}

/// A station's access link.
struct Port {
    region: u32,
    mbit: f32,
    slow: (f32, Micros),
    free_at: Micros,
}

impl Port {
    /// When a transfer that begins at `start` ends. It speeds up as soon as a slow spell is over.
    fn finish(&self, start: Micros, bytes: usize) -> Micros {
        let (bits, (slow_mbit, slow_until)) = (bytes as f32 * 8.0, self.slow);
        let slow_bits = bits.min((slow_until - start).max(0) as f32 * slow_mbit);
        let slow_span = if slow_bits > 0.0 { slow_bits / slow_mbit } else { 0.0 };
        start + (slow_span + (bits - slow_bits) / self.mbit) as Micros
    }
}

pub(crate) struct Network {
    dice: Dice,
    delay: [Micros; 2],
    jitter: Micros,
    ports: Vec<Port>,
    barriers: Vec<Barrier>,
    dials: u32,
    connections: BTreeMap<ConnectionId, Connection>,
    /// News that the stations have yet to be given.
    pub deliveries: VecDeque<Delivery>,
}

impl Network {
    pub fn new(scenario: &Scenario) -> Network {
        let port = |m: &crate::Machine| Port {
            region: m.region,
            mbit: m.link_mbit,
            slow: (0.0, 0),
            free_at: 0,
        };
        Network {
            dice: Dice::seed_from_u64(scenario.seed ^ 0x6e65_7477),
            delay: [scenario.near_delay, scenario.far_delay],
            jitter: scenario.jitter,
            ports: scenario.machines.iter().map(port).collect(),
            barriers: Vec::new(),
            dials: 0,
            connections: BTreeMap::new(),
            deliveries: VecDeque::new(),
        }
    }

    pub fn dial(&mut self, agenda: &mut Agenda, from: StationId, to: StationId) -> End {
        self.dials += 1;
        let (id, now) = (ConnectionId(self.dials), agenda.now());
        let sockets = Default::default();
        let connection =
            Connection { stations: [to, from], sockets, dialled_at: now, stalled_until: 0 };
        self.connections.insert(id, connection);
        agenda.add(now + 4 * self.draw_delay(from, to), Action::Handshake(id));
        End { connection: id, dialled: true }
    }

    pub fn handshake(
        &mut self,
        agenda: &mut Agenda,
        id: ConnectionId,
        presence: impl Fn(StationId) -> Presence,
    ) {
        let Some(connection) = self.connections.get(&id) else { return };
        let (end, now) = (End { connection: id, dialled: true }, agenda.now());
        let [to, from] = connection.stations;
        let blocked = self.is_blocked(now, from, to) || self.is_blocked(now, to, from);
        let answer = if blocked { Presence::Silent } else { presence(to) };
        if connection.sockets[1].closed {
            self.connections.remove(&id);
        } else if answer == Presence::Listening {
            self.tell(end, News::Opened);
            self.launch(agenda, end, News::Opened, now, Lane::Control);
        } else if answer == Presence::Silent && now < connection.dialled_at + DIAL_TIMEOUT {
            agenda.add(now + SECOND, Action::Handshake(id));
        } else {
            self.tell(end, News::Closed);
            self.connections.remove(&id);
        }
    }

    pub fn send(&mut self, agenda: &mut Agenda, end: End, message: Message, bytes: usize) {
        let Some((from, to)) = self.route(end) else { return };
        let (now, lane) = (agenda.now(), message.lane());
        let finish = |ports: &[Port], id: StationId, start| ports[id.index()].finish(start, bytes);
        let mut leaves = finish(&self.ports, from, now).max(finish(&self.ports, to, now));
        if lane == Lane::Bulk {
            // Bulk messages queue for the sender's link, and for the receiver's on each connection.
            let sent = finish(&self.ports, from, self.ports[from.index()].free_at.max(now));
            self.ports[from.index()].free_at = sent;
            let start = self.socket(end).map_or(now, |socket| socket.free_at.max(now));
            leaves = sent.max(finish(&self.ports, to, start));
            self.socket(end).into_iter().for_each(|socket| socket.free_at = leaves);
            agenda.add(leaves, Action::Leave(end));
        }
        self.launch(agenda, end, News::Message(message), leaves, lane);
    }

    pub fn leave(&mut self, end: End) {
        match self.socket(end) {
            Some(socket) if socket.retry.is_some() => socket.held += 1,
            Some(_) => self.tell(end, News::Sent),
            None => {}
        }
    }

    /// Hands over what `end` has sent, or backs off like TCP if the way is blocked.
    pub fn deliver(
        &mut self,
        agenda: &mut Agenda,
        end: End,
        presence: impl Fn(StationId) -> Presence,
    ) {
        let (Some((from, to)), now) = (self.route(end), agenda.now()) else { return };
        let stalled = now < self.connections[&end.connection].stalled_until;
        let vanished = self.socket(end.other()).is_some_and(|socket| socket.vanished);
        let absent = vanished && presence(to) == Presence::Silent;
        let blocked = stalled || absent || self.is_blocked(now, from, to);
        let Some(socket) = self.socket(end) else { return };
        if socket.retry.is_some_and(|(at, _)| now < at) || socket.flights.is_empty() {
            return;
        }
        if blocked {
            let wait = socket.retry.map_or(FIRST_RETRY, |(_, wait)| LONGEST_RETRY.min(2 * wait));
            socket.retry = Some((now + wait, wait));
            return agenda.add(now + wait, Action::Deliver(end));
        }
        socket.retry = None;
        (0..std::mem::take(&mut socket.held)).for_each(|_| self.tell(end, News::Sent));
        while let Some(news) = self.take_arrived(end, now) {
            self.tell(end.other(), news);
        }
        if vanished {
            self.close(agenda, end.other(), false);
        }
    }

    /// Closes an end. What has left it may still arrive.
    pub fn close(&mut self, agenda: &mut Agenda, end: End, silently: bool) {
        let now = agenda.now();
        let both = self.socket(end.other()).is_some_and(|socket| socket.closed);
        let Some(socket) = self.socket(end) else { return };
        (socket.closed, socket.vanished) = (true, silently);
        let unsent = socket.flights.iter().position(|flight| flight.leaves > now);
        // After a power cut, nobody sends again what has vanished on the way.
        let unsent = if silently && socket.retry.is_some() { Some(0) } else { unsent };
        socket.flights.truncate(unsent.unwrap_or(usize::MAX));
        if both {
            self.connections.remove(&end.connection);
        } else if !silently {
            self.launch(agenda, end, News::Closed, now, Lane::Bulk);
        }
    }

    /// Breaks a connection from outside. Each end learns of it in its own time.
    pub fn reset(&mut self, agenda: &mut Agenda, end: End) {
        for end in [end, end.other()] {
            let Some(socket) = self.socket(end) else { return };
            socket.flights.clear();
            let leaves = agenda.now() + self.dice.random_range(0..100 * MS);
            self.launch(agenda, end, News::Closed, leaves, Lane::Bulk);
            self.stall(end, 0);
        }
    }

    /// Lets nothing through one connection until then, though others between its stations work.
    pub fn stall(&mut self, end: End, until: Micros) {
        if let Some(connection) = self.connections.get_mut(&end.connection) {
            connection.stalled_until = until;
        }
    }

    pub fn slow_down(&mut self, station: StationId, mbit: f32, until: Micros) {
        self.ports[station.index()].slow = (mbit, until);
    }

    pub fn raise(&mut self, now: Micros, barrier: Barrier) {
        self.barriers.retain(|barrier| now < barrier.until);
        self.barriers.push(barrier);
    }

    /// The messages that `end` has sent and that have not arrived.
    pub fn backlog(&mut self, end: End) -> usize {
        self.socket(end).map_or(0, |socket| socket.flights.len())
    }

    fn is_blocked(&self, now: Micros, from: StationId, to: StationId) -> bool {
        self.barriers.iter().filter(|barrier| now < barrier.until).any(|barrier| {
            match (barrier.inside[from.index()], barrier.inside[to.index()]) {
                (false, true) => barrier.inward,
                (true, false) => barrier.outward,
                _ => false,
            }
        })
    }

    fn draw_delay(&mut self, from: StationId, to: StationId) -> Micros {
        let far = self.ports[from.index()].region != self.ports[to.index()].region;
        self.delay[usize::from(far)] + self.dice.random_range(0..=self.jitter)
    }

    /// Puts news in flight. Control news passes bulk, and bulk passes nothing.
    fn launch(&mut self, agenda: &mut Agenda, end: End, news: News, leaves: Micros, lane: Lane) {
        let Some((from, to)) = self.route(end) else { return };
        let earliest = leaves + self.draw_delay(from, to);
        let Some(socket) = self.socket(end) else { return };
        let mut arrives = earliest.max(socket.last_control);
        if lane == Lane::Bulk {
            arrives = arrives.max(socket.last_bulk);
            socket.last_bulk = arrives;
        }
        if lane == Lane::Control || matches!(news, News::Closed) {
            socket.last_control = arrives;
        }
        let place = socket.flights.partition_point(|flight| flight.arrives <= arrives);
        socket.flights.insert(place, Flight { leaves, arrives, news });
        agenda.add(arrives, Action::Deliver(end));
    }

    fn take_arrived(&mut self, end: End, now: Micros) -> Option<News> {
        let flights = &mut self.socket(end)?.flights;
        flights.front().filter(|flight| flight.arrives <= now)?;
        flights.pop_front().map(|flight| flight.news)
    }

    fn tell(&mut self, end: End, news: News) {
        let Some((to, peer)) = self.route(end) else { return };
        if self.socket(end).is_some_and(|socket| !socket.closed) {
            let link = if end.dialled { Link::Out(peer) } else { Link::In(peer) };
            self.deliveries.push_back(Delivery { to, link, end, news });
        }
    }

    /// The station at this end, and the one at the other.
    fn route(&self, end: End) -> Option<(StationId, StationId)> {
        let stations = self.connections.get(&end.connection)?.stations;
        Some((stations[usize::from(end.dialled)], stations[usize::from(!end.dialled)]))
    }

    fn socket(&mut self, end: End) -> Option<&mut Socket> {
        Some(&mut self.connections.get_mut(&end.connection)?.sockets[usize::from(end.dialled)])
    }
}
