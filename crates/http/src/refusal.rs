//! Errors, in a form that no cache keeps: what is not there yet may be there in a moment.

use hyper::{StatusCode, header};

use super::Response;

/// Fastly ignores `no-store`.
pub const NEVER_KEEP: &str = "no-store, max-age=0";
/// For an object that has not been made. It is on no CDN's list of statuses to keep. See journal 1061.
pub const NOT_YET: StatusCode = StatusCode::CONFLICT;

/// An empty answer with this `status`.
pub fn refusal(status: StatusCode) -> Response {
    let mut refusal = Response::default();
    *refusal.status_mut() = status;
    // After `no-store`, some caches would not keep the object itself either.
    let control = if status == NOT_YET { "max-age=0" } else { NEVER_KEEP };
    refusal.headers_mut().insert(header::CACHE_CONTROL, header::HeaderValue::from_static(control));
    refusal
}

/// Whether a person has opened this address, and so will be shown the answer.
pub fn is_navigation(headers: &header::HeaderMap) -> bool {
    headers.get(header::ACCEPT).is_some_and(|it| it.as_bytes().starts_with(b"text/html"))
}

/// A 404 with words, where a browser would show an error of its own.
pub fn no_such_page(has_front_page: bool) -> Response {
    const PAGE: &str = "<!doctype html><meta name=viewport content='width=device-width'>\
        <meta name=color-scheme content=dark><title>Not found</title>\
        <style>body{max-width:40rem;margin:3rem auto;padding:0 1rem;background:#08090c;\
        color:#eef0f5;font-family:system-ui,sans-serif}</style>\
        <p>There is nothing to watch at this address. \
        The broadcast may have been taken down. If part of the link is missing, \
        copy the whole link again.";
    /// A ticket after the `#`, and a refusal of peers after the `?`, go with the viewer.
    const LINK: &str = "<p><a href=/>See what is on</a><script>\
        for(const link of document.links)[link.search,link.hash]=[location.search,location.hash]\
        </script>";
    let link = if has_front_page { LINK } else { "" };
    let mut page = refusal(StatusCode::NOT_FOUND).map(|_| [PAGE, link].concat().into());
    page.headers_mut().insert(header::CONTENT_TYPE, header::HeaderValue::from_static("text/html"));
    page
}

#[cfg(test)]
mod tests {
    #[test]
    fn the_link_on_the_page_for_no_such_address_carries_a_refusal_of_peers_and_a_ticket() {
        let page = format!("{:?}", super::no_such_page(true).body());
        assert!(page.contains("[link.search,link.hash]=[location.search,location.hash]"), "{page}");
    }
}
