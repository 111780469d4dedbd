//! WebAssembly's SIMD: 16 products from two swizzles.
//!
//! It is compiled only into modules that need the instructions anyway, and uses no pointer.

use std::arch::wasm32::*;

use super::nibbles::PRODUCTS;
use super::{Lanes, Simd};

#[derive(Clone, Copy, Debug)]
pub struct Simd128;

impl Simd for Simd128 {
    #[inline(always)]
    fn wide(self) -> impl Lanes {
        self
    }
}

impl Lanes for Simd128 {
    const WIDTH: usize = 16;
    type Vector = v128;
    type Factor = [v128; 2];

    #[inline(always)]
    fn zero(self) -> v128 {
        u8x16_splat(0)
    }

    #[inline(always)]
    fn load(self, bytes: &[u8]) -> v128 {
        bytemuck::pod_read_unaligned(&bytes[..Self::WIDTH])
    }

    #[inline(always)]
    fn store(self, vector: v128, bytes: &mut [u8]) {
        bytes[..Self::WIDTH].copy_from_slice(bytemuck::bytes_of(&vector));
    }

    #[inline(always)]
    fn factor(self, element: u8) -> Self::Factor {
        bytemuck::cast(PRODUCTS[usize::from(element)])
    }

    #[inline(always)]
    fn mul_add(self, sum: v128, vector: v128, [low, high]: Self::Factor) -> v128 {
        let low = u8x16_swizzle(low, v128_and(vector, u8x16_splat(0x0f)));
        let high = u8x16_swizzle(high, u8x16_shr(vector, 4));
        v128_xor(sum, v128_xor(low, high))
    }
}
