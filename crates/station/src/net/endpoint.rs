//! Opening connections: dialling out, and letting callers in.

use std::io;
use std::net::IpAddr;
use std::sync::Arc;
use std::time::Duration;

use relaywood_proto::{Digest, PublicKey, StationId};
use rustix::process::{Resource, getrlimit};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::sync::mpsc;
use tokio::task::yield_now;
use tokio::time::{sleep, timeout};

use super::greeting::{self, Answer, Caller, Hello, MAX_GREETING_LEN};
use super::tls::{Opening, Tls, TlsConnection};
use super::transport::{Listener, Stream, Transport};
use super::{Input, Lobby, operator};
use crate::error::remedy;
use crate::shared::Shared;

/// Long enough for any honest handshake. The node gives up sooner when it has a better choice.
const HANDSHAKE_LIMIT: Duration = Duration::from_secs(20);
/// The most callers at each stage of a handshake. In a repair, a whole roster may dial at once.
const MAX_PLACES: u64 = 1024;
/// The most that is read from a caller who has had our last word.
const MAX_UNREAD_LEN: u64 = 1 << 20;

/// Each stage has places of its own, so callers who say little or nothing cannot push out those who
/// have got further, even from the same address.
struct Lobbies {
    opening: Lobby,
    proving: Lobby,
}

impl Lobbies {
    /// Strangers never get more than half of the process's file descriptors.
    fn new() -> Lobbies {
        let descriptors = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX);
        let places = (descriptors / 4).min(MAX_PLACES) as usize;
        Lobbies { opening: Lobby::new(places), proving: Lobby::new(places) }
    }
}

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
            let version = self.shared.node.lock().chain().metadata().admin.version;
            greeting::send(&mut stream, &Hello::new(self.run, version)).await?;
            Ok(stream)
        };
        timeout(HANDSHAKE_LIMIT, handshake).await?
    }

    /// Takes connections for as long as the station runs. It never waits for a caller.
    pub async fn serve(self: Arc<Self>, mut listener: Box<dyn Listener>) {
        let lobbies = Arc::new(Lobbies::new());
        loop {
            match listener.accept().await {
                Ok((stream, from)) => {
                    let caller = self.clone().admit(lobbies.clone(), stream, from);
                    tokio::spawn(caller);
                    // Those who are here already get their turn before the next can evict them.
                    yield_now().await;
                }
                Err(error) => {
                    tracing::warn!("cannot take a connection: {error}{}", remedy(&error));
                    sleep(Duration::from_millis(200)).await;
                }
            }
        }
    }

    async fn admit(
        self: Arc<Self>,
        lobbies: Arc<Lobbies>,
        stream: Box<dyn Stream>,
        from: IpAddr,
    ) -> io::Result<()> {
        let handshake = async {
            let opening = lobbies.opening.host(from, self.tls.await_opening(stream)).await?;
            lobbies.proving.host(from, self.identify(opening)).await
        };
        match timeout(HANDSHAKE_LIMIT, handshake).await?? {
            (Caller::Station(peer), stream) => {
                let caller = Input::Caller(peer, Box::new(stream));
                timeout(HANDSHAKE_LIMIT, self.inputs.send(caller)).await?.ok();
                Ok(())
            }
            (Caller::Operator, mut stream) => {
                timeout(operator::UPLOAD_LIMIT, operator::serve(&mut stream, &self.shared))
                    .await??;
                timeout(HANDSHAKE_LIMIT, close(stream)).await?
            }
        }
    }

    /// Finds out who is calling, and tells them whether they are welcome.
    async fn identify(&self, opening: Opening) -> io::Result<(Caller, TlsConnection)> {
        let (mut stream, key) = self.tls.accept(opening).await?;
        let hello: Hello = greeting::receive(&mut stream, MAX_GREETING_LEN).await?;
        let admitted = hello.admit(&key, self.run, self.shared.node.lock().chain().metadata());
        let answer: Answer = admitted.clone().map(drop);
        greeting::send(&mut stream, &answer).await?;
        match admitted {
            Ok(caller) => Ok((caller, stream)),
            Err(reason) => close(stream).await.and(Err(io::Error::other(reason))),
        }
    }
}

/// To close with bytes unread would reset the connection, and the caller might lose our answer.
async fn close(mut stream: TlsConnection) -> io::Result<()> {
    stream.shutdown().await?;
    let mut unread = stream.take(MAX_UNREAD_LEN);
    tokio::io::copy(&mut unread, &mut tokio::io::sink()).await.map(drop)
}
