//! Protocol versions. A version changes only for what extension fields and new kinds cannot express.

use crate::format::wire_struct;

wire_struct! {
    /// The protocol versions that a node speaks. Two nodes use the newest that both speak.
    #[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
    pub struct Versions {
        /// The oldest.
        pub oldest: u8,
        /// The newest.
        pub newest: u8,
    }
}

/// Why two nodes have no version in common. Each message tells a viewer what to do.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum VersionMismatch {
    /// All of our versions are older than theirs.
    #[error("this broadcast needs a newer Swarmcast; please upgrade")]
    TooOld,
    /// All of our versions are newer than theirs.
    #[error("this broadcast uses a Swarmcast that is too old; ask the broadcaster to upgrade")]
    TooNew,
}

impl Versions {
    /// Those that this code speaks.
    pub const SUPPORTED: Self = Self { oldest: 3, newest: 3 };

    /// The version to use with a node that speaks `theirs`.
    pub fn negotiate(self, theirs: Self) -> Result<u8, VersionMismatch> {
        if self.newest < theirs.oldest {
            Err(VersionMismatch::TooOld)
        } else if theirs.newest < self.oldest {
            Err(VersionMismatch::TooNew)
        } else {
            Ok(self.newest.min(theirs.newest))
        }
    }
}

impl Default for Versions {
    fn default() -> Self {
        Self::SUPPORTED
    }
}
