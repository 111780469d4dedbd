//! Bytes that are sent for one stream of several, though not by its socket.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

/// Counts what an [earmarked](crate::Egress::earmarked) handle is charged. Clones share the count.
#[derive(Clone, Default)]
pub struct Earmark(Arc<AtomicU64>);

impl Earmark {
    pub(super) fn add(&self, bytes: u64) {
        self.0.fetch_add(bytes, Relaxed);
    }

    /// The IP bytes since the last call.
    pub fn take(&self) -> u64 {
        self.0.swap(0, Relaxed)
    }
}
