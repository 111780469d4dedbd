//! The few fields of a transport packet (ISO/IEC 13818-1) that matter here.

use std::time::Duration;

/// The length of every transport packet.
pub const PACKET_BYTES: usize = 188;
/// Where the program association table is, with which the program tables begin.
pub const PAT_PID: u16 = 0;
/// Padding, which brings a stream up to a constant rate.
pub(crate) const NULL_PID: u16 = 0x1fff;
/// The types of stream in a program map.
pub const H264_STREAM: u8 = 0x1b;
pub const AAC_STREAM: u8 = 0x0f;
pub const H265_STREAM: u8 = 0x24;
pub(super) const PRIVATE_STREAM: u8 = 0x06;
pub(super) const SCTE35_STREAM: u8 = 0x86;
pub(super) const SCTE35_TABLE: u8 = 0xfc;
/// Every packet begins with it.
pub const SYNC: u8 = 0x47;

pub(super) const HAS_ADAPTATION: u8 = 0x20;
pub(super) const HAS_PAYLOAD: u8 = 0x10;
pub(super) const DISCONTINUITY_INDICATOR: u8 = 0x80;
pub(super) const RANDOM_ACCESS: u8 = 0x40;
pub(super) const HAS_PCR: u8 = 0x10;

/// One transport packet, whose fields may hold anything.
#[derive(Clone, Copy, Debug)]
pub struct Packet<'a>(pub &'a [u8; PACKET_BYTES]);

/// The elementary stream whose frames decide where a player can start.
#[derive(Clone, Copy, Debug)]
pub(super) struct Track {
    pub pid: u16,
    pub codec: Codec,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Codec {
    Mpeg2,
    H264,
    H265,
    /// MPEG audio, AAC or AC-3, which can be joined at any frame.
    Audio,
    /// Video whose keyframes only the muxer's flag can tell.
    OtherVideo,
    Unknown,
}

impl<'a> Packet<'a> {
    /// The stream that it belongs to.
    pub fn pid(self) -> u16 {
        pid_at(&self.0[1..])
    }

    /// The program clock, if it carries a reading.
    pub fn pcr(self) -> Option<Duration> {
        let &[flags, a, b, c, d, e, ..] = self.adaptation() else { return None };
        let ticks_90khz = u64::from_be_bytes([0, 0, 0, a, b, c, d, e]) >> 7;
        (flags & HAS_PCR != 0).then(|| Duration::from_micros(ticks_90khz * 100 / 9))
    }

    /// Whether the muxer says that the clock or the stream starts afresh here.
    pub(super) fn is_discontinuity(self) -> bool {
        self.adaptation().first().is_some_and(|flags| flags & DISCONTINUITY_INDICATOR != 0)
    }

    /// Where in the packet the five bytes of its PTS are, and then those of its DTS.
    pub(super) fn timestamp_offsets(self) -> impl Iterator<Item = usize> + use<> {
        let pes = self.payload();
        let count = match *pes {
            [0, 0, 1, _, _, _, marker, flags, ..] if self.starts_unit() && marker >> 6 == 0b10 => {
                [0, 0, 1, 2][usize::from(flags >> 6)]
            }
            _ => 0,
        };
        let first = PACKET_BYTES - pes.len() + 9;
        (0..count).map(move |nth| first + 5 * nth).filter(|at| at + 5 <= PACKET_BYTES)
    }

    /// For the first packet of a frame: when that is decoded and shown, in ticks.
    pub(crate) fn dts_and_pts(self) -> Option<(i64, i64)> {
        let mut times = self.timestamp_offsets().map(|at| read_timestamp(&self.0[at..]) as i64);
        let pts = times.next()?;
        Some((times.next().unwrap_or(pts), pts))
    }

    /// Whether a frame of any kind begins in it, as opposed to a table.
    pub(crate) fn starts_pes(self) -> bool {
        self.starts_unit() && self.payload().starts_with(&[0, 0, 1])
    }

    /// Whether it looks like a packet. The second test turns away text full of `G`s.
    pub(super) fn is_plausible(self) -> bool {
        self.0[0] == SYNC && self.0[3] & (HAS_ADAPTATION | HAS_PAYLOAD) != 0
    }

    /// Whether a frame or a table begins in it.
    pub(super) fn starts_unit(self) -> bool {
        self.0[1] & 0x40 != 0
    }

    pub(crate) fn starts_video_frame(self) -> bool {
        self.starts_unit() && matches!(self.payload(), [0, 0, 1, 0xe0..=0xef, ..])
    }

    /// For a program association table: where the first program's map is.
    pub(super) fn program_map_pid(self) -> Option<u16> {
        self.first_program().map(|(_, pid)| pid)
    }

    /// The same, after that program's number.
    pub(super) fn first_program(self) -> Option<([u8; 2], u16)> {
        let (programs, _) = self.table(0x00)?.as_chunks::<4>();
        // Program 0 is not a program, but a pointer to the network's table.
        let program = programs.iter().find(|program| program[..2] != [0, 0])?;
        Some(([program[0], program[1]], pid_at(&program[2..])))
    }

    /// Whether the muxer says that decoding can begin here.
    pub(super) fn is_random_access(self) -> bool {
        self.adaptation().first().is_some_and(|flags| flags & RANDOM_ACCESS != 0)
    }

    /// For the first packet of a frame: whether decoding can begin with it.
    pub(super) fn starts_keyframe(self, track: Track) -> bool {
        let flagged = self.is_random_access();
        // Not every muxer sets the flag, so look for the headers that open a keyframe too.
        let pes = self.payload();
        let frame = pes.get(8).and_then(|&header| pes.get(9 + usize::from(header)..));
        let mut units = frame.unwrap_or_default().windows(4).filter(|unit| unit[..3] == [0, 0, 1]);
        flagged || track.codec == Codec::Audio || units.any(|unit| track.codec.opens_key(unit[3]))
    }

    /// Whether its adaptation field takes up room that the muxer had no payload for.
    pub(crate) fn is_stuffed(self) -> bool {
        let field = self.adaptation();
        let Some(&flags @ 1..) = field.first() else { return self.0[3] & HAS_ADAPTATION != 0 };
        // Two clocks and a countdown, and then private data and an extension, which give their lengths.
        let parts = [(HAS_PCR, Some(6)), (8, Some(6)), (4, Some(1)), (2, None), (1, None)];
        let used =
            parts.into_iter().filter(|(flag, _)| flags & flag != 0).fold(1, |at, (_, len)| {
                at + len.unwrap_or_else(|| 1 + field.get(at).map_or(0, |&it| usize::from(it)))
            });
        field.len() > used
    }

    pub(super) fn adaptation(self) -> &'a [u8] {
        let len = if self.0[3] & HAS_ADAPTATION == 0 { 0 } else { usize::from(self.0[4]) };
        self.0.get(5..5 + len).unwrap_or_default()
    }

    pub(crate) fn payload(self) -> &'a [u8] {
        let start = if self.0[3] & HAS_ADAPTATION == 0 { 4 } else { 5 + usize::from(self.0[4]) };
        self.0.get(start..).filter(|_| self.0[3] & HAS_PAYLOAD != 0).unwrap_or_default()
    }

    /// The body of the table that begins here, or as much of it as this packet holds.
    pub(super) fn table(self, table_id: u8) -> Option<&'a [u8]> {
        let section = self.section()?;
        let end_before_crc = (3 + length_at(section.get(1..3)?)).checked_sub(4)?;
        section.get(8..end_before_crc.min(section.len())).filter(|_| section[0] == table_id)
    }

    /// The table that begins here, with its checksum, unless it goes on in the next packet.
    pub(super) fn whole_section(self) -> Option<&'a [u8]> {
        let section = self.section()?;
        section.get(..3 + length_at(section.get(1..3)?))
    }

    fn section(self) -> Option<&'a [u8]> {
        let (&pointer, rest) = self.payload().split_first().filter(|_| self.starts_unit())?;
        rest.get(usize::from(pointer)..)
    }
}

impl Codec {
    pub fn of_stream_type(stream_type: u8) -> Self {
        match stream_type {
            0x01 | 0x02 => Self::Mpeg2,
            H264_STREAM => Self::H264,
            H265_STREAM => Self::H265,
            0x10 | 0x33 => Self::OtherVideo,
            0x03 | 0x04 | AAC_STREAM | 0x11 | 0x81 | 0x87 => Self::Audio,
            _ => Self::Unknown,
        }
    }

    /// Whether this byte after a start code announces a sequence header or an intra picture.
    fn opens_key(self, unit: u8) -> bool {
        match self {
            Self::Mpeg2 => unit == 0xb3,
            Self::H264 => matches!(unit & 0x1f, 5 | 7),
            Self::H265 => matches!(unit >> 1, 16..=21 | 32 | 33),
            Self::OtherVideo | Self::Audio | Self::Unknown => false,
        }
    }
}

/// How many video frames begin in these packets.
pub(crate) fn count_video_frames(packets: &[u8]) -> u32 {
    packets.as_chunks().0.iter().filter(|it| Packet(it).starts_video_frame()).count() as u32
}

/// Private data, type 6, may be Opus or AC-3.
pub(crate) fn may_be_sound(stream_type: u8) -> bool {
    stream_type == PRIVATE_STREAM || Codec::of_stream_type(stream_type) == Codec::Audio
}

pub(super) fn pid_at(bytes: &[u8]) -> u16 {
    u16::from_be_bytes([bytes[0], bytes[1]]) & 0x1fff
}

pub(super) fn length_at(bytes: &[u8]) -> usize {
    usize::from(pid_at(bytes) & 0x0fff)
}

/// PCR bases, PTSs and DTSs all count at 90 kHz, in 33 bits.
pub(super) const TICKS_MASK: u64 = (1 << 33) - 1;

/// The three groups of a timestamp's bits. Marker bits lie between them.
const TIMESTAMP_BITS: u64 = 0x0e_fffe_fffe;

pub(super) fn read_timestamp(field: &[u8]) -> u64 {
    let bits = read_40_bits(field);
    (bits >> 33 & 7) << 30 | (bits >> 17 & 0x7fff) << 15 | (bits >> 1 & 0x7fff)
}

pub(super) fn write_timestamp(field: &mut [u8], ticks: u64) {
    let spread = (ticks >> 30) << 33 | (ticks >> 15 & 0x7fff) << 17 | (ticks & 0x7fff) << 1;
    let bits = read_40_bits(field) & !TIMESTAMP_BITS | spread;
    field[..5].copy_from_slice(&bits.to_be_bytes()[3..]);
}

pub(super) fn read_40_bits(field: &[u8]) -> u64 {
    field[..5].iter().fold(0, |bits, &byte| bits << 8 | u64::from(byte))
}

/// Adds `ticks` to the PTS and the DTS of any frame that begins in a packet.
pub(crate) fn shift_timestamps(packet: &mut [u8; PACKET_BYTES], ticks: i64) {
    for at in Packet(packet).timestamp_offsets() {
        let shifted = read_timestamp(&packet[at..]).wrapping_add_signed(ticks);
        write_timestamp(&mut packet[at..], shifted & TICKS_MASK);
    }
}
