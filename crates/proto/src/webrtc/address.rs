//! A tab has no port of its own, so the protocol knows it by a stand-in address.

use std::net::{IpAddr, SocketAddr};

use crate::prefix::IpPrefix;

/// Inside a block that the IETF has reserved, so no real host has such an address.
pub(crate) const TAB_PREFIX: u16 = 0x157;

/// Random bytes that a tab shows to trackers. Only their owner can collect its address's mail.
pub type TabSecret = [u8; 16];

/// Whether `address` stands for a tab, which only a data channel or a mailbox reaches.
#[inline]
pub fn is_tab(address: SocketAddr) -> bool {
    matches!(address.ip(), IpAddr::V6(ip) if ip.segments()[0] == TAB_PREFIX)
}

/// Whether `address` stands for a tab on a private network.
pub(crate) fn is_private_tab(address: SocketAddr) -> bool {
    matches!(address.ip(), IpAddr::V6(ip) if ip.segments()[..3] == [TAB_PREFIX, 0, 0])
}

/// The address of the tab that shows `secret` from `ip`. Every tracker works out the same.
///
/// Its /48 stands for the real address's prefix, so that limits for each prefix hold for tabs too.
/// Tabs on a private network are not rationed, just as its hosts are not.
pub fn tab_address(secret: &TabSecret, ip: IpAddr) -> SocketAddr {
    let mut octets = [0; 16];
    octets.copy_from_slice(&blake3::derive_key("swarmcast tab address 1", secret)[..16]);
    octets[..2].copy_from_slice(&TAB_PREFIX.to_be_bytes());
    let prefix =
        IpPrefix::of((ip, 0).into()).map_or([0; 32], |prefix| blake3::hash(&prefix.0).into());
    octets[2..6].copy_from_slice(&prefix[..4]);
    (octets, 1).into()
}
