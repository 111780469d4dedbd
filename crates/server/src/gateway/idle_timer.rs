//! How long a connection may wait for its next request.

use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use hyper::rt::{Sleep, Timer};
use hyper_util::rt::TokioTimer;

/// A request that crosses our close fails, so the edge must be the one that closes. CloudFront does so
/// after 5 s, Varnish after 60 and Cloudflare after 900.
const EDGE_EXTRA_TIME: Duration = Duration::from_secs(920);

/// The timer of one connection. hyper's timeout is fixed before the caller is known, so this lengthens it.
#[derive(Clone, Default)]
pub(super) struct IdleTimer {
    extra_ms: Arc<AtomicU64>,
}

impl IdleTimer {
    /// Says whether the latest request has shown the edge's key.
    pub fn set_edge(&self, is_edge: bool) {
        self.extend(if is_edge { EDGE_EXTRA_TIME } else { Duration::ZERO });
    }

    /// The next request may come this much later than usual.
    pub fn extend(&self, extra: Duration) {
        self.extra_ms.store(extra.as_millis() as u64, Ordering::Relaxed);
    }
}

impl Timer for IdleTimer {
    fn sleep(&self, duration: Duration) -> Pin<Box<dyn Sleep>> {
        self.sleep_until(self.now() + duration)
    }

    fn sleep_until(&self, deadline: Instant) -> Pin<Box<dyn Sleep>> {
        let extra = Duration::from_millis(self.extra_ms.load(Ordering::Relaxed));
        TokioTimer::new().sleep_until(deadline + extra)
    }
}
