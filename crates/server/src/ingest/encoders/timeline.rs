//! One encoder's clock from its first byte on, and how it stands to another's. See journal 1780.
//!
//! A *position* is a timestamp on a clock that neither wraps nor goes back.

use std::collections::{BTreeMap, VecDeque};

use swarmcast_media::{CodedPicture, MediaTime};
use swarmcast_proto::{Instant, OtherClock, TimeDelta, UNKNOWN_FEED_LAG, lag_by_sizes};

use crate::ingest::dating::time_between;

/// How many pictures are remembered.
const KEPT: usize = 1_024;
/// A timestamp that is this much further on than can be true has jumped.
const JUMP: TimeDelta = TimeDelta::secs(2);
/// Two muxers round the timestamp of one picture by less than this.
const ROUNDING: TimeDelta = TimeDelta::millis(5);
/// Encoders reorder frames, so sizes line two of them up only to within this.
pub const REORDERING: TimeDelta = TimeDelta::millis(200);

#[derive(Default)]
pub struct Timeline {
    began: Option<Instant>,
    latest: Option<Frame>,
    clock: OtherClock,
    /// Since the timestamps last jumped, each with its position.
    pictures: VecDeque<(Instant, CodedPicture)>,
    /// Until [`Self::remember`] is called.
    pub has_jumped: bool,
}

#[derive(Clone, Copy)]
struct Frame {
    time: MediaTime,
    position: Instant,
    came: Instant,
}

/// How two encoders' positions for one moment of the video differ.
#[derive(Clone, Copy)]
pub struct Offset {
    pub likeliest: TimeDelta,
    /// It may be this much more.
    pub error: TimeDelta,
}

impl Timeline {
    /// Takes in the timestamp of the next frame, and returns its position.
    pub fn advance(&mut self, now: Instant, time: MediaTime) -> Instant {
        let position = self.latest.map_or(now, |last| {
            let (step, waited) = (time_between(last.time, time), now - last.came);
            self.has_jumped |= step < TimeDelta::ZERO || step > waited + self.clock.lag() + JUMP;
            last.position + if step < TimeDelta::ZERO { waited } else { step }
        });
        self.began.get_or_insert(now);
        self.clock.read(now, position.as_micros());
        self.latest = Some(Frame { time, position, came: now });
        position
    }

    /// Takes in the pictures that were completed by the same bytes as the last timestamps.
    pub fn remember(&mut self, pictures: Vec<CodedPicture>) {
        for picture in pictures {
            self.pictures.extend(self.position_of(picture.time).map(|it| (it, picture)));
        }
        let kept = if std::mem::take(&mut self.has_jumped) { 0 } else { KEPT };
        self.pictures.drain(..self.pictures.len().saturating_sub(kept));
    }

    pub fn latest_position(&self) -> Option<Instant> {
        self.latest.map(|it| it.position)
    }

    pub fn position_of(&self, time: MediaTime) -> Option<Instant> {
        self.latest.map(|it| it.position + time_between(it.time, time))
    }

    /// The position of sound that is due at `time`, if it goes on over a picture that has stopped.
    pub fn position_of_lone_sound(&self, now: Instant, time: MediaTime) -> Option<Instant> {
        /// A muxer puts sound no further ahead of the picture.
        const INTERLEAVING: TimeDelta = TimeDelta::millis(500);
        let last = self.latest?;
        let ahead = time_between(last.time, time).min(now - last.came);
        (ahead > INTERLEAVING).then_some(last.position + ahead)
    }

    /// How late its latest frame came.
    pub fn lag(&self) -> TimeDelta {
        self.clock.lag()
    }

    /// Whether it has been watched for long enough, and is not gaining on our clock.
    pub fn is_level(&self, now: Instant) -> bool {
        self.began.is_some_and(|it| now - it > TimeDelta::secs(1)) && !self.clock.is_racing(now)
    }

    /// It may have brought a `lag` from an earlier connection, which this one's timestamps do not show.
    pub fn lag_by_at_least(&mut self, lag: TimeDelta) {
        if let Some(latest) = self.latest.filter(|_| lag > self.lag() + JUMP) {
            self.clock = OtherClock::lagging(latest.came, latest.position.as_micros(), lag);
        }
    }

    /// When the frame at `position` would have come, had nothing held it up.
    pub fn date(&self, position: Instant) -> Instant {
        position - self.lead()
    }

    /// The timestamp and the position that are this `span` before its latest frame's.
    pub fn before_latest(&self, span: TimeDelta) -> Option<(MediaTime, Instant)> {
        let Frame { time, position, .. } = self.latest?;
        Some((MediaTime::from_ticks(time.ticks() - span.as_millis() * 90), position - span))
    }

    fn lead(&self) -> TimeDelta {
        self.latest.map_or(TimeDelta::ZERO, |it| it.position - (it.came - self.lag()))
    }

    /// How much our positions would exceed the `other`'s if both had the same delay.
    pub fn offset_if_level(&self, other: &Self) -> TimeDelta {
        self.lead() - other.lead()
    }

    /// How much they do, if the pictures show that.
    pub fn offset_from(&self, other: &Self) -> Option<Offset> {
        let exact = self.offset_by_names(other).map(|it| Offset { likeliest: it, error: ROUNDING });
        exact.or_else(|| {
            let likeliest = lag_by_sizes(self.sizes(), other.sizes())?;
            Some(Offset { likeliest, error: REORDERING })
        })
    }

    fn sizes(&self) -> impl Iterator<Item = (Instant, Option<usize>)> {
        self.pictures.iter().map(|(position, picture)| (*position, picture.size))
    }

    /// If the two are copies of one stream, by the latest keyframe that both have had. If that
    /// recurs, as in a loop, it is the least delay that fits, unless a feed could as well have a greater.
    fn offset_by_names(&self, other: &Self) -> Option<TimeDelta> {
        let (own, others, level) =
            (self.keyframes(), other.keyframes(), self.offset_if_level(other));
        let shared = own.iter().filter_map(|(name, own)| Some((own, others.get(name)?)));
        let (own, others) = shared.max_by_key(|&(own, _)| own.last())?;
        // Two encoders that are started on one slate begin alike. Copies go on so, but for a damaged picture.
        if self.keyframes_after(*own.last()?).min(other.keyframes_after(*others.last()?)) > 1 {
            return None;
        }
        let offsets = own.iter().flat_map(|&own| others.iter().map(move |&it| own - it));
        let nearest = offsets.clone().min_by_key(|&it| (it - level).as_micros().abs())?;
        let mut greater = offsets.filter(|&it| it > nearest + ROUNDING);
        greater.all(|it| it - level > UNKNOWN_FEED_LAG).then_some(nearest)
    }

    fn keyframes_after(&self, position: Instant) -> usize {
        self.pictures.iter().filter(|(at, it)| *at > position && it.size.is_none()).count()
    }

    /// The positions of its keyframes, by their names.
    fn keyframes(&self) -> BTreeMap<u64, Vec<Instant>> {
        let mut positions = BTreeMap::<_, Vec<_>>::new();
        for (position, picture) in self.pictures.iter().filter(|(_, it)| it.size.is_none()) {
            positions.entry(picture.name).or_default().push(*position);
        }
        positions
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A keyframe in each second from `start_s` to the minute's end, named by how many came before it.
    fn timeline(start_s: i64, name: impl Fn(i64) -> i64) -> Timeline {
        let mut timeline = Timeline::default();
        for second in 0..60 - start_s {
            let (time, name) = (MediaTime::from_ticks(90_000 * second), name(second) as u64);
            timeline.advance(Instant::ZERO + TimeDelta::secs(start_s + second), time);
            timeline.remember(vec![CodedPicture { time, name, size: None }]);
        }
        timeline
    }

    #[test]
    fn a_picture_that_recurs_within_any_feeds_delay_does_not_line_two_encoders_up() {
        let offset_ms = |loop_s: i64| {
            let [main, backup] = [0, 3].map(|delay_s| timeline(delay_s, |nth| nth % loop_s));
            backup.offset_from(&main).map(|it| it.likeliest.as_millis())
        };
        assert_eq!([1, 2, 20, 99].map(offset_ms), [None, None, Some(3_000), Some(3_000)]);
    }

    #[test]
    fn two_encoders_that_only_began_alike_are_not_taken_for_copies() {
        let [main, backup] = [0, 5].map(|start_s| {
            timeline(start_s, |nth| if nth < 4 { nth } else { nth + 100 * start_s })
        });
        assert!(backup.offset_from(&main).is_none());
    }
}
