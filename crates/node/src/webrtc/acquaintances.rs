//! Whom a node has written to lately. It passes signals on only to them, so it is no open relay.

use std::hash::{BuildHasher, RandomState};
use std::net::SocketAddr;

use rustc_hash::FxHashSet;
use swarmcast_proto::{Instant, Span};

/// An address is remembered for one to two of these. Adverts are at most this far apart.
const PERIOD: Span = Span::secs(60);
/// A flood shortens the period rather than fill the memory.
const MOST: usize = 1 << 20;

#[derive(Default)]
pub(super) struct Acquaintances {
    /// Addresses are kept as secret hashes, a quarter of their size: a tracker knows a million.
    hasher: RandomState,
    recent: FxHashSet<u64>,
    older: FxHashSet<u64>,
    period_ends: Instant,
}

impl Acquaintances {
    pub fn add(&mut self, now: Instant, address: SocketAddr) {
        if now >= self.period_ends || self.recent.len() == MOST {
            (self.older, self.period_ends) = (std::mem::take(&mut self.recent), now + PERIOD);
        }
        self.recent.insert(self.hasher.hash_one(address));
    }

    pub fn contains(&self, address: SocketAddr) -> bool {
        let hash = self.hasher.hash_one(address);
        self.recent.contains(&hash) || self.older.contains(&hash)
    }
}
