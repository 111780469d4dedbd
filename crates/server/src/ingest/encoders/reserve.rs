//! Follows an encoder's stream, so that it can go on air at any keyframe.

use std::collections::VecDeque;

use swarmcast_media::{HeaderKeeper, InputError, InputReader, TsHandling};
use swarmcast_proto::{Instant, TimeDelta};

use crate::ingest::source::TimestampedBytes;

/// Older video would not be played.
const KEPT: TimeDelta = TimeDelta::secs(6);
const MAX_BYTES: usize = 32 << 20;
/// A keyframe's tables, and its first bytes, come at most this long before its date.
const LEAD: TimeDelta = TimeDelta::millis(100);

struct Read {
    came: Instant,
    bytes: Vec<u8>,
    /// A place in `bytes` at which a reader can begin, and the headers that it needs first.
    entry: Option<(usize, Vec<u8>)>,
}

/// The last seconds of an encoder that is not on air.
#[derive(Default)]
pub struct Reserve {
    headers: HeaderKeeper,
    has_begun: bool,
    reads: VecDeque<Read>,
    bytes: usize,
    reader: Option<InputReader>,
    keyframes: VecDeque<Instant>,
}

impl Reserve {
    /// Takes note of `bytes` that have gone on air, and forgets all that was held.
    pub fn pass(&mut self, bytes: &[u8]) {
        let headers = std::mem::take(&mut self.headers);
        *self = Self { headers, has_begun: true, ..Self::default() };
        self.headers.push(bytes);
    }

    /// Keeps a read that has not.
    pub fn hold(&mut self, (came, bytes): TimestampedBytes) {
        let place = self.headers.push(&bytes);
        let entry = match std::mem::replace(&mut self.has_begun, true) {
            false => Some((0, Vec::new())),
            true => place.map(|place| (place, self.headers.headers())),
        };
        let read = Read { came, bytes, entry };
        self.find_keyframes(&read);
        self.bytes += read.size();
        self.reads.push_back(read);
        while self.reads.front().is_some_and(|it| came - it.came > KEPT) || self.bytes > MAX_BYTES {
            self.bytes -= self.reads.pop_front().map_or(0, |it| it.size());
        }
        self.keyframes.retain(|&it| came - it < KEPT - LEAD);
    }

    fn find_keyframes(&mut self, read: &Read) {
        let parts = match (&mut self.reader, read.as_first()) {
            (Some(reader), _) => reader.push(read.came, &read.bytes),
            (None, Some(first)) => {
                self.reader.insert(InputReader::new(TsHandling::Carry)).push(read.came, &first)
            }
            (None, None) => return,
        };
        match parts {
            Ok(parts) => {
                self.keyframes.extend(parts.iter().filter(|it| it.keyframe).map(|it| it.came))
            }
            // Only ffmpeg can read it, and that finds a keyframe for itself.
            Err(InputError::UnsupportedCodec) => {
                self.keyframes.push_back(read.came);
                self.reader = None;
            }
            Err(_) => self.reader = None,
        }
    }

    /// The first keyframe that it holds from `moment` on.
    pub fn keyframe_from(&self, moment: Instant) -> Option<Instant> {
        self.keyframes.iter().copied().find(|&it| it >= moment)
    }

    /// A whole stream, headers and all, that begins just before this `keyframe`.
    pub fn take_from(&mut self, keyframe: Instant) -> Vec<TimestampedBytes> {
        let is_before = |it: &Read| it.entry.is_some() && it.came <= keyframe - LEAD;
        let start = self.reads.iter().rposition(is_before).unwrap_or(0);
        let mut reads = self.reads.drain(..).skip(start);
        let first = reads.find_map(|it| Some((it.came, it.as_first()?)));
        let stream = first.into_iter().chain(reads.map(|it| (it.came, it.bytes))).collect();
        self.pass(&[]);
        stream
    }
}

impl Read {
    fn size(&self) -> usize {
        size_of::<Self>() + self.bytes.len() + self.entry.as_ref().map_or(0, |it| it.1.len())
    }

    fn as_first(&self) -> Option<Vec<u8>> {
        self.entry.as_ref().map(|(place, headers)| [headers, &self.bytes[*place..]].concat())
    }
}
