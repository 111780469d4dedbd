//! A real UDP socket behind an emulated link, of which the node knows nothing.
//!
//! The sender works out a packet's whole way to the other host's downlink, and sends it at once in
//! an envelope that says when it arrives. The receiver keeps it until then. So nothing stands in
//! the middle, and what a node has sent still arrives after it is killed or frozen.

use std::cell::Cell;
use std::cmp::Reverse;
use std::collections::{BinaryHeap, VecDeque};
use std::io;
use std::net::SocketAddr;
use std::ops::Range;
use std::time::Duration;

use swarmcast_node::{Socket, Udp};
use swarmcast_proto::connection::Transmit;
use swarmcast_proto::{Instant, TimeDelta, UDP_OVERHEAD};

use crate::emulation::envelope::{self, Route};
use crate::emulation::lab_clock::LabClock;
use crate::emulation::machines::READ_GAP;
use crate::emulation::message::{Reading, StartState};
use crate::network::{AccessLink, Flight, HostId, HostKind, Protocol, World};
use crate::prefetch;

/// The longest that the real socket goes unread, however slow the emulated network.
const LONGEST_GAP: TimeDelta = TimeDelta::millis(20);
/// Bounds one reading of the real socket, so that a flood cannot starve the node's timers.
const MOST_BATCHES: usize = 1024;

/// Envelopes end to end, and for each its next hop and where it lies.
type SendBuffer = (Vec<u8>, Vec<(SocketAddr, Range<usize>)>);

thread_local! {
    /// A thread's sockets share one, which so stays in its cache.
    static SEND_BUFFER: Cell<SendBuffer> = Cell::default();
}

/// A packet on its way. They sort by arrival.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
pub struct Envelope {
    arrives: Instant,
    pub from: SocketAddr,
    pub port: u16,
    pub protocol: Protocol,
    /// As in [`envelope::wrap`].
    pub bytes: Vec<u8>,
}

impl Envelope {
    fn unwrap(bytes: &[u8]) -> Option<Self> {
        let (Flight { arrives, from, port, protocol, .. }, bytes) = envelope::unwrap(bytes)?;
        Some(Self { arrives, from, port, protocol, bytes: bytes.into() })
    }
}

/// A packet to send.
pub struct Outgoing<'a> {
    pub protocol: Protocol,
    pub to: SocketAddr,
    /// The port that a server's kernel gave it. A viewer's is its NAT's to choose.
    pub from_port: Option<u16>,
    /// As in [`envelope::wrap`].
    pub bytes: &'a [u8],
}

fn ip_len(protocol: Protocol, bytes: &[u8]) -> usize {
    bytes.len() + if protocol == Protocol::Udp { UDP_OVERHEAD } else { 0 }
}

pub struct EmulatedSocket<'w> {
    pub link: AccessLink,
    pub clock: LabClock,
    world: &'w World,
    udp: Udp,
    route: Route,
    read_gap: TimeDelta,
    counts_waits: bool,
    is_server: bool,
    next_read: Instant,
    /// Packets that others may yet overtake.
    flying: BinaryHeap<Reverse<Envelope>>,
    /// Packets that have a place on the downlink, and the times at which they come off it.
    landing: VecDeque<(Instant, Envelope)>,
    /// TCP packets that have come, and that [`Socket::receive`] has no use for.
    pub segments: VecDeque<Vec<u8>>,
    pub reading: Reading,
}

impl<'w> EmulatedSocket<'w> {
    pub fn open(
        world: &'w World,
        clock: LabClock,
        route: Route,
        host: HostId,
        start_state: StartState,
    ) -> io::Result<Self> {
        let mut link = AccessLink::new(world, host);
        (0..=start_state.predecessors).for_each(|_| link.reopen(world));
        let counts_waits = match world.host(host).kind {
            HostKind::Viewer { group } => {
                link.throttle(world, clock.now(), start_state.throttle);
                world.scenario.groups[group].behaviour.is_counted()
            }
            HostKind::Origin | HostKind::Tracker | HostKind::Edge => false,
        };
        let longest_gap = if route.cluster.is_some() { READ_GAP } else { LONGEST_GAP };
        Ok(Self {
            link,
            world,
            clock,
            udp: Udp::bind(route.next_hop(host))?,
            route,
            read_gap: (world.least_delay() / 2).min(longest_gap),
            counts_waits,
            is_server: world.group_of(host).is_none(),
            next_read: clock.now(),
            flying: BinaryHeap::new(),
            landing: VecDeque::new(),
            segments: VecDeque::new(),
            reading: Reading::blank(host, clock.now()),
        })
    }

    pub fn host(&self) -> HostId {
        HostId(self.reading.host)
    }

    /// When, on the lab's clock, [`Socket::receive`] next has work to do.
    pub fn next_due(&self) -> Instant {
        self.landing.front().map_or(self.next_read, |(lands, _)| self.next_read.min(*lands))
    }

    /// Starts fetching the next packet from memory, where it has lain since it was read.
    pub fn prefetch(&self) {
        if let Some((_, Envelope { bytes, .. })) = self.landing.front() {
            prefetch::for_reading(bytes.as_ptr(), bytes.len());
        }
    }

    /// What has been measured since the last call.
    pub fn take_reading(&mut self) -> Reading {
        let blank = Reading::blank(self.host(), self.clock.now());
        std::mem::replace(&mut self.reading, blank)
    }

    /// Hands over the packets that have come down the link and through any NAT.
    pub fn receive_packets(&mut self, mut deliver: impl FnMut(Envelope)) -> io::Result<()> {
        let now = self.clock.now();
        if self.next_read <= now {
            self.read(now)?;
        }
        let landed = self.landing.iter().take_while(|(lands, _)| *lands <= now).count();
        for (lands, envelope) in self.landing.drain(..landed) {
            // A server's kernel knows which ports are open, and only viewers begin connections.
            let gets_in = match envelope.protocol {
                Protocol::Udp if !self.is_server => {
                    self.link.lets_in(lands, envelope.from, envelope.port, Protocol::Udp)
                }
                _ => !self.link.is_cut(),
            };
            if gets_in {
                self.reading.lateness.record(now - lands);
                deliver(envelope);
            }
        }
        Ok(())
    }

    /// Returns their size with all headers. What an origin sends is not in its readings.
    pub fn send_packets<'a>(&mut self, packets: impl Iterator<Item = Outgoing<'a>>) -> u32 {
        let now = self.clock.now();
        let (uploaded, mut burst) = (self.link.uploaded(), 0);
        let (mut wrapped, mut bounds) = SEND_BUFFER.take();
        for Outgoing { protocol, to, from_port, bytes } in packets {
            burst += ip_len(protocol, bytes) as u32;
            let sent = self.link.send_by(protocol, self.world, now, to, ip_len(protocol, bytes));
            if let Some(wait) = sent.waited.filter(|_| self.counts_waits) {
                self.reading.traffic.waited(wait);
            }
            if let Some(mut flight) = sent.flight {
                let start = wrapped.len();
                flight.from.set_port(from_port.unwrap_or(flight.from.port()));
                envelope::wrap(&flight, bytes, &mut wrapped);
                bounds.push((self.route.next_hop(flight.to), start..wrapped.len()));
            }
        }
        let envelopes = bounds.drain(..);
        self.udp.send(envelopes.map(|(to, at)| Transmit::new(to, &wrapped[at])));
        wrapped.clear();
        SEND_BUFFER.set((wrapped, bounds));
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

    /// No packet arrives sooner than the world's least delay after it was sent. So the real socket
    /// can be read in batches, and the order of arrival is settled that far ahead.
    fn read(&mut self, now: Instant) -> io::Result<()> {
        for _ in 0..MOST_BATCHES {
            self.udp
                .receive(|_, bytes| self.flying.extend(Envelope::unwrap(bytes).map(Reverse)))?;
            if !self.udp.may_have_more() {
                break;
            }
        }
        self.next_read = now + self.read_gap;
        while self.flying.peek().is_some_and(|Reverse(envelope)| envelope.arrives <= self.next_read)
        {
            let Reverse(envelope) = self.flying.pop().expect("it was just seen");
            let lands =
                self.link.download(envelope.arrives, ip_len(envelope.protocol, &envelope.bytes));
            self.landing.extend(lands.map(|lands| (lands, envelope)));
        }
        Ok(())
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
        })?;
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
        let route = || Route { port, cluster: None };
        let open =
            |host| EmulatedSocket::open(&world, clock, route(), HostId(host), start_state).unwrap();
        let (mut origin, mut viewer) = (open(0), open(1));
        let (to, private) = (world.server_address(HostId::ORIGIN), viewer.link.local());
        let sent = clock.now();
        viewer.send((0..15).map(|_| Transmit::new(to, &[7; 972])));
        drop(viewer);

        let mut arrivals = Vec::new();
        while origin.next_read < sent + TimeDelta::secs(1) || arrivals.len() < 10 {
            assert!(clock.now() < world.scenario.end(), "only {} came", arrivals.len());
            origin.wait(Duration::from_secs(1)).unwrap();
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
