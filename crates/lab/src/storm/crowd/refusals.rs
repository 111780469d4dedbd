//! When a page asks whether a server is back before it opens a socket. It follows `web/src/refusals.js`.

use std::time::Duration;

use swarmcast_proto::{Instant, TimeDelta};

const FREE_FAILURES: u8 = 2;
const FIRST_WAIT: TimeDelta = TimeDelta::secs(4);
/// That brings the wait to 32 s.
const MOST_DOUBLINGS: u8 = 3;
pub const STATUS_TIMEOUT: Duration = Duration::from_secs(4);

/// How many sockets in a row have failed to open, and when the last did.
#[derive(Default)]
pub struct Refusals(Option<(u8, Instant)>);

impl Refusals {
    pub fn note_failure(&mut self, now: Instant) {
        self.0 = Some((self.0.map_or(1, |(count, _)| count.saturating_add(1)), now));
    }

    pub fn note_success(&mut self) {
        self.0 = None;
    }

    pub fn is_in_doubt(&self, now: Instant) -> bool {
        self.0.is_some_and(|(count, at)| {
            count >= FREE_FAILURES
                && now - at < FIRST_WAIT * (1 << (count - FREE_FAILURES).min(MOST_DOUBLINGS))
        })
    }
}
