//! What a reader of a log can come upon.

use std::fmt;
use std::path::PathBuf;

use swarmcast_proto::{Generation, GenerationId};

/// The next thing in a log.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Finding {
    /// A generation that the origin signed, and that has not come before.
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
