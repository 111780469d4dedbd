//! AVX2: 32 products from two shuffles.
//!
//! SAFETY, for the whole file: a value of [`Avx2`] proves that the processor has the
//! instructions, and each pointer comes from a slice or array as long as the access.

use std::arch::x86_64::*;

use super::nibbles::PRODUCTS;
use super::{Lanes, Simd, Task};

#[derive(Clone, Copy, Debug)]
pub struct Avx2(());

impl Avx2 {
    pub fn detect() -> Option<Self> {
        let found = is_x86_feature_detected!("avx2");
        found.then_some(Self(()))
    }

    #[target_feature(enable = "avx2")]
    pub fn enter<T: Task>(self, task: T) -> T::Output {
        task.run(self)
    }
}

impl Simd for Avx2 {
    #[inline(always)]
    fn wide(self) -> impl Lanes {
        self
    }
}

impl Lanes for Avx2 {
    const WIDTH: usize = 32;
    type Vector = __m256i;
    type Factor = [__m256i; 2];

    #[inline(always)]
    fn zero(self) -> __m256i {
        unsafe { _mm256_setzero_si256() }
    }

    #[inline(always)]
    fn load(self, bytes: &[u8]) -> __m256i {
        unsafe { _mm256_loadu_si256(bytes[..Self::WIDTH].as_ptr().cast()) }
    }

    #[inline(always)]
    fn store(self, vector: __m256i, bytes: &mut [u8]) {
        unsafe { _mm256_storeu_si256(bytes[..Self::WIDTH].as_mut_ptr().cast(), vector) }
    }

    #[inline(always)]
    fn factor(self, element: u8) -> Self::Factor {
        let products = &PRODUCTS[usize::from(element)];
        unsafe {
            [
                _mm256_broadcastsi128_si256(_mm_loadu_si128(products.low.as_ptr().cast())),
                _mm256_broadcastsi128_si256(_mm_loadu_si128(products.high.as_ptr().cast())),
            ]
        }
    }

    #[inline(always)]
    fn mul_add(self, sum: __m256i, vector: __m256i, [low, high]: Self::Factor) -> __m256i {
        unsafe {
            let nibble = _mm256_set1_epi8(0x0f);
            let low = _mm256_shuffle_epi8(low, _mm256_and_si256(vector, nibble));
            let shifted = _mm256_srli_epi16::<4>(vector);
            let high = _mm256_shuffle_epi8(high, _mm256_and_si256(shifted, nibble));
            _mm256_xor_si256(sum, _mm256_xor_si256(low, high))
        }
    }
}
