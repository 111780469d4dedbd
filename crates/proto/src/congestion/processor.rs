//! Forwarding less when the processor is the bottleneck, so that what is left goes to playing.
//! See journal 91.

use crate::params::ProcessorParams;
use crate::{Instant, Rate, TimeDelta};

const PERIOD: TimeDelta = TimeDelta::secs(1);
/// The limit grows by this factor after a period in which as many times the load would not have been too much.
const IDLE_INCREASE: f64 = 3.0;
/// The first period after an overload settles nothing if it was at least this near to being one.
/// A stall goes uncounted when a datagram ends it before any timer is due.
const NEARLY_OVERLOADED: f64 = 0.7;

/// A limit on upload, with multiplicative decrease and increase.
pub(crate) struct ProcessorLimit {
    params: &'static ProcessorParams,
    /// When the current period began, and the bytes sent until then.
    began: (Instant, u64),
    busy: TimeDelta,
    /// How many periods in a row have been too busy.
    overloads: u8,
    was_overloaded: bool,
    limit: Option<Rate>,
}

impl ProcessorLimit {
    pub fn new(params: &'static ProcessorParams, now: Instant) -> Self {
        Self {
            params,
            began: (now, 0),
            busy: TimeDelta::ZERO,
            overloads: 0,
            was_overloaded: false,
            limit: None,
        }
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
        let is_overloaded = busy > elapsed.scaled(self.params.max_busy) && elapsed < PERIOD * 2;
        let has_eased =
            std::mem::replace(&mut self.was_overloaded, is_overloaded) && !is_overloaded;
        if has_eased
            && self.overloads > 1
            && busy > elapsed.scaled(self.params.max_busy * NEARLY_OVERLOADED)
        {
            return None;
        }
        self.overloads = if is_overloaded { self.overloads.saturating_add(1) } else { 0 };
        // One busy period is often a first child's handshake, when next to nothing has been sent yet.
        // So its cut waits for a second.
        if self.overloads > 1 {
            let owed = if self.overloads == 2 { self.params.decrease } else { 1.0 };
            let sending = Rate::of(sent - before, elapsed).scaled(owed);
            self.limit = Some(sending.scaled(self.params.decrease).max(self.params.min_limit));
            return self.limit;
        }
        // If the processor has much to spare, the load was not from forwarding.
        let is_idle = busy < elapsed.scaled(self.params.max_busy / IDLE_INCREASE);
        let increase = if is_idle { IDLE_INCREASE } else { self.params.increase };
        let raised = self.limit.map(|it| if is_overloaded { it } else { it.scaled(increase) });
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

    #[test]
    fn a_passing_load_does_not_hold_upload_down() {
        assert_eq!(limit_after(&[10, 95]), None);
        assert!(limit_after(&[95; 20]).unwrap() < Rate::kbps(40));
        let recovered = limit_after(&[&[95; 20][..], &[10; 4]].concat());
        assert!(recovered.is_none_or(|it| it > Rate::kbps(2_000)));
    }
}
