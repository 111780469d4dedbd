//! Keeps sound tracks that are silent from a transcoder that is about to start, since ffmpeg puts
//! out no picture until every track that it knows of has begun. See journals 436 and 630.

use std::collections::BTreeMap;

use super::{Chunk, Init, Kind};
use crate::frame::millis;

/// A track is silent once this much picture has come without it.
const SILENCE_TICKS: i64 = millis(1_000);

/// The sound tracks of one initialisation segment, by id.
#[derive(Default)]
pub struct HeardTracks(BTreeMap<u32, Heard>);

#[derive(Default)]
struct Heard {
    has_begun: bool,
    /// The ticks of picture since it was last heard.
    silent_for: i64,
}

impl HeardTracks {
    /// Takes each chunk in turn.
    pub fn note(&mut self, chunk: &Chunk, init: &Init) {
        let sound = chunk.samples_of(&init.audio);
        let picture = chunk.span(Kind::Video).map_or(0, |it| (it.end - it.start).max(0));
        for track in &init.audio {
            let heard = self.0.entry(track.id).or_default();
            heard.silent_for = heard.silent_for.saturating_add(picture);
            if sound.iter().any(|it| it.track_id == track.id) {
                (heard.has_begun, heard.silent_for) = (true, 0);
            }
        }
    }

    /// Whether it is too early to tell if some track is silent.
    pub fn is_undecided(&self) -> bool {
        self.0.values().any(|it| !it.has_begun && it.silent_for <= SILENCE_TICKS)
    }

    /// The segment less its silent tracks.
    pub fn headers(&self, init: &Init) -> Mp4Headers {
        let is_silent = |id| self.0.get(&id).is_some_and(|it| it.silent_for > SILENCE_TICKS);
        let mut init = init.clone();
        let (silent, heard) = init.audio.drain(..).partition::<Vec<_>, _>(|it| is_silent(it.id));
        if !silent.is_empty() {
            init.tracks.retain(|it| it.kind == Kind::Video);
            init.tracks.extend(heard);
            init.remove_other_tracks();
            init.audio = silent;
        }
        Mp4Headers(init)
    }
}

/// The initialisation segment that one transcoder is given. Its `audio` is the tracks that it lacks.
#[derive(Clone)]
pub struct Mp4Headers(Init);

impl Mp4Headers {
    /// `ftyp` and `moov`.
    pub fn bytes(&self) -> &[u8] {
        &self.0.bytes
    }

    /// The ticks by which its edit list moves the picture.
    pub fn edit_ticks(&self) -> i64 {
        self.0.tracks.first().map_or(0, |it| it.edit_ticks)
    }

    /// The ids of the tracks that it lacks, and in which `chunk` has sound.
    pub fn lacking_sounds(&self, chunk: &[u8]) -> Vec<u32> {
        self.0.sounds_in(chunk)
    }

    /// Removes any such sound, which ffmpeg would take for pictures, and give up.
    pub fn withhold_from(&self, chunk: &mut [u8]) {
        if !self.0.audio.is_empty() {
            self.0.remove_other_runs(chunk);
        }
    }
}
