//! Notices sound that an ffmpeg is leaving out. See journal 436.
//!
//! ffmpeg encodes only the tracks that it hears in its first second, so a later one needs another ffmpeg.

use std::collections::BTreeMap;

use swarmcast_media::{MediaTime, Piece};

/// A track that has been silent for this long, 0.7 s, may have been missed.
const SILENCE_TICKS: i64 = 63_000;

/// What one ffmpeg has been given.
#[derive(Default)]
pub struct LateSound {
    last_frame: Option<MediaTime>,
    /// In ticks, since its first frame.
    elapsed: i64,
    tracks: BTreeMap<u16, Heard>,
}

#[derive(Default)]
struct Heard {
    last: i64,
    /// It has begun after a silence. If it never has, ffmpeg had its chance, and another would do no better.
    is_late: bool,
}

impl LateSound {
    pub fn note(&mut self, piece: &Piece) {
        for &frame in &piece.frames {
            self.elapsed += frame.ticks_after(self.last_frame.replace(frame).unwrap_or(frame));
        }
        for &track in &piece.sounds {
            let heard = self.tracks.entry(track).or_default();
            heard.is_late |= self.elapsed - heard.last > SILENCE_TICKS;
            heard.last = self.elapsed;
        }
    }

    /// Whether an ffmpeg that began now would hear a track that this one, which has `encoded`, lacks.
    pub fn is_missed(&self, encoded: usize) -> bool {
        self.tracks.len() > encoded && self.late_tracks().next().is_some()
    }

    /// Those that have begun after a silence, and have not stopped again.
    pub fn late_tracks(&self) -> impl Iterator<Item = u16> {
        let is_back = |it: &Heard| it.is_late && self.elapsed - it.last <= SILENCE_TICKS;
        self.tracks.iter().filter(move |(_, it)| is_back(it)).map(|(&track, _)| track)
    }
}

#[cfg(test)]
mod tests {
    use std::ops::Range;

    use swarmcast_proto::Instant;

    use super::*;

    /// Five seconds, in which one track is heard during these tenths.
    fn heard(tenths: Range<i64>) -> LateSound {
        let mut late = LateSound::default();
        for tenth in 0..50 {
            late.note(&Piece {
                came: Instant::ZERO,
                bytes: Vec::new(),
                start: None,
                shape: None,
                frames: vec![MediaTime::from_ticks(9_000 * tenth)],
                decode_times: Vec::new(),
                cuts: vec![0],
                sounds: Vec::from_iter(tenths.contains(&tenth).then_some(7)),
                heard: None,
                is_still: false,
                lacks_picture: false,
                is_discontinuity: false,
            });
        }
        late
    }

    #[test]
    fn ffmpeg_is_replaced_only_for_sound_that_another_would_encode() {
        assert!(heard(30..50).is_missed(0));
        assert!(!heard(9..50).is_missed(1), "it was just in time");
        assert!(!heard(0..50).is_missed(0), "it cannot be decoded");
        assert!(!heard(20..30).is_missed(0), "it has stopped again");
    }
}
