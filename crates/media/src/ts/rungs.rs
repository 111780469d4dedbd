//! Takes the output of a ladder's ffmpeg apart by picture, and puts pictures from several together. See journal 4750.

use std::collections::{BTreeMap, VecDeque};
use std::mem;

use super::handover::FIRST_PID;
use super::merge::MAP_PID;
use super::{PACKET_BYTES, PAT_PID, Packet, PesEnd, shift_timestamps};
use crate::{MediaTime, h264};

/// x264's parameter sets are within so many packets of a keyframe's start.
const HEADER_PACKETS: usize = 2;

/// One picture, as each rung has it. A ladder has no B-frames.
#[derive(Clone)]
pub struct RungPictures {
    /// When it is shown.
    pub time: MediaTime,
    /// Rungs have their keyframes together.
    pub is_keyframe: bool,
    rungs: Vec<Vec<u8>>,
}

/// What another encoder must be told, so that its parameter sets are the same as a rung's.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct RungFormat {
    /// In pixels.
    pub width: u32,
    /// In lines.
    pub height: u32,
    /// H.264's `level_idc`.
    pub level: u8,
}

impl RungFormat {
    /// From the first bytes of a keyframe, with start codes.
    pub(crate) fn of(keyframe: &[u8]) -> Option<Self> {
        let mut units = h264::split_annex_b(keyframe).into_iter();
        let sps = h264::parse_sps(units.find(|it| h264::unit_type(it) == h264::SPS)?)?;
        let (width, height) = sps.pixel_dimensions().ok()?;
        Some(Self { width, height, level: sps.level_idc })
    }
}

impl RungPictures {
    /// Moves it to another `time`.
    pub fn move_to(&mut self, time: MediaTime) {
        let ticks = time.ticks_after(mem::replace(&mut self.time, time));
        let packets = self.rungs.iter_mut().flat_map(|it| it.as_chunks_mut().0);
        packets.for_each(|it| shift_timestamps(it, ticks));
    }

    /// That of each rung, if it is a keyframe.
    pub fn formats(&self) -> Option<Vec<RungFormat>> {
        let format = |packets: &Vec<u8>| {
            let packets = packets.as_chunks().0.iter().take(HEADER_PACKETS).map(Packet);
            RungFormat::of(&Vec::from_iter(packets.flat_map(Packet::payload).copied()))
        };
        self.rungs.iter().map(format).collect()
    }
}

/// A share of one ffmpeg's output.
pub enum LadderUnit {
    /// A picture that every rung has whole.
    Pictures(RungPictures),
    /// A packet of sound, or of a table.
    Other([u8; PACKET_BYTES]),
}

/// Follows the output of one ffmpeg.
pub struct RungReader {
    pending: Vec<u8>,
    rungs: Vec<Rung>,
}

#[derive(Default)]
struct Rung {
    /// Each has this rung alone.
    whole: VecDeque<RungPictures>,
    open: Option<RungPictures>,
    end: PesEnd,
}

impl RungReader {
    /// For a ladder with so many `rungs`.
    pub fn new(rungs: usize) -> Self {
        Self { pending: Vec::new(), rungs: (0..rungs).map(|_| Rung::default()).collect() }
    }

    /// Takes any number of bytes.
    pub fn push(&mut self, bytes: &[u8]) -> Vec<LadderUnit> {
        let mut packets = [&self.pending, bytes].concat();
        self.pending = packets.split_off(packets.len() / PACKET_BYTES * PACKET_BYTES);
        let mut units = Vec::new();
        for packet in packets.as_chunks().0.iter().map(Packet) {
            // ffmpeg writes each frame in one go.
            if packet.starts_pes() {
                units.extend(self.finish());
            }
            let Some(rung) = self.rungs.get_mut(usize::from(packet.pid().wrapping_sub(FIRST_PID)))
            else {
                units.push(LadderUnit::Other(*packet.0));
                continue;
            };
            if let Some((_, pts)) = packet.dts_and_pts() {
                let (time, is_keyframe) = (MediaTime::from_ticks(pts), packet.is_random_access());
                rung.open = Some(RungPictures { time, is_keyframe, rungs: vec![Vec::new()] });
            }
            if let Some(open) = rung.open.as_mut().filter(|_| !packet.payload().is_empty()) {
                open.rungs[0].extend(packet.0);
                rung.end.push(packet);
                if rung.end.is_reached() == Some(true) {
                    units.extend(self.finish());
                }
            }
        }
        units
    }

    /// The last frame has ended. Returns its picture, if every other rung has that too.
    pub fn finish(&mut self) -> Option<LadderUnit> {
        self.rungs.iter_mut().for_each(|it| it.whole.extend(it.open.take()));
        if self.rungs.iter().any(|it| it.whole.is_empty()) {
            return None;
        }
        let firsts = self.rungs.iter_mut().filter_map(|it| it.whole.pop_front());
        let joined = firsts.reduce(|mut all, next| {
            all.is_keyframe &= next.is_keyframe;
            all.rungs.extend(next.rungs);
            all
        });
        joined.map(LadderUnit::Pictures)
    }
}

/// Writes units as one stream, whichever ffmpeg made each.
#[derive(Default)]
pub struct RungWriter {
    /// The latest of each program table, by PID.
    tables: BTreeMap<u16, Vec<u8>>,
    counters: BTreeMap<u16, u8>,
    /// What has been written, for the caller to take.
    pub out: Vec<u8>,
}

impl RungWriter {
    /// Whether it has been given both program tables.
    pub fn has_tables(&self) -> bool {
        self.tables.contains_key(&MAP_PID)
    }

    /// A keyframe gets the tables before it, by which readers find it.
    pub fn write_pictures(&mut self, pictures: &RungPictures) {
        let tables = self.tables.values().filter(|_| pictures.is_keyframe);
        let packets = Vec::from_iter(tables.chain(&pictures.rungs).flatten().copied());
        packets.as_chunks().0.iter().for_each(|&it| self.write_counted(it));
    }

    /// Takes what was read as [`LadderUnit::Other`].
    pub fn write_other(&mut self, bytes: [u8; PACKET_BYTES]) {
        let packet = Packet(&bytes);
        if ![PAT_PID, MAP_PID].contains(&packet.pid()) {
            return self.out.extend(bytes);
        }
        let table = self.tables.entry(packet.pid()).or_default();
        if packet.starts_unit() {
            table.clear();
        }
        table.extend(bytes);
        self.write_counted(bytes);
    }

    /// Numbers it after the last of its PID, so that no packet seems to have been lost.
    fn write_counted(&mut self, mut bytes: [u8; PACKET_BYTES]) {
        let counter = self.counters.entry(Packet(&bytes).pid()).or_default();
        bytes[3] = bytes[3] & 0xf0 | *counter;
        *counter = (*counter + 1) & 15;
        self.out.extend(bytes);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::ts::Reader;
    use crate::ts::samples::{H264, pes, tables};

    fn picture(rung: u16, number: u64) -> Vec<u8> {
        pes(FIRST_PID + rung, number == 0, Some((number, number)), &[0; 400])
    }

    #[test]
    fn a_picture_waits_for_every_rung_and_can_be_written_again_as_a_later_keyframe() {
        let (mut reader, mut writer) = (RungReader::new(2), RungWriter::default());
        let input = [tables(&[(H264, FIRST_PID)]), picture(0, 0), picture(0, 1), picture(1, 0)];
        let mut units = Vec::from_iter(input.concat().chunks(100).flat_map(|it| reader.push(it)));
        units.extend(reader.finish());
        let Some(LadderUnit::Pictures(mut first)) = units.pop() else { panic!("no picture") };
        for unit in units {
            let LadderUnit::Other(packet) = unit else { panic!("one rung lacks the second") };
            writer.write_other(packet);
        }
        writer.write_pictures(&first);
        first.move_to(MediaTime::from_ticks(90));
        writer.write_pictures(&first);

        let mut player = Reader::default();
        let chunks = player.push(&writer.out).unwrap();
        assert_eq!(chunks.iter().filter(|it| it.keyframe).count(), 2);
        assert_eq!(player.damage().places, 0);
        let times = writer.out.as_chunks().0.iter().filter_map(|it| Packet(it).dts_and_pts());
        assert_eq!(Vec::from_iter(times.map(|(_, pts)| pts)), [0, 0, 90, 90]);
    }
}
