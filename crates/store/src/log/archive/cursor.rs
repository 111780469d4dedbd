//! Goes through a folder of segments as it grows, reading only the start of each record.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::time::Duration;

use parking_lot::{Mutex, RwLock};
use swarmcast_proto::{Instant, Manifest, StreamKey, TimeDelta};

use super::contents::{Contents, Head};
use super::index::{Entry, Index, Source};
use super::recent::Recent;
use crate::clock;
use crate::log::disk::{Disk, Folder, read_past_errors};
use crate::log::frame::{HEADER_BYTES, pieces, record_len};
use crate::log::heads::first_keyframes_date;

/// Segments that have been deleted are noticed within this long.
const LIST_INTERVAL: TimeDelta = TimeDelta::secs(2);
/// A frame's header and the longest manifest.
const HEAD_BYTES: usize = 512;
/// A clock that was set may have put dates out of order by this much.
const DATE_SLACK: Duration = Duration::from_secs(3_600);

pub struct Cursor {
    pub source: Source,
    /// The last look missed something that was durable, as when a full disk has no room to note the log's end.
    pub is_end_unnoted: bool,
    /// The segments that were there when the folder was last `listed`.
    segments: Vec<u64>,
    listed: Instant,
    /// The segment and the offset of the next record.
    next: Option<(u64, u64)>,
    /// The records of that segment so far.
    heads: Vec<Head>,
    /// The disk has failed to read some of it.
    has_failed: bool,
}

impl Cursor {
    pub fn new(source: Source) -> Self {
        Self {
            source,
            is_end_unnoted: false,
            segments: Vec::new(),
            listed: Instant::LONG_AGO,
            next: None,
            heads: Vec::new(),
            has_failed: false,
        }
    }

    /// Brings `index` up to date with all that is durable in `folder`.
    pub fn advance(
        &mut self,
        folder: &Folder,
        (stream, window): (&StreamKey, TimeDelta),
        index: &RwLock<Index>,
        recent: &Mutex<Recent>,
    ) {
        let is_first_look = self.listed == Instant::LONG_AGO;
        self.list(folder, index, recent);
        let Some(&newest) = self.segments.last() else { return };
        let (first, mut offset) = self.next.unwrap_or_else(|| (self.first_in(folder, window), 0));
        for &segment in &self.segments[self.segments.partition_point(|&it| it < first)..] {
            offset = if segment == first { offset } else { 0 };
            // A segment is synced before the next is made. What is copied was durable where it came from.
            let durable = match self.source == Source::Log && segment == newest {
                true => folder.ends().and_then(|it| it.get(&segment).copied()).unwrap_or(0),
                false => u64::MAX,
            };
            let found = match File::open(folder.path_of(segment)) {
                Ok(file) => {
                    // A power cut may have undone the note of its end, and no later run writes that again.
                    let durable = match (is_first_look || self.is_end_unnoted) && segment == newest
                    {
                        true => durable.max(synced_len(&file).unwrap_or(0)),
                        false => durable,
                    };
                    let contents = Contents::beside(folder);
                    if offset == 0 {
                        self.heads.clear();
                        self.has_failed = false;
                    }
                    match (offset == 0 && segment != newest)
                        .then(|| contents.read(segment, &file))
                        .flatten()
                    {
                        Some(heads) => heads,
                        None => {
                            let end = file.metadata().map_or(0, |it| it.len()).min(durable);
                            let heads = scan(&file, &mut offset, end, &mut self.has_failed);
                            self.heads.extend_from_slice(&heads);
                            // After a failed read, the table would hide that part for good.
                            let is_whole = file.metadata().is_ok_and(|it| it.len() == offset);
                            if segment != newest && is_whole && !self.has_failed {
                                contents.write(segment, &file, &self.heads);
                            }
                            heads
                        }
                    }
                }
                Err(error) if is_passing(&error) => return,
                Err(_) => Vec::new(),
            };
            self.next = Some((segment, offset));
            if !found.is_empty() {
                let mut index = index.write();
                for Head { offset, len, manifest } in found {
                    let Some(manifest) = Manifest::of_record(&manifest) else { continue };
                    let entry = Entry::new(&manifest, (self.source, segment, offset), len);
                    index.add(&manifest, entry, stream);
                }
                index.settle();
                index.keep_within(window);
            }
        }
    }

    fn list(&mut self, folder: &Folder, index: &RwLock<Index>, recent: &Mutex<Recent>) {
        let has_grown = || self.segments.last().is_none_or(|it| folder.path_of(it + 1).exists());
        if clock::now() < self.listed + LIST_INTERVAL && !has_grown() {
            return;
        }
        let listed = match folder.list() {
            Err(error) if is_passing(&error) => return,
            listed => Vec::from_iter(listed.into_iter().flatten().map(|(number, _)| number)),
        };
        if self.listed == Instant::LONG_AGO || !listed.starts_with(&self.segments) {
            Contents::beside(folder).keep_only(&listed);
            let held = recent.lock().numbers();
            let is_there = |it: &Entry| {
                listed.binary_search(&it.segment).is_ok() || held.contains(&(it.seq, it.term))
            };
            index.write().retain(|entry| entry.source != self.source || is_there(entry));
            // In a folder that has been emptied, numbers begin again.
            self.next.take_if(|(segment, _)| listed.last().is_none_or(|last| last < segment));
        }
        (self.segments, self.listed) = (listed, clock::now());
    }

    /// The oldest segment that may have anything of the `window`, by their signed dates.
    fn first_in(&self, folder: &Folder, window: TimeDelta) -> u64 {
        let window = Duration::from_secs_f64(window.as_secs_f64()) + DATE_SLACK;
        let (mut newest, mut first) = (Duration::ZERO, None);
        for &segment in self.segments.iter().rev() {
            let file = File::open(folder.path_of(segment)).ok();
            let Some(date) = file.as_ref().and_then(first_keyframes_date) else { continue };
            newest = newest.max(date);
            if date + window > newest {
                first = None;
            } else if self.source == Source::Log {
                return segment;
            } else {
                // Copies are in no order, so an older segment may yet have some.
                first.get_or_insert(segment);
            }
        }
        first.unwrap_or(0)
    }
}

/// Makes all that has been written to `file` durable, and returns how much that is.
fn synced_len(file: &File) -> io::Result<u64> {
    let len = file.metadata()?.len();
    file.sync_data().map(|()| len)
}

/// The records from `offset` that end by `end`. What cannot be read is passed over, as damage is.
fn scan(file: &impl FileExt, offset: &mut u64, end: u64, has_failed: &mut bool) -> Vec<Head> {
    let end = end.min(u32::MAX.into());
    let (mut found, mut buffer) = (Vec::new(), [0; HEAD_BYTES]);
    while let left @ HEADER_BYTES.. = end.saturating_sub(*offset) as usize {
        let head = &mut buffer[..left.min(HEAD_BYTES)];
        *has_failed |= !read_past_errors(file, head, *offset);
        let Some(len) = record_len(head) else {
            let mut rest = vec![0; left];
            *has_failed |= !read_past_errors(file, &mut rest, *offset);
            *offset += pieces(&rest).next().map_or(left, |damage| damage.span()) as u64;
            continue;
        };
        if HEADER_BYTES + len > left {
            break;
        }
        let start = &head[HEADER_BYTES..];
        if let Some(manifest) =
            Manifest::of_record(start).and_then(|it| start.get(..it.encoded_len()))
        {
            found.push(Head { offset: *offset as u32, len: len as u32, manifest: manifest.into() });
        }
        *offset += (HEADER_BYTES + len) as u64;
    }
    found
}

/// The process is short of descriptors or memory, which says nothing of the files.
fn is_passing(error: &io::Error) -> bool {
    use rustix::io::Errno;
    matches!(Errno::from_io_error(error), Some(Errno::MFILE | Errno::NFILE | Errno::NOMEM))
}

#[cfg(test)]
mod tests {
    use std::ops::Range;

    use super::*;
    use crate::log::frame::frame;
    use crate::samples::generations;

    struct BadSector(Vec<u8>, Range<u64>);

    impl FileExt for BadSector {
        fn read_at(&self, bytes: &mut [u8], at: u64) -> io::Result<usize> {
            if at < self.1.end && self.1.start < at + bytes.len() as u64 {
                return Err(io::Error::from(rustix::io::Errno::IO));
            }
            bytes.copy_from_slice(&self.0[at as usize..][..bytes.len()]);
            Ok(bytes.len())
        }

        fn write_at(&self, _: &[u8], _: u64) -> io::Result<usize> {
            unimplemented!()
        }
    }

    #[test]
    fn a_sector_that_cannot_be_read_costs_only_the_record_that_begins_there() {
        let records = Vec::from_iter(generations("KKKKK").iter().map(|it| frame(&it.to_record())));
        let (second, bytes) = (records[0].len() as u64, records.concat());
        let (end, mut has_failed) = (bytes.len() as u64, false);
        let found = scan(&BadSector(bytes, second..second + 1), &mut 0, end, &mut has_failed);
        assert_eq!((found.len(), has_failed), (4, true));
    }
}
