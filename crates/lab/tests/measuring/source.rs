//! The stream that the lab feeds the origin.

use std::collections::HashSet;

use swarmcast_lab::scenario::Scenario;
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

#[test]
fn swing_keeps_the_mean_and_has_its_deviation_and_correlation() {
    let text = SCENARIO.replace("duration_s = 60", "duration_s = 20_000");
    let source = Source::new(&text.replace("[stream]", "[stream]\nswing = 0.21").parse().unwrap());
    assert!(source.offset_of(source.frames()).abs_diff(47_000 * 20_000) < 188);
    let size = |nth: u32| (source.offset_of(50 * nth + 50) - source.offset_of(50 * nth)) as f64;
    let mean = (0..10_000).map(|nth| size(nth).ln()).sum::<f64>() / 1e4;
    let logs: Vec<_> = (0..10_000).map(|nth| size(nth).ln() - mean).collect();
    let covariance = |lag| logs.iter().zip(&logs[lag..]).map(|(a, b)| a * b).sum::<f64>() / 1e4;
    assert!((covariance(0).sqrt() - 0.21).abs() < 0.01, "{}", covariance(0).sqrt());
    assert!((covariance(1) / covariance(0) - 0.62).abs() < 0.03);
}

#[test]
fn a_file_of_frames_is_looped_from_its_first_line_and_scaled_to_the_bitrate() {
    let folder = tempfile::tempdir().unwrap();
    std::fs::write(
        folder.path().join("match.csv"),
        "10,0\n70,1\n5,0\n35,true\n5,false\n25,0\n10,0\n0,0\n",
    )
    .unwrap();
    let text = SCENARIO.replace("[stream]", "[stream]\nframes = 'match.csv'");
    let source = Source::new(&Scenario::parse(&text, folder.path()).unwrap());
    // The file's mean frame has 20 bytes, and the stream's has 10 packets.
    let packets: Vec<_> = (0..8).map(|frame| source.frame(frame).len() / 188).collect();
    assert_eq!(packets, [5, 35, 3, 17, 3, 12, 5, 1]);
    assert_eq!(source.offset_of(801), (8_000 + 5) * 188);
    assert_eq!([0, 1, 2, 4, 9].map(|frame| source.keyframe_from(frame)), [1, 1, 3, 9, 9]);
}
