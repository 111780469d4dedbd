//! What every route has in common.

use std::time::Duration;

pub(super) use swarmcast_http::Response;

/// For the first byte, a TLS handshake or a tab's secret.
pub(super) const READ_TIMEOUT: Duration = Duration::from_secs(5);
