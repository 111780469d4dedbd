//! What a data folder is read as, whether from its saved input or from its log.

use swarmcast_media::{Omission, Part};
use swarmcast_proto::{Epoch, Manifest};

/// A stretch of one stream, of which the folder lacks nothing. It begins with a keyframe.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Take {
    /// An epoch of the log, or a losing term. It has a keyframe after any gap.
    Sent(Epoch),
    Saved {
        session: u64,
        /// How many gaps the session had before.
        gaps: u32,
        /// Viewers got its MPEG-TS byte for byte.
        is_carried: bool,
    },
}

impl Take {
    /// Whether both are of one connection, pipe or run.
    pub fn is_of_same_source(self, other: Self) -> bool {
        match (self, other) {
            (Self::Saved { session, .. }, Self::Saved { session: other, .. }) => session == other,
            _ => self == other,
        }
    }
}

/// The next part of a take. Its time of arrival counts from 1970.
pub struct Slice {
    pub take: Take,
    pub part: Part,
    /// Some of the input was lost on its way to the origin, in this part or near it.
    pub is_damaged: bool,
    /// It is of FLV that has had no picture yet.
    pub is_lone_sound: bool,
    /// If it is its take's last: what was saved of that take, and is in no slice.
    pub omissions: Vec<Omission>,
    /// The run in which its origin broadcast it. `None` if that stood by.
    pub sent_as: Option<Epoch>,
    /// If it is a generation of the log.
    pub manifest: Option<Manifest>,
}

impl Slice {
    pub fn new(take: Take, part: Part) -> Self {
        Self {
            take,
            part,
            is_damaged: false,
            is_lone_sound: false,
            omissions: Vec::new(),
            sent_as: None,
            manifest: None,
        }
    }
}
