//! Tells an origin that serves a replay that the other one is on air. See journal 1977.

use std::sync::mpsc::{self, Receiver};
use std::thread;
use std::time::Duration;

use serde_json::Value;
use swarmcast_node::http_client::probe;
use swarmcast_proto::StreamUrl;

const INTERVAL: Duration = Duration::from_secs(1);
/// The other origin may end a few seconds after this one.
const ANSWERS_IN_A_ROW: usize = 10;

/// Gives a message once the origin at `other` is clearly broadcasting the stream of `link`.
pub fn watch(link: &StreamUrl, other: &str) -> Receiver<()> {
    let url = format!("{}/status", probe::origin_url_for(link, other));
    let (key, (on_air, receiver)) = (hex::encode(link.stream.0), mpsc::channel());
    let is_live = move || {
        thread::sleep(INTERVAL);
        let status: Value = serde_json::from_slice(&probe::get(&url).ok()?.body).ok()?;
        Some(status["state"] == "live" && key.starts_with(status["stream"].as_str()?))
    };
    thread::spawn(move || {
        await_broadcast(|| is_live() == Some(true));
        on_air.send(())
    });
    receiver
}

fn await_broadcast(mut is_live: impl FnMut() -> bool) {
    while !(0..ANSWERS_IN_A_ROW).all(|_| is_live()) {}
}

#[cfg(test)]
mod tests {
    #[test]
    fn an_origin_that_ends_a_little_later_is_no_new_broadcast() {
        let mut answers = [&[true; 9][..], &[false; 3], &[true; 12]].concat().into_iter();
        super::await_broadcast(|| answers.next().unwrap());
        assert_eq!(answers.len(), 2);
    }
}
