//! An initiator written from `docs/spec/connections.md`, which keeps that page and the code in step.

use chacha20poly1305::{AeadInOut, ChaCha20Poly1305, KeyInit};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha20Rng;

use super::world::*;
use crate::connection::noise::SeededResolver;
use crate::{ConnectionId, PeerKey};

#[test]
fn an_initiator_that_follows_the_document_is_understood() {
    let (mut world, from) = (World::new(), elsewhere(1));
    let (prologue, key) =
        ([&b"swarmcast link 1"[..], &[1; 32]].concat(), world.contact(PARENT).key);
    let pattern = "Noise_NK_25519_ChaChaPoly_BLAKE2s".parse().unwrap();
    let resolver = SeededResolver { entropy: [7; 32], own_key: PeerKey([0; 32]), marks: false };
    let builder = snow::Builder::with_resolver(pattern, Box::new(resolver));
    let builder = builder.prologue(&prologue).unwrap().remote_public_key(&key.0).unwrap();
    let (mut noise, mut boxed, mut text) = (builder.build_initiator().unwrap(), [0; 52], [0; 22]);
    noise.write_message(&[1, 9, 1, 2], &mut boxed).unwrap();
    world.inject(PARENT, from, &[&[6][..], b"my token", &[0; 8], &boxed].concat());

    let answer = world.intercept();
    assert_eq!(answer[..9], *b"\x08my token");
    noise.read_message(&answer[9..], &mut text).unwrap();
    assert_eq!(text, [3, 3, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 255, 255, 10, 0, 0, 1, 0, 9]);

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

#[test]
fn a_handshake_and_its_first_packets_are_as_their_vector_says() {
    use crate::connection::{Cipher, Noise};

    let (stream, entropies) = (crate::fixtures::key().stream(), [[3; 32], [4; 32]]);
    let (initiator, responder) =
        (Noise::new([1; 32], stream).without_aes(), Noise::new([2; 32], stream));
    let said = ([1, 1, 0, 5], *b"\x01\x01\0\x06\0\0\0\0\0\0\0\0\0\0\xff\xff\xc0\0\x02\x01\x13\x88");
    let (mut attempt, init) = initiator.connect(entropies[0], responder.key(), said.0).unwrap();
    let (down, _, response) = responder.answer(entropies[1], &init, said.1).unwrap();
    let (up, _) = Noise::finish(&mut attempt, &response).unwrap();
    let seal = |keys, id| {
        let (header, mut body, mut tag) = ([9, 0, id, 0, 0, 1], *b"hello", [0; 16]);
        Noise::seal(keys, 1, &header, &mut body, &mut tag);
        hex::encode([&header[..], &body, &tag].concat())
    };
    let [initiator_secret, responder_secret] = entropies.map(|seed| {
        hex::encode(
            ChaCha20Rng::from_seed(seed).random::<[u32; 8]>().map(u32::to_le_bytes).concat(),
        )
    });
    let vector = serde_json::json!({
        "stream_key": hex::encode(stream.0),
        "responder_static_secret": hex::encode([2; 32]),
        "responder_peer_key": hex::encode(responder.key().0),
        "initiator_ephemeral_secret": initiator_secret,
        "responder_ephemeral_secret": responder_secret,
        "noise_1_plaintext": hex::encode(said.0),
        "noise_1": hex::encode(init),
        "noise_2_plaintext": hex::encode(said.1),
        "noise_2": hex::encode(response),
        "plaintext": hex::encode("hello"),
        "sealed_by_initiator": seal(&up, 6),
        "sealed_by_responder": seal(&down, 5),
    });
    crate::fixtures::assert_vectors("connection", vector);
}

#[test]
fn aes_is_used_only_if_both_ends_have_it_and_nobody_between_can_change_that() {
    use ring::aead::{AES_256_GCM, Aad, LessSafeKey, Nonce, UnboundKey};

    use crate::connection::aead::Aes;
    use crate::connection::{Cipher, Noise};

    let node = |seed, has_aes| {
        let node = Noise::new([seed; 32], crate::fixtures::key().stream());
        if has_aes { node } else { node.without_aes() }
    };
    for (offers, takes) in [(false, false), (false, true), (true, false), (true, true)] {
        let (initiator, responder) = (node(1, offers), node(2, takes));
        let (mut attempt, init) = initiator.connect([3; 32], responder.key(), [0; 4]).unwrap();
        let (down, _, response) = responder.answer([4; 32], &init, [0; 22]).unwrap();
        let (mut altered_init, mut altered_response) = (init, response);
        altered_init[31] ^= 0x80;
        altered_response[31] ^= 0x80;
        assert!(responder.answer([4; 32], &altered_init, [0; 22]).is_none());
        assert!(Noise::finish(&mut attempt, &altered_response).is_none());
        let (up, _) = Noise::finish(&mut attempt, &response).unwrap();

        let (mut body, mut tag) = (*b"hello", [0; 16]);
        Noise::seal(&up, 0, b"header", &mut body, &mut tag);
        let key = UnboundKey::new(&AES_256_GCM, &attempt.dangerously_get_raw_split().0).unwrap();
        let (nonce, mut sealed) =
            (Nonce::assume_unique_for_key([0; 12]), [&body[..], &tag].concat());
        let is_aes =
            LessSafeKey::new(key).open_in_place(nonce, Aad::from(b"header"), &mut sealed).is_ok();
        assert_eq!(is_aes, offers && takes && Aes::is_fast());
        assert!(!Noise::open(&down, 1, b"header", &mut body.clone(), &tag));
        assert!(Noise::open(&down, 0, b"header", &mut body, &tag) && body == *b"hello");
    }
}
