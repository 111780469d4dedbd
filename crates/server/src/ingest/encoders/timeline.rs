//! One encoder's clock from its first byte on, and how it stands to another's. See journal 1780.
//!
//! A *position* is a timestamp on a clock that neither wraps nor goes back.

use std::collections::{BTreeMap, VecDeque};

use swarmcast_media::{CodedPicture, MediaTime};
use swarmcast_proto::{Instant, OtherClock, TimeDelta, lag_by_sizes};

use crate::ingest::dating::time_between;

/// How many pictures are remembered.
const KEPT: usize = 1_024;
/// A timestamp that is this much further on than can be true has jumped.
const JUMP: TimeDelta = TimeDelta::secs(2);
/// Two muxers round the timestamp of one picture by less than this.
const ROUNDING: TimeDelta = TimeDelta::millis(5);
/// Encoders reorder frames, so sizes line two of them up only to within this.
const REORDERING: TimeDelta = TimeDelta::millis(200);

#[derive(Default)]
pub struct Timeline {
    latest: Option<Frame>,
    clock: OtherClock,
    /// Since the timestamps last jumped, each with its position.
    pictures: VecDeque<(Instant, CodedPicture)>,
    has_jumped: bool,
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

    /// When the frame at `position` would have come, had nothing held it up.
    pub fn date(&self, position: Instant) -> Instant {
        position - self.lead()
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

    /// If the two are copies of one stream, by the latest keyframe that each has had once. Where all
    /// recur, as in a loop, it is the least delay that fits.
    fn offset_by_names(&self, other: &Self) -> Option<TimeDelta> {
        let (own, others, level) =
            (self.keyframes(), other.keyframes(), self.offset_if_level(other));
        let shared = own.iter().filter_map(|(name, own)| Some((own, others.get(name)?)));
        let (own, others) =
            shared.max_by_key(|&(own, others)| (own.len() + others.len() == 2, own.last()))?;
        let offsets = own.iter().flat_map(|&own| others.iter().map(move |&it| own - it));
        offsets.min_by_key(|&it| (it - level).as_micros().abs())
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
