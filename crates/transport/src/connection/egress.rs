//! Every datagram leaves a node through here, so this is where IP bytes are counted and the cap is
//! enforced.

use std::net::SocketAddr;

use super::outbox::{Outbox, ip_len};
use crate::token_bucket::TokenBucket;
use crate::{Instant, Rate};

/// The most that the limiter lets through in any second, its burst included, in percent of the cap.
/// The rest allows for uneven delay between the limiter and the network.
const PEAK_PERCENT: u64 = 98;
const BURST_PERCENT: u64 = 2;
/// Two full IPv6 packets.
const LEAST_BURST_BYTES: u64 = 2_600;

/// Lets no sliding second hold more bytes than a cap allows.
pub struct EgressLimiter(TokenBucket);

impl EgressLimiter {
    /// The bucket starts empty, because a process that has just crashed may have sent a burst
    /// within the same second.
    pub fn new(cap: Rate, now: Instant) -> Self {
        let share = |percent| cap.as_bytes_per_sec().saturating_mul(percent) / 100;
        let peak = share(PEAK_PERCENT);
        let burst = share(BURST_PERCENT).max(LEAST_BURST_BYTES).min(peak / 2);
        Self(TokenBucket::empty((peak - burst) as f64, burst as f64, now))
    }

    /// Whether over half of the burst is left, so that traffic of low priority may use some.
    pub fn has_slack(&mut self, now: Instant) -> bool {
        self.0.is_over_half_full(now)
    }

    /// Whether `bytes` may be sent now. If so, they are counted.
    #[inline]
    pub fn take(&mut self, now: Instant, bytes: usize) -> bool {
        self.0.try_take(now, bytes)
    }
}

pub(super) struct EgressCounter {
    sent: u64,
    limiter: Option<Box<EgressLimiter>>,
}

impl EgressCounter {
    pub fn new(cap: Option<Rate>, now: Instant) -> Self {
        Self { sent: 0, limiter: cap.map(|cap| Box::new(EgressLimiter::new(cap, now))) }
    }

    /// The new limiter starts empty, so no second that spans the change exceeds the larger cap.
    pub fn set_cap(&mut self, cap: Rate, now: Instant) {
        self.limiter = Some(Box::new(EgressLimiter::new(cap, now)));
    }

    /// Counts bytes that the driver has sent by itself.
    pub fn charge(&mut self, bytes: u64) {
        self.sent += bytes;
    }

    #[inline]
    pub fn sent(&self) -> u64 {
        self.sent
    }
}

/// What sending needs, borrowed for one call into the node.
pub(super) struct Egress<'a> {
    pub now: Instant,
    pub counter: &'a mut EgressCounter,
    pub out: &'a mut Outbox,
}

impl Egress<'_> {
    /// Queues the datagram made of `parts` and returns it, unless it would break the cap.
    #[inline]
    pub fn send<const N: usize>(
        &mut self,
        to: SocketAddr,
        parts: [&[u8]; N],
        omitted: usize,
    ) -> Option<&mut [u8]> {
        let cost = ip_len(to, parts.iter().map(|part| part.len()).sum::<usize>() + omitted);
        if self.counter.limiter.as_mut().is_some_and(|limiter| !limiter.take(self.now, cost)) {
            return None;
        }
        self.counter.sent += cost as u64;
        Some(self.out.push(to, parts, omitted))
    }
}
