//! Decides where one run of one rendition is cut into pieces.

use std::num::Wrapping;
use std::time::Duration;

use blake3::Hasher;
use swarmcast_media::hls::{Description, Probe, Step};
use swarmcast_proto::{Generation, GenerationId, Manifest};

use super::pieces::{MOST_GENERATIONS, Piece, digest, longest};

/// A keyframe sooner than this after the last does not begin a piece.
const SHORTEST: Duration = Duration::from_millis(400);

/// Its pieces have yet to be numbered.
#[derive(Default)]
pub(super) struct Cutter {
    probe: Probe,
    /// What the probe last said, and its [`Piece::tracks`].
    tracks: Option<(Description, u32)>,
    open: Option<Piece>,
    /// Has the open piece's [`Probe::take_content`].
    hasher: Hasher,
    keyframe: Keyframe,
    /// No time has passed since it. A large picture fills several generations before its time is known.
    is_at_keyframe: bool,
    /// The timestamps jump in the last generation.
    pub has_just_broken: bool,
    /// The last piece was dropped, since it is encrypted, or in a codec that we cannot put in MPEG-TS.
    pub is_unsupported: bool,
}

/// The last, at which a piece may yet be made to begin.
#[derive(Default)]
struct Keyframe {
    seq: u32,
    date: Duration,
    /// Of what the open piece had before it.
    digest_before: u64,
    /// Has the content from it on.
    hasher: Hasher,
    /// The [`Step::cues`] from it on.
    cues: Wrapping<u32>,
}

impl Cutter {
    /// One that goes on after these generations, which begin with a keyframe and are in earlier pieces.
    pub fn after(earlier: &[Generation]) -> Self {
        let mut cutter = Self::default();
        for generation in earlier {
            let &Manifest { id, keyframe, .. } = generation.manifest();
            if keyframe {
                cutter.keyframe = Keyframe { seq: id.seq, ..Keyframe::default() };
            }
            cutter.keyframe.cues += cutter.probe.push(generation.bytes(), keyframe).cues;
        }
        if let Some(last) = earlier.last() {
            cutter.begin(last.id().next(), Duration::ZERO, false);
            cutter.open.iter_mut().for_each(|it| it.follows_break = false);
        }
        cutter
    }

    /// `None` until a keyframe, and for a stream that cannot be MPEG-TS.
    pub fn description(&self) -> Option<&Description> {
        self.probe.description()
    }

    /// Takes the next generation, which came at this `date`. Returns the piece that ends before it, if any does.
    pub fn push(&mut self, manifest: &Manifest, bytes: &[u8], date: Duration) -> Option<Piece> {
        if manifest.last {
            return self.finish();
        }
        let step = self.probe.push(bytes, manifest.keyframe);
        if self.tracks.as_ref().map(|(it, _)| it) != self.probe.description() {
            self.tracks = self.probe.description().map(|it| (it.clone(), fingerprint(it)));
        }
        let content = self.probe.take_content();
        let ended = self.take_step(manifest.id, manifest.keyframe, (&content, date), step);
        if let (Some(piece), Some((description, tracks))) = (&mut self.open, &self.tracks) {
            let bits = description.captions.iter().zip(0..);
            (piece.tracks, piece.captions) =
                (*tracks, bits.map(|(&it, at)| u8::from(it) << at).sum());
        }
        self.is_unsupported = self.tracks.is_none() && (self.is_unsupported || ended.is_some());
        ended.filter(|_| self.tracks.is_some())
    }

    /// The same for a generation that has been probed.
    pub fn take_step(
        &mut self,
        id: GenerationId,
        keyframe: bool,
        (content, date): (&[u8], Duration),
        step: Step,
    ) -> Option<Piece> {
        self.has_just_broken = step.is_break;
        if keyframe {
            let digest_before = digest(&self.hasher);
            self.keyframe = Keyframe { seq: id.seq, date, digest_before, ..Keyframe::default() };
            self.is_at_keyframe = true;
        }
        let is_due = self.open.as_ref().map_or(keyframe, |piece| {
            let stands_alone = piece.keyframe == piece.seqs.start;
            step.is_break
                || (step.changes_sound && self.is_at_keyframe)
                || (keyframe && (piece.duration >= SHORTEST || !stands_alone))
                || (!piece.duration.is_zero()
                    && piece.duration + step.duration > longest(0)
                    && !step.duration.is_zero())
        });
        let ended = if is_due { self.begin(id, date, step.is_break) } else { None };
        let piece = self.open.as_mut()?;
        if piece.date.is_zero() {
            piece.date = date;
        }
        piece.follows_break |= step.changes_sound;
        piece.seqs.end = id.seq + 1;
        piece.duration += step.duration;
        (piece.bytes, piece.frames) = (piece.bytes + step.bytes, piece.frames + step.frames);
        piece.cues += step.cues;
        self.keyframe.cues += step.cues;
        self.hasher.update(content);
        if self.is_at_keyframe {
            self.keyframe.hasher.update(content);
        }
        self.is_at_keyframe &= step.duration.is_zero();
        ended
    }

    fn begin(&mut self, id: GenerationId, date: Duration, is_break: bool) -> Option<Piece> {
        let inherits_break =
            self.open.as_ref().is_none_or(|it| it.follows_break && it.duration.is_zero());
        let (mut ended, keyframe) = (self.close(), &self.keyframe);
        let (start, date) =
            if self.is_at_keyframe { (keyframe.seq, keyframe.date) } else { (id.seq, date) };
        if let Some(piece) = &mut ended {
            (piece.seqs.end, piece.is_continued) = (start, !self.is_at_keyframe && !is_break);
            if self.is_at_keyframe {
                (piece.digest, piece.cues) = (keyframe.digest_before, piece.cues - keyframe.cues);
            }
        }
        self.hasher = if self.is_at_keyframe { keyframe.hasher.clone() } else { Hasher::new() };
        self.open = Some(Piece {
            epoch: id.epoch,
            keyframe: keyframe.seq,
            seqs: start..start,
            cues: keyframe.cues,
            date,
            follows_break: is_break || inherits_break,
            ..Piece::default()
        });
        ended
    }

    /// The piece that was growing.
    pub fn finish(&mut self) -> Option<Piece> {
        self.close().filter(|_| self.tracks.is_some())
    }

    fn close(&mut self) -> Option<Piece> {
        let is_playable =
            |it: &Piece| !it.duration.is_zero() && it.generations().1 <= MOST_GENERATIONS;
        Some(Piece { digest: digest(&self.hasher), ..self.open.take().filter(is_playable)? })
    }
}

fn fingerprint(description: &Description) -> u32 {
    let text = serde_json::to_vec(description).expect("it has only plain values");
    digest(Hasher::new().update(&text)) as u32
}
