//! How fast the CDN is for this viewer. It sets how long the swarm can be waited for, and it is what the player is
//! told a hit took, so that it chooses the quality that it would have anyway. See journal 205.

use swarmcast_proto::{Instant, TimeDelta};

/// A download of this many seconds of video outweighs all before it by two to one.
const MEMORY_S: f64 = 4.0;
/// In bit/s, until the player or a download says otherwise.
const FIRST_RATE: f64 = 1e6;

/// How long a download took.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Timing {
    /// From the request to the first byte.
    pub latency: TimeDelta,
    /// From the first byte to the last.
    pub transfer: TimeDelta,
}

pub(crate) struct CdnMeter {
    /// In bit/s.
    rate: f64,
    latency: TimeDelta,
    pub measured_at: Option<Instant>,
}

/// How long `bytes` take at `rate` bit/s.
pub(crate) fn transfer_time(bytes: usize, rate: f64) -> TimeDelta {
    TimeDelta::from_secs_f64(8.0 * bytes as f64 / rate)
}

impl Default for CdnMeter {
    fn default() -> Self {
        Self { rate: FIRST_RATE, latency: TimeDelta::ZERO, measured_at: None }
    }
}

impl CdnMeter {
    /// Until we have seen a download, the player's own estimates stand in.
    pub fn assume(&mut self, rate: f64, latency: TimeDelta) {
        if self.measured_at.is_none() && rate >= 1.0 && rate.is_finite() {
            (self.rate, self.latency) = (rate, latency);
        }
    }

    /// Takes a download of `bytes`, which play for `duration`, during which the swarm brought `swarm_bytes`.
    /// Returns the rate that the download would have had without the swarm.
    pub fn sample(
        &mut self,
        now: Instant,
        timing: Timing,
        (bytes, duration): (usize, TimeDelta),
        swarm_bytes: u64,
    ) -> f64 {
        let seconds = timing.transfer.max(TimeDelta::millis(1)).as_secs_f64();
        let rate_of = |count: u64| 8.0 * count.max(1) as f64 / seconds;
        // The swarm may have taken its share from this download, or the limit may lie elsewhere.
        // Either is possible, so the estimate moves only as far as it must.
        let rate = self.rate.max(rate_of(bytes as u64)).min(rate_of(bytes as u64 + swarm_bytes));
        let weight = match self.measured_at.replace(now) {
            Some(_) => 1.0 - 3f64.powf(-duration.as_secs_f64() / MEMORY_S),
            None => 1.0,
        };
        self.rate = 1.0 / (weight / rate + (1.0 - weight) / self.rate);
        self.latency += (timing.latency - self.latency).scaled(weight);
        rate
    }

    /// What a download of `bytes` would take.
    pub fn timing_of(&self, bytes: usize) -> Timing {
        Timing { latency: self.latency, transfer: transfer_time(bytes, self.rate) }
    }
}
