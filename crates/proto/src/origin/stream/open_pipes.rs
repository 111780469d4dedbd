//! Whether the other origin's pipe is still open in a break, when neither has input. See journal 1799.

use crate::tuning::UNKNOWN_FEED_LAG;
use crate::wire::Heartbeat;
use crate::{Instant, TimeDelta};

/// Release 0.5 drops a heartbeat with a field that it does not know, so most have none.
const REPORT_INTERVAL: TimeDelta = TimeDelta::secs(1);
/// A report holds for this long, so that two may be lost.
const REPORT_LIFE: TimeDelta = TimeDelta::millis(3_500);

#[derive(Default)]
pub(super) struct OpenPipes {
    /// Our input is a pipe, whose writer closes it at the end. A listener stays open for good.
    pub has_own: bool,
    reported: Option<Instant>,
    /// When we last said so, which outlasts the pause.
    awaited: Option<Instant>,
    /// When the other last said that it had input, and that it awaited more.
    partner_had_input: Option<Instant>,
    partner_awaited: Option<Instant>,
}

impl OpenPipes {
    /// See [`Heartbeat::awaits_input`]. Our feed `is_paused` if it brings nothing, and has not ended.
    pub fn report(&mut self, now: Instant, is_paused: bool) -> bool {
        self.reported.take_if(|it| now - *it >= REPORT_INTERVAL || !is_paused);
        let is_due = self.has_own && is_paused && self.reported.is_none();
        if is_due {
            (self.reported, self.awaited) = (Some(now), Some(now));
        }
        is_due
    }

    pub fn on_heartbeat(&mut self, now: Instant, heartbeat: &Heartbeat) {
        if heartbeat.has_input {
            (self.partner_had_input, self.partner_awaited) = (Some(now), None);
        } else if heartbeat.awaits_input {
            self.partner_awaited = Some(now);
        }
    }

    /// Until when the other may hold the end back for our pipe, which `closed` then.
    pub fn holds_partner_until(&self, closed: Instant) -> Instant {
        self.awaited.map_or(closed, |it| closed.max(it + REPORT_LIFE))
    }

    /// Whether the other's is open, and was fed for about as long as ours, which was until `own_last_input`.
    pub fn may_resume(&self, now: Instant, own_last_input: Instant) -> bool {
        self.partner_awaited.is_some_and(|it| now - it < REPORT_LIFE)
            && self.partner_had_input.is_some_and(|it| own_last_input - it < UNKNOWN_FEED_LAG)
    }
}
