//! MPEG-TS that has its parameter sets only at its start, read from its middle.

use super::*;
use crate::ts::samples::{VIDEO_PID, pes, tables};
use crate::ts::{H264_STREAM, H265_STREAM, Packet};

struct Codec {
    stream_type: u8,
    delimiter: &'static [u8],
    sets: &'static [&'static [u8]],
    /// The headers of an ordinary slice, and of a keyframe's.
    slices: [[u8; 2]; 2],
}

const H264: Codec = Codec {
    stream_type: H264_STREAM,
    delimiter: b"\x09\xf0",
    sets: &[b"\x67\x42\0\x0a\xf8\x41\xa2", b"\x68\xce\x38\x80"],
    slices: [[0x41, 0x88], [0x65, 0x88]],
};
const H265: Codec = Codec {
    stream_type: H265_STREAM,
    delimiter: b"\x46\x01\x50",
    sets: &[b"\x40\x01video", &[0x42; 300], b"\x44\x01picture"],
    slices: [[0x02, 1], [0x26, 1]],
};

impl Codec {
    fn picture(&self, nth: u8, has_sets: bool) -> Vec<u8> {
        let slice =
            [&self.slices[usize::from(nth.is_multiple_of(10))][..], &[nth + 1; 900]].concat();
        let sets = if has_sets { self.sets } else { &[] };
        h264::with_start_codes(&[&[self.delimiter], sets, &[&slice[..]]].concat())
    }

    /// Five groups of ten pictures.
    fn stream(&self, has_sets: fn(u8) -> bool) -> Vec<u8> {
        let packets = |nth: u8| {
            let (key, ticks) = (nth.is_multiple_of(10), 3_600 * u64::from(nth));
            let tables = if key { tables(&[(self.stream_type, VIDEO_PID)]) } else { Vec::new() };
            [tables, pes(VIDEO_PID, key, Some((ticks, ticks)), &self.picture(nth, has_sets(nth)))]
        };
        let mut stream = Vec::from_iter((0..50).flat_map(packets).flatten());
        let video = stream.as_chunks_mut().0.iter_mut().filter(|it| Packet(it).pid() == VIDEO_PID);
        video.zip((0..16).cycle()).for_each(|(packet, counter)| packet[3] |= counter);
        stream
    }
}

/// The stream from each place that is offered in its second, third and fourth groups.
fn entries(stream: &[u8]) -> Vec<Vec<u8>> {
    let (mut keeper, mut entries) = (HeaderKeeper::default(), Vec::new());
    for (nth, read) in stream[..stream.len() * 3 / 4].chunks(700).enumerate() {
        let place = keeper.push(read).filter(|_| nth * 700 > stream.len() / 4);
        entries.extend(place.map(|it| [&keeper.headers(), &stream[nth * 700 + it..]].concat()));
    }
    assert!(entries.len() > 30);
    entries
}

fn first_picture(packets: &[u8]) -> Vec<u8> {
    let video = packets.as_chunks().0.iter().map(Packet).filter(|it| it.pid() == VIDEO_PID);
    let own = video.enumerate().take_while(|(nth, it)| *nth == 0 || !it.starts_pes());
    let pes = Vec::from_iter(own.flat_map(|(_, it)| it.payload()).copied());
    assert_eq!(usize::from(u16::from_be_bytes([pes[4], pes[5]])), pes.len() - 6);
    pes[19..].into()
}

#[test]
fn a_reader_that_begins_anywhere_finds_the_parameter_sets_in_its_first_keyframe() {
    for codec in [H264, H265] {
        for entry in entries(&codec.stream(|nth| nth == 0)) {
            let mut parts = read(TsHandling::Carry, vec![entry]).unwrap();
            parts.drain(..parts.iter().position(|it| it.keyframe).unwrap());
            let first = 50 - parts.iter().map(|it| it.frames).sum::<u32>() as u8;
            let (found, expected) = (first_picture(&parts[0].bytes), codec.picture(first, true));
            assert!(first.is_multiple_of(10));
            assert!(h264::split_annex_b(&found) == h264::split_annex_b(&expected));
            let mut again = InputReader::new(TsHandling::Carry);
            again.push(at_ms(0), &concat(&parts)).unwrap();
            assert_eq!(again.damage(), Damage::default());
        }
    }
}

#[test]
fn such_a_reader_can_package_it() {
    for entry in entries(&H264.stream(|nth| nth == 0)) {
        let parts = read(TsHandling::Package, vec![entry]).unwrap();
        assert!([10, 20, 30].contains(&samples(&concat(&parts), Kind::Video).len()));
    }
}

#[test]
fn a_stream_that_repeats_its_parameter_sets_is_given_no_headers() {
    for stream in [H264, H265].map(|it| it.stream(|nth| nth.is_multiple_of(10))) {
        assert!(entries(&stream).iter().all(|it| stream.ends_with(it)));
    }
}

#[test]
fn a_playlist_can_name_the_codec_of_hevc() {
    let [avc, hevc] = [H264, H265].map(|codec| {
        let stream = codec.stream(|nth| nth.is_multiple_of(10));
        let mut probe = crate::hls::Probe::default();
        for part in read(TsHandling::Carry, vec![stream]).unwrap() {
            probe.push(&part.bytes, part.keyframe);
        }
        probe.description().unwrap().codec.clone()
    });
    assert!(avc.is_some());
    assert_eq!(hevc.as_deref(), Some("hvc1.A2.42424242.L66.42.42.42.42.42.42"));
    // The Main profile at level 3.1, with the bytes that prevent a start code.
    let main = b"\0\0\x01\x42\x01\x01\x01\x60\0\0\x03\0\x90\0\0\x03\0\0\x03\0\x5d\xa0";
    assert_eq!(crate::h265::codec_name(main).unwrap(), "hvc1.1.6.L93.90");
}
