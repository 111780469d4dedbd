//! Puts objects together again from their pieces.

use std::collections::VecDeque;

use swarmcast_proto::Instant;

use super::{HEADING, LADDER, Object, PIECE, Piece};
use crate::mp4::boxes;

/// An object that has not grown for this many keyframes, which are a second apart, has been abandoned.
const ABANDONED_AFTER: u64 = 3;
/// A whole one waits this many for its initialisation section, which may come with a later one.
const INIT_PATIENCE: u64 = 30;
/// Bounds on those that wait for an earlier one.
const MAX_OPEN: usize = 1_024;
const MAX_OPEN_BYTES: usize = 8 * Object::MAX_BYTES;
/// Enough to include the last of each of a rendition's two tracks.
const MAX_RECENT: usize = 8;
/// Advertisements may each bring their own.
const MAX_INITS: usize = 16;

/// A segment or a partial segment.
pub(super) struct WholeObject {
    /// When it began to be sent.
    pub came: Instant,
    pub bytes: Vec<u8>,
    /// Its initialisation section, if that has been sent.
    pub init: Vec<u8>,
}

/// An object's digest and name.
type Key = ([u8; 8], Vec<u8>);

struct OpenObject {
    came: Instant,
    key: Key,
    total: usize,
    bytes: Vec<u8>,
    init_id: Option<[u8; 8]>,
    /// The count of keyframes at its last piece.
    heard_at: u64,
}

/// Follows one rendition's generations.
#[derive(Default)]
pub(super) struct ObjectReader {
    /// The start of a box.
    pending: Vec<u8>,
    /// In the order in which they began, which is how they are given out.
    open: VecDeque<OpenObject>,
    /// The last that began.
    recent: VecDeque<Key>,
    /// Those of an earlier run that this one may yet begin with.
    repeatable: Vec<Key>,
    /// By their ids, the last used last.
    inits: VecDeque<([u8; 8], Vec<u8>)>,
    /// For the object that begins in the next box.
    next_init_id: Option<[u8; 8]>,
    keyframes: u64,
    unfinished: u64,
}

/// Whether the stream that has these bytes at a keyframe is one of objects.
pub fn is_object_stream(keyframe: &[u8]) -> bool {
    keyframe.get(4..8) == Some(LADDER)
}

impl ObjectReader {
    /// Whether the run that has this first `keyframe` goes on where ours stopped, and so should be
    /// pushed here. It does if it begins with one of our last objects, which then counts once.
    pub fn resume(&mut self, keyframe: &[u8]) -> bool {
        // The generation may end within the piece, so its box need not be whole.
        let before = boxes::children(keyframe).take_while(|(kind, _)| kind != PIECE);
        let start = before.map(|(_, body)| 8 + body.len()).sum::<usize>() + 8;
        let first = keyframe.get(start..).and_then(Piece::parse);
        self.repeatable = self.recent.clone().into();
        is_object_stream(keyframe)
            && first.is_some_and(|it| self.recent.contains(&(it.digest, it.name.into())))
    }

    /// Takes the next generation. After a gap, that must be a keyframe.
    pub fn push(&mut self, came: Instant, bytes: &[u8], keyframe: bool) -> Vec<WholeObject> {
        self.keyframes += u64::from(keyframe);
        let mut pending = std::mem::take(&mut self.pending);
        pending.truncate(if keyframe { 0 } else { 2 * Object::MAX_BYTES });
        pending.extend(bytes);
        let mut used = 0;
        for (kind, body) in boxes::children(&pending) {
            used = body.as_ptr_range().end.addr() - pending.as_ptr().addr();
            match &kind {
                HEADING => self.next_init_id = self.read_heading(body),
                PIECE => Piece::parse(body).into_iter().for_each(|it| self.read_piece(came, it)),
                _ => {}
            }
        }
        self.pending = pending.split_off(used);
        self.take_whole()
    }

    /// Returns those that were still waiting, and how many in all have begun and not come whole.
    pub fn finish(&mut self) -> (Vec<WholeObject>, u64) {
        self.keyframes = u64::MAX;
        (self.take_whole(), self.unfinished)
    }

    fn take_whole(&mut self) -> Vec<WholeObject> {
        let mut whole = Vec::new();
        while let Some(first) = self.open.front() {
            let init = self.inits.iter().find(|it| Some(it.0) == first.init_id);
            let is_whole = first.bytes.len() >= first.total;
            let patience = match is_whole {
                false => ABANDONED_AFTER,
                true if first.init_id.is_some() && init.is_none() => INIT_PATIENCE,
                true => 0,
            };
            let has_room = self.open.len() < MAX_OPEN
                && self.open.iter().map(|it| it.bytes.len()).sum::<usize>() < MAX_OPEN_BYTES;
            if has_room && self.keyframes - first.heard_at < patience {
                break;
            }
            let init = init.map(|it| it.1.clone()).unwrap_or_default();
            let first = self.open.pop_front().filter(|_| is_whole);
            whole.extend(first.map(|it| WholeObject { came: it.came, bytes: it.bytes, init }));
            self.unfinished += u64::from(!is_whole);
        }
        whole
    }

    fn read_heading(&mut self, body: &[u8]) -> Option<[u8; 8]> {
        let (&id, sent) = body.split_first_chunk()?;
        let known = self.inits.iter().position(|it| it.0 == id);
        let known = known.and_then(|nth| self.inits.remove(nth));
        self.inits.drain(..self.inits.len().saturating_sub(MAX_INITS - 1));
        self.inits.extend(if sent.is_empty() { known } else { Some((id, sent.into())) });
        Some(id)
    }

    fn read_piece(&mut self, came: Instant, piece: Piece) {
        let Piece { digest, name, total, offset, bytes } = piece;
        let key: Key = (digest, name.into());
        let (init_id, heard_at) = (self.next_init_id.take(), self.keyframes);
        if offset == 0 && self.repeatable.extract_if(.., |it| *it == key).count() == 0 {
            self.recent.drain(..self.recent.len().saturating_sub(MAX_RECENT - 1));
            self.recent.push_back(key.clone());
            let (key, bytes) = (key.clone(), Vec::new());
            self.open.push_back(OpenObject { came, key, total, bytes, init_id, heard_at });
        }
        // Every track has begun by then, so what comes again later is played again, as an advertisement may be.
        if offset + bytes.len() >= total {
            self.repeatable.clear();
        }
        let alike = self.open.iter_mut().filter(|it| it.key == key && it.bytes.len() >= offset);
        if let Some(object) = alike.min_by_key(|it| it.bytes.len()) {
            object.bytes.extend(bytes.get(object.bytes.len() - offset..).unwrap_or_default());
            (object.heard_at, object.init_id) = (heard_at, init_id.or(object.init_id));
        }
    }
}
