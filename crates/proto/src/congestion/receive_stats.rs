//! The delay and loss of what one parent sends us, for its rate control.

use crate::wire::{Feedback, Status, Timestamp};
use crate::{Instant, TimeDelta};

/// The quickest delay seen is let rise by one tick this often, to follow clock drift.
const DRIFT_PERIOD: TimeDelta = TimeDelta::secs(1);
/// All connections share one measure of jitter, so one parent's wild stamps must not inflate it far.
const MAX_STEP: TimeDelta = TimeDelta::millis(50);

/// Over a shorter time than this, jitter would pass for a growing queue.
const MIN_SPAN: TimeDelta = TimeDelta::millis(50);

/// How much packets' delays vary by chance. It is much the same on all of a viewer's connections.
#[derive(Clone, Copy)]
pub(crate) struct Jitter {
    /// The mean difference between the delays of two packets sent close together.
    step: TimeDelta,
}

impl Jitter {
    pub fn new() -> Self {
        Self { step: TimeDelta::millis(4) }
    }

    /// How long after a packet one sent before it may still arrive.
    pub fn reorder_window(self) -> TimeDelta {
        self.step * 3 + TimeDelta::millis(3)
    }
}

#[derive(Default)]
pub(crate) struct ReceiveStats {
    /// Arrival less sending stamp for the quickest packet, and when that last drifted.
    base: Option<(Timestamp, Instant)>,
    latest: Timestamp,
    queuing_delay: TimeDelta,
    counter: u8,
    received: u8,
    expected: u8,
    surplus: u8,
    /// The runs of missing messages since they were last taken.
    gaps: u8,
    /// Since the delivery ratio was last taken.
    interval: Interval,
}

#[derive(Default)]
struct Interval {
    received: u32,
    expected: u32,
    /// The stamp and queuing delay of the latest message before it.
    start: Option<(Timestamp, TimeDelta)>,
}

impl ReceiveStats {
    /// Notes a message. Returns whether it is the latest sent so far.
    #[inline]
    pub fn note(&mut self, now: Instant, status: &Status, jitter: &mut Jitter) -> bool {
        let delay = Timestamp(Timestamp::at(now).0.wrapping_sub(status.stamp.0));
        let first = self.base.is_none();
        let (base, drifted) = self.base.get_or_insert((delay, now));
        if now - *drifted > DRIFT_PERIOD {
            (*base, *drifted) = (Timestamp(base.0.wrapping_add(1)), now);
        }
        let queuing_delay = delay.since(*base);
        if queuing_delay < TimeDelta::ZERO {
            *base = delay;
        }
        let gap = status.stamp.since(self.latest);
        if !first && gap.as_millis().abs() < 40 {
            let step = TimeDelta::micros((queuing_delay - self.queuing_delay).as_micros().abs())
                .min(jitter.step * 4 + TimeDelta::millis(2))
                .min(MAX_STEP);
            jitter.step += (step - jitter.step) / 64;
        }

        self.received = self.received.saturating_add(1);
        self.interval.received += 1;
        let ahead = status.counter.wrapping_sub(self.counter);
        let latest = first || gap > TimeDelta::ZERO || (gap == TimeDelta::ZERO && ahead < 128);
        if latest {
            self.expected = self.expected.saturating_add(ahead);
            self.gaps = self.gaps.saturating_add((ahead > 1).into());
            self.interval.expected += u32::from(ahead);
            self.interval.start.get_or_insert((status.stamp, TimeDelta::ZERO));
            (self.counter, self.latest, self.queuing_delay) =
                (status.counter, status.stamp, queuing_delay.max(TimeDelta::ZERO));
        }
        latest
    }

    /// The queue that the latest message met.
    pub fn queue(&self, jitter: Jitter) -> TimeDelta {
        (self.queuing_delay - jitter.step).max(TimeDelta::ZERO)
    }

    /// The path's delivery rate over its sending rate since the last call, if anything came. Both
    /// loss and a growing queue lower it.
    pub fn take_delivery_ratio(&mut self) -> Option<f64> {
        let (stamp, queue) = self.interval.start?;
        let sending = self.latest.since(stamp);
        if (TimeDelta::ZERO..MIN_SPAN).contains(&sending) {
            return None;
        }
        let next =
            Interval { start: Some((self.latest, self.queuing_delay)), ..Default::default() };
        let Interval { received, expected, .. } = std::mem::replace(&mut self.interval, next);
        let arriving = (sending + self.queuing_delay - queue).max(MIN_SPAN);
        let share = f64::from(received) / f64::from(expected.max(received).max(1));
        Some(share * sending.max(MIN_SPAN).as_secs_f64() / arriving.as_secs_f64())
    }

    /// The runs in which `lost` messages went missing since the last call: TFRC's loss events.
    pub fn take_loss_events(&mut self, lost: u8) -> u8 {
        std::mem::take(&mut self.gaps).min(lost)
    }

    /// What has been seen since the last call.
    pub fn take_feedback(&mut self, jitter: Jitter) -> Feedback {
        let (received, expected) =
            (std::mem::take(&mut self.received), std::mem::take(&mut self.expected));
        let lost = expected.saturating_sub(received).saturating_sub(self.surplus);
        // More than were expected means that some were overtaken, and were called lost last time.
        self.surplus = self.surplus.saturating_add(received).saturating_sub(expected).min(8);
        let queuing_delay = self.queue(jitter).as_4ms();
        Feedback { stamp: self.latest, queuing_delay, received, lost }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_run_of_losses_is_one_event_and_an_overtaken_message_is_none() {
        let losses = |counters: &[u8]| {
            let (mut stats, mut jitter) = (ReceiveStats::default(), Jitter::new());
            for &counter in counters {
                stats.note(Instant::ZERO, &Status { counter, ..Status::default() }, &mut jitter);
            }
            let lost = stats.take_feedback(jitter).lost;
            (lost, stats.take_loss_events(lost))
        };
        assert_eq!(losses(&[1, 2, 7, 8, 10]), (5, 2));
        assert_eq!(losses(&[1, 3, 2, 4]), (0, 0));
    }
}
