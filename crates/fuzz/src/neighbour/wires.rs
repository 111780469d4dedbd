//! Links and tracker messages between four nodes, without the link layer's cryptography.

use std::collections::VecDeque;
use std::net::SocketAddr;

use swarmcast_proto::{
    ConnectionId, Instant, MAX_MESSAGE, Net, PeerAddress, PeerKey, Role, TimeDelta,
};

pub const NODES: usize = 4;
const LATENCY: TimeDelta = TimeDelta::millis(10);

pub fn address(node: usize) -> SocketAddr {
    ([64, 0, node as u8, 1], 7000).into()
}

fn node_at(at: SocketAddr) -> Option<usize> {
    (0..NODES).find(|&node| address(node) == at)
}

#[derive(Clone, PartialEq)]
pub enum Kind {
    Hello(PeerKey),
    PeerResponse,
    Message,
    Close,
    TrackerMessage,
}

#[derive(Clone)]
pub struct Packet {
    pub from: usize,
    pub to: usize,
    pub kind: Kind,
    pub bytes: Vec<u8>,
    /// Never reused, unlike the ids that the two ends know it by.
    conn: usize,
    due: Instant,
}

#[derive(Default)]
pub struct Wires {
    pub now: Instant,
    /// Sent in this step, and still open to tampering.
    pub fresh: Vec<Packet>,
    pub flying: [VecDeque<Packet>; NODES],
    /// For each node and each of its ids, the link and the node at the other end.
    ends: [Vec<Option<(usize, usize)>>; NODES],
    conns: usize,
    sent: [u64; NODES],
    starts: [u8; NODES],
}

impl Wires {
    /// The node has been started afresh.
    pub fn reset(&mut self, node: usize) {
        (self.ends[node], self.sent[node]) = Default::default();
        self.starts[node] = self.starts[node].wrapping_add(1);
    }

    pub fn links_of(&self, node: usize) -> impl Iterator<Item = ConnectionId> {
        (0..).zip(&self.ends[node]).filter_map(|(id, end)| end.map(|_| ConnectionId(id)))
    }

    /// Hands `role` whatever has reached it.
    pub fn deliver(&mut self, node: usize, role: &mut impl Role) {
        while self.flying[node].front().is_some_and(|packet| packet.due <= self.now) {
            let Some(packet) = self.flying[node].pop_front() else { break };
            let known =
                self.ends[node].iter().position(|&it| it == Some((packet.conn, packet.from)));
            let (now, from, net) = (self.now, address(packet.from), &mut Port(self, node));
            match (packet.kind, known.map(|id| ConnectionId(id as u16))) {
                (Kind::TrackerMessage, _) => role.on_unconnected(now, from, &packet.bytes, net),
                (Kind::Hello(key), _) if key == net.key() && role.should_accept(from) => {
                    let id = net.open(packet.conn, packet.from);
                    net.emit(packet.from, Kind::PeerResponse, packet.conn, &[]);
                    role.on_accepted(now, id, net);
                }
                (Kind::Hello(_), _) => net.emit(packet.from, Kind::Close, packet.conn, &[]),
                (Kind::PeerResponse, Some(id)) => role.on_connected(now, id, address(node), net),
                (Kind::Message, Some(id)) => role.on_message(now, id, &packet.bytes, net),
                (Kind::Close, Some(id)) => {
                    role.on_closed(now, id, net);
                    self.ends[node][usize::from(id.0)] = None;
                }
                (_, None) => {}
            }
        }
    }
}

/// The wires, as one node sees them.
pub struct Port<'a>(pub &'a mut Wires, pub usize);

impl Port<'_> {
    fn open(&mut self, conn: usize, peer: usize) -> ConnectionId {
        let ends = &mut self.0.ends[self.1];
        let id = ends.iter().position(Option::is_none).unwrap_or(ends.len());
        ends.resize(ends.len().max(id + 1), None);
        ends[id] = Some((conn, peer));
        ConnectionId(id as u16)
    }

    fn end(&self, id: ConnectionId) -> Option<(usize, usize)> {
        *self.0.ends[self.1].get(usize::from(id.0))?
    }

    fn emit(&mut self, to: usize, kind: Kind, conn: usize, bytes: &[u8]) {
        let (from, due) = (self.1, self.0.now + LATENCY);
        self.0.sent[from] += 50 + bytes.len() as u64;
        self.0.fresh.push(Packet { from, to, kind, bytes: bytes.into(), conn, due });
    }
}

impl Net for Port<'_> {
    fn key(&self) -> PeerKey {
        PeerKey(std::array::from_fn(|at| [self.1 as u8, self.0.starts[self.1]][at % 2]))
    }

    fn sent(&self) -> u64 {
        self.0.sent[self.1]
    }

    fn connect(&mut self, contact: PeerAddress) -> Option<ConnectionId> {
        let peer = node_at(contact.address).filter(|&peer| peer != self.1)?;
        self.0.conns += 1;
        self.emit(peer, Kind::Hello(contact.key), self.0.conns, &[]);
        Some(self.open(self.0.conns, peer))
    }

    fn punch(&mut self, _: SocketAddr) {}

    fn close(&mut self, id: ConnectionId) {
        if let Some((conn, peer)) = self.end(id) {
            self.0.ends[self.1][usize::from(id.0)] = None;
            self.emit(peer, Kind::Close, conn, &[]);
        }
    }

    fn address(&self, id: ConnectionId) -> SocketAddr {
        address(self.end(id).map_or(NODES, |(_, peer)| peer))
    }

    fn send_truncated(&mut self, id: ConnectionId, message: &[u8], omitted: usize) {
        assert!(message.len() + omitted <= MAX_MESSAGE);
        if let Some((conn, peer)) = self.end(id) {
            self.0.sent[self.1] += omitted as u64;
            self.emit(peer, Kind::Message, conn, message);
        }
    }

    fn send_unconnected(&mut self, to: SocketAddr, payload: &[u8]) {
        if let Some(to) = node_at(to) {
            self.emit(to, Kind::TrackerMessage, 0, payload);
        }
    }
}
