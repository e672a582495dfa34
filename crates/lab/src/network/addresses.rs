//! A loopback address for every station, which no other lab on the machine can take.

use std::net::{IpAddr, SocketAddr, TcpListener};

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};

/// Below the range that the kernel hands out, so a dead station's port is still free on its return.
const PORTS: std::ops::Range<u16> = 17_000..18_000;
const ATTEMPTS: usize = 100;

/// The addresses `127.BLOCK.*.*:PORT`. A connection's source address tells which station dialled.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Addresses {
    block: u8,
    port: u16,
}

impl Addresses {
    /// Finds a free block. It is ours for as long as the listener on its first address is kept.
    pub fn lease() -> Result<(Addresses, TcpListener)> {
        let attempt = || -> std::io::Result<_> {
            let (block, port) = (rand::random_range(1..255), rand::random_range(PORTS));
            let lease = TcpListener::bind(SocketAddr::from(([127, block, 0, 1], port)))?;
            Ok((Addresses { block, port }, lease))
        };
        (0..ATTEMPTS).find_map(|_| attempt().ok()).map_or_else(attempt, Ok).with_context(|| {
            format!(
                "cannot listen on 127.0.0.0/8; bring the loopback interface up, and free a port in \
                 {PORTS:?}"
            )
        })
    }

    /// Where a station listens.
    pub fn of(&self, station: usize) -> SocketAddr {
        let [high, low] = (station as u16 + 2).to_be_bytes();
        SocketAddr::from(([127, self.block, high, low], self.port))
    }

    /// Where a station's monitor listens. It stays the same when the station restarts.
    pub fn monitor_of(&self, station: usize) -> SocketAddr {
        SocketAddr::new(self.of(station).ip(), self.port + (PORTS.end - PORTS.start))
    }

    /// The station that has this address.
    pub fn station_at(&self, address: IpAddr) -> Option<usize> {
        let IpAddr::V4(address) = address else { return None };
        let [_, block, high, low] = address.octets();
        usize::from(u16::from_be_bytes([high, low])).checked_sub(2).filter(|_| block == self.block)
    }
}
