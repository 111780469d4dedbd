//! The saved input: what encoders and pipes delivered, byte for byte, before anything read it.
//!
//! ```text
//! an input's thread: InputTap → a queue in memory → Writer → DIR/input/*.rec
//! ```
//!
//! The broadcast never waits for it. docs/spec/data-folder.md gives the format, and journal 1010
//! the reasons.

mod cover;
mod hls_tap;
mod queue;
mod record;
mod replay;
mod soundness;
mod tap;
#[cfg(test)]
mod tests;
mod writer;

use std::path::{Path, PathBuf};

pub use cover::Cover;
pub(crate) use hls_tap::HlsTap;
pub(super) use queue::Sent;
pub use record::{Content, Record, SentAs, Session};
pub(super) use replay::first_record_from;
pub use replay::{InputFinding, replay_input, replay_reserves};
pub(super) use soundness::{Soundness, Verdict};
pub use tap::InputTap;
pub(super) use writer::WriterThread;

use super::disk::Folder;

pub(super) fn folder_in(data: &Path) -> PathBuf {
    data.join("input")
}

pub(super) fn segments_of(data: &Path) -> Folder {
    Folder::with_extension(&folder_in(data), "rec")
}

pub(super) fn reserves_of(data: &Path) -> Folder {
    Folder::with_extension(&data.join("reserve"), "rec")
}
