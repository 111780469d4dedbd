//! Adds sound that other ffmpegs encode to the output of a ladder's own. See journal 821.
//!
//! A track is listed from the ladder's next keyframe on, since the packager declares tracks only there.

use std::collections::BTreeMap;

use super::handover::{FIRST_PID, MAX_HELD_BYTES, PICTURES_TO_AWAIT};
use super::map::MAP_TABLE;
use super::mux::section;
use super::packet::{HAS_PAYLOAD, length_at, pid_at};
use super::{PACKET_BYTES, Packet};
use crate::MediaTime;
use crate::frame::millis;

/// Where ffmpeg puts its program map.
pub(super) const MAP_PID: u16 = 0x1000;
/// What one packet can hold of a map, after its header and before its checksum.
const MAX_MAP_BYTES: usize = PACKET_BYTES - 17;
/// Sound is quicker to encode. If it were far ahead, the packager would think that the picture had stopped.
const MAX_LEAD_TICKS: i64 = millis(200);
/// Slides are too far apart to count. Once the ladder is this far beyond one, all renditions have it.
const SLIDE_TICKS: i64 = millis(900);

/// Follows the output of one ladder's ffmpeg, and of those that encode its late sound.
pub struct SoundMerger {
    renditions: usize,
    /// By PID. No two ffmpegs may use the same.
    tracks: BTreeMap<u16, Track>,
    /// The time of the ladder's last frame of any kind.
    clock: Option<MediaTime>,
}

struct Track {
    /// What the program map is to say of it.
    entry: Vec<u8>,
    /// How many pictures must yet come before its sound, once it is listed.
    awaited_pictures: Option<usize>,
    /// When the first of those pictures was due.
    listed_at: Option<MediaTime>,
    held: Vec<u8>,
}

impl SoundMerger {
    /// For a ladder with so many renditions.
    pub fn new(renditions: usize) -> Self {
        Self { renditions, tracks: BTreeMap::new(), clock: None }
    }

    /// Where the ladder's own ffmpeg puts its `nth` track of sound.
    pub fn pid_of_ladders_sound(renditions: usize, nth: usize) -> u16 {
        FIRST_PID + (renditions + nth) as u16
    }

    /// Takes whole packets from an ffmpeg that encodes one track of sound.
    pub fn push_sound(&mut self, packets: &[u8]) {
        for packet in packets.as_chunks().0.iter().map(Packet) {
            if let Some(track) = self.tracks.get_mut(&packet.pid()) {
                if track.held.len() < MAX_HELD_BYTES {
                    track.held.extend(packet.0);
                }
            } else if let Some((pid, entry)) = only_entry(packet) {
                let track = Track {
                    entry: entry.into(),
                    awaited_pictures: None,
                    listed_at: None,
                    held: Vec::new(),
                };
                self.tracks.entry(pid).or_insert(track);
            }
        }
    }

    /// Takes whole packets of the ladder's, and returns them with the sound that is due.
    /// The tracks of sound are listed in the `order` of these PIDs.
    pub fn push_ladder(
        &mut self,
        mut packets: Vec<u8>,
        is_keyframe: bool,
        order: &[u16],
    ) -> Vec<u8> {
        for track in self.tracks.values_mut().filter(|_| is_keyframe) {
            track.awaited_pictures.get_or_insert(PICTURES_TO_AWAIT * self.renditions);
        }
        for bytes in packets.as_chunks_mut().0 {
            let packet = Packet(bytes);
            if let Some((dts, _)) = packet.dts_and_pts() {
                let time = *self.clock.insert(MediaTime::from_ticks(dts));
                let is_picture =
                    usize::from(packet.pid().wrapping_sub(FIRST_PID)) < self.renditions;
                for Track { awaited_pictures, listed_at, .. } in self.tracks.values_mut() {
                    let Some(awaited) = awaited_pictures else { continue };
                    *listed_at = listed_at.or(is_picture.then_some(time));
                    let is_long = listed_at.is_some_and(|it| time.ticks_after(it) > SLIDE_TICKS);
                    *awaited = if is_long { 0 } else { awaited.saturating_sub(is_picture.into()) };
                }
            } else if let Some(map) = self.extended_map(packet, order) {
                bytes[3] = HAS_PAYLOAD | (bytes[3] & 15);
                bytes[4..].copy_from_slice(&map);
            }
        }
        packets.extend(self.take(self.clock));
        packets
    }

    /// All the sound that can be packaged, for a ladder that has stopped.
    pub fn flush(&mut self) -> Vec<u8> {
        for track in self.tracks.values_mut().filter(|it| it.listed_at.is_some()) {
            track.awaited_pictures = Some(0);
        }
        self.take(None)
    }

    fn take(&mut self, clock: Option<MediaTime>) -> Vec<u8> {
        let is_early = |bytes: &[u8; PACKET_BYTES]| {
            let time = Packet(bytes).dts_and_pts().map(|(dts, _)| MediaTime::from_ticks(dts));
            time.zip(clock).is_some_and(|(time, clock)| time.ticks_after(clock) > MAX_LEAD_TICKS)
        };
        let mut out = Vec::new();
        for Track { held, .. } in
            self.tracks.values_mut().filter(|it| it.awaited_pictures == Some(0))
        {
            let due = held.as_chunks().0.iter().take_while(|it| !is_early(it)).count();
            out.extend(held.drain(..due * PACKET_BYTES));
        }
        out
    }

    /// If `packet` is the ladder's map, and lacks any track: the payload that it should have.
    fn extended_map(&self, packet: Packet<'_>, order: &[u16]) -> Option<Vec<u8>> {
        let own = packet.table(MAP_TABLE).filter(|_| packet.pid() == MAP_PID)?;
        let listed = self.tracks.values().filter(|it| it.awaited_pictures.is_some());
        let mut added = Vec::from_iter(listed.map(|it| &it.entry[..]));
        let version = Some(added.len() as u8 & 31).filter(|&it| it > 0)?;
        let (head, mut rest) = own.split_at_checked(4 + length_at(own.get(2..4)?))?;
        let mut entries = Vec::new();
        while !rest.is_empty() {
            entries.push(rest.split_off(..5 + length_at(rest.get(3..5)?))?);
        }
        entries.append(&mut added);
        entries.sort_by_key(|entry| order.iter().position(|&pid| pid == pid_at(&entry[1..])));
        let map = [head, &entries.concat()].concat();
        (map.len() <= MAX_MAP_BYTES).then(|| section(MAP_TABLE, version, &map))
    }
}

/// For a map of one stream: its PID and its entry.
fn only_entry(packet: Packet<'_>) -> Option<(u16, &[u8])> {
    let map = packet.table(MAP_TABLE).filter(|_| packet.pid() == MAP_PID)?;
    let entry = map.get(4 + length_at(map.get(2..4)?)..)?;
    Some((pid_at(entry.get(1..5)?), entry))
}

#[cfg(test)]
mod tests {
    use super::super::program_map;
    use super::super::samples::{AAC, H264, VIDEO_PID, pes, tables};
    use super::*;

    const SOUND_PID: u16 = 0x200;

    fn frame(pid: u16, number: u64) -> Vec<u8> {
        pes(pid, false, Some((3_600 * number, 3_600 * number)), &[])
    }

    fn sounds_in(packets: &[u8]) -> usize {
        packets.as_chunks().0.iter().filter(|it| Packet(it).pid() == SOUND_PID).count()
    }

    #[test]
    fn sound_does_not_wait_for_a_third_slide() {
        for has_paused in [false, true] {
            let mut merger = SoundMerger::new(1);
            merger.push_sound(&[tables(&[(AAC, SOUND_PID)]), frame(SOUND_PID, 0)].concat());
            let mut slide = |n| {
                merger.push_ladder(
                    [tables(&[(H264, VIDEO_PID)]), frame(VIDEO_PID, n)].concat(),
                    true,
                    &[],
                )
            };
            assert_eq!(sounds_in(&slide(0)), 0);
            assert_eq!(sounds_in(&if has_paused { merger.flush() } else { slide(25) }), 1);
        }
    }

    #[test]
    fn sound_is_listed_from_a_keyframe_and_then_keeps_pace_with_the_picture() {
        let mut merger = SoundMerger::new(1);
        merger.push_sound(&tables(&[(AAC, SOUND_PID)]));
        (0..100).for_each(|n| merger.push_sound(&frame(SOUND_PID, n)));
        let mut sounds = 0;
        for n in 0..20 {
            let picture = [tables(&[(H264, VIDEO_PID)]), frame(VIDEO_PID, n)].concat();
            let merged = merger.push_ladder(picture, n == 10, &[]);
            let listed = Vec::from_iter(program_map(&merged).unwrap().sound_streams());
            assert_eq!(listed, [(AAC, SOUND_PID)].repeat((n >= 10).into()));
            sounds += sounds_in(&merged) as u64;
            assert_eq!(sounds, if n < 12 { 0 } else { n + 6 });
        }
        assert_eq!(sounds_in(&merger.flush()), 75);
    }
}
