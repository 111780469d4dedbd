//! A network with delay, loss and NATs, and a role that writes down what it hears.

use std::collections::VecDeque;
use std::net::SocketAddr;

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::connection::endpoint::Endpoint;
use crate::connection::{Node, NodeConfig, Noise, Outbox, VIEWER_CONNECTIONS};
use crate::wire::Versions;
use crate::{ConnectionId, Instant, Net, PeerAddress, Role, StreamKey, TimeDelta};

pub const ONE_WAY: TimeDelta = TimeDelta::millis(20);
pub const VIEWER: usize = 0;
pub const PARENT: usize = 1;

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Heard {
    Answered(ConnectionId),
    Dialled(ConnectionId, SocketAddr),
    Closed(ConnectionId),
    Message(ConnectionId, Vec<u8>),
    Unconnected(SocketAddr, Vec<u8>),
}

#[derive(Default)]
pub struct Listener {
    heard: Vec<Heard>,
    versions: Versions,
    pub ignores_dials: bool,
    pub hangs_up: bool,
}

impl Role for Listener {
    fn versions(&self) -> Versions {
        self.versions
    }

    fn should_accept(&self, _: SocketAddr) -> bool {
        !self.ignores_dials
    }

    fn on_accepted(&mut self, _: Instant, conn: ConnectionId, net: &mut impl Net) {
        self.heard.push(Heard::Answered(conn));
        if self.hangs_up {
            net.close(conn);
        }
    }

    fn on_connected(
        &mut self,
        _: Instant,
        conn: ConnectionId,
        reflexive_address: SocketAddr,
        _: &mut impl Net,
    ) {
        self.heard.push(Heard::Dialled(conn, reflexive_address));
    }

    fn on_closed(&mut self, _: Instant, conn: ConnectionId, net: &mut impl Net) {
        self.heard.push(Heard::Closed(conn));
        // A role may tidy up after both kinds of ending in one way.
        net.close(conn);
    }

    fn on_message(&mut self, _: Instant, conn: ConnectionId, message: &[u8], _: &mut impl Net) {
        self.heard.push(Heard::Message(conn, message.to_vec()));
    }

    fn on_unconnected(&mut self, _: Instant, from: SocketAddr, payload: &[u8], _: &mut impl Net) {
        self.heard.push(Heard::Unconnected(from, payload.to_vec()));
    }

    fn on_timer(&mut self, _: Instant, _: &mut impl Net) {}

    fn next_timer(&self) -> Instant {
        Instant::NEVER
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Nat {
    Open,
    /// One public port, which takes datagrams only from where it has sent.
    Restricted,
    /// The same, with another public port for each destination.
    Symmetric,
}

pub struct Host {
    pub node: Node<Listener>,
    pub address: SocketAddr,
    pub nat: Nat,
    contacted: Vec<SocketAddr>,
}

impl Host {
    fn seen_by(&self, peer: SocketAddr) -> Option<SocketAddr> {
        let index = self.contacted.iter().position(|&known| known == peer);
        match self.nat {
            Nat::Open => Some(self.address),
            Nat::Restricted => index.and(Some(self.address)),
            Nat::Symmetric => Some((self.address.ip(), 40_000 + index? as u16).into()),
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Datagram {
    pub at: Instant,
    pub from: SocketAddr,
    pub to: SocketAddr,
    pub bytes: Vec<u8>,
}

pub struct World {
    pub now: Instant,
    pub hosts: Vec<Host>,
    pub in_flight: VecDeque<Datagram>,
    /// Everything that any node has sent.
    pub log: Vec<Datagram>,
    pub loss: f64,
    rng: ChaCha8Rng,
}

pub fn config(seed: u8) -> NodeConfig {
    NodeConfig {
        stream: StreamKey([1; 32]),
        seed: [seed; 32],
        cap: None,
        max_connections: VIEWER_CONNECTIONS,
    }
}

/// An address at which no node lives.
pub fn elsewhere(index: u32) -> SocketAddr {
    ((0x0a00_0000 + index).to_be_bytes(), 9).into()
}

pub fn message(conn: ConnectionId, bytes: &[u8]) -> Heard {
    Heard::Message(conn, bytes.to_vec())
}

impl World {
    pub fn new() -> Self {
        Self::with_parent(config(2))
    }

    pub fn with_parent(parent: NodeConfig) -> Self {
        let hosts = [config(1), parent].into_iter().zip(1..).map(|(config, number)| Host {
            node: Node::new(Listener::default(), config, Instant::ZERO),
            address: ([192, 0, 2, number], 7000).into(),
            nat: Nat::Open,
            contacted: Vec::new(),
        });
        Self {
            now: Instant::ZERO,
            hosts: hosts.collect(),
            in_flight: VecDeque::new(),
            log: Vec::new(),
            loss: 0.0,
            rng: ChaCha8Rng::seed_from_u64(1),
        }
    }

    pub fn restart(&mut self, host: usize, config: NodeConfig) {
        self.hosts[host].node = Node::new(Listener::default(), config, self.now);
    }

    pub fn restart_as(&mut self, host: usize, versions: Versions) {
        let role = Listener { versions, ..Listener::default() };
        self.hosts[host].node = Node::new(role, config(host as u8 + 1), self.now);
    }

    pub fn address(&self, host: usize) -> SocketAddr {
        self.hosts[host].address
    }

    pub fn contact(&self, host: usize) -> PeerAddress {
        PeerAddress { address: self.address(host), key: self.hosts[host].node.key() }
    }

    /// What the host's role has heard since the last call.
    pub fn heard(&mut self, host: usize) -> Vec<Heard> {
        std::mem::take(&mut self.hosts[host].node.role_mut().heard)
    }

    /// Does something as the host's role.
    pub fn act<T>(&mut self, host: usize, action: impl FnOnce(&mut Endpoint<Noise>) -> T) -> T {
        self.call(host, |node, now, out| action(&mut node.split(now, out).1))
    }

    pub fn call<T>(
        &mut self,
        host: usize,
        call: impl FnOnce(&mut Node<Listener>, Instant, &mut Outbox) -> T,
    ) -> T {
        let (host, mut out) = (&mut self.hosts[host], Outbox::default());
        let result = call(&mut host.node, self.now, &mut out);
        for transmit in out.iter() {
            let to = transmit.to;
            if host.seen_by(to).is_none() {
                host.contacted.push(to);
            }
            let from = host.seen_by(to).unwrap();
            let datagram = Datagram { at: self.now, from, to, bytes: transmit.datagram.to_vec() };
            self.log.push(datagram.clone());
            if !self.rng.random_bool(self.loss) {
                self.in_flight.push_back(datagram);
            }
        }
        result
    }

    pub fn connect(&mut self) -> ConnectionId {
        let parent = self.contact(PARENT);
        self.act(VIEWER, |net| net.connect(parent)).unwrap()
    }

    pub fn send(&mut self, host: usize, conn: ConnectionId, message: &[u8]) {
        self.act(host, |net| net.send(conn, message));
    }

    /// A new connection's ids at the viewer and at the parent.
    pub fn establish(&mut self) -> (ConnectionId, ConnectionId) {
        let up = self.connect();
        (up, self.confirm(up))
    }

    /// Lets a dial finish, sends its first message, and returns the connection's id at the parent.
    pub fn confirm(&mut self, up: ConnectionId) -> ConnectionId {
        self.run(ONE_WAY * 4);
        assert!(matches!(self.heard(VIEWER)[..], [Heard::Dialled(conn, _)] if conn == up));
        self.send(VIEWER, up, b"first");
        self.run(ONE_WAY);
        match &self.heard(PARENT)[..] {
            [Heard::Answered(down), first] if *first == message(*down, b"first") => *down,
            other => panic!("the parent heard {other:?}"),
        }
    }

    /// Takes the latest datagram off the wire.
    pub fn intercept(&mut self) -> Vec<u8> {
        self.in_flight.pop_back().unwrap().bytes
    }

    /// Hands a host a datagram at once, from any source.
    pub fn inject(&mut self, host: usize, from: SocketAddr, bytes: &[u8]) {
        self.call(host, |node, now, out| node.handle_datagram(now, from, &mut bytes.to_vec(), out));
    }

    pub fn sent_to(&self, to: SocketAddr) -> impl Iterator<Item = &Datagram> {
        self.log.iter().filter(move |datagram| datagram.to == to)
    }

    pub fn bytes_to(&self, to: SocketAddr) -> usize {
        self.sent_to(to).map(|datagram| datagram.bytes.len()).sum()
    }

    pub fn run(&mut self, span: TimeDelta) {
        let end = self.now + span;
        loop {
            let timers = self.hosts.iter().map(|host| host.node.next_timer());
            let (timer, host) = timers.zip(0..).min().unwrap();
            let arrival = self.in_flight.front().map_or(Instant::NEVER, |next| next.at + ONE_WAY);
            self.now = timer.min(arrival).clamp(self.now, end);
            if timer <= self.now {
                self.call(host, Node::handle_timer);
                assert!(self.hosts[host].node.next_timer() > self.now, "a timer is stuck");
            } else if arrival <= self.now {
                let Datagram { from, to, bytes, .. } = self.in_flight.pop_front().unwrap();
                if let Some(host) =
                    self.hosts.iter().position(|host| host.seen_by(from) == Some(to))
                {
                    self.inject(host, from, &bytes);
                }
            } else {
                return;
            }
        }
    }
}
