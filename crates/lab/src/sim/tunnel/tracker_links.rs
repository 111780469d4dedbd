//! HTTPS to trackers: the WebSockets of native viewers that have no UDP, and a tracker's end of all.

use std::collections::BTreeMap;
use std::net::SocketAddr;

use swarmcast_proto::webrtc::{
    Post, SOCKET_IDLE_TIMEOUT, SocketAction, TrackerSocket, with_distance,
};
use swarmcast_proto::{Instant, TimeDelta};

use super::mailboxes::Mailboxes;
use super::requests::SECRET;
use super::stand_in;
use crate::sim::https::{Event, Https, REQUEST_HEADER_BYTES, RESPONSE_HEADER_BYTES, Socket};

/// A gateway that is this far behind its budget answers no SYN.
const MAX_BACKLOG: TimeDelta = TimeDelta::millis(100);
/// The header of a frame from a client, and from a server.
const FRAME_BYTES: (usize, usize) = (8, 4);
/// The message that carries a tab's secret.
const SECRET_BYTES: usize = 16 + FRAME_BYTES.0;
/// Both halves of the upgrade are headers alone.
const UPGRADE: &[u8] = &[];

/// What has come from the other end.
pub enum Arrival {
    /// Our socket to this tracker has opened.
    Opened(SocketAddr),
    Datagram(SocketAddr, Vec<u8>),
}

struct Link {
    socket: Socket,
    heard: Instant,
    /// Used only by a viewer.
    state: TrackerSocket,
}

/// A viewer's connections to trackers, or a tracker's from viewers.
pub struct TrackerLinks {
    pub https: Https,
    pub mailboxes: Mailboxes,
    is_server: bool,
    /// By the address that the node knows.
    links: BTreeMap<SocketAddr, Link>,
}

impl TrackerLinks {
    pub fn new(is_server: bool) -> Self {
        let (https, mailboxes, links) = Default::default();
        Self { https, mailboxes, is_server, links }
    }

    pub fn receive(&mut self, now: Instant, from: SocketAddr, packet: &[u8]) {
        let listens = self.is_server && self.https.backlog(now) < MAX_BACKLOG;
        self.https.receive(now, from, packet, listens);
    }

    pub fn poll(&mut self, now: Instant) -> Option<Arrival> {
        loop {
            if let Some((tab, datagram)) = self.mailboxes.poll() {
                return Some(Arrival::Datagram(tab, datagram));
            }
            let arrival = match self.https.poll()? {
                Event::Message(socket, body) if body.starts_with(&SECRET) => {
                    let post = Post::parse(&body).expect("a tab has written it");
                    self.mailboxes.on_post(now, socket, &post, &mut self.https);
                    None
                }
                Event::Message(socket, message) if self.is_server => {
                    self.serve(now, socket, message)
                }
                Event::Message(socket, message) => self.on_reply(now, socket, message),
                Event::Closed(socket) => {
                    let name = self.name(socket);
                    self.mailboxes.on_closed(socket);
                    match self.links.get_mut(&name).filter(|it| it.socket == socket) {
                        Some(_) if self.is_server => _ = self.links.remove(&name),
                        link => link.into_iter().for_each(|it| it.state.on_closed(now)),
                    }
                    None
                }
            };
            if arrival.is_some() {
                return arrival;
            }
        }
    }

    fn serve(&mut self, now: Instant, socket: Socket, message: Vec<u8>) -> Option<Arrival> {
        let (tab, link) =
            (self.name(socket), Link { socket, heard: now, state: Default::default() });
        if let Some(replaced) = self.links.insert(tab, link).filter(|it| it.socket != socket) {
            self.https.close(replaced.socket);
        }
        if message == UPGRADE {
            self.https.send(now, socket, UPGRADE, RESPONSE_HEADER_BYTES);
            return None;
        }
        Some(Arrival::Datagram(tab, with_distance(message, self.https.min_rtt(socket)?)))
    }

    fn on_reply(&mut self, now: Instant, socket: Socket, message: Vec<u8>) -> Option<Arrival> {
        let link = self.links.get_mut(&socket.peer)?;
        if message == UPGRADE {
            link.state.on_open(now);
            return Some(Arrival::Opened(socket.peer));
        }
        (link.heard, _) = (now, link.state.on_message(now, &message));
        Some(Arrival::Datagram(socket.peer, message))
    }

    /// Whether a viewer has a socket to this tracker.
    pub fn is_open(&self, tab: SocketAddr) -> bool {
        self.is_server && self.links.contains_key(&tab)
    }

    pub fn send(&mut self, now: Instant, to: SocketAddr, datagram: &[u8]) {
        if self.is_server {
            let link = self.links.get(&to);
            return link
                .iter()
                .for_each(|it| self.https.send(now, it.socket, datagram, FRAME_BYTES.1));
        }
        match self.links.get_mut(&to).map(|it| (it.state.on_send(now, datagram), it)) {
            Some((SocketAction::Send, link)) => {
                let secret = if link.heard == Instant::NEVER { SECRET_BYTES } else { 0 };
                self.https.send(now, link.socket, datagram, FRAME_BYTES.0 + secret);
            }
            Some((SocketAction::Wait, _)) => {}
            Some((SocketAction::Open, link)) => {
                self.https.close(link.socket);
                let state = std::mem::take(&mut link.state);
                self.connect(now, to, state);
            }
            None => self.open(now, to),
        }
    }

    fn open(&mut self, now: Instant, tracker: SocketAddr) {
        self.connect(now, tracker, TrackerSocket::opening(now));
    }

    fn connect(&mut self, now: Instant, tracker: SocketAddr, state: TrackerSocket) {
        let socket = self.https.connect(now, tracker);
        self.https.send(now, socket, UPGRADE, REQUEST_HEADER_BYTES);
        self.links.insert(tracker, Link { socket, heard: Instant::NEVER, state });
    }

    pub fn tick(&mut self, now: Instant) {
        self.links.retain(|_, link| {
            let is_idle = match self.is_server {
                true => now - link.heard > SOCKET_IDLE_TIMEOUT,
                false => link.state.poll_close(now),
            };
            if is_idle {
                self.https.close(link.socket);
            }
            !is_idle
        });
    }

    fn name(&self, socket: Socket) -> SocketAddr {
        match socket.peer {
            SocketAddr::V4(tab) if self.is_server => stand_in::of(tab),
            tracker => tracker,
        }
    }
}
