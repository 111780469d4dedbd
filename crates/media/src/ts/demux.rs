//! Demuxes H.264 and AAC from whole packets.

use swarmcast_proto::{Instant, MAX_RENDITIONS};

use super::packet::{
    AAC_STREAM, H264_STREAM, Packet, SCTE35_STREAM, TICKS_MASK, may_be_sound, read_timestamp,
};
use crate::frame::{Elementary, Frame, Language, MAX_AUDIO_TRACKS, TICKS_PER_S};
use crate::{aac, h264};

/// A longer PES packet is dropped.
const MAX_PES_BYTES: usize = 16 << 20;
/// An ADTS frame that straddles PES packets is no longer than this.
const MAX_ADTS_BYTES: usize = 1 << 13;

const UNLISTED: &str =
    "an MPEG-TS track that is not H.264, AAC or SCTE-35, or was not there at first";

pub struct Demuxer {
    streams: Vec<Stream>,
    /// The tables list streams that are neither among those nor cues.
    has_other_streams: bool,
    /// The last timestamp, counted on past each wrap.
    last_ticks: Option<i64>,
}

struct Stream {
    pid: u16,
    is_video: bool,
    /// Video and sound are each numbered from 0.
    track: u8,
    language: Language,
    open: Option<Pes>,
    /// The start of an audio frame, whose rest is in the next PES packet.
    partial_audio: Vec<u8>,
}

struct Pes {
    came: Instant,
    random_access: bool,
    bytes: Vec<u8>,
}

impl Demuxer {
    /// For a stream that begins with these tables. `None` unless its video is H.264 and its sound is AAC.
    pub fn new(packets: &[u8]) -> Option<Self> {
        let listed = packets.as_chunks().0.iter().find_map(|it| Packet(it).described_streams())?;
        let mut demuxer = Self { streams: Vec::new(), has_other_streams: false, last_ticks: None };
        let mut may_have_other_sound = false;
        for (stream_type, pid, language) in listed {
            let is_video = stream_type == H264_STREAM;
            let most = if is_video { MAX_RENDITIONS } else { MAX_AUDIO_TRACKS };
            let number = demuxer.count(is_video);
            if matches!(stream_type, H264_STREAM | AAC_STREAM) && number < most {
                let (track, open, partial_audio) = (number as u8, None, Vec::new());
                demuxer.streams.push(Stream {
                    pid,
                    is_video,
                    track,
                    language,
                    open,
                    partial_audio,
                });
            } else if stream_type != SCTE35_STREAM {
                demuxer.has_other_streams = true;
                may_have_other_sound |= may_be_sound(stream_type);
            }
        }
        let loses_sound = may_have_other_sound && demuxer.count(false) == 0;
        (demuxer.count(true) > 0 && !loses_sound).then_some(demuxer)
    }

    /// Whether native players would lose nothing by its being packaged. With several video tracks
    /// there is no choice, since those are renditions.
    pub fn is_best_packaged(&self) -> bool {
        self.count(true) > 1 || !self.has_other_streams
    }

    pub fn declare_audio(&self, out: &mut Vec<Elementary>) {
        let audio = self.streams.iter().filter(|it| !it.is_video);
        out.extend(audio.map(|it| Elementary::AudioDeclared(it.track, it.language)));
    }

    fn count(&self, is_video: bool) -> usize {
        self.streams.iter().filter(|it| it.is_video == is_video).count()
    }

    pub fn push(&mut self, came: Instant, packets: &[u8], out: &mut Vec<Elementary>) {
        for packet in packets.as_chunks().0.iter().map(Packet) {
            let Some(index) = self.streams.iter().position(|it| it.pid == packet.pid()) else {
                out.extend(packet.starts_pes().then_some(Elementary::Dropped(UNLISTED)));
                continue;
            };
            if packet.starts_unit() {
                self.close(index, out);
                let (random_access, bytes) = (packet.is_random_access(), Vec::new());
                self.streams[index].open = Some(Pes { came, random_access, bytes });
            }
            let open = &mut self.streams[index].open;
            open.take_if(|pes| pes.bytes.len() > MAX_PES_BYTES);
            let Some(Pes { bytes, .. }) = open else { continue };
            bytes.extend_from_slice(packet.payload());
            // Video may leave its length out, and then ends only when the next frame begins.
            if let [_, _, _, _, high, low, rest @ ..] = &bytes[..]
                && (1..=rest.len()).contains(&u16::from_be_bytes([*high, *low]).into())
            {
                self.close(index, out);
            }
        }
    }

    pub fn finish(&mut self, out: &mut Vec<Elementary>) {
        (0..self.streams.len()).for_each(|index| _ = self.close(index, out));
    }

    fn close(&mut self, index: usize, out: &mut Vec<Elementary>) -> Option<()> {
        let Pes { came, random_access, bytes } = self.streams[index].open.take()?;
        let &[0, 0, 1, _, _, _, _, flags @ 0x80..=0xff, header_len] = bytes.first_chunk()? else {
            return None;
        };
        let (header, payload) = bytes[9..].split_at_checked(header_len.into())?;
        let pts = self.unwrap(header.get(..5)?);
        let dts = if flags & 0x40 == 0 { pts } else { self.unwrap(header.get(5..10)?) };
        let Stream { track, is_video, .. } = self.streams[index];
        if !is_video {
            self.streams[index].split_audio(came, pts, payload, out);
            return Some(());
        }
        let units = h264::split_annex_b(payload);
        let has = |wanted| units.iter().any(|unit| h264::unit_type(unit) == wanted);
        let keyframe = has(h264::IDR) || (random_access && has(h264::SPS));
        out.extend(h264::Config::from_units(&units).map(|it| Elementary::VideoConfig(track, it)));
        let data = Some(h264::length_prefixed(&units)).filter(|data| !data.is_empty())?;
        let composition_offset = (pts - dts).try_into().ok()?;
        out.push(Elementary::Video(track, Frame { came, dts, composition_offset, keyframe, data }));
        Some(())
    }

    /// The time nearest to the last that a 33-bit field can mean, and that is not negative.
    fn unwrap(&mut self, field: &[u8]) -> i64 {
        let (ticks, period) = (read_timestamp(field) as i64, TICKS_MASK as i64 + 1);
        let wraps = (self.last_ticks.unwrap_or(ticks) - ticks + period / 2).div_euclid(period);
        // A thousand wraps are three years. Beyond them a jump is better than an overflow.
        *self.last_ticks.insert(ticks + wraps.max(0) % 1_024 * period)
    }
}

impl Stream {
    /// `pts` is that of the first frame that begins in the payload.
    fn split_audio(&mut self, came: Instant, pts: i64, payload: &[u8], out: &mut Vec<Elementary>) {
        let mut bytes = std::mem::take(&mut self.partial_audio);
        if aac::take_adts(&mut &payload[..]).is_some() {
            bytes.clear();
        }
        let mut nth = -i64::from(!bytes.is_empty());
        bytes.extend_from_slice(payload);
        let mut rest = &bytes[..];
        while let Some((config, data)) = aac::take_adts(&mut rest) {
            let Some(config) = config else { return out.push(Elementary::Unsupported) };
            let samples = nth * i64::from(aac::SAMPLES_PER_FRAME);
            let dts = pts + samples * TICKS_PER_S / i64::from(config.sample_rate());
            let frame =
                Frame { came, dts, composition_offset: 0, keyframe: true, data: data.into() };
            out.extend([
                Elementary::AudioConfig(self.track, config),
                Elementary::Audio(self.track, frame),
            ]);
            nth += 1;
        }
        if rest.starts_with(&[0xff]) && rest.len() < MAX_ADTS_BYTES {
            self.partial_audio = rest.into();
        }
    }
}
