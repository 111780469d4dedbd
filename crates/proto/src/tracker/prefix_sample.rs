//! Keeping rows for only some of a large audience, each of which stands for many. See journal 1152.
//!
//! Whole prefixes are kept or left out, so that what is believed of each is as it would be among all.

use std::hash::{Hash, Hasher};
use std::net::SocketAddr;

use siphasher::sip::SipHasher13;

use crate::prefix::Principal;

/// Its key is secret, so that nobody can choose a prefix that will stand for many.
#[derive(Clone, Copy)]
pub(super) struct PrefixSample(SipHasher13);

impl PrefixSample {
    pub fn new(secret: [u8; 16]) -> Self {
        Self(SipHasher13::new_with_key(&secret))
    }

    pub fn hash(self, address: SocketAddr) -> u64 {
        let mut hasher = self.0;
        Principal::of(address).hash(&mut hasher);
        hasher.finish()
    }

    /// How many the viewer at `address` stands for, if `viewers` are to take about `rows` at most.
    /// `None` if it is left out. One that is kept among many is kept among fewer too.
    pub fn weight(self, address: SocketAddr, viewers: u32, rows: u32) -> Option<u32> {
        let weight = viewers.div_ceil(rows).next_power_of_two();
        (weight == 1 || self.hash(address).is_multiple_of(weight.into())).then_some(weight)
    }
}
