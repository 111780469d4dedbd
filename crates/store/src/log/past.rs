//! Tells whatever serves old video whether this folder has caught up with the other origin's.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};

use parking_lot::Mutex;
use swarmcast_proto::TimeDelta;
pub use swarmcast_proto::copy::Past;

/// Clones share it. The default is that of an origin with no partner, whose past is always whole.
#[derive(Clone, Default)]
pub struct PastWatch(Arc<Shared>);

#[derive(Default)]
struct Shared {
    past: Mutex<Option<Past>>,
    outlasting: Mutex<Option<Outlasting>>,
    is_asked: AtomicBool,
}

/// What is known of a match that is over, while the copy has not shown that this folder has all of the other's log.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Outlasting {
    /// The other server has video of this date, since 1970.
    pub until: TimeDelta,
    /// What a log is that stops before then.
    pub past: Past,
    /// Its bill says so. Otherwise that is yet to come, and it only may have.
    pub is_billed: bool,
}

impl PastWatch {
    /// What is [whole](Past::Whole) is durable in the folder's files before this says so.
    pub fn get(&self) -> Past {
        self.0.is_asked.store(true, SeqCst);
        self.peek()
    }

    /// The same, for a caller who does not want the video.
    pub fn peek(&self) -> Past {
        self.0.past.lock().unwrap_or(Past::Whole)
    }

    /// Whether anyone has [asked](Self::get) since the last call.
    pub fn take_asked(&self) -> bool {
        self.0.is_asked.swap(false, SeqCst)
    }

    /// Takes the copy's word.
    pub fn set(&self, past: Past) {
        *self.0.past.lock() = Some(past);
    }

    /// It overrules the copy's word, which may be from before the two servers were parted.
    pub fn outlasting(&self) -> Option<Outlasting> {
        *self.0.outlasting.lock()
    }

    /// Takes the word of the list of matches.
    pub fn set_outlasting(&self, outlasting: Option<Outlasting>) {
        *self.0.outlasting.lock() = outlasting;
    }
}
