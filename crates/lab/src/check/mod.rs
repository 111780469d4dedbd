//! One small checker for each promise. None calls the code that it checks.
//!
//! | Promise | Checker | Violation |
//! |---|---|---|
//! | What is played is what the origin was fed | [`bytes`] | `wrong_bytes` |
//! | What is not played is reported | [`skips`] | `unreported_skip` |
//! | Generations play in increasing order | [`order`] | `out_of_order` |
//! | Nothing plays too far behind | [`deadline`] | `too_late` |
//! | The origin keeps to its cap | [`cap`] | `over_cap` |
//! | A generation is durable before it is sent | [`durability`] | `sent_before_durable` |
//! | No number is reused for other content | [`reissue`] | `reissued` |
//!
//! The promise of delivery under faults is a matter of degree, which the report's `on_time` measures.

pub mod bytes;
pub mod cap;
pub mod deadline;
pub mod durability;
pub mod order;
pub mod reissue;
pub mod skips;

use serde::Serialize;

/// How often each promise was broken.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize)]
pub struct Violations {
    /// Generations issued or played with bytes that the source did not produce there.
    pub wrong_bytes: u64,
    /// Plays that did not come after the viewer's previous one.
    pub out_of_order: u64,
    /// Plays more than the greatest delay behind.
    pub too_late: u64,
    /// Generations passed over without a word.
    pub unreported_skip: u64,
    /// Packets that left the origin with the last second over its cap.
    pub over_cap: u64,
    /// Numbers issued again with other content.
    pub reissued: u64,
    /// Generations that the origin sent before its disk had synced them.
    pub sent_before_durable: u64,
}

impl Violations {
    /// All of them together.
    pub fn total(&self) -> u64 {
        self.wrong_bytes
            + self.out_of_order
            + self.too_late
            + self.unreported_skip
            + self.over_cap
            + self.reissued
            + self.sent_before_durable
    }

    pub(crate) fn merge(&mut self, other: &Self) {
        self.wrong_bytes += other.wrong_bytes;
        self.out_of_order += other.out_of_order;
        self.too_late += other.too_late;
        self.unreported_skip += other.unreported_skip;
        self.over_cap += other.over_cap;
        self.reissued += other.reissued;
        self.sent_before_durable += other.sent_before_durable;
    }
}
