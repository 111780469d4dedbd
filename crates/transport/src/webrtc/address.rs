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
