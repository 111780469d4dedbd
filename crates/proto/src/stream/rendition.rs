//! One step of a broadcast's ladder.

use crate::Rate;

/// One encoding of the stream.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Rendition {
    /// Its number, which says nothing of its rank.
    pub id: u8,
    /// Its mean rate.
    pub bitrate: Rate,
}
