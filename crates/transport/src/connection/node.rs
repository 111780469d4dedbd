//! What a driver holds: a role together with its connections.

use std::net::SocketAddr;

use super::egress::{Egress, EgressCounter};
use super::endpoint::{Connections, Endpoint, NodeConfig};
use super::packet::Packet;
use super::table::Slot;
use super::{Cipher, Noise, Outbox};
use crate::diagnostics::PacketDrop;
use crate::{Instant, PeerKey, Rate, Role};

/// A role on a UDP port.
pub struct Node<R: Role, C: Cipher = Noise> {
    connections: Connections<C>,
    counter: EgressCounter,
    role: R,
}

impl<R: Role, C: Cipher> Node<R, C> {
    /// The memory that an established connection takes, which is all that its packets touch.
    pub const BYTES_PER_CONNECTION: usize = size_of::<Slot<C>>();

    /// A node with no connections yet.
    pub fn new(role: R, config: NodeConfig, now: Instant) -> Self {
        Self {
            connections: Connections::new(&config, role.versions(), role.profile()),
            counter: EgressCounter::new(config.cap, now),
            role,
        }
    }

    /// Takes in a datagram, decrypting it in place. Anything that is not valid is ignored.
    #[inline]
    pub fn handle_datagram(
        &mut self,
        now: Instant,
        from: SocketAddr,
        datagram: &mut [u8],
        out: &mut Outbox,
    ) {
        let (role, mut net) = self.split(now, out);
        match Packet::parse(datagram, C::CARRIED_TAG_LEN) {
            Some(Packet::Sealed(packet)) => net.on_sealed(from, packet, role),
            Some(Packet::Unconnected(payload)) => role.on_unconnected(now, from, payload, &mut net),
            Some(Packet::Handshake(packet)) => net.on_handshake(from, packet, role),
            None => net.discard(from, PacketDrop::Malformed),
        }
    }

    /// Does whatever is due. Calling it early or late is harmless.
    #[inline]
    pub fn handle_timer(&mut self, now: Instant, out: &mut Outbox) {
        let (role, mut net) = self.split(now, out);
        if net.connections.due <= now {
            net.on_timer(role);
        }
        role.on_timer(now, &mut net);
    }

    /// When [`Self::handle_timer`] should next be called. Any `&mut` call may change it.
    #[inline]
    pub fn next_timer(&self) -> Instant {
        self.connections.due.min(self.role.next_timer())
    }

    /// Sends the role's last word, and then a Close on every connection. Drop the node afterwards.
    pub fn shut_down(&mut self, now: Instant, out: &mut Outbox) {
        let (role, mut net) = self.split(now, out);
        role.on_shut_down(now, &mut net);
        net.close_all();
    }

    /// Tells the node of bytes that its driver has added, such as WebRTC's headers and HTTP,
    /// so that it paces itself to what is left.
    pub fn charge(&mut self, bytes: u64) {
        self.counter.charge(bytes);
        self.role.on_overhead(bytes);
    }

    /// Replaces [`NodeConfig::cap`].
    pub fn set_cap(&mut self, now: Instant, cap: Rate) {
        self.counter.set_cap(cap, now);
        self.connections.set_cap(cap);
    }

    /// The role.
    pub fn role(&self) -> &R {
        &self.role
    }

    /// The role, to feed it or take its events.
    pub fn role_mut(&mut self) -> &mut R {
        &mut self.role
    }

    /// The key by which others connect to this node.
    pub fn key(&self) -> PeerKey {
        self.connections.key()
    }

    /// IP bytes sent so far, handshakes included.
    pub fn sent(&self) -> u64 {
        self.counter.sent()
    }

    #[inline]
    pub(super) fn split<'a>(
        &'a mut self,
        now: Instant,
        out: &'a mut Outbox,
    ) -> (&'a mut R, Endpoint<'a, C>) {
        let egress = Egress { now, counter: &mut self.counter, out };
        (&mut self.role, Endpoint { connections: &mut self.connections, egress })
    }
}
