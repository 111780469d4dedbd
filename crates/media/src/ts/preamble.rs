//! What goes before MPEG-TS that is read from its middle, if its keyframes may lack their parameter sets:
//! the program tables, and a PES packet of those sets alone. See journal 1860.
//! Sound whose layout came only once has such a packet too.
//!
//! Any decoder can use that packet as it is. Our own reader moves its sets into the next keyframe.

use super::framer::Framer;
use super::packet::Track;
use super::parameter_sets::{PAYLOAD_BYTES, Unit, split_if_bare, units_in, write_packets};
use super::sound_layouts::SoundLayouts;
use super::{MapFinder, PACKET_BYTES, PAT_PID, Packet, ParameterSetKeeper, program_map};

/// What follows the length in the header of that PES packet. It has no timestamp, and private data that
/// tells it from a keyframe.
const MARK: &[u8] = b"\x80\x01\x11\x8eparameter sets\0\0";
const BEFORE_MARK_BYTES: usize = 6;
const VIDEO_ID: u8 = 0xe0;
const SOUND_ID: u8 = 0xc0;
/// Continuity counters repeat after this many packets.
const COUNTER_CYCLE: usize = 16;

/// Follows a stream of bytes.
#[derive(Default)]
pub(crate) struct PreambleKeeper {
    framer: Framer,
    taken: u64,
    maps: MapFinder,
    association: Vec<u8>,
    tables: Vec<u8>,
    video: Option<Track>,
    /// Of the video's last packet.
    counter: u8,
    sets: ParameterSetKeeper,
    layouts: SoundLayouts,
}

impl PreambleKeeper {
    /// Returns the place in `bytes` from which a reader can go on after the preamble.
    pub fn push(&mut self, bytes: &[u8]) -> Option<usize> {
        self.taken += bytes.len() as u64;
        let mut framer = std::mem::take(&mut self.framer);
        match framer.push(bytes, |packet, _| self.follow(packet)) {
            Ok(()) => self.framer = framer,
            // It is not MPEG-TS so far, which is for its reader to say.
            Err(_) => *self = Self::default(),
        }
        if self.layouts.is_empty() && (self.sets.are_repeated() || self.sets.sets().is_empty()) {
            return Some(0);
        }
        let unframed = (self.taken - self.framer.passed) as usize;
        bytes.len().checked_sub(unframed).filter(|_| !self.sets.may_be_changing())
    }

    fn follow(&mut self, packet: Packet<'_>) {
        /// A section has at most 1,024 bytes.
        const MAX_TABLE_BYTES: usize = 6 * PACKET_BYTES;
        if packet.pid() == PAT_PID {
            self.association.truncate(if packet.starts_unit() { 0 } else { MAX_TABLE_BYTES });
            self.association.extend(packet.0);
        }
        self.layouts.follow(packet);
        if let Some(map) = self.maps.push(packet) {
            let earlier = std::mem::replace(&mut self.video, map.leading_track());
            if earlier.map(|it| it.codec) != self.video.map(|it| it.codec) {
                self.sets = ParameterSetKeeper::default();
            }
            self.tables = [&self.association[..], &map.packets].concat();
        }
        if let Some(video) = self.video.filter(|it| it.pid == packet.pid()) {
            self.counter = packet.0[3];
            let is_keyframe = packet.starts_unit() && packet.starts_keyframe(video);
            self.sets.follow(packet, video.codec, is_keyframe);
        }
    }

    /// Empty if the stream repeats all that a reader needs.
    pub fn preamble(&self) -> Vec<u8> {
        let (sets, mut out) = (self.sets.sets(), Vec::new());
        if let Some(video) = self.video.filter(|_| !self.sets.are_repeated() && !sets.is_empty()) {
            let pes = marked_pes(VIDEO_ID, &sets);
            let payloads = pes.chunks(PAYLOAD_BYTES);
            let counter = self.counter.wrapping_sub(payloads.len() as u8 - 1);
            write_packets(video.pid, counter, true, payloads, &mut out);
        }
        for (pid, frame) in self.layouts.silent_frames() {
            let pes = marked_pes(SOUND_ID, &frame);
            write_packets(pid, 0, true, pes.chunks(PAYLOAD_BYTES).take(1), &mut out);
        }
        if out.is_empty() { out } else { [self.tables.clone(), out].concat() }
    }

    /// Gives the parameter sets that are in force to the keyframe in these packets, if it lacks its own.
    pub fn complete(&self, keyframe: &mut Vec<u8>) {
        insert_sets(keyframe, self.sets.sets());
    }
}

fn marked_pes(stream_id: u8, payload: &[u8]) -> Vec<u8> {
    let len = ((MARK.len() + payload.len()) as u16).to_be_bytes();
    [&[0, 0, 1, stream_id][..], &len, MARK, payload].concat()
}

/// Whether it is a preamble's packet of sound, and so no part of the stream.
pub(super) fn is_of_sound(packet: Packet<'_>) -> bool {
    packet.starts_unit()
        && matches!(packet.payload(), [0, 0, 1, SOUND_ID, _, _, rest @ ..] if rest.starts_with(MARK))
}

/// Takes a preamble's parameter sets out of a stream, for its next keyframe.
#[derive(Default)]
pub(super) struct PreambleReader {
    pes: Vec<u8>,
    /// How long that will be.
    len: usize,
}

impl PreambleReader {
    /// Whether the packet has those sets, and so is no part of the stream.
    pub fn takes(&mut self, packet: Packet<'_>) -> bool {
        if let [0, 0, 1, _, high, low, rest @ ..] = packet.payload()
            && packet.starts_unit()
            && rest.starts_with(MARK)
        {
            let len = BEFORE_MARK_BYTES + usize::from(u16::from_be_bytes([*high, *low]));
            *self = Self { pes: Vec::new(), len };
        }
        let is_taken = self.pes.len() < self.len;
        if is_taken {
            self.pes.extend(packet.payload());
        }
        is_taken
    }

    /// Takes the packets of each keyframe.
    pub fn complete(&mut self, keyframe: &mut Vec<u8>) {
        if let Some(sets) = self.pes.get(BEFORE_MARK_BYTES + MARK.len()..self.len) {
            insert_sets(keyframe, sets.into());
            *self = Self::default();
        }
    }
}

/// Puts `sets` in the keyframe that these `packets` have after their tables. Whole cycles of packets are
/// added, so that no continuity counter changes.
fn insert_sets(packets: &mut Vec<u8>, mut sets: Vec<u8>) -> Option<()> {
    let video = program_map(packets).filter(|_| !sets.is_empty())?.leading_track()?;
    let is_first =
        |it: Packet| it.pid() == video.pid && it.starts_pes() && it.starts_keyframe(video);
    let (nth, first) =
        packets.as_chunks().0.iter().map(Packet).enumerate().find(|&(_, it)| is_first(it))?;
    let (header, frame) = split_if_bare(first, video.codec)?;
    let after_delimiter = units_in(frame, video.codec).find(|&(_, unit)| unit != Unit::Delimiter);
    let (delimiter, rest) = frame.split_at(after_delimiter.map_or(0, |(at, _)| at));
    let added_packets = sets.len().div_ceil(PAYLOAD_BYTES).next_multiple_of(COUNTER_CYCLE);
    // Zeros may follow any unit.
    sets.resize(sets.len().next_multiple_of(added_packets), 0);
    let len = match u16::from_be_bytes([header[4], header[5]]) {
        0 => 0,
        len => u16::try_from(usize::from(len) + sets.len()).unwrap_or(0),
    };
    let pes = [&header[..4], &len.to_be_bytes(), &header[6..], delimiter, &sets, rest].concat();
    let (own, overflow) = pes.split_at(first.payload().len());
    let mut out = [&first.0[..PACKET_BYTES - own.len()], own].concat();
    let payloads = overflow.chunks(overflow.len() / added_packets);
    write_packets(video.pid, first.0[3].wrapping_add(1), false, payloads, &mut out);
    packets.splice(nth * PACKET_BYTES..(nth + 1) * PACKET_BYTES, out);
    Some(())
}
