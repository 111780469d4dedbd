//! Follows one folder of segments as it grows and is trimmed, and finds the records that the other origin wants.

use std::collections::BTreeMap;
use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use rustix::io::Errno;
use swarmcast_proto::copy::{Holdings, Inventory, Label};
use swarmcast_proto::{Instant, TimeDelta};

use super::summary::{Summaries, Summary};
use crate::clock;
use crate::log::disk::{Disk, Folder};
use crate::log::frame::{Piece, pieces};
use crate::log::shelf::{Kind, Shelf, Source};
use crate::log::{excused, trim};

/// Segments that have been deleted are noticed within this long, or as soon as one is read.
const LIST_INTERVAL: TimeDelta = TimeDelta::secs(5);
/// A segment that the disk has failed to read is tried again after this long, since that may pass.
const REREAD_INTERVAL: TimeDelta = TimeDelta::secs(30);

pub(super) struct Catalogue {
    pub shelf: Shelf,
    folder: Folder,
    summaries: Summaries,
    segments: BTreeMap<u64, Segment>,
    listed: Instant,
    /// All that [`Self::refresh`] has found it to grow by.
    pub grown_bytes: u64,
    /// For the log: the first segment that may have more than is durable.
    unsynced_from: Option<u64>,
    is_closed: Arc<AtomicBool>,
}

#[derive(Default)]
struct Segment {
    summary: Summary,
    /// How far that goes.
    read_bytes: u64,
    /// Another segment has been begun, and all of this one has been read.
    is_full: bool,
    /// Kept only while the segment grows, or the other origin wants some of it.
    entries: Option<Vec<Entry>>,
    /// When the disk failed to read some of it.
    failed: Option<Instant>,
}

struct Entry {
    label: Label,
    /// The record with its frame. In input, any before it that are of no session go with it.
    bytes: Range<u64>,
}

/// How far a search has come: a segment, and an entry in it.
#[derive(Default)]
pub(super) struct Position(u64, usize);

impl Catalogue {
    pub fn new(
        shelf: Shelf,
        data: &Path,
        unsynced_from: Option<u64>,
        is_closed: Arc<AtomicBool>,
    ) -> Self {
        let folder = shelf.folder_in(data);
        Self {
            shelf,
            summaries: Summaries::beside(&folder),
            folder,
            segments: BTreeMap::new(),
            listed: Instant::LONG_AGO,
            grown_bytes: 0,
            unsynced_from,
            is_closed,
        }
    }

    pub fn add_to(&self, held: &mut Holdings) {
        self.segments.values().for_each(|it| held.merge(&it.summary.held));
        if self.shelf == (Shelf { kind: Kind::Log, source: Source::Own }) {
            held.merge(&excused::read(&self.folder));
        }
    }

    /// The date before which retention has deleted records here, or 0.
    pub fn horizon_s(&self) -> u64 {
        if self.shelf.is_copy() {
            return trim::horizon_s(&self.folder);
        }
        // A full disk deletes from the log too, and that excuses nothing.
        let first = match self.shelf.kind {
            Kind::Log => trim::has_retired(&self.folder).then_some(0),
            Kind::Input | Kind::Reserve => trim::end_of_deletions(&self.folder),
        };
        let kept = first.map(|first| self.segments.range(first..));
        kept.into_iter().flatten().find_map(|(_, it)| it.summary.first_s).unwrap_or(0)
    }

    pub fn refresh(&mut self) -> io::Result<()> {
        self.list()?;
        let newest = self.segments.keys().next_back().copied();
        let is_due =
            |it: &&mut Segment| it.failed.is_some_and(|it| clock::now() - it > REREAD_INTERVAL);
        self.segments.values_mut().filter(is_due).for_each(|it| *it = Segment::default());
        for (&number, segment) in self.segments.iter_mut().filter(|(_, it)| !it.is_full) {
            if self.is_closed.load(Ordering::Relaxed) {
                return Err(io::ErrorKind::Interrupted.into());
            }
            let Some(file) = lasting(File::open(self.folder.path_of(number)))? else { continue };
            let mut len = file.metadata().map_or(0, |it| it.len());
            // A writer that starts cuts off what was left unfinished.
            if len < segment.read_bytes {
                *segment = Segment::default();
            }
            let is_full = Some(number) != newest;
            if !is_full && self.unsynced_from.is_some_and(|first| number >= first) {
                len = self
                    .folder
                    .ends()
                    .and_then(|it| it.get(&number).copied())
                    .unwrap_or(0)
                    .min(len);
            }
            let is_unread = is_full && segment.read_bytes == 0;
            match is_unread.then(|| self.summaries.read(number, &file)).flatten() {
                Some(summary) => segment.summary = summary,
                None => {
                    let before = segment.read_bytes;
                    segment.read_on(self.shelf.kind, (&self.folder, number), &file, len)?;
                    self.grown_bytes += segment.read_bytes - before;
                    if is_full && segment.failed.is_none() {
                        self.summaries.write(number, &file, &segment.summary);
                        segment.entries = None;
                    }
                }
            }
            segment.is_full = is_full;
        }
        Ok(())
    }

    /// The next record `from` there on that the `other` folder wants, if `parse` accepts it with its frames.
    /// One that cannot be read is no longer held, so the other folder's copy will replace it.
    pub fn next_wanted<T>(
        &mut self,
        other: &Inventory,
        from: &mut Position,
        parse: impl Fn(Label, Vec<u8>) -> Option<T>,
    ) -> io::Result<Option<T>> {
        let horizon_s = match self.shelf.kind {
            Kind::Log => other.horizon.log_s,
            Kind::Input => other.horizon.input_s,
            Kind::Reserve => other.horizon.reserve_s,
        };
        for (&number, segment) in self.segments.range_mut(from.0..) {
            if segment.summary.latest_s < horizon_s || other.held.includes(&segment.summary.held) {
                segment.entries.take_if(|_| segment.is_full);
                continue;
            }
            let Some(file) = lasting(File::open(self.folder.path_of(number)))? else {
                self.listed = Instant::LONG_AGO;
                continue;
            };
            if segment.entries.is_none() {
                let (mut again, len) =
                    (Segment::default(), file.metadata().map_or(0, |it| it.len()));
                again.read_on(self.shelf.kind, (&self.folder, number), &file, len)?;
                *segment = Segment { is_full: true, ..again };
            }
            let entries = segment.entries.get_or_insert_default();
            let mut nth = if number == from.0 { from.1 } else { 0 };
            while let Some(Entry { label, bytes }) = entries.get(nth) {
                if !other.wants(label) {
                    nth += 1;
                    continue;
                }
                let mut framed = vec![0; (bytes.end - bytes.start) as usize];
                let is_read = lasting(file.read_exact_at(&mut framed, bytes.start))?.is_some();
                let is_sound = is_read && matches!(pieces(&framed).last(), Some(Piece::Record(_)));
                if let Some(found) = is_sound.then(|| parse(label.clone(), framed)).flatten() {
                    *from = Position(number, nth + 1);
                    return Ok(Some(found));
                }
                if !is_read {
                    note_failure(&mut segment.failed, &self.folder.path_of(number));
                }
                entries.remove(nth);
                segment.summary = Summary::default();
                entries.iter().for_each(|it| segment.summary.add(&it.label));
            }
        }
        Ok(None)
    }

    fn list(&mut self) -> io::Result<()> {
        let newest = self.segments.keys().next_back();
        let has_grown = newest.is_none_or(|it| self.folder.path_of(it.saturating_add(1)).exists());
        // A full disk deletes each segment of the log as the third after it is begun.
        let has_shrunk =
            || self.segments.keys().rev().take(4).any(|&it| !self.folder.path_of(it).exists());
        if has_grown || has_shrunk() || clock::now() - self.listed >= LIST_INTERVAL {
            let listed = lasting(self.folder.list())?.unwrap_or_default();
            let is_there = |number| listed.binary_search_by_key(&number, |it| it.0).is_ok();
            self.segments.retain(|&number, _| is_there(number));
            listed.iter().for_each(|&(number, _)| _ = self.segments.entry(number).or_default());
            self.summaries.keep_only(is_there);
            self.listed = clock::now();
        }
        Ok(())
    }
}

impl Segment {
    /// Adds the whole records that lie before `len`.
    fn read_on(
        &mut self,
        kind: Kind,
        (folder, number): (&Folder, u64),
        file: &File,
        len: u64,
    ) -> io::Result<()> {
        let mut bytes = vec![0; len.saturating_sub(self.read_bytes) as usize];
        if lasting(file.read_exact_at(&mut bytes, self.read_bytes))?.is_none() {
            note_failure(&mut self.failed, &folder.path_of(number));
            // This passes over only the blocks that cannot be read.
            let whole = lasting(folder.read(number))?.unwrap_or_default();
            bytes = whole.get(self.read_bytes as usize..len as usize).unwrap_or_default().into();
        }
        let (entries, mut offset) = (self.entries.get_or_insert_default(), self.read_bytes);
        let mut sound_from = offset;
        for piece in pieces(&bytes) {
            offset += piece.span() as u64;
            if !matches!(piece, Piece::Record(_)) {
                sound_from = offset;
            }
            if let Piece::Record(record) = piece
                && let Some(label) = kind.label(record)
            {
                let start = if kind == Kind::Log {
                    offset - piece.span() as u64
                } else {
                    self.read_bytes.max(sound_from)
                };
                self.summary.add(&label);
                entries.push(Entry { label, bytes: start..offset });
                self.read_bytes = offset;
            }
        }
        Ok(())
    }
}

fn note_failure(failed: &mut Option<Instant>, segment: &Path) {
    if failed.replace(clock::now()).is_none() {
        tracing::warn!(
            "Some of {} cannot be read, so that is not copied for now.",
            segment.display()
        );
    }
}

/// `None` for an error that says something of the file. One that may pass, since the process is only short
/// of descriptors or memory, stays an error.
fn lasting<T>(outcome: io::Result<T>) -> io::Result<Option<T>> {
    let may_pass = |error: &io::Error| {
        matches!(Errno::from_io_error(error), Some(Errno::MFILE | Errno::NFILE | Errno::NOMEM))
    };
    match outcome {
        Err(error) if may_pass(&error) => Err(error),
        outcome => Ok(outcome.ok()),
    }
}
