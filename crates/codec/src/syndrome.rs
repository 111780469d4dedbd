//! Finds and removes a decoder's polluted rows, given a digest from someone who has the generation.
//!
//! A row's syndrome is its payload's fingerprint minus the one that the digest predicts. It depends
//! only on the row's error, and linearly, so an error that recoding has spread over many rows can
//! be cancelled between them.

use crate::digest::fingerprints;
use crate::kernel::{WORD, Word};
use crate::{Decoder, Digest, MAX_BLOCKS, Shape, encode, field};

/// The most independent errors to cancel. Syndromes have eight dimensions, and the two to spare
/// make it unlikely (about 2⁻¹⁶) that a further error hides in the span of these.
const MAX_ERRORS: usize = 6;

impl Decoder {
    /// The rows that disagree with `digest`, as a bit mask. Bit 0 is the first row.
    pub fn failing(&self, seed: &[u8; 16], digest: &Digest) -> u32 {
        non_zero(&self.syndromes(seed, digest))
    }

    /// Leaves only rows that agree with `digest`.
    ///
    /// Those that already agree stay, first and in order. If the others hold at most six
    /// independent errors, the combinations of them in which the errors cancel follow, so that each
    /// error costs one row. Otherwise they are dropped.
    pub fn cleanse(&mut self, seed: &[u8; 16], digest: &Digest) {
        let syndromes = self.syndromes(seed, digest);
        let salvaged: Vec<_> = cancelling_weights(&syndromes)
            .iter()
            .map(|weights| {
                let mut packet = vec![0; self.shape().blocks() + self.shape().block_len()];
                let (coefficients, payload) = packet.split_at_mut(self.shape().blocks());
                self.recode(&weights[..self.rank()], coefficients, payload);
                packet
            })
            .collect();
        self.retain(!non_zero(&syndromes));
        for packet in salvaged {
            let (coefficients, payload) = packet.split_at(self.shape().blocks());
            self.absorb(coefficients, payload);
        }
    }

    /// Zero beyond the rank.
    fn syndromes(&self, seed: &[u8; 16], digest: &Digest) -> [Word; MAX_BLOCKS] {
        const DIGEST: Shape = Shape::new(MAX_BLOCKS, WORD).unwrap();

        let (coefficients, payloads) = self.rows();
        let mut syndromes = fingerprints(payloads, self.shape().block_len(), seed);
        for (syndrome, coefficients) in syndromes.iter_mut().zip(coefficients) {
            let mut predicted = [0; WORD];
            encode(DIGEST, &digest.0, coefficients, &mut predicted);
            *syndrome ^= Word::from_le_bytes(predicted);
        }
        syndromes
    }
}

fn non_zero(syndromes: &[Word; MAX_BLOCKS]) -> u32 {
    syndromes.iter().rev().fold(0, |mask, &syndrome| mask << 1 | u32::from(syndrome != 0))
}

/// A basis of the weightings of failing rows whose syndromes sum to zero; none if there are too
/// many errors to trust them.
fn cancelling_weights(syndromes: &[Word; MAX_BLOCKS]) -> Vec<[u8; MAX_BLOCKS]> {
    let mut errors: Vec<(usize, Mixture)> = Vec::new();
    let mut cancelling = Vec::new();
    for (row, syndrome) in syndromes.iter().enumerate().filter(|(_, syndrome)| **syndrome != 0) {
        let mut mixture = Mixture { syndrome: syndrome.to_le_bytes(), weights: [0; MAX_BLOCKS] };
        mixture.weights[row] = 1;
        for (lead, error) in &errors {
            mixture.cancel(*lead, error);
        }
        match mixture.syndrome.iter().position(|&element| element != 0) {
            None => cancelling.push(mixture.weights),
            Some(_) if errors.len() == MAX_ERRORS => return Vec::new(),
            Some(lead) => errors.push((lead, mixture)),
        }
    }
    cancelling
}

/// A weighted sum of rows, and its syndrome.
struct Mixture {
    syndrome: [u8; WORD],
    weights: [u8; MAX_BLOCKS],
}

impl Mixture {
    /// Adds the multiple of `other` that clears element `lead` of the syndrome.
    fn cancel(&mut self, lead: usize, other: &Self) {
        let factor = field::mul(self.syndrome[lead], field::inverse(other.syndrome[lead]));
        let add = |sum: &mut [u8], term: &[u8]| {
            sum.iter_mut().zip(term).for_each(|(sum, &term)| *sum ^= field::mul(term, factor));
        };
        add(&mut self.syndrome, &other.syndrome);
        add(&mut self.weights, &other.weights);
    }
}
