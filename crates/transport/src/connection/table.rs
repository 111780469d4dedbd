//! A node's connections, indexed by the id that arrives in each packet.

use std::collections::VecDeque;
use std::net::{IpAddr, Ipv4Addr, SocketAddr};

use super::cipher::{Cipher, HEADER_LEN, TAG_LEN};
use super::egress::Egress;
use super::packet::{self, Kind, Sealed};
use super::replay::ReplayWindow;
use crate::{ConnectionId, Instant, TimeDelta};

/// A connection sends at most one path challenge in each period of this length.
const CHALLENGE_PERIOD: TimeDelta = TimeDelta::millis(100);

/// One end of a connection that has keys.
pub(super) struct Connection<C: Cipher> {
    session: C::Session,
    next_counter: u64,
    window: ReplayWindow,
    // As two fields the address takes 19 bytes. A `SocketAddr` would take 32.
    ip: IpAddr,
    port: u16,
    /// The other end's id for the connection, which our packets must carry.
    remote: ConnectionId,
    challenged_in_period: u8,
    /// The other end has proved that it receives at this address, and the role has been told of the
    /// connection. Until then it is half open.
    pub proven: bool,
}

/// An authentic packet's order among those of its connection.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Order {
    Newest,
    Overtaken,
}

impl<C: Cipher> Connection<C> {
    pub fn new(
        session: C::Session,
        address: SocketAddr,
        remote: ConnectionId,
        proven: bool,
    ) -> Self {
        Self {
            session,
            next_counter: 0,
            window: ReplayWindow::default(),
            ip: address.ip(),
            port: address.port(),
            remote,
            challenged_in_period: u8::MAX,
            proven,
        }
    }

    #[inline]
    pub fn address(&self) -> SocketAddr {
        SocketAddr::new(self.ip, self.port)
    }

    #[inline]
    pub fn is_at(&self, address: SocketAddr) -> bool {
        self.port == address.port() && self.ip == address.ip()
    }

    pub fn move_to(&mut self, address: SocketAddr) {
        (self.ip, self.port) = (address.ip(), address.port());
    }

    /// Returns whether a path challenge may be sent now, and if so counts it as sent.
    pub fn take_challenge(&mut self, now: Instant) -> bool {
        let period = (now.as_micros() / CHALLENGE_PERIOD.as_micros()) as u8;
        std::mem::replace(&mut self.challenged_in_period, period) != period
    }

    #[inline]
    pub fn send(&mut self, kind: Kind, body: &[u8], omitted: usize, egress: &mut Egress) {
        self.send_to(self.address(), kind, body, omitted, egress);
    }

    #[inline]
    pub fn send_to(
        &mut self,
        to: SocketAddr,
        kind: Kind,
        body: &[u8],
        omitted: usize,
        egress: &mut Egress,
    ) {
        let header = packet::header(kind, self.remote, self.next_counter);
        let parts = [&header, body, &[0; TAG_LEN][..C::CARRIED_TAG_LEN]];
        if let Some(datagram) = egress.send(to, parts, omitted + TAG_LEN - C::CARRIED_TAG_LEN) {
            let (body, tag) = datagram[HEADER_LEN..].split_at_mut(body.len());
            C::seal(&self.session, self.next_counter, &header, body, tag);
            self.next_counter += 1;
        }
    }

    /// Decrypts a packet in place, unless it is forged or repeated.
    #[inline]
    pub fn open(&mut self, packet: &mut Sealed) -> Option<Order> {
        let counter = self.window.unseen(packet.short_counter)?;
        C::open(&self.session, counter, packet.header, packet.body, packet.tag)
            .then(|| if self.window.record(counter) { Order::Newest } else { Order::Overtaken })
    }
}

/// Aligned, so that a packet touches as few cache lines as the cipher's keys allow.
#[repr(align(64))]
pub(super) enum Slot<C: Cipher> {
    Free,
    /// The id is reserved but has no keys: its handshake is under way, or the role is being told
    /// that it has closed.
    Held(SocketAddr),
    Keyed(Connection<C>),
}

pub(super) struct Table<C: Cipher> {
    slots: Vec<Slot<C>>,
    /// Released ids, oldest first, so that each is reused as late as possible.
    free: VecDeque<ConnectionId>,
    limit: usize,
}

impl<C: Cipher> Table<C> {
    pub fn new(limit: usize) -> Self {
        Self { slots: Vec::new(), free: VecDeque::new(), limit: limit.min(u16::MAX.into()) }
    }

    /// Reserves an id for a connection to `address`. `None` if the table is full.
    pub fn hold(&mut self, address: SocketAddr) -> Option<ConnectionId> {
        let id = self.free.pop_front().or_else(|| self.grow())?;
        self.set(id, Slot::Held(address));
        Some(id)
    }

    fn grow(&mut self) -> Option<ConnectionId> {
        let len = self.slots.len();
        if len == self.limit {
            return None;
        }
        if len == self.slots.capacity() {
            // Doubling would waste gigabytes across a simulated audience.
            self.slots.reserve_exact(8 + len / 4);
        }
        self.slots.push(Slot::Free);
        Some(ConnectionId(len as u16))
    }

    pub fn set(&mut self, id: ConnectionId, slot: Slot<C>) {
        self.slots[usize::from(id.0)] = slot;
    }

    pub fn release(&mut self, id: ConnectionId) {
        self.set(id, Slot::Free);
        self.free.push_back(id);
    }

    #[inline]
    pub fn keyed(&mut self, id: ConnectionId) -> Option<&mut Connection<C>> {
        match self.slots.get_mut(usize::from(id.0))? {
            Slot::Keyed(conn) => Some(conn),
            Slot::Free | Slot::Held(_) => None,
        }
    }

    #[inline]
    pub fn proven(&mut self, id: ConnectionId) -> Option<&mut Connection<C>> {
        self.keyed(id).filter(|conn| conn.proven)
    }

    /// The unspecified address, if the id is not in use.
    pub fn address(&self, id: ConnectionId) -> SocketAddr {
        match self.slots.get(usize::from(id.0)) {
            Some(Slot::Keyed(conn)) => conn.address(),
            Some(Slot::Held(address)) => *address,
            Some(Slot::Free) | None => (Ipv4Addr::UNSPECIFIED, 0).into(),
        }
    }

    /// Every id that has ever been in use.
    pub fn ids(&self) -> impl Iterator<Item = ConnectionId> + use<C> {
        (0..self.slots.len() as u16).map(ConnectionId)
    }
}
