//! Gives out an encoder's video to be saved while it is off air, and may be the only copy. See journal 3620.

use std::collections::VecDeque;

use swarmcast_proto::Instant;

use crate::ingest::source::TimestampedBytes;

/// It is all given out at once, and the disk's queue holds twice as much.
const MAX_BYTES: usize = 64_000_000;
/// What all reserves together may keep of video that the recording seems to have. One gap gives all of it out.
const LOOK_BACK_BYTES: usize = 96_000_000;

/// Copies of an encoder's latest reads, from the keyframe before the first that the recording may lack.
#[derive(Default)]
pub struct OffAir {
    reads: VecDeque<Read>,
    bytes: usize,
    /// The position of each keyframe, and when the reads that it needs began to come.
    keyframes: VecDeque<(Instant, Instant)>,
    is_saving: bool,
}

struct Read {
    came: Instant,
    bytes: Vec<u8>,
    /// A place in `bytes` at which a reader can begin, and the headers that it needs first.
    entry: Option<(usize, Vec<u8>)>,
}

/// Reads that are to be saved, and not played.
pub struct OffAirReads {
    /// They begin a stream, headers and all. If not, they follow the last.
    pub is_start: bool,
    pub reads: Vec<TimestampedBytes>,
}

impl OffAir {
    pub fn push(&mut self, came: Instant, bytes: &[u8], entry: Option<&(usize, Vec<u8>)>) {
        while self.bytes > MAX_BYTES {
            self.forget(1);
        }
        let read = Read { came, bytes: bytes.into(), entry: entry.cloned() };
        self.bytes += read.size();
        self.reads.push_back(read);
    }

    pub fn note_keyframe(&mut self, position: Instant, needs_from: Instant) {
        self.keyframes.push_back((position, needs_from));
    }

    /// Forgets the oldest groups until it is within its share as one of so many `reserves`, but none
    /// that ends after `recorded`.
    pub fn trim_to_share(&mut self, reserves: usize, recorded: Instant) {
        while self.bytes > MAX_BYTES.min(LOOK_BACK_BYTES / reserves)
            && let Some(&(keyframe, needs_from)) = self.keyframes.front()
            && keyframe <= recorded
        {
            self.keyframes.pop_front();
            self.begin_by(needs_from);
        }
    }

    /// The recording has everything up to this `position`.
    pub fn forget_before(&mut self, position: Instant) {
        let passed = self.keyframes.partition_point(|&(keyframe, _)| keyframe <= position);
        let Some((_, needs_from)) = self.keyframes.drain(..passed).next_back() else { return };
        self.begin_by(needs_from);
    }

    fn begin_by(&mut self, came: Instant) {
        let is_start = |it: &Read| it.entry.is_some() && it.came <= came;
        self.forget(self.reads.iter().rposition(is_start).unwrap_or(0));
    }

    fn forget(&mut self, count: usize) {
        self.bytes -= self.reads.drain(..count).map(|it| it.size()).sum::<usize>();
        let oldest = self.reads.front().map_or(Instant::NEVER, |it| it.came);
        self.keyframes.drain(..self.keyframes.partition_point(|&(_, from)| from < oldest));
    }

    pub fn is_saving(&self) -> bool {
        self.is_saving
    }

    /// Call it once after each read. The read with which the need ends is still given out.
    pub fn take(&mut self, is_needed: bool) -> Option<OffAirReads> {
        if !self.is_saving {
            return if is_needed { self.start() } else { None };
        }
        self.is_saving = is_needed;
        Some(OffAirReads { is_start: false, reads: vec![self.reads.back()?.copy()] })
    }

    /// Gives out all that it holds, unless it is being saved already.
    pub fn start(&mut self) -> Option<OffAirReads> {
        if self.is_saving {
            return None;
        }
        let mut entries = self.reads.iter().enumerate();
        let (first, (place, headers)) =
            entries.find_map(|(nth, read)| Some((nth, read.entry.clone()?)))?;
        let mut reads = Vec::from_iter(self.reads.range(first..).map(Read::copy));
        reads[0].1.splice(..place, headers);
        self.is_saving = true;
        Some(OffAirReads { is_start: true, reads })
    }
}

impl Read {
    fn copy(&self) -> TimestampedBytes {
        (self.came, self.bytes.clone())
    }

    fn size(&self) -> usize {
        size_of::<Self>() + self.bytes.len() + self.entry.as_ref().map_or(0, |it| it.1.len())
    }
}
