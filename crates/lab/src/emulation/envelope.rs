//! How an emulated packet travels in a real one.

use std::net::{IpAddr, Ipv4Addr, SocketAddr};

use swarmcast_proto::Instant;

use super::machines::ClusterConfig;
use crate::network::{Flight, HostId, Protocol};

/// Host `n` really listens at the `n`-th address from this one, on its own machine.
const FIRST_ADDRESS: Ipv4Addr = Ipv4Addr::new(127, 64, 0, 1);

/// A host's real address, which is always a loopback one.
pub fn real_address(host: HostId, port: u16) -> Option<SocketAddr> {
    let ip = Ipv4Addr::from_bits(FIRST_ADDRESS.to_bits().checked_add(host.0)?);
    ip.is_loopback().then(|| (ip, port).into())
}

/// Where a process sends its envelopes.
pub struct Route {
    /// The real port on which this machine's hosts listen.
    pub port: u16,
    pub cluster: Option<ClusterConfig>,
}

impl Route {
    /// The host's own socket if it is on this machine, and otherwise the tunnel.
    pub fn next_hop(&self, host: HostId) -> SocketAddr {
        match &self.cluster {
            Some(ClusterConfig { header, placement, inlet })
                if placement.machine_of(host) != header.machine =>
            {
                *inlet
            }
            _ => real_address(host, self.port)
                .expect("a run has fewer hosts than loopback has addresses"),
        }
    }
}

/// The longest IP packet whose envelope fits a tunnel's datagram.
pub const MTU: usize = 1_400;

/// Makes an envelope: a header that says where and when a packet arrives, and then the packet. For
/// UDP that is its payload, and for TCP all of it, with its IP header.
pub fn wrap(flight: &Flight, datagram: &[u8], out: &mut Vec<u8>) {
    let IpAddr::V4(from) = flight.from.ip() else { unreachable!("a run refuses IPv6") };
    out.extend(flight.to.0.to_be_bytes());
    out.extend(flight.arrives.as_micros().to_be_bytes());
    out.extend(from.octets());
    out.extend(flight.from.port().to_be_bytes());
    out.extend(flight.port.to_be_bytes());
    out.push(u8::from(flight.protocol == Protocol::Tcp));
    out.extend(datagram);
}

/// Undoes [`wrap`].
pub fn unwrap(envelope: &[u8]) -> Option<(Flight, &[u8])> {
    let (to, bytes) = envelope.split_first_chunk()?;
    let (arrives, bytes) = bytes.split_first_chunk()?;
    let (ip, bytes) = bytes.split_first_chunk::<4>()?;
    let (from_port, bytes) = bytes.split_first_chunk()?;
    let (port, bytes) = bytes.split_first_chunk()?;
    let (is_tcp, datagram) = bytes.split_first()?;
    let flight = Flight {
        to: HostId(u32::from_be_bytes(*to)),
        arrives: Instant::from_micros(i64::from_be_bytes(*arrives)),
        from: (*ip, u16::from_be_bytes(*from_port)).into(),
        protocol: if *is_tcp == 1 { Protocol::Tcp } else { Protocol::Udp },
        port: u16::from_be_bytes(*port),
    };
    Some((flight, datagram))
}
