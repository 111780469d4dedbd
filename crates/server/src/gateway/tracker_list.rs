//! The origin's list of trackers, for newcomers: as a file, and in the link of the page. See journal 1150.

use std::sync::Arc;

use hyper::body::Bytes;
use hyper::{StatusCode, header};
use parking_lot::Mutex;
use swarmcast_proto::wire::TrackerList;

use super::Response;
use super::page::{File, Page};

/// A tracker that has started or died is known to newcomers this soon, through any cache.
pub(super) const LIFETIME: &str = "public, max-age=3";

/// The latest list. Clones share it.
#[derive(Clone, Default)]
pub struct ServedList(Arc<Mutex<State>>);

#[derive(Default)]
struct State {
    list: Option<TrackerList>,
    /// A page as it was loaded, and the same with this list's trackers in its link.
    page: Option<(Bytes, Bytes)>,
}

impl ServedList {
    /// A passive origin has none.
    pub fn set(&self, list: Option<&TrackerList>) {
        let mut state = self.0.lock();
        if state.list.as_ref() != list {
            *state = State { list: list.cloned(), page: None };
        }
    }

    /// With no list the file is empty, since a cache would pass on every request for a missing one.
    /// But an edge is to ask the other origin if this one `stands_by`.
    pub(super) fn get(&self, stands_by: bool) -> Result<Response, StatusCode> {
        if stands_by {
            return Err(StatusCode::NOT_FOUND);
        }
        let file = self.0.lock().list.as_ref().map(TrackerList::to_file).unwrap_or_default();
        hyper::Response::builder()
            .header(header::CONTENT_TYPE, "application/octet-stream")
            .header(header::CACHE_CONTROL, LIFETIME)
            .body(file.into())
            .map_err(|_| StatusCode::INTERNAL_SERVER_ERROR)
    }

    /// The `index` of `page`, with a link that names the trackers which take newcomers. Its first
    /// script then calls one of them, before it could have fetched any list.
    pub(super) fn put_in(&self, page: &Page, index: &File) -> Option<Bytes> {
        let state = &mut *self.0.lock();
        let list = state.list.as_ref()?;
        if state.page.as_ref().is_none_or(|(loaded, _)| *loaded != index.gzipped) {
            let changed = page.with_html(&with_trackers(&page.html().ok()?, list)?, true).ok()?;
            state.page = Some((index.gzipped.clone(), changed.file("/")?.gzipped.clone()));
        }
        state.page.as_ref().map(|(_, changed)| changed.clone())
    }
}

/// `None` if `html` has no link.
fn with_trackers(html: &str, list: &TrackerList) -> Option<String> {
    const START: &str = "link=\"swarmcast://";
    let (before, link) = html.split_once(START)?;
    let (origin, rest) = (&link[..link.find([',', '?', '"'])?], &link[link.find(['?', '"'])?..]);
    let open = list.trackers.iter().filter(|it| it.weight > 0);
    let names: String = open.flat_map(|it| [",", it.name.as_str()]).collect();
    Some(format!("{before}{START}{origin}{names}{rest}"))
}

#[cfg(test)]
mod tests {
    use swarmcast_proto::SigningKey;
    use swarmcast_proto::wire::{ListedTracker, ServerName};

    use super::*;

    #[test]
    fn a_pages_link_names_the_trackers_that_take_newcomers_and_keeps_its_options() {
        let listed =
            |(name, weight)| ListedTracker { weight, name: ServerName::new(name).unwrap() };
        let trackers = [("a:1", 1), ("spare:1", 0), ("[::1]:2", 1)].map(listed);
        let list =
            TrackerList::sign(Default::default(), &trackers, &SigningKey::from_bytes(&[1; 32]));
        for (old, options) in [("", ""), (",gone:1", "?paid&edge=http://e")] {
            let html = |trackers| format!("<p link=\"swarmcast://k@o:1{trackers}{options}\">?");
            assert_eq!(with_trackers(&html(old), &list), Some(html(",a:1,[::1]:2")));
        }
    }
}
