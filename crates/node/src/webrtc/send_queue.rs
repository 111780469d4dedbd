//! The one way out for every datagram of a node that speaks WebRTC, whatever it is wrapped in.

use std::net::SocketAddr;
use std::ops::Range;

use swarmcast_proto::Instant;
use swarmcast_proto::connection::Transmit;

use crate::egress::{Account, Class};
use crate::{Egress, Socket};

pub(super) struct SendQueue {
    pub egress: Egress,
    bytes: Vec<u8>,
    queued: Vec<(SocketAddr, Range<usize>)>,
}

impl SendQueue {
    pub fn new(egress: Egress) -> Self {
        Self { egress, bytes: Vec::new(), queued: Vec::new() }
    }

    /// Queues a datagram, unless it would break the cap.
    pub fn send(&mut self, now: Instant, to: SocketAddr, datagram: &[u8]) {
        if self.egress.take(now, Transmit::new(to, datagram).ip_len()) {
            self.queued.push((to, self.bytes.len()..self.bytes.len() + datagram.len()));
            self.bytes.extend_from_slice(datagram);
        }
    }

    /// Queues a packet that sets up or maintains a channel. Anyone can make us send those.
    pub fn send_control(&mut self, now: Instant, to: SocketAddr, datagram: &[u8]) {
        let account = Account::new(Class::Channel, to);
        if self.egress.admit(now, account, Transmit::new(to, datagram).ip_len()) {
            self.send(now, to, datagram);
        }
    }

    /// Whether to spend processor time on a packet from `from` that would need such a reply.
    pub fn would_send_control(&self, now: Instant, from: SocketAddr) -> bool {
        self.egress.would_admit(now, Account::new(Class::Channel, from))
    }

    pub fn flush(&mut self, socket: &mut impl Socket) {
        let bytes = &self.bytes;
        let transmit = |(to, range)| Transmit::new(to, &bytes[range]);
        socket.send(self.queued.drain(..).map(transmit));
        self.bytes.clear();
    }
}
