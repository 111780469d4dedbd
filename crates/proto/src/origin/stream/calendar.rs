//! The wall clock by which tickets expire. An origin that stands by goes by the leader's. See journal 7005.

use crate::wire::Heartbeat;
use crate::{Instant, TimeDelta};

/// An origin of release 0.7 drops a heartbeat that has a date, so it is sent one only this often.
const REPORT_INTERVAL: TimeDelta = TimeDelta::millis(500);
/// One that has sent us a date this lately is sent one in every heartbeat.
const ANSWER_TIME: TimeDelta = TimeDelta::millis(100);

#[derive(Default)]
pub(super) struct Calendar {
    /// The Unix seconds that the partner last told while it was broadcasting, and when.
    leaders: Option<(u64, Instant)>,
    heard: Option<Instant>,
    reported: Option<Instant>,
}

impl Calendar {
    /// Our `unix_s` for a heartbeat, if that is to have them.
    pub fn report(&mut self, now: Instant, unix_s: u64) -> Option<u64> {
        let is_due = self.heard.is_some_and(|it| now - it < ANSWER_TIME)
            || self.reported.is_none_or(|it| now - it >= REPORT_INTERVAL);
        self.reported = if is_due { Some(now) } else { self.reported };
        is_due.then_some(unix_s)
    }

    pub fn on_heartbeat(&mut self, now: Instant, heartbeat: &Heartbeat) {
        if let Some(unix_s) = heartbeat.unix_s {
            (self.heard, self.leaders) = (Some(now), heartbeat.is_active.then_some((unix_s, now)));
        }
    }

    /// What the leader's wall clock reads, if it has told us.
    pub fn leaders(&self, now: Instant) -> Option<u64> {
        self.leaders.map(|(unix_s, told)| unix_s + (now - told).as_millis() as u64 / 1_000)
    }
}
