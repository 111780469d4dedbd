//! The one way out for every datagram of a node that speaks WebRTC, whatever it is wrapped in.

use std::net::SocketAddr;
use std::ops::Range;

use swarmcast_proto::Instant;
use swarmcast_proto::connection::{Transmit, unconnected_payload};
use swarmcast_proto::wire::TrackerMessage;

use crate::egress::{Account, Class, UncappedBudget};
use crate::{Egress, Socket, StreamTag, clock};

/// A burst may be megabytes long, and this much of it stays in the processor's cache.
const FULL_BYTES: usize = 120 << 10;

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

    /// Queues a datagram, unless it would break the cap. Heartbeats always go, or whoever could run
    /// the node into debt could force a takeover. They fit the slack that is left below the cap.
    pub fn send(&mut self, now: Instant, to: SocketAddr, datagram: &[u8]) {
        let bytes = Transmit::new(to, datagram).ip_len();
        if !self.egress.take(now, bytes) {
            let untagged = &datagram[StreamTag::len_in(datagram)..];
            let message = unconnected_payload(untagged).and_then(TrackerMessage::parse);
            if !matches!(message, Some(TrackerMessage::Heartbeat(_))) {
                return;
            }
            self.egress.charge_essential(now, bytes);
        }
        self.queued.push((to, self.bytes.len()..self.bytes.len() + datagram.len()));
        self.bytes.extend_from_slice(datagram);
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

    pub fn is_full(&self) -> bool {
        self.bytes.len() >= FULL_BYTES
    }

    pub fn flush(&mut self, now: Instant, socket: &mut impl Socket) {
        self.uncapped.iter_mut().for_each(|it| it.note_sent(now, self.bytes.len()));
        let bytes = &self.bytes;
        let transmit = |(to, range)| Transmit::new(to, &bytes[range]);
        socket.send(self.queued.drain(..).map(transmit));
        self.bytes.clear();
    }
}

#[cfg(test)]
mod tests {
    use swarmcast_proto::connection::unconnected_datagram;
    use swarmcast_proto::wire::Heartbeat;
    use swarmcast_proto::{Rate, TimeDelta};

    use super::*;

    #[test]
    fn no_debt_stops_a_heartbeat_or_stops_the_stream_for_over_a_second() {
        let mut queue = SendQueue::new(Egress::new(Some(Rate::kbps(12_000))));
        let (now, to) = (clock::now(), ([64, 0, 1, 1], 1).into());
        queue.egress.charge(now, Account::anonymous(Class::Signalling), 20_000_000);
        let heartbeat = TrackerMessage::Heartbeat(Heartbeat {
            file: None,
            epoch: Default::default(),
            is_active: true,
            stamp: 1,
            echo: 1,
            mac: [0; 16],
            durable_frames: 0,
            has_input: true,
            is_unwatched: false,
            keyframe: None,
            feeds_no_swarm: false,
            is_deserted: false,
            awaits_input: true,
            sizes: None,
            places_on_edge: 0,
            others_on_edge: 0,
            clock: None,
        });
        queue.send(now, to, &[5; 1_200]);
        assert_eq!(queue.queued.len(), 0);
        queue.send(now, to, &unconnected_datagram(&heartbeat.write()));
        assert_eq!(queue.queued.len(), 1);
        queue.send(now + TimeDelta::millis(1_010), to, &[5; 1_200]);
        assert_eq!(queue.queued.len(), 2);
    }
}
