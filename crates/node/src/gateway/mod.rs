//! Where a tab first reaches a tracker: short HTTP or HTTPS exchanges, on a thread of their own.

mod long_poll;
mod page;
mod tls;

use std::convert::Infallible;
use std::io;
use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;
use std::task::Waker;
use std::time::Duration;

use http_body_util::{BodyExt, Full, Limited};
use hyper::body::{Bytes, Incoming};
use hyper::{Method, StatusCode, header};
use hyper_util::rt::{TokioIo, TokioTimer};
use swarmcast_proto::webrtc::{Reply, Request, may_go_by_http, tab_address};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::time::timeout;

pub(crate) use self::long_poll::LongPollServer;
pub use self::page::Page;
pub use self::tls::Tls;
use crate::Egress;
use crate::egress::Class;
use crate::tcp::{self, Connection};

/// For a request's head, and for its body.
const MAX_REQUEST_BYTES: usize = 16 << 10;
/// Encrypted bytes that may wait for the budget. The default of 64 KiB would be most of the
/// memory that a stalled download holds.
const TLS_BUFFER_BYTES: usize = 8 << 10;
/// A connection outlasts a reply just long enough for the next step of a join.
const IDLE_TIMEOUT: Duration = Duration::from_millis(800);
/// For the first byte, a TLS handshake or a request's body.
const READ_TIMEOUT: Duration = Duration::from_secs(5);
/// The least that an honest connection costs, in bytes for each second that it is open. A cap can
/// pay for only so many, so more would only hold memory.
const BYTES_PER_CONNECTION: u64 = 300;
const MIN_CONNECTIONS: u64 = 1 << 11;
const MAX_CONNECTIONS: u64 = 1 << 15;

type Response = hyper::Response<Full<Bytes>>;

/// How to set up a gateway.
pub struct GatewayConfig {
    /// Tabs look for it on the same port number as the UDP socket.
    pub listener: std::net::TcpListener,
    /// The UDP socket's address in each version of IP, for tabs, which cannot look up names.
    pub public: Vec<SocketAddr>,
    /// With this, the port takes HTTPS as well as HTTP.
    pub tls: Option<Tls>,
    /// With this, it serves the player too.
    pub page: Option<Page>,
}

pub(crate) struct Gateway {
    long_poll: LongPollServer,
    tls: Option<Tls>,
    page: Option<Page>,
}

impl Gateway {
    /// Serves until the process ends, sending within `egress` and waking the `driver` for datagrams.
    pub fn start(
        GatewayConfig { listener, tls, page, .. }: GatewayConfig,
        egress: Egress,
        driver: Waker,
    ) -> io::Result<LongPollServer> {
        let long_poll = LongPollServer::new(driver);
        let gateway = Arc::new(Self { long_poll: long_poll.clone(), tls, page });
        let cap = egress.cap().map_or(u64::MAX, |cap| cap.as_bytes_per_sec());
        let wanted = (cap / BYTES_PER_CONNECTION).clamp(MIN_CONNECTIONS, MAX_CONNECTIONS);
        let max_connections = tcp::affordable_connections(wanted as usize);
        let handle = move |connection| gateway.clone().accept(connection);
        tcp::serve("gateway", listener, egress, max_connections, handle)?;
        Ok(long_poll)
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
        stream: impl AsyncRead + AsyncWrite + Unpin,
        connection: &Connection,
    ) -> io::Result<()> {
        let from = connection.peer.ip();
        let respond = |request: hyper::Request<Incoming>| async move {
            let is_post = request.method() == Method::POST;
            connection.set_class(if is_post { Class::Signalling } else { Class::Download });
            let response = match (request.method(), request.uri().path()) {
                (&Method::POST, "/signal") => self.exchange(request.into_body(), from).await,
                (&Method::GET | &Method::HEAD, path) => self.file(path),
                _ => Err(StatusCode::NOT_FOUND),
            };
            let mut response = response.unwrap_or_else(|status| {
                let mut refusal = Response::default();
                *refusal.status_mut() = status;
                refusal
            });
            let anyone = header::HeaderValue::from_static("*");
            response.headers_mut().insert(header::ACCESS_CONTROL_ALLOW_ORIGIN, anyone);
            Ok::<_, Infallible>(response)
        };
        hyper::server::conn::http1::Builder::new()
            .timer(TokioTimer::new())
            .header_read_timeout(IDLE_TIMEOUT)
            .max_buf_size(MAX_REQUEST_BYTES)
            // Otherwise each connection would hold a copy of the file that it asked for.
            .writev(true)
            .auto_date_header(false)
            .serve_connection(TokioIo::new(stream), hyper::service::service_fn(respond))
            .await
            .map_err(io::Error::other)
    }

    async fn exchange(&self, body: Incoming, from: IpAddr) -> Result<Response, StatusCode> {
        let body = timeout(READ_TIMEOUT, Limited::new(body, MAX_REQUEST_BYTES).collect()).await;
        let request = body.ok().and_then(|body| Request::parse(&body.ok()?.to_bytes()));
        let request = request.filter(|it| it.datagrams.iter().all(|it| may_go_by_http(it)));
        let request = request.ok_or(StatusCode::BAD_REQUEST)?;
        let datagrams = self.long_poll.exchange(tab_address(&request.secret, from), request).await;
        Ok(Response::new(Reply { datagrams }.write().into()))
    }

    fn file(&self, path: &str) -> Result<Response, StatusCode> {
        let file = self.page.as_ref().and_then(|page| page.file(path));
        let file = file.ok_or(StatusCode::NOT_FOUND)?;
        hyper::Response::builder()
            .header(header::CONTENT_TYPE, file.media_type)
            .header(header::CONTENT_ENCODING, "gzip")
            .header(header::CACHE_CONTROL, "max-age=600")
            .body(file.gzipped.clone().into())
            .map_err(|_| StatusCode::INTERNAL_SERVER_ERROR)
    }
}
