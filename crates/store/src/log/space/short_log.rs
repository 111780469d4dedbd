//! Which segments of the log were written while the disk was full, and so need not be kept.
//!
//! The next run learns that from the name of an empty file, `START-END.short`. A backup may bring
//! back an old one, so it counts only while it names the log's newest segment. See journal 3350.

use std::fs::{self, File};
use std::io;
use std::ops::Range;
use std::path::{Path, PathBuf};

use super::listing::all_but_newest;
use crate::log::disk::{Disk, Folder};
use crate::log::trim;

pub struct ShortLog {
    /// While the disk is full: the first segment that is not kept.
    from: Option<u64>,
    note: Option<PathBuf>,
}

impl ShortLog {
    /// As the last run left it. Notes that no longer hold are deleted.
    pub fn recover(log: &Folder) -> Self {
        let paths = fs::read_dir(log.path()).into_iter().flatten().flatten().map(|it| it.path());
        let notes = Vec::from_iter(paths.filter(|it| it.extension() == Some("short".as_ref())));
        let end = end_of(log).ok();
        let ranges = notes.iter().filter_map(|note| Some((range_of(note)?, note)));
        let latest = ranges.filter(|(it, _)| Some(it.end) == end).max_by_key(|(it, _)| it.start);
        let (range, note) = latest.unzip();
        notes.iter().filter(|&it| Some(it) != note).for_each(|it| _ = fs::remove_file(it));
        Self { from: range.and_then(Range::min), note: note.cloned() }
    }

    pub fn has_begun(&self) -> bool {
        self.from.is_some()
    }

    /// No segment is kept from the next one on.
    pub fn begin(&mut self, log: &Folder) -> io::Result<()> {
        self.from = Some(end_of(log)?);
        Ok(())
    }

    /// Deletes all but its newest segments, and calls `on_deletion` after each.
    pub fn shorten(&mut self, log: &mut Folder, mut on_deletion: impl FnMut()) -> io::Result<()> {
        let Some(from) = self.from else { return Ok(()) };
        for &(number, _) in all_but_newest(&log.list()?).iter().filter(|it| it.0 >= from) {
            trim::remove(log, number)?;
            on_deletion();
        }
        self.write_note(log, from..end_of(log)?)
    }

    /// What is left of it is kept, since the recording goes on in its last segment.
    /// An empty range says so, and outranks any older note that is restored beside it.
    pub fn end(&mut self, log: &mut Folder) -> io::Result<()> {
        let end = end_of(log)?;
        self.write_note(log, end..end)?;
        log.sync_names()?;
        self.from = None;
        Ok(())
    }

    fn write_note(&mut self, log: &Folder, range: Range<u64>) -> io::Result<()> {
        let path = log.path().join(format!("{:012}-{:012}.short", range.start, range.end));
        match self.note.as_ref().filter(|it| it.exists()) {
            Some(old) if *old == path => {}
            Some(old) => fs::rename(old, &path)?,
            None => drop(File::create(&path)?),
        }
        self.note = Some(path);
        Ok(())
    }
}

fn end_of(log: &Folder) -> io::Result<u64> {
    Ok(log.list()?.last().map_or(0, |&(number, _)| number.saturating_add(1)))
}

fn range_of(note: &Path) -> Option<Range<u64>> {
    let (start, end) = note.file_stem()?.to_str()?.split_once('-')?;
    Some(start.parse().ok()?..end.parse().ok()?)
}
