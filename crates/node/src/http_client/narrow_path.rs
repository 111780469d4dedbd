//! Finding that a path passes small datagrams and loses full ones, as a tunnel does that drops fragments. See journal 4851.
//!
//! Such a viewer is let in and finds parents, and then gets no video. So one that lacks video asks its server for the
//! time twice over: plainly, and padded to the size of a packet of video. If only the plain requests are ever
//! answered, it must use TCP, which fits itself to the path.

use std::net::SocketAddr;

use swarmcast_proto::connection::{unconnected_datagram, unconnected_payload};
use swarmcast_proto::wire::TrackerMessage;
use swarmcast_proto::{CONNECTION_OVERHEAD, Instant, MAX_MESSAGE, TimeDelta};

use crate::StreamTag;

const FULL_BYTES: usize = MAX_MESSAGE + CONNECTION_OVERHEAD;
/// What IPv6 guarantees, less its headers. The origin shortens its packets to fit.
const FULL_IPV6_BYTES: usize = 1_280 - 48;
const INTERVAL: TimeDelta = TimeDelta::millis(250);
/// A whole audience may lack video at once, so each begins after up to this many intervals.
const SPREAD: u64 = 8;
/// With 20% lost each way, this many padded requests all fail by chance five times in a million.
const ANSWERS_NEEDED: u8 = 12;
/// A server that has not answered enough of this many is down, which says nothing of the path.
const MOST_ROUNDS: u8 = 40;
const REST: TimeDelta = TimeDelta::secs(300);

pub(super) struct NarrowPath {
    /// That of the padded requests. The plain ones have its complement.
    nonce: u64,
    trial: Option<Trial>,
    rests_until: Instant,
}

struct Trial {
    server: SocketAddr,
    tag: Option<StreamTag>,
    next_round: Instant,
    rounds: u8,
    plain_answers: u8,
}

impl NarrowPath {
    pub fn new(nonce: u64) -> Self {
        Self { nonce, trial: None, rests_until: Instant::LONG_AGO }
    }

    /// Video is missing. The `server` needs `tag` on what it is sent.
    pub fn suspect(&mut self, now: Instant, server: SocketAddr, tag: Option<StreamTag>) {
        if now >= self.rests_until {
            let next_round = now + INTERVAL * (self.nonce % SPREAD) as i64;
            self.trial = Some(Trial { server, tag, next_round, rounds: 0, plain_answers: 0 });
            self.rests_until = now + REST;
        }
    }

    /// The server and the datagrams for it, if any are due. On most paths the first is the last.
    pub fn poll_requests(&mut self, now: Instant) -> Option<(SocketAddr, Vec<Vec<u8>>)> {
        self.trial.take_if(|it| it.rounds == MOST_ROUNDS && it.plain_answers < ANSWERS_NEEDED);
        let trial =
            self.trial.as_mut().filter(|it| now >= it.next_round && it.rounds < MOST_ROUNDS)?;
        (trial.next_round, trial.rounds) = (now + INTERVAL, trial.rounds + 1);
        let request = |nonce| {
            let message = TrackerMessage::TimeRequest { nonce, cookie: 0, nonce_tail: 0 };
            let datagram = unconnected_datagram(&message.write());
            trial.tag.and_then(|tag| tag.wrap(&datagram)).unwrap_or(datagram)
        };
        let mut padded = request(self.nonce);
        padded.resize(if trial.server.is_ipv4() { FULL_BYTES } else { FULL_IPV6_BYTES }, 0);
        let plain = (trial.rounds > 1).then(|| request(!self.nonce));
        Some((trial.server, [padded].into_iter().chain(plain).collect()))
    }

    pub fn on_datagram(&mut self, datagram: &[u8]) {
        let Some(trial) = &mut self.trial else { return };
        let answer = unconnected_payload(datagram).and_then(TrackerMessage::parse);
        let Some(TrackerMessage::TimeResponse(time)) = answer else { return };
        if time.nonces.contains(&self.nonce) {
            self.trial = None;
        } else if time.nonces.contains(&!self.nonce) {
            trial.plain_answers = trial.plain_answers.saturating_add(1);
        }
    }

    pub fn is_found(&self) -> bool {
        self.trial.as_ref().is_some_and(|it| it.plain_answers >= ANSWERS_NEEDED)
    }
}

#[cfg(test)]
mod tests {
    use swarmcast_proto::wire::{SignedTime, Versions};

    use super::*;

    /// Whether a path is called narrow on which datagrams pass if `passes` their length, and how many were sent in a minute.
    fn judge(mut passes: impl FnMut(usize) -> bool) -> (bool, usize) {
        let (mut path, mut sent) = (NarrowPath::new(5), 0);
        for step in 0..600 {
            let now = Instant::ZERO + TimeDelta::millis(100) * step;
            path.suspect(now, ([127, 0, 0, 1], 7350).into(), None);
            for request in path.poll_requests(now).into_iter().flat_map(|(_, requests)| requests) {
                sent += 1;
                let message = unconnected_payload(&request).and_then(TrackerMessage::parse);
                let Some(TrackerMessage::TimeRequest { nonce, .. }) = message else { panic!() };
                let time = SignedTime {
                    versions: Versions::SUPPORTED,
                    max_delay: TimeDelta::ZERO,
                    epoch: Default::default(),
                    time: TimeDelta::ZERO,
                    nonces: vec![nonce],
                    extensions: Default::default(),
                    signature: [0; 64],
                };
                if passes(request.len()) {
                    path.on_datagram(&unconnected_datagram(
                        &TrackerMessage::TimeResponse(time).write(),
                    ));
                }
            }
        }
        (path.is_found(), sent)
    }

    #[test]
    fn only_a_path_that_loses_full_datagrams_alone_is_narrow() {
        assert_eq!(judge(|_| true), (false, 1));
        assert!(judge(|len| len < FULL_BYTES).0);
        assert!(!judge(|_| false).0, "an outage");
        let mut count = 0;
        let loses_two_in_three = |_| {
            count += 1;
            count % 3 == 0
        };
        assert!(!judge(loses_two_in_three).0);
    }
}
