//! A short, linear fingerprint of a generation, against which any single packet can be checked.

use rand_chacha::ChaCha8Rng;
use rand_chacha::rand_core::{RngCore, SeedableRng};

use crate::combine::combine_words;
use crate::kernel::{Kernel, Simd, Task, WORD, Word};
use crate::{MAX_BLOCKS, Shape};

/// For each block, its inner products with eight vectors drawn from a seed; then zeros.
///
/// Element `k` of vector `j` is byte `8k + j` of the ChaCha8 stream whose key is the seed followed
/// by zeros, with a zero nonce. A wrong packet made without knowing the seed agrees with the
/// digest once in 2⁶⁴ tries.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Digest(pub [u8; 256]);

impl Digest {
    /// The digest of a generation. Panics unless `data` fills `shape`.
    pub fn of(shape: Shape, data: &[u8], seed: &[u8; 16]) -> Self {
        assert!(data.len() == shape.len(), "data must fill the shape");
        Self(bytemuck::cast(fingerprints(data, shape.block_len(), seed).map(Word::to_le_bytes)))
    }
}

/// The eight inner products of each row of `len` bytes.
pub(crate) fn fingerprints(rows: &[u8], len: usize, seed: &[u8; 16]) -> [Word; MAX_BLOCKS] {
    let mut key = [0; 32];
    key[..seed.len()].copy_from_slice(seed);
    Kernel::best().run(Fingerprint { rows, len, vectors: ChaCha8Rng::from_seed(key) })
}

struct Fingerprint<'a> {
    rows: &'a [u8],
    len: usize,
    vectors: ChaCha8Rng,
}

impl Task for Fingerprint<'_> {
    type Output = [Word; MAX_BLOCKS];

    #[inline(always)]
    fn run(mut self, simd: impl Simd) -> Self::Output {
        /// The vectors are drawn this many elements at a time, to fit on the stack.
        const STRETCH: usize = 128;

        let mut products = [0; MAX_BLOCKS];
        let mut vectors = [0; STRETCH * WORD];
        for start in (0..self.len).step_by(STRETCH) {
            let count = STRETCH.min(self.len - start);
            self.vectors.fill_bytes(&mut vectors[..count * WORD]);
            for (product, row) in products.iter_mut().zip(self.rows.chunks_exact(self.len)) {
                *product ^= combine_words(simd.tiles(), &row[start..][..count], &vectors);
            }
        }
        products
    }
}
