//! A station's connections. See `docs/transport.md`.

mod connection;
mod endpoint;
mod greeting;
mod lanes;
mod lobby;
mod operator;
#[cfg(test)]
mod tests;
mod tls;
mod transport;

use std::collections::HashMap;
use std::io;
use std::sync::Arc;

use relaywood_proto::{Chain, Decoder, Lane, Link, Message, Micros, Node, Roster, StationId};
use tokio::task::AbortHandle;

use self::connection::{Connection, ConnectionEvent, Queue};
pub(crate) use self::endpoint::Endpoint;
#[cfg(fuzzing)]
pub(crate) use self::lanes::Assembler;
pub use self::lanes::Outgoing;
pub(crate) use self::lobby::Lobby;
pub(crate) use self::operator::{Found, Reply, Request, UPLOAD_LIMIT, ask};
pub(crate) use self::tls::Tls;
use self::tls::TlsConnection;
pub(crate) use self::transport::Traffic;
pub use self::transport::{Listener, Pending, Stream, Tcp, Transport};
use crate::error::remedy;

/// The most messages queued on one connection. Only a peer that asks and never reads gets this far,
/// and it is then hung up on.
const MAX_WAITING: usize = 1 << 14;

/// Intercepts every message that a station sends, so that a test can play a faulty or hostile one.
pub trait Tap: Send {
    /// Puts in `out` whatever should be sent in place of `message`.
    fn send(&mut self, chain: &Chain, link: Link, message: Message, out: &mut Vec<Outgoing>);
}

/// What the network's tasks tell the driver.
pub(crate) enum Input {
    /// A station has dialled us, and been admitted.
    Caller(StationId, Box<TlsConnection>),
    /// Something has happened on the connection with this serial number.
    Connection { link: Link, serial: u64, event: ConnectionEvent },
}

impl Input {
    /// Whether it may be handled before bulk messages that came earlier, as it could have passed them
    /// on the wire.
    pub fn may_overtake(&self) -> bool {
        match self {
            Input::Connection { event: ConnectionEvent::Message(message, ..), .. } => {
                message.lane() == Lane::Control
            }
            Input::Connection { event, .. } => {
                matches!(event, ConnectionEvent::Connected | ConnectionEvent::Sent)
            }
            Input::Caller(..) => false,
        }
    }
}

/// The driver's handle on a connection's task. Dropping it closes the connection.
struct Handle {
    serial: u64,
    queue: Arc<Queue>,
    task: AbortHandle,
}

impl Drop for Handle {
    fn drop(&mut self) {
        self.task.abort();
    }
}

/// Every connection of a station.
pub(crate) struct Network {
    endpoint: Arc<Endpoint>,
    me: StationId,
    tap: Option<Box<dyn Tap>>,
    handles: HashMap<Link, Handle>,
    next_serial: u64,
    /// The roster against which the connections were last checked.
    roster: Arc<Roster>,
}

impl Network {
    pub fn new(endpoint: Arc<Endpoint>, me: StationId, tap: Option<Box<dyn Tap>>) -> Network {
        Network {
            endpoint,
            me,
            tap,
            handles: HashMap::new(),
            next_serial: 0,
            roster: Arc::default(),
        }
    }

    pub fn dial(&mut self, chain: &Chain, peer: StationId) {
        let place = chain.roster().get(peer).and_then(|s| Some((s.address.clone()?, s.key)));
        let endpoint = self.endpoint.clone();
        self.open(chain, Link::Out(peer), async move {
            let (address, key) = place.ok_or_else(|| io::Error::other("it has no address"))?;
            endpoint.dial(peer, &address, key).await
        });
    }

    fn open(
        &mut self,
        chain: &Chain,
        link: Link,
        handshake: impl Future<Output = io::Result<TlsConnection>> + Send + 'static,
    ) {
        let roster = chain.roster();
        let speed_mbit = |id| roster.get(id).map_or(f32::INFINITY, |station| station.link_mbit);
        let bytes_per_ms = speed_mbit(self.me).min(speed_mbit(link.peer())) * 125.0;
        let longest_batch = if chain.layout().is_large() { 64_000 } else { 16_000 };
        self.next_serial += 1;
        let (serial, queue) = (self.next_serial, Arc::<Queue>::default());
        let connection = Connection {
            link,
            serial,
            queue: queue.clone(),
            inputs: self.endpoint.inputs.clone(),
            decoder: Decoder::new(chain, link),
            // About 4 ms of the slower link, and no more than one TLS record unless vectors are long.
            batch_len: ((4.0 * bytes_per_ms) as usize).clamp(4_000, longest_batch),
        };
        let task = tokio::spawn(connection.run(handshake)).abort_handle();
        self.handles.insert(link, Handle { serial, queue, task });
    }

    pub fn hang_up(&mut self, link: Link) {
        self.handles.remove(&link);
    }

    /// Queues a message for its connection's task.
    pub fn send(&mut self, node: &mut Node, now: Micros, link: Link, mut message: Message) {
        let Some(handle) = self.handles.get(&link) else { return };
        // The node's clock stands still while it works, and a large model's work is as long as the sending.
        if node.chain().layout().is_large() {
            message.discount_wait(self.endpoint.shared.now() - now);
        }
        let (lane, mut lanes) = (message.lane(), handle.queue.lanes.lock());
        if let Some(tap) = &mut self.tap {
            let mut tapped = Vec::new();
            tap.send(node.chain(), link, message, &mut tapped);
            tapped.into_iter().for_each(|outgoing| lanes.push(outgoing));
        } else {
            lanes.push(Outgoing::Message(message));
        }
        if lane == Lane::Bulk {
            lanes.mark();
        }
        handle.queue.filled.notify_one();
        if lanes.waiting() > MAX_WAITING {
            drop(lanes);
            self.hang_up(link);
            node.handle_disconnected(now, link);
        }
    }

    /// Passes an input on to the node, unless it comes from a connection that has been dropped.
    pub fn handle(&mut self, node: &mut Node, now: Micros, input: Input) {
        let (link, serial, event) = match input {
            Input::Connection { link, serial, event } => (link, serial, event),
            Input::Caller(peer, stream) => {
                if node.chain().roster().get(peer).is_some() {
                    self.open(node.chain(), Link::In(peer), async { Ok(*stream) });
                    node.handle_connected(now, Link::In(peer));
                }
                return;
            }
        };
        if self.handles.get(&link).is_none_or(|handle| handle.serial != serial) {
            return;
        }
        match event {
            ConnectionEvent::Connected => node.handle_connected(now, link),
            ConnectionEvent::Message(mut message, arrived, _share) => {
                if node.chain().layout().is_large() {
                    let arrived = arrived.duration_since(self.endpoint.shared.started);
                    message.discount_wait((now - arrived.as_micros() as Micros).max(0));
                }
                node.handle_message(now, link, *message);
            }
            ConnectionEvent::Malformed(rejection) => node.handle_malformed(now, link, rejection),
            ConnectionEvent::Sent => node.handle_sent(now, link),
            ConnectionEvent::Closed(error) => {
                self.note_failure(node.chain().roster(), link, &error);
                self.hang_up(link);
                node.handle_disconnected(now, link);
            }
        }
    }

    /// Hangs up on stations that have been removed from the roster.
    pub fn follow_roster(&mut self, node: &mut Node, now: Micros) {
        if Arc::ptr_eq(&self.roster, &node.chain().metadata().roster) {
            return;
        }
        self.roster = node.chain().metadata().roster.clone();
        for (link, _) in self.handles.extract_if(|link, _| self.roster.get(link.peer()).is_none()) {
            node.handle_disconnected(now, link);
        }
    }

    /// Keeps the reason why a dial failed, for whoever asks why the station has no parent.
    fn note_failure(&self, roster: &Roster, link: Link, error: &io::Error) {
        let Link::Out(peer) = link else { return };
        let Some(station) = roster.get(peer) else { return };
        let (name, address) = (&station.name, station.address.as_deref().unwrap_or("no address"));
        let mut activity = self.endpoint.shared.activity.lock();
        if error.kind() == io::ErrorKind::PermissionDenied {
            activity.turned_away = Some(format!("{name} ({address}) cannot be joined: {error}"));
        } else {
            let remedy = remedy(error);
            activity.unreachable =
                Some(format!("cannot reach {name} ({address}): {error}{remedy}"));
        }
    }
}
