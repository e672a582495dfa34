//! A bounded place for callers who have not yet proved anything.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::io;
use std::net::{IpAddr, Ipv6Addr};

use parking_lot::Mutex;
use tokio::sync::oneshot;

/// Holds a fixed number of callers, and never makes a new one wait.
///
/// When it is full, the address with the most callers loses its oldest. So a flood from one address
/// pushes out only callers from that address, and of those only the ones that are slow to finish.
pub struct Lobby {
    places: usize,
    callers: Mutex<Callers>,
}

#[derive(Default)]
struct Callers {
    /// By address, and then in order of arrival. Dropping a sender evicts its caller.
    waiting: BTreeMap<IpAddr, BTreeMap<u64, oneshot::Sender<()>>>,
    count: usize,
    arrivals: u64,
}

/// A caller's place, which is freed when this is dropped.
struct Place<'a> {
    lobby: &'a Lobby,
    source: IpAddr,
    number: u64,
}

impl Lobby {
    pub fn new(places: usize) -> Lobby {
        Lobby { places, callers: Mutex::default() }
    }

    /// Runs one stage of a caller's connection, unless the caller is evicted first.
    pub async fn host<T>(
        &self,
        from: IpAddr,
        stage: impl Future<Output = io::Result<T>>,
    ) -> io::Result<T> {
        let (_place, evicted) = self.enter(source(from));
        tokio::select! {
            biased;
            result = stage => result,
            _ = evicted => Err(io::Error::other("too many callers are waiting")),
        }
    }

    fn enter(&self, source: IpAddr) -> (Place<'_>, oneshot::Receiver<()>) {
        let (sender, evicted) = oneshot::channel();
        let mut callers = self.callers.lock();
        let number = callers.arrivals;
        callers.waiting.entry(source).or_default().insert(number, sender);
        (callers.count, callers.arrivals) = (callers.count + 1, number + 1);
        if callers.count > self.places {
            callers.evict();
        }
        (Place { lobby: self, source, number }, evicted)
    }
}

impl Callers {
    fn evict(&mut self) {
        let oldest_of_each = self.waiting.iter().filter_map(|(source, callers)| {
            Some((callers.len(), Reverse(*callers.keys().next()?), *source))
        });
        if let Some((_, Reverse(number), source)) = oldest_of_each.max() {
            self.remove(source, number);
        }
    }

    fn remove(&mut self, source: IpAddr, number: u64) {
        let Some(callers) = self.waiting.get_mut(&source) else { return };
        self.count -= usize::from(callers.remove(&number).is_some());
        if callers.is_empty() {
            self.waiting.remove(&source);
        }
    }
}

impl Drop for Place<'_> {
    fn drop(&mut self) {
        self.lobby.callers.lock().remove(self.source, self.number);
    }
}

/// One host has a whole /64 of IPv6 addresses to choose from, so those count as one.
fn source(address: IpAddr) -> IpAddr {
    match address.to_canonical() {
        IpAddr::V6(address) => Ipv6Addr::from_bits(address.to_bits() >> 64 << 64).into(),
        address => address,
    }
}

#[cfg(test)]
mod tests {
    use oneshot::error::TryRecvError;

    use super::*;

    /// Which of the callers from these addresses are still in a lobby of three.
    fn staying(addresses: &[&str]) -> Vec<usize> {
        let lobby = Lobby::new(3);
        let enter = |address: &&str| lobby.enter(source(address.parse().unwrap()));
        let mut callers: Vec<_> = addresses.iter().map(enter).collect();
        let stays = |at: &usize| callers[*at].1.try_recv() == Err(TryRecvError::Empty);
        let staying = (0..addresses.len()).filter(stays).collect();
        drop(callers);
        assert!(lobby.callers.lock().waiting.is_empty());
        staying
    }

    #[test]
    fn the_most_crowded_address_loses_its_oldest_caller() {
        assert_eq!(staying(&["1.1.1.1", "6.6.6.6", "6.6.6.6", "6.6.6.6", "6.6.6.6"]), [0, 3, 4]);
        assert_eq!(staying(&["1.1.1.1", "6::1", "6::2", "6::3", "6::4"]), [0, 3, 4]);
        assert_eq!(staying(&["4.4.4.4", "3.3.3.3", "2.2.2.2", "1.1.1.1"]), [1, 2, 3]);
    }
}
