//! Lets another ffmpeg take over between two keyframes. See journal 625.
//!
//! It is given the input again from the last keyframe, and encodes only the pictures that are new.
//! Where that cannot be done, the latest of it is for an ffmpeg that encodes only sound. See journal 821.

use std::collections::VecDeque;
use std::ops::RangeInclusive;

use swarmcast_media::Piece;
use swarmcast_proto::TimeDelta;

/// More than this, or than 4 s, would take too long to decode again.
pub const MAX_BYTES: usize = 16 << 20;
const MAX_TICKS: i64 = 360_000;
/// It never takes this long to notice that sound is being missed.
const KEPT_FOR_SOUND: TimeDelta = TimeDelta::secs(4);

/// The input since a keyframe, or the end of that.
pub struct Replay {
    /// What a decoder needed first, at that keyframe.
    pub headers: Vec<u8>,
    pub pieces: VecDeque<Piece>,
    /// It begins at the keyframe, and is short enough to decode again.
    pub is_whole: bool,
    len: usize,
    /// When the earliest and the latest of its pictures are shown.
    shown: RangeInclusive<i64>,
}

impl Replay {
    /// Adds the next piece, or begins again if that is a keyframe.
    pub fn note(replay: &mut Option<Self>, piece: &Piece) {
        if piece.is_discontinuity || piece.start.is_some() {
            *replay = piece.start.clone().zip(piece.frames.first()).map(|(headers, first)| Self {
                headers,
                pieces: VecDeque::new(),
                is_whole: true,
                len: 0,
                shown: first.ticks()..=first.ticks(),
            });
        }
        let Some(Self { pieces, is_whole, len, shown, .. }) = replay else { return };
        pieces.push_back(piece.clone());
        *len += piece.bytes.len();
        for ticks in piece.frames.iter().map(|it| it.ticks()) {
            *shown = ticks.min(*shown.start())..=ticks.max(*shown.end());
        }
        *is_whole &= *len <= MAX_BYTES && shown.end() - shown.start() <= MAX_TICKS;
        while let Some(first) = pieces.front().filter(|_| !*is_whole && pieces.len() > 1)
            && (*len > MAX_BYTES || piece.came - first.came > KEPT_FOR_SOUND)
        {
            *len -= first.bytes.len();
            pieces.pop_front();
        }
    }

    /// If one ffmpeg can end within `piece`: how many of its bytes that one needs, and when the pictures
    /// up to there are shown. A B-frame comes after a picture that is shown later, and cannot be parted from it.
    pub fn cut_in(&self, piece: &Piece) -> Option<(usize, RangeInclusive<i64>)> {
        let times = Vec::from_iter(piece.frames.iter().map(|it| it.ticks()));
        let mut cuts =
            piece.cuts.iter().enumerate().filter(|_| self.is_whole && !piece.lacks_picture);
        cuts.find_map(|(nth, &cut)| {
            let latest = times[..nth].iter().copied().fold(*self.shown.end(), i64::max);
            let is_clean = times[nth..].iter().all(|&it| it > latest);
            is_clean.then(|| (cut, *self.shown.start()..=latest))
        })
    }
}

#[cfg(test)]
mod tests {
    use swarmcast_media::MediaTime;
    use swarmcast_proto::Instant;

    use super::*;

    /// Pictures of ten bytes each, by their numbers in the order of showing. Number 0 is a keyframe.
    fn piece(numbers: &[i64]) -> Piece {
        Piece {
            came: Instant::ZERO,
            bytes: vec![0; 10 * numbers.len()],
            start: numbers.starts_with(&[0]).then(Vec::new),
            frames: numbers.iter().map(|it| MediaTime::from_ticks(3_600 * it)).collect(),
            decode_times: Vec::new(),
            cuts: (0..numbers.len()).map(|nth| 10 * nth).collect(),
            shape: None,
            sounds: Vec::new(),
            heard: None,
            is_still: false,
            lacks_picture: false,
            is_discontinuity: false,
        }
    }

    fn after(numbers: &[i64]) -> Option<Replay> {
        let mut replay = None;
        numbers.iter().for_each(|&it| Replay::note(&mut replay, &piece(&[it])));
        replay
    }

    #[test]
    fn no_b_frame_is_parted_from_the_picture_that_is_shown_after_it() {
        let replay = after(&[0, 3]).unwrap();
        assert_eq!(replay.cut_in(&piece(&[1, 2])), None);
        assert_eq!(replay.cut_in(&piece(&[1, 2, 6])), Some((20, 0..=3 * 3_600)));
    }

    #[test]
    fn no_more_than_four_seconds_are_decoded_again() {
        let can_cut_at = |n| after(&Vec::from_iter(0..n)).unwrap().cut_in(&piece(&[n])).is_some();
        assert!(can_cut_at(100) && !can_cut_at(200));
    }
}
