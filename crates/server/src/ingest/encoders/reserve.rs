//! Follows an encoder's stream, so that it can go on air at any keyframe, and off air at any picture.

use std::collections::VecDeque;

use swarmcast_media::{HeaderKeeper, MediaTime, PictureReader, Piece, Splitter, ts};
use swarmcast_proto::{Instant, TimeDelta};

use super::comparisons::Recent;
use super::timeline::Timeline;
use crate::ingest::source::TimestampedBytes;

/// This much is kept beyond the lag of the encoder on air, so that the recording can go on from that one.
const KEPT: TimeDelta = TimeDelta::secs(20);
const MAX_BYTES: usize = 32 << 20;
/// There is so much more room for each second of that lag, up to this many.
const BYTES_PER_LATE_S: f64 = (8 << 20) as f64;
const MAX_LATE_S: f64 = 28.0;
/// The keyframes of further video tracks come at most this long before the first's.
const LEAD: TimeDelta = TimeDelta::millis(100);
/// Frames that are further apart have a gap between them. A muxer bundles less sound than this.
const LONGEST_STEP: TimeDelta = TimeDelta::millis(500);

#[derive(Clone)]
struct Read {
    /// No other has the same.
    came: Instant,
    bytes: Vec<u8>,
    /// A place in `bytes` at which a reader can begin, and the headers that it needs first.
    entry: Option<(usize, Vec<u8>)>,
    /// Of the latest frame that is known to begin in it.
    position: Option<Instant>,
}

#[derive(Clone, Copy)]
pub struct Keyframe {
    /// That of the read in which it begins.
    came: Instant,
    pub time: MediaTime,
    pub position: Instant,
}

/// A keyframe, and the first read that is needed for it.
#[derive(Clone, Copy)]
pub struct Start {
    pub keyframe: Keyframe,
    read: usize,
}

/// What an encoder has lately sent that has not gone on air.
#[derive(Default)]
pub struct Reserve {
    pub timeline: Timeline,
    /// The furthest position that has come.
    pub reached: Option<Instant>,
    /// And that has been given out, or dropped.
    pub released: Option<Instant>,
    /// It is kept only while there is another encoder, and is dropped if the timestamps jump.
    pub recent: Option<Recent>,
    /// Frames are missing before or in the latest read, or only its sound has gone on.
    pub has_skipped: bool,
    headers: HeaderKeeper,
    splitter: Splitter,
    pictures: PictureReader,
    last_came: Option<Instant>,
    reads: VecDeque<Read>,
    bytes: usize,
    keyframes: VecDeque<Keyframe>,
    /// Copies of the last reads that have been given out, as far back as their keyframe.
    group: VecDeque<Read>,
    group_bytes: usize,
}

impl Reserve {
    /// Keeps a read, while the encoder on air has this `lag`. Returns whether it has completed a picture.
    pub fn hold(&mut self, now: Instant, (came, bytes): TimestampedBytes, lag: TimeDelta) -> bool {
        let place = self.headers.push(&bytes);
        let (came, entry) = match self.last_came {
            None => (came, Some((0, Vec::new()))),
            Some(last) => {
                let entry = place.map(|place| (place, self.headers.headers()));
                (came.max(last + TimeDelta::micros(1)), entry)
            }
        };
        self.last_came = Some(came);
        // Whoever reads it on air says what is wrong with it.
        let pieces = self.splitter.push(came, &bytes).unwrap_or_default();
        self.splitter.take_events();
        let pictures = self.pictures.push(&bytes);
        self.recent.iter_mut().for_each(|it| it.push(came, &bytes, entry.as_ref()));
        let read = Read { came, bytes, entry, position: None };
        let late_s = lag.as_secs_f64().clamp(0.0, MAX_LATE_S);
        while self.reads.front().is_some_and(|it| came - it.came > KEPT + lag)
            || self.bytes > MAX_BYTES + (late_s * BYTES_PER_LATE_S) as usize
        {
            self.release(1);
        }
        self.bytes += read.size();
        self.reads.push_back(read);
        self.has_skipped = false;
        pieces.iter().for_each(|piece| self.follow(now, piece));
        let has_picture = !pictures.is_empty();
        self.recent.take_if(|_| self.timeline.has_jumped);
        self.timeline.remember(pictures);
        has_picture
    }

    fn follow(&mut self, now: Instant, piece: &Piece) {
        let mut latest = None;
        for &time in &piece.decode_times {
            let last = self.timeline.latest_position();
            let position = self.timeline.advance(now, time);
            self.has_skipped |= last.is_some_and(|it| position - it > LONGEST_STEP);
            if latest.replace(position).is_none() && piece.start.is_some() {
                self.keyframes.push_back(Keyframe { came: piece.came, time, position });
            }
        }
        let latest = latest.or_else(|| self.timeline.position_of_lone_sound(now, piece.heard?));
        self.has_skipped |= latest.is_some() && piece.decode_times.is_empty();
        self.reached = self.reached.max(latest);
        let label = match self.reads.binary_search_by_key(&piece.came, |it| it.came) {
            Ok(nth) => &mut self.reads[nth].position,
            Err(_) => &mut self.released,
        };
        *label = latest.max(*label);
    }

    /// Gives out all that it holds.
    pub fn release_all(&mut self) -> Vec<TimestampedBytes> {
        self.release(self.reads.len())
    }

    /// Gives out what is sure to come before `position`, whatever follows.
    pub fn release_before(&mut self, position: Instant) -> Vec<TimestampedBytes> {
        let is_before = |read: &Read| read.position.is_some_and(|it| it < position);
        self.release(self.reads.iter().rposition(is_before).unwrap_or(0))
    }

    /// Gives out all the rest that comes before `position`, as the end of a stream.
    pub fn end_at(&mut self, position: Instant) -> Vec<TimestampedBytes> {
        let all = Vec::from_iter(self.reads.iter().flat_map(|it| &it.bytes).copied());
        let is_beyond = |it: &ts::FrameStart| {
            it.is_video && self.timeline.position_of(it.time) >= Some(position)
        };
        // A reader drops half a tag of FLV, but would take half a picture of MPEG-TS for a whole one.
        let mut left =
            ts::frame_starts(&all).find(is_beyond).map(|it| it.place).unwrap_or_else(|| {
                let before = self.reads.iter().take_while(|it| it.position < Some(position));
                before.map(|it| it.bytes.len()).sum()
            });
        let mut reads = self.release_all();
        reads.retain_mut(|(_, bytes)| {
            bytes.truncate(left);
            left -= bytes.len();
            !bytes.is_empty()
        });
        reads
    }

    fn release(&mut self, count: usize) -> Vec<TimestampedBytes> {
        let mut released = Vec::new();
        for read in self.reads.drain(..count) {
            self.bytes -= read.size();
            self.released = self.released.max(read.position);
            released.push((read.came, read.bytes.clone()));
            self.group_bytes += read.size();
            self.group.push_back(read);
        }
        let oldest = self.reads.front().map_or(Instant::NEVER, |it| it.came);
        let passed = self.keyframes.partition_point(|it| it.came < oldest);
        let needed_from = self.keyframes.drain(..passed).next_back().map(|it| it.came - LEAD);
        let is_start = |it: &Read| it.entry.is_some() && Some(it.came) <= needed_from;
        let first = needed_from.and_then(|_| self.group.iter().rposition(is_start));
        let kept = self.group.len() - first.unwrap_or(0);
        while self.group.len() > kept || self.group_bytes > MAX_BYTES {
            self.group_bytes -= self.group.pop_front().expect("it has bytes").size();
        }
        released
    }

    /// A whole stream, headers and all, that has all that has not been given out.
    pub fn rest(&self) -> impl Iterator<Item = &[u8]> {
        let mut reads = self.group.iter().chain(&self.reads);
        let first = reads.find_map(|read| {
            let (place, headers) = read.entry.as_ref()?;
            Some([&headers[..], &read.bytes[*place..]])
        });
        first.into_iter().flatten().chain(reads.map(|it| &it.bytes[..]))
    }

    /// The first place at which it can begin with no picture at or before this `position`.
    pub fn start_after(&self, position: Option<Instant>) -> Option<Start> {
        let passed = self.keyframes.partition_point(|it| Some(it.position) <= position);
        let last_passed = passed.checked_sub(1).map(|it| self.keyframes[it].came);
        let entries = self.reads.iter().enumerate();
        let entries = entries.filter(|(_, it)| it.entry.is_some() && Some(it.came) > last_passed);
        self.keyframes.range(passed..).find_map(|&keyframe| {
            let mut before = entries.clone().take_while(|(_, read)| {
                let is_at_start = read.entry.as_ref().is_some_and(|&(place, _)| place == 0);
                read.came < keyframe.came || (read.came == keyframe.came && is_at_start)
            });
            let well_before = before.clone().filter(|(_, it)| it.came <= keyframe.came - LEAD);
            Some(Start { keyframe, read: well_before.last().or(before.next())?.0 })
        })
    }

    /// A whole stream, headers and all, that begins there.
    pub fn take_from(&mut self, start: Start) -> Vec<TimestampedBytes> {
        self.release(start.read);
        let (place, headers) = self.reads[0].entry.clone().expect("a start has an entry");
        let mut stream = self.release_all();
        stream[0].1.splice(..place, headers);
        stream
    }
}

impl Read {
    fn size(&self) -> usize {
        size_of::<Self>() + self.bytes.len() + self.entry.as_ref().map_or(0, |it| it.1.len())
    }
}
