//! Finds advertising cues (ANSI/SCTE 35), and reads just enough of each to say when it applies.

use std::collections::VecDeque;

use super::mux::crc32;
use super::packet::{PACKET_BYTES, Packet, SCTE35_TABLE, TICKS_MASK, length_at, read_40_bits};
use crate::bytes::take_uint;
use crate::frame::millis;
use crate::{MediaTime, TimedEvent};

/// The commands that only show that the link is alive.
const SPLICE_NULL: u8 = 0;
const BANDWIDTH_RESERVATION: u8 = 7;
const SPLICE_INSERT: u8 = 5;
const TIME_SIGNAL: u8 = 6;
/// The flags of a `splice_insert`.
const CANCEL: u8 = 0x80;
const WHOLE_PROGRAM: u8 = 0x40;
const HAS_DURATION: u8 = 0x20;
const IMMEDIATE: u8 = 0x10;
/// Encoders send a cue several times, in case it is lost. The same bytes any later are another cue.
const REPEAT_TICKS: i64 = millis(5_000);
const MAX_RECENT_CUES: usize = 16;
/// Where a section has its `pts_adjustment`, in the low 33 bits.
const ADJUSTMENT: std::ops::Range<usize> = 4..9;

/// A cue is known by its table id and its checksum, on whichever PID it comes.
#[derive(Default)]
pub struct CueReader {
    /// The PID and the bytes so far of a section that has begun.
    open: Option<(u16, Vec<u8>)>,
    /// The latest frame, at which a cue that names no time applies.
    latest_pts: Option<i64>,
    /// The checksum of each such cue that has lately come, and when it first did.
    recent: VecDeque<(u32, MediaTime)>,
}

impl CueReader {
    pub fn read(&mut self, packets: &[u8]) -> Vec<TimedEvent> {
        packets.as_chunks().0.iter().filter_map(|packet| self.push(Packet(packet))).collect()
    }

    fn push(&mut self, packet: Packet) -> Option<TimedEvent> {
        match (packet.starts_unit(), packet.payload(), &mut self.open) {
            (true, [0, 0, 1, 0xe0..=0xef, ..], _) => {
                self.latest_pts = packet.dts_and_pts().map(|(_, pts)| pts).or(self.latest_pts);
            }
            (true, [0, section @ ..], _) if section.first() == Some(&SCTE35_TABLE) => {
                self.open = Some((packet.pid(), section.into()));
            }
            (false, more, Some((pid, section))) if *pid == packet.pid() => section.extend(more),
            _ => {}
        }
        let len = 3 + length_at(self.open.as_ref()?.1.get(1..3)?);
        let (_, mut section) = self.open.take_if(|(_, section)| section.len() >= len)?;
        section.truncate(len);
        let (time, duration) = timing(&section).filter(|_| crc32(&section) == 0)?;
        // The cues out of a break and back share an event id, but not a checksum.
        let checksum = u32::from_be_bytes(*section.last_chunk()?);
        let at = MediaTime::from_ticks(time.or(self.latest_pts)?);
        let id = if time.is_some() { checksum } else { self.id_of_immediate(checksum, at) };
        Some(TimedEvent {
            scheme: TimedEvent::SCTE35.into(),
            value: String::new(),
            id,
            time: at,
            duration,
            data: section,
        })
    }

    /// A cue that names no time may have the same bytes at every break.
    fn id_of_immediate(&mut self, checksum: u32, now: MediaTime) -> u32 {
        self.recent.retain(|&(_, first)| now.ticks_after(first).abs() < REPEAT_TICKS);
        let first = self.recent.iter().find(|it| it.0 == checksum).map(|it| it.1);
        if first.is_none() {
            self.recent.truncate(MAX_RECENT_CUES - 1);
            self.recent.push_front((checksum, now));
        }
        checksum ^ first.unwrap_or(now).ticks() as u32
    }
}

/// Moves cues in time where they lie, holding no packet back.
#[derive(Default)]
pub struct CueShifter {
    /// The PID of a cue that has begun, and what the rest of its bytes are to be XORed with.
    open: Option<(u16, VecDeque<u8>)>,
}

impl CueShifter {
    /// Takes each packet in turn.
    pub fn shift(&mut self, bytes: &mut [u8; PACKET_BYTES], ticks: u64) {
        let packet = Packet(bytes);
        let (pid, mut at) = (packet.pid(), PACKET_BYTES - packet.payload().len());
        if packet.starts_unit() {
            self.open.take_if(|(open, _)| *open == pid);
            if let [0, section @ ..] = packet.payload()
                && let Some(difference) = shift_difference(section, ticks)
            {
                (self.open, at) = (Some((pid, difference.into())), at + 1);
            }
        }
        if let Some((_, difference)) = self.open.as_mut().filter(|(open, _)| *open == pid) {
            bytes[at..].iter_mut().for_each(|byte| *byte ^= difference.pop_front().unwrap_or(0));
        }
    }
}

/// The bits that change if the cue that begins so is made later. A CRC is linear, so its own change
/// does not depend on the bytes that are still to come.
fn shift_difference(start: &[u8], ticks: u64) -> Option<Vec<u8>> {
    let field = read_40_bits(start.get(ADJUSTMENT).filter(|_| start[0] == SCTE35_TABLE)?);
    let zeros = vec![0; length_at(&start[1..]).checked_sub(1)?];
    let (mut difference, changed) = (zeros.clone(), (field ^ (field + ticks)) & TICKS_MASK);
    difference.get_mut(ADJUSTMENT)?.copy_from_slice(&changed.to_be_bytes()[3..]);
    difference.extend((crc32(&difference) ^ crc32(&zeros)).to_be_bytes());
    Some(difference)
}

/// The section with its `pts_adjustment` set so that it applies at `time`. `None` if it is not a cue.
pub fn retimed(mut section: Vec<u8>, time: i64) -> Option<Vec<u8>> {
    let (old_time, _) = timing(&section).filter(|_| section[0] == SCTE35_TABLE)?;
    let field = read_40_bits(&section[4..]);
    let adjustment = field.wrapping_add_signed(time.wrapping_sub(old_time.unwrap_or(time)));
    section[4..9]
        .copy_from_slice(&(field & !TICKS_MASK | adjustment & TICKS_MASK).to_be_bytes()[3..]);
    section.truncate(section.len() - 4);
    section.extend(crc32(&section).to_be_bytes());
    Some(section)
}

/// When it applies and for how long, if it says. `None` if it is malformed, or says nothing at all.
fn timing(section: &[u8]) -> Option<(Option<i64>, Option<u32>)> {
    let flags_and_adjustment = take_uint(&mut section.get(4..)?, 5)?;
    let is_encrypted = flags_and_adjustment >> 39 == 1;
    let (&command, mut rest) = section.get(13..)?.split_first()?;
    let flags = match command {
        _ if is_encrypted => 0,
        SPLICE_NULL | BANDWIDTH_RESERVATION => return None,
        TIME_SIGNAL => WHOLE_PROGRAM,
        SPLICE_INSERT if rest.split_off(..5)?[4] & CANCEL == 0 => *rest.split_off_first()?,
        _ => 0,
    };
    if flags & WHOLE_PROGRAM == 0 {
        return Some((None, None));
    }
    let time = match (flags & IMMEDIATE, rest.first()) {
        (0, Some(0x80..)) => Some(take_uint(&mut rest, 5)? + flags_and_adjustment),
        (0, _) => rest.split_off_first().and(None),
        _ => None,
    };
    let duration = (flags & HAS_DURATION != 0).then(|| take_uint(&mut rest, 5)).flatten();
    let duration = duration.and_then(|it| (it & TICKS_MASK).try_into().ok());
    Some((time.map(|it| (it & TICKS_MASK) as i64), duration))
}
