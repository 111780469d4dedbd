//! Finds out that a relay's uplink is slower than its owner said.
//!
//! A viewer's [`BandwidthEstimator`](super::estimator::BandwidthEstimator) estimate would do harm here. It takes three
//! children's word for a queue, and climbs back only as far as it is used; and bursts at several
//! times the link's rate overflow the queue without leaving one. So all the children vote instead.

use std::collections::BTreeSet;

use super::votes::Voter;
use crate::wire::Feedback;
use crate::{Instant, Rate, TimeDelta};

/// Each prefix has one vote in this time, however often it reports.
const PERIOD: TimeDelta = TimeDelta::millis(500);
/// Fewer children than this may share a bad path, or a bad intention.
const QUORUM: usize = 16;
/// Loss below this is the network's usual.
const USUAL_LOSS: f64 = 0.08;
/// Above this it is not.
const BAD_LOSS: f64 = 0.15;
/// Newcomers catching up can fill their own downlinks for a moment, so one bad period is not enough.
const BAD_PERIODS: u8 = 2;
/// A deep queue grows long before it spills, so a wait this long...
const LONG_QUEUE: TimeDelta = TimeDelta::millis(80);
/// ...counts as this much loss.
const LONG_QUEUE_LOSS: f64 = 0.25;
/// While loss is usual, the limit rises by this much in a period...
const RECOVERY: f64 = 1.03;
/// ...if this share of it is in use.
const IN_USE: f64 = 0.7;
/// The limit stays above this share of what was promised, in case the loss is not of our making.
const FLOOR: f64 = 0.05;

pub(crate) struct RelayRateController {
    promised: Rate,
    limit: Rate,
    began: Instant,
    sent_before: u64,
    voters: BTreeSet<Voter>,
    /// The sum of the shares that they lost.
    lost: f64,
    /// Bad periods in a row since the last cut.
    bad: u8,
}

impl RelayRateController {
    pub fn new(promised: Rate, now: Instant) -> Self {
        let voters = BTreeSet::new();
        Self { promised, limit: promised, began: now, sent_before: 0, voters, lost: 0.0, bad: 0 }
    }

    /// The owner has changed its word, so what was found out about the last one is forgotten.
    pub fn set_promised(&mut self, promised: Rate) {
        (self.promised, self.limit) = (promised, promised);
    }

    pub fn on_feedback(
        &mut self,
        voter: Voter,
        Feedback { received, lost, queuing_delay, .. }: Feedback,
    ) {
        if received > 0 && self.voters.insert(voter) {
            let queued = TimeDelta::millis(4) * i64::from(queuing_delay) > LONG_QUEUE;
            let lost = f64::from(lost) / (f64::from(received) + f64::from(lost));
            self.lost += if queued { lost.max(LONG_QUEUE_LOSS) } else { lost };
        }
    }

    /// The most to send, given the node's `sent` bytes so far.
    pub fn limit(&mut self, now: Instant, sent: u64) -> Rate {
        if now - self.began >= PERIOD {
            let voters = std::mem::take(&mut self.voters).len();
            let loss = std::mem::take(&mut self.lost) / voters.max(1) as f64;
            let used = Rate::of(sent - self.sent_before, now - self.began).ratio(self.limit);
            self.bad = if voters >= QUORUM && loss > BAD_LOSS { self.bad + 1 } else { 0 };
            let factor = if self.bad == BAD_PERIODS {
                self.bad = 0;
                // Waves come in bursts at the limit, so the link's rate lies between that and the mean.
                used.min(1.0).sqrt() * (1.0 - loss)
            } else if loss < USUAL_LOSS && used > IN_USE {
                RECOVERY
            } else {
                1.0
            };
            self.limit =
                self.limit.scaled(factor).clamp(self.promised.scaled(FLOOR), self.promised);
            (self.began, self.sent_before) = (now, sent);
        }
        self.limit
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::ConnectionId;

    const PROMISED: Rate = Rate::kbps(1_000_000);

    /// The limit after a period for each of `votes`, a loss in 20 and a queue, at 200 Mbit/s.
    fn limit_after(conns: impl Iterator<Item = u16> + Clone, votes: &[(u8, u8)]) -> Rate {
        let (mut relay_rate, mut limit) =
            (RelayRateController::new(PROMISED, Instant::ZERO), PROMISED);
        for (&(lost, queuing_delay), periods) in votes.iter().zip(1..) {
            let feedback =
                Feedback { received: 20 - lost, lost, queuing_delay, ..Feedback::default() };
            conns.clone().for_each(|conn| {
                relay_rate.on_feedback(Voter::Child(ConnectionId(conn)), feedback)
            });
            let sent = Rate::kbps(200_000).bytes_in(PERIOD * periods);
            limit = relay_rate.limit(Instant::ZERO + PERIOD * periods, sent);
        }
        limit
    }

    #[test]
    fn lasting_loss_or_queues_at_many_children_bring_the_limit_down() {
        for vote in [(5, 0), (1, 50)] {
            let kbps = limit_after(0..40, &[vote; 2]).as_kbps();
            assert!((200_000..400_000).contains(&kbps), "{kbps}");
        }
    }

    #[test]
    fn usual_loss_does_not_and_nor_does_a_bad_moment_or_a_few_children_however_loud() {
        assert_eq!(limit_after(0..40, &[(1, 5); 4]), PROMISED);
        assert_eq!(limit_after(0..40, &[(5, 0), (1, 0), (5, 0)]), PROMISED);
        assert_eq!(limit_after((0..1_000).map(|report| report % 10), &[(19, 255); 4]), PROMISED);
    }

    #[test]
    fn a_limit_that_is_in_use_rises_again_once_the_loss_has_passed() {
        let after = |calm| limit_after(0..40, &[vec![(5, 0); 4], vec![(1, 0); calm]].concat());
        assert!(after(10) > after(0).scaled(1.25));
    }
}
