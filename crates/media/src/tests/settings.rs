//! Settings that an encoder sends once, and those that only a container carries.

use super::muxers::{GOP, USUAL, at, coded, packaged};
use super::*;
use crate::ts::Packet;
use crate::ts::samples::{AUDIO_PID, VIDEO_PID, pes, tables};

/// As ffmpeg declares 2.1 at 48 kHz, with its name for a comment.
const PCE_RECORD: &[u8] = b"\x11\x80\x04\xc4\x01\x00\x20\x00\x04Lavc\x56\xe5\x00";
/// The same layout, as a frame begins with it.
const PCE: &[u8] = b"\xa0\x98\x80\x20\x04\x00\x00";

fn config(record: &[u8]) -> aac::Config {
    aac::Config::parse(record).unwrap()
}

/// The usual encoder's stream, with this in its sound's sequence header.
fn parts_with(record: &[u8]) -> Vec<Part> {
    let usual = tag(8, 0, &[b"\xaf\0", AAC_RECORD]);
    let mut reads = ENCODER.flv();
    let at = reads[0].windows(usual.len()).position(|it| it == usual).unwrap();
    reads[0].splice(at..at + usual.len(), tag(8, 0, &[b"\xaf\0", record]));
    read(TsHandling::Package, reads).unwrap()
}

fn warnings(parts: &[Part]) -> Vec<InputWarning> {
    let mut health = InputHealth::default();
    parts.iter().take(3).for_each(|part| health.observe(part));
    health.warnings(at_ms(0))
}

/// Each frame of sound, with its header.
fn adts_in(packets: &[u8]) -> Vec<Vec<u8>> {
    let mut all = Vec::<Vec<u8>>::new();
    for packet in packets.as_chunks().0.iter().map(Packet).filter(|it| it.pid() == AUDIO_PID) {
        all.extend(packet.starts_pes().then(Vec::new));
        all.last_mut().unwrap().extend(packet.payload());
    }
    for pes in &mut all {
        let len = usize::from(u16::from_be_bytes([pes[4], pes[5]]));
        assert!([0, pes.len() - 6].contains(&len));
        pes.drain(..9 + usize::from(pes[8]));
    }
    all
}

#[test]
fn each_form_of_aacs_settings_is_read() {
    for (record, rate, samples, channels, has_adts) in [
        (AAC_RECORD, 48_000, 1_024, 2, true),
        (b"\x11\xb8", 48_000, 1_024, 8, true),
        (PCE_RECORD, 48_000, 1_024, 3, true),
        // High efficiency, and its second version, which makes stereo of one channel.
        (b"\x2b\x11\x88\x00", 24_000, 1_024, 2, true),
        (b"\xeb\x09\x88\x00", 24_000, 1_024, 2, true),
        // Rates that are spelt out.
        (b"\x17\x80\x5d\xc0\x10", 48_000, 1_024, 2, true),
        (b"\x17\x80\x61\xa8\x10", 50_000, 1_024, 2, false),
        (b"\x11\x94", 48_000, 960, 2, false),
        (b"\x2b\x11\x8a\x00", 24_000, 960, 2, false),
        (b"\x11\xe0", 48_000, 1_024, 8, false),
        // Low delay, and its enhanced form.
        (b"\xb9\x91\x00", 48_000, 512, 2, false),
        (b"\xf8\xe6\x50\x00", 48_000, 480, 2, false),
    ] {
        let it = config(record);
        let read = (it.sample_rate(), it.frame_samples, it.channels(), it.adts(&[0]).is_some());
        assert_eq!(read, (rate, samples, Some(channels), has_adts), "{record:x?}");
    }
}

#[test]
fn a_layout_from_a_sequence_header_is_in_every_frame_of_mpeg_ts() {
    let frames = adts_in(&as_ts(&parts_with(PCE_RECORD)).concat());
    assert_eq!(frames.len(), samples(&concat(&ENCODER.parts()), Kind::Audio).len());
    assert!(frames.iter().all(|it| it[7..].starts_with(PCE) && !it[14..].starts_with(PCE)));
}

#[test]
fn sound_that_mpeg_ts_cannot_describe_stays_in_mp4_and_the_origin_says_so() {
    for (record, cause) in [(&b"\x11\x94"[..], "960"), (b"\x17\x80\x61\xa8\x10", "sample rate")] {
        let (parts, mut exporter) = (parts_with(record), Exporter::new(Format::Ts));
        let exported = parts.iter().flat_map(|it| exporter.push_bytes(&it.bytes, it.keyframe));
        let file = Vec::from_iter(exported.flat_map(|it| it.bytes));
        let sent = samples(&concat(&ENCODER.parts()), Kind::Audio);
        assert!(samples(&file, Kind::Audio).iter().map(|it| &it.2).eq(sent.iter().map(|it| &it.2)));
        assert!(file.windows(record.len()).any(|it| it == record));
        assert!(warnings(&parts).iter().any(|it| it.code == "mp4_only" && it.text.contains(cause)));
    }
}

/// MPEG-TS in which only the first frame has the layout. Frames have so many `bytes` of their number.
fn layout_sent_once(numbers: std::ops::Range<u64>, bytes: usize) -> Vec<u8> {
    let frame = |n: u64| {
        let data = [&PCE[..if n == 0 { PCE.len() } else { 0 }], &vec![n as u8; bytes]].concat();
        let mut adts = config(AAC_RECORD).adts(&data).unwrap();
        adts[3] &= 0x3f;
        let picture = pes(VIDEO_PID, n.is_multiple_of(GOP), at(n), &coded(n));
        let mut sound = pes(AUDIO_PID, false, at(n), &adts);
        let stream_id = sound.windows(4).position(|it| it == [0, 0, 1, 0xe0]).unwrap() + 3;
        sound[stream_id] = 0xc0;
        [tables(USUAL), picture, sound].concat()
    };
    numbers.flat_map(frame).collect()
}

#[test]
fn a_layout_that_mpeg_ts_gives_once_is_put_in_every_frame() {
    for bytes in [4, 8, 20, 150, 600] {
        let input = layout_sent_once(0..40, bytes);
        let parts = read(TsHandling::Carry, input.chunks(1_316).map(Vec::from).collect()).unwrap();
        let carried = concat(&parts);
        assert_eq!(adts_in(&carried).len(), 40);
        for (n, adts) in (0..).zip(adts_in(&carried)) {
            let (config, data) = aac::take_adts(&mut &adts[..]).unwrap();
            assert_eq!((config.is_some(), data), (true, &vec![n; bytes][..]));
        }
        let frames = samples(&concat(&packaged(&input)), Kind::Audio);
        assert!(frames.into_iter().map(|it| it.2).eq((0..40).map(|n| vec![n; bytes])));
    }
}

#[test]
fn a_reader_that_begins_in_the_middle_is_given_the_layout_or_says_that_it_lacks_it() {
    let (mut keeper, rest) = (HeaderKeeper::default(), layout_sent_once(20..40, 20));
    keeper.push(&layout_sent_once(0..20, 20));
    let parts = packaged(&[keeper.headers(), rest.clone()].concat());
    assert_eq!(samples(&concat(&parts), Kind::Audio).len(), 20);
    let mut reader = InputReader::new(TsHandling::Carry);
    reader.push(at_ms(0), &rest).unwrap();
    assert!(reader.dropped_tracks()[0].contains("layout"));
}

#[test]
fn h265_is_as_large_as_its_conformance_window() {
    let sps = b"\0\0\x01\x42\x01\x01\x01\x60\x00\x00\x03\x00\x90\x00\x00\x03\x00\x00\x03\x00\x78\xa0\x03\xc0\x80\x11\x07\xcb\x96";
    assert_eq!(PictureShape::of_h265(sps).map(|it| (it.width, it.height)), Some((1_920, 1_080)));
}

#[test]
fn mp4_that_is_rotated_or_flipped_is_never_made_mpeg_ts() {
    const ONE: i32 = 1 << 16;
    for (matrix, is_turned) in [
        ([0, ONE, 0, -ONE, 0], true),
        ([-ONE, 0, 0, 0, -ONE], true),
        ([ONE, 0, 0, 0, -ONE], true),
        ([2 * ONE, 0, 0, 0, 2 * ONE], false),
    ] {
        let mut parts = ENCODER.parts();
        let at = parts[0].bytes.windows(4).position(|it| it == b"tkhd").unwrap() + 44;
        parts[0].bytes[at..at + 20].copy_from_slice(matrix.map(i32::to_be_bytes).as_flattened());
        let output = Remuxer::default().push_bytes(&parts[0].bytes, true, true);
        assert_eq!(output.container == Container::Mp4, is_turned);
        assert_eq!(warnings(&parts).iter().any(|it| it.text.contains("rotated")), is_turned);
    }
}
