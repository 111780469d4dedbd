//! A budget that one prefix may use all of, but cannot keep from others. See journal 565.

use std::collections::VecDeque;
use std::net::SocketAddr;

use crate::Instant;
use crate::prefix::IpPrefix;
use crate::token_bucket::TokenBucket;

/// How many of the latest takers are remembered.
const HISTORY: usize = 128;
/// A prefix that is all of those leaves this share of the bucket to others.
const MOST_LEFT: f64 = 0.25;

/// The more a prefix has taken lately, the more it must leave. So the lightest always goes first.
pub(super) struct SharedBucket {
    bucket: TokenBucket,
    /// Those who have taken from it while it was under half full, oldest first.
    takers: VecDeque<IpPrefix>,
}

impl SharedBucket {
    pub fn full(per_sec: u64) -> Self {
        Self {
            bucket: TokenBucket::empty(per_sec as f64, per_sec as f64, Instant::LONG_AGO),
            takers: VecDeque::new(),
        }
    }

    pub fn is_over_half_full(&mut self, now: Instant) -> bool {
        self.bucket.is_over_half_full(now)
    }

    /// Takes all of `tokens` on behalf of `from`, or none.
    pub fn take(&mut self, now: Instant, from: SocketAddr, tokens: usize) -> bool {
        let Some(prefix) = IpPrefix::of(from).filter(|_| !self.is_over_half_full(now)) else {
            return self.bucket.try_take(now, tokens);
        };
        let had = self.takers.iter().filter(|&&it| it == prefix).count();
        let is_taken =
            self.bucket.take_leaving(now, tokens, MOST_LEFT * had as f64 / HISTORY as f64);
        if is_taken {
            if self.takers.len() == HISTORY {
                self.takers.pop_front();
            }
            self.takers.push_back(prefix);
        }
        is_taken
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::TimeDelta;

    /// In 10 s at 128 a second, what is taken by those who ask every so many milliseconds, each from a prefix.
    fn taken<const N: usize>(intervals_ms: [i64; N]) -> [usize; N] {
        let (mut bucket, mut taken) = (SharedBucket::full(128), [0; N]);
        for millis in 0..10_000 {
            for caller in (0..N).filter(|&it| millis % intervals_ms[it] == 0) {
                let from = ([64, 0, caller as u8, 1], 1).into();
                let now = Instant::ZERO + TimeDelta::millis(millis);
                taken[caller] += usize::from(bucket.take(now, from, 1));
            }
        }
        taken
    }

    #[test]
    fn an_office_alone_gets_the_whole_rate_and_beside_a_flood_all_of_its_half() {
        assert!(taken([1])[0] >= 1_280);
        assert!(taken([1, 20])[1] >= 490);
    }

    #[test]
    fn a_storm_from_many_prefixes_gets_the_whole_burst() {
        let mut bucket = SharedBucket::full(128);
        assert!((0..128).all(|it| bucket.take(Instant::ZERO, ([64, 0, it, 1], 1).into(), 1)));
    }
}
