//! When a native viewer that has had no reply by UDP calls each server by WebSocket. See journal 1360.
//!
//! It cannot tell a dead tracker from blocked UDP, so it moves on to the next server either way. TCP
//! follows in the same order, a little behind, and so reaches a healthy tracker before any origin.

use std::net::SocketAddr;

use crate::{Instant, TimeDelta};

/// How far behind its first datagram to a server the viewer's WebSocket follows.
const UDP_PATIENCE: TimeDelta = TimeDelta::millis(1_500);

struct Called {
    server: SocketAddr,
    falls_back: Instant,
    is_tried: bool,
}

/// A driver drops it once any server has answered by UDP.
pub struct TcpFallback {
    /// The two count as one server, since the viewer does not know which is broadcasting.
    origins: Vec<SocketAddr>,
    called: Vec<Called>,
    is_udp_blocked: bool,
}

impl TcpFallback {
    /// For a viewer of these `origins`.
    pub fn new(origins: Vec<SocketAddr>) -> Self {
        Self { origins, called: Vec::new(), is_udp_blocked: false }
    }

    /// The node has a datagram for `server`. Returns whether it is to go by WebSocket.
    pub fn on_send(&mut self, now: Instant, server: SocketAddr) -> bool {
        if self.is_udp_blocked {
            return true;
        }
        let is_origin = self.origins.contains(&server);
        let server = if is_origin { self.origins[0] } else { server };
        let known = self.called.iter().find(|it| it.server == server).map(|it| it.falls_back);
        if known.is_none() {
            self.called.push(Called {
                server,
                falls_back: now + UDP_PATIENCE,
                is_tried: is_origin,
            });
        }
        known.is_some_and(|falls_back| now >= falls_back)
    }

    /// A tracker to open a socket to, though the viewer may have left it.
    pub fn poll_open(&mut self, now: Instant) -> Option<SocketAddr> {
        let due = self.called.iter_mut().find(|it| !it.is_tried && now >= it.falls_back)?;
        due.is_tried = true;
        Some(due.server)
    }

    /// A socket has opened, or UDP is not to be used at all. Returns whether that is news.
    pub fn give_up_on_udp(&mut self) -> bool {
        self.called.clear();
        !std::mem::replace(&mut self.is_udp_blocked, true)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_tracker_that_was_left_by_udp_is_tried_by_tcp_before_the_origin_is() {
        let [tracker, origin] = [1, 2].map(|it| SocketAddr::from(([192, 0, 2, it], 7350)));
        let (mut fallback, at) =
            (TcpFallback::new(vec![origin]), |ms| Instant::ZERO + TimeDelta::millis(ms));
        assert!(!fallback.on_send(at(0), tracker) && !fallback.on_send(at(1_200), origin));
        let opened = [1_400, 1_500, 1_600].map(|ms| fallback.poll_open(at(ms)));
        assert_eq!(opened, [None, Some(tracker), None]);
        assert_eq!([2_600, 2_700].map(|ms| fallback.on_send(at(ms), origin)), [false, true]);
    }
}
