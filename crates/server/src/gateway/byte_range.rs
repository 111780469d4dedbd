//! Answers a request for part of a file.

use std::ops::Range;

use hyper::{HeaderMap, StatusCode, header};
use swarmcast_http::{Body, Response};

/// What a request with these `headers` wants of a `response`. Given only a range, a cache would come back for every
/// other that viewers ask for, so this is not for the edge.
pub(super) fn narrow(mut response: Response, headers: &HeaderMap) -> Result<Response, StatusCode> {
    let (StatusCode::OK, Body::Whole(whole)) = (response.status(), response.body()) else {
        return Ok(response);
    };
    let Some(Range { start, end }) = wanted(headers, whole.len()) else { return Ok(response) };
    if start >= end {
        return Err(StatusCode::RANGE_NOT_SATISFIABLE);
    }
    let range = format!("bytes {start}-{}/{}", end - 1, whole.len());
    *response.body_mut() = whole.slice(start..end).into();
    *response.status_mut() = StatusCode::PARTIAL_CONTENT;
    response.headers_mut().insert(header::CONTENT_RANGE, range.parse().expect("it is plain text"));
    Ok(response)
}

/// One range within `len`, or the rest of a broken download. Any other form is ignored, as RFC 9110 allows.
fn wanted(headers: &HeaderMap, len: usize) -> Option<Range<usize>> {
    let range = headers.get(header::RANGE)?.to_str().ok()?;
    match range.strip_prefix("bytes=")?.split_once('-')? {
        ("0", "") => None,
        (first, "") => Some(first.parse().ok()?..len),
        (first, last) => {
            Some(first.parse().ok()?..last.parse::<usize>().ok()?.saturating_add(1).min(len))
        }
    }
}
