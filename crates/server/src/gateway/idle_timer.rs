//! How long a connection may wait for its next request.

use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use hyper::rt::{Sleep, Timer};
use hyper_util::rt::TokioTimer;

/// A request that crosses our close fails, so the edge must be the one that closes. CloudFront does so
/// after 5 s, Varnish after 60 and Cloudflare after 900.
const EDGE_EXTRA_TIME: Duration = Duration::from_secs(920);

/// The timer of one connection. hyper's timeout is fixed before the caller is known, so this lengthens it.
#[derive(Clone, Default)]
pub(super) struct IdleTimer {
    is_edge: Arc<AtomicBool>,
}

impl IdleTimer {
    /// Says whether the latest request has shown the edge's key.
    pub fn set_edge(&self, is_edge: bool) {
        self.is_edge.store(is_edge, Ordering::Relaxed);
    }
}

impl Timer for IdleTimer {
    fn sleep(&self, duration: Duration) -> Pin<Box<dyn Sleep>> {
        self.sleep_until(self.now() + duration)
    }

    fn sleep_until(&self, deadline: Instant) -> Pin<Box<dyn Sleep>> {
        let is_edge = self.is_edge.load(Ordering::Relaxed);
        TokioTimer::new().sleep_until(if is_edge { deadline + EDGE_EXTRA_TIME } else { deadline })
    }
}
