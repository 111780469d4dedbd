//! What a running server says of itself over HTTP: a dashboard, Prometheus metrics and its health.
//!
//! Its loop hands a [`Reading`] to the [`Monitor`] once a second, and never waits for a client.

mod exposition;
mod figure;
mod history;
mod reading;
mod routes;
mod screens;
#[cfg(test)]
mod tests;

use std::io;
use std::net::TcpListener;
use std::sync::Arc;
use std::time::Duration;

use hyper::server::conn::http1;
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;

pub use self::figure::Figure;
use self::history::History;
pub use self::reading::{Reading, StreamReading, Warning};
pub use self::routes::Access;
pub use self::screens::{ScreenFigures, ScreenTotals, Screens};
use crate::Egress;
use crate::tcp::{self, Connection};

/// Few, because an origin that runs out of descriptors cannot write its log.
const MAX_CONNECTIONS: usize = 32;
const MAX_REQUEST_BYTES: usize = 16 << 10;
const REQUEST_TIMEOUT: Duration = Duration::from_secs(3);

/// A running HTTP server.
pub struct Monitor(Arc<History>);

impl Monitor {
    /// Serves the metrics and the health checks, and the dashboard too if there is to be a `page`.
    /// What it sends counts against the cap of `egress`, unless it listens on loopback.
    pub fn start(
        listener: TcpListener,
        egress: Egress,
        access: Access,
        page: bool,
    ) -> io::Result<Self> {
        let history = Arc::new(History::new(page));
        let router = routes::router(history.clone(), access, page);
        let is_local = listener.local_addr()?.ip().is_loopback();
        let egress = if is_local { Egress::new(None) } else { egress };
        tcp::serve(
            "monitor",
            listener,
            egress,
            MAX_CONNECTIONS,
            move |connection: Arc<Connection>| {
                let service = TowerToHyperService::new(router.clone());
                http1::Builder::new()
                    .keep_alive(false)
                    .timer(TokioTimer::new())
                    .header_read_timeout(REQUEST_TIMEOUT)
                    .max_buf_size(MAX_REQUEST_BYTES)
                    .serve_connection(TokioIo::new(connection.stream()), service)
            },
        )?;
        Ok(Self(history))
    }

    /// Adds the latest reading.
    pub fn record(&self, reading: Reading) {
        self.0.add(reading);
    }
}
