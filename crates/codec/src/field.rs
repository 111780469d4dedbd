//! Single elements of GF(256), modulo x⁸ + x⁴ + x³ + x + 1: the field that GFNI has in hardware.
//! Addition and subtraction are both exclusive or.

/// What x⁸ reduces to.
const REDUCTION: u8 = 0x1b;

/// Shift and add, without branches so that a loop over it vectorises.
#[inline(always)]
pub const fn mul(a: u8, mut b: u8) -> u8 {
    let mut product = 0;
    let mut bit = 0;
    while bit < 8 {
        product = (product << 1) ^ (top_bit_mask(product) & REDUCTION) ^ (top_bit_mask(b) & a);
        b <<= 1;
        bit += 1;
    }
    product
}

#[inline(always)]
const fn top_bit_mask(a: u8) -> u8 {
    (a.cast_signed() >> 7).cast_unsigned()
}

/// The element that multiplies `a` to one. Zero has none, and maps to zero.
#[inline(always)]
pub fn inverse(a: u8) -> u8 {
    INVERSES[usize::from(a)]
}

static INVERSES: [u8; 256] = {
    // 3 generates the field, so its powers and those of its inverse run through all the pairs.
    let (mut power, mut inverse) = (1, 1);
    let mut table = [0; 256];
    while table[power as usize] == 0 {
        table[power as usize] = inverse;
        power = mul(power, 3);
        inverse = mul(inverse, 0xf6);
    }
    table
};

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn products_match_the_examples_in_fips_197() {
        assert_eq!(mul(0x57, 0x83), 0xc1);
        assert_eq!(mul(0x57, 0x13), 0xfe);
    }

    #[test]
    fn every_element_but_zero_has_an_inverse() {
        for a in 1..=255 {
            assert_eq!(mul(a, inverse(a)), 1, "{a}");
        }
    }
}
