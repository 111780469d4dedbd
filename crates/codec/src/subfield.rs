//! GF(16), the subfield of the bytes that are their own sixteenth power.
//!
//! Sums and products never leave it. So if all weights are drawn from it, then so are all
//! coefficients, however often they are recoded, and each can travel in four bits.

use crate::{MAX_BLOCKS, field};

/// In ascending order. Four bits stand for the element at that index.
const ELEMENTS: [u8; 16] = {
    let (mut elements, mut found, mut candidate) = ([0; 16], 0, 0);
    while found < 16 {
        let square = field::mul(candidate, candidate);
        let fourth = field::mul(square, square);
        let eighth = field::mul(fourth, fourth);
        if field::mul(eighth, eighth) == candidate {
            elements[found] = candidate;
            found += 1;
        }
        candidate = candidate.wrapping_add(1);
    }
    elements
};

const INDEXES: [u8; 256] = {
    let (mut indexes, mut index) = ([0; 256], 0);
    while index < 16 {
        indexes[ELEMENTS[index] as usize] = index as u8;
        index += 1;
    }
    indexes
};

/// The element other than zero that a `random` byte picks.
#[inline]
pub fn nonzero(random: u8) -> u8 {
    ELEMENTS[1 + usize::from(random) * 15 / 256]
}

/// Writes `coefficients`, which must be in the subfield, two to a byte with the first in the high half.
#[inline]
pub fn pack(coefficients: &[u8], packed: &mut [u8]) {
    debug_assert!(coefficients.iter().all(|it| ELEMENTS.contains(it)));
    let index = |it: Option<&u8>| it.map_or(0, |&it| INDEXES[usize::from(it)]);
    for (byte, pair) in packed.iter_mut().zip(coefficients.chunks(2)) {
        *byte = index(pair.first()) << 4 | index(pair.get(1));
    }
}

/// Undoes [`pack`]. The rest of the array is zero.
#[inline]
pub fn unpack(packed: &[u8]) -> [u8; MAX_BLOCKS] {
    let mut coefficients = [0; MAX_BLOCKS];
    for (pair, &byte) in coefficients.as_chunks_mut().0.iter_mut().zip(packed) {
        *pair = [ELEMENTS[usize::from(byte >> 4)], ELEMENTS[usize::from(byte & 15)]];
    }
    coefficients
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_sum_and_product_survives_packing() {
        for (a, b) in ELEMENTS.into_iter().flat_map(|a| ELEMENTS.map(|b| (a, b))) {
            let (coefficients, mut packed) = ([a ^ b, field::mul(a, b), a], [0; 2]);
            pack(&coefficients, &mut packed);
            assert_eq!(unpack(&packed)[..4], [a ^ b, field::mul(a, b), a, 0]);
        }
    }

    #[test]
    fn the_elements_are_those_of_the_specification() {
        let expected = 0x00_01_0c_0d_50_51_5c_5d_b0_b1_bc_bd_e0_e1_ec_ed_u128;
        assert_eq!(ELEMENTS, expected.to_be_bytes());
        assert_eq!((nonzero(0), nonzero(255)), (1, 0xed));
    }
}
