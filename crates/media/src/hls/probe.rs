//! What playlists must say of a rendition: its tracks, and how long its generations last.

use std::num::Wrapping;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::captions::{self, CaptionQueue};
use crate::frame::Language;
use crate::mp4::{self, Chunk, Codec, Init, Kind};
use crate::remuxer::remuxable;
use crate::ts::{self, PACKET_BYTES, Packet, PcrStep, PcrTracker};
use crate::{Assembler, Container, TimedEvent, h264};

const MAX_SUBTITLES: usize = 16;
/// About what MPEG-TS adds to each frame: a header, and half a packet of stuffing.
const FRAME_OVERHEAD: usize = 120;

/// A rendition's tracks.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Description {
    /// The video's codec, as in RFC 6381, if it is known.
    pub codec: Option<String>,
    /// The picture's width and height.
    pub size: Option<(u16, u16)>,
    /// In the stream's order.
    pub sounds: Vec<Sound>,
    /// Which of CC1 to CC4 have been seen.
    pub captions: [bool; 4],
    /// The language of each track of subtitles.
    pub subtitles: Vec<String>,
}

/// A track of sound.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sound {
    /// As in ISO 639-2.
    pub language: String,
    /// As in RFC 6381, if it is known.
    pub codec: Option<String>,
    /// How many channels it has, if that is known.
    pub channels: Option<u8>,
}

impl Sound {
    /// What a segment has if its stream has none.
    pub fn silence() -> Self {
        Self { language: "und".into(), codec: Some("mp4a.40.2".into()), channels: Some(2) }
    }
}

/// What one generation adds.
#[derive(Clone, Copy, Debug, Default)]
pub struct Step {
    /// How far it moves the stream's clock.
    pub duration: Duration,
    /// The timestamps jump in it.
    pub is_break: bool,
    /// Sound begins or ends in it. Segments have silence where there is none, which is coded otherwise.
    pub changes_sound: bool,
    /// About how many bytes it makes as MPEG-TS.
    pub bytes: usize,
    /// Its pictures.
    pub frames: usize,
    /// The sum of the checksums of its subtitles' cues, times and all.
    pub cues: Wrapping<u32>,
}

/// Follows one run of one rendition.
#[derive(Default)]
pub struct Probe {
    assembler: Assembler,
    pcr: PcrTracker,
    /// The assembler's offset, and how far its timeline has got.
    place: Option<(i64, i64)>,
    has_sound: Option<bool>,
    /// `None` until a keyframe, and for a stream that cannot be MPEG-TS.
    description: Option<Description>,
    content: Vec<u8>,
}

impl Probe {
    /// Takes every generation, in order.
    pub fn push(&mut self, bytes: &[u8], keyframe: bool) -> Step {
        let had_sound = self.has_sound;
        self.content.clear();
        let step = match self.assembler.push_bytes(bytes, keyframe, true) {
            Some(Container::Ts) => self.push_packets(bytes, keyframe),
            Some(Container::Mp4) => self.take_chunks(),
            None => Step::default(),
        };
        Step { changes_sound: had_sound.is_some() && had_sound != self.has_sound, ..step }
    }

    /// `None` until a keyframe, and for a stream that cannot be MPEG-TS.
    pub fn description(&self) -> Option<&Description> {
        self.description.as_ref()
    }

    /// What the last generation has added that segments of picture and sound are made from. It leaves out
    /// subtitles, which each origin may have timed by their arrival, so two with one feed have the same.
    pub fn take_content(&mut self) -> Vec<u8> {
        std::mem::take(&mut self.content)
    }

    fn push_packets(&mut self, bytes: &[u8], keyframe: bool) -> Step {
        self.content.extend(bytes);
        let mut step = Step { is_break: self.place.take().is_some(), ..Step::default() };
        for packet in bytes.as_chunks().0.iter().map(Packet) {
            match self.pcr.push(packet) {
                Some(PcrStep::Advance(time)) => step.duration += time,
                Some(PcrStep::Discontinuity) => step.is_break = true,
                None => {}
            }
            step.frames += usize::from(packet.starts_video_frame());
            step.bytes += if packet.pid() == ts::NULL_PID { 0 } else { PACKET_BYTES };
        }
        if keyframe {
            let description = self.description.get_or_insert_default();
            description.read_tables(bytes);
            self.has_sound = Some(!description.sounds.is_empty());
        }
        step
    }

    fn take_chunks(&mut self) -> Step {
        let mut step = Step::default();
        while let Some(placed) = self.assembler.next_chunk() {
            let (chunk, init, offset) = (&placed.chunk, placed.init, placed.offset);
            self.content.extend(if chunk.keyframe { &init.bytes[..] } else { &[] });
            for event in chunk.events() {
                if event.scheme != TimedEvent::WEBVTT {
                    self.content.extend(event.to_box(event.time));
                } else if !event.data.is_empty() {
                    step.cues += ts::crc32(&event.to_box(event.time));
                }
            }
            self.content.extend(&chunk.bytes);
            // While a picture stands still, the sound keeps the time.
            if let Some(span) = chunk.span(Kind::Video).or(chunk.span(Kind::Audio)) {
                let before = self.place.filter(|&(earlier_offset, _)| earlier_offset == offset);
                let reached = before.map_or(span.start, |(_, reached)| reached);
                step.is_break |= before.is_none();
                step.duration += mp4::duration(span.end).saturating_sub(mp4::duration(reached));
                self.place = Some((offset, reached.max(span.end)));
            }
            let goes_on = self.has_sound == Some(true) && !chunk.keyframe;
            self.has_sound =
                Some(goes_on || !init.audio.is_empty() || chunk.all_boxed_sound().next().is_some());
            step.frames += chunk.samples.iter().filter(|it| it.kind == Kind::Video).count();
            step.bytes += chunk.bytes.len() * PACKET_BYTES / (PACKET_BYTES - 4)
                + chunk.samples.len() * FRAME_OVERHEAD;
            match remuxable(init) {
                Some(video) => self.description.get_or_insert_default().read(chunk, init, video),
                None => self.description = None,
            }
        }
        step
    }
}

impl Description {
    fn read(&mut self, chunk: &Chunk, init: &Init, video: &h264::Config) {
        if chunk.keyframe {
            (self.codec, self.size) = (Some(init.tracks[0].codec.name()), video.size());
            let sound = |track: &mp4::Track| {
                let Codec::Aac(config) = &track.codec else { return None };
                let channels = config.channels();
                let codec = Some(track.codec.name());
                Some(Sound { language: track.language.code(), codec, channels })
            };
            self.sounds = init.audio.iter().filter_map(sound).collect();
        }
        let mut pairs = CaptionQueue::default();
        for sample in chunk.samples.iter().filter(|it| it.kind == Kind::Video) {
            pairs.push(sample.pts, video, &chunk.bytes[sample.data.clone()]);
        }
        for pair in pairs.take_before(i64::MAX) {
            // Only a control code says which of its field's two channels it is for.
            if let code @ 0x10..=0x1f = pair.bytes[0] & 0x7f {
                self.captions[usize::from(2 * pair.field + (code >> 3 & 1))] = true;
            }
        }
        for event in chunk.events().filter(|it| it.scheme == TimedEvent::WEBVTT) {
            let is_tag = (1..=35).contains(&event.value.len())
                && event.value.bytes().all(|it| it.is_ascii_alphanumeric() || it == b'-');
            let is_new = !self.subtitles.contains(&event.value);
            if is_tag && is_new && self.subtitles.len() < MAX_SUBTITLES {
                self.subtitles.push(event.value);
            }
        }
    }

    fn read_tables(&mut self, keyframe: &[u8]) {
        let Some(map) = ts::program_map(keyframe) else { return };
        self.size = ts::keyframe_shape(keyframe).map(|it| (it.width, it.height));
        let start = ts::h264_keyframe_start(keyframe).unwrap_or_default();
        self.captions[0] |=
            start.windows(captions::SIGNATURE.len()).any(|it| it == captions::SIGNATURE);
        let sps =
            h264::split_annex_b(&start).into_iter().find(|it| h264::unit_type(it) == h264::SPS);
        self.codec = sps.and_then(<[_]>::first_chunk).map(|[_, profile, constraints, level]| {
            format!("avc1.{profile:02x}{constraints:02x}{level:02x}")
        });
        self.codec = self.codec.take().or_else(|| ts::h265_codec_name(keyframe));
        let sounds =
            map.described_streams().filter(|it| map.sound_streams().any(|(_, pid)| pid == it.1));
        let sound = |((stream_type, _, language), codec): ((_, _, Language), ts::SoundCodec)| {
            // DVB lists Dolby's codecs as private data.
            let codec = match (stream_type, codec.name) {
                (0x03 | 0x04, _) => Some("mp4a.40.34"),
                (0x0f, _) => Some("mp4a.40.2"),
                (_, "AC-3") => Some("ac-3"),
                (_, "E-AC-3") => Some("ec-3"),
                _ => None,
            };
            Sound { language: language.code(), codec: codec.map(String::from), channels: None }
        };
        self.sounds = sounds.zip(map.sound_codecs()).map(sound).collect();
    }
}
