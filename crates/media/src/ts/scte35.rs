//! Finds advertising cues (ANSI/SCTE 35), and reads just enough of each to say when it applies.

use super::mux::crc32;
use super::packet::{Packet, SCTE35_TABLE, TICKS_MASK, length_at, read_40_bits};
use crate::bytes::take_uint;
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

/// A cue is known by its table id and its checksum, on whichever PID it comes.
#[derive(Default)]
pub struct CueReader {
    /// The PID and the bytes so far of a section that has begun.
    open: Option<(u16, Vec<u8>)>,
    /// The latest frame, at which a cue that names no time applies.
    latest_pts: Option<i64>,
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
        Some(TimedEvent {
            scheme: TimedEvent::SCTE35.into(),
            value: String::new(),
            // The cues out of a break and back share an event id, but not a checksum.
            id: u32::from_be_bytes(*section.last_chunk()?),
            time: MediaTime::from_ticks(time.or(self.latest_pts)?),
            duration,
            data: section,
        })
    }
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
