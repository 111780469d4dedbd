//! What a server says at `/status`.

use std::net::SocketAddr;
use std::thread;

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
    #[serde(default)]
    pub rewind: bool,
    pub paid: Option<bool>,
    /// The codes of those in force. Releases up to 0.7 give none.
    pub warnings: Option<Vec<String>>,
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

/// What the origins that answer say of the broadcast.
pub struct Broadcast {
    /// All of them say so. It has no swarm then, and its origins and trackers no longer call each other.
    pub is_over: bool,
    pub offers_rewind: bool,
    pub serves_hls: bool,
}

impl Broadcast {
    pub fn ask(link: &StreamUrl) -> Self {
        let ask = |name: &String| {
            let reply =
                probe::get(&format!("{}{}/status", probe::origin_url(name), link.path())).ok()?;
            serde_json::from_slice::<Status>(&reply.body).ok()
        };
        let all = thread::scope(|scope| {
            let standby = scope.spawn(|| link.standby.as_ref().and_then(ask));
            [ask(&link.origin), standby.join().expect("a check does not panic")]
        });
        let all = Vec::from_iter(all.into_iter().flatten());
        let is_over = |it: &Status| it.state == "over" && is_of(link, &it.stream);
        Self {
            is_over: !all.is_empty() && all.iter().all(is_over),
            offers_rewind: all.iter().any(|it| it.rewind),
            serves_hls: all.iter().any(|it| it.hls),
        }
    }

    pub fn is_replay(&self) -> bool {
        self.is_over && self.offers_rewind
    }
}
