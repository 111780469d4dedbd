//! Puts H.264 pictures together from PES packets. See journal 434.
//!
//! Most muxers give each picture one packet and a timestamp. But a picture may be cut anywhere, and
//! a timestamp is due only every 0.7 s.

use std::mem;

use swarmcast_proto::Instant;

use super::order::{PictureOrder, Place};
use crate::frame::{Elementary, Frame, millis};
use crate::h264;

/// No more than this is held of one picture, or of those that await a timestamp.
pub(super) const MAX_HELD_BYTES: usize = 16 << 20;
/// Timestamps that are further apart than this have jumped.
const MAX_UNTIMED_TICKS: i64 = millis(1_000);
/// A second of fields.
const MAX_UNTIMED_PICTURES: usize = 120;
const USUAL_STEP_TICKS: i64 = millis(40);
/// A start code, and as much of its unit as says whether that begins a picture.
const UNIT_START_BYTES: usize = 5;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) struct Times {
    pub dts: i64,
    pub composition_offset: i32,
}

/// What a PES packet says of the first picture that begins in it.
#[derive(Clone, Copy)]
pub(super) struct Heading {
    pub came: Instant,
    pub random_access: bool,
    pub times: Option<Times>,
}

struct Picture {
    heading: Heading,
    bytes: Vec<u8>,
    has_slice: bool,
    /// How many bytes it had when it was given out.
    given: Option<usize>,
}

#[derive(Default)]
pub(super) struct PictureReader {
    track: u8,
    open: Option<Picture>,
    /// Of the last picture given out. `None` until a keyframe.
    last: Option<Times>,
    /// The pictures since then, which the next timestamp will place.
    untimed: Vec<(Frame, Option<Place>)>,
    order: PictureOrder,
    /// A picture has been shown later than it was decoded.
    reorders: bool,
    /// Pictures with no timestamp have come in a stream that reorders, so their times are not the encoder's own.
    pub has_guessed_order: bool,
}

impl PictureReader {
    pub fn new(track: u8) -> Self {
        Self { track, ..Self::default() }
    }

    /// Takes the payload of the next PES packet.
    pub fn push(&mut self, heading: Heading, payload: &[u8], out: &mut Vec<Elementary>) {
        self.open.take_if(|open| open.bytes.len() > MAX_HELD_BYTES);
        let mut open = self.open.take().unwrap_or(Picture::new(heading, Vec::new()));
        if let Some(next) = open.extend(heading, payload) {
            self.close(mem::replace(&mut open, Picture::new(heading, next)), out);
        }
        // Waiting to see whether more of it follows would delay every picture by one.
        if open.has_slice && open.heading.times.is_some() && open.given.is_none() {
            open.given = Some(open.bytes.len());
            self.give(&open, out);
        }
        self.open = Some(open);
    }

    pub fn finish(&mut self, out: &mut Vec<Elementary>) {
        self.open.take().into_iter().for_each(|open| self.close(open, out));
        self.place_untimed(None, None, out);
    }

    /// The sound has reached `dts`. If that is long after the last picture, the packager will soon
    /// stop waiting for the next, and must have all of this one first.
    pub fn on_sound(&mut self, dts: i64, out: &mut Vec<Elementary>) {
        if self.last.is_some_and(|last| dts - last.dts > MAX_UNTIMED_TICKS)
            && let Some(mut open) = self.open.take()
        {
            self.complete(&open, out);
            open.given = open.given.and(Some(open.bytes.len()));
            self.open = Some(open);
        }
    }

    fn close(&mut self, picture: Picture, out: &mut Vec<Elementary>) {
        if picture.given.is_some() {
            self.complete(&picture, out)
        } else {
            self.give(&picture, out)
        }
    }

    /// Gives it out again, if it has been given and has grown since.
    fn complete(&self, picture: &Picture, out: &mut Vec<Elementary>) {
        let Some(given) = picture.given else { return };
        // Zeros belong to the next start code.
        if self.last.is_some() && picture.bytes.iter().skip(given).any(|&byte| byte != 0) {
            let data = h264::length_prefixed(&h264::split_annex_b(&picture.bytes));
            out.push(Elementary::WholeVideo(self.track, data));
        }
    }

    fn give(&mut self, picture: &Picture, out: &mut Vec<Elementary>) {
        let Heading { came, random_access, times } = picture.heading;
        let units = h264::split_annex_b(&picture.bytes);
        let keyframe = h264::is_keyframe(&units, random_access);
        let config = h264::Config::from_units(&units);
        self.order.fields = config.as_ref().map_or(self.order.fields, h264::Config::order_fields);
        let place = self.order.place(&units);
        if let Some(Times { dts, composition_offset }) = times {
            self.reorders |= composition_offset != 0;
            self.place_untimed(times, place, out);
            place.into_iter().for_each(|it| self.order.note(it, dts, composition_offset));
        }
        out.extend(config.map(|it| Elementary::VideoConfig(self.track, it)));
        let known = times.or(self.last).filter(|_| keyframe || self.last.is_some());
        let Some(Times { dts, composition_offset }) = known.filter(|_| picture.has_slice) else {
            return;
        };
        let data = h264::length_prefixed(&units);
        let frame = Frame { came, dts, composition_offset, keyframe, data };
        if times.is_some() {
            self.last = times;
            return out.push(Elementary::Video(self.track, frame));
        }
        self.has_guessed_order |= self.reorders;
        self.untimed.push((frame, place));
        let bytes: usize = self.untimed.iter().map(|(it, _)| it.data.len()).sum();
        if self.untimed.len() >= MAX_UNTIMED_PICTURES || bytes > MAX_HELD_BYTES {
            self.place_untimed(None, None, out);
        }
    }

    /// Spaces them evenly up to the `next` picture, which has this `place` in the order of showing.
    fn place_untimed(
        &mut self,
        next: Option<Times>,
        place: Option<Place>,
        out: &mut Vec<Elementary>,
    ) {
        let Some(last) = &mut self.last else { return };
        let (since, steps) = (last.dts, self.untimed.len() as i64 + 1);
        let span = next.map(|it| it.dts - since).filter(|it| (1..=MAX_UNTIMED_TICKS).contains(it));
        let shown =
            next.filter(|_| span.is_some()).map(|it| it.dts + i64::from(it.composition_offset));
        let (next, step) = (place.zip(shown), span.map_or(USUAL_STEP_TICKS, |span| span / steps));
        next.into_iter().for_each(|(place, pts)| self.order.measure(place, pts));
        for (nth, (frame, place)) in (1..).zip(self.untimed.drain(..)) {
            last.dts = since + span.map_or(nth * USUAL_STEP_TICKS, |span| nth * span / steps);
            let (dts, place) = (last.dts, place.filter(|_| self.reorders));
            let offset = place.and_then(|it| self.order.composition_offset(it, dts, step, next));
            let composition_offset = offset.unwrap_or(frame.composition_offset);
            out.push(Elementary::Video(self.track, Frame { dts, composition_offset, ..frame }));
        }
    }
}

impl Picture {
    fn new(heading: Heading, bytes: Vec<u8>) -> Self {
        let has_slice = unit_starts(&bytes, 0).any(|(_, [header, _])| h264::is_slice(header));
        Self { heading, bytes, has_slice, given: None }
    }

    /// Takes as much of a payload as is its own. Returns the rest, if the next picture begins there.
    fn extend(&mut self, heading: Heading, payload: &[u8]) -> Option<Vec<u8>> {
        let len = self.bytes.len();
        self.bytes.extend_from_slice(payload);
        let mut starts = unit_starts(&self.bytes, len.saturating_sub(UNIT_START_BYTES - 1));
        if !self.has_slice {
            self.has_slice = starts.any(|(_, [header, _])| h264::is_slice(header));
            self.heading.times = heading.times.or(self.heading.times);
            self.heading.random_access |= heading.random_access;
            return None;
        }
        let next = starts.find(|&(_, start)| h264::begins_picture(start)).map(|(at, _)| at);
        drop(starts);
        // A new timestamp means a new picture, even if that has lost its first slice.
        let is_retimed = heading.times.is_some_and(|it| Some(it) != self.heading.times);
        next.or(is_retimed.then_some(len)).map(|at| self.bytes.split_off(at))
    }
}

/// Where each start code is, from this place on, and the first two bytes of its unit.
fn unit_starts(bytes: &[u8], from: usize) -> impl Iterator<Item = (usize, [u8; 2])> {
    let windows = (from..).zip(bytes[from..].windows(UNIT_START_BYTES));
    windows.filter(|(_, it)| it[..3] == [0, 0, 1]).map(|(at, it)| (at, [it[3], it[4]]))
}
