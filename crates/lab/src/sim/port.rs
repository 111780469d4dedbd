//! A host's way out: up its link, into the report's sums, and on to the receiver's shard.

use std::net::SocketAddr;

use swarmcast_proto::connection::{EgressLimiter, Outbox, Transmit, unconnected_payload};
use swarmcast_proto::webrtc::{Prepaid, is_tab};
use swarmcast_proto::{Carrier, Instant, PathEvent, Rate, TimeDelta};

use super::https::Https;
use super::machine::Machine;
use super::program::SentBytes;
use super::routing::Outgoing;
use super::tunnel::{Arrival, TrackerChoice, Tunnel, Wire};
use crate::metrics::Metrics;
use crate::network::{AccessLink, HostId, HostKind, Protocol, Sent, World};

/// The specification's limit on a node's datagram.
const LONGEST_DATAGRAM: usize = 1_252;

/// A real receiver ignores a longer datagram. A simulated one cannot, since it is shown only the
/// part that stands in for the payload.
#[inline]
fn assert_fits(transmit: &Transmit<'_>) {
    let len = transmit.datagram.len() + transmit.omitted;
    assert!(len <= LONGEST_DATAGRAM, "a node sent a datagram of {len} bytes");
}

/// Which of the report's sums a host's packets go into.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum SenderClass {
    /// The origin's are in the ledger.
    None,
    /// A separate tracker or a relay.
    Broadcaster,
    Edge,
    Attacker,
    /// An honest or freeloading viewer.
    Viewer,
}

pub struct Port<'a> {
    pub now: Instant,
    pub world: &'a World,
    pub link: &'a mut AccessLink,
    pub class: SenderClass,
    pub metrics: &'a mut Metrics,
    pub outgoing: &'a mut Outgoing,
    pub packets: &'a mut u64,
}

impl Port<'_> {
    #[inline]
    pub fn send(&mut self, transmit: &Transmit<'_>) -> Sent {
        assert_fits(transmit);
        self.send_by(Protocol::Udp, transmit)
    }

    #[inline]
    pub fn send_by(&mut self, protocol: Protocol, transmit: &Transmit<'_>) -> Sent {
        let sent =
            self.link.send_by(protocol, self.world, self.now, transmit.to, transmit.ip_len());
        *self.packets += 1;
        if self.class != SenderClass::None {
            let is_paid_for = matches!(self.class, SenderClass::Broadcaster | SenderClass::Edge);
            self.metrics.traffic.sent(self.now, transmit.ip_len() as u64, is_paid_for);
        }
        if self.class == SenderClass::Edge {
            self.metrics.traffic.edge_sent(self.now, transmit.ip_len() as u64);
        }
        if let (SenderClass::Viewer, Some(waited)) = (self.class, sent.waited)
            && !sent.flight.is_some_and(|flight| flight.is_on_lan())
        {
            self.metrics.traffic.waited(waited);
        }
        if let Some(host) = sent.towards {
            self.outgoing.bytes_towards[host.index()] += transmit.ip_len() as u32;
        }
        if let Some(flight) = &sent.flight {
            self.outgoing.post(flight, transmit);
        }
        sent
    }
}

/// What the real WebRTC driver puts between a node and its port.
pub struct WebRtc {
    tunnel: Tunnel,
    meter: Meter,
    prepaid: Prepaid,
}

/// Counts bytes as they really are, and holds a capped node to its cap in those too.
struct Meter {
    gate: Option<EgressLimiter>,
    /// A server that has one keeps its cap by that instead.
    machine: Option<Box<Machine>>,
    ip_bytes: usize,
    /// How long the latest packet that got into the uplink's queue waited there.
    waited: TimeDelta,
}

struct MeteredPort<'a>(&'a mut Meter, Port<'a>);

impl WebRtc {
    pub fn new(world: &World, id: HostId, link: &AccessLink, now: Instant) -> Self {
        let cap = world.origins().any(|it| it == id).then_some(world.scenario.origin.cap);
        let is_tracker = matches!(world.host(id).kind, HostKind::Tracker);
        let server = cap.or(is_tracker.then(|| world.host(id).upload));
        let machine = server.zip(world.scenario.origin.cores);
        let mut tunnel = Tunnel::new(world, id, link, now);
        // The machine divides the cap, so the tunnel's simpler budget must never be the one to refuse.
        machine.inspect(|(cap, _)| tunnel.set_stranger_budget(cap.scaled(1_000.0)));
        let machine = machine.map(|(cap, cores)| Machine::new(cap, cores, now).into());
        let gate = cap.or(world.relay_cap(id)).filter(|_| machine.is_none());
        let gate = gate.map(|cap| EgressLimiter::new(cap, now));
        let meter = Meter { gate, machine, ip_bytes: 0, waited: TimeDelta::ZERO };
        Self { tunnel, meter, prepaid: Prepaid::default() }
    }

    #[inline]
    pub fn machine(&mut self) -> Option<&mut Machine> {
        self.meter.machine.as_deref_mut()
    }

    /// Charges its machine for the messages to and from viewers, and on the server's `other` listeners.
    /// Says when that machine next has a packet to be read.
    #[inline]
    pub fn charge_messages(&mut self, now: Instant, other: [Option<&Https>; 2]) -> Instant {
        let Some(machine) = &mut self.meter.machine else { return Instant::NEVER };
        machine.follow(now, other.into_iter().flatten().chain([self.tunnel.https()]));
        machine.next_timer()
    }

    /// If a packet is for the node, says whom the node should take it to be from.
    pub fn receive(
        &mut self,
        from: SocketAddr,
        bytes: &[u8],
        port: Port<'_>,
    ) -> Option<SocketAddr> {
        let now = port.now;
        let from_tab =
            port.link.sender_at(port.world, from).is_some_and(|host| port.world.is_tab(host));
        self.tunnel.receive(now, (from, from_tab), bytes, &mut MeteredPort(&mut self.meter, port))
    }

    /// The way out for other packets that must keep to the node's cap.
    pub fn wire<'a>(&'a mut self, port: Port<'a>) -> impl Wire + 'a {
        MeteredPort(&mut self.meter, port)
    }

    /// See [`Tunnel::poll_datagram`].
    pub fn poll_datagram(&mut self, now: Instant) -> Option<Arrival> {
        self.tunnel.poll_datagram(now)
    }

    /// See [`Tunnel::preconnect`].
    pub fn preconnect(&mut self, now: Instant, tracker: SocketAddr) {
        self.tunnel.preconnect(now, tracker);
    }

    /// See [`Tunnel::connected`].
    pub fn connected(&mut self) -> impl Iterator<Item = SocketAddr> {
        self.tunnel.connected()
    }

    /// See [`Tunnel::follow`].
    pub fn follow(&mut self, now: Instant, choice: TrackerChoice, world: &World) {
        self.tunnel.follow(now, choice, world);
    }

    /// See [`Program::stranger_budget`](super::program::Program::stranger_budget).
    pub fn set_stranger_budget(&mut self, now: Instant, rate: Rate) {
        match &self.meter.machine {
            Some(machine) => machine.policy.set_stranger_budget(now, rate),
            None => self.tunnel.set_stranger_budget(rate),
        }
    }

    /// What ICE has found since the last call.
    pub fn path_events(&mut self) -> impl Iterator<Item = PathEvent> {
        self.tunnel.observer.drain()
    }

    /// The links that have opened since the last call, each with its carrier.
    pub fn opened_links(&mut self) -> impl Iterator<Item = (SocketAddr, Carrier)> {
        self.tunnel.opened.drain(..)
    }

    /// Empties the outbox. Says what has really been sent since the last call, and when to call next.
    pub fn send(
        &mut self,
        outbox: &mut Outbox,
        cause: Option<SocketAddr>,
        port: Port<'_>,
    ) -> (SentBytes, Instant) {
        let (now, wire) = (port.now, &mut MeteredPort(&mut self.meter, port));
        let mut counted = 0;
        for transmit in outbox.iter() {
            assert_fits(&transmit);
            match unconnected_payload(transmit.datagram).is_some() && is_tab(transmit.to) {
                true => self.prepaid.add(transmit.ip_len()),
                false => counted += transmit.ip_len(),
            }
            self.tunnel.send(now, transmit, cause, wire);
        }
        outbox.clear();
        let due = self.tunnel.settle(now, wire);
        let ip_bytes = std::mem::take(&mut self.meter.ip_bytes);
        let uncounted = self.prepaid.deduct_from(ip_bytes.saturating_sub(counted) as u64);
        let overhead = self.tunnel.take_declared().map_or(uncounted, |it| it as u64);
        (SentBytes { ip_bytes: ip_bytes as u32, overhead }, due)
    }
}

impl MeteredPort<'_> {
    /// `None` if the cap has no room for it.
    fn send_by(&mut self, protocol: Protocol, transmit: &Transmit<'_>) -> Option<Sent> {
        let Self(meter, port) = self;
        if meter.gate.as_mut().is_some_and(|gate| !gate.take(port.now, transmit.ip_len()))
            || meter.machine.as_mut().is_some_and(|it| !it.may_send(port.now, transmit))
        {
            return None;
        }
        meter.ip_bytes += transmit.ip_len();
        let sent = port.send_by(protocol, transmit);
        meter.waited = sent.waited.unwrap_or(meter.waited);
        Some(sent)
    }
}

impl Wire for MeteredPort<'_> {
    fn send(&mut self, to: SocketAddr, datagram: &[u8], extra: usize) -> Option<Instant> {
        let sent = self.send_by(Protocol::Udp, &Transmit { to, datagram, omitted: extra })?;
        let arrives = sent.flight?.arrives;
        Some(arrives + (arrives - self.1.now - sent.waited?))
    }

    fn count_split(&mut self) {
        self.1.metrics.traffic.split_datagrams += 1;
    }

    fn queuing_delay(&self) -> TimeDelta {
        self.0.waited
    }

    fn send_segment(&mut self, to: SocketAddr, datagram: &[u8], extra: usize) -> bool {
        // As in the real driver, strangers leave part of the burst to the stream.
        self.0.gate.as_mut().is_none_or(|gate| gate.has_slack(self.1.now))
            && self.send_by(Protocol::Tcp, &Transmit { to, datagram, omitted: extra }).is_some()
    }
}
