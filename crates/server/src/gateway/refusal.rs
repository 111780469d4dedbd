//! Errors, in a form that no cache keeps: what is not there yet may be there in a moment.

use hyper::{StatusCode, header};

use super::Response;

/// Fastly ignores `no-store`.
pub(super) const NEVER_KEEP: &str = "no-store, max-age=0";
/// For an object that has not been made. It is on no CDN's list of statuses to keep. See journal 1061.
pub(super) const NOT_YET: StatusCode = StatusCode::CONFLICT;

pub(super) fn refusal(status: StatusCode) -> Response {
    let mut refusal = Response::default();
    *refusal.status_mut() = status;
    // After `no-store`, some caches would not keep the object itself either.
    let control = if status == NOT_YET { "max-age=0" } else { NEVER_KEEP };
    refusal.headers_mut().insert(header::CACHE_CONTROL, header::HeaderValue::from_static(control));
    refusal
}
