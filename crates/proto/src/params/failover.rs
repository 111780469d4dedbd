//! Chosen in journal 130.

use crate::TimeDelta;

params! {
    /// When a standby takes over.
    pub struct FailoverParams {
        /// How often two origins tell each other their state.
        heartbeat_interval: TimeDelta = TimeDelta::millis(50),
        /// A passive origin takes over when it has not heard for this long that the other is
        /// broadcasting. It must be well above the round trip between them.
        timeout: TimeDelta = TimeDelta::millis(600),
        /// An origin that has had no input for this long says that it is not broadcasting.
        input_timeout: TimeDelta = TimeDelta::secs(1),
        /// Where the origins cannot hear each other, a child counts as being fed by the other if it
        /// has got further in this time.
        progress_timeout: TimeDelta = TimeDelta::millis(1_500),
    }
}
