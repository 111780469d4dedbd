//! AVX2: 32 products from two shuffles.
//!
//! SAFETY, for the whole file: a value of [`Avx2`] proves that the processor has the
//! instructions, and each pointer comes from a slice or array as long as the access.

use std::arch::x86_64::*;

use super::nibbles::PRODUCTS;
use super::{Lanes, Simd, TILE, Task, Tiles, WORD, Word};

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

    /// The sum of four words.
    #[inline(always)]
    fn fold_four(self, four: __m256i) -> Word {
        unsafe {
            let two =
                _mm_xor_si128(_mm256_castsi256_si128(four), _mm256_extracti128_si256::<1>(four));
            _mm_cvtsi128_si64(_mm_xor_si128(two, _mm_unpackhi_epi64(two, two))).cast_unsigned()
        }
    }

    /// Multiplies four words by a factor each.
    ///
    /// A factor's two tables fill one register, so the words are rearranged in pairs to match: low
    /// nibbles in the low half, high nibbles in the high half.
    #[inline(always)]
    fn scale_four(self, words: __m256i, [a, b, c, d]: [u8; 4]) -> __m256i {
        unsafe {
            let nibble = _mm256_set1_epi8(0x0f);
            let low = _mm256_and_si256(words, nibble);
            let high = _mm256_and_si256(_mm256_srli_epi16::<4>(words), nibble);
            let first = self.look_up_pair(_mm256_permute2x128_si256::<0x20>(low, high), [a, b]);
            let second = self.look_up_pair(_mm256_permute2x128_si256::<0x31>(low, high), [c, d]);
            _mm256_xor_si256(
                _mm256_blend_epi32::<0xf0>(first, second),
                _mm256_permute2x128_si256::<0x21>(first, second),
            )
        }
    }

    /// Looks up even words in the first factor's tables, and odd words in the second's.
    #[inline(always)]
    fn look_up_pair(self, nibbles: __m256i, factors: [u8; 2]) -> __m256i {
        let even = bytemuck::cast(PRODUCTS[usize::from(factors[0])]);
        let odd = bytemuck::cast(PRODUCTS[usize::from(factors[1])]);
        unsafe {
            _mm256_blend_epi32::<0xcc>(
                _mm256_shuffle_epi8(even, nibbles),
                _mm256_shuffle_epi8(odd, nibbles),
            )
        }
    }
}

impl Simd for Avx2 {
    #[inline(always)]
    fn wide(self) -> impl Lanes {
        self
    }

    #[inline(always)]
    fn tiles(self) -> impl Tiles {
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

impl Tiles for Avx2 {
    type Tile = [__m256i; 2];
    type Factors = [u8; WORD];

    #[inline(always)]
    fn add(self, a: Self::Tile, b: Self::Tile) -> Self::Tile {
        unsafe { [_mm256_xor_si256(a[0], b[0]), _mm256_xor_si256(a[1], b[1])] }
    }

    #[inline(always)]
    fn repeat(self, word: Word) -> Self::Tile {
        unsafe { [_mm256_set1_epi64x(word.cast_signed()); 2] }
    }

    #[inline(always)]
    fn fold(self, tile: Self::Tile) -> Word {
        self.fold_four(unsafe { _mm256_xor_si256(tile[0], tile[1]) })
    }

    #[inline(always)]
    fn scale(self, tile: Self::Tile, factors: [u8; WORD]) -> Self::Tile {
        let [top, bottom] = bytemuck::cast(factors);
        [self.scale_four(tile[0], top), self.scale_four(tile[1], bottom)]
    }

    #[inline(always)]
    fn factors(self, word: Word) -> [u8; WORD] {
        word.to_le_bytes()
    }

    #[inline(always)]
    fn column_plus(self, bytes: &[u8; TILE], column: usize, word: Word) -> [u8; WORD] {
        let mut factors = word.to_le_bytes();
        for (factor, row) in factors.iter_mut().zip(bytes.as_chunks::<WORD>().0) {
            *factor ^= row[column];
        }
        factors
    }
}
