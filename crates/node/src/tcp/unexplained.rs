//! The segments that the host has sent and nobody has paid for. See journal 1171.
//!
//! The kernel counts every TCP segment that leaves. What we wrote, or found by measuring, is taken
//! off that count. The rest is an upper bound on what all connections together still owe, so it
//! says how soon they must be measured. Other programs' traffic only makes that sooner.

use swarmcast_proto::{Rate, TimeDelta};

use super::meter::ConnectionMeter;
use super::units::HEADER_BYTES;

/// Under a smaller cap, the next two shrink in proportion.
const LARGE_CAP: Rate = Rate::kbps(1_000_000);
/// The share of a second's cap that may be unpaid before every connection is measured: least and most.
const UNPAID_SHARE: (f64, f64) = (0.001, 0.01);
/// How long a connection that has been used may wait to be measured.
const PATIENCE: TimeDelta = TimeDelta::millis(500);
/// Room in the window is freed only by measuring, so a full one takes this share off that wait.
const HASTE_WHEN_FULL: f64 = 0.9;

#[derive(Default)]
pub(super) struct Unexplained {
    segments: usize,
    /// The host's count at the last tick.
    last_count: Option<usize>,
}

impl Unexplained {
    /// Takes in the host's `count` of segments, if it has one, and the share of the window that is in use.
    pub fn steer<'a>(
        &mut self,
        count: Option<usize>,
        cap: Rate,
        fullness: f64,
        meters: impl Iterator<Item = &'a ConnectionMeter> + Clone,
    ) {
        let scale = cap.ratio(LARGE_CAP).min(1.0);
        let unpaid = cap.scaled((UNPAID_SHARE.1 * scale).max(UNPAID_SHARE.0));
        let most = (unpaid.as_bytes_per_sec() as usize / HEADER_BYTES).max(1);
        let explained = meters.clone().map(ConnectionMeter::take_explained).sum();
        self.segments = match count.zip(std::mem::replace(&mut self.last_count, count)) {
            Some((count, last)) => {
                self.segments.saturating_add(count.wrapping_sub(last)).saturating_sub(explained)
            }
            None => most,
        };
        let haste =
            (self.segments as f64 / most as f64).clamp(fullness.min(1.0) * HASTE_WHEN_FULL, 1.0);
        meters.clone().for_each(|it| it.set_patience(PATIENCE.scaled(scale * (1.0 - haste))));
        if self.segments >= most {
            self.segments = 0;
            meters.for_each(ConnectionMeter::begin_sweep);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// At this cap, 173 segments may be unpaid.
    const CAP: Rate = Rate::kbps(100_000);

    /// How many sweeps follow ticks in which so many segments left, so many of them were paid for,
    /// and so many were found that had left before the latest sweep.
    fn sweeps(ticks: &[(usize, usize, usize)]) -> u64 {
        let (mut unexplained, meter) = (Unexplained::default(), ConnectionMeter::default());
        let mut count = 1;
        unexplained.steer(Some(count), CAP, 0.0, [&meter].into_iter());
        for &(sent, paid, old) in ticks {
            count += sent;
            meter.explain(paid, meter.sweeps());
            meter.explain(old, meter.sweeps() - 1);
            unexplained.steer(Some(count), CAP, 0.0, [&meter].into_iter());
        }
        meter.sweeps() - 1
    }

    #[test]
    fn what_is_paid_for_causes_no_sweep_and_a_trickle_that_is_not_causes_one_at_last() {
        assert_eq!(sweeps(&[(1_000, 1_000, 0); 200]), 0);
        assert_eq!(sweeps(&[(1_001, 1_000, 0); 200]), 1);
    }

    #[test]
    fn no_earlier_payment_hides_a_flood() {
        assert_eq!(sweeps(&[(0, 5_000, 0), (200, 0, 0)]), 1);
        assert_eq!(sweeps(&[(4_000, 0, 0), (4_000, 0, 4_000)]), 2);
    }
}
