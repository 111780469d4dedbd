//! Tells whether a coefficient vector is new, by keeping the span of those seen so far in reduced
//! row echelon form.
//!
//! The row whose leading one is in column `p` is row `p`, so the matrix is upper triangular, and
//! is stored as the ten 8 × 8 tiles on and above the diagonal. A band of eight rows that has no
//! pivot is zero, and a band of eight columns that are all pivots can never hold a remainder.
//! Skipping both leaves four to six tiles, a cache line each, for a typical insertion.

use crate::kernel::{TILE, Tiles, WORD, Word};
use crate::{MAX_BLOCKS, field};

/// Bands of eight rows, or of eight columns, in a coefficient matrix.
pub const BANDS: usize = MAX_BLOCKS / WORD;

/// The tiles, column band by column band. All zero when empty.
pub type Triangle = [[u8; TILE]; BANDS * (BANDS + 1) / 2];

const fn position(row_band: usize, column_band: usize) -> usize {
    column_band * (column_band + 1) / 2 + row_band
}

/// Adds `vector` to the span, unless it is already in it. `pivots` has a bit for each row in use.
#[inline(always)]
pub fn insert(
    tiles: impl Tiles,
    triangle: &mut Triangle,
    pivots: &mut u32,
    vector: &[u8; MAX_BLOCKS],
) -> bool {
    // Random vectors fill the rows in order. Giving each stage of that its own constant bounds
    // unrolls the loops; the last arm is right for any pivots.
    match (pivots.trailing_ones() / 8, pivots.leading_zeros() / 8) {
        (0, 3..) => insert_within::<1, 0>(tiles, triangle, pivots, vector),
        (1, 2..) => insert_within::<2, 1>(tiles, triangle, pivots, vector),
        (2, 1..) => insert_within::<3, 2>(tiles, triangle, pivots, vector),
        (3.., _) => insert_within::<4, 3>(tiles, triangle, pivots, vector),
        _ => insert_within::<4, 0>(tiles, triangle, pivots, vector),
    }
}

/// Only the first `USED` bands have pivots, and the first `FULL` have nothing else.
#[inline(always)]
fn insert_within<const USED: usize, const FULL: usize>(
    tiles: impl Tiles,
    triangle: &mut Triangle,
    pivots: &mut u32,
    vector: &[u8; MAX_BLOCKS],
) -> bool {
    let words: [Word; BANDS] = bytemuck::cast::<_, [Word; BANDS]>(*vector).map(Word::from_le);

    // In reduced form, the multiple of row `p` to take away is simply the vector's element `p`.
    let mut remainder = [0; BANDS];
    for column in FULL..BANDS {
        let mut sum = tiles.repeat(0);
        for row in 0..USED.min(column + 1) {
            let tile = tiles.read(&triangle[position(row, column)]);
            sum = tiles.add(sum, tiles.scale(tile, tiles.factors(words[row])));
        }
        remainder[column] = words[column] ^ tiles.fold(sum);
    }

    if remainder[FULL] != 0 {
        *pivots |= add_row(tiles, triangle, &remainder, FULL);
    } else if let Some(band) = remainder.iter().position(|&word| word != 0) {
        *pivots |= add_row(tiles, triangle, &remainder, band);
    } else {
        return false;
    }
    true
}

/// Makes a row of `remainder`, whose first non-zero word is in `band`, and clears its leading
/// column in the other rows. Returns that column's bit.
#[inline(always)]
fn add_row(
    tiles: impl Tiles,
    triangle: &mut Triangle,
    remainder: &[Word; BANDS],
    band: usize,
) -> u32 {
    let lead = remainder[band].trailing_zeros() as usize / 8;
    let scale = tiles.uniform(field::inverse((remainder[band] >> (8 * lead)) as u8));
    let mut new_row = [tiles.repeat(0); BANDS];
    for column in band..BANDS {
        new_row[column] = tiles.scale(tiles.repeat(remainder[column]), scale);
    }
    for row in 0..band + 1 {
        // The new row's place is zero so far, so adding it there once writes it.
        let own = if row == band { 1 << (8 * lead) } else { 0 };
        let factors = tiles.column_plus(&triangle[position(row, band)], lead, own);
        for column in band..BANDS {
            let tile = &mut triangle[position(row, column)];
            let change = tiles.scale(new_row[column], factors);
            *tile = tiles.write(tiles.add(tiles.read(tile), change));
        }
    }
    1 << (band * WORD + lead)
}
