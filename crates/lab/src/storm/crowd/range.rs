//! Giving each browser an address of its own, spread over a range's prefixes as a real audience is.

use std::net::Ipv4Addr;

use ipnet::Ipv4Net;

/// It is odd, so stepping by it reaches every prefix before any is used twice.
const STRIDE: u32 = 40_503;

pub fn nth_address(range: Ipv4Net, nth: u32) -> Ipv4Addr {
    let prefixes = (range.hostmask().to_bits() >> 8) + 1;
    let prefix = nth.wrapping_mul(STRIDE) % prefixes;
    Ipv4Addr::from_bits(range.network().to_bits() + (prefix << 8) + 1 + nth / prefixes)
}

/// One that no browser has.
pub fn spare_address(range: Ipv4Net) -> Ipv4Addr {
    Ipv4Addr::from_bits(range.broadcast().to_bits() - 1)
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    #[test]
    fn browsers_share_no_address_and_no_prefix_while_there_is_another() {
        let range: Ipv4Net = "16.4.0.0/18".parse().unwrap();
        let all: Vec<_> = (0..64 * 250).map(|nth| nth_address(range, nth)).collect();
        assert!(all.iter().all(|it| range.contains(it) && *it != spare_address(range)));
        assert_eq!(BTreeSet::from_iter(&all).len(), all.len());
        assert_eq!(BTreeSet::from_iter(all[..64].iter().map(|it| it.to_bits() >> 8)).len(), 64);
    }
}
