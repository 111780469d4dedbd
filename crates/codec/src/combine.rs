//! Weighted sums of rows: all of encoding and recoding, and most of decoding.
//!
//! Rows lie end to end in one slice. Sums stay in registers until every row has been added, so
//! the output is written once and never read.

use crate::Shape;
use crate::kernel::{Kernel, Lanes, Simd, TILE, Task, Tiles, WORD, Word};

/// Sets `out` to the sum of each block of `data` times its coefficient.
///
/// # Panics
/// If the length of `data`, `coefficients` or `out` does not fit `shape`.
pub fn encode(shape: Shape, data: &[u8], coefficients: &[u8], out: &mut [u8]) {
    assert!(data.len() == shape.len(), "data must fill the shape");
    assert!(coefficients.len() == shape.blocks(), "one coefficient for each block");
    assert!(out.len() == shape.block_len(), "a payload is as long as a block");
    Kernel::best().run(Combine { weights: coefficients, rows: data, out });
}

/// [`combine`] as a task of its own.
pub struct Combine<'a> {
    pub weights: &'a [u8],
    pub rows: &'a [u8],
    pub out: &'a mut [u8],
}

impl Task for Combine<'_> {
    type Output = ();

    #[inline(always)]
    fn run(self, simd: impl Simd) {
        combine(simd, self.weights, self.rows, self.out);
    }
}

/// Sets `out` to the sum of each row, as long as `out`, times its weight.
#[inline(always)]
pub fn combine(simd: impl Simd, weights: &[u8], rows: &[u8], out: &mut [u8]) {
    match out.len() {
        WORD => out.copy_from_slice(&combine_words(simd.tiles(), weights, rows).to_le_bytes()),
        TILE.. => combine_long(simd.wide(), weights, rows, out),
        _ => combine_short(simd.tiles(), weights, rows, out),
    }
}

/// For rows of one word, of which a tile holds eight.
#[inline(always)]
pub fn combine_words(tiles: impl Tiles, weights: &[u8], rows: &[u8]) -> Word {
    let (whole_weights, last_weights) = weights.as_chunks::<WORD>();
    let (whole_rows, last_rows) = rows[..weights.len() * WORD].as_chunks::<TILE>();
    let mut sum = tiles.repeat(0);
    for (weights, rows) in whole_weights.iter().zip(whole_rows) {
        let weights = tiles.factors(Word::from_le_bytes(*weights));
        sum = tiles.add(sum, tiles.scale(tiles.read(rows), weights));
    }
    if !last_weights.is_empty() {
        let weights = tiles.factors(Word::from_le_bytes(tiles.pad(last_weights).as_chunks().0[0]));
        sum = tiles.add(sum, tiles.scale(tiles.read(&tiles.pad(last_rows)), weights));
    }
    tiles.fold(sum)
}

/// For rows shorter than a tile.
#[inline(always)]
fn combine_short(tiles: impl Tiles, weights: &[u8], rows: &[u8], out: &mut [u8]) {
    let mut sum = tiles.repeat(0);
    for (&weight, row) in weights.iter().zip(rows.chunks(out.len())) {
        sum = tiles.add(sum, tiles.scale(tiles.read(&tiles.pad(row)), tiles.uniform(weight)));
    }
    out.copy_from_slice(&tiles.write(sum)[..out.len()]);
}

/// For rows of at least one vector.
#[inline(always)]
pub fn combine_long<L: Lanes>(lanes: L, weights: &[u8], rows: &[u8], out: &mut [u8]) {
    let len = out.len();
    let mut start = 0;
    while len - start >= 6 * L::WIDTH {
        start += combine_strip::<L, 6>(lanes, weights, rows, out, start);
    }
    while len - start >= 2 * L::WIDTH {
        start += combine_strip::<L, 2>(lanes, weights, rows, out, start);
    }
    while start < len {
        // A ragged end is covered by a vector that overlaps the one before it.
        start += combine_strip::<L, 1>(lanes, weights, rows, out, start.min(len - L::WIDTH));
    }
}

/// Fills `VECTORS` vectors of `out` from `start` on, and returns how many bytes that is.
#[inline(always)]
fn combine_strip<L: Lanes, const VECTORS: usize>(
    lanes: L,
    weights: &[u8],
    rows: &[u8],
    out: &mut [u8],
    start: usize,
) -> usize {
    let width = VECTORS * L::WIDTH;
    let mut sums = [lanes.zero(); VECTORS];
    let mut rest = rows;
    for &weight in weights {
        let row;
        (row, rest) = rest.split_at(out.len());
        let (strip, factor) = (&row[start..][..width], lanes.factor(weight));
        for (i, sum) in sums.iter_mut().enumerate() {
            *sum = lanes.mul_add(*sum, lanes.load(&strip[i * L::WIDTH..]), factor);
        }
    }
    let strip = &mut out[start..][..width];
    for (i, sum) in sums.into_iter().enumerate() {
        lanes.store(sum, &mut strip[i * L::WIDTH..]);
    }
    width
}
