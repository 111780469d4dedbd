//! Answers HLS players at a path that has no playlists of its own. See journal 1740.
//!
//! A cache keeps a playlist by its path alone, so a name that another stream may take has none.

use hyper::Uri;

use super::Hls;
use super::admission::QUESTION;
use super::reply::{self, Refusal};
use swarmcast_http::Response;

/// What a site with no stream of its own tells players.
#[derive(Clone)]
pub enum Signpost {
    /// Players join at the site of this name.
    To(String),
    /// The stream has been removed.
    Nowhere,
}

impl Signpost {
    /// The answer to a request for `uri`.
    pub fn answer(&self, uri: &Uri) -> Response {
        match (self, uri.path()) {
            // It is relative, since an edge may have a path of its own before the site's.
            (Self::To(site), Hls::MASTER | Hls::PLAYLIST) => {
                reply::redirect(&format!("../../{site}{uri}"))
            }
            // After a plain 404, a cache would keep to its last yes.
            (_, path) if path.ends_with(QUESTION) => Refusal::NOT_FOUND.into_verdict(),
            _ => Refusal::NOT_FOUND.into_response(),
        }
    }
}
