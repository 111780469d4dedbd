//! How an emulated packet travels in a real one.

use std::net::{IpAddr, Ipv4Addr, SocketAddr};

use serde::{Deserialize, Serialize};
use swarmcast_proto::Instant;

use super::machines::ClusterConfig;
use super::packs::Packs;
use crate::network::{Flight, HostId, Protocol};

/// The process whose first host is `n` really listens at the `n`-th address from this one.
const FIRST_ADDRESS: Ipv4Addr = Ipv4Addr::new(127, 64, 0, 1);
const HEADER_LEN: usize = 21;

/// Where the processes of one machine listen.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Directory {
    pub port: u16,
    pub packs: Packs,
}

impl Directory {
    /// The real address of the process that has `host`, which is always a loopback one.
    pub fn address_of(self, host: HostId) -> Option<SocketAddr> {
        let ip = FIRST_ADDRESS.to_bits().checked_add(self.packs.first_with(host).0)?;
        Some(Ipv4Addr::from_bits(ip)).filter(Ipv4Addr::is_loopback).map(|ip| (ip, self.port).into())
    }
}

/// Where a process sends its envelopes.
pub struct Route {
    pub directory: Directory,
    pub cluster: Option<ClusterConfig>,
}

impl Route {
    /// The host's process if it is known to be on this machine, and otherwise the tunnel.
    pub fn next_hop(&self, host: HostId) -> SocketAddr {
        match &self.cluster {
            Some(ClusterConfig { header, placement, inlet })
                if placement.machine_of(host) != header.machine
                    || header.is_dealt && self.directory.packs.is_viewer(host) =>
            {
                *inlet
            }
            _ => self.local_address(host),
        }
    }

    /// Where the host's process listens, if it is on this machine.
    pub fn local_address(&self, host: HostId) -> SocketAddr {
        self.directory.address_of(host).expect("a run has fewer hosts than loopback has addresses")
    }
}

/// The longest IP packet whose envelope fits a tunnel's datagram.
pub const MTU: usize = 1_400;

/// An envelope is this header, which says where and when a packet arrives, and then the packet. For
/// UDP that is its payload, and for TCP all of it, with its IP header.
pub fn header(flight: &Flight) -> [u8; HEADER_LEN] {
    let IpAddr::V4(from) = flight.from.ip() else { unreachable!("a run refuses IPv6") };
    let mut out = [0; HEADER_LEN];
    out[..4].copy_from_slice(&flight.to.0.to_be_bytes());
    out[4..12].copy_from_slice(&flight.arrives.as_micros().to_be_bytes());
    out[12..16].copy_from_slice(&from.octets());
    out[16..18].copy_from_slice(&flight.from.port().to_be_bytes());
    out[18..20].copy_from_slice(&flight.port.to_be_bytes());
    out[20] = u8::from(flight.protocol == Protocol::Tcp);
    out
}

/// Reads the [`header`], and returns the packet.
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
