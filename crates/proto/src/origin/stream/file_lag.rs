//! How far apart two origins are in a file that both play. See journal 1786.
//!
//! Pictures show only a short lag, and none that a ladder has encoded. Positions show any.

use crate::tuning::UNKNOWN_FEED_LAG;
use crate::wire::{FileReport, Heartbeat};
use crate::{Instant, TimeDelta};

/// An origin of release 0.5 drops a heartbeat that has a report, so only a few may have one.
const REPORT_INTERVAL: TimeDelta = TimeDelta::millis(500);
/// Input from before a move through the file may still come for this long.
const MOVING_TIME: TimeDelta = TimeDelta::millis(500);

#[derive(Clone, Copy, PartialEq, Eq)]
struct Playing {
    len: u64,
    /// By our clock.
    began: Instant,
}

#[derive(Default)]
pub(super) struct FileLag {
    own: Option<Playing>,
    partners: Option<Playing>,
    reported: Option<Instant>,
    /// Our input that is dated before this is from further back in the file than the lag says.
    pub moved: Option<Instant>,
}

impl FileLag {
    pub fn set_own(&mut self, now: Instant, len: u64, began: Instant) {
        if self.own.replace(Playing { len, began }).is_some_and(|it| it.began != began) {
            self.moved = Some(now + MOVING_TIME);
        }
    }

    /// Whether our input is a file.
    pub fn is_playing(&self) -> bool {
        self.own.is_some()
    }

    /// A report for a heartbeat whose clock `stamp` reads, if one is due.
    pub fn report(&mut self, now: Instant, stamp: impl Fn(Instant) -> u64) -> Option<FileReport> {
        let own =
            self.own.filter(|_| self.reported.is_none_or(|it| now - it >= REPORT_INTERVAL))?;
        self.reported = Some(now);
        Some(FileReport { len: own.len, began: stamp(own.began) })
    }

    pub fn on_heartbeat(&mut self, now: Instant, heartbeat: &Heartbeat) {
        if let Some(FileReport { len, began }) = heartbeat.file {
            let position = (heartbeat.stamp.wrapping_sub(began) as i64).clamp(0, 1 << 48);
            self.partners = Some(Playing { len, began: now - TimeDelta::micros(position) });
        }
    }

    /// How far we are behind the other, if it plays the same file.
    pub fn get(&self) -> Option<TimeDelta> {
        let (own, partners) = self.own.zip(self.partners)?;
        (own.len == partners.len).then(|| own.began - partners.began)
    }

    /// When the other's file began, if we are too far behind it for a takeover to wait that out.
    pub fn start_to_adopt(&self) -> Option<Instant> {
        self.get().filter(|&it| it > UNKNOWN_FEED_LAG).and(self.partners).map(|it| it.began)
    }
}
