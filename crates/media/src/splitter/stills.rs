//! Notices that the picture has stopped, and pushes the last of it through a decoder. See journals 1033 and 1035.
//!
//! ffmpeg holds five pictures or more until others follow. So it is given H.264 that passes for
//! pictures at every stage but the last, where it is thrown away and changes nothing.

use std::collections::BTreeMap;

use swarmcast_proto::{Instant, TimeDelta};

use super::{MediaTime, State, Unchecked};
use crate::frame::millis;
use crate::ts::{self, Packet};
use crate::{flv, h264};

/// The picture has stopped once one track's sound has gone on for this long without it.
const STILL_TICKS: i64 = millis(500);
/// It must have taken about as long to come, since a run of sound can be muxed into the middle of a picture.
const STILL_TIME: TimeDelta = TimeDelta::millis(400);
/// A slide that shows no end is taken to be whole after this long, if the one before it was.
const UNSURE_TIME: TimeDelta = TimeDelta::millis(2_500);
/// More than a decoder holds. It is also one whole turn of MPEG-TS's continuity counter.
const FILLERS: u8 = 16;
/// A delimiter, and a slice whose picture parameter set, number 255, does not exist.
const FILLER: [&[u8]; 2] = [&[0x09, 0xf0], &[0x01, 0x98, 0x04, 0x02]];
/// After a filler, it frees one of the pictures that wait for B-frames.
const END_OF_SEQUENCE: &[u8] = &[0x0a, 0x80];

#[derive(Default)]
pub(super) struct Stills {
    /// When the last bytes of a picture came.
    came: Option<Instant>,
    /// In MPEG-TS, the continuity counter of the packet that had them.
    counter: u8,
    end: ts::PesEnd,
    /// The picture before the last was pushed through while sound went on.
    follows_still: bool,
    last_dts: Option<i64>,
    /// When the last picture is to be shown.
    latest_pts: Option<MediaTime>,
    /// When each track's first sound since those bytes was due.
    first_sounds: BTreeMap<u32, i64>,
    pushed: Pushed,
}

/// Which of the pictures so far have been pushed through.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
enum Pushed {
    #[default]
    None,
    /// All but those that a B-frame could yet go before.
    InOrder,
    All,
}

impl Stills {
    /// Takes each piece with its `sounds`, and adds fillers if they are due. Returns whether it is over a still.
    pub fn follow(&mut self, state: &State, piece: &mut Unchecked, sounds: &[(u32, i64)]) -> bool {
        if piece.has_new_tracks {
            *self = Self::default();
        }
        picture_packets(state, &piece.bytes).for_each(|it| self.end.push(it));
        let counter = picture_packets(state, &piece.bytes).next_back().map(counter_of);
        if counter.is_some() || !piece.times.is_empty() {
            self.on_picture(state, piece);
            self.counter = counter.unwrap_or(0);
            return false;
        }
        let waited = piece.came - self.came.unwrap_or(piece.came);
        // Fillers in the middle of a picture would cut it short, and spoil all that depend on it.
        let is_whole = !matches!(state, State::Ts(_))
            || self.end.is_reached().unwrap_or(self.follows_still && waited >= UNSURE_TIME);
        let mut is_still = false;
        for &(track, due) in sounds {
            let (first, due) = (*self.first_sounds.entry(track).or_insert(due), MediaTime(due));
            if waited >= STILL_TIME && due.ticks_after(MediaTime(first)) >= STILL_TICKS {
                let are_all_due =
                    self.latest_pts.is_some_and(|it| due.ticks_after(it) >= STILL_TICKS);
                let wanted = if are_all_due { Pushed::All } else { Pushed::InOrder };
                if is_whole {
                    piece.bytes.extend(self.push(state, wanted));
                }
                is_still = true;
            }
        }
        is_still
    }

    /// With no sound, only the step from one picture to the next shows that they are slides.
    fn on_picture(&mut self, state: &State, piece: &mut Unchecked) {
        let step = piece.times.first().zip(self.last_dts);
        let is_slide = step.is_some_and(|(&(dts, _), last)| {
            MediaTime(dts).ticks_after(MediaTime(last)) >= STILL_TICKS
        });
        if !piece.times.is_empty() {
            self.follows_still = piece.times.len() == 1 && self.pushed > Pushed::None;
        }
        // Now that this one has begun, the one before is whole.
        let first =
            piece.cuts.first().and_then(|&at| picture_packets(state, &piece.bytes[at..]).next());
        if let Some(counter) = first.map(counter_of).filter(|_| is_slide) {
            self.counter = counter.wrapping_sub(1);
            let (at, fillers) = (piece.cuts[0], self.push(state, Pushed::InOrder));
            piece.cuts.iter_mut().for_each(|cut| *cut += fillers.len());
            piece.bytes.splice(at..at, fillers);
        }
        for &(dts, pts) in &piece.times {
            let later = self.latest_pts.filter(|it| it.ticks_after(MediaTime(pts)) > 0);
            (self.last_dts, self.latest_pts) = (Some(dts), later.or(Some(MediaTime(pts))));
        }
        (self.came, self.pushed) = (Some(piece.came), Pushed::None);
        self.first_sounds.clear();
        if is_slide && matches!(state, State::Flv(_)) {
            piece.bytes.extend(self.push(state, Pushed::InOrder));
        }
    }

    /// The fillers that it takes, if the stream is one that can have them.
    fn push(&mut self, state: &State, wanted: Pushed) -> Vec<u8> {
        let Some(dts) = self.last_dts.filter(|_| wanted > self.pushed) else { return Vec::new() };
        self.pushed = wanted;
        let units = Vec::from_iter(
            FILLER.into_iter().chain((wanted == Pushed::All).then_some(END_OF_SEQUENCE)),
        );
        let filler = |nth| match state {
            State::Ts(ts) => {
                let (_, pid) = ts
                    .tracks
                    .as_ref()
                    .map(|it| it.leading)
                    .filter(|&(codec, _)| codec == ts::H264_STREAM)?;
                Some(ts::untimed_picture(
                    pid,
                    self.counter.wrapping_add(nth),
                    &h264::with_start_codes(&units),
                ))
            }
            State::Flv(flv) => Some(flv::h264_tag(dts, &flv.h264.as_ref()?.sample(&units))),
            State::Mp4(_) | State::Unknown(_) => None,
        };
        (1..=FILLERS).filter_map(filler).flatten().collect()
    }
}

/// In MPEG-TS, each packet that has part of a picture.
fn picture_packets<'a>(
    state: &State,
    bytes: &'a [u8],
) -> impl DoubleEndedIterator<Item = Packet<'a>> + use<'a> {
    let pid =
        if let State::Ts(ts) = state { ts.tracks.as_ref().map(|it| it.leading.1) } else { None };
    let packets = bytes.as_chunks().0.iter().map(Packet);
    packets.filter(move |it| Some(it.pid()) == pid && !it.payload().is_empty())
}

fn counter_of(packet: Packet<'_>) -> u8 {
    packet.0[3] & 15
}
