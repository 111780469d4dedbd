//! The source as real programs need it: MPEG-TS with H.264 that any player decodes.
//!
//! The picture is a small grey one. Noise in a NAL unit of an unspecified type, which decoders pass
//! over, brings each frame to its size.

use super::{FRAME_RATE, PACKET_LEN};

/// A keyframe begins with the program association table and the program map.
pub const TABLE_PACKETS: u64 = 2;

const HEADER_LEN: usize = 4;
const NOISE_UNIT: u8 = 30;
const VIDEO_PID: u16 = 0x100;
const MAP_PID: u16 = 0x1000;
/// One program, whose map is at [`MAP_PID`].
const ASSOCIATION: &[u8] = b"\0\0\xb0\x0d\0\x01\xc1\0\0\0\x01\xf0\0\x2a\xb1\x04\xb2";
/// One track, of H.264 at [`VIDEO_PID`], which also carries the clock.
const MAP: &[u8] = b"\0\x02\xb0\x12\0\x01\xc1\0\0\xe1\0\xf0\0\x1b\xe1\0\xf0\0\x15\xbd\x4d\x56";
const TICKS_PER_SECOND: u64 = 90_000;
/// A frame is to be shown this long after the clock that comes with it.
const PRESENTATION_DELAY: u64 = TICKS_PER_SECOND / 10;

/// The picture's size, in macroblocks.
const WIDTH: u32 = 4;
const HEIGHT: u32 = 3;
const FRAME_NUM_BITS: u32 = 4;
/// With a greater `idr_pic_id`, its zeros could pass for a start code.
const IDR_IDS: u32 = 1 << 14;

/// Where a packet lies in the stream.
pub struct Position {
    pub frame: u32,
    /// The frames from one keyframe to the next. Frame 0 is one.
    pub keyframe_every: u32,
    /// The packets before it in the stream.
    pub index: u64,
    /// The packets before it in its frame.
    pub within_frame: u64,
}

/// Makes the packet at `position` out of `noise`.
pub fn packet(noise: [u8; PACKET_LEN], position: &Position) -> [u8; PACKET_LEN] {
    let &Position { frame, keyframe_every, index, within_frame } = position;
    let (earlier_keyframes, since_keyframe) =
        (u64::from(frame / keyframe_every), frame % keyframe_every);
    let tables_in_frame = if since_keyframe == 0 { TABLE_PACKETS } else { 0 };
    let video_packets = || index - TABLE_PACKETS * (earlier_keyframes + 1);
    // No start code can be made of odd bytes.
    let filler = noise.map(|byte| byte | 1);
    let table = |pid, section: &[u8]| {
        let start = Header { pid, starts_unit: true, count: earlier_keyframes }.write(&[]);
        ([&start, section].concat(), [0xff; PACKET_LEN])
    };
    let (start, mut packet) = match within_frame.checked_sub(tables_in_frame) {
        None if within_frame == 0 => table(0, ASSOCIATION),
        None => table(MAP_PID, MAP),
        Some(0) => {
            let clock = u64::from(frame) * TICKS_PER_SECOND / u64::from(FRAME_RATE);
            let header = Header { pid: VIDEO_PID, starts_unit: true, count: video_packets() };
            let header = header.write(&adaptation(clock, since_keyframe == 0));
            let pes = pes_header(clock + PRESENTATION_DELAY);
            ([header, pes, access_unit(frame, since_keyframe)].concat(), filler)
        }
        Some(_) => {
            let header = Header { pid: VIDEO_PID, starts_unit: false, count: video_packets() };
            (header.write(&[]), filler)
        }
    };
    packet[..start.len()].copy_from_slice(&start);
    packet
}

/// What follows the start of the last NAL unit in a frame's `packets`.
pub fn noise_in(packets: &[u8]) -> Vec<u8> {
    let payloads = packets.chunks(PACKET_LEN).flat_map(|packet| &packet[HEADER_LEN..]);
    let payloads: Vec<_> = payloads.copied().collect();
    let start = [0, 0, 1, NOISE_UNIT];
    let at = payloads.windows(start.len()).position(|bytes| bytes == start);
    payloads[at.expect("every frame has noise") + start.len()..].into()
}

struct Header {
    pid: u16,
    starts_unit: bool,
    /// The packets before it with its PID.
    count: u64,
}

impl Header {
    fn write(&self, adaptation: &[u8]) -> Vec<u8> {
        let [high, low] = (self.pid | u16::from(self.starts_unit) << 14).to_be_bytes();
        let fields = if adaptation.is_empty() { 0x10 } else { 0x30 };
        [&[0x47, high, low, fields | (self.count % 16) as u8], adaptation].concat()
    }
}

fn adaptation(clock: u64, is_keyframe: bool) -> Vec<u8> {
    let clock_reference = (clock << 15 | 0x7e00).to_be_bytes();
    [&[7, 0x10 | u8::from(is_keyframe) << 6], &clock_reference[2..]].concat()
}

fn pes_header(time: u64) -> Vec<u8> {
    let mut bits = Bits::default().put(4, 0b0010);
    for (width, shift) in [(3, 30), (15, 15), (15, 0)] {
        bits = bits.put(width, (time >> shift) as u32).put(1, 1);
    }
    [b"\0\0\x01\xe0\0\0\x80\x80\x05", &bits.bytes[..]].concat()
}

/// It ends with the start of the unit that holds the noise.
fn access_unit(frame: u32, since_keyframe: u32) -> Vec<u8> {
    let (delimiter, noise) = (vec![0x09, 0xf0], vec![NOISE_UNIT]);
    let units = match since_keyframe {
        0 => vec![delimiter, sequence_parameters(), picture_parameters(), grey(frame), noise],
        _ => vec![delimiter, unchanged(since_keyframe), noise],
    };
    units.iter().flat_map(|unit| [&[0, 0, 0, 1], &unit[..]].concat()).collect()
}

/// Constrained Baseline, level 3, with one reference and pictures in the order of decoding.
fn sequence_parameters() -> Vec<u8> {
    let bits = Bits::default().put(32, 0x6742_c01e).golomb(&[0, FRAME_NUM_BITS - 4, 2, 1]);
    bits.put(1, 0).golomb(&[WIDTH - 1, HEIGHT - 1]).put(4, 0b1100).end()
}

/// CAVLC, and every default.
fn picture_parameters() -> Vec<u8> {
    vec![0x68, 0xce, 0x38, 0x80]
}

/// An IDR slice whose macroblocks are each predicted flat, with no residual.
fn grey(frame: u32) -> Vec<u8> {
    let bits = Bits::default().put(8, 0x65).golomb(&[0, 7, 0]).put(FRAME_NUM_BITS, 0);
    let bits = bits.golomb(&[frame % IDR_IDS]).put(2, 0).golomb(&[0]);
    (0..WIDTH * HEIGHT).fold(bits, |bits, _| bits.golomb(&[3, 0, 0]).put(1, 1)).end()
}

/// A P slice that skips every macroblock.
fn unchanged(frame_num: u32) -> Vec<u8> {
    let bits = Bits::default().put(8, 0x41).golomb(&[0, 5, 0]).put(FRAME_NUM_BITS, frame_num);
    bits.put(3, 0).golomb(&[0, WIDTH * HEIGHT]).end()
}

#[derive(Default)]
struct Bits {
    bytes: Vec<u8>,
    len: usize,
}

impl Bits {
    /// Appends the low `width` bits of `value`.
    fn put(mut self, width: u32, value: u32) -> Self {
        for shift in (0..width).rev() {
            self.bytes.resize(self.len / 8 + 1, 0);
            self.bytes[self.len / 8] |= ((value >> shift & 1) as u8) << (7 - self.len % 8);
            self.len += 1;
        }
        self
    }

    /// Appends each value as an unsigned Exp-Golomb code.
    fn golomb(self, values: &[u32]) -> Self {
        values.iter().fold(self, |bits, value| bits.put(2 * (value + 1).ilog2() + 1, value + 1))
    }

    fn end(self) -> Vec<u8> {
        self.put(1, 1).bytes
    }
}
