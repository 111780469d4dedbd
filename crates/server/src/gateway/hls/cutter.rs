//! Decides where one run of one rendition is cut into pieces.

use std::time::Duration;

use swarmcast_media::hls::Step;
use swarmcast_proto::GenerationId;

use super::index::{Piece, longest};

/// A keyframe sooner than this after the last does not begin a piece.
const SHORTEST: Duration = Duration::from_millis(400);

/// A piece that has yet to be numbered.
pub(super) struct Cut {
    pub piece: Piece,
    pub follows_break: bool,
}

#[derive(Default)]
pub(super) struct Cutter {
    open: Option<Cut>,
    /// The last keyframe's number and date.
    keyframe: (u32, Duration),
    /// No time has passed since it. A large picture fills several generations before its time is known.
    is_at_keyframe: bool,
}

impl Cutter {
    /// One whose first piece begins at `id`, which is in the group of that `keyframe`.
    pub fn resume(id: GenerationId, keyframe: u32, date: Duration, follows_break: bool) -> Self {
        let mut cutter = Self { keyframe: (keyframe, date), ..Self::default() };
        cutter.begin(id, date, follows_break);
        cutter.open.iter_mut().for_each(|it| it.follows_break = follows_break);
        cutter
    }

    /// Takes the next generation, which came at this `date`. Returns the piece that ends before it, if any does.
    pub fn push(
        &mut self,
        id: GenerationId,
        keyframe: bool,
        date: Duration,
        step: Step,
    ) -> Option<Cut> {
        if keyframe {
            (self.keyframe, self.is_at_keyframe) = ((id.seq, date), true);
        }
        let is_due = self.open.as_ref().map_or(keyframe, |Cut { piece, .. }| {
            let stands_alone = piece.keyframe == piece.seqs.start;
            step.is_break
                || (step.changes_sound && self.is_at_keyframe)
                || (keyframe && (piece.duration >= SHORTEST || !stands_alone))
                || (!piece.duration.is_zero()
                    && piece.duration + step.duration > longest(0)
                    && !step.duration.is_zero())
        });
        let cut = if is_due { self.begin(id, date, step.is_break) } else { None };
        let Cut { piece, follows_break } = self.open.as_mut()?;
        *follows_break |= step.changes_sound;
        piece.seqs.end = id.seq + 1;
        piece.duration += step.duration;
        (piece.bytes, piece.frames) = (piece.bytes + step.bytes, piece.frames + step.frames);
        self.is_at_keyframe &= step.duration.is_zero();
        cut
    }

    fn begin(&mut self, id: GenerationId, date: Duration, is_break: bool) -> Option<Cut> {
        let (start, date) = if self.is_at_keyframe { self.keyframe } else { (id.seq, date) };
        let inherits_break =
            self.open.as_ref().is_none_or(|it| it.follows_break && it.piece.duration.is_zero());
        let mut ended = self.finish();
        if let Some(Cut { piece, .. }) = &mut ended {
            (piece.seqs.end, piece.is_continued) = (start, !self.is_at_keyframe && !is_break);
        }
        let piece = Piece {
            rendition: id.epoch.rendition,
            run: (id.epoch.count, id.epoch.nonce),
            keyframe: self.keyframe.0,
            seqs: start..start,
            date,
            ..Piece::default()
        };
        self.open = Some(Cut { piece, follows_break: is_break || inherits_break });
        ended
    }

    /// The piece that was growing.
    pub fn finish(&mut self) -> Option<Cut> {
        self.open.take().filter(|it| !it.piece.duration.is_zero())
    }
}
