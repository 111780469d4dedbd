//! A node's connections, and the implementation of [`Net`] that its role is given.

use std::net::SocketAddr;

use super::cipher::Cipher;
use super::egress::Egress;
use super::initiator::Initiator;
use super::packet::{self, Handshake, Kind, Packet, Parameters, Sealed};
use super::responder::Responder;
use super::secrets::{Purpose, Secrets};
use super::table::{Order, Slot, Table};
use crate::diagnostics::{Diagnostic, PacketDrop};
use crate::wire::Versions;
use crate::{
    ConnectionId, Instant, MAX_MESSAGE, Net, PeerAddress, PeerKey, Profile, Rate, Role, StreamKey,
};

/// How to set up a [`Node`](super::Node). It holds a secret, so it cannot be printed.
#[derive(Clone)]
pub struct NodeConfig {
    /// Connections form only between nodes of the same stream.
    pub stream: StreamKey,
    /// The source of the node's key and of all its randomness. On a real network it must be secret,
    /// and new at every start.
    pub seed: [u8; 32],
    /// No sliding second holds more IP bytes than this allows. What would exceed it is dropped.
    pub cap: Option<Rate>,
    /// The most connections, whether open, half open or being attempted. Every connection's id is below it.
    pub max_connections: usize,
}

/// How many punch packets are sent to a viewer. With two, one loss does not leave it without our
/// address.
const PUNCHES: usize = 2;

/// A node's connections and handshakes.
pub(super) struct Connections<C: Cipher> {
    /// No handshake needs attention before this.
    pub due: Instant,
    table: Table<C>,
    setup: Box<Setup<C>>,
}

/// The state that only handshakes need. It is boxed to keep it out of the cache lines that every
/// message touches.
struct Setup<C: Cipher> {
    versions: Versions,
    cipher: C,
    secrets: Secrets,
    initiator: Initiator<C>,
    responder: Responder,
}

impl<C: Cipher> Connections<C> {
    pub fn new(config: &NodeConfig, versions: Versions, profile: Profile) -> Self {
        let mut secrets = Secrets::new(&config.seed);
        let cipher = C::new(secrets.draw(), config.stream);
        let responder = Responder::new(versions, config.max_connections, config.cap);
        let setup = Box::new(Setup {
            versions,
            cipher,
            secrets,
            initiator: Initiator::new(profile),
            responder,
        });
        Self { due: Instant::NEVER, table: Table::new(config.max_connections), setup }
    }

    pub fn key(&self) -> PeerKey {
        self.setup.cipher.key()
    }

    pub fn set_cap(&mut self, cap: Rate) {
        self.setup.responder.set_cap(cap);
    }

    fn reschedule(&mut self) {
        self.due = self.setup.initiator.next_timer().min(self.setup.responder.next_timer());
    }
}

/// A node's connections together with the time and the outbox, borrowed for one call into the node.
pub(super) struct Endpoint<'a, C: Cipher> {
    pub connections: &'a mut Connections<C>,
    pub egress: Egress<'a>,
    /// See [`Net::is_in_batch`].
    pub is_in_batch: bool,
}

impl<C: Cipher> Endpoint<'_, C> {
    #[inline]
    pub fn on_datagram(&mut self, from: SocketAddr, datagram: &mut [u8], role: &mut impl Role) {
        match Packet::parse(datagram, C::CARRIED_TAG_LEN) {
            Some(Packet::Sealed(packet)) => self.on_sealed(from, packet, role),
            Some(Packet::Unconnected(payload)) => {
                role.on_unconnected(self.egress.now, from, payload, self)
            }
            Some(Packet::Handshake(packet)) => self.on_handshake(from, packet, role),
            None => self.discard(from, PacketDrop::Malformed),
        }
    }

    #[inline]
    fn on_sealed(&mut self, from: SocketAddr, mut packet: Sealed, role: &mut impl Role) {
        let (now, id) = (self.egress.now, packet.conn);
        let Some(conn) = self.connections.table.keyed(id) else {
            return self.discard(from, PacketDrop::UnknownConnection);
        };
        let Some(order) = conn.open(&mut packet) else {
            return self.discard(from, PacketDrop::Unauthentic);
        };
        let usual = packet.kind == Kind::Message && conn.proven && conn.is_at(from);
        if usual || self.on_unusual(from, &packet, order, role) {
            role.on_message(now, id, packet.body, self);
        }
    }

    fn discard(&mut self, from: SocketAddr, reason: PacketDrop) {
        self.log(Diagnostic::PacketDropped { from, reason });
    }

    /// Handles a control packet, a connection's first message, or a message from a new address,
    /// which is validated as in RFC 9000, section 8.2. Returns whether to pass the packet on to the
    /// role.
    #[cold]
    fn on_unusual(
        &mut self,
        from: SocketAddr,
        packet: &Sealed,
        order: Order,
        role: &mut impl Role,
    ) -> bool {
        let (now, id) = (self.egress.now, packet.conn);
        let Connections { table, setup, .. } = &mut *self.connections;
        let Some(conn) = table.keyed(id) else { return false };
        let cookie = <packet::Cookie>::try_from(&*packet.body);
        match (packet.kind, conn.proven, cookie) {
            (Kind::Message, proven, _) => {
                if order == Order::Newest && !conn.is_at(from) && conn.take_challenge(now) {
                    let cookie = setup.secrets.cookie(now, from, Purpose::Move(id));
                    conn.send_to(from, Kind::PathChallenge, &cookie, 0, &mut self.egress);
                }
                if !proven {
                    conn.proven = true;
                    setup.responder.settle(id);
                    role.on_accepted(now, id, self);
                }
                return self.connections.table.proven(id).is_some();
            }
            (Kind::Close, true, _) => self.report_closed(id, role),
            (Kind::Close, false, _) => {
                setup.responder.settle(id);
                table.release(id);
            }
            (Kind::PathChallenge, true, Ok(cookie)) => {
                conn.send(Kind::PathResponse, &cookie, 0, &mut self.egress);
            }
            (Kind::PathResponse, true, Ok(cookie)) => {
                if setup.secrets.proves(now, from, Purpose::Move(id), cookie) {
                    conn.move_to(from);
                }
            }
            (Kind::PathChallenge | Kind::PathResponse, ..) => {}
        }
        false
    }

    #[cold]
    fn on_handshake(&mut self, from: SocketAddr, packet: Handshake, role: &mut impl Role) {
        let Self { connections: Connections { table, setup, due }, egress, .. } = self;
        let Setup { versions, cipher, secrets, initiator, responder } = &mut **setup;
        match packet {
            Handshake::Punch(key) => {
                let peer = PeerAddress { address: from, key };
                role.on_punch(peer);
                initiator.on_punch(peer, secrets, egress)
            }
            Handshake::Retry(token, cookie) => initiator.on_retry(token, cookie, egress),
            Handshake::Init(_) if !role.should_accept(from) => {
                self.discard(from, PacketDrop::HandshakeRefused)
            }
            Handshake::Init(init) => {
                if responder.admit(from, init, secrets, egress) {
                    responder.answer(from, init, cipher, secrets.draw(), table, egress);
                    *due = responder.next_timer().min(*due);
                }
            }
            Handshake::Response(token, answer) => {
                let Some(done) = initiator.on_response(token, answer) else { return };
                if versions.negotiate(done.versions).is_ok() {
                    table.set(done.id, Slot::Keyed(done.connection));
                    role.on_connected(self.egress.now, done.id, done.reflexive_address, self);
                } else {
                    self.discard(from, PacketDrop::UnsupportedVersion);
                    self.report_closed(done.id, role);
                }
                self.connections.reschedule();
            }
        }
    }

    #[cold]
    pub fn on_timer(&mut self, role: &mut impl Role) {
        while let Some(id) = self.connections.setup.initiator.pop_failed(self.egress.now) {
            self.report_closed(id, role);
        }
        self.connections.setup.initiator.repeat_inits(&mut self.egress);
        self.connections.setup.responder.expire(self.egress.now, &mut self.connections.table);
        self.connections.reschedule();
    }

    pub fn close_all(&mut self) {
        self.connections.table.ids().for_each(|id| self.close(id));
    }

    /// Tells the role that a connection has closed. The id is released only afterwards, so a
    /// connection that the role opens in response cannot get the same one.
    fn report_closed(&mut self, id: ConnectionId, role: &mut impl Role) {
        self.connections.table.set(id, Slot::Held(self.address(id)));
        role.on_closed(self.egress.now, id, self);
        self.connections.table.release(id);
    }
}

impl<C: Cipher> Net for Endpoint<'_, C> {
    fn key(&self) -> PeerKey {
        self.connections.key()
    }

    #[inline]
    fn sent(&self) -> u64 {
        self.egress.counter.sent()
    }

    fn connect(&mut self, contact: PeerAddress) -> Option<ConnectionId> {
        let Connections { table, setup, .. } = &mut *self.connections;
        let id = table.hold(contact.address)?;
        let payload = Parameters { versions: setup.versions, conn: id }.to_init();
        let Some(begun) = setup.cipher.connect(setup.secrets.draw(), contact.key, payload) else {
            table.release(id);
            return None;
        };
        setup.initiator.start(id, contact, begun, &mut setup.secrets, &mut self.egress);
        self.connections.reschedule();
        Some(id)
    }

    fn punch(&mut self, viewer: SocketAddr) {
        for _ in 0..PUNCHES {
            Handshake::Punch(self.key()).send(viewer, &mut self.egress);
        }
    }

    fn close(&mut self, id: ConnectionId) {
        if let Some(conn) = self.connections.table.proven(id) {
            conn.send(Kind::Close, &[], 0, &mut self.egress);
            self.connections.table.release(id);
        } else if self.connections.setup.initiator.cancel(id) {
            self.connections.table.release(id);
            self.connections.reschedule();
        }
    }

    fn address(&self, id: ConnectionId) -> SocketAddr {
        self.connections.table.address(id)
    }

    #[inline]
    fn send_truncated(&mut self, id: ConnectionId, message: &[u8], omitted: usize) {
        debug_assert!(message.len() + omitted <= MAX_MESSAGE);
        if let Some(conn) = self.connections.table.proven(id) {
            conn.send(Kind::Message, message, omitted, &mut self.egress);
        }
    }

    fn send_unconnected(&mut self, to: SocketAddr, payload: &[u8]) {
        packet::send_unconnected(to, payload, &mut self.egress);
    }

    #[inline]
    fn is_in_batch(&self) -> bool {
        self.is_in_batch
    }

    fn log(&mut self, event: Diagnostic) {
        self.egress.out.log(event);
    }
}
