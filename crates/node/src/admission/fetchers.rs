//! The addresses that have fetched video lately, in a form small enough for a socket filter.

use std::net::IpAddr;

use swarmcast_proto::{Instant, TimeDelta};

/// An address is remembered for at least this long after its last fetch.
const PERIOD: TimeDelta = TimeDelta::secs(10);

/// A Bloom filter with one hash. With 400 viewers on HTTP, a fifth of other addresses match.
#[derive(Clone, Copy, PartialEq)]
pub(crate) struct AddressBits(pub [u32; 1 << Self::INDEX_BITS]);

impl AddressBits {
    pub const EMPTY: Self = Self([0; _]);
    /// For Fibonacci hashing. The product's top bits choose a word, and its next five a bit.
    pub const MULTIPLIER: u32 = 0x9e37_79b9;
    pub const INDEX_BITS: u32 = 6;

    pub fn insert(&mut self, ip: IpAddr) {
        let key = match ip.to_canonical() {
            IpAddr::V4(ip) => ip.to_bits(),
            IpAddr::V6(ip) => (ip.to_bits() >> 96) as u32 ^ (ip.to_bits() >> 64) as u32,
        };
        let place = key.wrapping_mul(Self::MULTIPLIER) >> (27 - Self::INDEX_BITS);
        self.0[place as usize / 32] |= 1 << (place % 32);
    }
}

pub(super) struct Fetchers {
    /// Those of this period and the last.
    pub all: AddressBits,
    recent: AddressBits,
    period_ends: Instant,
}

impl Default for Fetchers {
    fn default() -> Self {
        Self { all: AddressBits::EMPTY, recent: AddressBits::EMPTY, period_ends: Instant::LONG_AGO }
    }
}

impl Fetchers {
    pub fn insert(&mut self, now: Instant, ip: IpAddr) {
        if now >= self.period_ends {
            *self =
                Self { all: self.recent, recent: AddressBits::EMPTY, period_ends: now + PERIOD };
        }
        self.all.insert(ip);
        self.recent.insert(ip);
    }
}
