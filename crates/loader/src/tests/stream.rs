//! Reading the swarm's stream into the store.

use swarmcast_media::objects::{Item, ItemReader};

use super::*;
use crate::store::Store;

fn example() -> Vec<u8> {
    let spec = include_str!("../../../../docs/spec/hls.md");
    let example = spec.split("```hex").nth(1).and_then(|it| it.split("```").next()).unwrap();
    hex::decode(String::from_iter(example.split_whitespace())).unwrap()
}

fn read(
    store: &mut Store,
    reader: &mut ItemReader,
    bytes: &[u8],
    is_keyframe: bool,
) -> Vec<Vec<u32>> {
    let mut ladders = Vec::new();
    reader.push(bytes, is_keyframe, |item| match item {
        Item::Ladder(ladder) => ladders.push(ladder),
        Item::Piece(piece) => store.add(Instant::ZERO, &piece, &[]),
        Item::Root(_) => {}
    });
    ladders
}

#[test]
fn the_specifications_example_is_read_wherever_a_generation_ends() {
    let keyframe = example();
    for cut in 1..=keyframe.len() {
        let (mut store, mut reader) = Default::default();
        let mut ladders = read(&mut store, &mut reader, &keyframe[..cut], true);
        ladders.extend(read(&mut store, &mut reader, &keyframe[cut..], false));
        assert_eq!(ladders, [[2_000_000]]);
        assert_eq!(store.take(&["v/1.ts".into()]), b"video");
    }
}

#[test]
fn after_a_gap_nothing_is_read_before_a_keyframe() {
    let (mut rig, bytes) = (Rig::proven(false), noise(10_000));
    let keyframe = piece(&name_of("/1.ts"), 0, &bytes, 0..bytes.len());
    rig.loader.on_generation(rig.now, &keyframe[..keyframe.len() - 2], true);
    rig.loader.on_skip();
    rig.loader.on_generation(rig.now, &keyframe, false);
    rig.load(wanted(&format!("{CDN}/1.ts")), &bytes);
    assert_eq!(rig.asked, [None]);
}

#[test]
fn a_fuzzed_stream_never_yields_a_piece_outside_its_object() {
    let (mut seed, mut pieces, mut reader, twice) =
        (1u64, 0, ItemReader::default(), example().repeat(2));
    let mut random = |below: usize| {
        seed = seed * 48_271 % 2_147_483_647;
        seed as usize % below
    };
    for _ in 0..100_000 {
        let mut bytes = twice.clone();
        for _ in 0..random(4) {
            bytes[random(twice.len())] = [0, 8, 255, random(256) as u8][random(4)];
        }
        bytes.truncate(random(2 * twice.len()));
        reader.push(&bytes, random(2) == 0, |item| {
            if let Item::Piece(piece) = item {
                assert!(piece.offset + piece.bytes.len() <= piece.total && piece.total <= 32 << 20);
                pieces += 1;
            }
        });
    }
    assert!(pieces > 10_000);
}

#[test]
fn the_store_knows_what_is_missing_and_never_joins_two_objects_of_one_name() {
    let (mut store, mut reader) = Default::default();
    let mut add = |digest, range| {
        read(&mut store, &mut reader, &piece("a", digest, &[0; 100], range), true);
        store.find(&["a".into()]).unwrap().missing()
    };
    let pieces = [(1, 0..40), (2, 40..100), (3, 0..10), (3, 20..30), (3, 30..100), (4, 0..100)];
    assert_eq!(
        pieces.map(|(digest, range)| add(digest, range)),
        [40..100, 0..40, 10..100, 0..100, 0..20, 100..100]
    );
}
