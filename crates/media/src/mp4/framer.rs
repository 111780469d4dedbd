//! Finds initialisation segments and chunks in a stream of bytes, and finds them again after a gap.

use super::boxes::{self, FourCc};
use super::silence::Silence;
use super::{Chunk, Init, listed_samples};
use crate::Damage;
use crate::frame::Language;

/// Four seconds in one chunk at 60 Mbit/s.
const MAX_MDAT_BYTES: u64 = 32 << 20;
const MAX_OTHER_BOX_BYTES: u64 = 256 << 10;
/// They describe the file that the chunks were once in, or carry nothing that our players use.
const IGNORED: [&FourCc; 8] =
    [b"styp", b"sidx", b"ssix", b"prft", b"mfra", b"free", b"skip", b"uuid"];
/// What follows a `moof`'s length. Random bytes match once in 2^96 tries.
const MOOF_SIGNATURE: &[u8] = b"moof\0\0\0\x10mfhd";

pub enum Unit {
    /// It is now [`Framer::init`].
    Init,
    Chunk(Chunk),
}

/// Holds one unit at most, whatever it is fed.
#[derive(Default)]
pub struct Framer {
    pending: Vec<u8>,
    /// The bytes at the front of `pending` that have been dealt with.
    consumed: usize,
    /// An `ftyp` that awaits its `moov`, or a `moof` that awaits its `mdat`.
    opening: Option<(FourCc, Vec<u8>)>,
    is_lost: bool,
    pub init: Option<Init>,
    /// A `moov` has come that could not be used.
    has_bad_init: bool,
    /// The `emsg` boxes for the next chunk.
    event_boxes: Vec<u8>,
    /// With this, all but the video and the audio track of this index and language are removed, from the next keyframe on.
    /// So is either of those, while it has stopped.
    pub only_audio: Option<(usize, Option<Language>)>,
    silence: Silence,
    pub damage: Damage,
}

impl Framer {
    pub fn push(&mut self, bytes: &[u8]) {
        self.pending.drain(..std::mem::take(&mut self.consumed));
        self.pending.extend_from_slice(bytes);
    }

    /// Whether nothing of the next unit has come.
    pub fn is_empty(&self) -> bool {
        self.opening.is_none() && self.consumed == self.pending.len()
    }

    /// Whether what has come so far cannot be the start of a stream.
    pub fn is_hopeless(&self) -> bool {
        self.has_bad_init || (self.init.is_none() && self.damage.bytes > 0)
    }

    /// Drops what is incomplete. What follows may begin anywhere.
    pub fn skip(&mut self) {
        self.discard(self.pending.len() - self.consumed);
    }

    pub fn next_unit(&mut self) -> Option<Unit> {
        loop {
            if self.is_lost {
                self.resynchronise()?;
            }
            let all = &self.pending[self.consumed..];
            let mut rest = all;
            let (kind, len) = boxes::take_header(&mut rest)?;
            let is_known = matches!(&kind, b"ftyp" | b"moov" | b"moof" | b"mdat" | b"emsg");
            let limit = if &kind == b"mdat" { MAX_MDAT_BYTES } else { MAX_OTHER_BOX_BYTES };
            if len > limit || !(is_known || IGNORED.contains(&&kind)) {
                self.discard(1);
                continue;
            }
            let whole = all.get(..all.len() - rest.len() + len as usize)?.to_vec();
            self.consumed += whole.len();
            if is_known && let Some(unit) = self.accept(kind, whole) {
                return Some(unit);
            }
        }
    }

    /// The same for an encoder's own output, whose first samples may be [in its `moov`](listed_samples).
    pub fn next_of_encoder(&mut self) -> Option<Unit> {
        let unit = self.next_unit()?;
        if let (Unit::Init, Some(init)) = (&unit, &mut self.init)
            && listed_samples::are_in(&init.bytes)
        {
            self.opening = listed_samples::as_moof(&init.bytes).map(|it| (*b"moof", it));
            self.has_bad_init |= self.opening.is_none();
            init.bytes = listed_samples::removed_from(&init.bytes);
        }
        Some(unit)
    }

    fn accept(&mut self, kind: FourCc, whole: Vec<u8>) -> Option<Unit> {
        if &kind == b"emsg" {
            if (self.event_boxes.len() + whole.len()) as u64 > MAX_OTHER_BOX_BYTES {
                return self.count_damage(whole.len());
            }
            self.event_boxes.extend(whole);
            return None;
        }
        let (opened, mut bytes) = self.opening.take().unwrap_or_default();
        if matches!(&kind, b"ftyp" | b"moof") {
            self.opening = Some((kind, whole));
            return self.count_damage(bytes.len());
        }
        bytes.extend(whole);
        let len = bytes.len();
        let unit = match (&opened, &kind) {
            (b"ftyp", b"moov") => {
                self.init = Init::parse_with(
                    bytes,
                    self.only_audio.unwrap_or_default(),
                    self.only_audio.is_some(),
                );
                if let (Some(init), Some(_)) = (&mut self.init, self.only_audio) {
                    self.silence.leave_out_if_stopped(init);
                    init.remove_other_tracks();
                }
                self.has_bad_init |= self.init.is_none();
                self.init.as_ref().map(|_| Unit::Init)
            }
            (b"moof", b"mdat") => self.chunk(bytes).map(Unit::Chunk),
            _ => None,
        };
        unit.or_else(|| self.count_damage(len))
    }

    fn chunk(&mut self, bytes: Vec<u8>) -> Option<Chunk> {
        let (init, event_boxes) = (self.init.as_mut()?, std::mem::take(&mut self.event_boxes));
        let mut chunk = Chunk { event_boxes, ..Chunk::parse(bytes, init)? };
        if self.only_audio.is_some() {
            self.silence.note(&chunk);
            chunk.keyframe |= self.silence.leave_out_stopped_picture(init, &chunk);
            init.remove_other_runs(&mut chunk.bytes);
        }
        Some(chunk)
    }

    fn count_damage(&mut self, bytes: usize) -> Option<Unit> {
        self.damage.places += u64::from(bytes > 0 && !self.is_lost);
        self.damage.bytes += bytes as u64;
        None
    }

    fn discard(&mut self, bytes: usize) {
        let opening = self.opening.take().map_or(0, |(_, bytes)| bytes.len());
        self.count_damage(opening + bytes);
        (self.consumed, self.is_lost) = (self.consumed + bytes, true);
    }

    /// Discards up to the next `ftyp` or `moof`. `None` if more bytes are needed.
    fn resynchronise(&mut self) -> Option<()> {
        let (rest, window) = (&self.pending[self.consumed..], 4 + MOOF_SIGNATURE.len());
        let is_start =
            |it: &[u8]| &it[4..] == MOOF_SIGNATURE || (it[..3] == [0; 3] && &it[4..8] == b"ftyp");
        let found = rest.windows(window).position(is_start);
        self.discard(found.unwrap_or(rest.len().saturating_sub(window - 1)));
        found.map(|_| self.is_lost = false)
    }
}
