//! Alone in its file, because counting replaces the allocator of the whole test program.

use swarmcast_codec::{Decoder, Shape, encode};

#[test]
fn a_decoder_allocates_once_however_many_generations_pass_through() {
    let (mut data, mut payload) = (vec![7; 32 * 1175], [0; 1175]);
    let allocations = allocation_counter::measure(|| {
        let mut decoder = Decoder::new(Shape::new(32, 1175).unwrap());
        for (blocks, block_len) in [(32, 1175), (32, 8), (5, 33)] {
            let shape = Shape::new(blocks, block_len).unwrap();
            let (data, payload) = (&mut data[..shape.len()], &mut payload[..block_len]);
            decoder.reset(shape);
            for block in 0..blocks {
                let coefficients = &mut [0; 32][..blocks];
                coefficients[block] = 3;
                encode(shape, data, coefficients, payload);
                decoder.absorb(coefficients, payload);
                decoder.recode(&[9; 32][..=block], coefficients, payload);
            }
            decoder.decode(data);
            decoder.retain(0b101);
        }
    });
    assert_eq!(allocations.count_total, 1);
}
