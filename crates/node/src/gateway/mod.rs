//! Where a tab first reaches a tracker: short HTTP or HTTPS exchanges, on a thread of their own.

mod long_poll;
mod metered;
mod page;
mod places;
mod tls;

use std::convert::Infallible;
use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::task::Waker;
use std::time::Duration;
use std::{io, thread};

use http_body_util::{BodyExt, Full, Limited};
use hyper::body::{Bytes, Incoming};
use hyper::{Method, StatusCode, header};
use hyper_util::rt::{TokioIo, TokioTimer};
use swarmcast_proto::Rate;
use swarmcast_proto::webrtc::{HTTP_SHARE, Reply, Request, may_go_by_http, tab_address};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::Semaphore;
use tokio::time::timeout;

pub(crate) use self::long_poll::LongPollServer;
use self::metered::{Budget, Metered};
pub use self::page::Page;
use self::places::Shares;
pub use self::tls::Tls;
use crate::Egress;

/// The most of a cap that the page's files may take.
const FILE_SHARE: f64 = 0.15;

const MAX_BODY_BYTES: usize = 16 << 10;
/// A connection outlasts a reply just long enough for the next step of a join.
const IDLE_TIME: Duration = Duration::from_millis(800);
/// How long a stranger may take over a handshake or a body, and over a whole connection.
const PATIENCE: Duration = Duration::from_secs(5);
const MAX_CONNECTION_TIME: Duration = Duration::from_secs(120);
/// A stalled reader must not have the kernel store what was paid for long ago.
const SEND_BUFFER_BYTES: usize = 8 << 10;

type Response = hyper::Response<Full<Bytes>>;

/// How to set up a gateway.
pub struct GatewayConfig {
    /// Tabs look for it on the same port number as the UDP socket.
    pub listener: std::net::TcpListener,
    /// The UDP socket's address as viewers see it, for tabs, which cannot look up names.
    pub public: Option<SocketAddr>,
    /// With this, the port takes HTTPS as well as HTTP.
    pub tls: Option<Tls>,
    /// With this, it serves the player too.
    pub page: Option<Page>,
}

pub(crate) struct Gateway {
    long_poll: LongPollServer,
    budget: Budget,
    tls: Option<Tls>,
    page: Option<Page>,
}

impl Gateway {
    /// Serves until the process ends, sending within `egress` and waking the `driver` for mail.
    pub fn start(
        GatewayConfig { listener, tls, page, .. }: GatewayConfig,
        cap: Option<Rate>,
        egress: Egress,
        driver: Waker,
    ) -> io::Result<LongPollServer> {
        let share = |share| Egress::new(cap.map(|cap| cap.scaled(share)));
        let budget = Budget { all: egress, mail: share(HTTP_SHARE), files: share(FILE_SHARE) };
        let long_poll = LongPollServer::new(driver);
        let gateway = Arc::new(Self { long_poll: long_poll.clone(), budget, tls, page });
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        listener.set_nonblocking(true)?;
        socket2::SockRef::from(&listener).set_send_buffer_size(SEND_BUFFER_BYTES)?;
        let listener = runtime.block_on(async { TcpListener::from_std(listener) })?;
        thread::Builder::new()
            .name("gateway".into())
            .spawn(move || runtime.block_on(gateway.accept(listener)))?;
        Ok(long_poll)
    }

    async fn accept(self: Arc<Self>, listener: TcpListener) {
        let most = places::affordable();
        let (places, shares) = (Arc::new(Semaphore::new(most)), Shares::of(most));
        while let Ok(place) = places.clone().acquire_owned().await {
            let Ok((stream, from)) = listener.accept().await else {
                // Out of descriptors, most likely; that passes.
                tokio::time::sleep(Duration::from_millis(50)).await;
                continue;
            };
            let Some(share) = shares.take(from) else { continue };
            let gateway = self.clone();
            tokio::spawn(async move {
                // What goes wrong with one stranger's connection concerns nobody else.
                let _ = timeout(MAX_CONNECTION_TIME, gateway.greet(stream, from.ip())).await;
                drop((place, share));
            });
        }
    }

    async fn greet(&self, stream: TcpStream, from: IpAddr) -> io::Result<()> {
        stream.set_nodelay(true)?;
        let mut first = [0];
        timeout(PATIENCE, stream.peek(&mut first)).await??;
        let sends_file = Arc::new(AtomicBool::new(false));
        let stream = Metered::new(stream, self.budget.clone(), sends_file.clone());
        match self.tls.as_ref().filter(|_| first[0] == tls::HANDSHAKE) {
            Some(tls) => {
                self.serve(timeout(PATIENCE, tls.0.accept(stream)).await??, from, &sends_file).await
            }
            None => self.serve(stream, from, &sends_file).await,
        }
    }

    async fn serve(
        &self,
        stream: impl AsyncRead + AsyncWrite + Unpin,
        from: IpAddr,
        sends_file: &AtomicBool,
    ) -> io::Result<()> {
        let respond = |request: hyper::Request<Incoming>| async move {
            sends_file.store(request.method() != Method::POST, Ordering::Relaxed);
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
            .header_read_timeout(IDLE_TIME)
            .max_buf_size(MAX_BODY_BYTES)
            .auto_date_header(false)
            .serve_connection(TokioIo::new(stream), hyper::service::service_fn(respond))
            .await
            .map_err(io::Error::other)
    }

    async fn exchange(&self, body: Incoming, from: IpAddr) -> Result<Response, StatusCode> {
        let body = timeout(PATIENCE, Limited::new(body, MAX_BODY_BYTES).collect()).await;
        let request = body.ok().and_then(|body| Request::parse(&body.ok()?.to_bytes()));
        let request = request.filter(|it| it.datagrams.iter().all(|letter| may_go_by_http(letter)));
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
