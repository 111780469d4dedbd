//! The saved input: what encoders and pipes delivered, byte for byte, before anything read it.
//!
//! ```text
//! an input's thread: InputTap → a queue in memory → Writer → DIR/input/*.rec
//! one that is not on air: InputTap → another → ReserveWriter → DIR/reserve/*.rec
//! ```
//!
//! The broadcast never waits for it. docs/spec/data-folder.md gives the format, and journal 1010
//! the reasons.

mod cover;
mod hls_tap;
mod mends;
mod queue;
mod record;
mod replay;
mod reserves;
mod soundness;
mod tap;
#[cfg(test)]
mod tests;
mod whole;
mod writer;

use std::io;
use std::path::{Path, PathBuf};

pub use cover::Cover;
pub use hls_tap::HlsTap;
pub use queue::Notices;
pub(super) use queue::Sent;
pub use record::{Content, Record, SentAs, Session};
pub(super) use replay::first_record_from;
pub use replay::{InputFinding, replay_input, replay_reserves};
pub(super) use soundness::{Soundness, Verdict};
pub use tap::{InputTap, SessionTap};
pub(super) use writer::WriterThread;

use super::disk::Folder;
use super::ends::EndsFile;
use super::segments::Segments;
use super::{create_durably, keep_private};

pub(super) fn folder_in(data: &Path) -> PathBuf {
    data.join("input")
}

pub(super) fn segments_of(data: &Path) -> Folder {
    Folder::with_extension(&folder_in(data), "rec")
}

pub(super) fn reserves_of(data: &Path) -> Folder {
    Folder::with_extension(&data.join("reserve"), "rec")
}

/// The file which says that the saved input has no hole near this `segment` of the `reserves`.
pub(super) fn spare_mark(reserves: &Folder, segment: u64) -> PathBuf {
    reserves.path_of(segment).with_extension("spare")
}

pub(super) fn open_segments(folder: Folder, segment_bytes: u64) -> io::Result<Segments<Folder>> {
    create_durably(folder.path()).and_then(|()| keep_private(folder.path()))?;
    let _ = EndsFile::beside(folder.path()).create();
    Ok(Segments::recover(folder, segment_bytes)?.0)
}
