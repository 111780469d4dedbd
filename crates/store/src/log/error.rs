//! What can go wrong with a data folder, in words for the operator.

use std::io;
use std::path::PathBuf;

/// Why the log cannot be used.
#[derive(Debug, thiserror::Error)]
pub enum LogError {
    /// Another origin holds the lock.
    #[error("another origin is using {0}; stop it, or choose another data folder")]
    InUse(PathBuf),
    /// The folder cannot be made, read or repaired.
    #[error("cannot use {0} as a data folder: {1}; check the path and its permissions")]
    Unusable(PathBuf, io::Error),
    /// The records are intact, but not this stream's.
    #[error(
        "the log in {0} was signed with another key; use that key, or choose another data folder"
    )]
    OtherKey(PathBuf),
    /// A write or a sync failed.
    #[error(
        "publishing stopped, because the log in {0} cannot be written: {1}; \
         free some space or mend the disk, then start again"
    )]
    Write(PathBuf, io::Error),
    /// The thread that wrote the log has gone.
    #[error("publishing stopped, because the log has closed; start again")]
    Closed,
}
