//! Datagrams between tabs and trackers, over HTTPS.

use std::collections::BTreeMap;
use std::net::SocketAddr;

use swarmcast_proto::{Instant, TimeDelta};

use super::stand_in;
use crate::sim::https::{Event, Https, REQUEST_HEADER_BYTES, RESPONSE_HEADER_BYTES, Socket};

/// A long poll's wait, and then the gateway's wait for another request.
const IDLE_TIMEOUT: TimeDelta = TimeDelta::millis(1_800);
/// A gateway that is this far behind its budget answers no SYN.
const MAX_BACKLOG: TimeDelta = TimeDelta::millis(100);

/// A tab's connections to trackers, or a tracker's from tabs.
pub struct TrackerLinks {
    pub https: Https,
    is_server: bool,
    /// By the address that the node knows, with when each last carried a request.
    open: BTreeMap<SocketAddr, (Socket, Instant)>,
}

impl TrackerLinks {
    pub fn new(is_server: bool) -> Self {
        Self { https: Https::default(), is_server, open: BTreeMap::new() }
    }

    pub fn receive(&mut self, now: Instant, from: SocketAddr, packet: &[u8]) {
        let listens = self.is_server && self.https.backlog(now) < MAX_BACKLOG;
        self.https.receive(now, from, packet, listens);
    }

    /// The next datagram that has arrived, and whom it is from.
    pub fn poll(&mut self, now: Instant) -> Option<(SocketAddr, Vec<u8>)> {
        loop {
            match self.https.poll()? {
                Event::Message(socket, datagram) => {
                    self.open.insert(self.name(socket), (socket, now));
                    return Some((self.name(socket), datagram));
                }
                Event::Closed(socket) => {
                    if self.open.get(&self.name(socket)).is_some_and(|it| it.0 == socket) {
                        self.open.remove(&self.name(socket));
                    }
                }
            }
        }
    }

    pub fn send(&mut self, now: Instant, to: SocketAddr, datagram: &[u8]) {
        if !self.is_server && !self.open.contains_key(&to) {
            self.open.insert(to, (self.https.connect(now, to), now));
        }
        let headers = if self.is_server { RESPONSE_HEADER_BYTES } else { REQUEST_HEADER_BYTES };
        if let Some(&(socket, _)) = self.open.get(&to) {
            self.https.send(now, socket, datagram, headers);
        }
    }

    pub fn tick(&mut self, now: Instant) {
        self.open.retain(|_, &mut (socket, used)| {
            let is_idle = self.is_server && now - used > IDLE_TIMEOUT;
            if is_idle {
                self.https.close(socket);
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
