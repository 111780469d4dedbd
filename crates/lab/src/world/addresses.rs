//! Addresses that say nothing about their hosts.

use std::net::Ipv4Addr;

use super::{Dice, Purpose};

/// A keyed shuffle of a block of addresses. It runs both ways without a table, which the
/// simulator would otherwise miss in the cache for every packet.
#[derive(Clone, Copy, Debug)]
pub struct Addresses {
    key: u32,
}

/// Sixteen /8s with no private or reserved range among them. No real packet is sent there.
const FIRST: u32 = Ipv4Addr::new(64, 0, 0, 0).to_bits();
const BITS: u32 = 28;
/// Odd, so that multiplying by them can be undone.
const SCRAMBLE: [u32; 2] = [0x7feb_352d, 0x846c_a68b];
const UNSCRAMBLE: [u32; 2] = [inverse(SCRAMBLE[0]), inverse(SCRAMBLE[1])];

/// The inverse of an odd number modulo 2³², by Newton's method.
const fn inverse(odd: u32) -> u32 {
    let mut guess = odd;
    while odd.wrapping_mul(guess) != 1 {
        guess = guess.wrapping_mul(2u32.wrapping_sub(odd.wrapping_mul(guess)));
    }
    guess
}

impl Addresses {
    /// The shuffle that goes with a scenario's seed.
    pub fn new(seed: u64) -> Self {
        Self { key: Dice::new(seed, Purpose::Addresses, 0).below(1 << BITS) as u32 }
    }

    /// The `index`-th address.
    #[inline]
    pub fn nth(&self, index: u32) -> Ipv4Addr {
        Ipv4Addr::from_bits(FIRST + mix(index ^ self.key, SCRAMBLE))
    }

    /// Undoes [`Self::nth`].
    #[inline]
    pub fn index_of(&self, address: Ipv4Addr) -> Option<u32> {
        let offset = address.to_bits().wrapping_sub(FIRST);
        (offset >> BITS == 0).then(|| mix(offset, [UNSCRAMBLE[1], UNSCRAMBLE[0]]) ^ self.key)
    }
}

#[inline]
fn mix(value: u32, factors: [u32; 2]) -> u32 {
    // Folding the high half onto the low half is its own inverse.
    let fold = |value: u32| value ^ (value >> (BITS / 2));
    let mask = (1 << BITS) - 1;
    factors.iter().fold(fold(value), |value, factor| fold(value.wrapping_mul(*factor) & mask))
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    #[test]
    fn every_address_leads_back_to_its_host() {
        let addresses = Addresses::new(1);
        for index in 0..500_000 {
            assert_eq!(addresses.index_of(addresses.nth(index)), Some(index));
        }
        assert_eq!(addresses.index_of(Ipv4Addr::new(192, 168, 1, 2)), None);
    }

    #[test]
    fn consecutive_hosts_do_not_share_a_subnet() {
        let addresses = Addresses::new(1);
        let subnets: BTreeSet<_> = (0..1000).map(|i| addresses.nth(i).to_bits() >> 8).collect();
        assert!(subnets.len() >= 995, "{}", subnets.len());
    }
}
