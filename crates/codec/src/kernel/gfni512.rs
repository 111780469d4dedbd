//! GFNI with AVX-512: 64 products, a whole tile, from one instruction.
//!
//! SAFETY, for the whole file: a value of [`Gfni512`] proves that the processor has the
//! instructions, and each pointer comes from a slice or array as long as the access.

use std::arch::x86_64::*;

use super::gfni256::{Gfni256, ROW_NUMBERS, ROW_STARTS};
use super::{Lanes, Simd, TILE, Task, Tiles, Word};

#[derive(Clone, Copy, Debug)]
pub struct Gfni512(Gfni256);

impl Gfni512 {
    pub fn detect() -> Option<Self> {
        let found = is_x86_feature_detected!("avx512f")
            && is_x86_feature_detected!("avx512bw")
            && is_x86_feature_detected!("avx512vl")
            && is_x86_feature_detected!("bmi1")
            && is_x86_feature_detected!("bmi2");
        Gfni256::detect().filter(|_| found).map(Self)
    }

    #[target_feature(enable = "gfni,avx512f,avx512bw,avx512vl,bmi1,bmi2")]
    pub fn enter<T: Task>(self, task: T) -> T::Output {
        task.run(self)
    }
}

impl Simd for Gfni512 {
    #[inline(always)]
    fn wide(self) -> impl Lanes {
        self
    }

    #[inline(always)]
    fn narrow(self) -> impl Lanes {
        self.0
    }

    #[inline(always)]
    fn tiles(self) -> impl Tiles {
        self
    }
}

impl Lanes for Gfni512 {
    const WIDTH: usize = 64;
    type Vector = __m512i;
    type Factor = __m512i;

    #[inline(always)]
    fn zero(self) -> __m512i {
        unsafe { _mm512_setzero_si512() }
    }

    #[inline(always)]
    fn load(self, bytes: &[u8]) -> __m512i {
        unsafe { _mm512_loadu_si512(bytes[..Self::WIDTH].as_ptr().cast()) }
    }

    #[inline(always)]
    fn store(self, vector: __m512i, bytes: &mut [u8]) {
        unsafe { _mm512_storeu_si512(bytes[..Self::WIDTH].as_mut_ptr().cast(), vector) }
    }

    #[inline(always)]
    fn factor(self, element: u8) -> Self::Factor {
        unsafe { _mm512_set1_epi8(element.cast_signed()) }
    }

    #[inline(always)]
    fn mul_add(self, sum: __m512i, vector: __m512i, factor: Self::Factor) -> __m512i {
        unsafe { _mm512_xor_si512(sum, _mm512_gf2p8mul_epi8(vector, factor)) }
    }
}

impl Tiles for Gfni512 {
    type Tile = __m512i;
    /// Each row filled with its factor.
    type Factors = Self::Tile;

    #[inline(always)]
    fn add(self, a: Self::Tile, b: Self::Tile) -> Self::Tile {
        unsafe { _mm512_xor_si512(a, b) }
    }

    #[inline(always)]
    fn scale(self, a: Self::Tile, b: Self::Tile) -> Self::Tile {
        unsafe { _mm512_gf2p8mul_epi8(a, b) }
    }

    #[inline(always)]
    fn repeat(self, word: Word) -> Self::Tile {
        unsafe { _mm512_set1_epi64(word.cast_signed()) }
    }

    #[inline(always)]
    fn factors(self, word: Word) -> Self::Tile {
        unsafe { _mm512_shuffle_epi8(self.repeat(word), self.read(&ROW_NUMBERS)) }
    }

    #[inline(always)]
    fn column_plus(self, bytes: &[u8; TILE], column: usize, word: Word) -> Self::Tile {
        let tile = self.read(bytes);
        let picks = self.add(self.read(&ROW_STARTS), self.uniform(column as u8));
        self.add(unsafe { _mm512_shuffle_epi8(tile, picks) }, self.factors(word))
    }

    #[inline(always)]
    fn fold(self, tile: Self::Tile) -> Word {
        self.0.fold(bytemuck::cast(tile))
    }

    #[inline(always)]
    fn uniform(self, element: u8) -> Self::Tile {
        self.factor(element)
    }

    #[inline(always)]
    fn pad(self, bytes: &[u8]) -> [u8; TILE] {
        // A masked load does not touch the bytes that it leaves out.
        let present = unsafe { _bzhi_u64(u64::MAX, bytes.len().min(TILE) as u32) };
        self.write(unsafe { _mm512_maskz_loadu_epi8(present, bytes.as_ptr().cast()) })
    }
}
