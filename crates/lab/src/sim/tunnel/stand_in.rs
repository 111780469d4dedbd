//! Between a tab's real address, which the simulated network routes, and the one that nodes know.

use std::net::{Ipv4Addr, SocketAddr, SocketAddrV4};

use swarmcast_proto::webrtc::{is_tab, tab_address};

/// A true stand-in address, but with the source of the tab's HTTP where the hash of its secret
/// would be.
pub fn of(real: SocketAddrV4) -> SocketAddr {
    let SocketAddr::V6(stand_in) = tab_address(&[0; 16], (*real.ip()).into()) else {
        unreachable!("stand-in addresses are IPv6");
    };
    let mut octets = stand_in.ip().octets();
    octets[12..].copy_from_slice(&real.ip().octets());
    (octets, real.port()).into()
}

/// The same for the other end of a tracker's TCP connection.
pub fn of_socket(real: SocketAddr) -> SocketAddr {
    let SocketAddr::V4(real) = real else { unreachable!("TCP goes by IPv4") };
    of(real)
}

/// Undoes [`of`], and leaves a native node's address as it is.
pub fn real(address: SocketAddr) -> SocketAddr {
    match address {
        SocketAddr::V6(it) if is_tab(address) => {
            (Ipv4Addr::from_bits(it.ip().to_bits() as u32), it.port()).into()
        }
        _ => address,
    }
}

/// A tab's stand-in address, as simulated packets carry it.
pub fn to_bytes(tab: SocketAddr) -> [u8; 6] {
    let SocketAddr::V4(real) = real(tab) else { unreachable!("a tab is known by its IPv4") };
    let ([a, b, c, d], [high, low]) = (real.ip().octets(), real.port().to_be_bytes());
    [a, b, c, d, high, low]
}

pub fn from_bytes([a, b, c, d, high, low]: [u8; 6]) -> SocketAddr {
    of(SocketAddrV4::new(Ipv4Addr::new(a, b, c, d), u16::from_be_bytes([high, low])))
}
