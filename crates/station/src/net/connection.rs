//! The task that carries one connection's messages, both ways.

use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use relaywood_proto::{Decoder, Link, Message, Rejection};
use tokio::io::{AsyncRead, AsyncWrite, AsyncWriteExt};
use tokio::sync::{Notify, OwnedSemaphorePermit, Semaphore, mpsc};

use super::Input;
use super::greeting::{self, Answer, MAX_GREETING_LEN};
use super::lanes::{Assembler, Lanes};
use super::tls::TlsConnection;

/// A write that takes longer than this shows that the link is slower than the roster says.
const SLOW_WRITE: Duration = Duration::from_millis(20);
/// About one packet.
const MIN_BATCH_LEN: usize = 1300;

/// What a connection's task tells the node.
pub enum ConnectionEvent {
    /// A dial has got through.
    Connected,
    /// A message, when it arrived, and its share of what the connection may have waiting.
    Message(Box<Message>, Instant, OwnedSemaphorePermit),
    Malformed(Rejection),
    /// A bulk message has left the process.
    Sent,
    Closed(io::Error),
}

/// What waits to be sent, and the means to wake its sender.
#[derive(Default)]
pub struct Queue {
    pub lanes: Mutex<Lanes>,
    pub filled: Notify,
}

/// One connection. A link that is dialled again gets a new one.
pub struct Connection {
    pub link: Link,
    /// Tells this connection's events from those of an earlier one on the same link.
    pub serial: u64,
    pub queue: Arc<Queue>,
    pub inputs: mpsc::Sender<Input>,
    pub decoder: Decoder,
    /// The most that is written at a time, and so the most that a control message waits behind.
    pub batch_len: usize,
}

impl Connection {
    /// Runs until the connection fails, or its task is aborted.
    pub async fn run(self, handshake: impl Future<Output = io::Result<TlsConnection>>) {
        let Err(error) = self.carry(handshake).await;
        self.report(ConnectionEvent::Closed(error)).await;
    }

    async fn carry(&self, handshake: impl Future<Output = io::Result<TlsConnection>>) -> Ended {
        let (mut input, mut output) = tokio::io::split(handshake.await?);
        // Reading goes first, so that a refusal is seen before the broken pipe that follows it.
        tokio::select! {
            biased;
            ended = self.receive(&mut input) => ended,
            ended = self.send(&mut output) => ended,
        }
    }

    async fn receive(&self, input: &mut (impl AsyncRead + Unpin)) -> Ended {
        if let Link::Out(_) = self.link {
            self.report(ConnectionEvent::Connected).await;
            let answer: Answer = greeting::receive(input, MAX_GREETING_LEN).await?;
            answer.map_err(|reason| io::Error::new(io::ErrorKind::PermissionDenied, reason))?;
        }
        // However many messages a connection has waiting for the node, they add up to one longest one.
        let max_len = self.decoder.max_len();
        let (mut assembler, room) = (Assembler::new(max_len), Arc::new(Semaphore::new(max_len)));
        loop {
            let bytes = match assembler.next(input).await? {
                Ok(bytes) => bytes,
                Err(rejection) => {
                    self.report(ConnectionEvent::Malformed(rejection)).await;
                    return Err(io::Error::other(rejection));
                }
            };
            let arrived = Instant::now();
            let share = room.clone().acquire_many_owned(bytes.len() as u32).await;
            let event = match self.decoder.decode(&{ bytes }) {
                Ok(message) => {
                    let share = share.map_err(io::Error::other)?;
                    ConnectionEvent::Message(Box::new(message), arrived, share)
                }
                Err(rejection) => ConnectionEvent::Malformed(rejection),
            };
            self.report(event).await;
        }
    }

    async fn send(&self, output: &mut (impl AsyncWrite + Unpin)) -> Ended {
        let (mut batch, mut batch_len) = (Vec::new(), self.batch_len);
        loop {
            batch.clear();
            let marks = self.queue.lanes.lock().fill(&mut batch, batch_len);
            if !batch.is_empty() {
                let started = Instant::now();
                output.write_all(&batch).await?;
                output.flush().await?;
                // Nothing overtakes a batch, so on a link that turns out slow they must be small.
                batch_len = match started.elapsed() > SLOW_WRITE {
                    true => (batch_len / 4).max(MIN_BATCH_LEN),
                    false => (batch_len + batch.len() / 4).min(self.batch_len),
                };
            } else if marks == 0 {
                self.queue.filled.notified().await;
            }
            for _ in 0..marks {
                self.report(ConnectionEvent::Sent).await;
            }
        }
    }

    /// Waits while the node is behind, which in turn slows the far end.
    async fn report(&self, event: ConnectionEvent) {
        self.inputs
            .send(Input::Connection { link: self.link, serial: self.serial, event })
            .await
            .ok();
    }
}

/// A connection ends only by failing.
type Ended = io::Result<std::convert::Infallible>;
