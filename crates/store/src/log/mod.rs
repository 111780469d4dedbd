//! The origin's durable log: every generation is here before any of it is sent.
//!
//! Journal entry 03 gives the reasons for its shape.

mod archive;
mod copy;
#[cfg(test)]
mod crash_states;
#[cfg(test)]
mod crash_tests;
mod disk;
mod ends;
mod error;
mod excused;
mod finding;
mod folders;
mod forecast;
mod frame;
mod generations;
mod heads;
pub mod input;
mod past;
mod recent;
mod replay;
mod segments;
mod shelf;
mod space;
mod trim;
mod walk;
mod watch;

use std::fs::{File, TryLockError};
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use swarmcast_proto::{Epoch, Generation, StreamKey};

pub use archive::{Archive, Group, Logs};
pub use archive::{Index, SAME_KEYFRAME};
pub use copy::{CopyDisk, CopyThread};
use disk::{Disk, Folder};
use ends::EndsFile;
pub use error::LogError;
pub use finding::{Finding, Flaw};
pub use folders::create_durably;
use folders::{HELD, keep_private, segments_in};
pub use generations::{Generations, Held, runs_held};
use input::{InputTap, Notices, Sent, WriterThread};
pub use past::{Outlasting, Past, PastWatch};
pub use recent::recent;
pub use replay::{has_log, replay, runs_by_segment};
use segments::{Recovered, Segments};
pub use shelf::{copies_in, generation_folders};
use space::Space;
pub use watch::DiskWatch;

/// No limit: nothing is deleted for its age.
pub const DEFAULT_RETENTION_BYTES: u64 = u64::MAX;
/// With less, a segment could not hold the largest generation.
pub const LEAST_RETENTION_BYTES: u64 = 1_000_000;

/// A data folder that no other origin can use while this exists, or its process lives.
pub struct DataFolder {
    path: PathBuf,
    lock: File,
}

impl DataFolder {
    /// Makes the folder if need be, and locks it.
    pub fn lock(path: &Path) -> Result<Self, LogError> {
        let unusable = |error| LogError::Unusable(path.to_owned(), error);
        create_durably(&segments_in(path)).map_err(unusable)?;
        keep_private(&segments_in(path)).map_err(unusable)?;
        let lock = File::create(path.join("lock")).map_err(unusable)?;
        match lock.try_lock() {
            Ok(()) => {
                HELD.lock().insert(path.to_owned());
                Ok(Self { path: path.to_owned(), lock })
            }
            Err(TryLockError::WouldBlock) => Err(LogError::InUse(path.to_owned())),
            Err(TryLockError::Error(error)) => Err(unusable(error)),
        }
    }

    /// Whether anything has been recorded here.
    pub fn has_log(&self) -> bool {
        Folder::new(&segments_in(&self.path)).list().is_ok_and(|segments| !segments.is_empty())
    }
}

impl Drop for DataFolder {
    /// Closing the file is not enough. A child that another thread is starting has a copy of it.
    fn drop(&mut self) {
        HELD.lock().remove(&self.path);
        let _ = self.lock.unlock();
    }
}

/// The log, open for writing.
pub struct Log {
    segments: Segments<Folder>,
    folder: DataFolder,
    stream: StreamKey,
    retention_bytes: u64,
    rewind_window: Option<Duration>,
    is_one_of_many: bool,
    /// With a partner: whether this origin is the standby.
    is_standby: Option<bool>,
    /// Whether the last generation that this run wrote was the partner's.
    is_following: bool,
    saved_input: Option<WriterThread>,
    space: Option<Arc<Mutex<Space>>>,
    last_epoch: Option<Epoch>,
    damaged_bytes: u64,
    discarded_bytes: u64,
}

impl Log {
    /// Recovers from however the last run ended. `retention_bytes` counts from [`Self::save_input`] on.
    pub fn open(
        folder: DataFolder,
        stream: &StreamKey,
        retention_bytes: u64,
    ) -> Result<Self, LogError> {
        // It is there already, or else `verify` will say that it is not. Neither stops a broadcast.
        let _ = EndsFile::beside(&segments_in(&folder.path)).create();
        let disk = Folder::new(&segments_in(&folder.path));
        let (segments, found) = Segments::recover(disk, u64::MAX)
            .map_err(|error| LogError::Unusable(folder.path.clone(), error))?;
        let epoch_of = |record: Vec<u8>| {
            Generation::from_record(&record, stream)
                .map(|generation| generation.manifest().term())
                .ok_or_else(|| LogError::OtherKey(folder.path.clone()))
        };
        let Recovered { last, damaged_bytes, discarded_bytes } = found;
        let last_epoch = last.map(epoch_of).transpose()?;
        Ok(Self {
            segments,
            folder,
            stream: *stream,
            retention_bytes,
            rewind_window: None,
            is_one_of_many: false,
            is_standby: None,
            is_following: false,
            saved_input: None,
            space: None,
            last_epoch,
            damaged_bytes,
            discarded_bytes,
        })
    }

    /// Has retention delete the oldest input rather than this much of the log, which viewers may rewind.
    /// Call it before [`Self::save_input`].
    pub fn spare_window(&mut self, window: Duration) {
        self.rewind_window = Some(window);
    }

    /// Says that the server has many streams on this disk, so that one with no video must take none
    /// of its room. Call it before [`Self::save_input`].
    pub fn share_disk(&mut self) {
        self.is_one_of_many = true;
    }

    /// Says that the origin has a partner, whose generations it logs too.
    pub fn pair_as(&mut self, is_standby: bool) {
        self.is_standby = Some(is_standby);
        excused::begin(self.segments.disk_mut());
    }

    /// The folder for the copy to read and add to, if there is a [partner](Self::pair_as). Call it after
    /// [`Self::save_input`], and before anything is recorded.
    pub fn copy_disk(&self) -> Option<CopyDisk> {
        let (origin, space) = ((self.stream, self.is_standby?), self.space.clone()?);
        Some(CopyDisk::new(&self.folder.path, origin, space, self.segments.open_number()))
    }

    /// Begins to save, beside the log, whatever passes the tap, and to look after the disk's room.
    /// From here on the retention is that of the two together.
    pub fn save_input(&mut self) -> InputTap {
        let limit = Some(self.retention_bytes).filter(|&it| it != DEFAULT_RETENTION_BYTES);
        let mut space = Space::new(&self.folder.path, self.stream, limit, self.rewind_window);
        if self.is_one_of_many {
            space.share_disk();
        }
        self.save_input_within(space)
    }

    fn save_input_within(&mut self, space: Space) -> InputTap {
        let data = self.folder.path.clone();
        self.segments.set_segment_bytes(space.segment_bytes());
        let space = Arc::new(Mutex::new(space));
        let (writer, tap) = WriterThread::start(data, space.clone(), self.segments.open_number());
        self.space = Some(space.clone());
        self.segments.disk_mut().when_full(move |error| space.lock().make_room(error));
        self.saved_input = Some(writer);
        let sound = tap.logged_sound();
        recent(&self.folder.path, &self.stream).iter().for_each(|it| sound.note(it.bytes()));
        tap
    }

    /// News of the disk, once it [saves input](Self::save_input). Drop it after the log, whose closing may add some.
    pub fn notices(&self) -> Option<Notices> {
        self.saved_input.as_ref().map(WriterThread::notices)
    }

    /// The term of the log's last generation, when it was opened.
    pub fn last_epoch(&self) -> Option<Epoch> {
        self.last_epoch
    }

    /// The bytes at its end that could not be read when it was opened, and were left there.
    pub fn damaged_bytes(&self) -> u64 {
        self.damaged_bytes
    }

    /// The bytes of an unfinished write that opening it cut from its end.
    pub fn discarded_bytes(&self) -> u64 {
        self.discarded_bytes
    }

    /// Returns once `generations` are durable. After one failure it always fails.
    pub fn record(&mut self, generations: &[Generation]) -> Result<(), LogError> {
        (generations.iter().try_for_each(|it| self.append(it)))
            .and_then(|()| self.segments.commit(std::iter::empty()))
            .map_err(|error| LogError::Write(self.folder.path.clone(), error))
    }

    /// Each is noted by itself, since a batch may fill more segments than a small disk has to spare.
    fn append(&mut self, generation: &Generation) -> io::Result<()> {
        let term = generation.manifest().term();
        let is_followed = self.is_standby == Some(!term.is_standby());
        // Our saved input need not have what the partner signed. So that begins a segment, which no cover trims.
        if is_followed != std::mem::replace(&mut self.is_following, is_followed) {
            self.segments.end_segment()?;
            if is_followed {
                // Without it, a copy of only `log` and `input` is merely taken for all our own.
                let _ = File::create(segments_in(&self.folder.path).join("followed"));
            }
        }
        if let Some(writer) = &mut self.saved_input {
            writer.note(Sent {
                run: term.run(),
                is_followed,
                time: generation.manifest().time,
                open_segment: self.segments.open_number(),
                bytes: generation.bytes().len() as u64,
            });
        }
        self.segments.append([generation.to_record()])
    }
}

impl Drop for Log {
    fn drop(&mut self) {
        if let Some(writer) = self.saved_input.take() {
            writer.close(self.segments.next_number());
        }
    }
}

#[cfg(test)]
mod tests {
    use std::fs;

    use super::*;

    #[test]
    fn a_folder_is_free_again_though_a_child_still_has_a_copy_of_its_lock() {
        let data = tempfile::tempdir().unwrap();
        let folder = DataFolder::lock(data.path()).unwrap();
        let _inherited = folder.lock.try_clone().unwrap();
        assert!(DataFolder::lock(data.path()).is_err());
        drop(folder);
        assert!(DataFolder::lock(data.path()).is_ok());
    }

    #[test]
    fn a_log_whose_records_are_intact_but_not_ours_is_left_alone() {
        let data = tempfile::tempdir().unwrap();
        let folder = DataFolder::lock(data.path()).unwrap();
        let segment = Folder::new(&segments_in(data.path())).path_of(0);
        fs::write(&segment, frame::frame(b"an older manifest")).unwrap();
        let error = Log::open(folder, &crate::samples::key().stream(), 0).err().unwrap();
        assert!(error.to_string().contains("another key"), "{error}");
        assert_eq!(fs::read(segment).unwrap(), frame::frame(b"an older manifest"));
    }
}
