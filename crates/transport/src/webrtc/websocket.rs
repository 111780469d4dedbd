//! A tab's WebSocket to a tracker. Its first message is the tab's secret, and each later one is a datagram.
//!
//! Opening one costs the tracker as much as all the rest of a join, so it is kept for as long as the
//! tracker expects to hear more, and no longer. See `journal/96-one-websocket.md`.

use super::back_off::{BackOff, PATIENCE};
use super::is_signal;
use crate::connection::unconnected_payload;
use crate::wire::TrackerMessage;
use crate::{Instant, TimeDelta};

/// A tracker closes a WebSocket on which it has heard nothing for this long.
pub const SOCKET_IDLE_TIMEOUT: TimeDelta = TimeDelta::secs(30);
/// A tab closes it once it has been unused for this long, beyond any wait that the tracker has asked for.
const LINGER: TimeDelta = TimeDelta::secs(3);
/// The same after its last announcement, when only offers that are on their way are to come.
const LAST_LINGER: TimeDelta = TimeDelta::millis(1_000);

/// Whether a datagram may go by WebSocket: tracker messages and signals may, but nothing of a connection.
pub fn may_go_by_http(datagram: &[u8]) -> bool {
    is_signal(datagram) || unconnected_payload(datagram).is_some()
}

/// Writes TCP's round trip into a request, since a new tab has yet to measure it and is matched by it.
/// A request with a MAC is left as it is. Its tab has been here for several round trips.
pub fn with_distance(datagram: Vec<u8>, rtt: TimeDelta) -> Vec<u8> {
    let payload = unconnected_payload(&datagram)
        .filter(|it| !TrackerMessage::is_deck(it) && TrackerMessage::split_mac(it).is_none());
    let Some(mut message) = payload.and_then(TrackerMessage::parse) else {
        return datagram;
    };
    let request = match &mut message {
        TrackerMessage::WithCredential(_, request) => request,
        bare => bare,
    };
    let (TrackerMessage::PeerRequest(header, _) | TrackerMessage::Announce(header, _)) = request
    else {
        return datagram;
    };
    header.distance = rtt.as_4ms().max(1);
    [&datagram[..1], &message.write()].concat()
}

/// What a driver is to do with a datagram for a tracker.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SocketAction {
    /// Send it.
    Send,
    /// Drop it, close any socket that there is, and open a new one. The viewer will say it again.
    Open,
    /// Drop it.
    Wait,
}

#[derive(Clone, Copy)]
enum State {
    Closed { next_attempt: Instant },
    Opening { attempted: Instant },
    Open { unanswered_since: Instant, needed_until: Instant },
}

/// When a tab opens and closes its WebSocket to one tracker.
pub struct TrackerSocket {
    state: State,
    back_off: BackOff,
    linger: TimeDelta,
    /// The caller cannot tell a refusal from a closed port, and has had no other sign of the tracker.
    pub may_be_absent: bool,
}

impl Default for TrackerSocket {
    fn default() -> Self {
        let state = State::Closed { next_attempt: Instant::LONG_AGO };
        Self { state, back_off: BackOff::default(), linger: LINGER, may_be_absent: false }
    }
}

impl TrackerSocket {
    /// One that the driver has begun to open by itself.
    pub fn opening(now: Instant) -> Self {
        let mut socket = Self::default();
        socket.attempt(now);
        socket
    }

    fn attempt(&mut self, now: Instant) {
        self.back_off.on_attempt(self.may_be_absent);
        self.state = State::Opening { attempted: now };
    }

    /// The node has a datagram for the tracker.
    pub fn on_send(&mut self, now: Instant, datagram: &[u8]) -> SocketAction {
        // After the last reply, a signal is only the repeat of an offer to a parent that has gone, or a
        // late answer. Neither is worth a handshake.
        let is_leftover = self.linger == LAST_LINGER && is_signal(datagram);
        match &mut self.state {
            State::Closed { next_attempt } if now < *next_attempt || is_leftover => {
                SocketAction::Wait
            }
            State::Open { .. } if is_leftover => SocketAction::Send,
            State::Opening { attempted } if now < self.back_off.deadline(*attempted) => {
                SocketAction::Wait
            }
            State::Open { unanswered_since, needed_until }
                if now - PATIENCE < *unanswered_since =>
            {
                // A signal is for a peer, whose silence is no fault of the socket's.
                if !is_signal(datagram) {
                    (*unanswered_since, self.linger) = (now.min(*unanswered_since), LINGER);
                }
                *needed_until = now.max(*needed_until);
                SocketAction::Send
            }
            _ => {
                self.attempt(now);
                SocketAction::Open
            }
        }
    }

    /// The driver now sends the secret, and calls [`Role::on_tracker_connected`](crate::Role::on_tracker_connected).
    pub fn on_open(&mut self, now: Instant) {
        self.state = State::Open { unanswered_since: Instant::NEVER, needed_until: now };
        self.linger = LINGER;
        self.back_off.on_open();
    }

    /// A datagram has come from the tracker.
    pub fn on_message(&mut self, now: Instant, datagram: &[u8]) {
        let State::Open { unanswered_since, needed_until } = &mut self.state else { return };
        let reply = unconnected_payload(datagram).and_then(TrackerMessage::parse);
        if reply.as_ref().is_some_and(TrackerMessage::is_last_reply) {
            self.linger = LAST_LINGER;
            *needed_until = now;
        }
        let wait = reply.and_then(|it| it.next_request_after()).unwrap_or_default();
        let wait = if wait + LINGER < SOCKET_IDLE_TIMEOUT { wait } else { TimeDelta::ZERO };
        (*unanswered_since, *needed_until) = (Instant::NEVER, (now + wait).max(*needed_until));
    }

    /// Nothing listens on the tracker's port, so there is no load to spare it. A page cannot learn this.
    pub fn on_port_closed(&mut self, now: Instant) {
        self.back_off.on_port_closed();
        self.on_closed(now);
    }

    /// Whether this one or an earlier one has opened.
    pub fn has_ever_opened(&self) -> bool {
        self.back_off.has_ever_opened
    }

    /// Whether it is yet to open.
    pub fn is_opening(&self) -> bool {
        matches!(self.state, State::Opening { .. })
    }

    /// It has closed, or failed to open.
    pub fn on_closed(&mut self, now: Instant) {
        let next_attempt = match self.state {
            State::Closed { next_attempt } => next_attempt,
            State::Opening { attempted } => self.back_off.next_attempt(attempted),
            State::Open { .. } => now,
        };
        self.state = State::Closed { next_attempt };
    }

    /// It cannot work any more. Returns whether the driver has one to close.
    pub fn abandon(&mut self, now: Instant) -> bool {
        let before = std::mem::replace(&mut self.state, State::Closed { next_attempt: now });
        !matches!(before, State::Closed { .. })
    }

    /// Whether the driver is to close it now. Ask every tenth of a second or so.
    pub fn poll_close(&mut self, now: Instant) -> bool {
        let is_idle = matches!(self.state, State::Open { needed_until, .. } if now > needed_until + self.linger);
        if is_idle {
            self.on_closed(now);
        }
        is_idle
    }
}

#[cfg(test)]
mod tests {
    use super::super::signal::SIGNAL;
    use super::*;
    use crate::connection::unconnected_datagram;
    use crate::wire::{Ciphertext, SealedReply};

    #[test]
    fn after_a_sealed_last_reply_no_repeated_offer_keeps_the_socket_or_opens_another() {
        let at = |ms| Instant::ZERO + TimeDelta::millis(ms);
        let reply = TrackerMessage::SealedReply(Box::new(SealedReply {
            next_request_after: TimeDelta::millis(200),
            is_last: true,
            nonce: [0; 12],
            message: Ciphertext(vec![0; 20]),
        }));
        let mut socket = TrackerSocket::opening(at(0));
        socket.on_open(at(0));
        socket.on_message(at(0), &unconnected_datagram(&reply.write()));
        assert_eq!(socket.on_send(at(1_100), &[SIGNAL]), SocketAction::Send);
        assert!(!socket.poll_close(at(1_200)) && socket.poll_close(at(1_201)));
        assert_eq!(socket.on_send(at(2_300), &[SIGNAL]), SocketAction::Wait);
        assert_eq!(socket.on_send(at(2_300), &unconnected_datagram(&[2])), SocketAction::Open);
    }
}
