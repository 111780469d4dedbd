//! Tells whatever serves old video whether this folder has caught up with the other origin's.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU8, Ordering::SeqCst};

pub use swarmcast_proto::copy::Past;

const STATES: [Past; 3] = [Past::Whole, Past::Behind, Past::Partial];

/// Clones share it. The default is that of an origin with no partner, whose past is always whole.
#[derive(Clone, Default)]
pub struct PastWatch(Arc<Shared>);

#[derive(Default)]
struct Shared {
    state: AtomicU8,
    is_asked: AtomicBool,
}

impl PastWatch {
    /// What is [whole](Past::Whole) is durable in the folder's files before this says so.
    pub fn get(&self) -> Past {
        self.0.is_asked.store(true, SeqCst);
        self.peek()
    }

    /// The same, for a caller who does not want the video.
    pub fn peek(&self) -> Past {
        STATES[usize::from(self.0.state.load(SeqCst))]
    }

    /// Whether anyone has [asked](Self::get) since the last call.
    pub fn take_asked(&self) -> bool {
        self.0.is_asked.swap(false, SeqCst)
    }

    /// Takes the copy's word.
    pub fn set(&self, past: Past) {
        let index = STATES.iter().position(|&it| it == past).expect("all are listed");
        self.0.state.store(index as u8, SeqCst);
    }
}
