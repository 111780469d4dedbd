//! As much of BBR as sets a sender's pace and window. Random loss slows neither.

use swarmcast_proto::{Instant, TimeDelta};

use super::tcp::MSS;

const INITIAL_WINDOW: f64 = 10.0 * MSS as f64;
const STARTUP_GAIN: f64 = 2.89;
const PROBE_GAINS: [f64; 8] = [1.25, 0.75, 1.0, 1.0, 1.0, 1.0, 1.0, 1.0];
/// Startup ends after this many round trips in which the rate has not grown by a quarter.
const PLATEAU_ROUNDS: u8 = 3;
/// The estimate is the highest delivery rate of one to two spans of this many round trips.
const SPAN_ROUNDS: usize = 5;

/// The state of delivery when a segment was sent.
#[derive(Clone, Copy, Default)]
pub struct Snapshot {
    delivered: u64,
    delivered_at: Instant,
    is_app_limited: bool,
}

/// Rates are in bytes a second.
#[derive(Default)]
pub struct Bbr {
    delivered: u64,
    delivered_at: Instant,
    /// Until this much has been delivered, a sample shows the application's rate and not the path's.
    app_limited_until: u64,
    max_rates: [f64; 2],
    pub min_rtt: Option<TimeDelta>,
    round: usize,
    round_ends: u64,
    plateau: f64,
    flat_rounds: u8,
    pub next_send: Instant,
}

impl Bbr {
    fn rate(&self, min_rtt: TimeDelta) -> f64 {
        let measured = self.max_rates[0].max(self.max_rates[1]);
        let initial = INITIAL_WINDOW / min_rtt.as_secs_f64();
        if self.is_starting() { measured.max(initial) } else { measured.max(initial / 20.0) }
    }

    fn is_starting(&self) -> bool {
        self.flat_rounds < PLATEAU_ROUNDS
    }

    /// The most bytes that may be in flight.
    pub fn window(&self) -> usize {
        let measured = self.max_rates[0].max(self.max_rates[1]);
        let gain = if self.is_starting() { STARTUP_GAIN } else { 2.0 };
        let window = gain * measured * self.min_rtt.unwrap_or(TimeDelta::ZERO).as_secs_f64();
        window.max(if self.is_starting() { INITIAL_WINDOW } else { 4.0 * MSS as f64 }) as usize
    }

    /// `in_flight` does not count this segment. It `is_last` if the application has no more to send.
    pub fn on_sent(
        &mut self,
        now: Instant,
        len: usize,
        in_flight: usize,
        is_last: bool,
    ) -> Snapshot {
        if in_flight == 0 {
            self.delivered_at = now;
        }
        if is_last {
            self.app_limited_until = self.delivered + (in_flight + len) as u64;
        }
        // Linux does not pace a segment that is not full.
        if let Some(min_rtt) = self.min_rtt.filter(|_| len == MSS) {
            let probing = PROBE_GAINS[self.round % PROBE_GAINS.len()];
            let gain = if self.is_starting() { STARTUP_GAIN } else { probing };
            self.next_send =
                now + TimeDelta::from_secs_f64(len as f64 / (gain * self.rate(min_rtt)));
        }
        let is_app_limited = self.delivered <= self.app_limited_until;
        Snapshot { delivered: self.delivered, delivered_at: self.delivered_at, is_app_limited }
    }

    pub fn on_acked(&mut self, now: Instant, len: usize, sent: Snapshot, rtt: TimeDelta) {
        let rtt = rtt.max(TimeDelta::millis(1));
        self.min_rtt = Some(self.min_rtt.map_or(rtt, |least| least.min(rtt)));
        (self.delivered, self.delivered_at) = (self.delivered + len as u64, now);
        let interval = (now - sent.delivered_at).max(rtt);
        let rate = (self.delivered - sent.delivered) as f64 / interval.as_secs_f64();
        self.max_rates[0] = self.max_rates[0].max(rate);
        if sent.delivered < self.round_ends || sent.is_app_limited {
            return;
        }
        (self.round, self.round_ends) = (self.round + 1, self.delivered);
        if self.is_starting() && self.max_rates[0] >= 1.25 * self.plateau {
            (self.plateau, self.flat_rounds) = (self.max_rates[0], 0);
        } else if self.is_starting() {
            self.flat_rounds += 1;
        }
        if self.round.is_multiple_of(SPAN_ROUNDS) {
            self.max_rates = [rate, self.max_rates[0]];
        }
    }
}
