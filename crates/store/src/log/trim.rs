//! Deletes segments, and leaves a note, so that nobody takes that for damage.
//!
//! A note is an empty file, which takes no block of a full disk. `START-END.trimmed` is for a hole.

use std::fs::{self, File};
use std::io;
use std::ops::Range;
use std::path::PathBuf;

use super::disk::{Disk, Folder};

/// The note that the oldest segments were deleted. It never changes, so a live copy cannot miss it.
const OLDEST: &str = "oldest.trimmed";

/// The note that any segment may go whose input is saved. A copy that is taken meanwhile can miss the
/// other notes, so this one is made well before, and never changes. See journal 3832.
const COVERED: &str = "covered.trimmed";

/// The note that retention has deleted the log's oldest segments, so that nothing older is wanted.
const RETIRED: &str = "retired.trimmed";

/// Says so. Without the note, some old video is fetched from the other origin and deleted again.
pub fn note_retired(disk: &Folder) {
    if !has_retired(disk) {
        let _ = File::create(disk.path().join(RETIRED));
    }
}

/// Whether the log's oldest segments were deleted for their age, and not only for room.
pub fn has_retired(disk: &Folder) -> bool {
    disk.path().join(RETIRED).exists()
}

/// Says that covered segments are about to be deleted. A disk that is too full for that only loses the note.
pub fn announce(disk: &Folder) {
    if !is_announced(disk) {
        let _ = File::create(disk.path().join(COVERED));
    }
}

/// Whether the origin has said that it would delete covered segments.
pub fn is_announced(disk: &Folder) -> bool {
    disk.path().join(COVERED).exists()
}

/// Deletes the oldest segment. The note is durable first.
pub fn remove_oldest(disk: &mut Folder, segment: u64) -> io::Result<()> {
    let note =
        |disk: &mut Folder| File::create(disk.path().join(OLDEST)).and_then(|_| disk.sync_names());
    let is_noted = explains_beginning(disk) || note(disk).is_ok();
    disk.remove(segment)?;
    // A disk may be too full even for a name, until something has gone.
    if is_noted { Ok(()) } else { note(disk) }
}

/// Whether the oldest segments were deleted on purpose.
pub fn explains_beginning(disk: &Folder) -> bool {
    disk.path().join(OLDEST).exists()
}

/// Deletes a segment. The note is durable first.
pub fn remove(disk: &mut Folder, segment: u64) -> io::Result<()> {
    match notes(disk).find(|note| (note.start..=note.end).contains(&segment)) {
        Some(note) if note.end > segment => {}
        Some(note) => fs::rename(path_of(disk, &note), path_of(disk, &(note.start..segment + 1)))?,
        None => drop(File::create(path_of(disk, &(segment..segment + 1)))?),
    }
    disk.sync_names()?;
    disk.remove(segment)
}

/// Whether all of the `missing` segments were deleted on purpose.
pub fn explains(disk: &Folder, mut missing: Range<u64>) -> bool {
    let notes = Vec::from_iter(notes(disk));
    while let Some(note) = notes.iter().find(|note| note.contains(&missing.start)) {
        missing.start = note.end;
    }
    missing.is_empty()
}

/// The number after the last segment that was deleted on purpose, or 0 if those were only the oldest.
pub fn end_of_deletions(disk: &Folder) -> Option<u64> {
    notes(disk).map(|it| it.end).chain(explains_beginning(disk).then_some(0)).max()
}

/// In a folder of copies: the date before which they have been deleted, in Unix seconds, or 0.
pub fn horizon_s(disk: &Folder) -> u64 {
    let names = fs::read_dir(disk.path()).into_iter().flatten().flatten().map(|it| it.file_name());
    names.filter_map(|it| it.to_str()?.strip_suffix(".horizon")?.parse().ok()).max().unwrap_or(0)
}

/// It is durable with the note of the deletion that follows.
pub fn raise_horizon(disk: &Folder, date_s: u64) -> io::Result<()> {
    let path = |date_s| disk.path().join(format!("{date_s}.horizon"));
    match horizon_s(disk) {
        old if old >= date_s => Ok(()),
        0 => File::create(path(date_s)).map(drop),
        old => fs::rename(path(old), path(date_s)),
    }
}

fn notes(disk: &Folder) -> impl Iterator<Item = Range<u64>> + use<> {
    fs::read_dir(disk.path()).into_iter().flatten().filter_map(|entry| {
        let name = entry.ok()?.file_name();
        let (start, end) = name.to_str()?.strip_suffix(".trimmed")?.split_once('-')?;
        Some(start.parse().ok()?..end.parse().ok()?)
    })
}

fn path_of(disk: &Folder, note: &Range<u64>) -> PathBuf {
    disk.path().join(format!("{:012}-{:012}.trimmed", note.start, note.end))
}
