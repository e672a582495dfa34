//! The task that carries one connection's messages, both ways.

use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use relaywood_proto::{Link, Message, Rejection};
use tokio::io::{AsyncRead, AsyncWrite, AsyncWriteExt};
use tokio::sync::{Notify, mpsc};

use super::Input;
use super::greeting::{self, Answer, MAX_GREETING_LEN};
use super::lanes::{Assembler, Lanes};
use super::tls::Secured;

const SLOW_WRITE: Duration = Duration::from_millis(20);
const MIN_BATCH_LEN: usize = 1300;

/// What a connection's task tells the node.
pub enum News {
    /// A dial has got through.
    Connected,
    Message(Box<Message>),
    Malformed(Rejection),
    Sent,
    Closed(io::Error),
}

/// What waits to be sent, and the means to wake its sender.
#[derive(Default)]
pub struct Queue {
    pub lanes: Mutex<Lanes>,
    pub filled: Notify,
}

/// One life of a link.
pub struct Connection {
    pub link: Link,
    /// Tells this life's news from that of an earlier connection of the same name.
    pub serial: u64,
    pub queue: Arc<Queue>,
    pub inputs: mpsc::Sender<Input>,
    pub max_message_len: usize,
    /// The most that is written at a time, and so the most that a control message waits behind.
    pub batch_len: usize,
}

impl Connection {
    /// Runs until the connection fails, or its task is aborted.
    pub async fn run(self, opening: impl Future<Output = io::Result<Secured>>) {
        let Err(error) = self.carry(opening).await;
        self.tell(News::Closed(error)).await;
    }

    async fn carry(&self, opening: impl Future<Output = io::Result<Secured>>) -> Ended {
        let (mut input, mut output) = tokio::io::split(opening.await?);
        // Reading goes first, so that a refusal is seen before the broken pipe that follows it.
        tokio::select! {
            biased;
            ended = self.receive(&mut input) => ended,
            ended = self.send(&mut output) => ended,
        }
    }

    async fn receive(&self, input: &mut (impl AsyncRead + Unpin)) -> Ended {
        if let Link::Out(_) = self.link {
            self.tell(News::Connected).await;
            let answer: Answer = greeting::hear(input, MAX_GREETING_LEN).await?;
            answer.map_err(|reason| io::Error::new(io::ErrorKind::PermissionDenied, reason))?;
        }
        let mut assembler = Assembler::new(self.max_message_len);
        loop {
            let news = match assembler.next(input).await?.map(|bytes| Message::decode(&bytes)) {
                Ok(Ok(message)) => News::Message(Box::new(message)),
                Ok(Err(rejection)) => News::Malformed(rejection),
                Err(rejection) => {
                    self.tell(News::Malformed(rejection)).await;
                    return Err(io::Error::other(rejection));
                }
            };
            self.tell(news).await;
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
                self.tell(News::Sent).await;
            }
        }
    }

    /// Waits while the node is behind, which in turn slows the far end.
    async fn tell(&self, news: News) {
        self.inputs.send(Input::News { link: self.link, serial: self.serial, news }).await.ok();
    }
}

type Ended = io::Result<std::convert::Infallible>;
