//! Forwarding less when the processor is the bottleneck, so that what is left goes to playing.
//! See journal 91.

use crate::params::ProcessorParams;
use crate::{Instant, Rate, TimeDelta};

const PERIOD: TimeDelta = TimeDelta::secs(1);

/// A limit on upload, with multiplicative decrease and increase.
pub(crate) struct ProcessorLimit {
    params: &'static ProcessorParams,
    /// When the current period began, and the bytes sent until then.
    began: (Instant, u64),
    busy: TimeDelta,
    limit: Option<Rate>,
}

impl ProcessorLimit {
    pub fn new(params: &'static ProcessorParams, now: Instant) -> Self {
        Self { params, began: (now, 0), busy: TimeDelta::ZERO, limit: None }
    }

    pub fn limit(&self) -> Option<Rate> {
        self.limit
    }

    /// See [`Role::on_busy`](crate::Role::on_busy).
    pub fn on_busy(&mut self, time: TimeDelta) {
        // One long stall is no sign of a lasting shortage.
        self.busy += time.min(PERIOD / 2);
    }

    /// Takes the running total of bytes `sent`, and what the `uplink` could carry. Returns the new
    /// limit if it has been lowered.
    pub fn tick(&mut self, now: Instant, sent: u64, uplink: Rate) -> Option<Rate> {
        let elapsed = now - self.began.0;
        if elapsed < PERIOD {
            return None;
        }
        let (_, before) = std::mem::replace(&mut self.began, (now, sent));
        let busy = std::mem::take(&mut self.busy);
        // A period that overran is a pause or a suspend, which says nothing about the load.
        if busy > elapsed.scaled(self.params.max_busy) && elapsed < PERIOD * 2 {
            let sending = Rate::of(sent - before, elapsed);
            self.limit = Some(sending.scaled(self.params.decrease).max(self.params.min_limit));
            return self.limit;
        }
        let raised = self.limit.map(|limit| limit.scaled(self.params.increase));
        self.limit = raised.filter(|&limit| limit < uplink);
        None
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fixtures::at;

    const UPLINK: Rate = Rate::kbps(8_000);

    /// The limit after a second for each of these `loads`, in percent, if all that is allowed is sent.
    fn limit_after(loads: &[i64]) -> Option<Rate> {
        let (mut processor, mut sent) = (ProcessorLimit::new(&ProcessorParams::DEFAULT, at(0)), 0);
        for (&load, second) in loads.iter().zip(1..) {
            sent += processor.limit().unwrap_or(UPLINK).bytes_in(PERIOD);
            (0..load).for_each(|_| processor.on_busy(PERIOD / 100));
            processor.tick(at(1_000 * second), sent, UPLINK);
        }
        processor.limit()
    }

    #[test]
    fn upload_falls_for_as_long_as_the_processor_is_short_and_is_then_restored() {
        assert_eq!(limit_after(&[60; 5]), None);
        assert!(limit_after(&[95; 5]).unwrap() < UPLINK.scaled(0.2));
        assert_eq!(limit_after(&[[95; 10], [30; 10], [30; 10]].concat()), None);
    }
}
