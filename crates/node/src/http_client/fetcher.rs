//! Makes a viewer's fetches, over connections that are kept for the next.

use std::error::Error;
use std::sync::Arc;
use std::task::Waker;
use std::time::Duration;

use http_body_util::{BodyExt, Empty, Limited};
use hyper::body::Bytes;
use hyper::client::conn::http1::{SendRequest, handshake};
use hyper::{Uri, header};
use hyper_util::rt::TokioIo;
use parking_lot::Mutex;
use swarmcast_proto::edge::{FETCH_TIMEOUT, Fetch, HttpSources, Response};
use swarmcast_proto::wire::TrackerList;
use swarmcast_proto::{StreamUrl, Viewer};
use tokio::time::timeout;

use super::connect::{connect_to_origin, is_free, origin_url_for};
use super::pinned::PinnedConnector;
use super::{HttpThread, get_request};
use crate::clock;

const TIMEOUT: Duration = Duration::from_micros(FETCH_TIMEOUT.as_micros() as u64);

/// An HTTP client for one viewer.
pub struct Fetcher {
    thread: HttpThread,
    link: StreamUrl,
    /// For the origins, if the link pins their key.
    pinned: Option<PinnedConnector>,
    shared: Arc<Shared>,
}

struct Shared {
    idle: Mutex<Vec<(String, SendRequest<Empty<Bytes>>)>>,
    ended: Mutex<Vec<(u32, Response)>>,
    tracker_lists: Mutex<Vec<Vec<u8>>>,
    driver: Waker,
}

impl Fetcher {
    /// It wakes the `driver` whenever a fetch ends.
    pub fn new(link: &StreamUrl, thread: HttpThread, driver: Waker) -> Self {
        let shared = Arc::new(Shared {
            idle: Mutex::default(),
            ended: Mutex::default(),
            tracker_lists: Mutex::default(),
            driver,
        });
        Self { thread, link: link.clone(), pinned: link.pin.map(PinnedConnector::new), shared }
    }

    /// What to tell the viewer.
    pub fn sources(&self) -> HttpSources {
        HttpSources::of(&self.link)
    }

    /// Begins one.
    pub fn fetch(&self, fetch: Fetch) {
        let edge = fetch.edge_in(&self.link).map(str::to_owned);
        let pinned = self.pinned.clone().filter(|_| edge.is_none());
        let is_free = edge.is_none() && is_free(&self.link);
        let server = edge
            .unwrap_or_else(|| origin_url_for(&self.link, self.link.origin_of(fetch.name.term)));
        let shared = self.shared.clone();
        self.thread.spawn(async move {
            let outcome = timeout(
                TIMEOUT,
                shared.get(
                    (server, pinned, is_free),
                    &fetch.name.to_string(),
                    (headers_of(&fetch), fetch.max_body_len()),
                ),
            )
            .await;
            let response = outcome.unwrap_or_else(|elapsed| Err(elapsed.into()));
            let response = response.inspect_err(|error| tracing::debug!("A fetch failed: {error}"));
            shared.ended.lock().push((fetch.id, response.unwrap_or_default()));
            shared.driver.wake_by_ref();
        });
    }

    /// Begins to fetch the origin's list of trackers from each edge.
    pub fn fetch_tracker_list(&self) {
        for edge in self.link.edges().cloned() {
            let shared = self.shared.clone();
            self.thread.spawn(async move {
                let list = shared.get(
                    (edge, None, false),
                    TrackerList::PATH,
                    (Vec::new(), Fetch::MAX_BODY_LEN),
                );
                if let Ok(Ok(file)) = timeout(TIMEOUT, list).await {
                    shared.tracker_lists.lock().push(file.body);
                    shared.driver.wake_by_ref();
                }
            });
        }
    }

    /// Hands over those that have ended.
    pub fn deliver(&self, viewer: &mut Viewer) {
        for file in self.shared.tracker_lists.lock().drain(..) {
            viewer.on_tracker_list(clock::now(), &file);
        }
        self.shared
            .ended
            .lock()
            .drain(..)
            .for_each(|(id, response)| viewer.on_fetched(id, response));
    }
}

fn headers_of(fetch: &Fetch) -> Vec<(header::HeaderName, String)> {
    let range = fetch.range_header().map(|it| (header::RANGE, it));
    range.into_iter().chain(fetch.permit.map(|it| (header::ACCEPT, it.header()))).collect()
}

impl Shared {
    async fn get(
        &self,
        (server, pinned, is_free): (String, Option<PinnedConnector>, bool),
        path: &str,
        (headers, most_bytes): (Vec<(header::HeaderName, String)>, usize),
    ) -> Result<Response, Box<dyn Error + Send + Sync>> {
        let url: Uri = format!("{server}{path}").parse()?;
        let mut connection = match self.take_idle(&server) {
            Some(connection) => connection,
            None => {
                let stream = match pinned {
                    Some(pinned) => pinned.connect(&url).await?,
                    None => connect_to_origin(&url, is_free).await?,
                };
                let (connection, task) = handshake(TokioIo::new(stream)).await?;
                tokio::spawn(task);
                connection
            }
        };
        let request =
            headers.into_iter().fold(get_request(&url), |it, (name, value)| it.header(name, value));
        connection.ready().await?;
        let (head, body) = connection.send_request(request.body(Empty::new())?).await?.into_parts();
        let body = Limited::new(body, most_bytes).collect().await?.to_bytes().into();
        self.idle.lock().push((server, connection));
        Ok(Response { status: head.status.as_u16(), body })
    }

    fn take_idle(&self, server: &str) -> Option<SendRequest<Empty<Bytes>>> {
        let mut idle = self.idle.lock();
        idle.retain(|(_, connection)| !connection.is_closed());
        let index = idle.iter().rposition(|(to, _)| to == server)?;
        Some(idle.remove(index).1)
    }
}
