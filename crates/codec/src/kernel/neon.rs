//! NEON: 16 products from two table look-ups.
//!
//! SAFETY, for the whole file: it is compiled only for targets that always have NEON, and each
//! pointer comes from a slice or array as long as the access.

use std::arch::aarch64::*;

use super::nibbles::PRODUCTS;
use super::{Lanes, Simd};

#[derive(Clone, Copy, Debug)]
pub struct Neon;

impl Simd for Neon {
    #[inline(always)]
    fn wide(self) -> impl Lanes {
        self
    }
}

impl Lanes for Neon {
    const WIDTH: usize = 16;
    type Vector = uint8x16_t;
    type Factor = [uint8x16_t; 2];

    #[inline(always)]
    fn zero(self) -> uint8x16_t {
        unsafe { vdupq_n_u8(0) }
    }

    #[inline(always)]
    fn load(self, bytes: &[u8]) -> uint8x16_t {
        unsafe { vld1q_u8(bytes[..Self::WIDTH].as_ptr()) }
    }

    #[inline(always)]
    fn store(self, vector: uint8x16_t, bytes: &mut [u8]) {
        unsafe { vst1q_u8(bytes[..Self::WIDTH].as_mut_ptr(), vector) }
    }

    #[inline(always)]
    fn factor(self, element: u8) -> Self::Factor {
        let products = &PRODUCTS[usize::from(element)];
        [self.load(&products.low), self.load(&products.high)]
    }

    #[inline(always)]
    fn mul_add(self, sum: uint8x16_t, vector: uint8x16_t, [low, high]: Self::Factor) -> uint8x16_t {
        unsafe {
            let low = vqtbl1q_u8(low, vandq_u8(vector, vdupq_n_u8(0x0f)));
            let high = vqtbl1q_u8(high, vshrq_n_u8::<4>(vector));
            veorq_u8(sum, veorq_u8(low, high))
        }
    }
}
