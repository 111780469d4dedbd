//! A limit on callers a second, which chooses among them when there are too many.
//!
//! A burst is let in whole, whoever makes it. Beyond that, callers draw on a token bucket. The
//! weaker a caller's claim, the fuller the bucket must be, so each gets only what those with
//! stronger claims leave. With no competition, anyone may have the whole rate.

use std::hash::BuildHasher;

use swarmcast_proto::token_bucket::TokenBucket;
use swarmcast_proto::{Instant, IpPrefix};

use crate::egress::{CounterHasher, RateMeter};

const DEPTH_S: f64 = 0.1;
const LEAST_DEPTH: f64 = 128.0;
/// A newcomer leaves this share of the bucket to known addresses...
const LEFT_BY_NEWCOMERS: f64 = 0.45;
/// ...and a prefix up to this much more to lighter ones.
const LEFT_BY_HEAVIEST: f64 = 0.5;
/// A known address counts as this much of a newcomer, since it mostly calls for one renewal. Were they
/// equal, a limit that suits joins would refuse those who are watching. See journal 1520.
const KNOWN_COST: f64 = 0.25;
/// A prefix that has had this many callers in the last second leaves half of that.
const HALF_HEAVY: f64 = 16.0;
/// Each prefix is counted in two of this many counters, as in a count-min sketch.
const COUNTERS: usize = 4_096;

#[derive(Clone, Copy)]
pub(super) struct Caller {
    pub prefix: IpPrefix,
    pub is_known: bool,
}

/// How many callers may come.
#[derive(Clone, Copy)]
pub(super) struct Quota {
    pub per_sec: f64,
    pub burst: f64,
}

pub(super) struct FairLimit {
    /// Every caller is counted here, so it refills only while fewer come than may.
    burst: TokenBucket,
    bucket: TokenBucket,
    /// Empty until it is first needed.
    prefixes: Vec<RateMeter>,
    hasher: CounterHasher,
}

impl Default for FairLimit {
    fn default() -> Self {
        let [burst, bucket] = [(); 2].map(|()| {
            let mut full = TokenBucket::empty(0.0, f64::MAX, Instant::LONG_AGO);
            full.add(f64::MAX);
            full
        });
        Self { burst, bucket, prefixes: Vec::new(), hasher: CounterHasher::default() }
    }
}

impl FairLimit {
    fn counters(&mut self, prefix: IpPrefix) -> [usize; 2] {
        self.prefixes.resize(COUNTERS, RateMeter::default());
        let hash = self.hasher.hash_one(prefix) as usize;
        [hash % COUNTERS, hash / COUNTERS % COUNTERS]
    }

    /// Whether there is room for `caller`. If so, it is counted.
    pub fn admit(&mut self, now: Instant, caller: Caller, Quota { per_sec, burst }: Quota) -> bool {
        self.burst.set_rate(now, per_sec, burst);
        self.bucket.set_rate(now, per_sec, (per_sec * DEPTH_S).max(LEAST_DEPTH));
        let counters = self.counters(caller.prefix);
        let [first, second] = counters.map(|it| self.prefixes[it].read(now));
        let recent = first.min(second);
        let weight = recent / (recent + HALF_HEAVY.min(per_sec / 4.0));
        // Anyone can become known, so that counts for less the heavier the prefix is.
        let newness = if caller.is_known { weight } else { 1.0 };
        let cost = newness.max(KNOWN_COST) as f32;
        if !self.burst.has(now, 1, 0.0) {
            if !self.bucket.has(now, 1, LEFT_BY_NEWCOMERS * newness + LEFT_BY_HEAVIEST * weight) {
                return false;
            }
            self.bucket.take(cost);
        }
        self.burst.take(cost);
        self.burst.limit_debt();
        counters.into_iter().for_each(|it| self.prefixes[it].add(now, 1));
        true
    }
}
