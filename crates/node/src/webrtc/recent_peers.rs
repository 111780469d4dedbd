//! The proven addresses that a node has sent to lately. It relays signalling only to and from them,
//! so it is no open relay.

use std::hash::{BuildHasher, RandomState};
use std::net::SocketAddr;

use rustc_hash::FxHashSet;
use swarmcast_proto::connection::{is_message, unconnected_payload};
use swarmcast_proto::wire::TrackerMessage;
use swarmcast_proto::{Instant, TimeDelta};

/// An address is remembered for one to two of these. Announcements are at most this far apart.
const PERIOD: TimeDelta = TimeDelta::secs(60);
/// A flood shortens the period rather than fill the memory.
const MOST: usize = 1 << 20;
/// A large set misses the cache for every address. Put in this many at once, the waits overlap.
const BATCH: usize = 256;

#[derive(Default)]
pub(super) struct RecentPeers {
    /// Addresses are kept as secret hashes, a quarter of their size: a tracker knows a million.
    hasher: RandomState,
    pending: Vec<u64>,
    recent: FxHashSet<u64>,
    older: FxHashSet<u64>,
    period_ends: Instant,
}

impl RecentPeers {
    /// The node is sending `datagram` to `address`. Handshakes and cookies go to anyone, so they do not count.
    pub fn on_send(&mut self, now: Instant, address: SocketAddr, datagram: &[u8]) {
        let is_for_a_caller = |payload| !TrackerMessage::is_reply_to_anyone(payload);
        if !is_message(datagram) && !unconnected_payload(datagram).is_some_and(is_for_a_caller) {
            return;
        }
        let is_over = now >= self.period_ends || self.recent.len() + self.pending.len() >= MOST;
        if is_over || self.pending.len() == BATCH {
            self.pending.drain(..).for_each(|hash| _ = self.recent.insert(hash));
        }
        if is_over {
            (self.older, self.period_ends) = (std::mem::take(&mut self.recent), now + PERIOD);
        }
        self.pending.push(self.hasher.hash_one(address));
    }

    pub fn contains(&self, address: SocketAddr) -> bool {
        let hash = self.hasher.hash_one(address);
        self.recent.contains(&hash) || self.older.contains(&hash) || self.pending.contains(&hash)
    }
}
