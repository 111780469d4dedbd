//! An initiator written from `docs/protocol-links.md`, which keeps that page and the code in step.

use chacha20poly1305::{AeadInOut, ChaCha20Poly1305, KeyInit};

use super::world::*;
use crate::ConnectionId;
use crate::connection::noise::SeededResolver;

#[test]
fn a_dialler_that_follows_the_document_is_understood() {
    let (mut world, from) = (World::new(), elsewhere(1));
    let (prologue, key) =
        ([&b"swarmcast link 1"[..], &[1; 32]].concat(), world.contact(PARENT).key);
    let pattern = "Noise_NK_25519_ChaChaPoly_BLAKE2s".parse().unwrap();
    let builder = snow::Builder::with_resolver(pattern, Box::new(SeededResolver([7; 32])));
    let builder = builder.prologue(&prologue).unwrap().remote_public_key(&key.0).unwrap();
    let (mut noise, mut boxed, mut text) = (builder.build_initiator().unwrap(), [0; 52], [0; 22]);
    noise.write_message(&[1, 9, 1, 2], &mut boxed).unwrap();
    world.inject(PARENT, from, &[&[6][..], b"my token", &[0; 8], &boxed].concat());

    let answer = world.intercept();
    assert_eq!(answer[..9], *b"\x08my token");
    noise.read_message(&answer[9..], &mut text).unwrap();
    assert_eq!(text, [1, 1, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 255, 255, 10, 0, 0, 1, 0, 9]);

    let (up, down) = noise.dangerously_get_raw_split();
    let seal = |key: [u8; 32], header: [u8; 6], mut body: [u8; 2]| {
        let nonce = [0, 0, 0, 0, header[5], header[4], header[3], 0, 0, 0, 0, 0];
        let cipher = ChaCha20Poly1305::new(&key.into());
        let tag = cipher.encrypt_inout_detached(&nonce.into(), &header, body.as_mut_slice().into());
        [&header[..], &body, &tag.unwrap()].concat()
    };
    world.inject(PARENT, from, &seal(up, [9, 0, 0, 3, 4, 5], *b"hi"));
    assert_eq!(
        world.heard(PARENT),
        [Heard::Answered(ConnectionId(0)), message(ConnectionId(0), b"hi")]
    );
    world.send(PARENT, ConnectionId(0), b"ho");
    assert_eq!(world.intercept(), seal(down, [9, 1, 2, 0, 0, 0], *b"ho"));
}
