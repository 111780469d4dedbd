//! Holds the code to `docs/spec/vectors/`. `make spec` rewrites the vectors that no longer hold.

use std::collections::BTreeMap;

use proptest::strategy::ValueTree;
use proptest::test_runner::TestRunner;
use serde_json::{Value, json};

use super::*;
use crate::fixtures::{assert_vectors, read_vectors};

/// How many values are drawn to find an example of each kind.
const DRAWS: usize = 3_000;

/// A family of messages, by the name that the vectors give it.
const FAMILIES: [&str; 3] = ["downstream", "upstream", "tracker"];

/// The vector for `bytes`, if they parse as one of `family` and are written back the same.
fn vector(family: &str, bytes: &[u8]) -> Option<(u8, Value)> {
    let (value, written) = match family {
        "downstream" => Downstream::parse(bytes).map(|it| (format!("{it:?}"), it.write())),
        "upstream" => Upstream::parse(bytes).map(|it| (format!("{it:?}"), it.write())),
        _ => TrackerMessage::parse(bytes).map(|it| (format!("{it:?}"), it.write())),
    }?;
    let kind = if family == "tracker" { bytes[0] } else { bytes[0] >> (8 - KIND_BITS) };
    (*written == *bytes && !value.contains("Unknown("))
        .then(|| (kind, json!({ "kind": kind, "bytes": hex::encode(bytes), "value": value })))
}

/// A coded packet of two bytes. Its body borrows, so no strategy can yield it.
fn coded_packet() -> Vec<u8> {
    let keepalive = Downstream { status: Status::default(), body: DownstreamBody::Keepalive };
    let mut bytes = keepalive.write().to_vec();
    bytes[0] |= 1 << (8 - KIND_BITS);
    [&bytes[..], &[0, 20, 0, 2, 0, 0x43, 0x53, 0xca, 0xfe]].concat()
}

fn examples(family: &str) -> Vec<Vec<u8>> {
    let strategy = match family {
        "downstream" => (status(), control())
            .prop_map(|(status, body)| Downstream { status, body }.write().to_vec())
            .boxed(),
        "upstream" => up().prop_map(|it| it.write().to_vec()).boxed(),
        _ => payload().prop_map(|it| it.write().to_vec()).boxed(),
    };
    let mut runner = TestRunner::deterministic();
    let drawn = (0..DRAWS).map(|_| strategy.new_tree(&mut runner).unwrap().current());
    drawn.chain((family == "downstream").then(coded_packet)).collect()
}

/// The published vector of each kind while it still parses, or else the shortest example that leaves
/// the fewest fields empty.
fn vectors(family: &str, published: &Value) -> BTreeMap<u8, Value> {
    let mut drawn: Vec<_> = examples(family).iter().filter_map(|it| vector(family, it)).collect();
    drawn.sort_by_cached_key(|(_, vector)| {
        let value = vector["value"].as_str().unwrap();
        std::cmp::Reverse((
            value.matches(": None").count() + value.matches("[]").count(),
            value.len(),
        ))
    });
    let kept =
        published.as_array().into_iter().flatten().filter_map(|published| {
            vector(family, &hex::decode(published["bytes"].as_str()?).ok()?)
        });
    drawn.into_iter().chain(kept).collect()
}

#[test]
fn every_kind_of_message_reads_and_writes_as_its_vector_says() {
    let published = read_vectors("messages");
    let found = FAMILIES.map(|family| (family, vectors(family, &published[family])));
    for (family, vectors) in &found {
        let is_known = match *family {
            "downstream" => DownstreamBody::is_known,
            "upstream" => Upstream::is_known,
            _ => TrackerMessage::is_known,
        };
        let missing = (0..=u8::MAX).find(|kind| is_known(*kind) && !vectors.contains_key(kind));
        assert_eq!(missing, None, "a kind of {family} message has no strategy in wire/tests.rs");
    }
    let lists = found.map(|(family, vectors)| (family, Value::from_iter(vectors.into_values())));
    assert_vectors("messages", Value::from_iter(lists));
}

#[test]
fn a_generation_is_signed_coded_and_checksummed_as_its_vector_says() {
    let (seq, len, seed, coefficients) = (20, 1_201, [9; 16], [0x53, 0xca]);
    let bytes: Vec<_> = (0..len).map(|at| (at % 251) as u8).collect();
    let manifest = generation(EPOCH, seq, len).manifest().clone();
    let generation = Generation::sign(manifest, bytes.clone(), &key());
    let (layout, blocks) = generation.blocks().unwrap();
    let mut payload = vec![0; layout.block_len()];
    swarmcast_codec::encode(layout.shape, blocks, &coefficients, &mut payload);
    let record = generation.to_record();
    let vector = json!({
        "secret_key": hex::encode([7; 32]),
        "stream_key": hex::encode(key().stream().0),
        "seq": seq,
        "bytes": hex::encode(bytes),
        "manifest": hex::encode(&record[..record.len() - blocks.len()]),
        "coefficients": hex::encode(coefficients),
        "payload": hex::encode(payload),
        "checksum_seed": hex::encode(seed),
        "checksum": hex::encode(Digest::of(layout.shape, blocks, &seed).0),
        "carrying_lanes": Lanes::carrying(seq, layout.shape.blocks()).bits(),
        "announcing_lanes": Lanes::announcing(seq).bits(),
    });
    assert_vectors("stream", vector);
}
