//! When the kernel received a datagram, which may be a while before we read it.

use std::sync::Arc;
use std::sync::atomic::{AtomicI64, Ordering};

use swarmcast_proto::Instant;

/// Shows when the datagram that a [`Udp`](super::Udp) is delivering arrived, through any sockets that wrap it.
#[derive(Clone, Default)]
pub struct ArrivalClock(Arc<AtomicI64>);

impl ArrivalClock {
    /// For a socket to call before it delivers a datagram.
    pub fn set(&self, arrival: Instant) {
        self.0.store(arrival.as_micros(), Ordering::Relaxed);
    }

    /// The kernel's stamp is by the wall clock, so this is wrong by any step that that has just taken.
    pub(crate) fn get(&self) -> Instant {
        Instant::from_micros(self.0.load(Ordering::Relaxed))
    }
}
