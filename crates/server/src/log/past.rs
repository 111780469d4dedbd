//! Whether this origin's files have all that the other origin's have.

use std::sync::Arc;

use parking_lot::Mutex;

/// How far an origin has caught up with the other.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Past {
    /// It has no partner, or all that its partner has is durable here.
    #[default]
    Whole,
    /// It has just started, or is known to lack some. It must not answer for the past.
    Behind,
    /// It cannot be made whole now, and answers from what is here.
    Partial,
}

/// Says how the [`Past`] stands. Clones share it.
#[derive(Clone, Default)]
pub struct PastWatch(Arc<Mutex<Past>>);

impl PastWatch {
    /// How it stands now.
    pub fn get(&self) -> Past {
        *self.0.lock()
    }

    /// Says how it stands from now on.
    pub fn set(&self, past: Past) {
        *self.0.lock() = past;
    }
}
