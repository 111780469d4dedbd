//! Appends to one folder of copies.

use std::io;
use std::path::Path;

use crate::log::disk::{Disk, Folder};
use crate::log::frame::{Piece, pieces};
use crate::log::input::open_segments;
use crate::log::segments::Segments;
use crate::log::shelf::{Kind, Shelf};

pub(super) struct ShelfWriter {
    pub shelf: Shelf,
    /// The folder is not made until there is something to put in it.
    segments: Option<Segments<Folder>>,
    is_dirty: bool,
}

impl ShelfWriter {
    pub fn new(shelf: Shelf) -> Self {
        Self { shelf, segments: None, is_dirty: false }
    }

    /// Opens the folder if there is one, which makes all that it holds durable.
    pub fn recover(&mut self, data: &Path, segment_bytes: u64) -> io::Result<()> {
        if self.segments.is_none() && self.shelf.folder_in(data).path().exists() {
            self.open(data, segment_bytes)?;
        }
        Ok(())
    }

    pub fn append(
        &mut self,
        data: &Path,
        segment_bytes: u64,
        records: Vec<Vec<u8>>,
    ) -> io::Result<()> {
        self.is_dirty = true;
        match &mut self.segments {
            Some(segments) => segments.append(records),
            None => self.open(data, segment_bytes)?.append(records),
        }
    }

    pub fn commit(&mut self) -> io::Result<()> {
        let segments = self.segments.as_mut().filter(|_| std::mem::take(&mut self.is_dirty));
        segments.map_or(Ok(()), |it| it.commit(std::iter::empty()))
    }

    /// After a failure, it goes on in a new segment.
    pub fn close(&mut self) {
        *self = Self::new(self.shelf);
    }

    fn open(&mut self, data: &Path, segment_bytes: u64) -> io::Result<&mut Segments<Folder>> {
        let mut folder = self.shelf.folder_in(data);
        if self.shelf.kind != Kind::Log && folder.path().exists() {
            cut_at_unconfirmed_hole(&mut folder)?;
        }
        Ok(self.segments.insert(open_segments(folder, segment_bytes)?))
    }
}

/// A power cut may keep the end of a write and lose its start. A session is only ever added to at its
/// end, so what follows such a hole must go, and be fetched again.
pub(in crate::log) fn cut_at_unconfirmed_hole(disk: &mut impl Disk) -> io::Result<()> {
    let (Some(&(newest, _)), Some(ends)) = (disk.list()?.last(), disk.ends()) else {
        return Ok(());
    };
    let (bytes, mut offset) = (disk.read(newest)?, 0);
    for piece in pieces(&bytes) {
        if matches!(piece, Piece::Damaged(_)) && ends.get(&newest).is_none_or(|&end| end <= offset)
        {
            return disk.truncate(newest, offset).and_then(|()| disk.sync());
        }
        offset += piece.span() as u64;
    }
    Ok(())
}
