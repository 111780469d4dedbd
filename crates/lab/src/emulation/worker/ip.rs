//! Between real IPv4 packets and those of the emulated network.

use std::net::{IpAddr, Ipv4Addr};

use smoltcp::phy::ChecksumCapabilities;
use smoltcp::wire::{IpProtocol, Ipv4Packet, Ipv4Repr, TcpPacket, UdpPacket, UdpRepr};

use super::socket::{Envelope, Outgoing};
use crate::network::Protocol;

const HOP_LIMIT: u8 = 64;

/// `None` for what the emulated network does not carry, such as ICMP and IPv6.
pub fn parse(packet: &[u8]) -> Option<Outgoing<'_>> {
    let ip = Ipv4Packet::new_checked(packet).ok().filter(|ip| ip.version() == 4)?;
    let (protocol, from_port, port, bytes) = match ip.next_header() {
        IpProtocol::Udp => {
            let udp = UdpPacket::new_checked(ip.payload()).ok()?;
            (Protocol::Udp, udp.src_port(), udp.dst_port(), udp.payload())
        }
        IpProtocol::Tcp => {
            let tcp = TcpPacket::new_checked(ip.payload()).ok()?;
            (Protocol::Tcp, tcp.src_port(), tcp.dst_port(), packet)
        }
        _ => return None,
    };
    Some(Outgoing { protocol, to: (ip.dst_addr(), port).into(), from_port: Some(from_port), bytes })
}

/// The packet that `envelope` holds for the host at `dst_addr`.
pub fn write(envelope: Envelope, dst_addr: Ipv4Addr) -> Vec<u8> {
    let Envelope { from, port, protocol, bytes, .. } = envelope;
    let (Protocol::Udp, IpAddr::V4(src_addr)) = (protocol, from.ip()) else { return bytes };
    let udp = UdpRepr { src_port: from.port(), dst_port: port };
    let (next_header, payload_len) = (IpProtocol::Udp, udp.header_len() + bytes.len());
    let ip = Ipv4Repr { src_addr, dst_addr, next_header, payload_len, hop_limit: HOP_LIMIT };
    let mut packet = Ipv4Packet::new_unchecked(vec![0; ip.buffer_len() + payload_len]);
    let checksums = ChecksumCapabilities::default();
    ip.emit(&mut packet, &checksums);
    udp.emit(
        &mut UdpPacket::new_unchecked(packet.payload_mut()),
        &src_addr.into(),
        &dst_addr.into(),
        bytes.len(),
        |payload| payload.copy_from_slice(&bytes),
        &checksums,
    );
    packet.into_inner()
}
