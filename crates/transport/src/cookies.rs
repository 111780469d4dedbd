//! Proof that a caller receives at its address, for which the callee keeps nothing.

use std::net::SocketAddr;

use swarmcast_wire::format::Message;

use crate::{Instant, TimeDelta};

/// A MAC of an address and a time, which only its maker can check.
pub type Cookie = [u8; 8];

/// Makes and checks cookies.
pub struct Cookies {
    key: [u8; 32],
    period: TimeDelta,
}

impl Cookies {
    /// Each cookie is good for between one `period` and two.
    pub fn new(key: [u8; 32], period: TimeDelta) -> Self {
        Self { key, period }
    }

    /// The cookie for `address`. It is good for this `purpose` and no other.
    pub fn make(&self, now: Instant, address: SocketAddr, purpose: &[u8]) -> Cookie {
        let period = now.as_micros().div_euclid(self.period.as_micros());
        let mut input = Message::default();
        input.field(&address).field(&(period as u64));
        let hash = blake3::Hasher::new_keyed(&self.key).update(&input).update(purpose).finalize();
        *hash.as_bytes().first_chunk().expect("a hash has 32 bytes")
    }

    /// `Ok` if `shown` is good for this address and purpose, and otherwise the cookie that would be.
    pub fn check(
        &self,
        now: Instant,
        address: SocketAddr,
        purpose: &[u8],
        shown: Cookie,
    ) -> Result<(), Cookie> {
        let fresh = self.make(now, address, purpose);
        let is_good = shown == fresh || shown == self.make(now - self.period, address, purpose);
        if is_good { Ok(()) } else { Err(fresh) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_cookie_is_good_for_one_address_and_purpose_until_the_next_period_ends() {
        let cookies = Cookies::new([7; 32], TimeDelta::secs(10));
        let at = |seconds| Instant::ZERO + TimeDelta::secs(seconds);
        let port = |port| SocketAddr::from(([192, 0, 2, 1], port));
        let given = cookies.make(at(9), port(1), b"a");
        let is_good = |(seconds, from, purpose): (_, _, &[u8; 1])| {
            cookies.check(at(seconds), port(from), purpose, given).is_ok()
        };
        let shown = [(9, 1, b"a"), (19, 1, b"a"), (20, 1, b"a"), (9, 2, b"a"), (9, 1, b"b")];
        assert_eq!(shown.map(is_good), [true, true, false, false, false]);
    }
}
