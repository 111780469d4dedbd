//! GFNI with AVX2: 32 products from one instruction.
//!
//! SAFETY, for the whole file: a value of [`Gfni256`] proves that the processor has the
//! instructions, and each pointer comes from a slice or array as long as the access.

use std::arch::x86_64::*;

use super::avx2::Avx2;
use super::{Lanes, Simd, TILE, Task, Tiles, WORD, Word};

/// As a shuffle, fills row `i` with byte `i`.
pub const ROW_NUMBERS: [u8; TILE] = filled_rows([0, 1, 2, 3, 4, 5, 6, 7]);
/// As a shuffle, which counts within 16 bytes, fills each row with its first byte.
pub const ROW_STARTS: [u8; TILE] = filled_rows([0, 8, 0, 8, 0, 8, 0, 8]);

const fn filled_rows(fills: [u8; WORD]) -> [u8; TILE] {
    let mut tile = [0; TILE];
    let mut i = 0;
    while i < TILE {
        tile[i] = fills[i / WORD];
        i += 1;
    }
    tile
}

#[derive(Clone, Copy, Debug)]
pub struct Gfni256(Avx2);

impl Gfni256 {
    pub fn detect() -> Option<Self> {
        Avx2::detect().filter(|_| is_x86_feature_detected!("gfni")).map(Self)
    }

    #[target_feature(enable = "gfni,avx2")]
    pub fn enter<T: Task>(self, task: T) -> T::Output {
        task.run(self)
    }
}

impl Simd for Gfni256 {
    #[inline(always)]
    fn wide(self) -> impl Lanes {
        self
    }

    #[inline(always)]
    fn tiles(self) -> impl Tiles {
        self
    }
}

impl Lanes for Gfni256 {
    const WIDTH: usize = 32;
    type Vector = __m256i;
    type Factor = __m256i;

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
        unsafe { _mm256_set1_epi8(element.cast_signed()) }
    }

    #[inline(always)]
    fn mul_add(self, sum: __m256i, vector: __m256i, factor: Self::Factor) -> __m256i {
        unsafe { _mm256_xor_si256(sum, _mm256_gf2p8mul_epi8(vector, factor)) }
    }
}

impl Tiles for Gfni256 {
    type Tile = [__m256i; 2];
    /// Each row filled with its factor.
    type Factors = Self::Tile;

    #[inline(always)]
    fn add(self, a: Self::Tile, b: Self::Tile) -> Self::Tile {
        self.0.add(a, b)
    }

    #[inline(always)]
    fn scale(self, a: Self::Tile, b: Self::Tile) -> Self::Tile {
        unsafe { [_mm256_gf2p8mul_epi8(a[0], b[0]), _mm256_gf2p8mul_epi8(a[1], b[1])] }
    }

    #[inline(always)]
    fn repeat(self, word: Word) -> Self::Tile {
        self.0.repeat(word)
    }

    #[inline(always)]
    fn factors(self, word: Word) -> Self::Tile {
        let ([words, _], [top, bottom]) = (self.repeat(word), self.read(&ROW_NUMBERS));
        unsafe { [_mm256_shuffle_epi8(words, top), _mm256_shuffle_epi8(words, bottom)] }
    }

    #[inline(always)]
    fn column_plus(self, bytes: &[u8; TILE], column: usize, word: Word) -> Self::Tile {
        let tile = self.read(bytes);
        let [picks, _] = self.add(self.read(&ROW_STARTS), self.uniform(column as u8));
        let column =
            unsafe { [_mm256_shuffle_epi8(tile[0], picks), _mm256_shuffle_epi8(tile[1], picks)] };
        self.add(column, self.factors(word))
    }

    #[inline(always)]
    fn fold(self, tile: Self::Tile) -> Word {
        self.0.fold(tile)
    }

    #[inline(always)]
    fn uniform(self, element: u8) -> Self::Tile {
        [self.factor(element); 2]
    }
}
