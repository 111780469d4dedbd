//! Chosen in journal 94.

use crate::TimeDelta;

params! {
    /// How the origin gets each generation into the swarm.
    pub struct SeedingParams {
        /// A backlog or a retransmission goes at this many times the stream's rate. Any faster,
        /// and pushes would expire in viewers' queues.
        pace: f64 = 2.0,
        /// This much of the stream may go at once, so that keyframes and busy scenes do not wait.
        burst: TimeDelta = TimeDelta::millis(600),
        /// A generation older than this share of the delay bound would not cross the swarm in time.
        stale_age: f64 = 0.8,
        /// Trial.
        regrouping: TimeDelta = TimeDelta::millis(0),
        /// Trial.
        enough: u32 = 32,
    }
}
