//! The circuit breaker of RFC 8085, section 3.1.10, for a downlink that cannot carry the stream.
//!
//! Part of a stream is of no use to a viewer, and costs its parents as much as the whole. So such a
//! viewer leaves the swarm, and tries again with exponential back-off. See journal 89.

use super::downlink::DownlinkSample;
use crate::params::DownlinkParams;
use crate::{Instant, Rate, TimeDelta};

/// A newcomer's line is sampled for longer than this before it is given up. Its first packets come from
/// parents that are all starting at once, and can look like a full line. See journal 7703.
const LEAST_EVIDENCE: TimeDelta = TimeDelta::secs(1);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum BreakerState {
    /// The viewer watches as usual.
    Closed,
    /// It stays out of the swarm.
    Open { until: Instant },
    /// It receives on trial, and offers nothing to others.
    HalfOpen,
}

pub(crate) struct CircuitBreaker {
    params: &'static DownlinkParams,
    state: BreakerState,
    /// How far behind the stream the downlink's capacity alone has put us.
    backlog: TimeDelta,
    /// How long it will stay open next time.
    wait: TimeDelta,
    /// Since it last opened, the line has carried the whole stream for long enough to clear the backlog.
    is_proven: bool,
    /// The duration of all samples so far.
    sampled: TimeDelta,
}

impl CircuitBreaker {
    pub fn new(params: &'static DownlinkParams) -> Self {
        // A newcomer has no video in hand to ride out a shortfall with.
        let (backlog, wait) =
            (params.breaker_backlog - params.trial_backlog, params.breaker_min_wait);
        Self {
            params,
            state: BreakerState::Closed,
            backlog,
            wait,
            is_proven: false,
            sampled: TimeDelta::ZERO,
        }
    }

    pub fn state(&self) -> BreakerState {
        self.state
    }

    pub fn is_proven(&self) -> bool {
        self.is_proven
    }

    /// Whether it waits only to see the line saturated.
    pub fn is_about_to_open(&self) -> bool {
        self.backlog >= self.params.breaker_backlog - self.params.trial_backlog
    }

    /// Returns the new state, if the sample changes it.
    pub fn on_sample(
        &mut self,
        now: Instant,
        sample: DownlinkSample,
        bitrate: Rate,
    ) -> Option<BreakerState> {
        if matches!(self.state, BreakerState::Open { until } if now >= until) {
            self.state = BreakerState::HalfOpen;
        }
        self.sampled += sample.duration;
        let limit = self.params.breaker_backlog;
        // Data that parents fail to send adds no backlog, and only the whole stream removes any.
        let needed = bitrate.scaled(self.params.headroom);
        let change = match sample.capacity {
            Some(capacity) if capacity < needed => 1.0 - capacity.ratio(needed),
            _ if sample.delivered.scaled(self.params.headroom) < bitrate => 0.0,
            _ => -sample.delivered.ratio(bitrate),
        };
        self.backlog =
            (self.backlog + sample.duration.scaled(change)).clamp(TimeDelta::ZERO, limit);
        self.is_proven |= self.backlog == TimeDelta::ZERO;

        self.state = match self.state {
            BreakerState::Open { .. } => return None,
            _ if sample.is_saturated && self.backlog == limit && self.sampled > LEAST_EVIDENCE => {
                (self.backlog, self.is_proven) = (limit - self.params.trial_backlog, false);
                let until = now + self.wait;
                self.wait = (self.wait * 2).min(self.params.breaker_max_wait);
                BreakerState::Open { until }
            }
            BreakerState::HalfOpen if self.backlog == TimeDelta::ZERO => {
                self.wait = self.params.breaker_min_wait;
                BreakerState::Closed
            }
            _ => return None,
        };
        Some(self.state)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_newcomers_line_is_not_judged_by_its_first_second() {
        let (mut breaker, trickle) =
            (CircuitBreaker::new(&DownlinkParams::DEFAULT), Rate::kbps(500));
        let duration = TimeDelta::millis(100);
        let sample = DownlinkSample {
            duration,
            delivered: trickle,
            is_saturated: true,
            capacity: Some(trickle),
        };
        let opened = (1..=10).find(|&nth| {
            breaker.on_sample(Instant::ZERO + duration * nth, sample, Rate::kbps(6_000)).is_some()
        });
        assert!(opened.is_none(), "it gives up after {opened:?} tenths");
        let state = breaker.on_sample(Instant::ZERO + duration * 11, sample, Rate::kbps(6_000));
        assert!(matches!(state, Some(BreakerState::Open { .. })), "{state:?}");
    }
}
