//! Bounds the monitor's connections. An origin that runs out of descriptors cannot write its log.

use std::sync::Arc;
use std::time::Duration;

use axum::Router;
use hyper::server::conn::http1;
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use tokio::net::TcpListener;
use tokio::sync::Semaphore;
use tokio::time::{sleep, timeout};

/// Those beyond it wait in the kernel's queue, where they cost no descriptor.
pub(super) const MOST_CONNECTIONS: usize = 32;
/// How long a caller has to say what it wants, and to take all of the answer.
const PATIENCE: (Duration, Duration) = (Duration::from_secs(3), Duration::from_secs(60));

pub(super) async fn serve(listener: TcpListener, router: Router) {
    let places = Arc::new(Semaphore::new(MOST_CONNECTIONS));
    while let Ok(place) = places.clone().acquire_owned().await {
        let Ok((stream, _)) = listener.accept().await else {
            sleep(Duration::from_millis(100)).await;
            continue;
        };
        let connection = http1::Builder::new()
            .keep_alive(false)
            .timer(TokioTimer::new())
            .header_read_timeout(PATIENCE.0)
            .serve_connection(TokioIo::new(stream), TowerToHyperService::new(router.clone()));
        tokio::spawn(async move {
            let _ = timeout(PATIENCE.1, connection).await;
            drop(place);
        });
    }
}
