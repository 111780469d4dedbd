//! Answers a connection's requests, each from the site that its path names.

use std::convert::Infallible;
use std::io;
use std::net::IpAddr;
use std::time::Duration;

use hyper::body::Incoming;
use hyper::{HeaderMap, Method, StatusCode, header};
use hyper_util::rt::TokioIo;
use parking_lot::Mutex;
use swarmcast_node::{Class, clock};
use swarmcast_proto::edge::ObjectName;
use swarmcast_proto::wire::TrackerList;
use tokio::io::{AsyncRead, AsyncWrite};

use super::idle_timer::IdleTimer;
use super::refusal::{is_navigation, no_such_page, refusal};
use super::sites::{Site, Sites};
use super::{
    Callers, Hls, PublicStatus, Response, api, come_back, post, preflight, rewind, tracker_list,
    websocket,
};
use crate::Egress;
use crate::tcp::Connection;

/// For a request's head.
const MAX_REQUEST_BYTES: usize = 16 << 10;
/// A connection outlasts a response just long enough for the stream's next object to be asked for.
const IDLE_TIMEOUT: Duration = Duration::from_secs(3);

/// All that a port answers with.
pub(super) struct Routes {
    pub egress: Egress,
    pub callers: Callers,
    pub sites: Sites,
    pub api: api::Slot,
}

/// What a connection has carried of tabs' POSTs.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Posts {
    None,
    Some,
    /// The last has been answered.
    Over,
}

/// A browser closes a connection once it has read the last reply. Only then can a reset lose nothing.
async fn reset_when_closed(connection: &Connection) -> io::Result<()> {
    tokio::time::timeout(IDLE_TIMEOUT, connection.peek()).await??;
    connection.reset();
    Ok(())
}

impl Routes {
    /// No password is heeded while the caller `lacks_proof` that it is the edge.
    pub async fn serve(
        &self,
        stream: impl AsyncRead + AsyncWrite + Unpin + Send + 'static,
        connection: &Connection,
        is_encrypted: bool,
        lacks_proof: impl Fn() -> bool + Copy + Send + Sync,
    ) -> io::Result<()> {
        let upgrade = &Mutex::new(None);
        let posts = &Mutex::new(Posts::None);
        let idle_timer = &IdleTimer::default();
        let respond = |mut request: hyper::Request<Incoming>| async move {
            let caller = self.callers.of_request(connection.peer.ip(), request.headers());
            connection.set_caller(caller);
            if api::is_for(request.uri()) {
                let is_private = is_encrypted || self.callers.is_trusted(connection.peer.ip());
                return Ok(api::answer(&self.api, request, connection, is_private).await);
            }
            api::caught_up(&self.api).await;
            let site = self.sites.route(request.uri_mut());
            if site.hls_admission.is_some() && lacks_proof() {
                request.headers_mut().remove(swarmcast_hls::PASSWORD_HEADER);
            }
            let is_from_edge = site
                .objects
                .as_ref()
                .is_some_and(|it| it.is_from_edge(request.headers()))
                || site.hls_admission.as_ref().is_some_and(|it| it.has_password(request.headers()));
            idle_timer.set_edge(is_from_edge);
            if is_from_edge {
                connection.extend_life();
                connection.admission().remember_edge(connection.peer.ip());
            }
            let is_signalling = request.uri().path() == "/signal";
            connection.set_class(if is_signalling { Class::Signalling } else { Class::Download });
            let is_navigation = is_navigation(request.headers());
            let response = match (request.method(), request.uri().path()) {
                (&Method::OPTIONS, _) => Ok(preflight::answer()),
                _ if is_signalling && site.door.is_none() => Err(StatusCode::GONE),
                (&Method::POST, _) if is_signalling => {
                    let door = site.door.as_ref().expect("it has not gone");
                    let is_proxy = self.callers.is_trusted(connection.peer.ip());
                    let is_unjudged = *posts.lock() != Posts::None || is_proxy;
                    let poster = post::Poster { connection, caller, is_unjudged };
                    post::answer((door, site.status.stands_by()), request.into_body(), poster)
                        .await
                        .map(|(response, keep)| {
                            connection.extend_life();
                            idle_timer
                                .extend(keep.unwrap_or_default().saturating_sub(IDLE_TIMEOUT));
                            *posts.lock() = if keep.is_some() { Posts::Some } else { Posts::Over };
                            response
                        })
                }
                _ if is_signalling && !self.admits_forwarded(connection, caller) => {
                    Err(StatusCode::SERVICE_UNAVAILABLE)
                }
                (&Method::GET, _) if is_signalling => websocket::accept(&request).inspect(|_| {
                    *upgrade.lock() =
                        Some((hyper::upgrade::on(&mut request), caller, site.door.clone()))
                }),
                (&Method::GET | &Method::HEAD, path) if path.starts_with(ObjectName::PREFIX) => {
                    site.object(path, request.headers(), connection).await
                }
                (&Method::GET | &Method::HEAD, path) if path.starts_with(Hls::PREFIX) => {
                    site.hls((request.uri(), request.headers()), connection, &self.callers).await
                }
                (&Method::GET | &Method::HEAD, path) if path.starts_with(rewind::PREFIX) => {
                    // Boxed, so that other requests do not hold room for it.
                    Box::pin(rewind::get(&site, request.uri(), (connection, caller), is_from_edge))
                        .await
                }
                (&Method::GET | &Method::HEAD, PublicStatus::PATH) => site.status.get(),
                (&Method::GET | &Method::HEAD, path) => {
                    if is_from_edge {
                        connection.set_class(Class::Proxied);
                    }
                    self.file(&site, path, connection, (!is_from_edge).then_some(caller))
                }
                _ => Err(StatusCode::NOT_FOUND),
            };
            let mut response = match response {
                Err(StatusCode::NOT_FOUND) if is_navigation => {
                    no_such_page(self.sites.get("").is_some_and(|it| it.page.is_some()))
                }
                other => other.unwrap_or_else(refusal),
            };
            if !response.status().is_client_error() && !response.status().is_server_error() {
                connection.admission().remember(caller);
            }
            let anyone = header::HeaderValue::from_static("*");
            response.headers_mut().insert(header::ACCESS_CONTROL_ALLOW_ORIGIN, anyone);
            Ok::<_, Infallible>(response)
        };
        let requests = hyper::server::conn::http1::Builder::new()
            .timer(idle_timer.clone())
            .header_read_timeout(IDLE_TIMEOUT)
            .max_buf_size(MAX_REQUEST_BYTES)
            // Otherwise each connection would hold a copy of the file that it asked for.
            .writev(true)
            .auto_date_header(false)
            .serve_connection(TokioIo::new(stream), hyper::service::service_fn(respond))
            .with_upgrades();
        // Boxed, so that a WebSocket does not go on holding room for it.
        Box::pin(requests).await.map_err(io::Error::other)?;
        if *posts.lock() == Posts::Over {
            return reset_when_closed(connection).await;
        }
        let Some((upgrade, caller, Some(door))) = upgrade.lock().take() else {
            return Ok(());
        };
        let stream = TokioIo::new(upgrade.await.map_err(io::Error::other)?);
        connection.extend_life();
        Box::pin(websocket::serve(&door, stream, connection, caller)).await;
        Ok(())
    }

    /// A trusted proxy's connections are all accepted, so its callers are judged once it has named them.
    fn admits_forwarded(&self, connection: &Connection, caller: IpAddr) -> bool {
        !self.callers.is_trusted(connection.peer.ip())
            || connection.admission().admits_connection(clock::now(), caller)
    }

    fn file(
        &self,
        site: &Site,
        path: &str,
        connection: &Connection,
        visitor: Option<IpAddr>,
    ) -> Result<Response, StatusCode> {
        if path == TrackerList::PATH {
            return site.status.get_trackers();
        }
        let page = site.page.as_ref().ok_or(StatusCode::NOT_FOUND)?;
        let file = page.file(path).ok_or(StatusCode::NOT_FOUND)?;
        if let Some((bytes, caller)) = page.visit_bytes(file).zip(visitor)
            && let Err(wait) =
                connection.admission().admit_visit(clock::now(), caller, bytes, &self.egress)
        {
            return come_back::after(wait);
        }
        let (body, lifetime) = match file.begins_visit {
            true => (site.status.trackers.put_in(page, file), tracker_list::LIFETIME),
            false => (None, file.lifetime),
        };
        hyper::Response::builder()
            .header(header::CONTENT_TYPE, file.media_type)
            .header(header::CONTENT_ENCODING, "gzip")
            .header(header::CACHE_CONTROL, lifetime)
            .body(body.unwrap_or_else(|| file.gzipped.clone()).into())
            .map_err(|_| StatusCode::INTERNAL_SERVER_ERROR)
    }
}

impl Site {
    async fn object(
        &self,
        path: &str,
        headers: &HeaderMap,
        connection: &Connection,
    ) -> Result<Response, StatusCode> {
        let objects = self.objects.as_ref().ok_or(StatusCode::NOT_FOUND)?;
        let is_from_edge = objects.is_from_edge(headers);
        if is_from_edge {
            connection.set_class(Class::Edge);
        }
        if let Some(answer) = objects.answer_probe(path, headers) {
            return answer;
        }
        let response = objects.get(path, headers, connection.peer).await?;
        // Only those who have had a lease know its name, and they will go on asking.
        if !is_from_edge {
            connection.set_class(Class::Leased);
        }
        connection.admission().remember_fetcher(clock::now(), connection.peer.ip());
        connection.extend_life();
        Ok(response)
    }
}
