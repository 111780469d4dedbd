//! The rest of the household's use of an uplink.

use swarmcast_proto::Instant;

use super::Rng;

const MEAN_GAP_S: f64 = 10.0;

/// The share of an uplink that other traffic takes, redrawn at random moments. Its course depends
/// on the seed alone, not on when or how often it is asked.
#[derive(Clone, Debug)]
pub struct CrossTraffic {
    next_change: Instant,
    share: f64,
    most: f64,
    rng: Rng,
}

impl CrossTraffic {
    /// Traffic that takes up to the share `most`.
    pub fn new(most: f64, rng: Rng) -> Self {
        let next_change = if most > 0.0 { Instant::ZERO } else { Instant::NEVER };
        Self { next_change, share: 0.0, most, rng }
    }

    /// Makes the next change to the share, if one is due by `now`, and says when it fell.
    #[inline]
    pub fn pop_change(&mut self, now: Instant) -> Option<Instant> {
        let at = self.next_change;
        (at <= now).then(|| {
            self.share = self.most * self.rng.unit();
            self.next_change += self.rng.wait(MEAN_GAP_S);
            at
        })
    }

    /// The share that it takes at present.
    pub fn share(&self) -> f64 {
        self.share
    }
}

#[cfg(test)]
mod tests {
    use swarmcast_proto::TimeDelta;

    use super::*;
    use crate::network::RngStream;

    #[test]
    fn takes_half_its_limit_on_average_and_changes_every_ten_seconds() {
        let mut traffic = CrossTraffic::new(0.5, Rng::new(1, RngStream::CrossTraffic, 0));
        let (mut changes, mut total) = (0, 0.0);
        for tenth in 0..1_000_000 {
            let now = Instant::ZERO + TimeDelta::millis(100 * tenth);
            changes += std::iter::from_fn(|| traffic.pop_change(now)).count();
            total += traffic.share();
        }
        assert!((9_600..10_300).contains(&changes), "{changes}");
        assert!((total / 1e6 - 0.25).abs() < 0.01, "{total}");
    }
}
