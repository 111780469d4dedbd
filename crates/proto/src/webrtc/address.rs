//! A tab has no port of its own, so the protocol knows it by a stand-in address.

use std::net::{IpAddr, SocketAddr};

use crate::prefix::IpPrefix;

/// Inside a block that the IETF has reserved, so no real host has such an address.
pub(crate) const TAB_PREFIX: u16 = 0x157;

/// Random bytes that a tab shows to trackers. Only their owner can receive at its address.
pub type TabSecret = [u8; 16];

/// Whether `address` stands for a tab, which only a data channel or a WebSocket reaches.
#[inline]
pub fn is_tab(address: SocketAddr) -> bool {
    matches!(address.ip(), IpAddr::V6(ip) if ip.segments()[0] == TAB_PREFIX)
}

/// The prefix of the real address that a tab's stands for, unless that is on a private network.
pub(crate) fn prefix_of_tab(address: SocketAddr) -> Option<IpPrefix> {
    let IpAddr::V6(ip) = address.ip() else { return None };
    let prefix = std::array::from_fn(|index| ip.octets()[2 + index]);
    (prefix != [0; 6]).then_some(IpPrefix(prefix))
}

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
