//! What a running server says of itself over HTTP: a dashboard, Prometheus metrics and its health.
//!
//! Its loop hands a [`Reading`] to the [`Monitor`] once a second, and never waits for a client.

mod connections;
mod exposition;
mod history;
mod reading;
mod routes;
#[cfg(test)]
mod tests;

use std::net::TcpListener;
use std::sync::Arc;
use std::{io, thread};

use self::history::History;
pub use self::reading::{Figure, Reading, Warning};
pub use self::routes::Access;

/// A running HTTP server.
pub struct Monitor(Arc<History>);

impl Monitor {
    /// Serves the metrics and the health checks, and the dashboard too if there is to be a `page`.
    pub fn start(listener: TcpListener, access: Access, page: bool) -> io::Result<Self> {
        let history = Arc::new(History::new(page));
        let router = routes::router(history.clone(), access, page);
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        listener.set_nonblocking(true)?;
        let listener = runtime.block_on(async { tokio::net::TcpListener::from_std(listener) })?;
        thread::spawn(move || runtime.block_on(connections::serve(listener, router)));
        Ok(Self(history))
    }

    /// Adds the latest reading.
    pub fn record(&self, reading: Reading) {
        self.0.add(reading);
    }
}
