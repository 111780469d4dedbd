//! Chosen in journal 131.

use crate::TimeDelta;

params! {
    /// Measuring what people see.
    pub struct SurveyParams {
        /// The most viewers in the sample. A tab in it keeps its WebSocket to the origin.
        sample_size: usize = 512,
        /// A start with no picture by now has failed.
        start_timeout: TimeDelta = TimeDelta::secs(20),
        /// A prefix is remembered for this long after its viewer has left, and adds one start at
        /// most in this time.
        memory: TimeDelta = TimeDelta::secs(300),
        /// A screen that stands still for this long is frozen.
        screen_freeze: TimeDelta = TimeDelta::millis(500),
        /// So is one that we cannot see, if its player is given nothing for this long.
        feed_freeze: TimeDelta = TimeDelta::secs(1),
    }
}
