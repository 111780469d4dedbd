//! A program map: the streams of one program, and what its descriptors say of each.

use super::packet::{Codec, PRIVATE_STREAM, Track, length_at, pid_at};
use crate::bytes::take_prefixed;
use crate::frame::Language;

pub(super) const MAP_TABLE: u8 = 0x02;
const HEADER_BYTES: usize = 8;
const CRC_BYTES: usize = 4;
const ISO_639_LANGUAGE: u8 = 0x0a;

/// One whole section, however many packets it took.
pub(crate) struct ProgramMap {
    section: Vec<u8>,
    /// Those that it came in.
    pub packets: Vec<u8>,
}

/// What a track of sound is coded in.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct SoundCodec {
    pub name: &'static str,
    pub plays_in_browsers: bool,
}

impl ProgramMap {
    /// `None` if the section is of another table, or is cut short.
    pub(super) fn parse(section: Vec<u8>, packets: Vec<u8>) -> Option<Self> {
        Some(Self { section, packets })
            .filter(|it| it.list().is_some() && it.section[0] == MAP_TABLE)
    }

    /// Whether it is of the program with this number, as in force now and not in future.
    pub(super) fn is_current_map_of(&self, program: [u8; 2]) -> bool {
        self.section[3..5] == program && self.section[5] & 1 == 1
    }

    /// The type and PID of each stream.
    pub fn streams(&self) -> impl Iterator<Item = (u8, u16)> {
        self.entries().map(|(stream_type, pid, _)| (stream_type, pid))
    }

    /// The same, with each one's language.
    pub fn described_streams(&self) -> impl Iterator<Item = (u8, u16, Language)> {
        let language = |descriptors| language_in(descriptors).unwrap_or_default();
        self.entries().map(move |(stream_type, pid, it)| (stream_type, pid, language(it)))
    }

    /// The type and PID of each stream that is known to be sound.
    pub fn sound_streams(&self) -> impl Iterator<Item = (u8, u16)> {
        self.entries().filter_map(|(stream_type, pid, descriptors)| {
            SoundCodec::of(stream_type, descriptors).map(|_| (stream_type, pid))
        })
    }

    /// Whether it offers a choice of sound, and marks any as an audio description or the like.
    pub fn has_marked_sound(&self) -> bool {
        let is_mark = |(tag, body): (u8, &[u8])| match (tag, body) {
            (ISO_639_LANGUAGE, [_, _, _, audio_type, ..]) => *audio_type != 0,
            // DVB's supplementary audio, whose class is 0 for the main sound.
            (0x7f, [0x06, flags, ..]) => flags & 0x7c != 0,
            _ => false,
        };
        let mut sounds = self.entries().filter(|it| SoundCodec::of(it.0, it.2).is_some());
        self.sound_streams().count() > 1 && sounds.any(|it| tagged(it.2).any(is_mark))
    }

    /// The codec of each track of sound.
    pub fn sound_codecs(&self) -> impl Iterator<Item = SoundCodec> {
        self.entries()
            .filter_map(|(stream_type, _, descriptors)| SoundCodec::of(stream_type, descriptors))
    }

    /// Its video, or else its audio, or else its first stream.
    pub(super) fn leading_track(&self) -> Option<Track> {
        let tracks =
            self.streams().map(|(it, pid)| Track { pid, codec: Codec::of_stream_type(it) });
        tracks.min_by_key(|track| (track.codec == Codec::Unknown, track.codec == Codec::Audio))
    }

    /// The PID of that track.
    pub fn leading_pid(&self) -> Option<u16> {
        self.leading_track().map(|track| track.pid)
    }

    /// Whether it lists video of a kind that we know.
    pub fn lists_video(&self) -> bool {
        self.leading_track().is_some_and(|it| !matches!(it.codec, Codec::Audio | Codec::Unknown))
    }

    /// The PID that carries the program's clock.
    pub(super) fn clock_pid(&self) -> u16 {
        pid_at(&self.section[HEADER_BYTES..])
    }

    /// Its section, less the checksum, for program 1 with only the streams on these `pids`.
    pub(super) fn with_only(&self, pids: &[u16], clock_pid: u16) -> Vec<u8> {
        let list_at = self.section.len() - CRC_BYTES - self.list().map_or(0, <[_]>::len);
        let mut section = self.section[..list_at].to_vec();
        for (stream_type, pid, descriptors) in self.entries().filter(|it| pids.contains(&it.1)) {
            section.push(stream_type);
            section.extend((0xe000 | pid).to_be_bytes());
            section.extend((0xf000 | descriptors.len() as u16).to_be_bytes());
            section.extend(descriptors);
        }
        let len = (section.len() + CRC_BYTES - 3) as u16;
        section[1..5].copy_from_slice([(0xb000 | len).to_be_bytes(), [0, 1]].as_flattened());
        section[HEADER_BYTES..][..2].copy_from_slice(&(0xe000 | clock_pid).to_be_bytes());
        section
    }

    /// The same with one more stream, on the first PID that is free. Its length and checksum are stale.
    pub(super) fn with_stream(&self, stream_type: u8) -> Option<(Self, u16)> {
        let own = [self.clock_pid(), pid_at(self.packets.get(1..3)?)];
        let taken = Vec::from_iter(self.streams().map(|(_, pid)| pid).chain(own));
        let pid = (0x101..0x1fff_u16).find(|it| !taken.contains(it))?;
        let (body, checksum) = self.section.split_last_chunk::<CRC_BYTES>()?;
        let entry = [&[stream_type][..], &pid.to_be_bytes(), &[0xf0, 0]].concat();
        Some((Self::parse([body, &entry, checksum].concat(), self.packets.clone())?, pid))
    }

    /// What follows the clock's PID and the program's own descriptors.
    fn list(&self) -> Option<&[u8]> {
        let body = self.section.get(HEADER_BYTES..self.section.len().checked_sub(CRC_BYTES)?)?;
        body.get(4 + length_at(body.get(2..4)?)..)
    }

    /// The type, PID and descriptors of each stream.
    fn entries(&self) -> impl Iterator<Item = (u8, u16, &[u8])> {
        let mut rest = self.list().expect("it has been parsed");
        std::iter::from_fn(move || {
            let entry = rest.split_off(..5)?;
            let descriptors = rest.split_off(..length_at(&entry[3..]).min(rest.len()))?;
            Some((entry[0], pid_at(&entry[1..]), descriptors))
        })
    }
}

impl SoundCodec {
    /// DVB lists most sound as private data, as it does subtitles, so a descriptor must tell.
    fn of(stream_type: u8, descriptors: &[u8]) -> Option<Self> {
        const REGISTRATION: u8 = 0x05;
        let described = |(tag, body): (u8, &[u8])| match (tag, body.get(..4)) {
            (0x6a, _) | (REGISTRATION, Some(b"AC-3")) => Some(("AC-3", false)),
            (0x7a, _) | (REGISTRATION, Some(b"EAC3")) => Some(("E-AC-3", false)),
            (0x7b, _) | (REGISTRATION, Some([b'D', b'T', b'S', _])) => Some(("DTS", false)),
            (0x7c, _) => Some(("AAC that is listed as private data", false)),
            (0x7f, _) if body.first() == Some(&0x15) => Some(("AC-4", false)),
            (REGISTRATION, Some(b"AC-4")) => Some(("AC-4", false)),
            (REGISTRATION, Some(b"BSSD")) => Some(("SMPTE 302M", false)),
            (REGISTRATION, Some(b"Opus")) => Some(("Opus", true)),
            _ => None,
        };
        let (name, plays_in_browsers) = match stream_type {
            0x03 | 0x04 => ("MPEG audio", true),
            0x0f | 0x11 => ("AAC", true),
            0x81 => ("AC-3", false),
            0x87 => ("E-AC-3", false),
            PRIVATE_STREAM => tagged(descriptors).find_map(described)?,
            _ => return None,
        };
        Some(Self { name, plays_in_browsers })
    }
}

/// The tag and body of each descriptor.
fn tagged(mut descriptors: &[u8]) -> impl Iterator<Item = (u8, &[u8])> {
    std::iter::from_fn(move || {
        Some((*descriptors.split_off_first()?, take_prefixed(&mut descriptors, 1)?))
    })
}

fn language_in(descriptors: &[u8]) -> Option<Language> {
    let (_, body) = tagged(descriptors).find(|&(tag, _)| tag == ISO_639_LANGUAGE)?;
    Language::from_letters(*body.first_chunk()?)
}
