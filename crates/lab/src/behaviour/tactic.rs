//! The place where an attacker stands: between a viewer and the network.

use std::net::SocketAddr;

use swarmcast_proto::wire::{Message, Postcard};
use swarmcast_proto::{Contact, Instant, LinkId, LinkKey, Net};

/// One way to attack. Whatever it does not override goes on as the viewer intends.
pub trait Tactic: Send + Sync {
    /// Whether it takes on children that the viewer would have no room for.
    fn answers_everyone(&self) -> bool {
        false
    }

    /// What the viewer should hear instead of `message`, if anything.
    fn incoming(&mut self, _link: LinkId, _message: &[u8]) -> Option<Message> {
        None
    }

    /// What becomes of a message from the viewer.
    fn outgoing(&mut self, now: Instant, link: LinkId, message: &[u8]) -> Fate;

    /// Edits a postcard from the viewer.
    fn edit_postcard(&self, _postcard: &mut Postcard) {}

    /// The link has closed, and its id may be given to another.
    fn forget(&mut self, _link: LinkId) {}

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
    fn key(&self) -> LinkKey {
        self.net.key()
    }

    fn sent(&self) -> u64 {
        self.net.sent()
    }

    fn dial(&mut self, contact: Contact) -> Option<LinkId> {
        self.net.dial(contact)
    }

    fn punch(&mut self, viewer: SocketAddr) {
        self.net.punch(viewer);
    }

    fn close(&mut self, link: LinkId) {
        self.tactic.forget(link);
        self.net.close(link);
    }

    fn address(&self, link: LinkId) -> SocketAddr {
        self.net.address(link)
    }

    fn send(&mut self, link: LinkId, message: &[u8], omitted: usize) {
        match self.tactic.outgoing(self.now, link, message) {
            Fate::Sent => self.net.send(link, message, omitted),
            Fate::Replaced(forgery) => self.net.send(link, &forgery, omitted),
            Fate::Dropped => {}
        }
    }

    fn post(&mut self, to: SocketAddr, postcard: &[u8]) {
        let mut postcard = Postcard::parse(postcard).expect("the viewer writes valid postcards");
        self.tactic.edit_postcard(&mut postcard);
        self.net.post(to, &postcard.write());
    }
}
