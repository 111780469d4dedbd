//! Where a tab first reaches a tracker: HTTP, with or without TLS, on threads of their own.

mod api;
mod byte_range;
mod callers;
mod come_back;
mod door;
mod fills;
mod first_objects;
mod frames;
mod hls_route;
mod http;
mod idle_timer;
mod inbox;
mod mailboxes;
mod objects;
mod page;
mod post;
#[cfg(test)]
mod post_tests;
mod preflight;
mod rewind;
mod routes;
#[cfg(test)]
mod signal_tests;
mod sites;
mod status;
mod tracker_list;
mod websocket;

use std::io;
use std::sync::{Arc, OnceLock};

use swarmcast_hls as hls;
use swarmcast_http::{refusal, slow_work};
use swarmcast_node::WebRtc;
use tokio::time::timeout;

pub use self::api::{Api, ApiCaller, ApiRequest, ApiResponse};
pub use self::callers::Callers;
use self::http::{READ_TIMEOUT, Response};
pub use self::objects::Objects;
pub use self::page::Page;
use self::routes::Routes;
pub use self::sites::{Site, Sites};
pub use self::status::PublicStatus;
use crate::tcp::{self, Connection};
pub use crate::tls::Tls;
pub(crate) use swarmcast_hls::HlsPackager;
pub use swarmcast_hls::{AdmissionSecret, Hls, HlsAdmission, HlsAuthority};
pub use swarmcast_http::EdgeCertificate;

/// Encrypted bytes that may wait for the budget. The default of 64 KiB would be most of the
/// memory that a stalled download holds.
const TLS_BUFFER_BYTES: usize = 8 << 10;
/// The least that an honest connection costs, in bytes for each second that it is open. A cap can
/// pay for only so many, so more would only hold memory.
const BYTES_PER_CONNECTION: u64 = 300;
const MIN_CONNECTIONS: u64 = 1 << 11;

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
    tls: OnceLock<Tls>,
    routes: Routes,
}

impl Gateway {
    /// Lets tabs make first contact with the node on `socket`, by HTTP and STUN. It has a thread of its own.
    pub fn open(socket: &mut WebRtc, config: GatewayConfig) -> io::Result<Arc<Self>> {
        let GatewayConfig { listener, status, tls, page, objects, callers } = config;
        let for_edge = objects.as_ref().and_then(|it| it.edge_certificate.clone());
        let egress = socket.egress().clone();
        let (mut site, sites) =
            (Site { status, page, objects, ..Site::default() }, Sites::default());
        site.accept_tabs(socket);
        sites.insert("", site);
        let routes = Routes { egress: egress.clone(), callers, sites, api: api::Slot::new() };
        let gateway = Arc::new(Self { tls: tls.map(OnceLock::from).unwrap_or_default(), routes });
        for_edge.iter().try_for_each(|it| gateway.show_to_edge(&it.pair))?;
        let cap = egress.cap().map_or(u64::MAX, |cap| cap.as_bytes_per_sec());
        let wanted = (cap / BYTES_PER_CONNECTION).max(MIN_CONNECTIONS);
        let max_connections = tcp::affordable_connections(wanted as usize);
        let callers = gateway.routes.callers.clone();
        let caller_of = move |peer| callers.of_connection(peer);
        let acceptor = gateway.clone();
        let handle = move |connection| acceptor.clone().accept(connection);
        let admission =
            tcp::serve_callers("gateway", listener, egress, max_connections, caller_of, handle)?;
        if let Err(error) = socket.answer_stun_apart(admission) {
            tracing::debug!("STUN shares the video's thread: {error}");
        }
        Ok(gateway)
    }

    /// Lets an edge fetch by HTTPS, whether or not there is a certificate for viewers.
    /// See [`EdgeCertificate::pair`].
    pub fn show_to_edge(&self, pair: &str) -> io::Result<()> {
        self.tls.get_or_init(Tls::without_certificate).install_for_edge(pair)
    }

    /// What it serves. At first that is one site, which has no name.
    pub fn sites(&self) -> &Sites {
        &self.routes.sites
    }

    /// Has `api` answer under `/api`. Only the first call counts.
    pub fn set_api(&self, api: Arc<dyn Api>) {
        let _ = self.routes.api.set(api);
    }

    async fn accept(self: Arc<Self>, connection: Arc<Connection>) -> io::Result<()> {
        let first_byte = timeout(READ_TIMEOUT, connection.peek()).await??;
        let needs_proof = || self.tls.get().is_some_and(Tls::needs_edges_proof);
        let Some(tls) = self.tls.get().filter(|_| first_byte == crate::tls::HANDSHAKE) else {
            return self.routes.serve(connection.stream(), &connection, false, needs_proof).await;
        };
        // Boxed, so that a connection without TLS does not hold room for it.
        let serve = async {
            let is_crowded = connection.need_for_batching() > 0.0;
            // Boxed, so that the room for it is given back once it is over.
            let handshake = Box::pin(tls.accept(connection.stream(), is_crowded, TLS_BUFFER_BYTES));
            let stream = timeout(READ_TIMEOUT, handshake).await??;
            let is_proved = stream.get_ref().1.peer_certificates().is_some();
            self.routes.serve(stream, &connection, true, || !is_proved && needs_proof()).await
        };
        Box::pin(serve).await
    }
}
