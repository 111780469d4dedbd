//! The place where an attacker stands: between a viewer and the network.

use std::net::SocketAddr;

use swarmcast_proto::wire::{Message, TrackerMessage};
use swarmcast_proto::{ConnectionId, Instant, Net, PeerAddress, PeerKey};

/// One way to attack. Whatever it does not override goes on as the viewer intends.
pub trait Tactic: Send + Sync {
    /// If not, the viewer is never called, and the tactic does all the talking.
    fn runs_a_viewer(&self) -> bool {
        true
    }

    /// Which of its host's sockets it has just sent from.
    fn socket(&self) -> u8 {
        0
    }

    /// Whether it takes on children that the viewer would have no room for.
    fn answers_everyone(&self) -> bool {
        false
    }

    /// What the viewer should hear instead of `message`, if anything.
    fn incoming(&mut self, _link: ConnectionId, _message: &[u8]) -> Option<Message> {
        None
    }

    /// What becomes of a message from the viewer.
    fn outgoing(&mut self, _now: Instant, _link: ConnectionId, _message: &[u8]) -> Fate {
        Fate::Sent
    }

    /// Edits a tracker message from the viewer.
    fn edit_postcard(&mut self, _to: SocketAddr, _postcard: &mut TrackerMessage) {}

    /// A tracker message has arrived.
    fn on_unconnected(&mut self, _postcard: TrackerMessage) {}

    /// A dial went through.
    fn on_connected(&mut self, _link: ConnectionId) {}

    /// The link has closed, and its id may be given to another.
    fn forget(&mut self, _link: ConnectionId) {}

    /// Sends what the viewer never would.
    fn on_timer(&mut self, _now: Instant, _net: &mut dyn Net) {}

    fn next_timer(&self) -> Instant {
        Instant::NEVER
    }

    /// Whether its key is of no more use to it.
    fn is_exposed(&self) -> bool {
        false
    }
}

/// What a tactic does with a message.
#[expect(clippy::large_enum_variant, reason = "it is only ever a return value")]
pub enum Fate {
    Sent,
    Replaced(Message),
    Dropped,
}

/// The network as an attacker's viewer has it.
pub struct Tampered<'a> {
    pub tactic: &'a mut dyn Tactic,
    pub now: Instant,
    pub net: &'a mut dyn Net,
}

impl Net for Tampered<'_> {
    fn key(&self) -> PeerKey {
        self.net.key()
    }

    fn sent(&self) -> u64 {
        self.net.sent()
    }

    fn connect(&mut self, contact: PeerAddress) -> Option<ConnectionId> {
        self.net.connect(contact)
    }

    fn punch(&mut self, viewer: SocketAddr) {
        self.net.punch(viewer);
    }

    fn close(&mut self, conn: ConnectionId) {
        self.tactic.forget(conn);
        self.net.close(conn);
    }

    fn address(&self, conn: ConnectionId) -> SocketAddr {
        self.net.address(conn)
    }

    fn send_truncated(&mut self, conn: ConnectionId, message: &[u8], omitted: usize) {
        match self.tactic.outgoing(self.now, conn, message) {
            Fate::Sent => self.net.send_truncated(conn, message, omitted),
            Fate::Replaced(forgery) => self.net.send_truncated(conn, &forgery, omitted),
            Fate::Dropped => {}
        }
    }

    fn send_unconnected(&mut self, to: SocketAddr, payload: &[u8]) {
        let mut payload =
            TrackerMessage::parse(payload).expect("the viewer writes valid tracker messages");
        self.tactic.edit_postcard(to, &mut payload);
        self.net.send_unconnected(to, &payload.write());
    }
}
