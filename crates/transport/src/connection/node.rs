//! What a driver holds: a role together with its connections.

use std::net::SocketAddr;

use super::egress::{Egress, EgressCounter};
use super::endpoint::{Connections, Endpoint, NodeConfig};
use super::table::Slot;
use super::{Cipher, Noise, Outbox};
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
        net.on_datagram(from, datagram, role);
    }

    /// The same for one of a batch, which has waited since it `arrived`. See [`Net::is_in_batch`](crate::Net::is_in_batch).
    #[inline]
    pub fn handle_batched_datagram(
        &mut self,
        arrived: Instant,
        from: SocketAddr,
        datagram: &mut [u8],
        out: &mut Outbox,
    ) {
        let (role, net) = self.split(arrived, out);
        Endpoint { is_in_batch: true, ..net }.on_datagram(from, datagram, role);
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
        (
            &mut self.role,
            Endpoint { connections: &mut self.connections, egress, is_in_batch: false },
        )
    }
}
