//! Plain Rust, for any processor and for WebAssembly, in loops that the compiler can vectorise.

use super::{Lanes, Simd, TILE, Task, Tiles, WORD, Word};
use crate::field;

#[derive(Clone, Copy, Debug)]
pub struct Portable;

impl Portable {
    /// Out of line like the other kernels, so that callers do not carry its stack frame.
    #[inline(never)]
    pub fn enter<T: Task>(self, task: T) -> T::Output {
        task.run(self)
    }
}

impl Simd for Portable {
    #[inline(always)]
    fn wide(self) -> impl Lanes {
        self
    }
}

impl Lanes for Portable {
    const WIDTH: usize = 16;
    type Vector = [u8; 16];
    type Factor = u8;

    #[inline(always)]
    fn zero(self) -> [u8; 16] {
        [0; 16]
    }

    #[inline(always)]
    fn load(self, bytes: &[u8]) -> [u8; 16] {
        *bytes.first_chunk().expect("a whole vector")
    }

    #[inline(always)]
    fn store(self, vector: [u8; 16], bytes: &mut [u8]) {
        bytes[..Self::WIDTH].copy_from_slice(&vector);
    }

    #[inline(always)]
    fn factor(self, element: u8) -> u8 {
        element
    }

    #[inline(always)]
    fn mul_add(self, mut sum: [u8; 16], vector: [u8; 16], factor: u8) -> [u8; 16] {
        for i in 0..Self::WIDTH {
            sum[i] ^= field::mul(vector[i], factor);
        }
        sum
    }
}

impl Tiles for Portable {
    type Tile = [u8; TILE];
    /// Each row filled with its factor.
    type Factors = Self::Tile;

    #[inline(always)]
    fn add(self, mut a: Self::Tile, b: Self::Tile) -> Self::Tile {
        for i in 0..TILE {
            a[i] ^= b[i];
        }
        a
    }

    #[inline(always)]
    fn scale(self, mut a: Self::Tile, b: Self::Tile) -> Self::Tile {
        for i in 0..TILE {
            a[i] = field::mul(a[i], b[i]);
        }
        a
    }

    #[inline(always)]
    fn repeat(self, word: Word) -> Self::Tile {
        bytemuck::cast([word.to_le_bytes(); WORD])
    }

    #[inline(always)]
    fn factors(self, word: Word) -> Self::Tile {
        bytemuck::cast(word.to_le_bytes().map(|element| [element; WORD]))
    }

    #[inline(always)]
    fn column_plus(self, bytes: &[u8; TILE], column: usize, word: Word) -> Self::Tile {
        let mut tile = self.read(bytes);
        for row in tile.as_chunks_mut::<WORD>().0 {
            *row = [row[column]; WORD];
        }
        self.add(tile, self.factors(word))
    }

    #[inline(always)]
    fn fold(self, tile: Self::Tile) -> Word {
        tile.as_chunks().0.iter().fold(0, |sum, row| sum ^ Word::from_le_bytes(*row))
    }
}
