//! Multiplication by table, for processors that can look up sixteen bytes with one shuffle:
//! a byte's product is the sum of the products of its two nibbles.

use bytemuck::{Pod, Zeroable};

use crate::field;

/// One factor's products with every low nibble and every high nibble.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C, align(32))]
pub struct Products {
    pub low: [u8; 16],
    pub high: [u8; 16],
}

/// Indexed by the factor.
pub static PRODUCTS: [Products; 256] = {
    let mut table = [Products { low: [0; 16], high: [0; 16] }; 256];
    let mut entry = 0;
    while entry < 256 * 16 {
        let (factor, nibble) = (entry / 16, entry % 16);
        table[factor].low[nibble] = field::mul(factor as u8, nibble as u8);
        table[factor].high[nibble] = field::mul(factor as u8, (nibble as u8) << 4);
        entry += 1;
    }
    table
};
