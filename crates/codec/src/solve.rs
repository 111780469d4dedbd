//! Recovers the blocks from a full set of independent packets, by Gauss-Jordan elimination.

use crate::combine::combine;
use crate::echelon::BANDS;
use crate::kernel::{Simd, TILE, Task, Tiles, WORD, Word};
use crate::{MAX_BLOCKS, Shape, field};

/// Writes the blocks to `data`.
pub struct Solve<'a> {
    pub shape: Shape,
    pub coefficients: &'a [[u8; MAX_BLOCKS]],
    pub payloads: &'a [u8],
    pub data: &'a mut [u8],
}

impl Task for Solve<'_> {
    type Output = ();

    #[inline(always)]
    fn run(self, simd: impl Simd) {
        let (blocks, block_len) = (self.shape.blocks(), self.shape.block_len());
        if block_len == WORD {
            // These payloads are narrower than the inverse, so they take its place.
            let mut system = System::<{ BANDS + 1 }>::new(self.coefficients);
            system.0[BANDS].as_flattened_mut()[..self.payloads.len()]
                .copy_from_slice(self.payloads);
            system.eliminate(simd.tiles(), blocks);
            self.data.copy_from_slice(&system.0[BANDS].as_flattened()[..self.payloads.len()]);
            return;
        }

        let mut system = System::<{ 2 * BANDS }>::new(self.coefficients);
        for row in 0..blocks {
            system.0[BANDS + row / WORD][row][row % WORD] = 1;
        }
        system.eliminate(simd.tiles(), blocks);
        for (row, block) in self.data.chunks_exact_mut(block_len).enumerate() {
            let inverse: [_; BANDS] = std::array::from_fn(|band| system.0[BANDS + band][row]);
            combine(simd, &inverse.as_flattened()[..blocks], self.payloads, block);
        }
    }
}

/// The coefficient matrix and a right-hand side, as `WIDTH` bands of eight columns.
#[repr(align(64))]
struct System<const WIDTH: usize>([[[u8; WORD]; MAX_BLOCKS]; WIDTH]);

impl<const WIDTH: usize> System<WIDTH> {
    /// With zeros on the right.
    #[inline(always)]
    fn new(coefficients: &[[u8; MAX_BLOCKS]]) -> Self {
        let mut system = Self([[[0; WORD]; MAX_BLOCKS]; WIDTH]);
        for (row, vector) in coefficients.iter().enumerate() {
            for (band, word) in system.0.iter_mut().zip(vector.as_chunks().0) {
                band[row] = *word;
            }
        }
        system
    }

    /// Reduces the left side, `size` square and invertible, to the identity.
    #[inline(always)]
    fn eliminate(&mut self, tiles: impl Tiles, size: usize) {
        for pivot in 0..size.min(MAX_BLOCKS) {
            let (band, lead) = (pivot / WORD, pivot % WORD);
            if self.0[band][pivot][lead] == 0 {
                self.swap_in_pivot(pivot);
            }
            let scale = tiles.uniform(field::inverse(self.0[band][pivot][lead]));

            // Adding one to the pivot row's own factor scales that row instead of cancelling it.
            let mut factors = [scale; BANDS];
            for (i, tile) in tiles_of(&mut self.0[band]).iter().enumerate() {
                let own = if i == band { 1 << (8 * lead) } else { 0 };
                factors[i] = tiles.column_plus(tile, lead, own);
            }
            for columns in &mut self.0[band..] {
                let pivot_row =
                    tiles.scale(tiles.repeat(Word::from_le_bytes(columns[pivot])), scale);
                for (tile, &factors) in tiles_of(columns).iter_mut().zip(&factors) {
                    *tile =
                        tiles.write(tiles.add(tiles.read(tile), tiles.scale(pivot_row, factors)));
                }
            }
        }
    }

    /// Swaps row `pivot` with a later one that is not zero in column `pivot`.
    #[cold]
    fn swap_in_pivot(&mut self, pivot: usize) {
        let other = (pivot..MAX_BLOCKS)
            .find(|&row| self.0[pivot / WORD][row][pivot % WORD] != 0)
            .expect("a decoder's rows are independent");
        for band in &mut self.0 {
            band.swap(pivot, other);
        }
    }
}

#[inline(always)]
fn tiles_of(band: &mut [[u8; WORD]; MAX_BLOCKS]) -> &mut [[u8; TILE]; BANDS] {
    bytemuck::cast_mut(band)
}
