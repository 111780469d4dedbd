//! Empty files, which are deleted if the disk has no inode left for the log. See journal 3354.

use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};

/// Enough for a short log and its notes, twice over.
const COUNT: usize = 16;

pub struct SpareInodes {
    folder: PathBuf,
    are_held: bool,
}

impl SpareInodes {
    pub fn new(data: &Path) -> Self {
        Self { folder: data.join("log.spare"), are_held: false }
    }

    pub fn hold(&mut self) -> io::Result<()> {
        if !self.are_held {
            fs::create_dir_all(&self.folder)?;
            self.paths().try_for_each(|it| File::create(it).map(drop))?;
            self.are_held = true;
        }
        Ok(())
    }

    /// Returns whether there were any, which an earlier run may have left.
    pub fn release(&mut self) -> bool {
        self.are_held = false;
        self.paths().filter(|it| fs::remove_file(it).is_ok()).count() > 0
    }

    fn paths(&self) -> impl Iterator<Item = PathBuf> {
        (0..COUNT).map(|nth| self.folder.join(nth.to_string()))
    }
}
