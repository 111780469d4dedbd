//! Tells an origin that serves a replay that the other one is on air. See journals 1977 and 7300.

use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;
use std::time::Duration;

use serde_json::Value;
use swarmcast_node::http_client::probe;
use swarmcast_proto::{StreamKey, StreamUrl};

const INTERVAL: Duration = Duration::from_secs(1);
/// The other origin may end a few seconds after this one.
const ANSWERS_IN_A_ROW: usize = 10;

/// Whether the last thing in the log of the folder `data` is a broadcast's end.
pub fn is_awaited(data: &Path, stream: &StreamKey) -> bool {
    swarmcast_store::log::recent(data, stream).last().is_some_and(|it| it.manifest().last)
}

/// It is watched until this is dropped.
pub struct OtherOrigin(Arc<AtomicBool>);

impl OtherOrigin {
    pub fn is_on_air(&self) -> bool {
        self.0.load(Ordering::Relaxed)
    }
}

/// What the other origin says of our stream.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Answer {
    Live,
    Over,
    Neither,
}

/// Finds when the origin at `other` is clearly broadcasting the stream of `link`. If our end `is_old`,
/// that cannot be the rest of the same broadcast.
pub fn watch(link: &StreamUrl, other: &str, is_old: bool) -> OtherOrigin {
    let url = format!("{}/status", probe::origin_url_for(link, other));
    let (key, watched) = (hex::encode(link.stream.0), OtherOrigin(Arc::default()));
    let ask = move || {
        let status: Value = serde_json::from_slice(&probe::get(&url).ok()?.body).ok()?;
        match status["state"]
            .as_str()
            .filter(|_| status["stream"].as_str().is_some_and(|it| key.starts_with(it)))?
        {
            "live" => Some(Answer::Live),
            "over" => Some(Answer::Over),
            _ => None,
        }
    };
    let on_air = Arc::downgrade(&watched.0);
    thread::spawn(move || {
        let answers = (0_u64..).map_while(|nth| {
            thread::sleep(if nth == 0 { Duration::ZERO } else { INTERVAL });
            (on_air.strong_count() > 0).then(|| ask().unwrap_or(Answer::Neither))
        });
        await_broadcast(answers, is_old);
        on_air.upgrade().inspect(|it| it.store(true, Ordering::Relaxed));
    });
    watched
}

fn await_broadcast(answers: impl Iterator<Item = Answer>, mut has_ended: bool) {
    let mut in_a_row = 0;
    for answer in answers {
        has_ended |= answer == Answer::Over;
        in_a_row = if answer == Answer::Live { in_a_row + 1 } else { 0 };
        if in_a_row >= if has_ended { 1 } else { ANSWERS_IN_A_ROW } {
            return;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::Answer::{Live, Neither, Over};
    use super::*;

    #[test]
    fn an_origin_that_ends_a_little_later_is_no_new_broadcast() {
        let mut answers = [&[Live; 9][..], &[Neither; 3], &[Live; 12]].concat().into_iter();
        await_broadcast(&mut answers, false);
        assert_eq!(answers.len(), 2);
    }

    #[test]
    fn one_that_is_live_after_its_own_end_has_begun_another() {
        let mut answers = [Live, Over, Neither, Live, Live].into_iter();
        await_broadcast(&mut answers, false);
        assert_eq!(answers.len(), 1);
    }
}
