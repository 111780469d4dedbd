//! Answering each peer from the local address that it sent to.
//!
//! On a socket bound to every address, the kernel picks the source by route. A NAT or a stateful
//! firewall drops a reply from any address but the one that was called.

use std::hash::{BuildHasher, RandomState};
use std::net::{IpAddr, SocketAddr};

use rustc_hash::FxHashMap;
use swarmcast_proto::{Instant, TimeDelta};

/// A peer is remembered for one to two of these. Announcements are at most this far apart.
const PERIOD: TimeDelta = TimeDelta::secs(60);
/// A flood shortens the period rather than fill the memory.
const MAX_PEERS: usize = 1 << 20;

pub(super) struct SourceAddresses {
    /// What the kernel picks for a distant peer, in each family.
    defaults: Vec<IpAddr>,
    /// The local addresses that peers have sent to. Empty until one sends to another than a
    /// default, so a host with one address pays for no table.
    locals: Vec<IpAddr>,
    /// From a secret hash of a peer's address to an index into `locals`.
    hasher: RandomState,
    recent: FxHashMap<u64, u8>,
    older: FxHashMap<u64, u8>,
    period_ends: Instant,
}

impl SourceAddresses {
    pub fn new(defaults: Vec<IpAddr>) -> Self {
        let (locals, hasher, recent, older, period_ends) = Default::default();
        Self { defaults, locals, hasher, recent, older, period_ends }
    }

    pub fn on_received(&mut self, now: Instant, peer: SocketAddr, local: IpAddr) {
        if self.locals.is_empty() && (self.defaults.contains(&local) || local == peer.ip()) {
            return;
        }
        if now >= self.period_ends || self.recent.len() == MAX_PEERS {
            (self.older, self.period_ends) = (std::mem::take(&mut self.recent), now + PERIOD);
        }
        let index = self.locals.iter().position(|&it| it == local).unwrap_or(self.locals.len());
        let Ok(index) = u8::try_from(index) else { return };
        if usize::from(index) == self.locals.len() {
            self.locals.push(local);
        }
        // The first address stays while it is in use, so a forged datagram cannot divert replies.
        let key = self.hasher.hash_one(peer);
        if self.index(key).is_none_or(|known| known == index) {
            self.recent.insert(key, index);
        }
    }

    fn index(&self, key: u64) -> Option<u8> {
        self.recent.get(&key).or_else(|| self.older.get(&key)).copied()
    }

    /// `None` leaves the choice to the kernel.
    pub fn source_for(&self, peer: SocketAddr) -> Option<IpAddr> {
        if self.locals.is_empty() {
            return None;
        }
        Some(self.locals[usize::from(self.index(self.hasher.hash_one(peer))?)])
            .filter(|local| !self.defaults.contains(local))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_forged_datagram_does_not_change_the_address_that_a_peer_is_answered_from() {
        let [default, second] = [1, 2].map(|host| IpAddr::from([64, 0, 0, host]));
        let (mut sources, peer) = (SourceAddresses::new(vec![default]), ([9; 4], 9).into());
        for second_count in 0..200 {
            let now = Instant::ZERO + TimeDelta::secs(second_count);
            sources.on_received(now, peer, second);
            sources.on_received(now + TimeDelta::millis(500), peer, default);
            assert_eq!(sources.source_for(peer), Some(second));
        }
    }
}
