//! Opening connections: dialling out, and letting callers in.

use std::collections::VecDeque;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use relaywood_proto::{Digest, PublicKey, StationId};
use tokio::io::AsyncWriteExt;
use tokio::sync::mpsc;
use tokio::task::JoinHandle;
use tokio::time::{Instant, sleep, timeout, timeout_at};

use super::greeting::{self, Answer, Caller, Hello, MAX_GREETING_LEN};
use super::tls::{Tls, TlsConnection};
use super::transport::{Listener, Stream, Transport};
use super::{Input, operator};
use crate::error::remedy;
use crate::shared::Shared;

/// Long enough for any honest handshake. The node gives up sooner when it has a better choice.
const HANDSHAKE_LIMIT: Duration = Duration::from_secs(20);
const MAX_HANDSHAKES: usize = 256;
/// With every place taken, a handshake older than this is dropped, so that callers who never finish
/// theirs cannot keep the others out.
const CROWDED_HANDSHAKE_LIMIT: Duration = Duration::from_secs(2);

/// What it takes to open a connection.
pub struct Endpoint {
    pub tls: Tls,
    pub transport: Arc<dyn Transport>,
    pub run: Digest,
    pub shared: Arc<Shared>,
    pub inputs: mpsc::Sender<Input>,
}

impl Endpoint {
    /// Connects to the holder of `key`. Its answer to our hello is the first thing to read.
    pub async fn dial(
        &self,
        peer: StationId,
        address: &str,
        key: PublicKey,
    ) -> io::Result<TlsConnection> {
        let handshake = async {
            let stream = self.transport.dial(peer, address).await?;
            let mut stream = self.tls.connect(stream, &key).await?;
            greeting::send(&mut stream, &Hello::new(self.run)).await?;
            Ok(stream)
        };
        timeout(HANDSHAKE_LIMIT, handshake).await?
    }

    /// Takes connections for as long as the station runs.
    pub async fn serve(self: Arc<Self>, mut listener: Box<dyn Listener>) {
        let mut handshakes: VecDeque<(Instant, JoinHandle<_>)> = VecDeque::new();
        loop {
            match listener.accept().await {
                Ok(stream) => {
                    let handshake = timeout(HANDSHAKE_LIMIT, self.clone().admit(stream));
                    handshakes.push_back((Instant::now(), tokio::spawn(handshake)));
                }
                Err(error) => {
                    tracing::warn!("cannot take a connection: {error}{}", remedy(&error));
                    sleep(Duration::from_millis(200)).await;
                }
            }
            handshakes.retain(|(_, task)| !task.is_finished());
            if handshakes.len() >= MAX_HANDSHAKES
                && let Some((began, mut oldest)) = handshakes.pop_front()
                && timeout_at(began + CROWDED_HANDSHAKE_LIMIT, &mut oldest).await.is_err()
            {
                oldest.abort();
            }
        }
    }

    async fn admit(self: Arc<Self>, stream: Box<dyn Stream>) -> io::Result<()> {
        let (mut stream, key) = self.tls.accept(stream).await?;
        let hello: Hello = greeting::receive(&mut stream, MAX_GREETING_LEN).await?;
        let admitted = hello.admit(&key, self.run, self.shared.node.lock().chain().books());
        let answer: Answer = admitted.clone().map(drop);
        greeting::send(&mut stream, &answer).await?;
        match admitted {
            Ok(Caller::Station(peer)) => {
                self.inputs.send(Input::Caller(peer, Box::new(stream))).await.ok();
                return Ok(());
            }
            Ok(Caller::Operator) => operator::serve(&mut stream, &self.shared).await?,
            Err(_) => {}
        }
        // To close with bytes unread would reset the connection, and the caller might lose our answer.
        stream.shutdown().await?;
        tokio::io::copy(&mut stream, &mut tokio::io::sink()).await.map(drop)
    }
}
