//! Every kernel that this processor can run, against arithmetic done one element at a time.

use proptest::collection::vec;
use proptest::prelude::*;

use super::*;
use crate::combine::{Combine, combine_long};
use crate::echelon::{self, Triangle};
use crate::solve::Solve;
use crate::{MAX_BLOCKS, Shape, field};

fn reference_combine(weights: &[u8], rows: &[u8], len: usize) -> Vec<u8> {
    let terms = || weights.iter().zip(rows.chunks(len));
    (0..len).map(|i| terms().fold(0, |sum, (&w, row)| sum ^ field::mul(w, row[i]))).collect()
}

/// Which vectors are independent of those before them.
fn reference_innovative(vectors: &[[u8; MAX_BLOCKS]]) -> Vec<bool> {
    let mut basis: Vec<(usize, [u8; MAX_BLOCKS])> = Vec::new();
    let insert = |mut vector: [u8; MAX_BLOCKS]| {
        for (lead, row) in &basis {
            let factor = field::mul(vector[*lead], field::inverse(row[*lead]));
            vector = std::array::from_fn(|i| vector[i] ^ field::mul(factor, row[i]));
        }
        let lead = vector.iter().position(|&element| element != 0);
        basis.extend(lead.map(|lead| (lead, vector)));
        lead.is_some()
    };
    vectors.iter().copied().map(insert).collect()
}

struct Innovative<'a>(&'a [[u8; MAX_BLOCKS]]);

impl Task for Innovative<'_> {
    type Output = Vec<bool>;

    fn run(self, simd: impl Simd) -> Vec<bool> {
        let (mut triangle, mut pivots) = (<Triangle as bytemuck::Zeroable>::zeroed(), 0);
        let insert = |vector| echelon::insert(simd.tiles(), &mut triangle, &mut pivots, vector);
        self.0.iter().map(insert).collect()
    }
}

struct CombineNarrow<'a>(Combine<'a>);

impl Task for CombineNarrow<'_> {
    type Output = ();

    fn run(self, simd: impl Simd) {
        combine_long(simd.narrow(), self.0.weights, self.0.rows, self.0.out);
    }
}

/// From dense to mostly zero, so that pivots come out of order and vectors are often dependent.
fn vectors() -> impl Strategy<Value = Vec<[u8; MAX_BLOCKS]>> {
    prop_oneof![Just(0.0), Just(0.2), 0.0..0.97].prop_flat_map(|zeros| {
        let element = (prop::bool::weighted(zeros), any::<u8>());
        let element = element.prop_map(|(zero, element)| if zero { 0 } else { element });
        vec(prop::array::uniform32(element), 48)
    })
}

fn block_len() -> impl Strategy<Value = usize> {
    prop_oneof![Just(WORD), 1..=130usize, 1..=1200usize]
}

#[test]
fn every_kernel_knows_every_product() {
    let elements: Vec<u8> = (0..=255).collect();
    for kernel in Kernel::available() {
        for (factor, len) in (0..=255).flat_map(|factor| [(factor, WORD), (factor, 256)]) {
            for rows in elements.chunks(len) {
                let mut out = vec![0; len];
                kernel.run(Combine { weights: &[factor], rows, out: &mut out });
                assert_eq!(out, reference_combine(&[factor], rows, len), "{kernel:?}");
            }
        }
    }
}

proptest! {
    #[test]
    fn every_kernel_combines_rows_of_any_length(
        (len, rows) in block_len().prop_flat_map(|len| (Just(len), vec(any::<u8>(), 32 * len))),
        weights in vec(any::<u8>(), 0..=MAX_BLOCKS),
    ) {
        let (weights, rows) = (&weights, &rows[..weights.len() * len]);
        let expected = reference_combine(weights, rows, len);
        for kernel in Kernel::available() {
            let mut out = vec![0xaa; len];
            kernel.run(Combine { weights, rows, out: &mut out });
            prop_assert_eq!(&out, &expected, "{:?}", kernel);
            if len >= MAX_BLOCKS {
                out.fill(0xaa);
                kernel.run(CombineNarrow(Combine { weights, rows, out: &mut out }));
                prop_assert_eq!(&out, &expected, "narrow {:?}", kernel);
            }
        }
    }

    #[test]
    fn every_kernel_tells_new_vectors_from_dependent_ones(mut vectors in vectors(), at in 2..40usize) {
        let mixture = reference_combine(&[5; 40][..at], vectors.as_flattened(), MAX_BLOCKS);
        vectors[at].copy_from_slice(&mixture);
        let expected = reference_innovative(&vectors);
        for kernel in Kernel::available() {
            prop_assert_eq!(&kernel.run(Innovative(&vectors)), &expected, "{:?}", kernel);
        }
    }

    #[test]
    fn every_kernel_solves_for_the_blocks(
        mut vectors in vectors(),
        blocks in prop_oneof![Just(MAX_BLOCKS), 1..=MAX_BLOCKS],
        (len, data) in block_len().prop_flat_map(|len| (Just(len), vec(any::<u8>(), 32 * len))),
    ) {
        // Unit vectors complete the rank, whatever was drawn.
        vectors.extend((0..blocks).map(|one| std::array::from_fn(|i| u8::from(i == one))));
        vectors.iter_mut().for_each(|vector| vector[blocks..].fill(0));
        let mut innovative = reference_innovative(&vectors).into_iter();
        vectors.retain(|_| innovative.next().unwrap());

        let (shape, data) = (Shape::new(blocks, len).unwrap(), &data[..blocks * len]);
        let payloads: Vec<u8> = vectors.iter().flat_map(|v| reference_combine(v, data, len)).collect();
        for kernel in Kernel::available() {
            let mut out = vec![0xaa; data.len()];
            kernel.run(Solve { shape, coefficients: &vectors, payloads: &payloads, data: &mut out });
            prop_assert_eq!(&out, data, "{:?}", kernel);
        }
    }
}
