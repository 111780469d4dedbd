//! Proof that a caller receives at its address, for which the tracker keeps nothing.

use std::net::SocketAddr;

use crate::wire::Message;
use crate::{Instant, TimeDelta};

/// A cookie is good for one to two of these.
const PERIOD: TimeDelta = TimeDelta::secs(300);

pub(super) struct Cookies {
    pub key: [u8; 32],
}

impl Cookies {
    /// `Ok` if `shown` is good for this address, and otherwise the cookie that would be.
    pub fn check(&self, now: Instant, address: SocketAddr, shown: u64) -> Result<(), u64> {
        let period = now.as_micros().div_euclid(PERIOD.as_micros());
        let fresh = self.make_cookie(address, period);
        if shown == fresh || shown == self.make_cookie(address, period - 1) {
            Ok(())
        } else {
            Err(fresh)
        }
    }

    fn make_cookie(&self, address: SocketAddr, period: i64) -> u64 {
        let mut input = Message::default();
        input.field(&address).field(&(period as u64));
        let hash = blake3::keyed_hash(&self.key, &input);
        u64::from_le_bytes(*hash.as_bytes().first_chunk().expect("a hash has 32 bytes"))
    }
}
