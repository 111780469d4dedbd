//! The same work in the `rlnc` and `rlnc-simdx` crates, each through its fastest public interface.

use std::hint::black_box;

use rlnc_simdx::{CodedPacket, SimpleRng};
use swarmcast_codec::Shape;

use crate::Work;
use crate::ours::{data, rng};

/// Enough beyond the number of blocks to be sure of full rank.
const SPARE_PACKETS: usize = 2;

fn rlnc_encoder(shape: Shape) -> rlnc::full::Encoder {
    // It appends a byte to mark the end.
    let mut data = data(shape);
    data.pop();
    let encoder = rlnc::full::Encoder::new(data, shape.blocks()).unwrap();
    assert_eq!(encoder.get_piece_byte_len(), shape.block_len());
    encoder
}

fn rlnc_packets(shape: Shape, count: usize) -> Vec<Vec<u8>> {
    let (encoder, mut rng) = (rlnc_encoder(shape), rng());
    (0..count).map(|_| encoder.code(&mut rng)).collect()
}

pub fn rlnc_encoding(shape: Shape) -> Work {
    let (encoder, mut rng) = (rlnc_encoder(shape), rng());
    let mut packet = encoder.code(&mut rng);
    Box::new(move || {
        encoder.code_with_buf(&mut rng, black_box(&mut packet)).unwrap();
        1
    })
}

pub fn rlnc_recoding(shape: Shape) -> Work {
    let packets = rlnc_packets(shape, shape.blocks());
    let (mut packet, mut rng) = (packets[0].clone(), rng());
    let mut recoder =
        rlnc::full::Recoder::new(packets.concat(), packet.len(), shape.blocks()).unwrap();
    Box::new(move || {
        recoder.recode_with_buf(&mut rng, black_box(&mut packet)).unwrap();
        1
    })
}

pub fn rlnc_decoding(shape: Shape) -> Work {
    let packets = rlnc_packets(shape, shape.blocks() + SPARE_PACKETS);
    Box::new(move || {
        let mut decoder = rlnc::full::Decoder::new(shape.block_len(), shape.blocks()).unwrap();
        for packet in &packets {
            // Its errors here only say that a packet was not needed.
            let _ = decoder.decode(packet);
        }
        black_box(decoder.get_decoded_data().unwrap());
        shape.blocks()
    })
}

fn simdx_encoder(shape: Shape) -> impl FnMut() -> CodedPacket {
    let blocks: Vec<&[u8]> = data(shape).leak().chunks(shape.block_len()).collect();
    let encoder = rlnc_simdx::Encoder::new(shape.blocks(), shape.block_len()).unwrap();
    let mut rng = SimpleRng::new(1);
    move || encoder.encode_random(&blocks, &mut rng).unwrap()
}

fn simdx_packets(shape: Shape, count: usize) -> Vec<CodedPacket> {
    std::iter::repeat_with(simdx_encoder(shape)).take(count).collect()
}

pub fn simdx_encoding(shape: Shape) -> Work {
    let mut encode = simdx_encoder(shape);
    Box::new(move || {
        black_box(encode());
        1
    })
}

pub fn simdx_recoding(shape: Shape) -> Work {
    let (packets, mut rng) = (simdx_packets(shape, shape.blocks()), SimpleRng::new(2));
    Box::new(move || {
        black_box(rlnc_simdx::Recoder::recode(&packets, &mut rng).unwrap());
        1
    })
}

pub fn simdx_decoding(shape: Shape) -> Work {
    let packets = simdx_packets(shape, shape.blocks() + SPARE_PACKETS);
    Box::new(move || {
        let mut decoder = rlnc_simdx::Decoder::new(shape.blocks(), shape.block_len()).unwrap();
        let mut packets = packets.iter();
        while !decoder.is_complete() {
            // It takes ownership; the clone stands for the copy out of a datagram, as in `absorb`.
            decoder.receive(packets.next().unwrap().clone()).unwrap();
        }
        black_box(decoder.decode().unwrap().unwrap());
        shape.blocks()
    })
}
