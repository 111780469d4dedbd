//! GFNI with AVX2: 32 products from one instruction.
//!
//! SAFETY, for the whole file: a value of [`Gfni256`] proves that the processor has the
//! instructions, and each pointer comes from a slice or array as long as the access.

use std::arch::x86_64::*;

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
pub struct Gfni256(());

impl Gfni256 {
    pub fn detect() -> Option<Self> {
        let found = is_x86_feature_detected!("gfni") && is_x86_feature_detected!("avx2");
        found.then_some(Self(()))
    }

    #[target_feature(enable = "gfni,avx2")]
    pub fn enter<T: Task>(self, task: T) -> T::Output {
        task.run(self)
    }

    /// The sum of four words.
    #[inline(always)]
    pub fn fold_four(self, four: __m256i) -> Word {
        unsafe {
            let two =
                _mm_xor_si128(_mm256_castsi256_si128(four), _mm256_extracti128_si256::<1>(four));
            _mm_cvtsi128_si64(_mm_xor_si128(two, _mm_unpackhi_epi64(two, two))).cast_unsigned()
        }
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

    #[inline(always)]
    fn read(self, bytes: &[u8; TILE]) -> Self::Tile {
        bytemuck::cast(*bytes)
    }

    #[inline(always)]
    fn write(self, tile: Self::Tile) -> [u8; TILE] {
        bytemuck::cast(tile)
    }

    #[inline(always)]
    fn add(self, a: Self::Tile, b: Self::Tile) -> Self::Tile {
        unsafe { [_mm256_xor_si256(a[0], b[0]), _mm256_xor_si256(a[1], b[1])] }
    }

    #[inline(always)]
    fn mul(self, a: Self::Tile, b: Self::Tile) -> Self::Tile {
        unsafe { [_mm256_gf2p8mul_epi8(a[0], b[0]), _mm256_gf2p8mul_epi8(a[1], b[1])] }
    }

    #[inline(always)]
    fn repeat(self, word: Word) -> Self::Tile {
        unsafe { [_mm256_set1_epi64x(word.cast_signed()); 2] }
    }

    #[inline(always)]
    fn spread(self, word: Word) -> Self::Tile {
        let ([words, _], [top, bottom]) = (self.repeat(word), self.read(&ROW_NUMBERS));
        unsafe { [_mm256_shuffle_epi8(words, top), _mm256_shuffle_epi8(words, bottom)] }
    }

    #[inline(always)]
    fn spread_column(self, tile: Self::Tile, column: usize) -> Self::Tile {
        let [picks, _] = self.add(self.read(&ROW_STARTS), self.fill(column as u8));
        unsafe { [_mm256_shuffle_epi8(tile[0], picks), _mm256_shuffle_epi8(tile[1], picks)] }
    }

    #[inline(always)]
    fn fold(self, tile: Self::Tile) -> Word {
        self.fold_four(unsafe { _mm256_xor_si256(tile[0], tile[1]) })
    }

    #[inline(always)]
    fn fill(self, element: u8) -> Self::Tile {
        [self.factor(element); 2]
    }
}
