//! What tells one picture from another in any container.

use super::*;

fn names(stream: &[u8], is_sound: bool) -> Vec<u64> {
    let mut namer = FrameNamer::default();
    let reads = stream.chunks(1_000).map(Some).chain([None]);
    reads
        .flat_map(|it| namer.push(it))
        .filter(|it| it.is_sound == is_sound)
        .map(|it| it.name)
        .collect()
}

fn in_ts(parts: &[Part]) -> Vec<Part> {
    read(TsHandling::Carry, as_ts(parts)).unwrap()
}

#[test]
fn a_frame_has_the_same_name_in_every_container() {
    let (flv, parts) = (ENCODER.flv().concat(), ENCODER.parts());
    assert_eq!(std::collections::BTreeSet::from_iter(names(&flv, false)).len(), 100);
    for (stream, is_sound) in
        [&parts, &in_ts(&parts)].into_iter().flat_map(|it| [(it, false), (it, true)])
    {
        assert_eq!(names(&concat(stream), is_sound), names(&flv, is_sound));
    }
}

#[test]
fn a_group_may_be_ended_after_any_picture() {
    let all = names(&ENCODER.flv().concat(), false);
    for (parts, count) in [ENCODER.parts(), in_ts(&ENCODER.parts())]
        .iter()
        .flat_map(|it| (1..25).map(move |count| (it, count)))
    {
        let mut parts = parts.clone();
        keep_pictures(&mut parts, count);
        assert_eq!(names(&concat(&parts), false), all[..count]);
    }
}

#[test]
fn a_generation_of_mp4_that_begins_like_a_packet_is_not_taken_for_one() {
    let mp4 = concat(&ENCODER.parts());
    let count = |cut: usize| {
        let mut reader = DigestReader::default();
        [&mp4[..cut], &mp4[cut..]].iter().for_each(|it| reader.push_bytes(it));
        reader.finish().len()
    };
    assert_eq!(count(mp4.iter().rposition(|&it| it == ts::SYNC).unwrap()), 100);
}
