//! Goes through a folder of segments, and finds what is wrong with the files, whatever they hold.

use std::io::{self, ErrorKind};
use std::ops::Range;
use std::path::Path;

use super::disk::{Disk, Folder};
use super::ends::EndsFile;
use super::frame::{Piece, pieces};
use super::input::Cover;
use super::segments::torn_bytes;
use super::{Finding, Flaw, LogError, trim};

/// The next thing in the folder.
pub enum Step<'a> {
    /// A record whose checksum is right.
    Record(&'a [u8], Place<'a>),
    Found(Finding),
}

/// Where a record is.
#[derive(Clone, Copy)]
pub struct Place<'a> {
    pub segment: u64,
    file: &'a Path,
    pub offset: usize,
}

impl Place<'_> {
    pub fn flawed(self, flaw: Flaw) -> Finding {
        Finding::Flawed { file: self.file.into(), offset: self.offset, flaw }
    }
}

/// Shows `visit` the segments that are `wanted`, oldest first, until it fails.
pub fn walk<E: From<LogError>>(
    data: &Path,
    disk: &Folder,
    wanted: Range<u64>,
    mut visit: impl FnMut(Step<'_>) -> Result<(), E>,
) -> Result<(), E> {
    let unusable = |error: io::Error| LogError::Unusable(data.to_owned(), error);
    // Read first, so that a running origin cannot have come further than the listing.
    let ends = disk.ends();
    let segments = match disk.list() {
        // The notes say what has gone with the folder.
        Err(error) if error.kind() == ErrorKind::NotFound && ends.is_some() => Vec::new(),
        segments => segments.map_err(unusable)?,
    };
    if ends.is_none() {
        visit(Step::Found(Finding::EndUnknown))?;
    }
    let ends_file = EndsFile::beside(disk.path());
    ends_file.damage().into_iter().try_for_each(|it| visit(Step::Found(it)))?;
    let (known_ends, ends) = (ends.as_ref(), ends.clone().unwrap_or_default());
    let newest = segments.last().map(|&(number, _)| number);
    let mut previous = None;
    for &(number, _) in segments.iter().filter(|(number, _)| wanted.contains(number)) {
        let bytes = match disk.read(number) {
            Err(error) if error.kind() == ErrorKind::NotFound => continue,
            bytes => bytes.map_err(unusable)?,
        };
        let file = &disk.path_of(number);
        let flawed_at =
            |offset, flaw| Step::Found(Place { segment: number, file, offset }.flawed(flaw));
        // Records' own numbers cannot show that the end of a run has gone, or a whole run.
        match previous.replace(number) {
            None if number > wanted.start => {
                let is_explained = trim::explains_beginning(disk)
                    || was_trimmed(data, disk, wanted.start..number)
                    || !ends_file.notes_deletions();
                visit(match is_explained {
                    true => Step::Found(Finding::BeginningGone),
                    false => flawed_at(0, Flaw::MissingSegments(number - wanted.start)),
                })?;
            }
            Some(previous) if previous + 1 < number => {
                visit(if was_trimmed(data, disk, previous + 1..number) {
                    Step::Found(Finding::Trimmed)
                } else if !disk.path_of(previous).exists() {
                    // Retention deletes the oldest first. Any other loss is a hole.
                    Step::Found(Finding::Overtaken)
                } else {
                    flawed_at(0, Flaw::MissingSegments(number - previous - 1))
                })?;
            }
            _ => {}
        }
        let is_newest = Some(number) == newest;
        let is_emptied = bytes.is_empty() && !is_newest;
        if is_emptied {
            visit(flawed_at(0, Flaw::Emptied))?;
        }
        let mut offset = 0;
        let torn = if is_newest { torn_bytes(&bytes, number, known_ends) } else { 0 };
        for piece in pieces(&bytes[..bytes.len() - torn]) {
            visit(match piece {
                Piece::Torn(_) if is_newest => Step::Found(Finding::Unfinished),
                Piece::Torn(len) | Piece::Damaged(len) => flawed_at(offset, Flaw::Damaged(len)),
                Piece::Record(record) => {
                    Step::Record(record, Place { segment: number, file, offset })
                }
            })?;
            offset += piece.span();
        }
        if torn > 0 {
            visit(Step::Found(Finding::Unfinished))?;
        }
        if !is_emptied && ends.get(&number).is_some_and(|&end| end > offset as u64) {
            visit(flawed_at(offset, Flaw::CutShort))?;
        }
    }
    let is_lost = |last: &&u64| Some(**last) > newest && wanted.contains(last);
    if let Some(&last) = ends.keys().next_back().filter(is_lost) {
        let file = &disk.path_of(newest.map_or(last, |number| number + 1));
        visit(Step::Found(Place { segment: last, file, offset: 0 }.flawed(Flaw::CutShort)))?;
    }
    Ok(())
}

/// Whether all of the `missing` segments were deleted on purpose, or were due to be and are not needed.
fn was_trimmed(data: &Path, disk: &Folder, mut missing: Range<u64>) -> bool {
    let covers =
        if trim::is_announced(disk) { Cover::with_input_in(data, &[]) } else { Vec::new() };
    trim::explains(disk, missing.clone())
        || missing.all(|number| {
            covers.iter().any(|it| !it.is_partial && it.log.contains(&number))
                || trim::explains(disk, number..number + 1)
        })
}
