//! The lab's video source: a transport stream whose every byte can be worked out from its position.

mod video;

use std::ops::Range;

use swarmcast_proto::{Instant, TimeDelta};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::network::{Rng, RngStream};
use crate::scenario::{FrameTrace, Scenario, Stream};

/// Frames a second.
pub const FRAME_RATE: u32 = 25;
/// The time between frames.
pub const FRAME_INTERVAL: TimeDelta = TimeDelta::micros(1_000_000 / FRAME_RATE as i64);
/// A frame that the origin has not read by this age is lost, for the source never waits.
const LONGEST_UNREAD: TimeDelta = TimeDelta::secs(1);
/// The length of a transport packet.
pub const PACKET_LEN: usize = 188;
/// How a keyframe interval's size follows the last one's, as measured on a football match.
const SWING_CORRELATION: f64 = 0.62;

/// The frames of one run, numbered from 0. Frame 0 is produced as the run begins.
#[derive(Clone, Debug)]
pub struct Source {
    seed: u64,
    /// The pattern of keyframes repeats after this many frames.
    period: u32,
    /// The keyframes of the first period, rising. Never empty.
    keyframes: Vec<u32>,
    /// The packet with which each frame starts, and then the total.
    starts: Vec<u64>,
    /// See [`Self::as_video`].
    is_video: bool,
}

impl Source {
    /// The stream that `scenario` describes, in its first rendition.
    pub fn new(scenario: &Scenario) -> Self {
        Self::of_rendition(scenario, 0)
    }

    /// The same frames at the rate of another rendition, and in other bytes.
    pub fn of_rendition(scenario: &Scenario, rendition: usize) -> Self {
        let frames = Self::frame_from(scenario.end());
        let Pattern { period, keyframes, progress } = match &scenario.stream.frames {
            Some(trace) => Pattern::replayed(trace, frames),
            None => Pattern::synthetic(scenario, frames),
        };
        let packets_per_period = scenario.stream.renditions[rendition].as_bytes_per_sec() as f64
            * f64::from(period)
            / f64::from(FRAME_RATE)
            / PACKET_LEN as f64;
        let mut starts = vec![0];
        for periods in progress {
            // Rounding the running total, not each frame, keeps the mean rate exact.
            let start = (periods * packets_per_period).round() as u64;
            starts.push(start.max(starts[starts.len() - 1] + 1));
        }
        let seed = scenario.seed ^ (rendition as u64) << 56;
        Self { seed, period, keyframes, starts, is_video: false }
    }

    /// The same frames as video that real programs can read. Simulated nodes never look inside.
    pub fn as_video(&self) -> Self {
        assert_eq!(self.keyframes, [0], "replayed frames are only simulated");
        let mut starts = self.starts.clone();
        for frame in 0..self.frames() {
            let least = 1 + video::TABLE_PACKETS * u64::from(self.is_keyframe(frame));
            let at = frame as usize;
            starts[at + 1] = starts[at + 1].max(starts[at] + least);
        }
        Self { starts, is_video: true, ..self.clone() }
    }

    /// How many frames the run has.
    pub fn frames(&self) -> u32 {
        self.starts.len() as u32 - 1
    }

    /// When `frame` is produced.
    pub fn time_of(frame: u32) -> Instant {
        Instant::ZERO + FRAME_INTERVAL * i64::from(frame)
    }

    /// The first frame produced at or after `at`.
    pub fn frame_from(at: Instant) -> u32 {
        (at.as_micros().max(0) as u64).div_ceil(FRAME_INTERVAL.as_micros() as u64) as u32
    }

    /// Whether a player can start at `frame`.
    pub fn is_keyframe(&self, frame: u32) -> bool {
        self.keyframe_from(frame) == frame
    }

    /// The first keyframe at or after `frame`.
    pub fn keyframe_from(&self, frame: u32) -> u32 {
        let within = frame % self.period;
        let next =
            self.keyframes.get(self.keyframes.partition_point(|&keyframe| keyframe < within));
        frame - within + next.copied().unwrap_or(self.period + self.keyframes[0])
    }

    /// Where an origin that has yet to read `frame` must carry on, if `now` is too late for that one.
    pub fn resumption(&self, frame: u32, now: Instant) -> Option<u32> {
        (now - Self::time_of(frame) > LONGEST_UNREAD)
            .then(|| self.keyframe_from(Self::frame_from(now)))
    }

    /// The transport packets of `frame`, which must be less than [`Self::frames`].
    pub fn frame(&self, frame: u32) -> Vec<u8> {
        self.bytes(self.offset_of(frame)..self.offset_of(frame + 1))
    }

    /// The noise with which `frame` ends, if this is [video](Self::as_video).
    pub fn noise_in(&self, frame: u32) -> Vec<u8> {
        video::noise_in(&self.frame(frame))
    }

    /// Where `frame` starts in the stream; the stream's length for any frame after the last.
    pub fn offset_of(&self, frame: u32) -> u64 {
        self.starts[frame.min(self.frames()) as usize] * PACKET_LEN as u64
    }

    /// The bytes of the frames from `at` to the end of the run.
    pub fn bytes_since(&self, at: Instant) -> u64 {
        self.offset_of(self.frames()) - self.offset_of(Self::frame_from(at))
    }

    /// The frame that holds the byte at `offset`; [`Self::frames`] beyond the end.
    pub fn frame_at(&self, offset: u64) -> u32 {
        self.starts.partition_point(|&start| start <= offset / PACKET_LEN as u64) as u32 - 1
    }

    /// Any part of the stream.
    pub fn bytes(&self, range: Range<u64>) -> Vec<u8> {
        let packets = range.start / PACKET_LEN as u64..range.end.div_ceil(PACKET_LEN as u64);
        packets
            .flat_map(|index| self.packet(index))
            .skip((range.start % PACKET_LEN as u64) as usize)
            .take((range.end - range.start) as usize)
            .collect()
    }

    /// Noise under a true header, so that any few bytes tell one part of the stream from another.
    fn packet(&self, index: u64) -> [u8; PACKET_LEN] {
        let mut packet = [0; PACKET_LEN];
        for (word, place) in packet.chunks_mut(8).zip(index << 8..) {
            let noise = xxh3_64_with_seed(&place.to_le_bytes(), self.seed).to_le_bytes();
            word.copy_from_slice(&noise[..word.len()]);
        }
        if self.is_video {
            let frame = self.frame_at(index * PACKET_LEN as u64);
            let (keyframe_every, within_frame) = (self.period, index - self.starts[frame as usize]);
            let position = video::Position { frame, keyframe_every, index, within_frame };
            return video::packet(packet, &position);
        }
        let continuity = (index % 16) as u8;
        let header: &[u8] = match self.starts.binary_search(&index) {
            // A unit starts here, and an adaptation field marks it for random access.
            Ok(frame) if self.is_keyframe(frame as u32) => {
                &[0x47, 0x41, 0, 0x30 | continuity, 1, 0x40]
            }
            Ok(_) => &[0x47, 0x41, 0, 0x10 | continuity],
            Err(_) => &[0x47, 0x01, 0, 0x10 | continuity],
        };
        packet[..header.len()].copy_from_slice(header);
        packet
    }
}

/// A stream's keyframes and the relative sizes of its frames, whatever its bitrate.
struct Pattern {
    period: u32,
    keyframes: Vec<u32>,
    /// The bytes up to the end of each frame of the run, in units of a mean period's.
    progress: Vec<f64>,
}

impl Pattern {
    fn synthetic(scenario: &Scenario, frames: u32) -> Self {
        let Stream { keyframe_every, keyframe_share, swing, .. } = scenario.stream;
        let period = (keyframe_every.as_secs_f64() * f64::from(FRAME_RATE)).round().max(1.0) as u32;
        let sizes = interval_sizes(scenario.seed, swing, frames.div_ceil(period));
        let sums = running_sums(sizes.iter().copied());
        let progress = (1..=frames).map(|frame| {
            let interval = (frame / period) as usize;
            match frame % period {
                0 => sums[interval],
                within => {
                    let rest = f64::from(within - 1) / f64::from(period - 1);
                    sums[interval]
                        + (keyframe_share + (1.0 - keyframe_share) * rest) * sizes[interval]
                }
            }
        });
        Self { period, keyframes: vec![0], progress: progress.collect() }
    }

    fn replayed(trace: &FrameTrace, frames: u32) -> Self {
        let period = trace.bytes.len() as u32;
        let sums = running_sums(trace.bytes.iter().copied().map(f64::from));
        let progress = (1..=frames).map(|frame| {
            f64::from(frame / period) + sums[(frame % period) as usize] / sums[period as usize]
        });
        Self { period, keyframes: trace.keyframes.clone(), progress: progress.collect() }
    }
}

/// A log-normal, first-order autoregressive series, scaled so that its mean over the run is 1.
fn interval_sizes(seed: u64, swing: f64, intervals: u32) -> Vec<f64> {
    let mut rng = Rng::new(seed, RngStream::Swing, 0);
    let innovation = (1.0 - SWING_CORRELATION.powi(2)).sqrt();
    let first = rng.normal();
    let next = |last: &f64| Some(SWING_CORRELATION * last + innovation * rng.normal());
    let logs = std::iter::successors(Some(first), next).take(intervals as usize);
    let sizes: Vec<f64> = logs.map(|log| (swing * log).exp()).collect();
    let mean = sizes.iter().sum::<f64>() / f64::from(intervals);
    sizes.iter().map(|size| size / mean).collect()
}

/// The sums of the first 0, 1, 2 and so on of `terms`.
fn running_sums(terms: impl Iterator<Item = f64>) -> Vec<f64> {
    let mut sums = vec![0.0];
    terms.for_each(|term| sums.push(sums[sums.len() - 1] + term));
    sums
}
