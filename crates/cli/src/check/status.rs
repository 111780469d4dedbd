//! What a server says at `/status`.

use std::net::SocketAddr;

use swarmcast_node::http_client::probe;
use swarmcast_proto::StreamUrl;

/// What a server says at `/status`.
#[derive(serde::Deserialize)]
pub struct Status {
    pub state: String,
    pub stream: String,
    pub ready: bool,
    pub input_lag_seconds: Option<f64>,
    pub hears_partner: bool,
    pub version: String,
    #[serde(default)]
    pub hls: bool,
    pub paid: Option<bool>,
    #[serde(default)]
    pub no_kernel_limit: bool,
    /// The addresses that it gives to browsers, if it is known by a name.
    #[serde(default)]
    pub candidates: Vec<SocketAddr>,
}

/// Whether the first `digits` of a stream's key, as a server gives them, are those of `link`.
pub fn is_of(link: &StreamUrl, digits: &str) -> bool {
    !digits.is_empty() && hex::encode(link.stream.0).starts_with(digits)
}

/// Whether either origin says that it serves HLS.
pub fn serves_hls(link: &StreamUrl) -> bool {
    let ask = |name: &String| {
        let reply =
            probe::get(&format!("{}{}/status", probe::origin_url(name), link.path())).ok()?;
        serde_json::from_slice::<Status>(&reply.body).ok()
    };
    std::iter::once(&link.origin).chain(&link.standby).filter_map(ask).any(|status| status.hls)
}
