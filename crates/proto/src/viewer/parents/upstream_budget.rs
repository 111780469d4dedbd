//! What a tab with a weak uplink may send to its parents. See `journal/106-real-crowds.md`.
//!
//! A tab that is behind asks for more, and its browser acknowledges more. Once that fills the uplink,
//! acknowledgements queue, every parent's window slows, and it stays behind: congestion collapse.
//! So both are charged to one budget. While that is spent, pulls wait for the routine reports.

use crate::params::ParentParams;
use crate::token_bucket::TokenBucket;
use crate::{Instant, LinkProfile, Rate};

/// The IP bytes of a report on plain UDP.
const REPORT_BYTES: usize = 90;
/// An acknowledgement that goes in a packet of its own costs this many times the average.
const LONE_ACK: f32 = 1.27;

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

    pub fn on_received(&mut self, now: Instant, link: LinkProfile) {
        self.charge(now, link.ack_bytes as f32 * LONE_ACK);
    }

    pub fn on_report(&mut self, now: Instant, link: LinkProfile) {
        self.charge(now, (REPORT_BYTES + link.framing) as f32);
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
