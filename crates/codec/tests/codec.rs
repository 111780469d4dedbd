//! The codec as its callers see it.

use proptest::prelude::*;
use rand_chacha::ChaCha8Rng;
use rand_chacha::rand_core::{RngCore, SeedableRng};
use swarmcast_codec::{Decoder, Digest, MAX_BLOCKS, Shape, encode};

const SEED: [u8; 16] = *b"sixteen byte key";

/// Coefficients and payload.
type Packet = (Vec<u8>, Vec<u8>);

/// A generation, and the randomness to code it with.
#[derive(Debug)]
struct Source {
    shape: Shape,
    data: Vec<u8>,
    rng: ChaCha8Rng,
}

impl Source {
    fn new(shape: Shape, seed: u64) -> Self {
        let mut source = Self { shape, data: Vec::new(), rng: ChaCha8Rng::seed_from_u64(seed) };
        source.data = source.draw(shape.len());
        source
    }

    fn draw(&mut self, len: usize) -> Vec<u8> {
        let mut bytes = vec![0; len];
        self.rng.fill_bytes(&mut bytes);
        bytes
    }

    fn payload_for(&self, coefficients: &[u8]) -> Vec<u8> {
        let mut payload = vec![0; self.shape.block_len()];
        encode(self.shape, &self.data, coefficients, &mut payload);
        payload
    }

    /// Raises the rank by one, with a packet whose payload is off by `error`.
    fn add_row(&mut self, decoder: &mut Decoder, error: &[u8]) -> Packet {
        for _ in 0..16 {
            let coefficients = self.draw(self.shape.blocks());
            let mut payload = self.payload_for(&coefficients);
            payload.iter_mut().zip(error).for_each(|(byte, error)| *byte ^= error);
            if decoder.absorb(&coefficients, &payload) {
                return (coefficients, payload);
            }
        }
        panic!("{decoder:?} takes no random packet");
    }

    fn decoder_with(&mut self, rank: usize) -> (Decoder, Vec<Packet>) {
        let mut decoder = Decoder::new(self.shape);
        let packets = (0..rank).map(|_| self.add_row(&mut decoder, &[])).collect();
        (decoder, packets)
    }

    fn recode(&mut self, decoder: &Decoder) -> Packet {
        let mut packet = (self.draw(self.shape.blocks()), self.draw(self.shape.block_len()));
        decoder.recode(&self.draw(decoder.rank()), &mut packet.0, &mut packet.1);
        packet
    }

    /// A decoder that has learnt all that `from` knows, by recoding.
    fn relay(&mut self, from: &Decoder) -> Decoder {
        let mut to = Decoder::new(self.shape);
        for _ in 0..from.rank() + 16 {
            let (coefficients, payload) = self.recode(from);
            to.absorb(&coefficients, &payload);
        }
        to
    }

    /// Fills the decoder with honest packets and checks the result.
    fn assert_completes(&mut self, decoder: &mut Decoder) {
        while !decoder.is_full() {
            self.add_row(decoder, &[]);
        }
        let mut data = self.draw(self.shape.len());
        decoder.decode(&mut data);
        assert_eq!(data, self.data);
    }

    fn digest(&self) -> Digest {
        Digest::of(self.shape, &self.data, &SEED)
    }
}

fn rows(decoder: &Decoder) -> Vec<Packet> {
    (0..decoder.rank()).map(|i| decoder.row(i)).map(|(c, p)| (c.to_vec(), p.to_vec())).collect()
}

fn selected(packets: Vec<Packet>, mask: u32) -> Vec<Packet> {
    packets.into_iter().enumerate().filter(|(i, _)| mask >> i & 1 == 1).map(|(_, p)| p).collect()
}

fn sources() -> impl Strategy<Value = Source> {
    let blocks = prop_oneof![Just(MAX_BLOCKS), 1..=MAX_BLOCKS];
    let block_len = prop_oneof![Just(8), 1..=130usize, 1152..=1175usize];
    (blocks, block_len, any::<u64>())
        .prop_map(|(blocks, len, seed)| Source::new(Shape::new(blocks, len).unwrap(), seed))
}

proptest! {
    #[test]
    fn a_full_decoder_returns_the_data_and_takes_no_more(mut source in sources()) {
        let mut decoder = Decoder::new(source.shape);
        source.assert_completes(&mut decoder);
        let (coefficients, payload) = source.recode(&decoder);
        prop_assert!(!decoder.absorb(&coefficients, &payload));
    }

    #[test]
    fn recoding_passes_on_exactly_what_is_held(mut source in sources(), rank in 0..=MAX_BLOCKS) {
        let (mut first, packets) = source.decoder_with(rank.min(source.shape.blocks()));
        let mut second = source.relay(&first);
        prop_assert_eq!(second.rank(), first.rank());
        for (coefficients, payload) in rows(&second) {
            prop_assert_eq!(&payload, &source.payload_for(&coefficients));
            prop_assert!(!first.absorb(&coefficients, &payload));
        }
        prop_assert_eq!(rows(&first), packets);
        source.assert_completes(&mut second);
    }

    #[test]
    fn a_reset_decoder_forgets_its_last_generation(mut old in sources(), mut new in sources()) {
        let (mut decoder, _) = old.decoder_with(old.shape.blocks().div_ceil(2));
        decoder.reset(new.shape);
        prop_assert_eq!((decoder.rank(), decoder.shape()), (0, new.shape));
        new.assert_completes(&mut decoder);
    }

    #[test]
    fn retain_keeps_the_chosen_rows_and_frees_the_rest(mut source in sources(), mask: u32) {
        let (mut decoder, packets) = source.decoder_with(source.shape.blocks());
        decoder.retain(mask);
        prop_assert_eq!(rows(&decoder), selected(packets.clone(), mask));
        for (i, (coefficients, payload)) in packets.iter().enumerate() {
            prop_assert_eq!(decoder.absorb(coefficients, payload), mask >> i & 1 == 0);
        }
        source.assert_completes(&mut decoder);
    }

    #[test]
    fn one_flipped_bit_convicts_its_row_and_no_other(mut source in sources(), bad: u32) {
        let (mut decoder, blocks) = (Decoder::new(source.shape), source.shape.blocks());
        let bad = bad >> (MAX_BLOCKS - blocks);
        for row in 0..blocks {
            let mut error = vec![0; source.shape.block_len()];
            let at = source.rng.next_u32() as usize % error.len();
            error[at] = u8::from(bad >> row & 1 == 1) << (row % 8);
            source.add_row(&mut decoder, &error);
        }
        prop_assert_eq!(decoder.failing(&SEED, &source.digest()), bad);
    }
}

#[test]
fn cleansing_costs_a_row_for_each_error_up_to_six_and_then_every_bad_row() {
    for (errors, block_len) in (0..=10).flat_map(|errors| [(errors, 8), (errors, 1175)]) {
        let mut source = Source::new(Shape::new(MAX_BLOCKS, block_len).unwrap(), errors as u64);
        let (mut upstream, _) = source.decoder_with(20 - errors);
        for _ in 0..errors {
            let error = source.draw(block_len);
            source.add_row(&mut upstream, &error);
        }
        let mut decoder = source.relay(&upstream);
        let honest: Vec<_> = (0..12).map(|_| source.add_row(&mut decoder, &[])).collect();
        let spread_over = if errors == 0 { 0 } else { 20 };
        assert_eq!(decoder.failing(&SEED, &source.digest()), (1 << spread_over) - 1);

        decoder.cleanse(&SEED, &source.digest());

        assert_eq!(decoder.rank(), if errors <= 6 { 32 - errors } else { 12 }, "{errors} errors");
        assert_eq!(rows(&decoder)[20 - spread_over..][..12], honest);
        source.assert_completes(&mut decoder);
    }
}

#[test]
fn a_digest_uses_the_documented_vectors_and_is_zero_for_unused_blocks() {
    let mut key = [0; 32];
    key[..16].copy_from_slice(&SEED);
    let mut stream = [0; 8 * 300];
    ChaCha8Rng::from_seed(key).fill_bytes(&mut stream);

    // A block that is a unit vector picks out one element of each of the eight vectors.
    let mut blocks = [[0; 300]; 2];
    (blocks[0][3], blocks[1][299]) = (1, 1);
    let Digest(digest) = Digest::of(Shape::new(2, 300).unwrap(), blocks.as_flattened(), &SEED);
    assert_eq!(digest[..], [&stream[8 * 3..][..8], &stream[8 * 299..], &[0; 240]].concat());
}

#[test]
fn impossible_shapes_are_refused() {
    for (blocks, block_len) in [(0, 8), (33, 8), (32, 0), (32, 1 << 27), (2, usize::MAX)] {
        assert_eq!(Shape::new(blocks, block_len), None, "{blocks} x {block_len}");
    }
}
