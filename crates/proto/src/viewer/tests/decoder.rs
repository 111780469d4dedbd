use rand::Rng;
use rand_chacha::ChaCha8Rng;
use swarmcast_codec::{Digest, MAX_BLOCKS, encode};

use crate::Generation;
use crate::fixtures::{full_generation, rng};
use crate::viewer::parents::{ParentId, ParentSet};
use crate::viewer::receive::decoder::{Finding, GenerationDecoder};
use crate::wire::{CodedPacket, PacketHeader, TruncatedSeq};

const HONEST: ParentId = ParentId::new(1);
const SUSPECT: ParentId = ParentId::new(2);
const SEED: [u8; 16] = [9; 16];

#[derive(Clone, Copy, PartialEq)]
enum Packet {
    Good,
    /// Corrupt, and said to come from a verified generation.
    Lie,
    /// Corrupt, and passed on in good faith from a partly received one.
    Tainted,
}

struct Bench {
    truth: Generation,
    decoder: GenerationDecoder,
    rng: ChaCha8Rng,
}

impl Bench {
    fn new() -> Self {
        let truth = full_generation(1);
        Self { decoder: GenerationDecoder::new(truth.blocks().unwrap().0, None), truth, rng: rng() }
    }

    /// A full assembly that has failed its hash: `count` packets from the suspect, the rest honest.
    fn polluted(packet: Packet, count: usize) -> Self {
        let mut bench = Self::new();
        (0..count).for_each(|_| bench.receive(SUSPECT, packet, true));
        assert_eq!(bench.complete(), None);
        bench
    }

    fn receive(&mut self, sender: ParentId, packet: Packet, has_verified_data: bool) {
        let (layout, blocks) = self.truth.blocks().unwrap();
        let (coefficients, mut payload): ([u8; MAX_BLOCKS], _) =
            (self.rng.random(), vec![0; layout.block_len()]);
        encode(layout.shape, blocks, &coefficients, &mut payload);
        payload[self.rng.random_range(0..1_000)] ^= u8::from(packet != Packet::Good);
        let verified = packet != Packet::Tainted;
        let header = PacketHeader {
            seq: TruncatedSeq(1),
            len: layout.len,
            small_mtu: false,
            verified,
            request_id: 0,
            half_rank: 0,
            left: 0,
        };
        let coded = CodedPacket { header, coefficients: &coefficients, payload: &payload };
        self.decoder.absorb(&coded, sender, has_verified_data);
    }

    fn complete(&mut self) -> Option<Generation> {
        while self.decoder.missing() > 0 {
            self.receive(HONEST, Packet::Good, true);
        }
        self.decoder.verify(self.truth.manifest())
    }

    fn checksum_request(&mut self) -> Finding {
        let (layout, blocks) = self.truth.blocks().unwrap();
        self.decoder.cleanse(&SEED, &Digest::of(layout.shape, blocks, &SEED))
    }

    /// Whom the mended generation convicts.
    fn verdict(&mut self) -> ParentSet {
        assert_eq!(self.complete().as_ref(), Some(&self.truth));
        self.decoder.convict(&self.truth)
    }
}

#[test]
fn a_digest_costs_only_the_bad_packets_and_the_truth_convicts_whoever_vouched_for_them() {
    let mut bench = Bench::polluted(Packet::Lie, 3);
    let finding = bench.checksum_request();
    assert_eq!((finding.accused, finding.spreading), (SUSPECT.into(), false));
    assert_eq!(bench.decoder.missing(), 3);
    assert_eq!(bench.verdict(), SUSPECT.into());
}

#[test]
fn a_forwarder_that_did_not_vouch_for_its_bad_packets_is_never_blamed() {
    for count in [3, MAX_BLOCKS] {
        let mut bench = Bench::polluted(Packet::Tainted, count);
        assert_eq!(bench.decoder.sole_culprit(), None);
        let finding = bench.checksum_request();
        assert_eq!((finding.accused, finding.spreading), (ParentSet::EMPTY, true));
        bench.decoder.wipe();
        assert_eq!(bench.verdict(), ParentSet::EMPTY);
    }
}

#[test]
fn a_lying_digest_convicts_nobody() {
    let mut bench = Bench::polluted(Packet::Tainted, 1);
    let lie = Digest(std::array::from_fn(|_| bench.rng.random()));
    assert_eq!(bench.decoder.cleanse(&SEED, &lie).accused, HONEST.into());
    while bench.complete().is_none() {
        assert_eq!(bench.decoder.sole_culprit(), None);
        bench.checksum_request();
    }
    assert_eq!(bench.decoder.convict(&bench.truth), ParentSet::EMPTY);
}

#[test]
fn a_parent_that_vouched_for_the_whole_of_a_bad_generation_needs_no_digest_to_convict() {
    assert_eq!(Bench::polluted(Packet::Lie, MAX_BLOCKS).decoder.sole_culprit(), Some(SUSPECT));
    assert_eq!(Bench::polluted(Packet::Lie, MAX_BLOCKS - 1).decoder.sole_culprit(), None);
}

#[test]
fn whoever_takes_a_polluters_slot_does_not_take_its_blame() {
    for leaves_before_audit in [true, false] {
        let mut bench = Bench::polluted(Packet::Lie, 3);
        if leaves_before_audit {
            bench.decoder.forget(SUSPECT);
            bench.checksum_request();
        } else {
            bench.checksum_request();
            bench.decoder.forget(SUSPECT);
        }
        assert_eq!(bench.verdict(), ParentSet::EMPTY);
    }
}

#[test]
fn only_trusted_packets_are_passed_on_and_none_after_a_bad_hash() {
    let mut bench = Bench::new();
    bench.receive(HONEST, Packet::Good, true);
    bench.receive(SUSPECT, Packet::Lie, false);
    bench.receive(HONEST, Packet::Good, true);
    assert_eq!(bench.decoder.mix().rows, 0b101);
    assert_eq!(bench.complete(), None);
    assert_eq!(bench.decoder.mix().rows, 0);
}
