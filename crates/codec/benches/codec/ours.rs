//! This crate's work. Encoding and recoding include drawing the weights from ChaCha; decoding
//! includes absorbing a whole generation's packets.

use std::hint::black_box;

use rand_chacha::ChaCha8Rng;
use rand_chacha::rand_core::{RngCore, SeedableRng};
use swarmcast_codec::{Decoder, Digest, MAX_BLOCKS, Shape, encode};

use crate::Work;

pub fn rng() -> ChaCha8Rng {
    ChaCha8Rng::seed_from_u64(1)
}

pub fn data(shape: Shape) -> Vec<u8> {
    let mut data = vec![0; shape.len()];
    ChaCha8Rng::seed_from_u64(2).fill_bytes(&mut data);
    data
}

/// A full decoder, whose rows also serve as packets.
fn filled(shape: Shape) -> Decoder {
    let (mut rng, data, mut decoder) = (rng(), data(shape), Decoder::new(shape));
    let (mut coefficients, mut payload) = ([0; MAX_BLOCKS], vec![0; shape.block_len()]);
    while !decoder.is_full() {
        rng.fill_bytes(&mut coefficients);
        encode(shape, &data, &coefficients, &mut payload);
        decoder.absorb(&coefficients, &payload);
    }
    decoder
}

pub fn encoding(shape: Shape) -> Work {
    let (mut rng, data) = (rng(), data(shape));
    let (mut coefficients, mut payload) = ([0; MAX_BLOCKS], vec![0; shape.block_len()]);
    Box::new(move || {
        rng.fill_bytes(&mut coefficients);
        encode(shape, &data, &coefficients, black_box(&mut payload));
        1
    })
}

pub fn recoding(shape: Shape) -> Work {
    recoding_from(vec![filled(shape)])
}

pub fn decoding(shape: Shape) -> Work {
    let (packets, mut decoder) = (filled(shape), Decoder::new(shape));
    let mut out = vec![0; shape.len()];
    let mut decode = move |out: &mut [u8]| {
        decoder.reset(shape);
        while !decoder.is_full() {
            absorb_next(&mut decoder, &packets);
        }
        decoder.decode(out);
        shape.blocks()
    };
    decode(&mut out);
    assert_eq!(out, data(shape));
    Box::new(move || decode(black_box(&mut out)))
}

pub fn digesting(shape: Shape) -> Work {
    let data = data(shape);
    Box::new(move || {
        black_box(Digest::of(shape, &data, black_box(&[7; 16])));
        shape.blocks()
    })
}

/// As in the simulator, each packet goes to a decoder that may have any rank and, in a large
/// crowd, has long left the cache.
pub fn absorbing_in_crowd(shape: Shape, decoders: usize) -> Work {
    let (mut rng, packets, mut crowd) = (rng(), filled(shape), crowd(shape, decoders));
    Box::new(move || {
        let decoder = &mut crowd[pick(&mut rng, decoders)];
        if decoder.is_full() {
            decoder.reset(shape);
        }
        absorb_next(decoder, &packets);
        1
    })
}

pub fn recoding_in_crowd(shape: Shape, decoders: usize) -> Work {
    recoding_from(crowd(shape, decoders))
}

fn recoding_from(crowd: Vec<Decoder>) -> Work {
    let (mut rng, mut weights) = (rng(), [0; MAX_BLOCKS]);
    let (mut coefficients, mut payload) = ([0; MAX_BLOCKS], vec![0; crowd[0].shape().block_len()]);
    Box::new(move || {
        let decoder = &crowd[pick(&mut rng, crowd.len())];
        rng.fill_bytes(&mut weights);
        let weights = &weights[..decoder.rank()];
        decoder.recode(weights, black_box(&mut coefficients), black_box(&mut payload));
        1
    })
}

/// Decoders of every rank from one to full.
fn crowd(shape: Shape, decoders: usize) -> Vec<Decoder> {
    let packets = filled(shape);
    let with_rank = |rank| {
        let mut decoder = Decoder::new(shape);
        (0..rank).for_each(|_| absorb_next(&mut decoder, &packets));
        decoder
    };
    (0..decoders).map(|i| with_rank(1 + i % shape.blocks())).collect()
}

fn absorb_next(decoder: &mut Decoder, packets: &Decoder) {
    let (coefficients, payload) = packets.row(decoder.rank());
    assert!(decoder.absorb(coefficients, payload));
}

fn pick(rng: &mut ChaCha8Rng, count: usize) -> usize {
    ((u64::from(rng.next_u32()) * count as u64) >> 32) as usize
}
