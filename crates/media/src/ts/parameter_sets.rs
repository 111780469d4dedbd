//! Keeps the parameter sets of H.264 or H.265 for a decoder that begins at a keyframe which lacks them.
//! See journals 633 and 1860.

use super::packet::{Codec, Track};
use super::{PACKET_BYTES, Packet, SYNC, program_tables};
use crate::h264;

/// The headers that come before a picture's first slice are shorter.
pub(super) const MAX_OPENING_BYTES: usize = 4_096;
pub(super) const PAYLOAD_BYTES: usize = PACKET_BYTES - 4;
/// Of a PES packet, up to and including the length of the rest of its header.
const FIXED_HEADER_BYTES: usize = 9;

/// What a NAL unit is, in either codec.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Unit {
    Delimiter,
    /// The set with which a whole new list of them begins: H.264's SPS, or H.265's VPS.
    FirstSet,
    FurtherSet,
    Slice,
    Other,
}

impl Unit {
    /// By its first byte.
    pub fn of(codec: Codec, header: u8) -> Self {
        match (codec, header & 31, header >> 1) {
            _ if header >= 0x80 => Self::Other,
            (Codec::H264, 9, _) | (Codec::H265, _, 35) => Self::Delimiter,
            (Codec::H264, h264::SPS, _) | (Codec::H265, _, 32) => Self::FirstSet,
            (Codec::H264, h264::PPS, _) | (Codec::H265, _, 33 | 34) => Self::FurtherSet,
            (Codec::H264, 1..=5, _) | (Codec::H265, _, 0..=31) => Self::Slice,
            _ => Self::Other,
        }
    }
}

#[derive(Default)]
pub(crate) struct ParameterSetKeeper {
    /// The start of a PES packet, until its first slice has come.
    opening: Option<Opening>,
    /// Those in force, oldest first. A decoder lets a later one replace an earlier one of its id.
    sets: Vec<Vec<u8>>,
    /// A new list has begun since the last slice.
    is_list_new: bool,
    keyframes_with_sets: u64,
    has_keyframe_without_sets: bool,
    /// Some keyframe has needed earlier pictures.
    pub has_intra_refresh: bool,
}

struct Opening {
    bytes: Vec<u8>,
    is_keyframe: bool,
}

impl ParameterSetKeeper {
    /// Takes all packets in turn, with the type and the PID of the leading stream.
    /// Returns what a new decoder needs before them, if they begin with a `keyframe`.
    pub fn push(&mut self, packets: &[u8], keyframe: bool, leading: (u8, u16)) -> Option<Vec<u8>> {
        let track = Track { pid: leading.1, codec: Codec::of_stream_type(leading.0) };
        let video = packets.as_chunks().0.iter().map(Packet).filter(|it| it.pid() == track.pid);
        let mut first = video.clone().find(|it| it.starts_pes()).filter(|_| keyframe);
        let start = first.and_then(|first| self.before(packets, first, track.codec));
        for packet in video {
            self.follow(packet, track.codec, first.take_if(|_| packet.starts_pes()).is_some());
        }
        keyframe.then(|| start.unwrap_or_default())
    }

    /// Takes the video's next packet, and whether a keyframe starts in it.
    pub(super) fn follow(&mut self, packet: Packet<'_>, codec: Codec, is_keyframe: bool) {
        if packet.starts_pes() && matches!(codec, Codec::H264 | Codec::H265) {
            self.close_opening(codec);
            self.opening = Some(Opening { bytes: Vec::new(), is_keyframe });
        }
        let Some(Opening { bytes, .. }) = &mut self.opening else { return };
        let searched = bytes.len().saturating_sub(3);
        bytes.extend(packet.payload());
        if units_in(&bytes[searched..], codec).any(|(_, unit)| unit == Unit::Slice)
            || bytes.len() > MAX_OPENING_BYTES
        {
            // The last unit is not whole.
            bytes.truncate(match units_in(bytes, codec).last() {
                Some((at, Unit::FirstSet | Unit::FurtherSet)) => at,
                _ => bytes.len(),
            });
            self.close_opening(codec);
        }
    }

    fn close_opening(&mut self, codec: Codec) {
        let Some(Opening { bytes, is_keyframe }) = self.opening.take() else { return };
        let units = h264::split_annex_b(&bytes);
        self.has_intra_refresh |=
            is_keyframe && codec == Codec::H264 && h264::is_predicted(units.iter().copied());
        for unit in units {
            match Unit::of(codec, unit[0]) {
                Unit::FirstSet if !self.is_list_new => {
                    (self.sets, self.is_list_new) = (vec![unit.into()], true);
                }
                Unit::FirstSet | Unit::FurtherSet if !self.sets.is_empty() => {
                    self.sets.retain(|it| it != unit);
                    let has_room =
                        self.sets.iter().map(Vec::len).sum::<usize>() < MAX_OPENING_BYTES;
                    self.sets.extend(has_room.then(|| unit.into()));
                }
                Unit::Slice => {
                    let has_sets = std::mem::take(&mut self.is_list_new);
                    self.keyframes_with_sets += u64::from(has_sets);
                    self.has_keyframe_without_sets |= is_keyframe && !has_sets;
                    return;
                }
                _ => {}
            }
        }
    }

    /// Those in force, with their start codes.
    pub(super) fn sets(&self) -> Vec<u8> {
        h264::with_start_codes(&Vec::from_iter(self.sets.iter().map(Vec::as_slice)))
    }

    /// Whether several keyframes have come, and each has brought its own.
    pub(super) fn are_repeated(&self) -> bool {
        self.keyframes_with_sets > 1 && !self.has_keyframe_without_sets
    }

    /// Whether the last packet was among a picture's headers, where new ones may be coming.
    pub(super) fn may_be_changing(&self) -> bool {
        self.opening.is_some()
    }

    /// The tables, and the sets under the header of the keyframe's `first` packet, unless that has its own.
    fn before(&self, packets: &[u8], first: Packet<'_>, codec: Codec) -> Option<Vec<u8>> {
        let (header, _) = split_if_bare(first, codec).filter(|_| !self.sets.is_empty())?;
        let mut out = program_tables(packets)?;
        // Its length is left open, and zeros may follow any unit.
        let mut unit = [&header[..4], &[0, 0], &header[6..], &self.sets()].concat();
        unit.resize(unit.len().next_multiple_of(PAYLOAD_BYTES), 0);
        let counter = first.0[3].wrapping_sub((unit.len() / PAYLOAD_BYTES) as u8);
        write_packets(first.pid(), counter, true, unit.chunks(PAYLOAD_BYTES), &mut out);
        Some(out)
    }
}

/// Where each start code is, and the unit that follows it.
pub(super) fn units_in(bytes: &[u8], codec: Codec) -> impl Iterator<Item = (usize, Unit)> {
    let starts = bytes.windows(4).enumerate().filter(|(_, it)| it[..3] == [0, 0, 1]);
    starts.map(move |(at, it)| (at, Unit::of(codec, it[3])))
}

/// The PES header in a picture's `first` packet and what follows it, unless that has parameter sets.
pub(super) fn split_if_bare(first: Packet<'_>, codec: Codec) -> Option<(&[u8], &[u8])> {
    let pes = first.payload();
    let header_len = FIXED_HEADER_BYTES + usize::from(*pes.get(FIXED_HEADER_BYTES - 1)?);
    (pes.split_at_checked(header_len))
        .filter(|(_, frame)| units_in(frame, codec).all(|(_, unit)| unit != Unit::FirstSet))
}

/// A packet for each of the `payloads`, stuffed where that is short, and counted from `counter`.
pub(super) fn write_packets<'a>(
    pid: u16,
    counter: u8,
    starts_unit: bool,
    payloads: impl Iterator<Item = &'a [u8]>,
    out: &mut Vec<u8>,
) {
    let [pid_high, pid_low] = pid.to_be_bytes();
    for (nth, payload) in payloads.enumerate() {
        let (room, counter) = (PAYLOAD_BYTES - payload.len(), counter.wrapping_add(nth as u8) & 15);
        let start = u8::from(starts_unit && nth == 0) << 6;
        out.extend([SYNC, start | pid_high, pid_low, if room > 0 { 0x30 } else { 0x10 } | counter]);
        let adaptation = [room.wrapping_sub(1) as u8, 0].into_iter().chain(std::iter::repeat(0xff));
        out.extend(adaptation.take(room));
        out.extend(payload);
    }
}
