//! Puts objects together again from their pieces.

use std::collections::VecDeque;

use super::{HEADING, LADDER, Object, PIECE};
use crate::bytes::{take_prefixed, take_u32};
use crate::mp4::boxes;

/// A rendition has two tracks, so with this many objects open the oldest has been abandoned.
const MAX_OPEN: usize = 4;
/// Advertisements may each bring their own.
const MAX_INITS: usize = 16;

/// A segment or a partial segment.
pub(super) struct WholeObject {
    pub bytes: Vec<u8>,
    /// Its initialisation section, if that has been sent.
    pub init: Vec<u8>,
}

/// Follows one rendition's generations.
#[derive(Default)]
pub(super) struct ObjectReader {
    /// The start of a box.
    pending: Vec<u8>,
    open: VecDeque<([u8; 8], WholeObject)>,
    /// By their digests, the last used last.
    inits: VecDeque<([u8; 8], Vec<u8>)>,
    /// For the object that begins in the next box.
    next_init: Vec<u8>,
    begun: u64,
    finished: u64,
}

/// Whether the stream that has these bytes at a keyframe is one of objects.
pub fn is_object_stream(keyframe: &[u8]) -> bool {
    keyframe.get(4..8) == Some(LADDER)
}

impl ObjectReader {
    /// Takes the next generation. After a gap, that must be a keyframe.
    pub fn push(&mut self, bytes: &[u8], keyframe: bool) -> Vec<WholeObject> {
        let mut pending = std::mem::take(&mut self.pending);
        pending.truncate(if keyframe { 0 } else { 2 * Object::MAX_BYTES });
        pending.extend(bytes);
        let (mut whole, mut used) = (Vec::new(), 0);
        for (kind, body) in boxes::children(&pending) {
            used = body.as_ptr_range().end.addr() - pending.as_ptr().addr();
            match &kind {
                HEADING => self.next_init = self.read_heading(body).unwrap_or_default(),
                PIECE => whole.extend(self.read_piece(body)),
                _ => {}
            }
        }
        self.pending = pending.split_off(used);
        whole
    }

    /// How many objects have begun, and not come whole.
    pub fn unfinished(&self) -> u64 {
        self.begun - self.finished
    }

    fn read_heading(&mut self, body: &[u8]) -> Option<Vec<u8>> {
        let (&digest, sent) = body.split_first_chunk()?;
        let known = self.inits.iter().position(|it| it.0 == digest);
        let known = known.and_then(|nth| self.inits.remove(nth)).map(|(_, init)| init);
        let init = if sent.is_empty() { known? } else { sent.into() };
        self.inits.drain(..self.inits.len().saturating_sub(MAX_INITS - 1));
        self.inits.push_back((digest, init.clone()));
        Some(init)
    }

    fn read_piece(&mut self, body: &[u8]) -> Option<WholeObject> {
        let (&digest, mut rest) = body.split_first_chunk()?;
        let (total, offset) = (take_u32(&mut rest)? as usize, take_u32(&mut rest)? as usize);
        let (_name, init) = (take_prefixed(&mut rest, 1)?, std::mem::take(&mut self.next_init));
        if offset == 0 && total <= Object::MAX_BYTES {
            self.begun += 1;
            self.open.drain(..self.open.len().saturating_sub(MAX_OPEN - 1));
            self.open.push_back((digest, WholeObject { bytes: Vec::new(), init }));
        }
        let nth = self.open.iter().position(|it| (it.0, it.1.bytes.len()) == (digest, offset))?;
        let (_, mut object) = self.open.remove(nth)?;
        object.bytes.extend(rest);
        if object.bytes.len() < total {
            self.open.push_back((digest, object));
            return None;
        }
        self.finished += 1;
        Some(object)
    }
}
