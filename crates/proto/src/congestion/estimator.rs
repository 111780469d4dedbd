//! One estimate for the whole uplink, from the delay that children see.
//!
//! Bytes sent over a stretch, divided by that stretch plus the queue that the last of them met, is
//! a rate that the link has really carried. With no queue it is a lower bound; with one, it is the
//! link's rate. Loss counts only when it is far above the usual: children that arrive while
//! the queue is full take that for the path's own delay, and then loss is the only sign left.

use super::spurious::SpuriousCongestionUndo;
use super::votes::{LossVotes, Voter};
use crate::tuning::{OWN_QUEUE, PACE_GAIN, UNMEASURED_UPLINK};
use crate::wire::{Feedback, Timestamp};
use crate::{Instant, Rate, TimeDelta};

/// The bytes sent are noted this often, this many times back.
const MARK: TimeDelta = TimeDelta::millis(16);
const MARKS: usize = 128;
/// A queue is ours only if this many children see it, and over a third of them all. Fewer may have
/// slow paths, or be lying.
const QUORUM: usize = 3;
/// A burst fills several of a browser's windows at once, and each is a queue of its own.
const TAB_QUORUM: usize = 5;
/// A round of reports lasts at least this long...
const SHORTEST_ROUND: TimeDelta = TimeDelta::millis(70);
/// ...and, if children are few, this long.
const LONGEST_ROUND: TimeDelta = TimeDelta::millis(450);
/// The estimate never falls below this.
const FLOOR: Rate = Rate::kbps(40);

/// Loss is judged over this many packets...
const LOSS_PACKETS: u32 = 150;
/// ...or failing that this long.
const LOSS_PERIOD: TimeDelta = TimeDelta::secs(3);
/// This much more than the usual loss is a queue overflowing.
const OVERFLOW: f64 = 0.15;

/// One packet's wait in the queue.
#[derive(Clone, Copy)]
struct Sample {
    sent: Instant,
    queue: TimeDelta,
}

struct Round {
    tally: LossVotes,
    shortest: Option<Sample>,
}

pub(crate) struct BandwidthEstimator {
    estimate: Rate,
    witnesses: usize,
    /// What the probe found.
    probed: Rate,
    /// The last round's sample, if it met a queue of ours.
    congested: Option<Sample>,
    undo: SpuriousCongestionUndo,
    round: Round,
    losses: LossVotes,
    /// The share of packets that get through when no queue overflows.
    usually_delivered: f64,
    /// The last sample's share, over that.
    last_delivered: f64,

    /// The low bits of the bytes sent by each mark, and the latest mark.
    sent_by: [u32; MARKS],
    mark: i64,
}

fn mark_at(time: Instant) -> i64 {
    time.as_micros().div_euclid(MARK.as_micros())
}

impl BandwidthEstimator {
    pub fn new(now: Instant) -> Self {
        Self {
            estimate: UNMEASURED_UPLINK,
            witnesses: QUORUM,
            probed: UNMEASURED_UPLINK,
            congested: None,
            undo: SpuriousCongestionUndo::new(now),
            round: Round { tally: LossVotes::new(now), shortest: None },
            losses: LossVotes::new(now),
            usually_delivered: 1.0,
            last_delivered: 1.0,
            sent_by: [0; MARKS],
            mark: mark_at(now),
        }
    }

    pub fn enter_tab(&mut self) {
        self.witnesses = TAB_QUORUM;
    }

    pub fn estimate(&self) -> Rate {
        self.estimate
    }

    pub fn probed(&self) -> Rate {
        self.probed
    }

    /// Whether the estimate has fallen further than other traffic usually takes it.
    pub fn has_collapsed(&self) -> bool {
        self.estimate < self.probed.scaled(0.45)
    }

    /// How fast to send: above the estimate to find more room, below it to drain a queue.
    pub fn pace(&self) -> Rate {
        self.estimate.scaled(match self.congested {
            Some(sample) => (1.0 - sample.queue.as_secs_f64() / 0.6).clamp(0.5, 0.92),
            None => PACE_GAIN,
        })
    }

    pub fn on_probed(&mut self, rate: Rate) {
        (self.estimate, self.probed) = (rate, rate);
    }

    pub fn expect_loss(&mut self, loss: f32) {
        self.usually_delivered = f64::from(1.0 - loss);
    }

    /// With no child there is nothing to learn from, so a low estimate is slowly forgotten.
    pub fn idle(&mut self) {
        self.congested = None;
        self.estimate = self.estimate.max(self.estimate.scaled(1.02).min(self.probed));
    }

    /// Notes the node's `sent` bytes. Call it before sending more.
    #[inline]
    pub fn note(&mut self, now: Instant, sent: u64) {
        let mark = mark_at(now);
        for passed in (self.mark + 1).max(mark - MARKS as i64)..=mark {
            self.sent_by[passed as usize % MARKS] = sent as u32;
        }
        self.mark = mark;
    }

    /// The rate at which the link carried what was sent between two samples.
    fn carried(&self, from: Sample, to: Sample) -> Rate {
        let (first, last) =
            (mark_at(from.sent + MARK / 2), mark_at(to.sent + MARK / 2).min(self.mark));
        if first >= last || self.mark - first >= MARKS as i64 {
            return Rate::ZERO;
        }
        let bytes =
            self.sent_by[last as usize % MARKS].wrapping_sub(self.sent_by[first as usize % MARKS]);
        let sending = MARK * (last - first);
        Rate::of(bytes.into(), (sending + to.queue - from.queue).max(sending / 2))
    }

    /// The best rate over stretches of these lengths, in ms, that end with `sample`.
    fn carried_before(&self, sample: Sample, stretches: [i64; 3]) -> Rate {
        let start = |millis| Sample {
            sent: sample.sent - TimeDelta::millis(millis),
            queue: TimeDelta::ZERO,
        };
        stretches
            .into_iter()
            .map(|millis| self.carried(start(millis), sample))
            .fold(Rate::ZERO, Rate::max)
    }

    pub fn on_feedback(&mut self, now: Instant, voter: Voter, feedback: Feedback, children: usize) {
        let sample = Sample {
            sent: now - Timestamp::at(now).since(feedback.stamp),
            queue: TimeDelta::millis(4) * i64::from(feedback.queuing_delay),
        };
        if feedback.received == 0
            || sample.sent > now
            || now - sample.sent > MARK * (MARKS as i64 * 3 / 4)
        {
            return;
        }
        let liars = children / 3;
        self.losses.add(voter, feedback);
        self.judge_losses(now, sample, liars);
        let round = &mut self.round;
        round.tally.add(voter, feedback);
        if round.shortest.is_none_or(|shortest| sample.queue < shortest.queue) {
            round.shortest = Some(sample);
        }
        let enough = round.tally.voters() >= self.witnesses.min(children).max(liars + 1);
        if now - round.tally.began >= if enough { SHORTEST_ROUND } else { LONGEST_ROUND } {
            let delivered = round.tally.take(now, liars) / self.usually_delivered;
            let shortest = round.shortest.take().unwrap_or(sample);
            self.conclude(shortest, delivered);
        }
    }

    fn judge_losses(&mut self, now: Instant, sample: Sample, liars: usize) {
        let packets = self.losses.packets();
        if (packets < LOSS_PACKETS || self.losses.voters() <= liars)
            && (packets < LOSS_PACKETS / 5 || now - self.losses.began < LOSS_PERIOD)
        {
            return;
        }
        let delivered = self.losses.take(now, liars) / self.usually_delivered;
        // One bad sample may be a burst of ordinary loss.
        let before = std::mem::replace(&mut self.last_delivered, delivered);
        if delivered.max(before) < 1.0 - OVERFLOW || delivered < 1.0 - 2.5 * OVERFLOW {
            let carried = self.carried_before(sample, [256, 512, 1_024]).scaled(delivered);
            self.estimate = self
                .estimate
                .min(carried.max(self.estimate.scaled(delivered.min(0.9).powi(2))))
                .max(FLOOR);
        }
    }

    fn conclude(&mut self, sample: Sample, delivered: f64) {
        if let Some(earlier) = self.congested.filter(|earlier| earlier.queue > sample.queue) {
            let drained = self.carried(earlier, sample).scaled(delivered.min(1.0));
            self.estimate = self.estimate.max(self.undo.restored(sample.sent, drained));
        }
        // On a slow link even a lone packet takes a while.
        if sample.queue <= OWN_QUEUE + self.estimate.time_for(1280) {
            self.congested = None;
            self.estimate = self
                .estimate
                .max(self.carried_before(sample, [144, 256, 400]).scaled(delivered.min(1.0)));
            return;
        }
        let carried = match self.congested {
            Some(earlier) if sample.sent - earlier.sent < TimeDelta::millis(60) => return,
            Some(earlier) => self.carried(earlier, sample),
            None => self.carried_before(sample, [64, 144, 256]),
        };
        // Once the queue is ours, loss far above the usual is that queue overflowing.
        let carried = carried.scaled((delivered / (1.0 - OVERFLOW)).min(1.0));
        let halfway = Rate::bytes_per_sec(
            (carried.as_bytes_per_sec() + self.estimate.as_bytes_per_sec()) / 2,
        );
        let least = self.estimate.scaled(0.6);
        let estimate = carried.clamp(least, halfway.max(least)).max(FLOOR);
        self.undo.on_cut(sample.sent, self.estimate, estimate);
        self.estimate = estimate;
        self.congested = Some(sample);
    }
}
