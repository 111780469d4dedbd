//! The one start that all of an origin's input files are timed from.

use std::sync::Arc;

use parking_lot::Mutex;
use swarmcast_proto::Instant;

use crate::clock;

/// When the beginning of each file was due. Clones share it.
#[derive(Clone, Default)]
pub struct FileStart(Arc<Mutex<Option<Instant>>>);

impl FileStart {
    /// `None` until a file has begun.
    pub fn get(&self) -> Option<Instant> {
        *self.0.lock()
    }

    /// It is now, unless another file has begun or they resume.
    pub fn begin(&self) -> Instant {
        *self.0.lock().get_or_insert_with(clock::now)
    }

    pub fn set(&self, start: Instant) {
        *self.0.lock() = Some(start);
    }
}
