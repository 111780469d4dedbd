//! Demuxes H.264 and AAC from whole packets.

use swarmcast_proto::{Instant, MAX_RENDITIONS};

use super::packet::{AAC_STREAM, H264_STREAM, Packet, TICKS_MASK, read_timestamp};
use crate::frame::{Elementary, Frame, TICKS_PER_S};
use crate::{aac, h264};

/// A longer PES packet is dropped.
const MAX_PES_BYTES: usize = 16 << 20;
/// An ADTS frame that straddles PES packets is no longer than this.
const MAX_ADTS_BYTES: usize = 1 << 13;

const UNLISTED: &str = "a second program, or a track that was added after the encoder connected";

pub struct Demuxer {
    streams: Vec<Stream>,
    /// The last timestamp, counted on past each wrap.
    last_ticks: Option<i64>,
    /// The start of an audio frame, whose rest is in the next PES packet.
    partial_audio: Vec<u8>,
}

struct Stream {
    pid: u16,
    /// `None` for the sound.
    video_track: Option<u8>,
    open: Option<Pes>,
}

struct Pes {
    came: Instant,
    random_access: bool,
    bytes: Vec<u8>,
}

impl Demuxer {
    /// For a stream that begins with these tables. `None` if packaging would lose something, such as
    /// subtitles, a second language or another codec.
    pub fn new(packets: &[u8]) -> Option<Self> {
        let listed = packets.as_chunks().0.iter().find_map(|packet| Packet(packet).streams())?;
        let (mut streams, mut videos) = (Vec::new(), 0);
        for (stream_type, pid) in listed {
            let video_track = match stream_type {
                H264_STREAM if usize::from(videos) < MAX_RENDITIONS => Some(videos),
                AAC_STREAM if streams.len() == usize::from(videos) => None,
                _ => return None,
            };
            videos += u8::from(video_track.is_some());
            streams.push(Stream { pid, video_track, open: None });
        }
        (videos > 0).then_some(Self { streams, last_ticks: None, partial_audio: Vec::new() })
    }

    pub fn push(&mut self, came: Instant, packets: &[u8], out: &mut Vec<Elementary>) {
        for packet in packets.as_chunks().0.iter().map(Packet) {
            let Some(index) = self.streams.iter().position(|it| it.pid == packet.pid()) else {
                out.extend(packet.starts_content().then_some(Elementary::Dropped(UNLISTED)));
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
        let Some(track) = self.streams[index].video_track else {
            self.split_audio(came, pts, payload, out);
            return Some(());
        };
        let units = h264::split_annex_b(payload);
        let has = |wanted| units.iter().any(|unit| h264::unit_type(unit) == wanted);
        let keyframe = has(h264::IDR) || (random_access && has(h264::SPS));
        out.extend(h264::Config::from_units(&units).map(|it| Elementary::VideoConfig(track, it)));
        let data = Some(h264::length_prefixed(&units)).filter(|data| !data.is_empty())?;
        let composition_offset = (pts - dts).try_into().ok()?;
        out.push(Elementary::Video(track, Frame { came, dts, composition_offset, keyframe, data }));
        Some(())
    }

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
            out.extend([Elementary::AudioConfig(config), Elementary::Audio(frame)]);
            nth += 1;
        }
        if rest.starts_with(&[0xff]) && rest.len() < MAX_ADTS_BYTES {
            self.partial_audio = rest.into();
        }
    }

    /// The time nearest to the last that a 33-bit field can mean, and that is not negative.
    fn unwrap(&mut self, field: &[u8]) -> i64 {
        let (ticks, period) = (read_timestamp(field) as i64, TICKS_MASK as i64 + 1);
        let wraps = (self.last_ticks.unwrap_or(ticks) - ticks + period / 2).div_euclid(period);
        // A thousand wraps are three years. Beyond them a jump is better than an overflow.
        *self.last_ticks.insert(ticks + wraps.max(0) % 1_024 * period)
    }
}
