//! Which visitors are given the page, and when the others are to come back.
//!
//! Downloads share the cap equally, so if too many begin, none finishes. A visit is therefore
//! admitted whole, at its first request, and its other files are never refused.

use std::hash::BuildHasher;

use swarmcast_proto::{Instant, TimeDelta};

use super::fair_limit::{Caller, FairLimit, Quota};
use crate::egress::{CounterHasher, Downloads};

/// Files get this share of what downloads may use. The rest is for headers, and lets a backlog drain.
const PAYLOAD_SHARE: f64 = 0.88;
/// A group that arrives together is served together, if that takes no longer than this...
const BURST_S: f64 = 10.0;
/// ...and it is no larger than this. In a long rush, whoever comes later waits behind it.
const LARGEST_BURST: f64 = 256.0;
/// Nobody is refused while downloads use less than this share of what they may. Otherwise callers
/// who asked for the page and never for its files could keep others out at no cost.
const BUSY_SHARE: f64 = 0.25;
/// Those who come back are spread over this share of the rate, since new visitors go on arriving.
const RETURNING_SHARE: f64 = 0.5;
const SHORTEST_WAIT: TimeDelta = TimeDelta::secs(1);
const LONGEST_WAIT: TimeDelta = TimeDelta::secs(30);

pub(super) struct Visits {
    limit: FairLimit,
    /// When there will have been room for all who have been told to come back.
    booked_until: Instant,
    random: CounterHasher,
}

impl Default for Visits {
    fn default() -> Self {
        let (limit, random) = Default::default();
        Self { limit, booked_until: Instant::LONG_AGO, random }
    }
}

impl Visits {
    /// Counts a visit that will download so many `bytes`, or says after how long to come back.
    pub fn admit(
        &mut self,
        now: Instant,
        caller: Caller,
        bytes: usize,
        Downloads { used, allowed }: Downloads,
    ) -> Result<(), TimeDelta> {
        let per_sec = PAYLOAD_SHARE * allowed.as_bytes_per_sec().max(1) as f64 / bytes as f64;
        let burst = (per_sec * BURST_S).clamp(1.0, LARGEST_BURST);
        if self.limit.admit(now, caller, Quota { per_sec, burst })
            || used < allowed.scaled(BUSY_SHARE)
        {
            return Ok(());
        }
        let turn = TimeDelta::from_secs_f64(1.0 / (per_sec * RETURNING_SHARE));
        self.booked_until = (self.booked_until.max(now) + turn).min(now + LONGEST_WAIT);
        let jitter = 0.5 + self.random.hash_one(now.as_micros()) as f64 / u64::MAX as f64;
        Err(SHORTEST_WAIT + (self.booked_until - now).scaled(jitter))
    }
}
