//! Muxes the H.264 and AAC samples of CMAF chunks, and their SCTE-35 cues.

use super::packet::{
    AAC_STREAM, H264_STREAM, HAS_ADAPTATION, HAS_PAYLOAD, HAS_PCR, PACKET_BYTES, PAT_PID,
    RANDOM_ACCESS, SCTE35_STREAM, SYNC, TICKS_MASK, write_timestamp,
};
use super::scte35;
use super::sound_places::{Sound, SoundPlaces};
use crate::frame::{Language, MAX_AUDIO_TRACKS, millis};
use crate::mp4::{Chunk, Codec, Init, Kind, Sample, Track};
use crate::{Display, TimedEvent, h264};

pub(super) const PAYLOAD_BYTES: usize = PACKET_BYTES - 4;
/// The header of a PES packet with no length and no timestamp.
pub(super) const BARE_HEADER: [u8; 9] = [0, 0, 1, 0xe0, 0, 0, 0x80, 0, 0];
/// Sound may come this long after the picture that it goes with, and must not be late by the clock.
const PCR_LEAD_TICKS: i64 = millis(400);
/// Two B-frames at four pictures a second. It and the clock's lead fit in before a timeline begins.
const MAX_DTS_LEAD_TICKS: i64 = millis(500);
/// Between keyframes the tables are repeated this often, since HLS segments are cut at them.
const TABLE_INTERVAL_TICKS: u64 = millis(100) as u64;

/// They have ffmpeg's PIDs, so that a player can carry on if the next encoder's stream is MPEG-TS.
#[derive(Clone, Copy)]
enum Stream {
    Association,
    Map,
    Video,
    Cues,
    Audio(usize),
}

impl Stream {
    const COUNT: usize = 4 + MAX_AUDIO_TRACKS;

    /// Its place among the continuity counters, and its PID.
    fn index_and_pid(self) -> (usize, u16) {
        match self {
            Self::Association => (0, PAT_PID),
            Self::Map => (1, 0x1000),
            Self::Video => (2, 0x100),
            Self::Cues => (3, 0x1f4),
            Self::Audio(nth) => (4 + nth, 0x101 + nth as u16),
        }
    }

    fn pid(self) -> [u8; 2] {
        self.index_and_pid().1.to_be_bytes()
    }

    /// As tables give it, with the reserved bits set.
    fn pid_field(self) -> [u8; 2] {
        [0xe0 | self.pid()[0], self.pid()[1]]
    }
}

#[derive(Default)]
pub struct Muxer {
    continuity_counters: [u8; Stream::COUNT],
    /// There has been a cue, so the tables list a stream for them.
    has_cues: bool,
    last_tables: i64,
    last_dts: i64,
    /// How much earlier than its chunk says each picture is decoded, so that none is shown first.
    dts_lead: i64,
    /// The last keyframe was shown no later than it was decoded.
    has_no_delay: bool,
    places: SoundPlaces,
    /// The ids of the sound tracks that have begun since the last keyframe, and so are not declared yet.
    late_tracks: Vec<u32>,
}

impl Muxer {
    /// `offset` is added to the timestamps.
    pub fn write(
        &mut self,
        chunk: &Chunk,
        video: &h264::Config,
        init: &Init,
        offset: i64,
        out: &mut Vec<u8>,
    ) {
        let is_aac = |track: &&Track| matches!(track.codec, Codec::Aac(_));
        let mut audio =
            Vec::from_iter(init.audio.iter().filter(is_aac).take(MAX_AUDIO_TRACKS).cloned());
        let further_audio =
            audio.get(1..).filter(|it| !it.is_empty()).map(|it| chunk.samples_of(it));
        let has_new_track = self.add_late_tracks(chunk, init, &mut audio);
        self.note_places(&audio);
        let cues = Vec::from_iter(chunk.events().filter(|it| it.scheme == TimedEvent::SCTE35));
        self.has_cues |= !cues.is_empty();
        let are_tables_due = self.last_dts.abs_diff(self.last_tables) >= TABLE_INTERVAL_TICKS;
        if chunk.keyframe || are_tables_due || has_new_track || !cues.is_empty() {
            self.write_tables(&audio, out);
        }
        let mut samples: Vec<_> =
            chunk.samples.iter().chain(further_audio.iter().flatten()).collect();
        // The picture keeps its own times, and the sound is put where the edit lists have it beside those.
        let lag = |id| {
            let track = audio.iter().find(|track| track.id == id);
            track.map_or(0, |it| it.edit_ticks - init.tracks[0].edit_ticks)
        };
        samples.sort_by_key(|sample| sample.dts + lag(sample.track_id));
        let display = Display::of(&init.bytes);
        let mut boxed = chunk.events().filter(|it| it.scheme == TimedEvent::ADTS).peekable();
        for Sample { track_id, kind, dts, pts, keyframe, data, .. } in samples {
            while let Some(frame) = boxed.next_if(|it| it.time.ticks() < *dts) {
                self.write_boxed_sound(&frame, &audio, offset, out);
            }
            let (data, pts) = (&chunk.bytes[data.clone()], pts + offset + lag(*track_id));
            if *kind == Kind::Video {
                self.make_room_to_reorder(pts - (dts + offset), *keyframe);
                // Another rendition may reorder more frames, and so decode them earlier.
                self.last_dts = (dts + offset - self.dts_lead).max(self.last_dts + 1);
                let picture = h264::with_display(video.annex_b(data, *keyframe), &display);
                self.write_picture(&picture, *keyframe, (self.last_dts, pts), out);
            } else if let Some(nth) = audio.iter().position(|track| track.id == *track_id)
                && let Codec::Aac(config) = &audio[nth].codec
                && let Some(frame) = config.adts(data)
            {
                self.packetise(
                    self.stream_of(&audio, nth),
                    Vec::new(),
                    &pes(0xc0, pts, pts, &frame),
                    out,
                );
            }
        }
        boxed.for_each(|frame| self.write_boxed_sound(&frame, &audio, offset, out));
        for cue in cues {
            let time = cue.time.ticks().saturating_add(offset);
            let Some(section) = scte35::retimed(cue.data, time) else { continue };
            self.packetise(Stream::Cues, Vec::new(), &section_payload(&section), out);
        }
    }

    /// One picture, with start codes.
    pub fn write_picture(
        &mut self,
        picture: &[u8],
        keyframe: bool,
        (dts, pts): (i64, i64),
        out: &mut Vec<u8>,
    ) {
        let adaptation = adaptation_of_picture(Some(dts - PCR_LEAD_TICKS), keyframe);
        self.packetise(Stream::Video, adaptation, &pes(0xe0, pts, dts.min(pts), picture), out);
    }

    /// One ADTS frame of the first track of sound.
    pub fn write_sound(&mut self, frame: &[u8], pts: i64, out: &mut Vec<u8>) {
        self.packetise(Stream::Audio(0), Vec::new(), &pes(0xc0, pts, pts, frame), out);
    }

    /// The tables for video of this type, and perhaps one track of AAC.
    pub fn write_plain_tables(&mut self, video_type: u8, has_sound: bool, out: &mut Vec<u8>) {
        let mut map =
            [described(Stream::Video, &[]), entry(video_type, Stream::Video, &[])].concat();
        map.extend(entry(AAC_STREAM, Stream::Audio(0), &[]).into_iter().filter(|_| has_sound));
        self.write_map(has_sound.into(), &map, out);
    }

    /// Puts each track that has begun since the keyframe among the declared `audio`, where the next
    /// keyframe will have it. Returns whether one begins in this chunk.
    fn add_late_tracks(&mut self, chunk: &Chunk, init: &Init, audio: &mut Vec<Track>) -> bool {
        let is_late = |id: &u32| init.audio.iter().all(|it| it.id != *id);
        self.late_tracks.retain(|id| !chunk.keyframe && is_late(id));
        let known = self.late_tracks.len();
        for id in chunk.all_boxed_sound().map(|(id, ..)| id).filter(is_late) {
            if !self.late_tracks.contains(&id) && self.late_tracks.len() < MAX_AUDIO_TRACKS {
                self.late_tracks.push(id);
            }
        }
        for &id in self.late_tracks.iter().take(MAX_AUDIO_TRACKS - audio.len()) {
            let mut track = init.tracks[0].clone();
            (track.id, track.kind, track.language) = (id, Kind::Audio, Language::default());
            audio.insert(audio.partition_point(|it| it.id < id), track);
        }
        self.late_tracks.len() > known
    }

    fn note_places(&mut self, audio: &[Track]) {
        let is_declared = |track: &&Track| !self.late_tracks.contains(&track.id);
        let count = |language| {
            audio.iter().filter(is_declared).filter(|it| it.language == language).count()
        };
        self.places.assign(Vec::from_iter(audio.iter().map(|track| {
            let is_unique = is_declared(&track) && count(track.language) == 1;
            Sound { id: track.id, language: is_unique.then_some(track.language) }
        })));
    }

    fn stream_of(&self, audio: &[Track], nth: usize) -> Stream {
        Stream::Audio(self.places.of(audio[nth].id).unwrap_or(nth))
    }

    fn write_boxed_sound(
        &mut self,
        frame: &TimedEvent,
        audio: &[Track],
        offset: i64,
        out: &mut Vec<u8>,
    ) {
        if let Some(nth) = audio.iter().position(|track| frame.value.parse() == Ok(track.id)) {
            let pts = frame.time.ticks().saturating_add(offset);
            self.packetise(
                self.stream_of(audio, nth),
                Vec::new(),
                &pes(0xc0, pts, pts, &frame.data),
                out,
            );
        }
    }

    /// CMAF may show a picture before its decoding time, and MPEG-TS may not. It is too late to make
    /// room when such a picture comes. But one that is shown late comes first, and the pictures that
    /// overtake it are early by no more than it is late. See journal 435.
    fn make_room_to_reorder(&mut self, composition_offset: i64, keyframe: bool) {
        if keyframe {
            self.has_no_delay = composition_offset <= 0;
        }
        let needed = if self.has_no_delay { composition_offset.abs() } else { -composition_offset };
        self.dts_lead = self.dts_lead.max(needed.min(MAX_DTS_LEAD_TICKS));
    }

    fn write_tables(&mut self, audio: &[Track], out: &mut Vec<u8>) {
        // The video has the clock. A registration descriptor says what type the cues' stream is.
        let mut map = described(Stream::Video, if self.has_cues { b"\x05\x04CUEI" } else { b"" });
        map.extend(entry(H264_STREAM, Stream::Video, &[]));
        for (nth, Track { language, .. }) in audio.iter().enumerate() {
            let descriptor = [b"\x0a\x04", language.code().as_bytes(), b"\0"].concat();
            let is_known = *language != Language::default();
            map.extend(entry(
                AAC_STREAM,
                self.stream_of(audio, nth),
                if is_known { &descriptor } else { &[] },
            ));
        }
        if self.has_cues {
            map.extend(entry(SCTE35_STREAM, Stream::Cues, &[]));
        }
        // Each set of streams has a version of its own, so that players notice a change.
        // Those from 10 to 15 are for maps in which a late track has no language yet.
        let tracks = audio.len() as u8;
        let version = if self.late_tracks.is_empty() { tracks ^ 1 } else { 10 + tracks % 6 };
        let version = version | u8::from(self.has_cues) << 4;
        self.write_map(version, &map, out);
        self.last_tables = self.last_dts;
    }

    fn write_map(&mut self, version: u8, map: &[u8], out: &mut Vec<u8>) {
        let association = section(0x00, 0, &[[0, 1], Stream::Map.pid_field()].concat());
        self.packetise(Stream::Association, Vec::new(), &association, out);
        self.packetise(Stream::Map, Vec::new(), &section(0x02, version, map), out);
    }

    fn packetise(&mut self, stream: Stream, adaptation: Vec<u8>, unit: &[u8], out: &mut Vec<u8>) {
        let (index, pid) = stream.index_and_pid();
        packetise((pid, &mut self.continuity_counters[index]), adaptation, unit, out);
    }
}

/// The field that gives a reading of the program's `clock`, in ticks, and marks a keyframe.
pub(super) fn adaptation_of_picture(clock: Option<i64>, keyframe: bool) -> Vec<u8> {
    let flags = (u8::from(clock.is_some()) * HAS_PCR) | (u8::from(keyframe) * RANDOM_ACCESS);
    let pcr = clock.map(|it| ((it as u64 & TICKS_MASK) << 15 | 0x7e00).to_be_bytes());
    [&[flags][..], pcr.as_ref().map_or(&[][..], |it| &it[2..])].concat()
}

/// The first packet gets the `adaptation` field, and the last is stuffed.
pub(super) fn packetise(
    (pid, counter): (u16, &mut u8),
    mut adaptation: Vec<u8>,
    unit: &[u8],
    out: &mut Vec<u8>,
) {
    let mut rest = unit;
    while !rest.is_empty() {
        let needed = adaptation.len() + usize::from(!adaptation.is_empty());
        let (payload, later) = rest.split_at(rest.len().min(PAYLOAD_BYTES - needed));
        write_packet(out, (pid, rest.len() == unit.len(), (*counter).into()), &adaptation, payload);
        *counter = (*counter + 1) % 16;
        adaptation.clear();
        rest = later;
    }
}

/// The `adaptation` field is stuffed to fill the packet.
pub(super) fn write_packet(
    out: &mut Vec<u8>,
    (pid, starts_unit, counter): (u16, bool, usize),
    adaptation: &[u8],
    payload: &[u8],
) {
    let ([high, low], room) = (pid.to_be_bytes(), PAYLOAD_BYTES - payload.len());
    let control =
        (u8::from(room > 0) * HAS_ADAPTATION) | (u8::from(!payload.is_empty()) * HAS_PAYLOAD);
    out.extend([SYNC, u8::from(starts_unit) << 6 | high, low, control | (counter % 16) as u8]);
    let payload_at = out.len() + room;
    out.push(room.saturating_sub(1) as u8);
    // The first byte is flags, even in a field that is only stuffing.
    out.extend(if adaptation.is_empty() { &[0] } else { adaptation });
    out.resize(payload_at, 0xff);
    out.extend(payload);
}

fn described(stream: Stream, descriptors: &[u8]) -> Vec<u8> {
    [&stream.pid_field(), &[0xf0, descriptors.len() as u8], descriptors].concat()
}

fn entry(stream_type: u8, stream: Stream, descriptors: &[u8]) -> Vec<u8> {
    [vec![stream_type], described(stream, descriptors)].concat()
}

/// One packet, with a picture that is short enough for it and has no timestamp.
pub fn untimed_picture(pid: u16, counter: u8, picture: &[u8]) -> Vec<u8> {
    let ([high, low], pes) = (pid.to_be_bytes(), [&BARE_HEADER, picture].concat());
    let control = HAS_ADAPTATION | HAS_PAYLOAD | counter & 15;
    let mut packet =
        vec![SYNC, 0x40 | high, low, control, (PAYLOAD_BYTES - 1 - pes.len()) as u8, 0];
    packet.resize(PACKET_BYTES - pes.len(), 0xff);
    [packet, pes].concat()
}

pub(super) fn pes(stream_id: u8, pts: i64, dts: i64, payload: &[u8]) -> Vec<u8> {
    let fields = if pts == dts { vec![(0x21, pts)] } else { vec![(0x31, pts), (0x11, dts)] };
    // Video that is too long for the field leaves it at zero.
    let [high, low] =
        u16::try_from(3 + 5 * fields.len() + payload.len()).unwrap_or(0).to_be_bytes();
    let flags = if pts == dts { 0x80 } else { 0xc0 };
    let mut pes = vec![0, 0, 1, stream_id, high, low, 0x84, flags, 5 * fields.len() as u8];
    for (prefix, ticks) in fields {
        let mut field = [prefix, 0, 1, 0, 1];
        write_timestamp(&mut field, ticks as u64 & TICKS_MASK);
        pes.extend(field);
    }
    pes.extend(payload);
    pes
}

/// A table of one section, for program 1, that fills a packet.
pub(super) fn section(table_id: u8, version: u8, body: &[u8]) -> Vec<u8> {
    let header = [table_id, 0xb0, body.len() as u8 + 9, 0, 1, 0xc1 | version << 1, 0, 0];
    with_checksum(&[&header, body].concat())
}

/// A section that lacks only its checksum, filling whole packets.
pub(super) fn with_checksum(section: &[u8]) -> Vec<u8> {
    section_payload(&[section, &crc32(section).to_be_bytes()].concat())
}

/// A section that fills whole packets.
fn section_payload(section: &[u8]) -> Vec<u8> {
    let mut payload = [&[0], section].concat();
    payload.resize(payload.len().next_multiple_of(PAYLOAD_BYTES), 0xff);
    payload
}

pub(crate) fn crc32(bytes: &[u8]) -> u32 {
    let shift = |crc: u32, _| (crc << 1) ^ ((crc >> 31) * 0x04c1_1db7);
    bytes.iter().fold(u32::MAX, |crc, &byte| (0..8).fold(crc ^ u32::from(byte) << 24, shift))
}
