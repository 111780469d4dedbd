//! What every route has in common.

use std::time::Duration;

use http_body_util::Full;
use hyper::body::Bytes;

/// For the first byte, a TLS handshake or a tab's secret.
pub(super) const READ_TIMEOUT: Duration = Duration::from_secs(5);

pub(super) type Response = hyper::Response<Full<Bytes>>;
