//! Whom STUN answers, of the addresses that the gateway has not let in, while it is refusing callers.
//!
//! One answer tells a browser that the server is there and busy, so that it backs off. More are of
//! use only to a viewer who got in by the other version of IP.

use std::hash::BuildHasher;
use std::net::IpAddr;

use swarmcast_proto::Instant;
use swarmcast_proto::token_bucket::TokenBucket;

use crate::egress::CounterHasher;

/// Answers a second from all threads: an address's first, and the rest.
const PER_SEC: [f64; 2] = [20_000.0, 5_000.0];
const BURST_S: f64 = 0.1;
const REMEMBERED: usize = 4_096;

pub(super) struct Strangers {
    buckets: [TokenBucket; 2],
    /// Hashes of addresses that have been answered, each in the place that it hashes to.
    answered: Vec<u64>,
    hasher: CounterHasher,
}

impl Strangers {
    /// For one of so many `threads`.
    pub fn new(now: Instant, threads: usize) -> Self {
        let bucket = |per_sec| TokenBucket::empty(per_sec, per_sec * BURST_S, now);
        let buckets = PER_SEC.map(|it| bucket(it / threads as f64));
        Self { buckets, answered: vec![0; REMEMBERED], hasher: CounterHasher::default() }
    }

    /// Whether to answer `ip`. If so, that is counted.
    pub fn admit(&mut self, now: Instant, ip: IpAddr) -> bool {
        let hash = self.hasher.hash_one(ip);
        let place = &mut self.answered[hash as usize % REMEMBERED];
        let is_admitted = self.buckets[usize::from(*place == hash)].try_take(now, 1);
        if is_admitted {
            *place = hash;
        }
        is_admitted
    }
}

#[cfg(test)]
mod tests {
    use swarmcast_proto::TimeDelta;

    use super::*;

    #[test]
    fn each_of_a_crowd_that_is_refused_has_one_answer_and_few_have_more() {
        let (mut strangers, mut more) = (Strangers::new(Instant::ZERO, 1), 0);
        for number in 1..=10_000_u32 {
            let now = Instant::ZERO + TimeDelta::micros(100 * i64::from(number));
            let mut ask = || strangers.admit(now, number.to_be_bytes().into());
            assert!(ask());
            more += (0..15).filter(|_| ask()).count();
        }
        assert!((4_900..=5_000).contains(&more), "{more}");
    }
}
