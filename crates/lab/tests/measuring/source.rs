//! The stream that the lab feeds the origin.

use std::collections::HashSet;

use swarmcast_lab::source::Source;

use crate::script::SCENARIO;

fn source(stream: &str) -> Source {
    let text = SCENARIO.replace("bitrate_kbps = 376\nkeyframe_share = 0.02", stream);
    Source::new(&text.parse().unwrap())
}

#[test]
fn the_mean_rate_is_right_to_a_packet_and_keyframes_carry_their_share() {
    let source = source("bitrate_kbps = 2000");
    let frames: Vec<_> = (0..source.frames()).map(|frame| source.frame(frame)).collect();
    assert_eq!(frames.len(), 1_500);
    assert!(frames.iter().map(Vec::len).sum::<usize>().abs_diff(15_000_000) < 188);
    for (frame, bytes) in (0..).zip(&frames) {
        let expected = if frame % 50 == 0 { 75_000 } else { 425_000 / 49 };
        assert!(bytes.len().abs_diff(expected) < 188, "frame {frame} has {}", bytes.len());
        assert!(bytes.chunks(188).all(|packet| packet.len() == 188 && packet[0] == 0x47));
        let random_access = bytes[3] & 0x20 != 0 && bytes[5] & 0x40 != 0;
        assert_eq!([random_access, source.is_keyframe(frame)], [frame % 50 == 0; 2]);
    }
}

#[test]
fn no_frame_is_empty_even_when_keyframes_take_everything() {
    let source = source("bitrate_kbps = 40\nkeyframe_share = 1");
    assert!((0..source.frames()).all(|frame| !source.frame(frame).is_empty()));
}

#[test]
fn the_first_eight_bytes_tell_packets_apart() {
    let bytes = source("bitrate_kbps = 2000").bytes(0..5_000 * 188);
    assert_eq!(bytes.chunks(188).map(|packet| &packet[..8]).collect::<HashSet<_>>().len(), 5_000);
}
