//! One simulated data channel: a handshake of as many round trips as a real one, and then a window.

use std::net::SocketAddr;

use swarmcast_proto::{Instant, TimeDelta};

use super::ice::Ice;
use super::window::Window;

/// The first bytes of STUN's question and answer, and of a flight of ICE, DTLS or SCTP.
pub const ASK_ADDRESS: u8 = 0;
pub const TELL_ADDRESS: u8 = 1;
pub const FLIGHT: u8 = 22;
/// The first byte of an SCTP acknowledgement. The next two say how many milliseconds it queued.
pub const ACK: u8 = 23;
/// In place of a flight's number: the answering end's connectivity check, which opens its NAT.
pub const CHECK: u8 = u8::MAX;
/// The caller's channel opens on this flight, counting from 0, and the other end's just before.
/// Browsers overlap the three handshakes. A native node takes them in turn.
const LAST_FLIGHT: (u8, u8) = (5, 9);
pub const REPEAT: TimeDelta = TimeDelta::millis(350);

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Stage {
    /// Asking the origin for our public address.
    Gathering,
    Described,
    /// We are the caller, and have sent this flight.
    Calling(u8),
    Open,
}

pub struct Channel {
    pub stage: Stage,
    pub is_caller: bool,
    pub ice: Ice,
    /// When to repeat what has had no answer.
    pub repeat_at: Instant,
    /// Only between two tabs: a native node lets neither direction's window close.
    pub window: Option<Window<(Vec<u8>, usize)>>,
}

impl Channel {
    pub fn new(peer: SocketAddr, is_caller: bool, between_tabs: bool) -> Self {
        let window = between_tabs.then(Window::new);
        Self {
            stage: Stage::Described,
            is_caller,
            ice: Ice::new(peer),
            repeat_at: Instant::NEVER,
            window,
        }
    }

    pub fn enter(&mut self, now: Instant, stage: Stage) {
        self.stage = stage;
        self.repeat_at = match stage {
            Stage::Gathering | Stage::Calling(_) => now + REPEAT,
            Stage::Described | Stage::Open => Instant::NEVER,
        };
    }

    /// Takes in a flight. Returns the one to send in reply, if any.
    pub fn on_flight(&mut self, now: Instant, flight: u8) -> Option<u8> {
        let last = if self.window.is_some() { LAST_FLIGHT.0 } else { LAST_FLIGHT.1 };
        let is_ours = match self.stage {
            Stage::Calling(sent) => flight == sent + 1,
            _ => !self.is_caller && flight < last && flight.is_multiple_of(2),
        };
        if is_ours && flight + 1 >= last {
            self.enter(now, Stage::Open);
        } else if is_ours && self.is_caller {
            self.enter(now, Stage::Calling(flight + 1));
        }
        (is_ours && flight < last).then(|| flight + 1)
    }

    pub fn next_timer(&self) -> Instant {
        self.window.as_ref().map_or(self.repeat_at, |it| it.next_timer().min(self.repeat_at))
    }
}
