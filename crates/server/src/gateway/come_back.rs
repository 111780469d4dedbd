//! What a visitor gets in place of the page, while the cap has no room for another download.

use hyper::{StatusCode, header};
use swarmcast_proto::TimeDelta;

use super::Response;

/// It reloads by script, which keeps a ticket after the `#`, and is not limited to whole seconds.
const PAGE: &str = include_str!("come_back.html");

/// A page that fits one segment, and reloads itself after the `wait`.
pub(super) fn after(wait: TimeDelta) -> Result<Response, StatusCode> {
    let seconds = (wait.as_secs_f64().round() as u64).to_string();
    let page =
        PAGE.replace("MILLISECONDS", &wait.as_millis().to_string()).replace("SECONDS", &seconds);
    hyper::Response::builder()
        .status(StatusCode::SERVICE_UNAVAILABLE)
        .header(header::CONTENT_TYPE, "text/html; charset=utf-8")
        .header(header::CACHE_CONTROL, "no-store")
        .header(header::RETRY_AFTER, seconds)
        .body(page.into())
        .map_err(|_| StatusCode::INTERNAL_SERVER_ERROR)
}
