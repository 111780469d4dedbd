//! Why a stream has no video, as its servers say at `/status`.
//!
//! A match that has been ended signs nothing more, so only this tells a viewer who comes later.

use std::thread::{self, JoinHandle};

use swarmcast_node::clock;
use swarmcast_node::http_client::probe;
use swarmcast_proto::{Instant, Refusal, StreamUrl, TimeDelta};

use crate::State::{Connecting, Live, Refused};
use crate::Stats;

/// A takeover is over sooner, so its whole audience does not ask.
const FIRST_PAUSE: TimeDelta = TimeDelta::secs(3);
/// A lone origin is asked only whether it is over, and must hear nothing of those whom its trackers let in.
const FIRST_PAUSE_UNNAMED: TimeDelta = TimeDelta::secs(15);
const LONGEST_PAUSE: TimeDelta = TimeDelta::secs(30);
/// A queue may be far larger than the audience. But an ended match no longer tells it anything.
const PAUSE_WHILE_REFUSED: TimeDelta = TimeDelta::secs(60);
const PAUSE_PER_TIME_WAITED: f64 = 0.2;

/// Why a match that is not over has no video.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum OffAir {
    /// It has had none yet.
    NotBegun,
    /// Its encoder has gone, and may come back.
    Interrupted,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum State {
    OffAir(OffAir),
    Live,
    Over,
}

pub(crate) struct OffAirWatch {
    link: StreamUrl,
    /// When video last came, or the viewer began.
    since: Instant,
    asked: Instant,
    /// When video last came, or it last asked.
    informed: Instant,
    /// The generations played by the last update.
    played: u64,
    asking: Option<JoinHandle<Option<State>>>,
    answer: Option<State>,
}

impl OffAirWatch {
    pub fn new(link: &StreamUrl) -> Self {
        Self {
            link: link.clone(),
            since: clock::now(),
            asked: clock::now(),
            informed: clock::now(),
            played: 0,
            asking: None,
            answer: None,
        }
    }

    /// Asks now and then, for as long as the viewer waits for video. It never blocks.
    pub fn update(&mut self, stats: &Stats) {
        let has_played = std::mem::replace(&mut self.played, stats.played) < stats.played;
        // A server that queues us or turns us away has said why, and is seldom asked.
        // But it is the viewer that calls itself underfed, which with no video it always is.
        let is_waiting =
            !has_played && matches!(stats.state, Connecting | Live | Refused(Refusal::Underfed));
        let now = clock::now();
        let least = if self.link.name.is_some() { FIRST_PAUSE } else { FIRST_PAUSE_UNNAMED };
        let pause = (now - self.since).scaled(PAUSE_PER_TIME_WAITED).clamp(least, LONGEST_PAUSE);
        if has_played {
            (self.informed, self.asking, self.answer) = (now, None, None);
        }
        if let Some(asking) = self.asking.take_if(|it| it.is_finished()) {
            self.answer = asking.join().ok().flatten();
        }
        if !is_waiting {
            (self.since, self.asked) = (now, now);
            self.answer.take_if(|it| *it != State::Over);
        }
        let is_due = now - self.asked >= pause || now - self.informed >= PAUSE_WHILE_REFUSED;
        if self.asking.is_none() && is_due {
            let link = self.link.clone();
            let ask_both = move || {
                let servers = [&link.origin].into_iter().chain(&link.standby);
                combine(servers.filter_map(|it| ask(&link, it)), link.name.is_some())
            };
            (self.asked, self.informed, self.asking) = (now, now, Some(thread::spawn(ask_both)));
        }
    }

    pub fn is_over(&self) -> bool {
        self.answer == Some(State::Over)
    }

    pub fn cause(&self) -> Option<OffAir> {
        // Only `swarmcast serve` knows whether an earlier run had begun.
        match self.answer.filter(|_| self.link.name.is_some())? {
            State::OffAir(cause) => Some(cause),
            State::Live | State::Over => None,
        }
    }
}

/// A match that `is_named` is ended on both servers at once. Of two plain origins, either may carry on alone.
fn combine(answers: impl Iterator<Item = State>, is_named: bool) -> Option<State> {
    answers.max_by_key(|&it| (is_named || it != State::Over, it))
}

fn ask(link: &StreamUrl, server: &str) -> Option<State> {
    let reply = probe::get(&format!("{}/status", probe::origin_url_for(link, server))).ok()?;
    let status: serde_json::Value = serde_json::from_slice(&reply.body).ok()?;
    let is_ours = hex::encode(link.stream.0).starts_with(status["stream"].as_str()?);
    is_ours.then_some(match status["state"].as_str()? {
        "over" => State::Over,
        "waiting for input" if status["has_begun"] == true => State::OffAir(OffAir::Interrupted),
        "waiting for input" => State::OffAir(OffAir::NotBegun),
        _ => State::Live,
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_pair_of_plain_origins_is_over_only_if_all_that_answer_say_so() {
        let waiting = State::OffAir(OffAir::Interrupted);
        let is_over = |answers: &[State], is_named| {
            combine(answers.iter().copied(), is_named) == Some(State::Over)
        };
        assert!(
            !is_over(&[State::Over, waiting], false)
                && !is_over(&[State::Live, State::Over], false)
        );
        assert!(is_over(&[State::Over], false) && is_over(&[State::Over, waiting], true));
    }

    #[test]
    fn an_underfed_viewer_of_a_lone_origin_keeps_what_it_was_told() {
        let key = hex::encode(swarmcast_proto::SigningKey::from_bytes(&[1; 32]).stream().0);
        let link = format!("swarmcast://{key}@127.0.0.1:7350").parse().unwrap();
        let mut watch = OffAirWatch { answer: Some(State::Over), ..OffAirWatch::new(&link) };
        watch.update(&Stats { state: Refused(Refusal::Underfed), ..Stats::default() });
        assert!(watch.is_over());
    }

    #[test]
    fn a_viewer_that_is_turned_away_asks_once_a_minute_and_learns_of_the_end() {
        let key = hex::encode(swarmcast_proto::SigningKey::from_bytes(&[1; 32]).stream().0);
        let link = format!("swarmcast://{key}@127.0.0.1:1?name=cup").parse().unwrap();
        let refused = Stats { state: Refused(Refusal::Full), ..Stats::default() };
        let mut watch = OffAirWatch::new(&link);
        for (silent_s, asks) in [(40, false), (61, true)] {
            let then = clock::now() - TimeDelta::secs(silent_s);
            (watch.asked, watch.informed) = (then, then);
            watch.update(&refused);
            assert_eq!(watch.asking.is_some(), asks);
        }
        watch.asking = Some(thread::spawn(|| Some(State::Over)));
        while watch.asking.is_some() {
            watch.update(&refused);
        }
        assert!(watch.is_over());
    }
}
