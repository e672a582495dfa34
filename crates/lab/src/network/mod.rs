//! A wide-area network on one machine's loopback: link speeds, delays and partitions.
//!
//! The stations talk TLS over real TCP sockets. This module sits beneath them, as their transport.

mod addresses;
mod stream;

use std::io;
use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;
use std::time::Duration;

use relaywood_proto::StationId;
use relaywood_station::{Listener, Pending, Stream, Transport};
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::time::sleep;

use crate::panel::Panel;
pub use addresses::Addresses;
use stream::{Route, Shaped};

/// How often a connection that is cut looks whether it still is.
const CUT_POLL: Duration = Duration::from_millis(20);

/// One station's access to the network.
#[derive(Clone)]
pub struct Network {
    pub panel: Arc<Panel>,
    pub addresses: Addresses,
    pub me: usize,
    /// Within a region, and between two.
    pub rtt_ms: [f64; 2],
}

impl Network {
    fn route(&self, peer: usize) -> Option<Route> {
        let rows = self.panel.rows();
        let far = rows[self.me].region.get() != rows.get(peer)?.region.get();
        let delay = Duration::from_secs_f64(self.rtt_ms[usize::from(far)] / 2e3);
        Some(Route { panel: self.panel.clone(), me: self.me, peer, delay })
    }

    async fn connect(&self, peer: usize) -> io::Result<Box<dyn Stream>> {
        let route = self.route(peer).ok_or(io::ErrorKind::HostUnreachable)?;
        // TCP's handshake, or its refusal, takes a round trip that must not be cut at either end.
        loop {
            let was_cut = route.is_cut();
            sleep(if was_cut { CUT_POLL } else { 2 * route.delay }).await;
            if !was_cut && !route.is_cut() {
                break;
            }
        }
        let socket = TcpSocket::new_v4()?;
        socket.bind(SocketAddr::new(self.addresses.of(self.me).ip(), 0))?;
        shaped(socket.connect(self.addresses.of(peer)).await?, route)
    }
}

fn shaped(socket: TcpStream, route: Route) -> io::Result<Box<dyn Stream>> {
    socket.set_nodelay(true)?;
    Ok(Box::new(Shaped::new(socket, route)))
}

impl Transport for Network {
    fn listen(&self, _address: &str) -> io::Result<Box<dyn Listener>> {
        let socket = TcpSocket::new_v4()?;
        socket.set_reuseaddr(true)?;
        socket.bind(self.addresses.of(self.me))?;
        Ok(Box::new(ShapedListener { listener: socket.listen(1024)?, network: self.clone() }))
    }

    fn dial<'a>(&'a self, peer: StationId, _address: &'a str) -> Pending<'a, Box<dyn Stream>> {
        Box::pin(self.connect(peer.index()))
    }
}

struct ShapedListener {
    listener: TcpListener,
    network: Network,
}

impl Listener for ShapedListener {
    fn accept(&mut self) -> Pending<'_, (Box<dyn Stream>, IpAddr)> {
        Box::pin(async {
            loop {
                let (socket, from) = self.listener.accept().await?;
                let peer = self.network.addresses.station_at(from.ip());
                if let Some(route) = peer.and_then(|peer| self.network.route(peer)) {
                    return Ok((shaped(socket, route)?, from.ip()));
                }
            }
        })
    }
}

#[cfg(test)]
mod tests {
    use std::time::Instant;

    use tokio::io::{AsyncReadExt, AsyncWriteExt};
    use tokio::time::timeout;

    use super::*;

    /// Stations with these links, 20 ms apart. The tests assert only that nothing is too fast.
    fn network(mbit: &[f64]) -> (Vec<Network>, std::net::TcpListener) {
        let file = tempfile::NamedTempFile::new().unwrap();
        let panel = Arc::new(Panel::open(file.path(), mbit.len()).unwrap());
        panel.rows().iter().zip(mbit).for_each(|(row, mbit)| row.set_link_mbit(*mbit));
        let (addresses, lease) = Addresses::lease().unwrap();
        let station = |me| Network { panel: panel.clone(), addresses, me, rtt_ms: [40.0; 2] };
        ((0..mbit.len()).map(station).collect(), lease)
    }

    #[tokio::test]
    async fn two_senders_share_the_receivers_link_and_feel_it() {
        let (stations, _lease) = network(&[8.0, 1000.0, 1000.0]);
        let mut listener = stations[0].listen("").unwrap();
        let bytes: Vec<u8> = (0..100_000).map(|i| (i % 251) as u8).collect();
        let start = Instant::now();
        let send = async |from: usize| {
            let mut stream = stations[from].connect(0).await.unwrap();
            stream.write_all(&bytes).await.unwrap();
            stream.flush().await.unwrap();
            start.elapsed()
        };
        let (first, second) = tokio::join!(send(1), send(2));
        // A round trip to connect, and 0.2 s of the link, less the few chunks that may queue.
        assert!(first.max(second) > Duration::from_millis(220), "{first:?} {second:?}");
        for _ in 0..2 {
            let mut received = Vec::new();
            listener.accept().await.unwrap().0.read_to_end(&mut received).await.unwrap();
            assert_eq!(received, bytes);
        }
        assert!(start.elapsed() > Duration::from_millis(260));
    }

    #[tokio::test]
    async fn a_partition_holds_back_bytes_dials_and_even_a_hang_up() {
        let (stations, _lease) = network(&[100.0, 100.0]);
        let mut listener = stations[0].listen("").unwrap();
        let mut near = stations[1].connect(0).await.unwrap();
        let mut far = listener.accept().await.unwrap().0;
        near.write_all(b"in flight").await.unwrap();
        near.flush().await.unwrap();
        let side = &stations[1].panel.rows()[1].side;
        side.set(1);
        drop(near);

        let (wait, mut received) = (Duration::from_millis(100), Vec::new());
        assert!(timeout(wait, far.read_to_end(&mut received)).await.is_err());
        assert!(received.is_empty());
        assert!(timeout(wait, stations[1].connect(0)).await.is_err());
        side.set(0);
        far.read_to_end(&mut received).await.unwrap();
        assert_eq!(received, b"in flight");
    }
}
