//! SSSE3: 16 products from two shuffles.
//!
//! SAFETY, for the whole file: a value of [`Ssse3`] proves that the processor has the
//! instructions, and each pointer comes from a slice or array as long as the access.

use std::arch::x86_64::*;

use super::nibbles::PRODUCTS;
use super::{Lanes, Simd, Task};

#[derive(Clone, Copy, Debug)]
pub struct Ssse3(());

impl Ssse3 {
    pub fn detect() -> Option<Self> {
        let found = is_x86_feature_detected!("ssse3");
        found.then_some(Self(()))
    }

    #[target_feature(enable = "ssse3")]
    pub fn enter<T: Task>(self, task: T) -> T::Output {
        task.run(self)
    }
}

impl Simd for Ssse3 {
    #[inline(always)]
    fn wide(self) -> impl Lanes {
        self
    }
}

impl Lanes for Ssse3 {
    const WIDTH: usize = 16;
    type Vector = __m128i;
    type Factor = [__m128i; 2];

    #[inline(always)]
    fn zero(self) -> __m128i {
        unsafe { _mm_setzero_si128() }
    }

    #[inline(always)]
    fn load(self, bytes: &[u8]) -> __m128i {
        unsafe { _mm_loadu_si128(bytes[..Self::WIDTH].as_ptr().cast()) }
    }

    #[inline(always)]
    fn store(self, vector: __m128i, bytes: &mut [u8]) {
        unsafe { _mm_storeu_si128(bytes[..Self::WIDTH].as_mut_ptr().cast(), vector) }
    }

    #[inline(always)]
    fn factor(self, element: u8) -> Self::Factor {
        let products = &PRODUCTS[usize::from(element)];
        unsafe {
            [
                _mm_loadu_si128(products.low.as_ptr().cast()),
                _mm_loadu_si128(products.high.as_ptr().cast()),
            ]
        }
    }

    #[inline(always)]
    fn mul_add(self, sum: __m128i, vector: __m128i, [low, high]: Self::Factor) -> __m128i {
        unsafe {
            let nibble = _mm_set1_epi8(0x0f);
            let low = _mm_shuffle_epi8(low, _mm_and_si128(vector, nibble));
            let shifted = _mm_srli_epi16::<4>(vector);
            let high = _mm_shuffle_epi8(high, _mm_and_si128(shifted, nibble));
            _mm_xor_si128(sum, _mm_xor_si128(low, high))
        }
    }
}
