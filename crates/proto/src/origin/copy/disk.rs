//! What the copy asks of a disk. The driver does each task, at its own pace, and reports the outcome.

use serde::{Deserialize, Serialize};

use super::holdings::{Inventory, Label};
use crate::Generation;

/// One record on its way from one folder to the other.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Item {
    /// A generation, verified.
    Generation(Generation),
    /// Saved input.
    Input(SavedInput),
}

impl Item {
    /// Which record it is.
    pub fn label(&self) -> Label {
        match self {
            Self::Generation(generation) => Label::of(generation.manifest()),
            Self::Input(input) => input.label.clone(),
        }
    }

    /// About how many bytes it takes.
    pub fn size(&self) -> usize {
        match self {
            Self::Generation(generation) => generation.manifest().len.into(),
            Self::Input(input) => input.bytes.len(),
        }
    }
}

/// A record of saved input. Only disks look into it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SavedInput {
    /// Which it is.
    pub label: Label,
    /// It was the standby that first saved it.
    pub is_standbys: bool,
    /// As they lie on the disk.
    pub bytes: Vec<u8>,
}

/// At most one of each kind is under way at a time.
#[derive(Clone, Debug)]
pub enum DiskTask {
    /// Make durable those of these that the folder wants, and then say what it holds.
    Store(Vec<Item>),
    /// Find what the other folder wants: generations first, and each session of input in its order.
    Read {
        /// What that folder has no need of.
        other: Inventory,
        /// The batch ends with the record that takes it past this. With 0, only its [`Rest`] is found.
        most_bytes: usize,
    },
}

/// The end of a [`DiskTask`]. A disk that fails has no room, or finds nothing.
#[derive(Clone, Debug)]
pub enum DiskOutcome {
    /// All that is durable in the folder.
    Stored(Inventory),
    /// Durable records, and what did not fit among them.
    Read(Vec<Item>, Rest),
}

/// What a folder still wants after a batch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Rest {
    /// Generations, and perhaps input.
    Log,
    /// Only input.
    Input,
    /// Nothing.
    Nothing,
}
