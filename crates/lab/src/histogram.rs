//! Counts of durations, which add up to the same whatever the order.

use serde::{Deserialize, Serialize};
use swarmcast_proto::TimeDelta;

/// Longer durations share the last bin, and read as the longest seen.
const MAX_BINS: usize = 1 << 16;

/// Durations in bins of `BIN_US` microseconds. Quantiles err long, by less than a bin.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Histogram<const BIN_US: u64 = 1_000> {
    bins: Vec<u64>,
    longest_us: u64,
    infinite: u64,
}

impl<const BIN_US: u64> Histogram<BIN_US> {
    /// Counts one duration.
    #[inline]
    pub fn record(&mut self, span: TimeDelta) {
        let micros = span.as_micros().max(0) as u64;
        let bin = (micros.div_ceil(BIN_US) as usize).min(MAX_BINS);
        if bin >= self.bins.len() {
            self.bins.resize(bin + 1, 0);
        }
        self.bins[bin] += 1;
        self.longest_us = self.longest_us.max(micros);
    }

    /// Counts waits that never ended.
    pub fn record_infinite(&mut self, count: u64) {
        self.infinite += count;
    }

    /// Adds everything that `other` counted.
    pub fn merge(&mut self, other: &Self) {
        self.bins.resize(self.bins.len().max(other.bins.len()), 0);
        self.bins.iter_mut().zip(&other.bins).for_each(|(bin, more)| *bin += more);
        self.longest_us = self.longest_us.max(other.longest_us);
        self.infinite += other.infinite;
    }

    /// How many durations were counted.
    pub fn count(&self) -> u64 {
        self.bins.iter().sum::<u64>() + self.infinite
    }

    /// The least duration that `per_mille` thousandths do not exceed; `None` if infinite or empty.
    pub fn quantile(&self, per_mille: u64) -> Option<TimeDelta> {
        let rank = (self.count() * per_mille).div_ceil(1_000).max(1);
        let mut seen = 0;
        let bin = self.bins.iter().position(|count| {
            seen += count;
            seen >= rank
        })?;
        let top = if bin == MAX_BINS { u64::MAX } else { bin as u64 * BIN_US };
        Some(TimeDelta::micros(top.min(self.longest_us) as i64))
    }
}
