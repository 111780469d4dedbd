//! What counts as one of a ticket's addresses.

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr};

use crate::webrtc::tab_address;

/// An IPv4 address, or the /64 within which an IPv6 host picks addresses at will.
pub fn network_of(ip: IpAddr) -> u64 {
    match ip.to_canonical() {
        IpAddr::V4(ip) => ip.to_bits().into(),
        IpAddr::V6(ip) => (ip.to_bits() >> 64) as u64,
    }
}

fn address_in(network: u64) -> IpAddr {
    match u32::try_from(network) {
        Ok(bits) => Ipv4Addr::from_bits(bits).into(),
        Err(_) => Ipv6Addr::from_bits(u128::from(network) << 64).into(),
    }
}

/// Which of the `known` networks is the same as `new`, and the more exact of the two.
/// A tab is taken to be at any one address in its prefix.
pub(super) fn find(known: impl Iterator<Item = u64> + Clone, new: u64) -> Option<(usize, u64)> {
    let is_tab = |network| crate::prefix::is_tab((address_in(network), 0).into());
    // Its address is a stand-in, which has only the prefix of the real one.
    let as_tab = |network| network_of(tab_address(&[0; 16], address_in(network)).ip());
    let covers = |tab, real| is_tab(tab) && !is_tab(real) && as_tab(real) == tab;
    let mut known = known.enumerate();
    let same = known.clone().find(|&(_, it)| it == new);
    let holds_tab = || known.clone().find(|&(_, it)| covers(new, it));
    same.or_else(holds_tab).or_else(|| Some((known.find(|&(_, it)| covers(it, new))?.0, new)))
}
