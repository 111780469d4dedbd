//! Reads the stream's boxes as they come, for a viewer that wants each piece at once.

use super::{LADDER, Object, PIECE, ROOT};
use crate::bytes::{take_prefixed, take_u32};
use crate::mp4::boxes;

/// Some bytes of an object.
#[derive(Clone, Copy, Debug)]
pub struct Piece<'a> {
    /// See [`Object::digest`].
    pub digest: [u8; 8],
    /// See [`Object::name`].
    pub name: &'a [u8],
    /// The object's length.
    pub total: usize,
    /// Where in it the `bytes` begin.
    pub offset: usize,
    /// The bytes themselves.
    pub bytes: &'a [u8],
}

impl<'a> Piece<'a> {
    /// Reads the `body` of its box, or the start of that.
    pub(super) fn parse(body: &'a [u8]) -> Option<Self> {
        let (&digest, mut bytes) = body.split_first_chunk()?;
        let (total, offset) = (take_u32(&mut bytes)? as usize, take_u32(&mut bytes)? as usize);
        let name = take_prefixed(&mut bytes, 1)?;
        (total <= Object::MAX_BYTES).then_some(Self { digest, name, total, offset, bytes })
    }

    fn is_within_its_object(&self) -> bool {
        self.total.checked_sub(self.offset).is_some_and(|room| self.bytes.len() <= room)
    }
}

/// What one box says.
#[derive(Debug)]
pub enum Item<'a> {
    /// Each rendition's `BANDWIDTH`.
    Ladder(Vec<u32>),
    /// The hash of the folder that names are relative to.
    Root([u8; 16]),
    /// It lies within its object.
    Piece(Piece<'a>),
}

/// Follows a run of generations, from its first keyframe on. After a gap, make another.
#[derive(Default)]
pub struct ItemReader {
    /// The start of a box. `None` while a keyframe is awaited.
    pending: Option<Vec<u8>>,
}

impl ItemReader {
    /// Takes the next generation, and gives each box that it completes to `handle`.
    pub fn push(&mut self, bytes: &[u8], is_keyframe: bool, mut handle: impl FnMut(Item)) {
        let earlier = if is_keyframe { Some(Vec::new()) } else { self.pending.take() };
        let Some(mut pending) = earlier.filter(|it| it.len() <= 2 * Object::MAX_BYTES) else {
            return;
        };
        pending.extend(bytes);
        let mut used = 0;
        for (kind, body) in boxes::children(&pending) {
            used = body.as_ptr_range().end.addr() - pending.as_ptr().addr();
            let words = body.as_chunks().0.iter().map(|&word| u32::from_be_bytes(word));
            let item = match &kind {
                LADDER => Some(Item::Ladder(words.collect())),
                ROOT => body.try_into().ok().map(Item::Root),
                PIECE => Piece::parse(body).filter(Piece::is_within_its_object).map(Item::Piece),
                _ => None,
            };
            item.map(&mut handle);
        }
        pending.drain(..used);
        self.pending = Some(pending);
    }
}
