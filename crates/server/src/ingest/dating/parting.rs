//! Knows an encoder that connects again with its backlog, by timestamps that go on. See journal 2601.

use swarmcast_media::{MediaTime, Splitter, WORRYING_LAG};
use swarmcast_proto::{Instant, TimeDelta};

/// It may go back this far, to begin at a keyframe.
const LONGEST_GROUP: TimeDelta = TimeDelta::secs(10);
/// An encoder that is started again begins within this of the timestamp that it first began with.
const SAME_START: TimeDelta = TimeDelta::secs(2);
/// No encoder holds a longer backlog.
const LONGEST_BACKLOG: TimeDelta = TimeDelta::secs(300);

/// The last picture of a connection.
#[derive(Clone, Copy)]
pub struct Parting {
    pub time: MediaTime,
    pub made: Instant,
    /// How long after that connection's first timestamp it is.
    pub length: TimeDelta,
}

impl Parting {
    /// That of a `stream` whose end came then, and whose timestamps began at about zero.
    pub fn of_saved(stream: &[u8], made: Instant) -> Option<Self> {
        let pieces = Splitter::default().push(made, stream).ok()?;
        let time = *pieces.iter().flat_map(|it| &it.decode_times).next_back()?;
        Some(Self { time, made, length: TimeDelta::millis(time.ticks() / 90) })
    }

    /// How late the next connection's first picture is, if this `step` to it goes on and it is plainly late.
    pub fn lag_of_sequel(&self, now: Instant, step: TimeDelta) -> Option<TimeDelta> {
        let goes_on = step + LONGEST_GROUP > TimeDelta::ZERO && self.length + step > SAME_START;
        Some(now - self.made - step)
            .filter(|lag| goes_on && (WORRYING_LAG..LONGEST_BACKLOG).contains(lag))
    }
}
