//! Gives a segment that has no sound a silent track, since few players follow one that comes or goes.
//! See journal 1885.

use std::collections::BTreeMap;
use std::ops::Range;

use super::map::ProgramMap;
use super::mux::{PAYLOAD_BYTES, pes, write_packet};
use super::packet::{AAC_STREAM, PACKET_BYTES, Packet};
use super::select::in_whole_cycles;
use crate::frame::TICKS_PER_S;
use crate::{MediaTime, aac};

const PES_HEADER_BYTES: usize = 14;
/// Ten minutes.
const MOST_FRAMES: i64 = 28_125;
/// Muxers gather sound for up to 0.7 s, so pictures that last less than this may have theirs in the next segment.
const LONGEST_BUNCH_TICKS: i64 = TICKS_PER_S * 4 / 5;

/// One frame of silence in each of Dolby's codecs, as an encoder made it: 48 kHz, stereo, 32 kbit/s.
const AC3_FRAME: &[u8] =
    b"\x0b\x77\x3f\x11\x00\x40\x43\xe1\x06\xf0\x01\x08\x08\x08\x21\x01\x01\x04\x57\x1f\x3e\x7c\
    \xf9\xf3\xe7\xcf\x9f\x3e\x7c\xfb\xfe\x75\x7c\xf9\xf3\xe7\xcf\x9f\x3e\x7c\xf8\xff\x9d\x5f\
    \x3e\x7c\xf9\xf3\xe7\xcf\x9f\x3e\x32\xfe\xde\x4c\x99\x20\x00\x00\xf1\xe3\x5a\xd6\x80\x03\
    \x5a\xc3\x00\x00\x00\x07\x8f\x1a\xd6\xb4\x00\x1a\xd6\x18\x00\x00\x00\x3c\x78\xd6\xb5\xa0\
    \x00\xd6\xb0\xc0\x00\x00\x01\xe3\xc6\xb5\xad\x00\x06\xb5\x86\x00\x00\x00\x0f\x1e\x35\xad\
    \x68\x00\x35\xac\x30\x00\x00\x00\x78\xf1\xad\x6b\x40\x01\xad\x60\xe4\x8e";
const EAC3_FRAME: &[u8] =
    b"\x0b\x77\x00\x3f\x34\x87\xc0\x00\x20\x00\x00\x00\x38\x80\x00\x04\x04\x04\x01\x01\x01\x01\
    \x8f\x9f\x3e\x7c\xf9\xf3\xe7\xcf\x9f\x3e\x7d\xff\x3a\xbe\x7c\xf9\xf3\xe7\xcf\x9f\x3e\x7c\
    \x7f\xce\xaf\x9f\x3e\x7c\xf9\xf3\xe7\xcf\x9f\x00\x00\x01\xde\x35\xad\x6b\x40\x01\xda\xd6\
    \xb0\x00\x00\x3b\xc6\xb5\xad\x68\x00\x3b\x5a\xd6\x00\x00\x07\x78\xd6\xb5\xad\x00\x07\x6b\
    \x5a\xc0\x00\x00\xef\x1a\xd6\xb5\xa0\x00\xed\x6b\x58\x00\x00\x1d\xe3\x5a\xd6\xb4\x00\x1d\
    \xad\x6b\x00\x00\x03\xbc\x6b\x5a\xd6\x80\x03\xb5\xad\x60\x00\x00\xd5\xc4";

/// The codec of the silence. Players fail if that is not the codec of the sound beside it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Silence {
    /// AAC.
    #[default]
    Aac,
    /// MP3, which stands for MP2 too.
    Mpeg,
    /// AC-3.
    Ac3,
    /// Enhanced AC-3.
    Eac3,
}

impl Silence {
    /// Every one, in order.
    pub const ALL: [Self; 4] = [Self::Aac, Self::Mpeg, Self::Ac3, Self::Eac3];

    /// Its codec, as in RFC 6381.
    pub fn codec(self) -> &'static str {
        ["mp4a.40.2", "mp4a.40.34", "ac-3", "ec-3"][self as usize]
    }

    /// The one for a track of this type, whose codec has this `name`.
    fn like(stream_type: u8, name: &str) -> Option<Self> {
        match name {
            _ if stream_type == AAC_STREAM => Some(Self::Aac),
            "MPEG audio" => Some(Self::Mpeg),
            "AC-3" => Some(Self::Ac3),
            "E-AC-3" => Some(Self::Eac3),
            _ => None,
        }
    }

    /// Its type in a program map, and its frame.
    fn stream(self) -> Option<(u8, Frame)> {
        let frame = |bytes: &[u8], samples, stream_id| Frame {
            bytes: bytes.into(),
            samples,
            sample_rate: 48_000,
            stream_id,
        };
        Some(match self {
            Self::Aac => (AAC_STREAM, Frame::of(&aac::Config::usual())?),
            Self::Mpeg => {
                (0x03, frame(&[&[0xff, 0xfb, 0x14, 0][..], &[0; 92]].concat(), 1_152, 0xc0))
            }
            Self::Ac3 => (0x81, frame(AC3_FRAME, 1_536, 0xbd)),
            Self::Eac3 => (0x87, frame(EAC3_FRAME, 1_536, 0xbd)),
        })
    }
}

/// One of silence, which fits in a packet.
struct Frame {
    bytes: Vec<u8>,
    samples: i64,
    sample_rate: i64,
    stream_id: u8,
}

impl Frame {
    fn of(config: &aac::Config) -> Option<Self> {
        let fits = |it: &Vec<u8>| PES_HEADER_BYTES + it.len() <= PAYLOAD_BYTES;
        Some(Self {
            bytes: config.adts(&config.silent_frame()?).filter(fits)?,
            samples: aac::SAMPLES_PER_FRAME.into(),
            sample_rate: config.sample_rate().into(),
            stream_id: 0xc0,
        })
    }
}

/// The `map` and the `packets`, with silence throughout this `span` of ticks.
pub(crate) fn with_silence(
    map: &ProgramMap,
    packets: &[u8],
    span: Range<i64>,
    silence: Silence,
) -> Option<(ProgramMap, Vec<u8>)> {
    let (stream_type, frame) = silence.stream()?;
    let (map, pid) = map.with_stream(stream_type)?;
    Some((map, spread_among(packets, &frame, pid, span)))
}

/// The `packets`, with silence on each track of sound that the `map` lists and that has no frame among them.
/// A segment that is too short to tell gets one frame, and only if it `is_sound_alone`, since that would be empty.
pub(crate) fn with_gaps_filled(
    map: &ProgramMap,
    packets: &[u8],
    span: Range<i64>,
    is_sound_alone: bool,
) -> Vec<u8> {
    let mut filled = packets.to_vec();
    for (pid, frame) in silent_frames(map) {
        let times = times_on(&filled, pid, span.start);
        let stale = count_stale(&times, span.end - span.start);
        if stale > 0 {
            filled = without_first(&filled, pid, stale);
        }
        if stale < times.len() {
            continue;
        }
        let end = match span.end - span.start {
            LONGEST_BUNCH_TICKS.. => span.end,
            1.. if is_sound_alone => span.start + ticks_in(1, &frame),
            _ => continue,
        };
        filled = spread_among(&filled, &frame, pid, span.start..end);
    }
    filled
}

/// Gives silence to a listed track that has nothing in a segment. It has them in order, and so knows which sound is stale.
#[derive(Default)]
pub struct SoundGaps {
    map: Option<ProgramMap>,
    /// For each track that has had only silence since, the tick at which that ends, and whether the last of it
    /// took the place of stale sound.
    silent_until: BTreeMap<u16, (i64, bool)>,
}

impl SoundGaps {
    /// Takes the next segment's `packets`. The timestamps begin afresh in one that `follows_break`.
    pub fn fill(&mut self, packets: &mut Vec<u8>, follows_break: bool) {
        if follows_break {
            *self = Self::default();
        }
        self.map = super::program_map(packets).or(self.map.take());
        let Some((map, span)) = self.map.as_ref().zip(span_of_pictures(packets)) else { return };
        for (pid, frame) in silent_frames(map) {
            let (until, had_stale) = self.silent_until.remove(&pid).unzip();
            let times = times_on(packets, pid, until.unwrap_or(span.start));
            let stale = until.map_or(0, |_| times.iter().take_while(|&&it| it < 0).count());
            // Held sound comes once. This lags by a segment or more, and would never get past the silence.
            if had_stale == Some(true) && stale == times.len() && stale > 0 {
                continue;
            }
            if stale > 0 {
                *packets = without_first(packets, pid, stale);
            }
            if stale == times.len()
                && (until.is_some() || span.end - span.start >= LONGEST_BUNCH_TICKS)
            {
                *packets = spread_among(packets, &frame, pid, span.clone());
                self.silent_until.insert(pid, (span.end, stale > 0));
            }
        }
    }
}

/// The PID of each track of sound for whose codec there is a frame of silence, and that frame.
fn silent_frames(map: &ProgramMap) -> impl Iterator<Item = (u16, Frame)> {
    map.sound_streams().zip(map.sound_codecs()).filter_map(|((stream_type, pid), codec)| {
        Some((pid, Silence::like(stream_type, codec.name)?.stream()?.1))
    })
}

/// When each PES on `pid` is due, in ticks after `start`. One with no timestamp counts as on time.
fn times_on(packets: &[u8], pid: u16, start: i64) -> Vec<i64> {
    let starts = packets.as_chunks().0.iter().map(Packet).filter(|it| it.starts_pes());
    let after = |(_, pts)| MediaTime::from_ticks(pts).ticks_after(MediaTime::from_ticks(start));
    starts.filter(|it| it.pid() == pid).map(|it| it.dts_and_pts().map_or(0, after)).collect()
}

/// A muxer holds the last sound before a gap until there is more, and by then silence has been sent in its place.
/// This is how many of a segment's `times` are such. Sound that always lags has no gap, and fills the `length`.
fn count_stale(times: &[i64], length: i64) -> usize {
    let late = times.iter().take_while(|&&it| it < -LONGEST_BUNCH_TICKS).count();
    let Some(&last) = times[..late].last() else { return 0 };
    let has_gap = match times.get(late) {
        Some(next) => next - last > LONGEST_BUNCH_TICKS,
        None => last - times[0] < length - 2 * LONGEST_BUNCH_TICKS,
    };
    if has_gap { late } else { 0 }
}

/// The `packets`, less the first so many PES on `pid`.
fn without_first(packets: &[u8], pid: u16, count: usize) -> Vec<u8> {
    let mut begun = 0;
    let kept = packets.as_chunks().0.iter().map(Packet).filter(|it| {
        begun += usize::from(it.pid() == pid && it.starts_pes());
        it.pid() != pid || begun > count
    });
    kept.flat_map(|it| *it.0).collect()
}

/// The `packets`, with this `frame` on `pid` throughout the `span`.
fn spread_among(packets: &[u8], frame: &Frame, pid: u16, span: Range<i64>) -> Vec<u8> {
    // Every segment's frames are on one grid, so that they go on from those before.
    let start = span.start + (-span.start).rem_euclid(ticks_in(1, frame));
    let silence = silent_packets(frame, pid, start..span.end);
    let (silence, mut out, mut done) = (in_whole_cycles(&silence), Vec::new(), 0);
    for (nth, silent) in silence.chunks(PACKET_BYTES).enumerate() {
        let due =
            (nth as u64 * packets.len() as u64 / silence.len() as u64) as usize * PACKET_BYTES;
        out.extend([&packets[std::mem::replace(&mut done, due)..due], silent].concat());
    }
    out.extend(&packets[done..]);
    out
}

/// The silence from `start` up to a track's `first` frame, which is in ADTS and `due` then.
pub(crate) fn silence_before(first: &[u8], pid: u16, start: i64, due: i64) -> Vec<u8> {
    let frame = aac::take_adts(&mut &first[..]).and_then(|(config, _)| Frame::of(&config?));
    let Some(frame) = frame else { return Vec::new() };
    let count = (due.saturating_sub(start) / (ticks_in(1, &frame) + 1)).clamp(0, MOST_FRAMES);
    let [start, end] = [count, 1].map(|it| due.saturating_sub(ticks_in(it, &frame)));
    silent_packets(&frame, pid, start..end.midpoint(due))
}

/// With a frame for each that would begin in this `span`.
fn silent_packets(frame: &Frame, pid: u16, span: Range<i64>) -> Vec<u8> {
    let times = (0..MOST_FRAMES).map(|nth| span.start.saturating_add(ticks_in(nth, frame)));
    let (times, mut packets) = (Vec::from_iter(times.take_while(|&it| it < span.end)), Vec::new());
    for times in times.chunks((PAYLOAD_BYTES - PES_HEADER_BYTES) / frame.bytes.len()) {
        let payload = pes(frame.stream_id, times[0], times[0], &frame.bytes.repeat(times.len()));
        write_packet(&mut packets, (pid, true, 0), &[], &payload);
    }
    packets
}

fn ticks_in(frames: i64, frame: &Frame) -> i64 {
    frames * frame.samples * TICKS_PER_S / frame.sample_rate
}

/// From the first picture among these `packets` to where the next after them would be.
pub(crate) fn span_of_pictures(packets: &[u8]) -> Option<Range<i64>> {
    let starts = packets.as_chunks().0.iter().map(Packet).filter(|it| it.starts_video_frame());
    let times =
        Vec::from_iter(starts.filter_map(|it| Some(MediaTime::from_ticks(it.dts_and_pts()?.0))));
    let (first, steps) = (*times.first()?, times.len() as i64 - 1);
    let length = times.last()?.ticks_after(first);
    Some(first.ticks()..first.ticks() + length + length / steps.max(1))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_sound_that_was_held_through_a_gap_is_stale() {
        for (times_ms, stale) in [
            (&[-3_500][..], 1),
            (&[-5_500, -5_160, 100, 450], 2),
            (&[-200, 150, 500], 0),
            (&[-1_500, -800, -100], 0),
            (&[-4_000, -3_300], 0),
        ] {
            let times = Vec::from_iter(times_ms.iter().map(|it| it * 90));
            assert_eq!(count_stale(&times, 2 * TICKS_PER_S), stale, "{times_ms:?}");
        }
    }
}
