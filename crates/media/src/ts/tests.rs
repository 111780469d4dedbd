use std::time::Duration;

use proptest::prelude::*;

use super::samples::*;
use super::*;

struct Outcome {
    bytes: Vec<u8>,
    starts: Vec<usize>,
    damage: Damage,
}

fn read(input: &[u8], step: usize) -> Result<Outcome, InputError> {
    let (mut reader, mut chunks) = (Reader::default(), Vec::new());
    for bytes in input.chunks(step) {
        chunks.extend(reader.push(bytes)?);
    }
    chunks.extend(reader.finish()?);
    let mut outcome = Outcome { bytes: Vec::new(), starts: Vec::new(), damage: reader.damage() };
    for chunk in chunks {
        assert!(!chunk.packets.is_empty() && chunk.packets.len().is_multiple_of(PACKET_BYTES));
        outcome.starts.extend(chunk.keyframe.then_some(outcome.bytes.len()));
        outcome.bytes.extend(chunk.packets);
    }
    Ok(outcome)
}

/// `T`: tables. `K`: a keyframe. `p`: another frame. `a`: audio, flagged as ffmpeg flags it.
fn stream(script: &str) -> Vec<u8> {
    let part = |letter| match letter {
        'T' => tables(&[(AAC, AUDIO_PID), (H264, VIDEO_PID)]),
        'K' => frame(VIDEO_PID, true, 0x09),
        'p' => frame(VIDEO_PID, false, 0x41),
        _ => frame(AUDIO_PID, true, 0),
    };
    script.chars().flat_map(part).collect()
}

fn assert_starts(script: &str, at_letters: &[usize]) {
    let expected: Vec<_> = at_letters.iter().map(|&at| stream(&script[..at]).len()).collect();
    for step in [1, 187, 188, 1000, 1 << 16] {
        let outcome = read(&stream(script), step).unwrap();
        assert_eq!(outcome.starts, expected, "{script} in steps of {step}");
        assert_eq!(outcome.bytes, stream(script));
        assert_eq!(outcome.damage, Damage::default());
    }
}

#[test]
fn a_start_is_marked_at_the_tables_before_a_video_keyframe() {
    assert_starts("pTpTKppTapTaKp", &[3, 10]);
}

#[test]
fn a_muxer_whose_tables_ignore_keyframes_still_gets_starts() {
    assert_starts("TppTpKpTppKTKTpK", &[3, 7, 11, 13]);
}

#[test]
fn keyframes_are_found_by_their_headers_when_the_muxer_does_not_flag_them() {
    for (stream_type, key, other) in [(H264, 0x67, 0x41), (0x24, 0x40, 0x02), (0x02, 0xb3, 0x00)] {
        let group = |unit| [tables(&[(stream_type, VIDEO_PID)]), frame(VIDEO_PID, false, unit)];
        let input = [group(other), group(key)].concat().concat();
        assert_eq!(read(&input, 500).unwrap().starts, [input.len() / 2]);
    }
}

#[test]
fn radio_can_start_at_any_tables() {
    let input = [tables(&[(AAC, AUDIO_PID)]), frame(AUDIO_PID, false, 0)].concat().repeat(2);
    assert_eq!(read(&input, 500).unwrap().starts, [0, input.len() / 2]);
}

#[test]
fn live_packets_are_passed_on_without_waiting_for_more() {
    let mut reader = Reader::default();
    for script in ["TK", "p", "Tp", "a"] {
        let chunks = reader.push(&stream(script)).unwrap();
        assert_eq!(chunks, [Chunk { packets: stream(script), keyframe: script == "TK" }]);
    }
}

#[test]
fn tables_that_nothing_follows_do_not_hold_packets_for_ever() {
    let mut reader = Reader::default();
    reader.push(&stream("TKT")).unwrap();
    assert!(!reader.push(&stream("a").repeat(2_000)).unwrap().is_empty());
}

#[test]
fn rubbish_between_packets_is_counted_and_costs_no_packet() {
    let (half, rubbish) = (stream("TKpp"), [0x00, 0x47, 0x10].repeat(333));
    let input = [&half[..], &rubbish, &half, &rubbish[..5], &half].concat();
    for step in [61, 1 << 16] {
        let outcome = read(&input, step).unwrap();
        assert_eq!(outcome.bytes, half.repeat(3));
        assert_eq!(outcome.starts.len(), 3);
        assert_eq!(outcome.damage, Damage { places: 2, bytes: 1004 });
    }
}

#[test]
fn a_packet_cut_short_is_left_out() {
    let half = stream("TKpp");
    let input = [&half[..], &half[..100], &half, &half[..50]].concat();
    let outcome = read(&input, 1 << 16).unwrap();
    assert_eq!(outcome.bytes, half.repeat(2));
    assert_eq!(outcome.damage, Damage { places: 2, bytes: 150 });
}

#[test]
fn other_input_is_refused_with_the_reason() {
    assert_eq!(read(b"", 1).err(), Some(InputError::Empty));
    assert_eq!(read(b"hello", 1).err(), Some(InputError::UnknownFormat));
    assert_eq!(read(&stream("TppKa")[2 * PACKET_BYTES..], 99).err(), Some(InputError::NoStart));
    assert_eq!(
        Reader::default().push(&[b'G'; 100_000]),
        Err(InputError::UnknownFormat),
        "before it ends"
    );
}

#[test]
fn the_program_clock_is_read_to_its_top_bit() {
    let clock = |bytes: Vec<u8>| Packet(bytes.first_chunk().unwrap()).pcr();
    assert_eq!(clock(clock_reading(90_000 * 95_000)), Some(Duration::from_secs(95_000)));
    assert_eq!(clock(stream("K")), None);
}

proptest! {
    #[test]
    fn every_byte_of_a_mangled_stream_is_passed_on_or_counted(
        edits in prop::collection::vec((0..40_usize, 0..30_usize, any::<u8>(), 0..8_u8), 0..60),
        step in 1..3000_usize,
    ) {
        let mut input = stream("TKpaTpKTKpTaK");
        for (packet, offset, byte, kind) in edits {
            match (packet * PACKET_BYTES + offset, kind) {
                (at, 0) => input.insert(at, byte),
                (at, 1) => drop(input.remove(at)),
                (at, _) => input[at] = byte,
            }
        }
        if let Ok(outcome) = read(&input, step) {
            prop_assert_eq!(outcome.bytes.len() + outcome.damage.bytes as usize, input.len());
            prop_assert!(outcome.bytes.chunks(PACKET_BYTES).all(|packet| packet[0] == 0x47));
        }
    }
}

#[test]
fn a_packet_or_a_datagram_that_comes_twice_is_read_once_and_filler_is_kept() {
    let payload = Vec::from_iter((0..4_000).map(|it| (it % 251) as u8).chain([0xff; 8_000]));
    let mut picture = pes(VIDEO_PID, true, Some((0, 0)), &payload);
    (0..).zip(picture.chunks_mut(PACKET_BYTES)).for_each(|(nth, it)| it[3] |= nth % 16);
    let whole = [stream("T"), picture].concat();
    for (first, count, after) in [(9, 0, 0), (9, 1, 0), (9, 7, 0), (9, 7, 7), (45, 7, 0)] {
        let [start, end, again] =
            [first, first + count, first + count + after].map(|it| it * PACKET_BYTES);
        let outcome =
            read(&[&whole[..again], &whole[start..end], &whole[again..]].concat(), 1_316).unwrap();
        assert!(outcome.bytes == whole, "{count} from {first}");
        assert_eq!(outcome.damage, Damage::default());
    }
}
