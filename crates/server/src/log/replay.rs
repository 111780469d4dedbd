//! Reads a log from end to end, checking everything. It is safe beside a running origin.

use std::collections::BTreeMap;
use std::fmt;
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};

use swarmcast_proto::{Generation, GenerationId, MAX_RENDITIONS, StreamKey};

use super::disk::{Disk, Folder};
use super::frame::{Piece, pieces};
use super::{LogError, segments_in};

/// The next thing in a log.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Finding {
    /// A generation that the origin signed, numbered above all before it in its rendition.
    Intact(Generation),
    /// One that the origin signed and that has not come before, but is [out of order](Flaw::OutOfOrder).
    /// A start numbers its run so if it cannot read the last one, and its clock is behind.
    Misnumbered(Generation),
    /// Something that should not be.
    Flawed {
        /// The segment.
        file: PathBuf,
        /// Where in it.
        offset: usize,
        /// What is wrong there.
        flaw: Flaw,
    },
    /// The log ends in part of a record: a write that has not finished, or a copy that was cut short.
    Unfinished,
    /// The log does not begin with its first segment, as after retention.
    BeginningGone,
    /// Retention has deleted what came next, since the reading began.
    Overtaken,
    /// Nothing says how far the log went: `log.ends` is missing, as from a log of release 0.3.
    EndUnknown,
}

/// What can be wrong with a log.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Flaw {
    /// This many bytes fail their checksum.
    Damaged(usize),
    /// A record fails its signature or its hash.
    Unsigned,
    /// This number is not above the one before it.
    OutOfOrder(GenerationId),
    /// Generations are missing before this one.
    Gap(GenerationId),
    /// This many segments are missing before this one.
    MissingSegments(u64),
    /// The segment is empty, though a later one was begun.
    Emptied,
    /// The origin recorded more than the log now holds, from here on.
    CutShort,
}

impl fmt::Display for Flaw {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Damaged(bytes) => write!(f, "{bytes} bytes are damaged"),
            Self::Unsigned => write!(f, "a record was not signed with this stream's key"),
            Self::OutOfOrder(id) => write!(f, "generation {id} is repeated or out of order"),
            Self::Gap(id) => write!(f, "generations are missing before {id}"),
            Self::MissingSegments(count) => {
                write!(f, "files are missing before this one ({count})")
            }
            Self::Emptied => write!(f, "the file is empty, and what it held is missing"),
            Self::CutShort => write!(f, "what the origin recorded from here on is missing"),
        }
    }
}

/// Shows `visit` all that the log in the folder `data` holds, oldest first, until it fails.
pub fn replay<E: From<LogError>>(
    data: &Path,
    stream: &StreamKey,
    mut visit: impl FnMut(Finding) -> Result<(), E>,
) -> Result<(), E> {
    let unusable = |error: io::Error| LogError::Unusable(data.to_owned(), error);
    let disk = Folder::new(&segments_in(data));
    // Read first, so that a running origin cannot have come further than the listing.
    let ends = disk.ends();
    let segments = disk.list().map_err(unusable)?;
    if ends.is_none() {
        visit(Finding::EndUnknown)?;
    }
    let ends = ends.unwrap_or_default();
    let (mut previous, mut previous_number) = ([None; MAX_RENDITIONS], None);
    let mut highest_of_epoch = BTreeMap::new();
    for (index, &(number, _)) in segments.iter().enumerate() {
        let bytes = match disk.read(number) {
            Err(error) if error.kind() == ErrorKind::NotFound => {
                // Retention deletes the oldest first. Any other loss is a hole.
                if previous_number.is_some_and(|it| !disk.path_of(it).exists()) {
                    (previous, previous_number) = ([None; MAX_RENDITIONS], Some(number));
                    visit(Finding::Overtaken)?;
                }
                continue;
            }
            bytes => bytes.map_err(unusable)?,
        };
        let flawed_at = |offset, flaw| Finding::Flawed { file: disk.path_of(number), offset, flaw };
        let is_newest = index + 1 == segments.len();
        // Generations' numbers cannot show that the end of a run has gone, or a whole run.
        match previous_number.replace(number).map(|previous| number - previous - 1) {
            None if number > 0 => visit(Finding::BeginningGone)?,
            Some(count @ 1..) => visit(flawed_at(0, Flaw::MissingSegments(count)))?,
            _ => {}
        }
        let is_emptied = bytes.is_empty() && !is_newest;
        if is_emptied {
            visit(flawed_at(0, Flaw::Emptied))?;
        }
        let mut offset = 0;
        for piece in pieces(&bytes) {
            let flawed = |flaw| flawed_at(offset, flaw);
            match piece {
                Piece::Torn(_) if is_newest => visit(Finding::Unfinished)?,
                Piece::Torn(len) | Piece::Damaged(len) => visit(flawed(Flaw::Damaged(len)))?,
                Piece::Record(record) => match Generation::from_record(record, stream) {
                    None => visit(flawed(Flaw::Unsigned))?,
                    Some(generation) => {
                        let id = generation.id();
                        let previous = &mut previous[usize::from(id.epoch.rendition)];
                        let is_new = Some(&id.seq) > highest_of_epoch.get(&id.epoch);
                        is_new.then(|| highest_of_epoch.insert(id.epoch, id.seq));
                        if *previous >= Some(id) {
                            visit(flawed(Flaw::OutOfOrder(id)))?;
                            is_new.then(|| visit(Finding::Misnumbered(generation))).transpose()?;
                        } else {
                            if previous.replace(id).is_some_and(|it| !follows(it, id)) {
                                visit(flawed(Flaw::Gap(id)))?;
                            }
                            visit(Finding::Intact(generation))?;
                        }
                    }
                },
            }
            offset += piece.span();
        }
        if !is_emptied && ends.get(&number).is_some_and(|&end| end > offset as u64) {
            visit(flawed_at(offset, Flaw::CutShort))?;
        }
    }
    let newest = segments.last().map(|&(number, _)| number);
    if let Some(&last) = ends.keys().next_back().filter(|&&last| Some(last) > newest) {
        let file = disk.path_of(newest.map_or(last, |number| number + 1));
        visit(Finding::Flawed { file, offset: 0, flaw: Flaw::CutShort })?;
    }
    Ok(())
}

fn follows(previous: GenerationId, id: GenerationId) -> bool {
    id.seq == if id.epoch == previous.epoch { previous.seq + 1 } else { 0 }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::log::frame::frame;
    use crate::samples::{generations, key};

    /// How many flaws are found in four segments, if those `removed` go while the first is read.
    fn flaws(removed: &[u64]) -> usize {
        let data = tempfile::tempdir().unwrap();
        let (mut disk, mut flaws) = (Folder::new(&segments_in(data.path())), 0);
        std::fs::create_dir(segments_in(data.path())).unwrap();
        for (number, generation) in (0..).zip(generations("KKKK")) {
            disk.create(number)
                .and_then(|()| disk.append(&frame(&generation.to_record())))
                .unwrap();
        }
        let visit = |finding| {
            removed.iter().for_each(|&number| disk.remove(number).unwrap());
            flaws += usize::from(matches!(finding, Finding::Flawed { .. }));
            Ok::<_, LogError>(())
        };
        replay(data.path(), &key().stream(), visit).unwrap();
        flaws
    }

    #[test]
    fn retention_that_overtakes_a_reader_is_no_flaw_but_a_hole_is() {
        assert_eq!(flaws(&[0, 1]), 0);
        assert_ne!(flaws(&[1]), 0);
    }
}
