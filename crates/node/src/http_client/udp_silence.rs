//! Telling a firewall that has begun to drop UDP from an outage of the servers. See journal 2302.
//!
//! A viewer must sit an outage out, to keep its place. So silence is a block only if a server has
//! answered by TCP, and has then gone on ignoring requests by UDP.

use std::net::SocketAddr;

use swarmcast_proto::connection::unconnected_datagram;
use swarmcast_proto::wire::TrackerMessage;
use swarmcast_proto::{Instant, TimeDelta};

/// Servers are tried by TCP once nobody has been heard for this long after a request.
const PATIENCE: TimeDelta = TimeDelta::secs(3);
/// Those that answer must then leave this many requests unanswered...
const IGNORED_REQUESTS: u32 = 3;
/// ...for this long after the last.
const REPLY_TIME: TimeDelta = TimeDelta::secs(1);

/// What to ask by TCP. It takes no place, and a tracker that has lost its origins does not answer it.
pub(super) fn probe() -> Vec<u8> {
    unconnected_datagram(&TrackerMessage::time_request(Default::default(), 0).write())
}

/// What has been asked of servers since a datagram last came.
#[derive(Default)]
pub(super) struct UdpSilence {
    first_request: Option<Instant>,
    answered_by_tcp: Vec<SocketAddr>,
    ignored: u32,
    blocked_from: Option<Instant>,
}

impl UdpSilence {
    /// A datagram has come. Returns whether one was awaited.
    pub fn end(&mut self) -> bool {
        std::mem::take(self).first_request.is_some()
    }

    pub fn on_reply_by_tcp(&mut self, server: SocketAddr) {
        if !self.answered_by_tcp.contains(&server) {
            self.answered_by_tcp.push(server);
        }
    }

    /// A request is going to `server` by UDP. Returns whether to send it a [`probe`] too.
    pub fn on_request(&mut self, now: Instant, server: SocketAddr) -> bool {
        let is_there = self.answered_by_tcp.contains(&server);
        if is_there {
            self.ignored += 1;
            if self.ignored == IGNORED_REQUESTS {
                self.blocked_from = Some(now + REPLY_TIME);
            }
        }
        now - *self.first_request.get_or_insert(now) >= PATIENCE && !is_there
    }

    pub fn is_block(&self, now: Instant) -> bool {
        self.blocked_from.is_some_and(|it| now >= it)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn silence_is_a_block_only_once_a_server_that_is_there_has_kept_it_up() {
        let (mut silence, at) = (UdpSilence::default(), |s| Instant::ZERO + TimeDelta::secs(s));
        let server = SocketAddr::from(([192, 0, 2, 1], 7350));
        let tries = [0, 2, 3, 60].map(|s| silence.on_request(at(s), server));
        assert_eq!(tries, [false, false, true, true]);
        assert!(!silence.is_block(at(70)), "in an outage");
        silence.on_reply_by_tcp(server);
        (70..73).for_each(|s| assert!(!silence.on_request(at(s), server)));
        assert!(!silence.is_block(at(72)) && silence.is_block(at(73)));
        assert!(silence.end() && !silence.is_block(at(73)));
    }
}
