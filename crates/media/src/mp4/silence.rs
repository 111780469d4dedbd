//! Leaves a track that has stopped out of what a browser is given, until it is back.
//! A browser plays only what all of its tracks cover, so the other would stand still meanwhile.

use super::chunk::Sample;
use super::init::Track;
use super::{Chunk, Init, Kind};
use crate::frame::millis;

/// The sound has stopped if this much more picture has come since it than its last run lasted.
const SILENCE_TICKS: i64 = millis(1_000);
/// The picture has stopped if this much sound has come since it. With the swarm's delay, it is then about too old.
const STILL_TICKS: i64 = millis(5_000);
/// Slides that keep coming further apart than this are too old before their turn is over, and only break up the sound.
const SLIDE_TICKS: i64 = millis(3_500);

#[derive(Default)]
pub struct Silence {
    /// The chosen tracks, whether or not they are left out.
    sound: Option<Track>,
    picture: Option<Track>,
    /// The ticks of picture since the last sound, less that sound's own. Tracks may come in turns.
    uncovered: i64,
    /// The ticks of sound since the last picture, and between that one and the one before.
    stills: [i64; 2],
}

impl Silence {
    /// At a keyframe.
    pub fn leave_out_if_stopped(&mut self, init: &mut Init) {
        self.sound = init.track(Kind::Audio).cloned();
        self.picture = init.track(Kind::Video).cloned();
        if self.sound.is_none() || self.picture.is_none() {
            (self.uncovered, self.stills) = Default::default();
        } else if self.uncovered > SILENCE_TICKS {
            init.tracks.retain(|track| track.kind == Kind::Video);
        } else if self.stills.iter().all(|&it| it > SLIDE_TICKS) {
            init.tracks.retain(|track| track.kind == Kind::Audio);
        }
    }

    /// Sound needs no keyframe, so the picture can go at any `chunk` that has none. Returns whether it has.
    pub fn leave_out_stopped_picture(&self, init: &mut Init, chunk: &Chunk) -> bool {
        let has_stopped = self.stills[0] > STILL_TICKS && chunk.span(Kind::Video).is_none();
        if !has_stopped || init.tracks.len() < 2 {
            return false;
        }
        init.tracks.retain(|track| track.kind == Kind::Audio);
        init.remove_other_tracks();
        true
    }

    /// `chunk` must still have all of its runs.
    pub fn note(&mut self, chunk: &Chunk) {
        let [sound, picture] =
            [&self.sound, &self.picture].map(|it| chunk.samples_of(it.as_slice()));
        let length = |run: &[Sample]| Some(run.last()?.end - run.first()?.dts);
        let is_boxed =
            self.sound.as_ref().is_some_and(|it| chunk.boxed_sound(it.id).next().is_some());
        if let Some(length) = length(&sound).or(is_boxed.then_some(0)) {
            self.uncovered = -length;
        } else if let Some(length) = length(&picture).filter(|_| self.sound.is_some()) {
            self.uncovered = self.uncovered.saturating_add(length);
        }
        if picture.is_empty() {
            self.stills[0] = self.stills[0].saturating_add(length(&sound).unwrap_or(0));
        }
        for sample in picture {
            self.stills = [sample.end - sample.dts, self.stills[0]];
        }
    }
}
