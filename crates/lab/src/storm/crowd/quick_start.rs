//! What a page's first script asks of its server once it has been granted a quick start, but for the video.
//! See `web/src/opening-fetch.js`.

use std::time::Duration;

use hyper::Method;
use tokio::sync::mpsc::WeakUnboundedSender;
use tokio_tungstenite::tungstenite::Message;

use super::https::{Http, Route};

/// The time is asked for after each of these pauses.
const TIME_PAUSES_MS: [u64; 4] = [0, 70, 180, 600];

/// Whether a `text` message from the server grants one.
pub fn is_grant(text: &str) -> bool {
    serde_json::from_str::<serde_json::Value>(text).is_ok_and(|it| it["paths"][0].is_string())
}

pub async fn ask_time(route: Route, socket: WeakUnboundedSender<Message>) -> Option<()> {
    let nonce = Vec::from_iter(route.from.octets().repeat(4).iter().map(u8::to_string));
    for pause_ms in TIME_PAUSES_MS {
        tokio::time::sleep(Duration::from_millis(pause_ms)).await;
        socket.upgrade()?.send(format!("time {}", nonce.join(",")).into()).ok()?;
    }
    Some(())
}

/// Downloads the module that plays it.
pub async fn fetch_module(route: Route) {
    let _ = Http::new(&route).fetch(Method::GET, "/swarmcast-opening.wasm").await;
}
