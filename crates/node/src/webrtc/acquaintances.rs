//! Whom a node has written to lately. It passes signals on only to them, so it is no open relay.

use std::collections::HashSet;
use std::net::SocketAddr;

use swarmcast_proto::{Instant, Span};

/// An address is remembered for one to two of these. Adverts are at most this far apart.
const PERIOD: Span = Span::secs(60);
/// A flood shortens the period rather than fill the memory.
const MOST: usize = 1 << 20;

#[derive(Default)]
pub(super) struct Acquaintances {
    recent: HashSet<SocketAddr>,
    older: HashSet<SocketAddr>,
    period_ends: Instant,
}

impl Acquaintances {
    pub fn add(&mut self, now: Instant, address: SocketAddr) {
        if now >= self.period_ends || self.recent.len() == MOST {
            (self.older, self.period_ends) = (std::mem::take(&mut self.recent), now + PERIOD);
        }
        self.recent.insert(address);
    }

    pub fn contains(&self, address: SocketAddr) -> bool {
        self.recent.contains(&address) || self.older.contains(&address)
    }
}
