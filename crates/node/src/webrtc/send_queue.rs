//! The one way out for every datagram of a node that speaks WebRTC, whatever it is wrapped in.

use std::net::SocketAddr;
use std::ops::Range;

use swarmcast_proto::Instant;
use swarmcast_proto::connection::Transmit;

use crate::egress::{Account, Class, UncappedBudget};
use crate::{Egress, Socket, clock};

pub(super) struct SendQueue {
    pub egress: Egress,
    /// If `egress` has no cap.
    uncapped: Option<UncappedBudget>,
    bytes: Vec<u8>,
    queued: Vec<(SocketAddr, Range<usize>)>,
}

impl SendQueue {
    pub fn new(egress: Egress) -> Self {
        let uncapped = egress.cap().is_none().then(|| UncappedBudget::new(clock::now()));
        Self { egress, uncapped, bytes: Vec::new(), queued: Vec::new() }
    }

    /// Queues a datagram, unless it would break the cap.
    pub fn send(&mut self, now: Instant, to: SocketAddr, datagram: &[u8]) {
        if self.egress.take(now, Transmit::new(to, datagram).ip_len()) {
            self.queued.push((to, self.bytes.len()..self.bytes.len() + datagram.len()));
            self.bytes.extend_from_slice(datagram);
        }
    }

    /// Whether a stranger may have `bytes` sent now. If so, they come off the strangers' budget.
    pub fn admit(&mut self, now: Instant, account: Account, bytes: usize) -> bool {
        match &mut self.uncapped {
            Some(budget) => budget.admit(now, account, bytes),
            None => self.egress.admit(now, account, bytes),
        }
    }

    /// Queues a packet that sets up or maintains a channel. Anyone can make us send those.
    pub fn send_control(&mut self, now: Instant, to: SocketAddr, datagram: &[u8]) {
        if self.admit(now, Account::new(Class::Channel, to), Transmit::new(to, datagram).ip_len()) {
            self.send(now, to, datagram);
        }
    }

    /// The same, for one that its channel's [`Upkeep`](crate::egress::Upkeep) has covered.
    pub fn send_upkeep(&mut self, now: Instant, to: SocketAddr, datagram: &[u8]) {
        let account = Account::new(Class::Channel, to);
        if self.egress.admit(now, account, Transmit::new(to, datagram).ip_len()) {
            self.send(now, to, datagram);
        }
    }

    /// Whether to spend processor time on a packet from `from` that would need such a reply.
    pub fn would_send_control(&self, now: Instant, from: SocketAddr) -> bool {
        self.egress.would_admit(now, Account::new(Class::Channel, from))
    }

    pub fn flush(&mut self, now: Instant, socket: &mut impl Socket) {
        self.uncapped.iter_mut().for_each(|it| it.note_sent(now, self.bytes.len()));
        let bytes = &self.bytes;
        let transmit = |(to, range)| Transmit::new(to, &bytes[range]);
        socket.send(self.queued.drain(..).map(transmit));
        self.bytes.clear();
    }
}
