//! What a tab with a weak uplink may send to its parents. See `journal/106-real-crowds.md`.
//!
//! A tab that is behind asks for more, and its browser acknowledges more. Once that fills the uplink,
//! acknowledgements queue, every parent's window slows, and it stays behind: congestion collapse.
//! So both are charged to one budget. While that is spent, pulls wait for the routine reports.

use crate::params::ParentParams;
use crate::token_bucket::TokenBucket;
use crate::{Instant, Rate};

/// What Chromium was measured to send for each datagram that it receives, with framing and ICE's checks.
const ACK_BYTES: f32 = 95.0;
/// The same for a report.
const REPORT_BYTES: f32 = 175.0;

pub(super) struct UpstreamBudget {
    bytes: TokenBucket,
    per_sec: f32,
    depth: f32,
}

impl UpstreamBudget {
    pub fn new(now: Instant) -> Self {
        Self { bytes: TokenBucket::new(0.0, now), per_sec: 0.0, depth: 0.0 }
    }

    pub fn set_uplink(&mut self, now: Instant, uplink: Rate, params: &ParentParams) {
        self.per_sec = uplink.scaled(params.upstream_share).as_bytes_per_sec() as f32;
        self.depth = self.per_sec * params.upstream_burst.as_secs_f64() as f32;
        self.charge(now, 0.0);
    }

    pub fn on_received(&mut self, now: Instant) {
        self.charge(now, ACK_BYTES);
    }

    pub fn on_report(&mut self, now: Instant) {
        self.charge(now, REPORT_BYTES);
    }

    pub fn is_spent(&self) -> bool {
        self.bytes.level() <= 0.0
    }

    /// The debt is bounded, as the uplink's queue is.
    fn charge(&mut self, now: Instant, bytes: f32) {
        let level = self.bytes.fill(now, self.per_sec, self.depth);
        self.bytes.take(bytes.min(level + self.depth));
    }
}
