//! Listens to what a role sends on its links, before it is encrypted, and changes nothing.

use std::net::SocketAddr;

use swarmcast_proto::diagnostics::Diagnostic;
use swarmcast_proto::{ConnectionId, Instant, Net, PeerAddress, PeerKey, Profile, Role, wire};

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
    fn send_truncated(&mut self, conn: ConnectionId, message: &[u8], omitted: usize) {
        let Self(net, notes) = self;
        if let Some((tag, seq)) = wire::generation_of(message)
            && notes.released[usize::from(seq as u8)].replace((tag, seq)) != Some((tag, seq))
        {
            notes.overheard.push(Overheard::Released(OriginObservation::Released { tag, seq }));
        }
        if wire::carries_stream(message) {
            notes.overheard.push(Overheard::Fed(net.address(conn)));
        }
        net.send_truncated(conn, message, omitted);
    }

    fn key(&self) -> PeerKey {
        self.0.key()
    }

    fn sent(&self) -> u64 {
        self.0.sent()
    }

    fn connect(&mut self, contact: PeerAddress) -> Option<ConnectionId> {
        self.0.connect(contact)
    }

    fn punch(&mut self, viewer: SocketAddr) {
        self.0.punch(viewer);
    }

    fn close(&mut self, conn: ConnectionId) {
        self.0.close(conn);
    }

    fn address(&self, conn: ConnectionId) -> SocketAddr {
        self.0.address(conn)
    }

    fn send_unconnected(&mut self, to: SocketAddr, payload: &[u8]) {
        self.0.send_unconnected(to, payload);
    }

    fn log(&mut self, event: Diagnostic) {
        self.0.log(event);
    }
}

impl<R: Role> Role for Wiretap<R> {
    fn profile(&self) -> Profile {
        self.role.profile()
    }

    fn should_accept(&self, from: SocketAddr) -> bool {
        self.role.should_accept(from)
    }

    fn on_accepted(&mut self, now: Instant, conn: ConnectionId, net: &mut impl Net) {
        self.role.on_accepted(now, conn, &mut Tapped(net, &mut self.notes));
    }

    fn on_connected(
        &mut self,
        now: Instant,
        conn: ConnectionId,
        reflexive_address: SocketAddr,
        net: &mut impl Net,
    ) {
        self.role.on_connected(now, conn, reflexive_address, &mut Tapped(net, &mut self.notes));
    }

    fn on_closed(&mut self, now: Instant, conn: ConnectionId, net: &mut impl Net) {
        self.role.on_closed(now, conn, &mut Tapped(net, &mut self.notes));
    }

    fn on_message(&mut self, now: Instant, conn: ConnectionId, message: &[u8], net: &mut impl Net) {
        self.role.on_message(now, conn, message, &mut Tapped(net, &mut self.notes));
    }

    fn on_unconnected(
        &mut self,
        now: Instant,
        from: SocketAddr,
        payload: &[u8],
        net: &mut impl Net,
    ) {
        self.role.on_unconnected(now, from, payload, &mut Tapped(net, &mut self.notes));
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
