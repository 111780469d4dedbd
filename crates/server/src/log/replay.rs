//! Reads a log from end to end, checking everything. It is safe beside a running origin.

use std::collections::BTreeMap;
use std::fmt;
use std::fs::File;
use std::io::Read;
use std::ops::Range;
use std::path::{Path, PathBuf};

use swarmcast_proto::{Epoch, Generation, GenerationId, MAX_RENDITIONS, StreamKey};

use super::disk::{Disk, Folder};
use super::frame::{Piece, pieces};
use super::walk::{Step, walk};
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
    /// What came next was deleted to make room on the disk.
    Trimmed,
    /// Nothing says how far the log went: `log.ends` is missing.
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
    /// A record of saved input is of a kind that this release does not know.
    Unknown,
    /// This many bytes of input are missing before this record.
    InputMissing(u64),
    /// This record of input has come before.
    InputRepeated,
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
            Self::Unknown => write!(f, "a record is of a kind that this release cannot read"),
            Self::InputMissing(bytes) => write!(f, "{bytes} bytes of input are missing"),
            Self::InputRepeated => write!(f, "input is repeated or out of order"),
        }
    }
}

/// Shows `visit` all that the log in the folder `data` holds, oldest first, until it fails.
pub fn replay<E: From<LogError>>(
    data: &Path,
    stream: &StreamKey,
    visit: impl FnMut(Finding) -> Result<(), E>,
) -> Result<(), E> {
    replay_segments(data, stream, 0..u64::MAX, visit)
}

/// The same, for the segments with these numbers.
pub fn replay_segments<E: From<LogError>>(
    data: &Path,
    stream: &StreamKey,
    segments: Range<u64>,
    mut visit: impl FnMut(Finding) -> Result<(), E>,
) -> Result<(), E> {
    let (mut previous, mut highest_of_epoch) = ([None; MAX_RENDITIONS], BTreeMap::new());
    walk(data, &Folder::new(&segments_in(data)), segments, |step| {
        let (generation, place) = match step {
            Step::Record(record, place) => (Generation::from_record(record, stream), place),
            Step::Found(finding) => {
                if matches!(finding, Finding::Overtaken | Finding::Trimmed) {
                    previous = [None; MAX_RENDITIONS];
                }
                return visit(finding);
            }
        };
        let Some(generation) = generation else { return visit(place.flawed(Flaw::Unsigned)) };
        let id = generation.id();
        let previous = &mut previous[usize::from(id.epoch.rendition)];
        let is_new = Some(&id.seq) > highest_of_epoch.get(&id.epoch);
        is_new.then(|| highest_of_epoch.insert(id.epoch, id.seq));
        if *previous >= Some(id) {
            visit(place.flawed(Flaw::OutOfOrder(id)))?;
            return if is_new { visit(Finding::Misnumbered(generation)) } else { Ok(()) };
        }
        if previous.replace(id).is_some_and(|it| !follows(it, id)) {
            visit(place.flawed(Flaw::Gap(id)))?;
        }
        visit(Finding::Intact(generation))
    })
}

/// Each segment of the log in the folder `data`, with the run that it begins in if that can be read.
pub fn runs_by_segment(data: &Path, stream: &StreamKey) -> Vec<(u64, Option<Epoch>)> {
    let disk = Folder::new(&segments_in(data));
    let numbers = disk.list().into_iter().flatten().map(|(number, _)| number);
    numbers.map(|number| (number, first_run_in(&disk, number, stream))).collect()
}

/// The run of a segment's first intact generation. It reads only the start of the file.
pub(super) fn first_run_in(disk: &Folder, segment: u64, stream: &StreamKey) -> Option<Epoch> {
    /// Two of the largest generations.
    const START_BYTES: u64 = 132 << 10;
    let mut start = Vec::new();
    File::open(disk.path_of(segment)).ok()?.take(START_BYTES).read_to_end(&mut start).ok()?;
    pieces(&start).find_map(|piece| match piece {
        Piece::Record(record) => Some(Generation::from_record(record, stream)?.id().epoch.run()),
        _ => None,
    })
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
