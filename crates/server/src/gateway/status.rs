//! `/status`: the little that anyone may know of how an origin stands, for `swarmcast check`.

use std::sync::Arc;

use hyper::body::Bytes;
use hyper::{StatusCode, header};
use parking_lot::Mutex;

use super::Response;
use crate::monitor::Reading;

/// The latest status. Clones share it.
#[derive(Clone, Default)]
pub struct PublicStatus(Arc<Mutex<Bytes>>);

impl PublicStatus {
    pub(super) const PATH: &str = "/status";

    /// Takes the state from `reading`, and whether the other origin is heard if there is one.
    pub fn set(&self, reading: &Reading, hears_partner: bool) {
        let status = serde_json::json!({
            "state": reading.state,
            "ready": reading.ready,
            "hears_partner": hears_partner,
            "version": env!("CARGO_PKG_VERSION"),
        });
        *self.0.lock() = status.to_string().into();
    }

    pub(super) fn get(&self) -> Result<Response, StatusCode> {
        let body = Some(self.0.lock().clone()).filter(|it| !it.is_empty());
        hyper::Response::builder()
            .header(header::CONTENT_TYPE, "application/json")
            .header(header::CACHE_CONTROL, "no-store")
            .body(body.ok_or(StatusCode::SERVICE_UNAVAILABLE)?.into())
            .map_err(|_| StatusCode::INTERNAL_SERVER_ERROR)
    }
}
