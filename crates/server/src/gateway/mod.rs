//! Where a tab first reaches a tracker: a WebSocket, with or without TLS, on threads of their own.

mod callers;
mod come_back;
mod edge_certificate;
mod fills;
mod hls;
mod idle_timer;
mod inbox;
mod objects;
mod page;
mod refusal;
mod repeats;
mod status;
mod tls;
mod websocket;

use std::convert::Infallible;
use std::io;
use std::net::IpAddr;
use std::sync::Arc;
use std::time::Duration;

use http_body_util::Full;
use hyper::body::{Bytes, Incoming};
use hyper::{HeaderMap, Method, StatusCode, Uri, header};
use hyper_util::rt::TokioIo;
use parking_lot::Mutex;
use swarmcast_node::{Class, Egress, WebRtc, clock};
use swarmcast_proto::edge::ObjectName;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::time::timeout;

pub use self::callers::Callers;
pub use self::edge_certificate::EdgeCertificate;
pub use self::hls::Hls;
use self::idle_timer::IdleTimer;
pub use self::objects::Objects;
pub use self::page::Page;
use self::refusal::refusal;
pub use self::status::PublicStatus;
pub use self::tls::Tls;
use self::websocket::WebSockets;
use crate::tcp::{self, Connection};

/// For a request's head.
const MAX_REQUEST_BYTES: usize = 16 << 10;
/// Encrypted bytes that may wait for the budget. The default of 64 KiB would be most of the
/// memory that a stalled download holds.
const TLS_BUFFER_BYTES: usize = 8 << 10;
/// A connection outlasts a response just long enough for the stream's next object to be asked for.
const IDLE_TIMEOUT: Duration = Duration::from_secs(3);
/// For the first byte, a TLS handshake or a tab's secret.
const READ_TIMEOUT: Duration = Duration::from_secs(5);
/// The least that an honest connection costs, in bytes for each second that it is open. A cap can
/// pay for only so many, so more would only hold memory.
const BYTES_PER_CONNECTION: u64 = 300;
const MIN_CONNECTIONS: u64 = 1 << 11;
const MAX_CONNECTIONS: u64 = 1 << 16;

type Response = hyper::Response<Full<Bytes>>;

/// How to set up a gateway.
pub struct GatewayConfig {
    /// Tabs look for it on the same port number as the UDP socket.
    pub listener: std::net::TcpListener,
    /// What it answers at `/status`.
    pub status: PublicStatus,
    /// With this, the port takes HTTPS as well as HTTP.
    pub tls: Option<Tls>,
    /// With this, it serves the player too.
    pub page: Option<Page>,
    /// With this, it serves the stream as objects too.
    pub objects: Option<Objects>,
    /// How to tell callers apart behind a reverse proxy.
    pub callers: Callers,
}

/// A server's TCP port.
pub struct Gateway {
    egress: Egress,
    sockets: WebSockets,
    status: PublicStatus,
    tls: Option<Tls>,
    page: Option<Page>,
    objects: Option<Objects>,
    callers: Callers,
}

impl Gateway {
    /// Lets tabs make first contact with the node on `socket`, by HTTP and STUN. It has a thread of its own.
    pub fn open(socket: &mut WebRtc, config: GatewayConfig) -> io::Result<()> {
        let GatewayConfig { listener, status, mut tls, page, objects, callers } = config;
        if let Some(certificate) = objects.as_ref().and_then(|it| it.edge_certificate.as_ref()) {
            tls.get_or_insert_with(Tls::without_certificate).install_for_edge(certificate)?;
        }
        let egress = socket.egress().clone();
        let sockets = WebSockets::new(socket.beneath().waker(), egress.clone());
        let gateway = Arc::new(Self {
            egress: egress.clone(),
            sockets: sockets.clone(),
            status,
            tls,
            page,
            objects,
            callers,
        });
        let cap = egress.cap().map_or(u64::MAX, |cap| cap.as_bytes_per_sec());
        let wanted = (cap / BYTES_PER_CONNECTION).clamp(MIN_CONNECTIONS, MAX_CONNECTIONS);
        let max_connections = tcp::affordable_connections(wanted as usize);
        let callers = gateway.callers.clone();
        let caller_of = move |peer| callers.of_connection(peer);
        let handle = move |connection| gateway.clone().accept(connection);
        let admission =
            tcp::serve_callers("gateway", listener, egress, max_connections, caller_of, handle)?;
        socket.accept_tabs(sockets);
        if let Err(error) = socket.answer_stun_apart(admission) {
            tracing::debug!("STUN shares the video's thread: {error}");
        }
        Ok(())
    }

    async fn accept(self: Arc<Self>, connection: Arc<Connection>) -> io::Result<()> {
        let first_byte = timeout(READ_TIMEOUT, connection.peek()).await??;
        let Some(tls) = self.tls.as_ref().filter(|_| first_byte == tls::HANDSHAKE) else {
            return self.serve(connection.stream(), &connection).await;
        };
        let handshake = (tls.acceptor())
            .accept_with(connection.stream(), |it| it.set_buffer_limit(Some(TLS_BUFFER_BYTES)));
        // Boxed, so that a connection without TLS does not hold room for it.
        let serve =
            async { self.serve(timeout(READ_TIMEOUT, handshake).await??, &connection).await };
        Box::pin(serve).await
    }

    async fn serve(
        &self,
        stream: impl AsyncRead + AsyncWrite + Unpin + Send + 'static,
        connection: &Connection,
    ) -> io::Result<()> {
        let upgrade = &Mutex::new(None);
        let idle_timer = &IdleTimer::default();
        let respond = |mut request: hyper::Request<Incoming>| async move {
            let caller = self.callers.of_request(connection.peer.ip(), request.headers());
            connection.set_caller(caller);
            let is_from_edge =
                self.objects.as_ref().is_some_and(|it| it.is_from_edge(request.headers()));
            idle_timer.set_edge(is_from_edge);
            if is_from_edge {
                connection.extend_life();
                connection.admission().remember_edge(connection.peer.ip());
            }
            let is_signalling = request.uri().path() == "/signal";
            connection.set_class(if is_signalling { Class::Signalling } else { Class::Download });
            let response = match (request.method(), request.uri().path()) {
                _ if is_signalling && !self.admits_forwarded(connection, caller) => {
                    Err(StatusCode::SERVICE_UNAVAILABLE)
                }
                (&Method::GET, _) if is_signalling => websocket::accept(&request).inspect(|_| {
                    *upgrade.lock() = Some((hyper::upgrade::on(&mut request), caller))
                }),
                (&Method::GET | &Method::HEAD, path) if path.starts_with(ObjectName::PREFIX) => {
                    self.object(path, request.headers(), connection).await
                }
                (&Method::GET | &Method::HEAD, path) if path.starts_with(Hls::PREFIX) => {
                    self.hls(request.uri(), request.headers(), connection).await
                }
                (&Method::GET | &Method::HEAD, PublicStatus::PATH) => self.status.get(),
                (&Method::GET | &Method::HEAD, path) => self.file(path, connection, caller),
                _ => Err(StatusCode::NOT_FOUND),
            };
            let mut response = response.unwrap_or_else(refusal);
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
        let Some((upgrade, caller)) = upgrade.lock().take() else { return Ok(()) };
        let stream = TokioIo::new(upgrade.await.map_err(io::Error::other)?);
        connection.extend_life();
        self.sockets.serve(stream, connection, caller).await;
        Ok(())
    }

    /// A trusted proxy's connections are all accepted, so its callers are judged once it has named them.
    fn admits_forwarded(&self, connection: &Connection, caller: IpAddr) -> bool {
        !self.callers.is_trusted(connection.peer.ip())
            || connection.admission().admits_connection(clock::now(), caller)
    }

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

    async fn hls(
        &self,
        uri: &Uri,
        headers: &HeaderMap,
        connection: &Connection,
    ) -> Result<Response, StatusCode> {
        let objects = self.objects.as_ref().ok_or(StatusCode::NOT_FOUND)?;
        let is_from_edge = objects.is_from_edge(headers);
        if is_from_edge {
            connection.set_class(Class::Proxied);
        }
        objects.hls.as_ref().ok_or(StatusCode::NOT_FOUND)?.get(uri, is_from_edge).await
    }

    fn file(
        &self,
        path: &str,
        connection: &Connection,
        caller: IpAddr,
    ) -> Result<Response, StatusCode> {
        let page = self.page.as_ref().ok_or(StatusCode::NOT_FOUND)?;
        let file = page.file(path).ok_or(StatusCode::NOT_FOUND)?;
        if let Some(bytes) = page.visit_bytes(file)
            && let Err(wait) =
                connection.admission().admit_visit(clock::now(), caller, bytes, &self.egress)
        {
            return come_back::after(wait);
        }
        hyper::Response::builder()
            .header(header::CONTENT_TYPE, file.media_type)
            .header(header::CONTENT_ENCODING, "gzip")
            .header(header::CACHE_CONTROL, "max-age=600")
            .body(file.gzipped.clone().into())
            .map_err(|_| StatusCode::INTERNAL_SERVER_ERROR)
    }
}
