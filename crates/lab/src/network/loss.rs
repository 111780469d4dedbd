//! Packets that vanish on the way, singly or in runs.

use super::Rng;

/// A sender's losses: a two-state chain that loses every packet in one state and none in the other.
#[derive(Clone, Debug)]
pub struct Loss {
    /// The chance of a loss after a packet that got through, and after one that did not.
    chance_after: [f64; 2],
    lost_last: bool,
}

impl Loss {
    /// Loses `share` of all packets, in runs of `mean_run` on average, or independently if that is 1.
    pub fn new(share: f64, mean_run: f64) -> Self {
        // Independent losses already make runs of this length, and no chain makes do with less
        // without spacing its losses out.
        let mean_run = mean_run.max(1.0 / (1.0 - share));
        let starts = if share < 1.0 { share / (mean_run * (1.0 - share)) } else { 1.0 };
        Self { chance_after: [starts, 1.0 - 1.0 / mean_run], lost_last: false }
    }

    /// Whether the next packet is lost.
    #[inline]
    pub fn strikes(&mut self, rng: &mut Rng) -> bool {
        self.lost_last = rng.chance(self.chance_after[usize::from(self.lost_last)]);
        self.lost_last
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::network::RngStream;

    #[test]
    fn bursts_change_the_length_of_runs_but_not_the_share_lost() {
        for (mean_run, expected_run) in [(1.0, 1.0 / 0.95), (4.0, 4.0)] {
            let (mut loss, mut rng) = (Loss::new(0.05, mean_run), Rng::new(1, RngStream::Path, 0));
            let fates: Vec<_> = (0..1_000_000).map(|_| loss.strikes(&mut rng)).collect();
            let lost = fates.iter().filter(|lost| **lost).count() as f64;
            let runs = fates.windows(2).filter(|pair| !pair[0] && pair[1]).count() as f64;
            assert!((lost / 1e6 - 0.05).abs() < 0.002, "{lost}");
            assert!((lost / runs / expected_run - 1.0).abs() < 0.03, "{runs}");
        }
    }
}
