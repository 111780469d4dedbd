//! What stands between a host's socket and the internet: a NAT for IPv4, and a stateful firewall
//! for IPv6. The terms are RFC 4787's.

use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr, SocketAddrV4};

use rustc_hash::FxHashMap;
use swarmcast_proto::{Instant, TimeDelta};

use super::addresses::PortSet;
use super::{HostId, HostKind, Rng, RngStream, SERVER_PORT, World};
use crate::scenario::Nat;

const IDLE_TIMEOUT: TimeDelta = TimeDelta::secs(30);

/// What carries a packet over IP.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Protocol {
    /// Links, data channels, STUN, and a native viewer's dealings with trackers.
    Udp,
    /// A tab's HTTP.
    Tcp,
}

/// One socket's addresses, and the state that middleboxes keep for it.
#[derive(Clone, Debug)]
pub struct Translator {
    /// The socket's address, as its own host sees it. IPv6 uses the same port.
    local: SocketAddrV4,
    public: Ipv4Addr,
    /// Its share of the public address's ports.
    pub ports: PortSet,
    ipv6: Option<Ipv6Addr>,
    nat: Nat,
    /// `None` if every packet to the socket's port gets in.
    flows: Option<Box<FlowTable>>,
}

#[derive(Clone, Debug)]
struct FlowTable {
    /// By the remote address and port.
    flows: FxHashMap<(SocketAddr, Protocol), Mapping>,
    /// The endpoint-independent mapping. TCP always uses it, since a server knows a tab by the
    /// secret in its requests and not by their port.
    shared: Mapping,
    sweep_at: Instant,
    ports: PortSet,
    rng: Rng,
}

#[derive(Clone, Copy, Debug)]
struct Mapping {
    port: u16,
    used: Instant,
}

impl Mapping {
    const UNUSED: Self = Self { port: 0, used: Instant::LONG_AGO };

    fn is_live(&self, now: Instant) -> bool {
        now - self.used <= IDLE_TIMEOUT
    }

    /// Whether a packet for `port` matches it. One that does keeps it alive.
    fn admits(&mut self, now: Instant, port: u16) -> bool {
        let matches = self.port == port && self.is_live(now);
        self.used = if matches { now } else { self.used };
        matches
    }
}

impl Translator {
    /// For a socket that has just been opened on `id`, with ports drawn by `rng`.
    pub fn new(world: &World, id: HostId, rng: &mut Rng) -> Self {
        let (host, (public, ports)) = (world.host(id), world.addresses.ipv4(id));
        let is_viewer = matches!(host.kind, HostKind::Viewer { .. });
        let port = if is_viewer { ports.draw(rng) } else { SERVER_PORT };
        let local = match (world.lan_address(id), host.nat) {
            (Some(private), _) => private,
            (None, Nat::None) => public,
            _ => Ipv4Addr::new(192, 168, 1, 2 + rng.below(250) as u8),
        };
        let is_filtered = host.nat != Nat::None || (is_viewer && host.has_ipv6);
        let flows = is_filtered.then(|| FlowTable {
            flows: FxHashMap::default(),
            shared: Mapping::UNUSED,
            sweep_at: Instant::ZERO,
            ports,
            rng: Rng::new(u64::from_le_bytes(rng.bytes()), RngStream::Ports, 0),
        });
        let (local, ipv6) = (SocketAddrV4::new(local, port), world.ipv6_of(id));
        Self { local, public, ports, ipv6, nat: host.nat, flows: flows.map(Box::new) }
    }

    /// The socket's IPv4 address, as its own host sees it.
    pub fn local(&self) -> SocketAddr {
        self.local.into()
    }

    /// The socket's IPv6 address, if its host has one.
    pub fn local_ipv6(&self) -> Option<SocketAddr> {
        self.ipv6.map(|ip| (ip, self.local.port()).into())
    }

    /// Whether the host has a route for a packet to `to`.
    #[inline]
    pub fn can_send(&self, to: SocketAddr) -> bool {
        to.is_ipv4() || self.ipv6.is_some()
    }

    /// The source address of a packet once it is on the internet, if it gets that far.
    #[inline]
    pub fn outbound(
        &mut self,
        now: Instant,
        to: SocketAddr,
        protocol: Protocol,
    ) -> Option<SocketAddr> {
        let needs_hairpin = to.ip() == self.public && self.ports.is_shared();
        if needs_hairpin || (self.nat == Nat::NoUdp && protocol == Protocol::Udp) {
            return None;
        }
        let flow = self.flow(to, protocol);
        let (own_port, is_shared) = (self.local.port(), self.uses_shared_mapping(to, protocol));
        let port = match self.flows.as_deref_mut() {
            Some(table) if to.is_ipv6() => table.open(now, flow, own_port),
            Some(table) if self.nat != Nat::None => table.map(now, flow, is_shared),
            _ => own_port,
        };
        if to.is_ipv6() { self.local_ipv6() } else { Some((self.public, port).into()) }
    }

    /// Whether a packet from `from`, addressed to `port`, reaches the socket.
    #[inline]
    pub fn inbound(
        &mut self,
        now: Instant,
        from: SocketAddr,
        port: u16,
        protocol: Protocol,
    ) -> bool {
        let is_shared = self.uses_shared_mapping(from, protocol);
        let flow = self.flow(from, protocol);
        let is_filtered = from.is_ipv6() || self.nat != Nat::None;
        let Some(table) = self.flows.as_deref_mut().filter(|_| is_filtered) else {
            return port == self.local.port() && self.can_send(from);
        };
        if is_shared && self.nat == Nat::FullCone {
            return table.shared.admits(now, port);
        }
        let is_admitted = table.flows.get_mut(&flow).is_some_and(|flow| flow.admits(now, port));
        if is_admitted && is_shared {
            table.shared = Mapping { port, used: now };
        }
        is_admitted
    }

    /// A cone treats both protocols alike, so one flow stands for both.
    #[inline]
    fn flow(&self, remote: SocketAddr, protocol: Protocol) -> (SocketAddr, Protocol) {
        (remote, if self.nat == Nat::Cone { Protocol::Udp } else { protocol })
    }

    #[inline]
    fn uses_shared_mapping(&self, remote: SocketAddr, protocol: Protocol) -> bool {
        remote.is_ipv4() && (self.nat != Nat::Symmetric || protocol == Protocol::Tcp)
    }
}

impl FlowTable {
    /// Translates an outgoing packet, and returns its public port.
    fn map(&mut self, now: Instant, flow: (SocketAddr, Protocol), is_shared: bool) -> u16 {
        let known = if is_shared { Some(&self.shared) } else { self.flows.get(&flow) };
        let port = match known.filter(|mapping| mapping.is_live(now)) {
            Some(mapping) => mapping.port,
            None => self.ports.draw(&mut self.rng),
        };
        if is_shared {
            self.shared = Mapping { port, used: now };
        }
        self.open(now, flow, port)
    }

    /// Lets replies in to `port`, and returns it.
    fn open(&mut self, now: Instant, flow: (SocketAddr, Protocol), port: u16) -> u16 {
        if now >= self.sweep_at {
            self.flows.retain(|_, mapping| mapping.is_live(now));
            self.sweep_at = now + IDLE_TIMEOUT;
        }
        self.flows.insert(flow, Mapping { port, used: now });
        port
    }
}

#[cfg(test)]
mod tests {
    use std::net::IpAddr;

    use super::Protocol::{Tcp, Udp};
    use super::*;

    const ANN: SocketAddr = SocketAddr::new(IpAddr::V4(Ipv4Addr::new(64, 0, 0, 1)), 5000);
    const ANN_AGAIN: SocketAddr = SocketAddr::new(ANN.ip(), 5001);
    const BOB: SocketAddr = SocketAddr::new(IpAddr::V6(Ipv6Addr::from_bits(0x2a << 120)), 5000);

    /// The first of two viewers with these keys.
    fn viewer(keys: &str) -> Translator {
        let text = format!(
            "duration_s = 9\nstream.bitrate_kbps = 100\norigin = {{ cap_kbps = 900, region = 'a' }}\n\
             network = {{ loss = 0, regions = ['a'], rtt_ms = [[20]] }}\n\
             viewers = [{{ name = 'b', count = 2, join_s = [0, 0], upload_kbps = [9, 9], {keys} }}]"
        );
        let world = World::new(&text.parse().unwrap());
        Translator::new(&world, HostId(1), &mut Rng::new(1, RngStream::Ports, 0))
    }

    fn at_s(secs: i64) -> Instant {
        Instant::ZERO + TimeDelta::secs(secs)
    }

    fn port_towards(nat: &mut Translator, secs: i64, to: SocketAddr) -> u16 {
        nat.outbound(at_s(secs), to, Udp).unwrap().port()
    }

    #[test]
    fn a_cone_keeps_one_port_and_admits_only_those_it_has_sent_to() {
        let mut nat = viewer("nat = 'cone'");
        let port = port_towards(&mut nat, 0, ANN);
        assert!(nat.inbound(at_s(1), ANN, port, Udp));
        assert!(!nat.inbound(at_s(1), ANN_AGAIN, port, Udp));
        assert_eq!(port_towards(&mut nat, 2, ANN_AGAIN), port);
        assert!(nat.inbound(at_s(3), ANN_AGAIN, port, Udp));
    }

    #[test]
    fn a_full_cone_admits_anyone_to_its_mapping() {
        let mut nat = viewer("nat = 'full_cone'");
        let port = port_towards(&mut nat, 0, ANN);
        assert!(nat.inbound(at_s(1), ANN_AGAIN, port, Udp));
        assert!(!nat.inbound(at_s(1), ANN_AGAIN, port + 1, Udp));
    }

    #[test]
    fn a_symmetric_nat_cannot_be_reached_on_the_port_that_another_saw() {
        let mut nat = viewer("nat = 'symmetric'");
        let (first, second) =
            (port_towards(&mut nat, 0, ANN), port_towards(&mut nat, 0, ANN_AGAIN));
        assert!(!nat.inbound(at_s(1), ANN_AGAIN, first, Udp));
        assert!(nat.inbound(at_s(1), ANN_AGAIN, second, Udp));
    }

    #[test]
    fn a_mapping_lasts_while_used_and_expires_after_thirty_idle_seconds() {
        for kind in ["cone", "full_cone", "symmetric"] {
            let mut nat = viewer(&format!("nat = '{kind}'"));
            let port = port_towards(&mut nat, 0, ANN);
            assert!(nat.inbound(at_s(29), ANN, port, Udp) && nat.inbound(at_s(58), ANN, port, Udp));
            assert!(!nat.inbound(at_s(89), ANN, port, Udp));
            assert_ne!(port_towards(&mut nat, 89, ANN), port);
        }
    }

    #[test]
    fn a_network_that_blocks_udp_passes_only_tcp() {
        let mut nat = viewer("nat = 'no_udp', ipv6 = 1");
        assert_eq!([ANN, BOB].map(|to| nat.outbound(at_s(0), to, Udp)), [None; 2]);
        let port = nat.outbound(at_s(0), ANN, Tcp).unwrap().port();
        assert!(nat.inbound(at_s(1), ANN, port, Tcp) && !nat.inbound(at_s(1), ANN, port, Udp));
    }

    #[test]
    fn ipv6_is_firewalled_and_not_translated_whatever_the_nat() {
        for kind in ["none", "full_cone", "symmetric"] {
            let mut nat = viewer(&format!("nat = '{kind}', ipv6 = 1"));
            let own = nat.local_ipv6().unwrap();
            port_towards(&mut nat, 0, ANN);
            assert!(!nat.inbound(at_s(0), BOB, own.port(), Udp));
            assert_eq!(nat.outbound(at_s(1), BOB, Udp), Some(own));
            assert!(nat.inbound(at_s(30), BOB, own.port(), Udp));
            assert!(!nat.inbound(at_s(61), BOB, own.port(), Udp));
        }
        assert!(!viewer("nat = 'none'").can_send(BOB));
    }

    #[test]
    fn viewers_cannot_reach_each_other_by_the_address_that_they_share() {
        let mut nat = viewer("nat = 'full_cone', per_address = 2");
        let public = nat.outbound(at_s(0), ANN, Udp).unwrap();
        assert_eq!(nat.outbound(at_s(0), (public.ip(), public.port() + 1).into(), Udp), None);
    }
}
