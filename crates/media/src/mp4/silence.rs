//! Leaves a sound track that has stopped out of what a browser is given, until it is back.
//! A browser plays only what all of its tracks cover, so the picture would stand still meanwhile.

use super::init::Track;
use super::{Chunk, Init, Kind};
use crate::frame::millis;

/// The sound has stopped if this much more picture has come since it than its last run lasted.
const SILENCE_TICKS: i64 = millis(1_000);

#[derive(Default)]
pub struct Silence {
    /// The chosen sound track, whether or not it is left out.
    track: Option<Track>,
    /// The ticks of picture since the last sound, less that sound's own. Tracks may come in turns.
    uncovered: i64,
}

impl Silence {
    pub fn leave_out_if_stopped(&mut self, init: &mut Init) {
        self.track = init.track(Kind::Audio).cloned();
        if self.track.is_none() {
            self.uncovered = 0;
        } else if self.uncovered > SILENCE_TICKS && init.leading_kind() == Kind::Video {
            init.tracks.retain(|track| track.kind == Kind::Video);
        }
    }

    /// `chunk` must still have all of its runs.
    pub fn note(&mut self, chunk: &Chunk) {
        let sound = chunk.samples_of(self.track.as_slice());
        if let Some((first, last)) = sound.first().zip(sound.last()) {
            self.uncovered = first.dts - last.end;
        } else if let Some(picture) = chunk.span(Kind::Video).filter(|_| self.track.is_some()) {
            self.uncovered = self.uncovered.saturating_add(picture.end - picture.start);
        }
    }
}
