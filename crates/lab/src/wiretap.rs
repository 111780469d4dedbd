//! Listens to what a role sends on its links, before it is encrypted, and changes nothing.

use std::net::SocketAddr;

use swarmcast_proto::{Contact, Instant, LinkId, LinkKey, Net, Role, wire};

use crate::observation::OriginObservation;

/// Something that a tapped role sent.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Overheard {
    /// Its first word of a generation. This may be repeated.
    Released(OriginObservation),
    /// Stream data, to this address.
    Fed(SocketAddr),
}

/// A role whose links are listened to.
pub struct Wiretap<R> {
    /// The role.
    pub role: R,
    notes: Notes,
}

struct Notes {
    overheard: Vec<Overheard>,
    /// Recent generations that have been noted, by the low byte of their numbers.
    released: [Option<(u8, u16)>; 256],
}

impl<R> Wiretap<R> {
    /// Taps `role`.
    pub fn new(role: R) -> Self {
        Self { role, notes: Notes { overheard: Vec::new(), released: [None; 256] } }
    }

    /// Takes what was overheard since the last call.
    pub fn drain(&mut self) -> impl Iterator<Item = Overheard> {
        self.notes.overheard.drain(..)
    }
}

struct Tapped<'a, N>(&'a mut N, &'a mut Notes);

impl<N: Net> Net for Tapped<'_, N> {
    fn send(&mut self, link: LinkId, message: &[u8], omitted: usize) {
        let Self(net, notes) = self;
        if let Some((tag, seq)) = wire::generation_of(message)
            && notes.released[usize::from(seq as u8)].replace((tag, seq)) != Some((tag, seq))
        {
            notes.overheard.push(Overheard::Released(OriginObservation::Released { tag, seq }));
        }
        if wire::carries_stream(message) {
            notes.overheard.push(Overheard::Fed(net.address(link)));
        }
        net.send(link, message, omitted);
    }

    fn key(&self) -> LinkKey {
        self.0.key()
    }

    fn sent(&self) -> u64 {
        self.0.sent()
    }

    fn dial(&mut self, contact: Contact) -> Option<LinkId> {
        self.0.dial(contact)
    }

    fn punch(&mut self, viewer: SocketAddr) {
        self.0.punch(viewer);
    }

    fn close(&mut self, link: LinkId) {
        self.0.close(link);
    }

    fn address(&self, link: LinkId) -> SocketAddr {
        self.0.address(link)
    }

    fn post(&mut self, to: SocketAddr, postcard: &[u8]) {
        self.0.post(to, postcard);
    }
}

impl<R: Role> Role for Wiretap<R> {
    fn would_answer(&self, from: SocketAddr) -> bool {
        self.role.would_answer(from)
    }

    fn on_answered(&mut self, now: Instant, link: LinkId, net: &mut impl Net) {
        self.role.on_answered(now, link, &mut Tapped(net, &mut self.notes));
    }

    fn on_dialled(&mut self, now: Instant, link: LinkId, seen_as: SocketAddr, net: &mut impl Net) {
        self.role.on_dialled(now, link, seen_as, &mut Tapped(net, &mut self.notes));
    }

    fn on_closed(&mut self, now: Instant, link: LinkId, net: &mut impl Net) {
        self.role.on_closed(now, link, &mut Tapped(net, &mut self.notes));
    }

    fn on_message(&mut self, now: Instant, link: LinkId, message: &[u8], net: &mut impl Net) {
        self.role.on_message(now, link, message, &mut Tapped(net, &mut self.notes));
    }

    fn on_postcard(&mut self, now: Instant, from: SocketAddr, postcard: &[u8], net: &mut impl Net) {
        self.role.on_postcard(now, from, postcard, &mut Tapped(net, &mut self.notes));
    }

    fn on_overhead(&mut self, bytes: u64) {
        self.role.on_overhead(bytes);
    }

    fn on_timer(&mut self, now: Instant, net: &mut impl Net) {
        self.role.on_timer(now, &mut Tapped(net, &mut self.notes));
    }

    fn next_timer(&self) -> Instant {
        self.role.next_timer()
    }
}
