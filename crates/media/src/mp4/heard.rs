//! Keeps sound tracks that are silent from a transcoder that is about to start, since ffmpeg puts
//! out no picture until every track that it knows of has begun. See journal 436.

use std::collections::BTreeMap;

use super::{Chunk, Init, Kind};
use crate::frame::millis;

/// A track is silent once this much picture has come without it.
const SILENCE_TICKS: i64 = millis(1_000);

/// The sound tracks of one initialisation segment, by id.
#[derive(Default)]
pub struct HeardTracks {
    tracks: BTreeMap<u32, Heard>,
    /// What the transcoder was last given, if that lacks a track.
    reduced: Option<Init>,
}

#[derive(Default)]
struct Heard {
    has_begun: bool,
    /// The ticks of picture since it was last heard.
    silent_for: i64,
    is_left_out: bool,
}

impl HeardTracks {
    /// Takes each chunk in turn.
    pub fn note(&mut self, chunk: &Chunk, init: &Init) {
        let sound = chunk.samples_of(&init.audio);
        let picture = chunk.span(Kind::Video).map_or(0, |it| (it.end - it.start).max(0));
        for track in &init.audio {
            let heard = self.tracks.entry(track.id).or_default();
            heard.silent_for = heard.silent_for.saturating_add(picture);
            if sound.iter().any(|it| it.track_id == track.id) {
                (heard.has_begun, heard.silent_for) = (true, 0);
            }
        }
    }

    /// At a keyframe: the segment less its silent tracks, and whether a transcoder that is running
    /// must be replaced, because it may lack a track or be waiting for one.
    pub fn start(&mut self, init: &Init) -> (Vec<u8>, bool) {
        let mut needs_another = false;
        for heard in self.tracks.values_mut() {
            let is_silent = heard.silent_for > SILENCE_TICKS;
            let was_left_out = std::mem::replace(&mut heard.is_left_out, is_silent);
            needs_another |= was_left_out != is_silent && (was_left_out || !heard.has_begun);
        }
        let mut init = init.clone();
        self.reduced = None;
        if self.tracks.values().any(|it| it.is_left_out) {
            init.tracks.retain(|it| it.kind == Kind::Video);
            let is_heard = |id| self.tracks.get(&id).is_some_and(|it| !it.is_left_out);
            init.tracks.extend(init.audio.iter().filter(|it| is_heard(it.id)).cloned());
            init.remove_other_tracks();
            self.reduced = Some(init.clone());
        }
        (init.bytes, needs_another)
    }

    /// Whether a track that was left out has begun since.
    pub fn is_any_back(&self) -> bool {
        self.tracks.values().any(|it| it.is_left_out && it.silent_for <= SILENCE_TICKS)
    }

    /// ffmpeg takes the sound of a track that it was not told of for pictures, and gives up.
    pub fn remove_left_out(&self, chunk: &mut [u8]) {
        self.reduced.iter().for_each(|init| init.remove_other_runs(chunk));
    }
}
