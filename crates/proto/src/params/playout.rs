//! Chosen in journals 12, 24 and 87.

use crate::TimeDelta;

params! {
    /// When to start playing, and how far behind the origin.
    pub struct PlayoutParams {
        /// How far the playout delay stays above the age of the slowest recent generation.
        margin: TimeDelta = TimeDelta::millis(150),
        /// How much later than a usual generation the slowest is expected, until it has been measured.
        headroom: TimeDelta = TimeDelta::millis(350),
        /// Where ages vary by more than `headroom`, this share of the excess is added to the margin.
        spread_margin: f64 = 0.3,
        /// The delay shrinks by this share of the time that passes, and faster when it is seconds too long.
        delay_decay: f64 = 0.04,
        /// Play may start at a keyframe from before the viewer asked, if it is at most this much
        /// older than the playout delay.
        head_start: TimeDelta = TimeDelta::millis(1_500),
        /// How many generations must be ready before play starts. A keyframe usually fills two.
        preroll: u32 = 2,
        /// Taken off `head_start` when parents have little to spare, since fetching the past then
        /// slows everyone's join.
        scarcity: TimeDelta = TimeDelta::millis(2_000),
    }
}
