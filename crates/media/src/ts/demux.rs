//! Demuxes H.264 and AAC from whole packets.

use swarmcast_proto::{Instant, MAX_RENDITIONS};

use super::map::ProgramMap;
use super::mux::BARE_HEADER;
use super::packet::{
    AAC_STREAM, H264_STREAM, Packet, SCTE35_STREAM, TICKS_MASK, may_be_sound, read_timestamp,
};
use super::pes_end::PesEnd;
use super::pictures::{Heading, MAX_HELD_BYTES, PictureReader, Times};
use super::program::{MapFinder, program_map};
use crate::aac;
use crate::frame::{Elementary, Frame, Language, MAX_AUDIO_TRACKS, TICKS_PER_S, millis};

/// An ADTS frame that straddles PES packets is no longer than this.
const MAX_ADTS_BYTES: usize = 1 << 13;

/// A video PES packet is taken to be over once this much sound has come since any of it did.
const PES_PAUSE_TICKS: i64 = millis(500);

pub const UNLISTED: &str =
    "an MPEG-TS track that is not H.264, AAC or SCTE-35, or is not in the program map";

#[derive(Default)]
pub struct Demuxer {
    map_finder: MapFinder,
    streams: Vec<Stream>,
    /// It has met something that it cannot package whole, though the tables did not say so.
    is_lossy: bool,
    /// The last timestamp, counted on past each wrap.
    last_ticks: Option<i64>,
}

/// What a program map lists.
pub struct Program {
    /// The streams that can be packaged.
    tracks: Vec<Track>,
    /// It has streams that are neither among those nor cues.
    has_other_streams: bool,
    may_have_other_sound: bool,
}

#[derive(Clone, Copy, PartialEq, Eq)]
struct Track {
    pid: u16,
    is_video: bool,
    /// Video and sound are each numbered from 0.
    number: u8,
    language: Language,
}

struct Stream {
    track: Track,
    open: Option<Pes>,
    end: PesEnd,
    /// Its muxer has been seen to mark the end of a PES packet, by its length or by stuffing.
    marks_ends: bool,
    pictures: PictureReader,
    /// The start of an audio frame, whose rest is in the next PES packet.
    partial_audio: Vec<u8>,
    adts: aac::AdtsReader,
    /// When the next whole audio frame is due, in case it has no timestamp.
    next_audio: Option<i64>,
}

struct Pes {
    came: Instant,
    random_access: bool,
    bytes: Vec<u8>,
    /// Where the first sound since its latest bytes ended.
    paused_at: Option<i64>,
}

impl Program {
    /// By the tables with which these packets begin.
    pub fn at(packets: &[u8]) -> Option<Self> {
        program_map(packets).map(Self::listed_in)
    }

    fn listed_in(map: ProgramMap) -> Self {
        let mut program =
            Self { tracks: Vec::new(), has_other_streams: false, may_have_other_sound: false };
        for (stream_type, pid, language) in map.described_streams() {
            let is_video = stream_type == H264_STREAM;
            let most = if is_video { MAX_RENDITIONS } else { MAX_AUDIO_TRACKS };
            let number = program.count(is_video);
            if matches!(stream_type, H264_STREAM | AAC_STREAM) && number < most {
                program.tracks.push(Track { pid, is_video, number: number as u8, language });
            } else if stream_type != SCTE35_STREAM {
                program.has_other_streams = true;
                program.may_have_other_sound |= may_be_sound(stream_type);
            }
        }
        program
    }

    /// Whether its video is H.264 and its sound is AAC.
    pub fn can_be_packaged(&self) -> bool {
        self.count(true) > 0 && !(self.may_have_other_sound && self.count(false) == 0)
    }

    /// Several video tracks are renditions, which only packaging can make of them.
    pub fn has_renditions(&self) -> bool {
        self.count(true) > 1
    }

    /// Whether it has streams that packaging would leave out.
    pub fn has_other_streams(&self) -> bool {
        self.has_other_streams
    }

    fn count(&self, is_video: bool) -> usize {
        self.tracks.iter().filter(|it| it.is_video == is_video).count()
    }
}

impl Demuxer {
    /// Whether it has met sound that it had to drop, or pictures whose order it had to guess.
    pub fn is_lossy(&self) -> bool {
        self.is_lossy
    }

    /// Before the keyframe with which these `packets` begin, lets `recount` say how often its time has wrapped.
    pub fn count_wraps(&mut self, packets: &[u8], recount: impl FnOnce(i64) -> Option<i64>) {
        let mut pictures =
            packets.as_chunks().0.iter().map(Packet).filter(|it| it.starts_video_frame());
        if let Some((dts, _)) = pictures.find_map(|it| it.dts_and_pts()) {
            self.last_ticks = recount(self.nearest(dts)).or(self.last_ticks);
        }
    }

    /// Takes whole packets, of which the first that matter are the program tables.
    pub fn push(&mut self, came: Instant, packets: &[u8], out: &mut Vec<Elementary>) {
        for packet in packets.as_chunks().0.iter().map(Packet) {
            if let Some(map) = self.map_finder.push(packet) {
                self.follow(Program::listed_in(map).tracks, out);
            }
            let Some(index) = self.streams.iter().position(|it| it.track.pid == packet.pid())
            else {
                let is_lost = packet.starts_pes() && !self.streams.is_empty();
                out.extend(is_lost.then_some(Elementary::Dropped(UNLISTED)));
                continue;
            };
            if packet.starts_unit() {
                self.close(index, out);
                let (random_access, bytes) = (packet.is_random_access(), Vec::new());
                self.streams[index].open =
                    Some(Pes { came, random_access, bytes, paused_at: None });
            }
            let Stream { open, end, marks_ends, .. } = &mut self.streams[index];
            if !packet.payload().is_empty() {
                end.push(packet);
                *marks_ends |= end.is_reached() == Some(true);
            }
            open.take_if(|pes| pes.bytes.len() > MAX_HELD_BYTES);
            let Some(Pes { bytes, paused_at, .. }) = open else { continue };
            paused_at.take_if(|_| !packet.payload().is_empty());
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
        self.follow(Vec::new(), out);
    }

    /// The same for input that may have been cut off. A browser stops for good at half a picture, so a
    /// last one that is not known to be whole is dropped. Returns whether one was. See journal 1882.
    pub fn break_off(&mut self, out: &mut Vec<Elementary>) -> bool {
        let is_cut = |it: &&Stream| {
            it.track.is_video
                && it.open.as_ref().is_some_and(|it| it.bytes != BARE_HEADER)
                && !it.end.is_reached().unwrap_or(!it.marks_ends)
        };
        let cut = Vec::from_iter(self.streams.iter().filter(is_cut).map(|it| it.track.number));
        let mut rest = Vec::new();
        self.finish(&mut rest);
        for number in &cut {
            let is_own = |it: &_| matches!(it, Elementary::Video(track, _) if track == number);
            if let Some(last) = rest.iter().rposition(is_own) {
                rest.remove(last);
            }
        }
        out.append(&mut rest);
        !cut.is_empty()
    }

    /// Reads these tracks from now on. One that is as it was goes on without a break.
    fn follow(&mut self, tracks: Vec<Track>, out: &mut Vec<Elementary>) {
        if self.streams.iter().map(|it| it.track).eq(tracks.iter().copied()) {
            return;
        }
        let is_same = |old: Track, new: &Track| Track { language: new.language, ..old } == *new;
        for index in 0..self.streams.len() {
            if !tracks.iter().any(|new| is_same(self.streams[index].track, new)) {
                self.close(index, out);
                self.streams[index].pictures.finish(out);
            }
        }
        let mut old = std::mem::take(&mut self.streams);
        out.extend((!tracks.is_empty()).then_some(Elementary::NewTracks));
        for track in tracks {
            let kept = old.iter().position(|it| is_same(it.track, &track));
            let stream = kept.map_or_else(|| Stream::new(track), |index| old.remove(index));
            self.streams.push(Stream { track, ..stream });
            let declared = Elementary::AudioDeclared(track.number, track.language);
            out.extend((!track.is_video).then_some(declared));
        }
    }

    fn close(&mut self, index: usize, out: &mut Vec<Elementary>) -> Option<()> {
        let Pes { came, random_access, bytes, .. } =
            self.streams[index].open.take().filter(|it| it.bytes != BARE_HEADER)?;
        let &[0, 0, 1, _, _, _, _, flags, header_len] = bytes.first_chunk()? else { return None };
        let (header, payload) = bytes[9..].split_at_checked(header_len.into())?;
        let times = if flags & 0x80 == 0 { None } else { Some(self.times(flags, header)?) };
        let stream = &mut self.streams[index];
        if stream.track.is_video {
            stream.pictures.push(Heading { came, random_access, times }, payload, out);
            self.is_lossy |= stream.pictures.has_guessed_order;
        } else {
            let pts = times.map(|it| it.dts + i64::from(it.composition_offset));
            stream.split_audio(came, pts, payload, out);
            self.is_lossy |= matches!(out.last(), Some(Elementary::Unsupported));
            let dts = stream.next_audio?;
            (0..self.streams.len()).for_each(|index| self.close_if_paused(index, came, dts, out));
            self.streams.iter_mut().for_each(|it| it.pictures.on_sound(dts, out));
        }
        Some(())
    }

    /// The sound has reached `dts`. A slide with no length must not wait for the next, or it would be too old.
    fn close_if_paused(
        &mut self,
        index: usize,
        came: Instant,
        dts: i64,
        out: &mut Vec<Elementary>,
    ) {
        let Stream { track, open: Some(open), .. } = &mut self.streams[index] else { return };
        if track.is_video && dts - *open.paused_at.get_or_insert(dts) >= PES_PAUSE_TICKS {
            self.close(index, out);
            // If there is more of it after all, that goes on the same picture.
            let rest =
                Pes { came, random_access: false, bytes: BARE_HEADER.into(), paused_at: None };
            self.streams[index].open = Some(rest);
        }
    }

    /// The DTS is unwrapped first, since it may be just short of a wrap that the PTS has passed.
    fn times(&mut self, flags: u8, header: &[u8]) -> Option<Times> {
        let dts = self.unwrap(if flags & 0x40 == 0 { header.get(..5) } else { header.get(5..10) }?);
        let composition_offset = (self.unwrap(&header[..5]) - dts).try_into().ok()?;
        Some(Times { dts, composition_offset })
    }

    fn unwrap(&mut self, field: &[u8]) -> i64 {
        *self.last_ticks.insert(self.nearest(read_timestamp(field) as i64))
    }

    /// The time nearest to the last that 33 bits of `ticks` can mean, and that is not negative.
    fn nearest(&self, ticks: i64) -> i64 {
        let period = TICKS_MASK as i64 + 1;
        let wraps = (self.last_ticks.unwrap_or(ticks) - ticks + period / 2).div_euclid(period);
        // A thousand wraps are three years. Beyond them a jump is better than an overflow.
        ticks + wraps.max(0) % 1_024 * period
    }
}

impl Stream {
    fn new(track: Track) -> Self {
        let pictures = PictureReader::new(track.number);
        let (open, end, marks_ends, partial_audio, adts, next_audio) = Default::default();
        Self { track, open, end, marks_ends, pictures, partial_audio, adts, next_audio }
    }

    /// `pts` is that of the first frame that begins in the payload.
    fn split_audio(
        &mut self,
        came: Instant,
        pts: Option<i64>,
        payload: &[u8],
        out: &mut Vec<Elementary>,
    ) {
        let mut bytes = std::mem::take(&mut self.partial_audio);
        if aac::take_adts(&mut &payload[..]).is_some() {
            bytes.clear();
        }
        let mut nth = -i64::from(!bytes.is_empty() && pts.is_some());
        let Some(pts) = pts.or(self.next_audio) else { return };
        bytes.extend_from_slice(payload);
        let mut rest = &bytes[..];
        while let Some((config, data)) = self.adts.take(&mut rest) {
            let Some(config) = config else { return out.push(Elementary::Unsupported) };
            let time_of = |nth: i64| {
                let samples = nth * i64::from(aac::SAMPLES_PER_FRAME);
                pts + samples * TICKS_PER_S / i64::from(config.sample_rate())
            };
            let dts = time_of(nth);
            self.next_audio = Some(time_of(nth + 1));
            let frame =
                Frame { came, dts, composition_offset: 0, keyframe: true, data: data.into() };
            out.extend([
                Elementary::AudioConfig(self.track.number, config),
                Elementary::Audio(self.track.number, frame),
            ]);
            nth += 1;
        }
        if rest.starts_with(&[0xff]) && rest.len() < MAX_ADTS_BYTES {
            self.partial_audio = rest.into();
        }
    }
}
