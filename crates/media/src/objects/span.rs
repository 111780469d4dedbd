//! The timestamps that a segment of HLS covers.

use std::time::Duration;

use super::segment::packed_frames;
use crate::frame::{Elementary, TICKS_PER_S, millis};
use crate::mp4::{self, Unit, boxes};
use crate::{MediaTime, ts};

/// Two renditions of one moment are decoded this far apart, if only one of them reorders its pictures.
const MIN_SLACK_TICKS: i64 = millis(100);

/// What the bytes of a segment or a part turn out to be.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Reading {
    /// Media with these timestamps.
    Timed(Span),
    /// Media whose timestamps we cannot read, as for want of its initialisation section.
    Untimed,
    /// Not media, unless it is encrypted whole.
    Unknown,
}

/// The decoding times of the pictures, or else of the sound.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Span {
    first: MediaTime,
    last: MediaTime,
    /// The longest from one to the next, in ticks. Zero if there is only one.
    step: i64,
    is_video: bool,
}

impl Reading {
    /// Of these `bytes`, which follow the initialisation section `init`.
    pub fn of(init: &[u8], bytes: &[u8]) -> Self {
        let (times, is_video) = decoding_times(init, bytes);
        let span = Span::of(times, is_video);
        let is_media = bytes.starts_with(b"ID3") || bytes.starts_with(&[ts::SYNC]);
        let lacks_init = init.is_empty() && boxes::find(bytes, &[b"moof"]).is_some();
        span.map_or(if is_media || lacks_init { Self::Untimed } else { Self::Unknown }, Self::Timed)
    }

    /// Its timestamps, if it has any.
    pub fn span(self) -> Option<Span> {
        if let Self::Timed(span) = self { Some(span) } else { None }
    }
}

/// Those of the pictures, or else of the sound, and whether they are of pictures.
pub(super) fn decoding_times(init: &[u8], bytes: &[u8]) -> (Vec<i64>, bool) {
    let packets = bytes.as_chunks().0.iter().map(ts::Packet);
    if packets.len() > 0 && packets.clone().all(|it| it.0[0] == ts::SYNC) {
        let starts = packets.filter(|it| it.starts_pes() && it.dts_and_pts().is_some());
        let video = starts.clone().find(|it| it.starts_video_frame());
        let pid = video.or_else(|| starts.clone().next()).map(ts::Packet::pid);
        let times = starts.filter(|it| Some(it.pid()) == pid).filter_map(|it| it.dts_and_pts());
        (times.map(|(dts, _)| dts).collect(), video.is_some())
    } else if bytes.starts_with(b"ID3") {
        let frames = packed_frames(swarmcast_proto::Instant::ZERO, bytes).into_iter().flatten();
        let times = frames.filter_map(|it| match it {
            Elementary::Audio(_, frame) => Some(frame.dts),
            _ => None,
        });
        (times.collect(), false)
    } else if boxes::find(bytes, &[b"moof"]).is_some() {
        let (mut framer, mut samples) = (mp4::Framer::default(), Vec::new());
        [init, bytes].iter().for_each(|it| framer.push(it));
        while let Some(unit) = framer.next_unit() {
            samples.extend(if let Unit::Chunk(it) = unit { it.samples } else { Vec::new() });
        }
        let kind = framer.init.map(|it| it.leading_kind());
        let times = samples.iter().filter(|it| Some(it.kind) == kind).map(|it| it.dts);
        (times.collect(), kind == Some(mp4::Kind::Video))
    } else {
        Default::default()
    }
}

impl Span {
    fn of(times: Vec<i64>, is_video: bool) -> Option<Self> {
        let frames = times.into_iter().map(MediaTime::from_ticks);
        frames.map(|it| Self { first: it, last: it, step: 0, is_video }).reduce(Self::and)
    }

    /// With the `next` part of its segment. A part of a long picture may have only sound's timestamps.
    pub(super) fn and(self, next: Self) -> Self {
        if self.is_video != next.is_video {
            return if self.is_video { self } else { next };
        }
        let own_steps = Some(self.step.max(next.step)).filter(|_| next.step > 0);
        let step = own_steps.unwrap_or(self.step.max(next.first.ticks_after(self.last)));
        Self { last: next.last, step, ..self }
    }

    /// On a clock that is so many `ticks` behind its own.
    pub(super) fn less(self, ticks: i64) -> Self {
        let [first, last] = [self.first, self.last].map(|it| it.ticks() - ticks);
        Self { first: MediaTime::from_ticks(first), last: MediaTime::from_ticks(last), ..self }
    }

    /// Whether it surely plays for less than this.
    pub fn is_shorter_than(self, duration: Duration) -> bool {
        let ticks = self.ticks() + self.step + self.slack();
        self.step > 0 && (ticks as f64) < duration.as_secs_f64() * TICKS_PER_S as f64
    }

    /// How many ticks the `next` begins after this ends, unless it just follows on.
    pub fn jump_to(self, next: Self) -> Option<i64> {
        let (gap, step) = (next.first.ticks_after(self.last), self.step.max(next.step));
        let slack = self.slack().max(next.slack());
        let follows = gap > -slack && (step == 0 || gap <= step + slack);
        (!follows).then_some(gap - step)
    }

    /// How many ticks it begins after `other` begins.
    pub(super) fn starts_after(self, other: Self) -> i64 {
        self.first.ticks_after(other.first)
    }

    /// Whether it has nothing from before `other` begins, or from after that ends.
    pub(super) fn is_within(self, other: Self) -> bool {
        let slack = other.slack().min(self.ticks() / 2);
        self.starts_after(other) >= -slack && self.last.ticks_after(other.last) <= slack
    }

    /// Whether it is over by the time that `other` begins.
    pub(super) fn is_before(self, other: Self) -> bool {
        other.first.ticks_after(self.last) > -self.slack().min(self.ticks().min(other.ticks()) / 2)
    }

    /// From its first timestamp to its last.
    pub(super) fn ticks(self) -> i64 {
        self.last.ticks_after(self.first)
    }

    fn slack(self) -> i64 {
        MIN_SLACK_TICKS.max(self.step / 2)
    }
}
