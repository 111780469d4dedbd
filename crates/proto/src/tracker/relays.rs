//! The broadcaster's relays. They have a pool of their own, since a draw among all viewers would
//! hardly ever find the few hosts that may hold half of the swarm's upload.

use std::net::SocketAddr;

use super::census::Census;
use super::pool::Pool;
use crate::wire::{Advert, Caller};
use crate::{Instant, Span};

/// Relays are few and their room matters, so they call this often however large the audience.
const INTERVAL: Span = Span::millis(500);

pub(super) struct Relays {
    pub pool: Pool,
}

impl Relays {
    pub fn new() -> Self {
        Self { pool: Pool::of_relays() }
    }

    pub fn count(&self) -> usize {
        self.pool.census().viewers
    }

    /// The sum of their uplinks, in lanes.
    pub fn capacity(&self) -> u32 {
        self.pool.census().capacity.try_into().unwrap_or(u32::MAX)
    }

    /// How many of `count` suppliers should be relays, for them to be as busy as `viewers` are.
    pub fn quota(&self, count: usize, viewers: Census) -> usize {
        let ours = self.pool.census().capacity;
        (count as u64 * ours).div_ceil((ours + viewers.capacity).max(1)) as usize
    }

    /// Returns when the relay is to call again.
    pub fn on_advert(
        &mut self,
        now: Instant,
        from: SocketAddr,
        caller: &Caller,
        advert: Advert,
    ) -> Span {
        self.pool.advertise(now, from, caller, advert, INTERVAL);
        INTERVAL
    }
}
