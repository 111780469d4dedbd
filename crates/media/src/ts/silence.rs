//! Gives a segment that has no sound a silent track, since few players follow one that comes or goes.
//! See journal 1885.

use std::ops::Range;

use super::map::ProgramMap;
use super::mux::{PAYLOAD_BYTES, pes, write_packet};
use super::packet::{AAC_STREAM, PACKET_BYTES, Packet};
use super::select::in_whole_cycles;
use crate::frame::TICKS_PER_S;
use crate::{MediaTime, aac};

/// AAC of low complexity, at 48 kHz, in stereo.
const CONFIG: [u8; 2] = [0x11, 0x90];
const PES_HEADER_BYTES: usize = 14;
/// Ten minutes.
const MOST_FRAMES: i64 = 28_125;

/// The `map` and the `packets`, with silence throughout this `span` of ticks.
pub(crate) fn with_silence(
    map: &ProgramMap,
    packets: &[u8],
    span: Range<i64>,
) -> Option<(ProgramMap, Vec<u8>)> {
    let (config, (map, pid)) = (aac::Config::parse(&CONFIG)?, map.with_stream(AAC_STREAM)?);
    // Every segment's frames are on one grid, so that they go on from those before.
    let start = span.start + (-span.start).rem_euclid(ticks_in(1, &config));
    let silence = silent_packets(&config, pid, start..span.end);
    let (silence, mut out, mut done) = (in_whole_cycles(&silence), Vec::new(), 0);
    for (nth, silent) in silence.chunks(PACKET_BYTES).enumerate() {
        let due =
            (nth as u64 * packets.len() as u64 / silence.len() as u64) as usize * PACKET_BYTES;
        out.extend([&packets[std::mem::replace(&mut done, due)..due], silent].concat());
    }
    out.extend(&packets[done..]);
    Some((map, out))
}

/// The silence from `start` up to a track's `first` frame, which is in ADTS and `due` then.
pub(crate) fn silence_before(first: &[u8], pid: u16, start: i64, due: i64) -> Vec<u8> {
    let Some((Some(config), _)) = aac::take_adts(&mut &first[..]) else { return Vec::new() };
    let count = (due.saturating_sub(start) / (ticks_in(1, &config) + 1)).clamp(0, MOST_FRAMES);
    let [start, end] = [count, 1].map(|it| due.saturating_sub(ticks_in(it, &config)));
    silent_packets(&config, pid, start..end.midpoint(due))
}

/// With a frame for each that would begin in this `span`.
fn silent_packets(config: &aac::Config, pid: u16, span: Range<i64>) -> Vec<u8> {
    let frame = config.adts(&config.silent_frame()).expect("it is short");
    let times = (0..MOST_FRAMES).map(|nth| span.start.saturating_add(ticks_in(nth, config)));
    let (times, mut packets) = (Vec::from_iter(times.take_while(|&it| it < span.end)), Vec::new());
    for times in times.chunks((PAYLOAD_BYTES - PES_HEADER_BYTES) / frame.len()) {
        let payload = pes(0xc0, times[0], times[0], &frame.repeat(times.len()));
        write_packet(&mut packets, (pid, true, 0), &[], &payload);
    }
    packets
}

fn ticks_in(frames: i64, config: &aac::Config) -> i64 {
    frames * i64::from(aac::SAMPLES_PER_FRAME) * TICKS_PER_S / i64::from(config.sample_rate())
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
