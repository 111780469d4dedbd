//! How the audience is doing, from the samples that viewers' tracker messages carry. It keeps nothing
//! about any one viewer, so it is the same size for ten of them as for a million.

use crate::tuning::TICK;
use crate::wire::{QoeReport, RequestHeader};
use crate::{Rate, TimeDelta};

/// What is left of a sample's weight after one tick. It makes the figures three-second averages.
const FADE: f32 = 0.967;
/// More generations than any stream has in a second. No sample counts for more.
const MOST_GENERATIONS_PER_SEC: f32 = 50.0;
/// With less weight than this, the samples are too old to speak for the present.
const LEAST_WEIGHT: f32 = 1.0;

/// The origin's estimate of its swarm.
#[derive(Clone, Copy, Debug, Default, PartialEq, serde::Serialize, serde::Deserialize)]
pub struct SwarmStats {
    /// Viewers in the swarm or on a lease, each counted in the rendition that it plays.
    pub watching: usize,
    /// Viewers that are waiting to be admitted, and have no lease to play from meanwhile.
    pub queued: f64,
    /// The share of generations that were played, not skipped. `None` if nobody has said.
    pub on_time: Option<f64>,
    /// How far behind the origin half of the audience is.
    pub delay_p50: Option<TimeDelta>,
    /// How far behind 99 in a hundred are.
    pub delay_p99: Option<TimeDelta>,
    /// What the origin, relays and viewers can send in all.
    pub supply: Rate,
    /// What it takes to send the stream to those watching, with headers and losses.
    pub demand: Rate,
    /// What it takes for each one of them.
    pub demand_each: Rate,
    /// The share of the supply that the demand may take before weak uploaders are queued.
    pub queue_load: f64,
    /// The broadcaster's relays.
    pub relays: usize,
    /// Their part of the supply.
    pub relay_supply: Rate,
    /// The part of that which viewers have booked.
    pub relay_load: Rate,
}

impl SwarmStats {
    /// The figures of two renditions' swarms together. Relays carry both. Percentiles do not add,
    /// so the median is the larger swarm's, and the tail the worse.
    pub(crate) fn merge(self, other: Self) -> Self {
        let watching = self.watching + other.watching;
        let weight = other.watching as f64 / watching.max(1) as f64;
        let mean = self.on_time.zip(other.on_time).map(|(a, b)| a + (b - a) * weight);
        Self {
            watching,
            queued: self.queued + other.queued,
            on_time: mean.or(self.on_time).or(other.on_time),
            delay_p50: if weight > 0.5 { other.delay_p50 } else { self.delay_p50 },
            delay_p99: self.delay_p99.max(other.delay_p99),
            supply: self.supply + other.supply,
            demand: self.demand + other.demand,
            demand_each: self.demand_each.scaled(1.0 - weight) + other.demand_each.scaled(weight),
            queue_load: self.queue_load.max(other.queue_load),
            relays: self.relays.max(other.relays),
            relay_load: self.relay_load + other.relay_load,
            relay_supply: self.relay_supply + other.relay_supply,
        }
    }
}

pub(super) struct QoeAggregator {
    /// Generations played, by the delay in the sample.
    played: [f32; 256],
    /// For each of those bins, the sum of the milliseconds that rounding the clocks' errors has added.
    rounded_up: [f32; 256],
    missed: f32,
    /// The waiting told since the last tick, and the queue that it has added up to.
    waited_s: f32,
    queued: f32,
    /// For this much longer the latest samples stand however they have faded, since no more are due.
    stands_for: TimeDelta,
}

impl QoeAggregator {
    pub fn new() -> Self {
        Self {
            played: [0.0; 256],
            rounded_up: [0.0; 256],
            missed: 0.0,
            waited_s: 0.0,
            queued: 0.0,
            stands_for: TimeDelta::ZERO,
        }
    }

    /// A caller has sent a sample, and is to call again after about `interval`.
    pub fn note(
        &mut self,
        &RequestHeader { sample, distance, .. }: &RequestHeader,
        interval: TimeDelta,
    ) {
        let covers_s = 2.0 * interval.as_secs_f64() as f32 + 15.0;
        let (played, missed) = (f32::from(sample.played), f32::from(sample.missed));
        let weight = (covers_s * MOST_GENERATIONS_PER_SEC / (played + missed)).min(1.0);
        // A viewer's clock errs late by the trip of its request for the time: half its distance.
        let unit = QoeReport::DELAY_UNIT_MS;
        let delay_ms = (i64::from(sample.delay) * unit - 2 * i64::from(distance)).max(0);
        let bin = (delay_ms + unit / 2) / unit;
        self.played[bin as usize] += played * weight;
        self.rounded_up[bin as usize] += played * weight * (bin * unit - delay_ms) as f32;
        self.missed += missed * weight;
        self.waited_s += (f32::from(sample.waited_cs) / 100.0).min(covers_s);
    }

    /// The caller of the last sample may not call again for this long.
    pub fn expect_silence(&mut self, silence: TimeDelta) {
        self.stands_for = silence;
    }

    pub fn tick(&mut self) {
        self.stands_for = (self.stands_for - TICK).max(TimeDelta::ZERO);
        let weights = self.played.iter_mut().chain([&mut self.missed, &mut self.queued]);
        let weights = weights.chain(&mut self.rounded_up);
        // Left to fade for ever, they would turn subnormal and slow.
        weights.for_each(|weight| *weight = if weight.abs() < 1e-6 { 0.0 } else { *weight * FADE });
        // Little's law: each second of waiting told in a second is one viewer in the queue.
        self.queued +=
            (1.0 - FADE) * std::mem::take(&mut self.waited_s) / TICK.as_secs_f64() as f32;
    }

    /// The figures that samples give.
    pub fn audience(&self) -> SwarmStats {
        let played: f32 = self.played.iter().sum();
        let due = played + self.missed;
        let least =
            if self.stands_for > TimeDelta::ZERO { f32::MIN_POSITIVE } else { LEAST_WEIGHT };
        let delay = |share: f32| {
            let mut below = 0.0;
            let reaches = |weight: &f32| {
                below += weight;
                below >= share * played
            };
            let bin = self.played.iter().position(reaches).filter(|_| played >= least)?;
            let rounded_up = (self.rounded_up[bin] / self.played[bin]).round() as i64;
            Some(TimeDelta::millis(bin as i64 * QoeReport::DELAY_UNIT_MS - rounded_up))
        };
        SwarmStats {
            queued: self.queued.into(),
            on_time: (due >= least).then(|| f64::from(played / due)),
            delay_p50: delay(0.5),
            delay_p99: delay(0.99),
            ..SwarmStats::default()
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_short_median_delay_is_right_to_a_tenth() {
        // It is 352 ms behind, by a clock that errs 24 ms late, and rounds the sum.
        let sample = QoeReport { played: 10, delay: 8, ..QoeReport::default() };
        let mut all = QoeAggregator::new();
        all.note(&RequestHeader { sample, distance: 12, ..Default::default() }, TimeDelta::secs(2));
        let median = all.audience().delay_p50.unwrap().as_millis();
        assert!((317..=400).contains(&median), "{median}");
        assert!(median <= 387, "it reads {median} ms");
    }
}
