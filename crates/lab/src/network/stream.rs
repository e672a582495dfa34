//! One end of a shaped connection.
//!
//! The sender reserves time for each chunk on its own link and on the receiver's, stamps the chunk with
//! the moment it is due, and writes it to the socket at once. The receiver holds it until then. So
//! what is in flight outlives its sender, as it would on a wire.
//!
//! A connection reserves time for its next chunk only when its last is nearly through. That keeps queues short,
//! lets the sender feel either link, and makes a link's connections take turns.

use std::io;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use rustix::time::{ClockId, clock_gettime};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;
use tokio::time::{Instant, Sleep, sleep};

use super::CUT_POLL;
use crate::panel::{Cell, Panel, Row};

/// A chunk is this much of the slower link's time, and so is a connection's queue. It is longer than
/// the timer's error, so a busy link is never left idle.
const CHUNK_NS: u64 = 4_000_000;
const MIN_CHUNK: usize = 1400;
const MAX_CHUNK: usize = 1 << 15;
/// The moment that a chunk is due, and its length.
const HEADER: usize = 8 + 2;

/// The clock that all processes on the machine share.
fn now_ns() -> u64 {
    let now = clock_gettime(ClockId::Monotonic);
    now.tv_sec as u64 * 1_000_000_000 + now.tv_nsec as u64
}

/// The way from this station to another.
pub struct Route {
    pub panel: Arc<Panel>,
    pub me: usize,
    pub peer: usize,
    pub delay: Duration,
}

impl Route {
    fn ends(&self) -> (&Row, &Row) {
        (&self.panel.rows()[self.me], &self.panel.rows()[self.peer])
    }

    pub fn is_cut(&self) -> bool {
        let (me, peer) = self.ends();
        me.side.get() != peer.side.get()
    }

    fn delay_ns(&self) -> u64 {
        self.delay.as_nanos() as u64
    }

    fn chunk_len(&self) -> usize {
        let (me, peer) = self.ends();
        let bytes_per_s = me.bits_per_s.get().min(peer.bits_per_s.get()) / 8;
        ((bytes_per_s / (1_000_000_000 / CHUNK_NS)) as usize).clamp(MIN_CHUNK, MAX_CHUNK)
    }

    /// Reserves both links for `bytes`, and gives the moment when they will be through.
    fn book(&self, bytes: u64) -> u64 {
        let (now, (me, peer)) = (now_ns(), self.ends());
        me.sent_bytes.add(bytes);
        peer.received_bytes.add(bytes);
        let queue = |row: &Row, free_ns: &Cell| {
            let takes_ns = bytes * 8_000_000_000 / row.bits_per_s.get().max(1);
            free_ns.update(|free| free.max(now) + takes_ns)
        };
        queue(me, &me.up_free_ns).max(queue(peer, &peer.down_free_ns))
    }
}

/// Holds back one direction of a connection.
struct Gate {
    timer: Pin<Box<Sleep>>,
    opens_ns: u64,
}

impl Gate {
    fn new() -> Gate {
        Gate { timer: Box::pin(sleep(Duration::ZERO)), opens_ns: 0 }
    }

    /// Ready once its time has come and the route is not cut.
    fn poll_open(&mut self, route: &Route, cx: &mut Context) -> Poll<()> {
        loop {
            let wait = match Duration::from_nanos(self.opens_ns.saturating_sub(now_ns())) {
                Duration::ZERO if route.is_cut() => {
                    // What a partition swallowed has to cross again afterwards.
                    let wait = CUT_POLL + route.delay;
                    self.opens_ns = now_ns() + wait.as_nanos() as u64;
                    wait
                }
                Duration::ZERO => return Poll::Ready(()),
                wait => wait,
            };
            self.timer.as_mut().reset(Instant::now() + wait);
            ready!(self.timer.as_mut().poll(cx));
        }
    }
}

pub struct Shaped {
    socket: TcpStream,
    route: Route,
    sending: Gate,
    /// The part of a chunk that the socket has not taken yet.
    unsent: Vec<u8>,
    receiving: Gate,
    /// Bytes from the socket, headers included, that have not been handed on.
    arrived: Vec<u8>,
    /// How much of the current chunk is still to be handed on.
    chunk_left: usize,
    ended: bool,
}

impl Shaped {
    pub fn new(socket: TcpStream, route: Route) -> Shaped {
        let (sending, receiving) = (Gate::new(), Gate::new());
        let (unsent, arrived) = (Vec::new(), Vec::new());
        Shaped { socket, route, sending, unsent, receiving, arrived, chunk_left: 0, ended: false }
    }

    fn poll_unsent(&mut self, cx: &mut Context) -> Poll<()> {
        while !self.unsent.is_empty() {
            // The peer's death must not be known at once. The reading side reports it, in due time.
            let written = ready!(Pin::new(&mut self.socket).poll_write(cx, &self.unsent));
            self.unsent.drain(..written.unwrap_or(self.unsent.len()));
        }
        self.unsent = Vec::new();
        Poll::Ready(())
    }

    fn poll_socket(&mut self, cx: &mut Context) -> Poll<()> {
        let mut space = [std::mem::MaybeUninit::uninit(); 1 << 14];
        let mut space = ReadBuf::uninit(&mut space);
        let result = ready!(Pin::new(&mut self.socket).poll_read(cx, &mut space));
        self.arrived.extend_from_slice(space.filled());
        if result.is_err() || space.filled().is_empty() {
            self.ended = true;
            self.receiving.opens_ns = now_ns() + self.route.delay_ns();
        }
        Poll::Ready(())
    }

    fn take_header(&mut self) {
        if let Some([due @ .., low, high]) = self.arrived.first_chunk::<HEADER>() {
            self.receiving.opens_ns = u64::from_le_bytes(*due);
            self.chunk_left = usize::from(u16::from_le_bytes([*low, *high]));
            self.arrived.drain(..HEADER);
        }
    }
}

impl AsyncRead for Shaped {
    fn poll_read(
        self: Pin<&mut Self>,
        cx: &mut Context,
        out: &mut ReadBuf,
    ) -> Poll<io::Result<()>> {
        let this = self.get_mut();
        loop {
            if this.chunk_left == 0 {
                this.take_header();
            }
            let ready_len = this.chunk_left.min(this.arrived.len());
            if ready_len == 0 && !this.ended {
                this.arrived.shrink_to_fit();
                ready!(this.poll_socket(cx));
                continue;
            }
            ready!(this.receiving.poll_open(&this.route, cx));
            let len = ready_len.min(out.remaining());
            out.put_slice(this.arrived.drain(..len).as_slice());
            this.chunk_left -= len;
            return Poll::Ready(Ok(()));
        }
    }
}

impl AsyncWrite for Shaped {
    fn poll_write(self: Pin<&mut Self>, cx: &mut Context, bytes: &[u8]) -> Poll<io::Result<usize>> {
        let this = self.get_mut();
        if bytes.is_empty() {
            return Poll::Ready(Ok(0));
        }
        ready!(this.poll_unsent(cx));
        ready!(this.sending.poll_open(&this.route, cx));
        let len = bytes.len().min(this.route.chunk_len());
        let through_ns = this.route.book(len as u64);
        this.sending.opens_ns = through_ns.saturating_sub(CHUNK_NS);
        let due_ns = through_ns + this.route.delay_ns();
        this.unsent =
            [&due_ns.to_le_bytes()[..], &(len as u16).to_le_bytes(), &bytes[..len]].concat();
        // Whatever the socket does not take now goes with the next write or flush.
        let _ = this.poll_unsent(cx);
        Poll::Ready(Ok(len))
    }

    fn poll_flush(self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        self.get_mut().poll_unsent(cx).map(Ok)
    }

    fn poll_shutdown(self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        let this = self.get_mut();
        ready!(this.poll_unsent(cx));
        Pin::new(&mut this.socket).poll_shutdown(cx)
    }
}
