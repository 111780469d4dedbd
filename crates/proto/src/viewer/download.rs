//! Keeps what a viewer asks for within its downlink, and says when that cannot carry the stream.

use super::parents::Parents;
use crate::congestion::circuit_breaker::{BreakerState, CircuitBreaker};
use crate::congestion::downlink::{DownlinkEstimator, DownlinkSample};
use crate::diagnostics::Diagnostic;
use crate::params::DownlinkParams;
use crate::{Instant, Net, Rate, TimeDelta};

pub(super) struct Download {
    downlink: DownlinkEstimator,
    breaker: CircuitBreaker,
    /// What HTTP has shown of the line since the last tick.
    fetched: Option<DownlinkSample>,
}

impl Download {
    pub fn new(params: &'static DownlinkParams, now: Instant) -> Self {
        let (downlink, breaker) =
            (DownlinkEstimator::new(params, now), CircuitBreaker::new(params));
        Self { downlink, breaker, fetched: None }
    }

    /// The most stream payload that the line carries. `None` if it has carried all that was asked.
    pub fn capacity(&self) -> Option<Rate> {
        self.downlink.capacity()
    }

    /// The fastest that packets have lately arrived, which the line's capacity is not much below.
    pub fn peak(&self) -> Rate {
        self.downlink.peak()
    }

    /// Whether the line has proved too slow, and has not yet passed a trial.
    pub fn is_too_slow(&self) -> bool {
        self.breaker.state() != BreakerState::Closed
    }

    /// Whether it is to receive nothing for now.
    pub fn is_stopped(&self) -> bool {
        matches!(self.breaker.state(), BreakerState::Open { .. })
    }

    /// Whether our own line keeps us from following a stream of this `bitrate`, perhaps only briefly.
    pub fn is_bottleneck(&self, bitrate: Rate) -> bool {
        self.is_too_slow() || self.downlink.budget().is_some_and(|budget| budget < bitrate)
    }

    /// A packet has brought the running total of payload bytes to `received`.
    #[inline]
    pub fn on_packet(&mut self, now: Instant, received: u64) {
        self.downlink.on_packet(now, received);
    }

    /// A fetch over HTTP has ended, and with those before it may have shown the line's `capacity`.
    pub fn on_fetch(&mut self, duration: TimeDelta, delivered: Rate, capacity: Option<Rate>) {
        self.downlink.on_transfer(delivered, capacity);
        let is_saturated = capacity.is_some();
        self.fetched = Some(DownlinkSample { duration, delivered, is_saturated, capacity });
    }

    /// Sets the receive budget. Returns the circuit breaker's state if that has changed.
    pub fn tick(
        &mut self,
        now: Instant,
        bitrate: Rate,
        parents: &mut Parents,
        net: &mut impl Net,
    ) -> Option<BreakerState> {
        self.breaker.tick(now);
        let sample = match self.downlink.is_due(now) {
            true => self.downlink.sample(now, &mut parents.delivery_ratios()),
            false => self.fetched.take()?,
        };
        parents.set_downlink(self.downlink.budget(), bitrate);
        if let Some(capacity) = sample.capacity.filter(|_| sample.is_saturated) {
            net.log(Diagnostic::DownlinkSaturated { capacity });
        }
        let change = self.breaker.on_sample(now, sample, bitrate)?;
        if let BreakerState::Open { until } = change {
            net.log(Diagnostic::CircuitBreakerOpened { retry_after: until - now });
        }
        Some(change)
    }
}
