//! Closes jumps in timestamps, for each track at the frame where that track makes them. See journal 1032.
//!
//! At a splice, the sound may jump a second before the picture or after it. Meanwhile each track just
//! goes on from its last frame. Once both have jumped they are moved alike again, and so stay in step.

use std::collections::BTreeMap;

use swarmcast_proto::Instant;

use crate::MediaTime;
use crate::frame::millis;

/// A frame that is this far beyond every track, and beyond the time that has passed, has jumped.
const MAX_STEP_TICKS: i64 = millis(10_000);
/// Sound that goes back by less is only unsteady.
const MAX_OVERLAP_TICKS: i64 = millis(100);
/// Tracks make the same jump within this long of each other.
const MAX_LAG_TICKS: i64 = millis(3_000);
/// Jumps whose lengths differ by less than this are the same one.
const MAX_SKEW_TICKS: i64 = millis(2_000);
/// What a frame is taken to last until its track has shown that. It is never taken to last over a second.
const USUAL_STEP_TICKS: i64 = millis(40);
const LONGEST_FRAME_TICKS: i64 = millis(1_000);

/// Says what to add to each timestamp. They are in ticks, and may wrap as those of MPEG-TS do.
#[derive(Default)]
pub struct JumpCloser {
    picture: Option<Track>,
    sounds: BTreeMap<u32, Track>,
    /// It closes jumps forward too, and not only back.
    closes_leaps: bool,
    /// When the last frame of any track came.
    last_came: Option<Instant>,
}

struct Track {
    /// The last frame's time, with its offset.
    last: i64,
    /// From the frame before to that one.
    step: i64,
    offset: i64,
    /// For sound: either it or the picture has jumped, and the other has until this time to follow.
    apart_until: Option<i64>,
}

fn ticks_between(earlier: i64, later: i64) -> i64 {
    MediaTime::from_ticks(later).ticks_after(MediaTime::from_ticks(earlier))
}

impl JumpCloser {
    /// For a decoder, which is to see no jump either way.
    pub fn with_leaps() -> Self {
        Self { closes_leaps: true, ..Self::default() }
    }

    /// What was added to the last picture's time.
    pub fn offset(&self) -> i64 {
        self.picture.as_ref().map_or(0, |it| it.offset)
    }

    /// The offset for the next picture.
    pub fn on_picture(&mut self, came: Instant, dts: i64) -> i64 {
        let (horizon, before) = (self.horizon(came), self.offset());
        let picture = self.picture.get_or_insert(Track::new(dts, 0));
        if picture.advance(dts, 0, horizon) {
            for sound in self.sounds.values_mut() {
                sound.apart_until =
                    (sound.offset == before).then_some(picture.last + MAX_LAG_TICKS);
            }
        }
        picture.offset
    }

    /// The offset for the next frame of the sound with this `id`.
    pub fn on_sound(&mut self, id: u32, came: Instant, dts: i64) -> i64 {
        let (horizon, shared) = (self.horizon(came), self.offset());
        let Some(picture) = &self.picture else { return 0 };
        let sound = self.sounds.entry(id).or_insert(Track::new(dts, shared));
        let was_in_step = sound.offset == shared;
        if sound.advance(dts, MAX_OVERLAP_TICKS, horizon) {
            // Sound that was far ahead of the picture may be coming back from a stray timestamp.
            let was_near = ticks_between(picture.last, sound.last) < MAX_LAG_TICKS;
            sound.apart_until = (was_in_step && was_near).then_some(sound.last + MAX_LAG_TICKS);
        }
        let is_past = |until: &mut i64| {
            [picture.last, sound.last].iter().any(|&it| ticks_between(*until, it) > 0)
        };
        sound.apart_until.take_if(is_past);
        let distance = |offset| ticks_between(picture.last, dts + offset).abs();
        let is_same_jump = ticks_between(sound.offset, shared).abs() <= MAX_SKEW_TICKS;
        if sound.apart_until.is_none()
            && (is_same_jump || distance(shared) < distance(sound.offset))
        {
            (sound.offset, sound.last) = (shared, dts + shared);
        }
        sound.offset
    }

    /// The latest time that a frame which `came` then can have, unless it has jumped.
    fn horizon(&mut self, came: Instant) -> Option<i64> {
        let waited = came - self.last_came.replace(came).filter(|_| self.closes_leaps)?;
        let picture = self.picture.as_ref()?.last;
        let lead = self.sounds.values().map(|it| ticks_between(picture, it.last)).fold(0, i64::max);
        Some(picture + lead + millis(waited.as_millis().max(0)) + MAX_STEP_TICKS)
    }
}

impl Track {
    fn new(dts: i64, offset: i64) -> Self {
        Self { last: dts + offset, step: USUAL_STEP_TICKS, offset, apart_until: None }
    }

    /// Takes the next frame, and returns whether it has jumped.
    fn advance(&mut self, dts: i64, most_back: i64, horizon: Option<i64>) -> bool {
        let time = dts + self.offset;
        let step = ticks_between(self.last, time);
        let has_jumped = step < -most_back || horizon.is_some_and(|it| ticks_between(it, time) > 0);
        if has_jumped {
            // Whole wraps are left out, so that no run of jumps can add up to an overflow.
            self.offset = (self.last + self.step - dts) % (1 << 56);
        } else if (1..=LONGEST_FRAME_TICKS).contains(&step) {
            self.step = step;
        }
        self.last = dts + self.offset;
        has_jumped
    }
}
