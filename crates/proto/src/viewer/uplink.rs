//! One estimate for the whole uplink, from the delay that children see.
//!
//! Bytes sent over a stretch, divided by that stretch plus the queue that the last of them met, is
//! a rate that the link has really carried. With no queue it is a lower bound; with one, it is the
//! link's rate. Loss alone is never taken for congestion.

use crate::tuning::{OWN_QUEUE, PACE_GAIN, UNMEASURED_UPLINK};
use crate::wire::{Feedback, Stamp};
use crate::{Instant, LinkId, Rate, Span};

/// The bytes sent are noted this often, this many times back.
const MARK: Span = Span::millis(16);
const MARKS: usize = 128;
/// A queue is ours only if this many children see it; one alone may have a slow path.
const WITNESSES: usize = 3;
/// A round of reports lasts at least the first and, if children are few, at most the second.
const ROUND: (Span, Span) = (Span::millis(70), Span::millis(450));
/// The estimate never falls below this.
const FLOOR: Rate = Rate::kbps(40);

/// One packet's wait in the queue.
#[derive(Clone, Copy)]
struct Sample {
    sent: Instant,
    queue: Span,
}

#[derive(Default)]
struct Round {
    began: Instant,
    witnesses: Vec<LinkId>,
    shortest: Option<Sample>,
    received: u32,
    lost: u32,
}

pub(super) struct Uplink {
    estimate: Rate,
    /// What the probe found.
    probed: Rate,
    /// The last round's sample, if it met a queue of ours.
    congested: Option<Sample>,
    round: Round,
    /// The low bits of the bytes sent by each mark, and the latest mark.
    sent_by: [u32; MARKS],
    mark: i64,
}

fn mark_at(time: Instant) -> i64 {
    time.as_micros().div_euclid(MARK.as_micros())
}

impl Uplink {
    pub fn new(now: Instant) -> Self {
        Self {
            estimate: UNMEASURED_UPLINK,
            probed: UNMEASURED_UPLINK,
            congested: None,
            round: Round { began: now, ..Round::default() },
            sent_by: [0; MARKS],
            mark: mark_at(now),
        }
    }

    pub fn estimate(&self) -> Rate {
        self.estimate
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

    /// With no child there is nothing to learn from, so a low estimate is slowly forgotten.
    pub fn idle(&mut self) {
        self.congested = None;
        self.estimate = self.estimate.max(self.estimate.scaled(1.02).min(self.probed));
    }

    /// One cut can leave a relay counted far below its link, at a cost to hundreds of viewers. While
    /// there is no queue, it drifts back towards what its owner said.
    pub fn drift_up(&mut self) {
        if self.congested.is_none() {
            self.estimate = self.estimate.max(self.estimate.scaled(1.001).min(self.probed));
        }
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
        let start = |millis| Sample { sent: sample.sent - Span::millis(millis), queue: Span::ZERO };
        stretches
            .into_iter()
            .map(|millis| self.carried(start(millis), sample))
            .fold(Rate::ZERO, Rate::max)
    }

    pub fn on_feedback(&mut self, now: Instant, link: LinkId, feedback: Feedback, children: usize) {
        let sample = Sample {
            sent: now - Stamp::at(now).since(feedback.stamp),
            queue: Span::millis(4) * i64::from(feedback.excess),
        };
        if feedback.received == 0
            || sample.sent > now
            || now - sample.sent > MARK * (MARKS as i64 * 3 / 4)
        {
            return;
        }
        let round = &mut self.round;
        round.received += u32::from(feedback.received);
        round.lost += u32::from(feedback.lost);
        if round.shortest.is_none_or(|shortest| sample.queue < shortest.queue) {
            round.shortest = Some(sample);
        }
        if round.witnesses.len() < WITNESSES && !round.witnesses.contains(&link) {
            round.witnesses.push(link);
        }
        let enough = round.witnesses.len() >= WITNESSES.min(children);
        if now - round.began >= if enough { ROUND.0 } else { ROUND.1 } {
            let delivered = f64::from(round.received) / f64::from(round.received + round.lost);
            let shortest = round.shortest.take().unwrap_or(sample);
            round.witnesses.clear();
            (round.began, round.received, round.lost) = (now, 0, 0);
            self.conclude(shortest, delivered);
        }
    }

    fn conclude(&mut self, sample: Sample, delivered: f64) {
        // On a slow link even a lone packet takes a while.
        if sample.queue <= OWN_QUEUE + self.estimate.time_for(1280) {
            self.congested = None;
            self.estimate = self.estimate.max(self.carried_before(sample, [144, 256, 400]));
            return;
        }
        let carried = match self.congested {
            Some(earlier) if sample.sent - earlier.sent < Span::millis(60) => return,
            Some(earlier) => self.carried(earlier, sample),
            None => self.carried_before(sample, [64, 144, 256]),
        };
        // Once the queue is ours, loss far above the usual is that queue overflowing.
        let carried = carried.scaled((delivered / 0.8).min(1.0));
        let halfway = Rate::bytes_per_sec(
            (carried.as_bytes_per_sec() + self.estimate.as_bytes_per_sec()) / 2,
        );
        self.estimate = carried
            .clamp(self.estimate.scaled(0.6), halfway.max(self.estimate.scaled(0.6)))
            .max(FLOOR);
        self.congested = Some(sample);
    }
}
