//! A host's share of a real UDP socket, behind an emulated link, of which the node knows nothing.
//!
//! The sender works out a packet's whole way to the other host's downlink, and sends it at once in
//! an envelope that says when it arrives. The receiver keeps it until then. So nothing stands in
//! the middle, and what a node has sent still arrives after it is killed or frozen.

use std::cell::RefCell;
use std::cmp::Reverse;
use std::collections::{BinaryHeap, VecDeque};
use std::io;
use std::net::SocketAddr;
use std::time::Duration;

use swarmcast_node::{ArrivalClock, COALESCING_INTERVAL, Socket};
use swarmcast_proto::connection::Transmit;
use swarmcast_proto::{Instant, TimeDelta, UDP_OVERHEAD};

use super::port::Port;
use crate::emulation::lab_clock::LabClock;
use crate::emulation::message::{Reading, StartState};
use crate::network::{AccessLink, Flight, HostId, HostKind, Protocol, World};
use crate::prefetch;

/// A host that is frozen or flooded loses packets beyond these, as its kernel would.
const MOST_WAITING: usize = 30_000;

/// A packet on its way. They sort by arrival.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
pub struct Envelope {
    arrives: Instant,
    pub from: SocketAddr,
    pub port: u16,
    pub protocol: Protocol,
    /// For UDP its payload, and for TCP all of it.
    pub bytes: Vec<u8>,
}

/// A packet to send.
pub struct Outgoing<'a> {
    pub protocol: Protocol,
    pub to: SocketAddr,
    /// The port that a server's kernel gave it. A viewer's is its NAT's to choose.
    pub from_port: Option<u16>,
    /// For UDP its payload, and for TCP all of it.
    pub bytes: &'a [u8],
}

fn ip_len(protocol: Protocol, bytes: &[u8]) -> usize {
    bytes.len() + if protocol == Protocol::Udp { UDP_OVERHEAD } else { 0 }
}

pub struct EmulatedSocket<'w> {
    pub link: AccessLink,
    pub clock: LabClock,
    world: &'w World,
    port: &'w RefCell<Port>,
    /// Tells a viewer's driver when each packet came, as its kernel would.
    pub arrivals: ArrivalClock,
    counts_waits: bool,
    /// It is a server or a browser, behind a gateway.
    has_kernel: bool,
    /// Packets that others may yet overtake.
    flying: BinaryHeap<Reverse<Envelope>>,
    /// Packets that have a place on the downlink, and the times at which they come off it.
    landing: VecDeque<(Instant, Envelope)>,
    /// TCP packets that have come, and that [`Socket::receive`] has no use for.
    pub segments: VecDeque<Vec<u8>>,
    pub reading: Reading,
    pub has_heard_server: bool,
    pub has_heard_viewer: bool,
}

impl<'w> EmulatedSocket<'w> {
    pub fn open(
        world: &'w World,
        clock: LabClock,
        port: &'w RefCell<Port>,
        host: HostId,
        start_state: StartState,
    ) -> Self {
        let mut link = AccessLink::new(world, host);
        (0..=start_state.predecessors).for_each(|_| link.reopen(world));
        let counts_waits = match world.host(host).kind {
            HostKind::Viewer { group } => {
                link.throttle(world, clock.now(), start_state.throttle);
                world.scenario.groups[group].behaviour.is_counted()
            }
            HostKind::Origin | HostKind::Tracker | HostKind::Edge => false,
        };
        Self {
            link,
            world,
            clock,
            port,
            arrivals: ArrivalClock::default(),
            counts_waits,
            has_kernel: world.group_of(host).is_none() || world.is_tab(host),
            flying: BinaryHeap::new(),
            landing: VecDeque::new(),
            segments: VecDeque::new(),
            reading: Reading::blank(host, clock.now()),
            has_heard_server: false,
            has_heard_viewer: false,
        }
    }

    pub fn host(&self) -> HostId {
        HostId(self.reading.host)
    }

    /// When, on the lab's clock, [`Socket::receive`] next has work to do.
    pub fn next_due(&self) -> Instant {
        let arrives = self.flying.peek().map_or(Instant::NEVER, |Reverse(next)| next.arrives);
        self.landing.front().map_or(arrives, |(lands, _)| arrives.min(*lands))
    }

    /// Takes a packet that is on its way to this host.
    pub fn expect(&mut self, Flight { arrives, from, port, protocol, .. }: Flight, packet: &[u8]) {
        if self.flying.len() < MOST_WAITING {
            let bytes = packet.into();
            self.flying.push(Reverse(Envelope { arrives, from, port, protocol, bytes }));
        }
    }

    /// Starts fetching the next packet from memory, where it has lain since it was read.
    pub fn prefetch(&self) {
        if let Some(Reverse(Envelope { bytes, .. })) = self.flying.peek() {
            prefetch::for_reading(bytes.as_ptr(), bytes.len());
        }
    }

    /// What has been measured since the last call.
    pub fn take_reading(&mut self) -> Reading {
        let blank = Reading::blank(self.host(), self.clock.now());
        std::mem::replace(&mut self.reading, blank)
    }

    /// Hands over the packets that have come down the link and through any NAT.
    pub fn receive_packets(&mut self, mut deliver: impl FnMut(Envelope)) {
        let now = self.clock.now();
        self.download(now);
        // An app wakes no more often than this, however idle its machine.
        let allowed = if self.has_kernel { TimeDelta::ZERO } else { COALESCING_INTERVAL };
        let landed = self.landing.iter().take_while(|(lands, _)| *lands <= now).count();
        for (lands, envelope) in self.landing.drain(..landed) {
            // A kernel knows which ports are open, and only viewers begin connections.
            let gets_in = match envelope.protocol {
                Protocol::Udp if !self.has_kernel => {
                    self.link.lets_in(lands, envelope.from, envelope.port, Protocol::Udp)
                }
                _ => !self.link.is_cut(),
            };
            if gets_in {
                self.reading.lateness.record((now - lands - allowed).max(TimeDelta::ZERO));
                self.arrivals.set(self.clock.on_machine(lands));
                if !self.has_heard_viewer {
                    let sender = self.world.host_at(envelope.from);
                    self.has_heard_viewer = sender.and_then(|it| self.world.group_of(it)).is_some();
                    self.has_heard_server |= !self.has_heard_viewer;
                }
                deliver(envelope);
            }
        }
    }

    /// Returns their size with all headers. What an origin sends is not in its readings.
    pub fn send_packets<'a>(&mut self, packets: impl Iterator<Item = Outgoing<'a>>) -> u32 {
        let now = self.clock.now();
        let (uploaded, mut burst) = (self.link.uploaded(), 0);
        for Outgoing { protocol, to, from_port, bytes } in packets {
            burst += ip_len(protocol, bytes) as u32;
            let sent = self.link.send_by(protocol, self.world, now, to, ip_len(protocol, bytes));
            if let Some(wait) = sent.waited.filter(|_| self.counts_waits) {
                self.reading.traffic.waited(wait);
            }
            if let Some(mut flight) = sent.flight {
                flight.from.set_port(from_port.unwrap_or(flight.from.port()));
                self.port.borrow_mut().post(&flight, bytes);
            }
        }
        self.reading.uploaded += self.link.uploaded() - uploaded;
        let (host, now) = (self.host(), now.max(Instant::ZERO));
        if self.world.host(host).kind != HostKind::Origin {
            self.reading.traffic.sent(now, burst.into(), self.world.is_broadcasters(host));
        }
        if self.world.host(host).kind == HostKind::Edge {
            self.reading.traffic.edge_sent(now, burst.into());
        }
        burst
    }

    /// Puts the packets that have arrived by `now` on the downlink, in order.
    fn download(&mut self, now: Instant) {
        while self.flying.peek().is_some_and(|Reverse(envelope)| envelope.arrives <= now) {
            let Reverse(envelope) = self.flying.pop().expect("it was just seen");
            let lands =
                self.link.download(envelope.arrives, ip_len(envelope.protocol, &envelope.bytes));
            self.landing.extend(lands.map(|lands| (lands, envelope)));
        }
    }
}

impl Socket for EmulatedSocket<'_> {
    fn wait(&mut self, timeout: Duration) -> io::Result<()> {
        std::thread::sleep(timeout.min(self.clock.until(self.next_due())));
        Ok(())
    }

    fn receive(&mut self, mut deliver: impl FnMut(SocketAddr, &mut [u8])) -> io::Result<()> {
        let mut segments = std::mem::take(&mut self.segments);
        self.receive_packets(|mut envelope| match envelope.protocol {
            Protocol::Udp => deliver(envelope.from, &mut envelope.bytes),
            Protocol::Tcp => segments.push_back(envelope.bytes),
        });
        self.segments = segments;
        Ok(())
    }

    fn send<'a>(&mut self, datagrams: impl Iterator<Item = Transmit<'a>>) {
        self.send_packets(datagrams.map(|Transmit { to, datagram, .. }| Outgoing {
            protocol: Protocol::Udp,
            to,
            from_port: None,
            bytes: datagram,
        }));
    }
}

#[cfg(test)]
mod tests {
    use std::net::{Ipv4Addr, UdpSocket};

    use swarmcast_node::clock;

    use super::*;
    use crate::emulation::envelope::{Directory, Route};
    use crate::emulation::packs::Packs;
    use crate::network::Placement;

    const SCENARIO: &str = r#"
        seed = 1
        duration_s = 60
        stream.bitrate_kbps = 100
        origin = { cap_kbps = 1000, region = "here" }
        network = { loss = 0, regions = ["here"], rtt_ms = [[100]] }
        [[viewers]]
        name = "one"
        count = 1
        join_s = [0, 0]
        upload_kbps = [800, 800]
        buffer_ms = [100, 100]
        nat = "cone"
    "#;

    #[test]
    fn a_burst_comes_translated_thinned_and_no_sooner_than_the_link_allows_though_its_sender_died()
    {
        let world = World::new(&SCENARIO.parse().unwrap());
        let reservation = UdpSocket::bind((Ipv4Addr::LOCALHOST, 0)).unwrap();
        let port = reservation.local_addr().unwrap().port();
        let clock = LabClock::starting_at(clock::now());
        let start_state = StartState { predecessors: 0, throttle: 1.0 };
        let packs = Packs::new(&world, Placement::new(&world, 1), 1.try_into().unwrap(), false);
        let route = || Route { directory: Directory { port, packs }, cluster: None };
        let ports = [0, 1].map(|host| RefCell::new(Port::open(route(), HostId(host)).unwrap()));
        let [mut origin, mut viewer] = [0, 1].map(|host| {
            EmulatedSocket::open(&world, clock, &ports[host], HostId(host as u32), start_state)
        });
        let (to, private) = (world.server_address(HostId::ORIGIN), viewer.link.local());
        let sent = clock.now();
        viewer.send((0..15).map(|_| Transmit::new(to, &[7; 972])));
        drop(viewer);
        ports[1].borrow_mut().exchange(|_, _| {}).unwrap();

        let mut arrivals = Vec::new();
        while clock.now() < sent + TimeDelta::secs(1) || arrivals.len() < 10 {
            assert!(clock.now() < world.scenario.end(), "only {} came", arrivals.len());
            ports[0].borrow_mut().exchange(|flight, bytes| origin.expect(flight, bytes)).unwrap();
            origin.wait(Duration::from_millis(20)).unwrap();
            let notification = |from: SocketAddr, datagram: &mut [u8]| {
                assert!(datagram == [7; 972] && from != private && !from.ip().is_loopback());
                arrivals.push(clock.now() - sent);
            };
            origin.receive(notification).unwrap();
        }
        assert_eq!(arrivals.len(), 10, "the uplink's buffer holds ten");
        for (took, place) in arrivals.into_iter().zip(1..) {
            assert!(took >= TimeDelta::millis(50 + 10 * place), "packet {place} took {took:?}");
        }
    }
}
