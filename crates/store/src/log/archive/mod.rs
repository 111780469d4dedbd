//! The last hours of the log, indexed by time, for HLS and for those who rewind. See journal 1440.
//!
//! It indexes the log by its files, on a thread of its own, so live video never waits for it.

mod contents;
mod cursor;
mod folders;
mod index;
mod logs;
mod recent;
mod records;
mod runs;
mod storyline;
#[cfg(test)]
mod storyline_tests;
#[cfg(test)]
mod tests;
mod track;

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, AtomicU32, Ordering::SeqCst};
use std::sync::{Arc, Weak};
use std::time::Duration;
use std::{io, thread};

use parking_lot::{Mutex, RwLock, RwLockReadGuard};
use swarmcast_proto::{Generation, GenerationId, Manifest, StreamKey, TimeDelta};

use self::cursor::Cursor;
use self::folders::{folder_of, has_spare_room};
pub use self::index::Index;
use self::index::{Entry, Source};
pub use self::logs::Logs;
use self::recent::Recent;
pub use self::storyline::SAME_KEYFRAME;
pub use self::track::Group;
use super::frame::{Piece, pieces};
use super::{Outlasting, Past, PastWatch};
use crate::on_demand::OnDemand;

const FOLLOW_INTERVAL: Duration = Duration::from_millis(100);

/// What can be played again. Clones share it. Only [`Self::read`] waits for the disk.
#[derive(Clone)]
pub struct Archive(Arc<Shared>);

struct Shared {
    data: PathBuf,
    stream: StreamKey,
    window: TimeDelta,
    index: RwLock<Index>,
    recent: Mutex<Recent>,
    is_loaded: AtomicBool,
    begins_s: AtomicU32,
    /// What the copy from the other origin says.
    copy: PastWatch,
    /// What it said before the index last went through the files.
    past: Mutex<Past>,
    outlasting: Mutex<Option<Outlasting>>,
    follower: OnDemand,
}

impl Archive {
    /// For the data folder `data`, as far as `window` before its newest video. It reads nothing
    /// until it is first asked.
    pub fn open(data: &Path, stream: StreamKey, window: TimeDelta, copy: PastWatch) -> Self {
        Self(Arc::new(Shared {
            data: data.into(),
            stream,
            window,
            index: RwLock::default(),
            recent: Mutex::default(),
            is_loaded: false.into(),
            begins_s: 0.into(),
            copy,
            past: Past::Behind.into(),
            outlasting: Mutex::default(),
            follower: OnDemand::default(),
        }))
    }

    /// Whether it has all that the other origin has. Until it is loaded, it is behind.
    pub fn past(&self) -> Past {
        if !self.is_loaded() {
            return Past::Behind;
        }
        // Good news waits until the index has what was copied. Bad news does not wait.
        let past = match self.0.copy.peek() {
            lacking @ (Past::Behind | Past::Short) => lacking,
            Past::Whole | Past::Partial => *self.0.past.lock(),
        };
        let outlasting = self.0.copy.outlasting().or(*self.0.outlasting.lock());
        let is_cut_short = |it: &Outlasting| past != Past::Behind && self.ends_before(it.until);
        outlasting.filter(is_cut_short).map_or(past, |it| it.past)
    }

    /// Whether the other server is there, and is known to have video after the end of ours. `None` until it is loaded.
    pub fn is_outlasted(&self) -> Option<bool> {
        match self.0.copy.outlasting() {
            Some(Outlasting { until, past: Past::Behind, is_billed: true }) => {
                self.is_loaded().then(|| self.ends_before(until))
            }
            _ => Some(false),
        }
    }

    fn ends_before(&self, date: TimeDelta) -> bool {
        self.index().span().is_none_or(|it| it.end < date)
    }

    /// How far back it may reach.
    pub fn window(&self) -> TimeDelta {
        self.0.window
    }

    /// Whether it has been through what was on the disk.
    pub fn is_loaded(&self) -> bool {
        self.follow();
        self.0.is_loaded.load(SeqCst)
    }

    /// The Unix second in which its oldest video lies, or 0. It takes no lock.
    pub fn begins_s(&self) -> u32 {
        self.follow();
        self.0.begins_s.load(SeqCst)
    }

    /// Keeps a `generation` that has just become durable for a while, whatever becomes of its file.
    pub fn hold(&self, generation: &Generation) {
        self.0.recent.lock().push(crate::clock::now(), generation.clone());
    }

    /// Frees those, once nothing is being broadcast.
    pub fn release(&self) {
        *self.0.recent.lock() = Recent::default();
    }

    /// Says that the broadcast is over. One that is ended while no origin runs has no generation to say so.
    pub fn end(&self) {
        self.0.index.write().end();
    }

    /// Whether the broadcast is over.
    pub fn is_over(&self) -> bool {
        self.index().is_over()
    }

    /// A rendition's groups that can grow no more, in the order in which they were broadcast.
    pub fn groups(&self, rendition: u8) -> Vec<Group> {
        let index = self.index();
        let groups = index.storyline(rendition).groups();
        groups.filter(|it| it.first.epoch.rendition == rendition).copied().collect()
    }

    /// So many generations in a row, verified. One that cannot be read is in no group from then on.
    pub fn read(&self, first: GenerationId, count: u32) -> io::Result<Vec<Generation>> {
        self.read_with(first, count, |record| Generation::from_record(record, &self.0.stream))
    }

    /// Their records, whose checksums are right. Viewers verify the rest.
    pub(crate) fn read_records(&self, first: GenerationId, count: u32) -> io::Result<Vec<Vec<u8>>> {
        self.read_with(first, count, |record| Some(record.to_vec()))
    }

    fn read_with<T>(
        &self,
        first: GenerationId,
        count: u32,
        parse: impl Fn(&[u8]) -> Option<T>,
    ) -> io::Result<Vec<T>> {
        let entries = self.index().entries(first, count).ok_or(io::ErrorKind::NotFound)?;
        let read = |entry: &Entry| {
            let id = GenerationId { seq: entry.seq, ..first };
            let held = self.0.recent.lock().get(id, entry.term);
            if let Some(parsed) = held.and_then(|it| parse(&it.to_record())) {
                return Ok(parsed);
            }
            let path = folder_of(&self.0.data, entry.source).path_of(entry.segment);
            let mut framed = vec![0; entry.framed_len()];
            // A lack of descriptors says nothing of the record.
            let is_read = match File::open(path) {
                Err(error) if error.kind() != io::ErrorKind::NotFound => return Err(error),
                file => file.and_then(|it| it.read_exact_at(&mut framed, entry.offset.into())),
            };
            // Another segment may have been given the same number since it was indexed.
            let is_its = |it: Manifest| it.id == id && it.term().check() == entry.term;
            let is_wanted = |record| Manifest::of_record(record).is_some_and(is_its);
            let parsed = match is_read.map(|()| pieces(&framed).next()) {
                Ok(Some(Piece::Record(record))) if is_wanted(record) => parse(record),
                _ => None,
            };
            parsed.ok_or_else(|| {
                self.0.index.write().forget(id);
                io::ErrorKind::NotFound.into()
            })
        };
        entries.iter().map(read).collect()
    }

    /// The index, which is kept up to date from now on.
    pub fn index(&self) -> RwLockReadGuard<'_, Index> {
        self.follow();
        self.0.index.read()
    }

    fn follow(&self) {
        let shared = Arc::downgrade(&self.0);
        self.0.follower.want("archive", move || follow(&shared));
    }
}

fn follow(shared: &Weak<Shared>) {
    let mut cursors = [Source::Log, Source::Backfill, Source::Copies].map(Cursor::new);
    let mut held = None;
    while let Some(shared) = shared.upgrade() {
        if !shared.follower.is_wanted() {
            shared.is_loaded.store(false, SeqCst);
            shared.index.write().unload();
            return shared.follower.note_end();
        }
        let (past, outlasting) = (shared.copy.get(), shared.copy.outlasting());
        let newest = std::mem::replace(&mut held, shared.recent.lock().newest());
        cursors[0].is_end_unnoted =
            newest.is_some_and(|it| shared.index.read().term_at(it).is_none());
        for cursor in &mut cursors {
            let folder = folder_of(&shared.data, cursor.source);
            cursor.advance(&folder, (&shared.stream, shared.window), &shared.index, &shared.recent);
        }
        let begins = shared.index.read().span().map_or(0, |it| it.start.as_millis() / 1_000);
        shared.begins_s.store(begins.try_into().unwrap_or(0), SeqCst);
        *shared.past.lock() = past;
        *shared.outlasting.lock() = outlasting;
        shared.is_loaded.store(true, SeqCst);
        drop(shared);
        thread::sleep(FOLLOW_INTERVAL);
    }
}
