//! The distribution from which a group's link rates are drawn.

use swarmcast_proto::Rate;

/// Percentiles joined on a log scale. A range `[low, high]` gives only the 0th and the 100th.
#[derive(Clone, Debug, PartialEq)]
pub struct Rates {
    /// Quantiles from 0 to 1, rising, each with its rate. Never empty.
    pub(super) points: Vec<(f64, Rate)>,
    /// It was written as a table. A viewer has the same percentile in its group's two tables.
    pub is_table: bool,
}

impl Rates {
    /// The log-uniform distribution.
    pub fn between(low: Rate, high: Rate) -> Self {
        Self { points: vec![(0.0, low), (1.0, high)], is_table: false }
    }

    /// The rate at `quantile`, from 0 to 1. Beyond the outermost percentiles it is theirs.
    pub fn at(&self, quantile: f64) -> Rate {
        let above = self.points.partition_point(|&(known, _)| known <= quantile);
        let (from, low) = self.points[above.saturating_sub(1)];
        match self.points.get(above) {
            Some(&(to, high)) if above > 0 => {
                low.scaled(high.ratio(low).powf((quantile - from) / (to - from)))
            }
            _ => low,
        }
    }
}
