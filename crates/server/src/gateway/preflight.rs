//! The answer to a browser that asks, with `OPTIONS`, whether a page may send some header.
//!
//! Televisions' engines ask before they send `Range`, and every browser before a player's CMCD headers.

use hyper::StatusCode;
use hyper::header::{self, HeaderValue};

use super::Response;

/// Any page may read anything here, and no request carries credentials, so every header is allowed.
pub(super) fn answer() -> Response {
    let mut response = Response::default();
    *response.status_mut() = StatusCode::NO_CONTENT;
    for (name, value) in [
        (header::ACCESS_CONTROL_ALLOW_HEADERS, "Range, *"),
        (header::ACCESS_CONTROL_MAX_AGE, "86400"),
    ] {
        response.headers_mut().insert(name, HeaderValue::from_static(value));
    }
    response
}
