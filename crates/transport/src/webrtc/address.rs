//! A tab has no port of its own, so the protocol knows it by a stand-in address.

use std::net::{IpAddr, SocketAddr};

use crate::prefix::{IpPrefix, TAB_PREFIX};

/// Random bytes that a tab shows to trackers. Only their owner can receive at its address.
pub type TabSecret = [u8; 16];

/// The address of the tab that shows `secret` from `ip`. Every tracker works out the same.
///
/// It holds the real address's prefix, so that a prefix has one share whichever transport it uses.
pub fn tab_address(secret: &TabSecret, ip: IpAddr) -> SocketAddr {
    let mut octets = [0; 16];
    octets.copy_from_slice(&blake3::derive_key("swarmcast tab address 1", secret)[..16]);
    octets[..2].copy_from_slice(&TAB_PREFIX.to_be_bytes());
    octets[2..8].copy_from_slice(&IpPrefix::of((ip, 0).into()).map_or([0; 6], |prefix| prefix.0));
    (octets, 1).into()
}

/// The tab's address whose last 14 bytes are these.
pub fn tab_address_ending_in(rest: u128) -> SocketAddr {
    (std::net::Ipv6Addr::from_bits(u128::from(TAB_PREFIX) << 112 | rest), 1).into()
}

/// How the stand-in for a server's name begins. The block is kept for documentation.
const NAME_PREFIX: [u8; 6] = [0x3f, 0xff, 0, 0, 0, 0];

/// The address by which a page knows the server at `authority`. It cannot look a name up, so a name
/// gets a stand-in.
pub fn server_address(authority: &str) -> SocketAddr {
    authority.replace("localhost:", "127.0.0.1:").parse().unwrap_or_else(|_| {
        let mut octets = [0; 16];
        octets.copy_from_slice(&blake3::hash(authority.as_bytes()).as_bytes()[..16]);
        octets[..NAME_PREFIX.len()].copy_from_slice(&NAME_PREFIX);
        (octets, 1).into()
    })
}

/// Whether `address` is such a stand-in.
pub fn is_named_server(address: SocketAddr) -> bool {
    matches!(address.ip(), IpAddr::V6(ip) if ip.octets().starts_with(&NAME_PREFIX))
}
