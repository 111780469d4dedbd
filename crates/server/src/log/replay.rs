//! Reads a log from end to end, checking everything. It is safe beside a running origin.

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
    let segments = disk.list().map_err(unusable)?;
    let (mut previous, mut previous_number) = ([None; MAX_RENDITIONS], None);
    for (index, &(number, _)) in segments.iter().enumerate() {
        let bytes = match disk.read(number) {
            // Retention has overtaken us.
            Err(error) if error.kind() == ErrorKind::NotFound => continue,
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
        if bytes.is_empty() && !is_newest {
            visit(flawed_at(0, Flaw::Emptied))?;
        }
        let mut offset = 0;
        for piece in pieces(&bytes) {
            let flawed = |flaw| flawed_at(offset, flaw);
            match piece {
                Piece::Torn(_) if is_newest => visit(Finding::Unfinished)?,
                Piece::Torn(len) | Piece::Damaged(len) => visit(flawed(Flaw::Damaged(len)))?,
                Piece::Record(record) => match check(record, stream, &previous) {
                    Err(flaw) => visit(flawed(flaw))?,
                    Ok(generation) => {
                        let id = generation.id();
                        let previous = &mut previous[usize::from(id.epoch.rendition)];
                        if previous.replace(id).is_some_and(|previous| !follows(previous, id)) {
                            visit(flawed(Flaw::Gap(id)))?;
                        }
                        visit(Finding::Intact(generation))?;
                    }
                },
            }
            offset += piece.span();
        }
    }
    Ok(())
}

fn check(
    record: &[u8],
    stream: &StreamKey,
    previous: &[Option<GenerationId>],
) -> Result<Generation, Flaw> {
    let generation = Generation::from_record(record, stream).ok_or(Flaw::Unsigned)?;
    if previous[usize::from(generation.id().epoch.rendition)] >= Some(generation.id()) {
        return Err(Flaw::OutOfOrder(generation.id()));
    }
    Ok(generation)
}

fn follows(previous: GenerationId, id: GenerationId) -> bool {
    id.seq == if id.epoch == previous.epoch { previous.seq + 1 } else { 0 }
}
