//! The folder `rewind`, with what the other origin signed. That origin may be lost, so nothing inside
//! the window is deleted. No more is copied once the recording is anywhere near short of room.

use std::fs::{DirBuilder, File};
use std::io::{self, Read};
use std::os::unix::fs::DirBuilderExt;
use std::sync::atomic::Ordering::SeqCst;

use super::index::Source;
use super::{Archive, folder_of, has_spare_room};
use crate::log::disk::{Disk, Folder};
use crate::log::ends::EndsFile;
use crate::log::segments::Segments;

/// The writing end.
pub struct Copies {
    archive: Archive,
    /// With the lock on the folder, once there has been something to write.
    open: Option<(Segments<Folder>, File)>,
}

impl Copies {
    pub fn of(archive: &Archive) -> Self {
        Self { archive: archive.clone(), open: None }
    }

    fn folder(&self) -> Folder {
        folder_of(&self.archive.0.data, Source::Copies)
    }

    /// Deletes what is outside the window. Returns whether there is room for more.
    pub fn make_room(&mut self) -> bool {
        let unread = self.archive.0.copies_read.load(SeqCst);
        let oldest_used = self.archive.index().oldest_copy().map_or(unread, |it| it.min(unread));
        let mut folder = self.folder();
        // Without the newest that was noted, the folder would seem to have lost its end.
        let noted = folder.ends().and_then(|it| it.into_keys().next_back());
        let oldest_used = noted.map_or(oldest_used, |it| it.min(oldest_used));
        let segments = folder.list().unwrap_or_default();
        for &(number, _) in segments.iter().take_while(|&&(number, _)| number < oldest_used) {
            // The index also lacks a segment that it could not read.
            if File::open(folder.path_of(number)).and_then(|mut it| it.read(&mut [0])).is_ok() {
                let _ = folder.remove(number);
            }
        }
        has_spare_room(&self.archive.0.data)
    }

    pub fn append(&mut self, records: &[&[u8]]) -> io::Result<()> {
        if records.is_empty() {
            return Ok(());
        }
        let (mut segments, lock) = self.open.take().map_or_else(|| self.open_folder(), Ok)?;
        segments.commit(records.iter().map(|it| it.to_vec()))?;
        self.open = Some((segments, lock));
        Ok(())
    }

    fn open_folder(&self) -> io::Result<(Segments<Folder>, File)> {
        // If that fails for any reason but that it is there, so does opening it.
        let _ = DirBuilder::new().mode(0o700).create(self.folder().path());
        let lock = File::open(self.folder().path())?;
        lock.try_lock()?;
        // Without it, only the check of their end is lost.
        let _ = EndsFile::beside(self.folder().path()).create();
        Ok((Segments::recover(self.folder(), u64::MAX)?.0, lock))
    }
}
