//! What the tests of the core's crates share: a signed stream, and the specification's test vectors.

use std::net::SocketAddr;

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::stream::generation::MAX_GENERATION_LEN;
use crate::stream::signed_fields::term_fields::TERM;
use crate::stream::term::Term;
use crate::*;

/// The epoch of the stream.
pub const EPOCH: Epoch = Epoch { count: 1_000, nonce: 11, rendition: 0 };
/// The epoch after a restart.
pub const NEXT_EPOCH: Epoch = Epoch { count: 1_001, nonce: 12, rendition: 0 };
/// The most that play may be behind the origin.
pub const MAX_DELAY: TimeDelta = TimeDelta::secs(8);
/// The rate that its manifests claim.
pub const BITRATE: Rate = Rate::kbps(2_000);
/// The stream has a generation this often.
pub const PERIOD: TimeDelta = TimeDelta::millis(100);
/// It has a keyframe in one of this many.
pub const KEYFRAME_EVERY: u32 = 20;

/// So many milliseconds after the start.
pub fn at(millis: i64) -> Instant {
    Instant::ZERO + TimeDelta::millis(millis)
}

/// The same random numbers every time.
pub fn rng() -> ChaCha8Rng {
    ChaCha8Rng::seed_from_u64(1)
}

/// The origin's key.
pub fn key() -> SigningKey {
    SigningKey::from_bytes(&[7; 32])
}

/// A public address, in a range of its own.
pub fn address(host: u16) -> SocketAddr {
    let [high, low] = host.to_be_bytes();
    ([64, high, low, 1], 5000).into()
}

/// Generation `seq` of `epoch`, with `len` random bytes. An empty one ends the broadcast.
pub fn generation(epoch: Epoch, seq: u32, len: usize) -> Generation {
    let mut bytes = vec![0; len];
    ChaCha8Rng::seed_from_u64(seq.into()).fill(&mut bytes[..]);
    let manifest = Manifest {
        id: GenerationId { epoch, seq },
        time: PERIOD * i64::from(seq),
        bitrate: BITRATE,
        keyframe: len > 0 && seq.is_multiple_of(KEYFRAME_EVERY),
        last: len == 0,
        small_mtu: false,
        len: 0,
        hash: [0; 32],
        extensions: Default::default(),
        signature: [0; 64],
    };
    Generation::sign(manifest, bytes, &key())
}

/// The name of the `nth` term after the first of [`EPOCH`].
pub fn term(nth: u64) -> Epoch {
    Epoch { count: EPOCH.count + nth, nonce: (nth << 63) | (nth * 0x101 + 20), rendition: 0 }
}

/// The first `count` generations of the term `id`, which goes on from `tail`. Each has the bytes
/// that [`generation`] gives its sequence number, at `tail`'s length.
pub fn term_after(tail: &Generation, id: Epoch, count: u32) -> Vec<Generation> {
    let (from, parent) = (tail.id().seq + 1, tail.manifest().term().check());
    let mut follows = tail.manifest().short_hash();
    let sign = |seq| {
        let like = generation(tail.id().epoch, seq, tail.manifest().len.into());
        let mut manifest = like.manifest().clone();
        manifest.extensions.set(TERM, &Term { id, from, parent, follows });
        follows = manifest.short_hash();
        Generation::sign(manifest, like.bytes().to_vec(), &key())
    };
    (from..from + count).map(sign).collect()
}

/// A generation with the most blocks that there can be.
pub fn full_generation(seq: u32) -> Generation {
    generation(EPOCH, seq, MAX_GENERATION_LEN)
}

fn vectors_path(name: &str) -> String {
    format!("{}/../../docs/spec/vectors/{name}.json", env!("CARGO_MANIFEST_DIR"))
}

/// One file of the specification's test vectors, or null if it cannot be read.
pub fn read_vectors(name: &str) -> serde_json::Value {
    let text = std::fs::read(vectors_path(name)).unwrap_or_default();
    serde_json::from_slice(&text).unwrap_or_default()
}

/// Fails unless that file says what the code has `found`. Under `make spec`, it writes the file.
#[track_caller]
pub fn assert_vectors(name: &str, found: serde_json::Value) {
    if std::env::var_os("UPDATE_VECTORS").is_some() {
        std::fs::write(vectors_path(name), format!("{found:#}\n")).unwrap();
    }
    assert!(
        read_vectors(name) == found,
        "the code departs from docs/spec/vectors/{name}.json; if it is meant to, run `make spec`"
    );
}
