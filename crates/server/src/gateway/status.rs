//! `/status`: the little that anyone may know of how an origin stands, for `swarmcast check`, and for
//! pages that wait for a broadcast to begin again.

use std::sync::Arc;

use hyper::body::Bytes;
use hyper::{StatusCode, header};
use parking_lot::Mutex;
use swarmcast_proto::StreamKey;

use super::Response;
use crate::monitor::Reading;

/// Enough of the stream key for a page to recognise its own broadcast, and too little to make a link from.
const STREAM_BYTES: usize = 4;

/// The latest status. Clones share it.
#[derive(Clone, Default)]
pub struct PublicStatus {
    body: Arc<Mutex<Bytes>>,
    stream: String,
    /// The origin was started with `--hls`.
    pub serves_hls: bool,
}

impl PublicStatus {
    pub(super) const PATH: &str = "/status";

    /// For the origin of `stream`.
    pub fn of(stream: &StreamKey) -> Self {
        Self {
            body: Arc::default(),
            stream: hex::encode(&stream.0[..STREAM_BYTES]),
            serves_hls: false,
        }
    }

    /// Takes the state from `reading`, and whether the other origin is heard if there is one.
    pub fn set(&self, reading: &Reading, hears_partner: bool) {
        let status = serde_json::json!({
            "state": reading.state,
            "stream": self.stream,
            "ready": reading.ready,
            "hears_partner": hears_partner,
            "hls": self.serves_hls,
            "version": env!("CARGO_PKG_VERSION"),
        });
        *self.body.lock() = status.to_string().into();
    }

    pub(super) fn get(&self) -> Result<Response, StatusCode> {
        let body = Some(self.body.lock().clone()).filter(|it| !it.is_empty());
        hyper::Response::builder()
            .header(header::CONTENT_TYPE, "application/json")
            .header(header::CACHE_CONTROL, "no-store")
            .body(body.ok_or(StatusCode::SERVICE_UNAVAILABLE)?.into())
            .map_err(|_| StatusCode::INTERNAL_SERVER_ERROR)
    }
}
