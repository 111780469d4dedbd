//! Callers by WebSocket who are outside the swarm: queued, with no path, or on HTTP by choice. See journal 1154.
//!
//! While they are few, each calls so often that it keeps its socket. A crowd of them is told to wait
//! for so long that it does not.

use super::request::Request;
use crate::TimeDelta;
use crate::params::DiscoveryParams;
use crate::tuning::TICK;
use crate::webrtc::SOCKET_IDLE_TIMEOUT;
use crate::wire::{AdmissionDecision, PeerResponse};

/// Until it has waited this many seconds, a caller may be let in at any moment.
const SETTLED_S: u16 = 8;
/// The longest wait that a viewer accepts.
const LONGEST_WAIT: TimeDelta = TimeDelta::secs(60);
/// The count is a mean over about this long.
const MEMORY: TimeDelta = TimeDelta::secs(10);

#[derive(Default)]
pub(super) struct Outsiders {
    /// By Little's law, from the waits that they have been given.
    count: f64,
}

impl Outsiders {
    pub fn tick(&mut self) {
        self.count = (self.count * (1.0 - TICK.as_secs_f64() / MEMORY.as_secs_f64())).max(1.0);
    }

    /// The `answer` to `request`, with a longer wait if its sender is one of a crowd of outsiders.
    pub fn space_out(
        &mut self,
        request: &Request,
        mut answer: PeerResponse,
        params: &DiscoveryParams,
    ) -> PeerResponse {
        use AdmissionDecision::*;
        let is_turned_away = matches!(answer.decision, Queued(_) | Full | NoPath);
        if !request.client().holds_socket() || !(is_turned_away || request.header.no_peers) {
            return answer;
        }
        if self.count > params.panel_size as f64 && request.surveyed.is_none() {
            let has_played = request.header.screen.is_some_and(|it| it.first_picture.is_some());
            if !is_turned_away && has_played {
                // Its requests for leases say the same.
                (answer.decision, answer.retry_after) = (LastAnnounceAck, TICK);
            } else if is_turned_away && (has_played || request.header.age_s >= SETTLED_S) {
                // The token is random, and spreads a crowd out.
                let share = f64::from(request.header.token as u8) / 256.0;
                answer.retry_after =
                    SOCKET_IDLE_TIMEOUT + (LONGEST_WAIT - SOCKET_IDLE_TIMEOUT).scaled(share);
            }
        }
        if request.counts() {
            let wait = if is_turned_away { answer.retry_after } else { MEMORY };
            self.count += wait.as_secs_f64() / MEMORY.as_secs_f64();
        }
        answer
    }
}
