//! The latest pictures that a decoder has been given, from which another can make those that it holds back.
//! See journal 4750.

use std::collections::VecDeque;

use swarmcast_proto::{Instant, TimeDelta};

use crate::frame::millis;
use crate::mp4::boxes;
use crate::sequel::{InputMark, Marker};
use crate::ts::{Packet, PesEnd};
use crate::{MediaTime, Piece, Splitter};

/// Beyond this, the oldest groups are forgotten.
const MAX_BYTES: usize = 64 << 20;
/// With no sound to go by, the picture has stopped once none has come for this long.
const SILENT_PATIENCE: TimeDelta = TimeDelta::millis(550);
/// If the sound has stopped too, it is likelier that both are held up, or come in fragments.
const SOUND_PATIENCE: TimeDelta = TimeDelta::millis(2_500);
/// A picture that shows no end is taken to be whole after this long.
const UNMARKED_PATIENCE: TimeDelta = TimeDelta::millis(1_200);
/// Every picture that is due this long before the sound has come, or never will in time.
const SOUND_LEAD_TICKS: i64 = millis(1_200);
/// The header of a PES packet or an FLV tag, which has the timestamp, is shorter than this.
const HEADER_BYTES: usize = 32;

/// One picture's bytes, or in MP4 one chunk's.
struct Coded {
    /// If it begins with a keyframe: what a new decoder must be given first.
    headers: Option<Vec<u8>>,
    bytes: Vec<u8>,
    frames: Vec<MediaTime>,
}

/// The last picture that has come.
#[derive(Clone, Copy)]
struct Latest {
    decoded: MediaTime,
    /// When it came, or for a fragment when the next should have.
    came: Instant,
    /// When the last picture of all is shown.
    last_shown: MediaTime,
}

/// The picture has stopped.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Still {
    /// No picture that is still to come is shown up to this time, and those that have come are whole.
    pub settled: MediaTime,
    /// The last picture does not seem to have been cut short.
    pub is_whole: bool,
    /// How far the sound has got, if it is going on.
    pub heard: Option<MediaTime>,
}

/// Follows the input of one decoder. It always begins with a keyframe.
#[derive(Default)]
pub struct RecentPictures {
    coded: VecDeque<Coded>,
    len: usize,
    latest: Option<Latest>,
    /// Only for MPEG-TS, which can stop within a picture.
    end: Option<PesEnd>,
    has_intra_refresh: bool,
    is_reordered: bool,
    sound_came: Option<Instant>,
    lone_sound: Option<MediaTime>,
    marker: Marker,
}

impl RecentPictures {
    /// Takes a `piece` that the `splitter` has made [for a decoder](Splitter::for_decoder).
    pub fn push(&mut self, now: Instant, piece: &Piece, splitter: &Splitter) {
        self.has_intra_refresh = splitter.has_intra_refresh();
        self.follow_times(now, piece);
        let mut headers = piece.start.as_ref().map(|it| [splitter.tables(), it].concat());
        match splitter.leading_pid() {
            Some(pid) => {
                let packets = piece.bytes.as_chunks().0.iter().map(Packet);
                for packet in packets.filter(|it| it.pid() == pid && !it.payload().is_empty()) {
                    if let Some((_, pts)) = packet.dts_and_pts() {
                        self.begin(headers.take(), vec![MediaTime::from_ticks(pts)]);
                    }
                    self.end.get_or_insert_default().push(packet);
                    self.append(packet.0);
                }
            }
            None if piece.frames.is_empty() => {}
            None => {
                self.begin(headers, piece.frames.clone());
                self.append(&piece.bytes);
            }
        }
        while self.len > MAX_BYTES {
            let next = self.coded.iter().skip(1).position(|it| it.headers.is_some());
            self.forget(next.map_or(self.coded.len(), |it| it + 1));
        }
    }

    /// The decoder has missed some of the input.
    pub fn clear(&mut self) {
        self.forget(self.coded.len());
    }

    /// Forgets what is not needed to decode the picture at this `time`, or any later one.
    pub fn keep_from(&mut self, time: MediaTime) {
        self.forget(self.start_for(time));
    }

    /// When each is shown, in the order of decoding.
    pub fn times(&self) -> impl DoubleEndedIterator<Item = MediaTime> {
        self.coded.iter().flat_map(|it| &it.frames).copied()
    }

    /// One of its latest keyframes, once any is whole.
    pub fn mark(&self) -> Option<InputMark> {
        self.marker.mark()
    }

    /// Whether any sound has come.
    pub fn has_sound(&self) -> bool {
        self.sound_came.is_some()
    }

    /// `None` while pictures keep coming.
    pub fn still(&self, now: Instant) -> Option<Still> {
        let Latest { decoded, came, last_shown } = self.latest?;
        let is_silent = self.sound_came.is_none_or(|it| came - it > SOUND_PATIENCE);
        let has_stopped = match self.sound_came.filter(|_| !is_silent) {
            Some(heard) => self.lone_sound.is_some() || now - heard.max(came) > SOUND_PATIENCE,
            None => now - came > SILENT_PATIENCE,
        };
        // A picture that is still to come is decoded after the last, and shown no sooner.
        let mut settled = if self.is_reordered { decoded } else { last_shown };
        if let Some(heard) = self.lone_sound {
            settled = settled.max_of(heard.plus(-SOUND_LEAD_TICKS));
        }
        let is_whole =
            |end: &PesEnd| end.is_reached().unwrap_or_else(|| now - came > UNMARKED_PATIENCE);
        let is_whole = self.end.as_ref().is_none_or(is_whole);
        if !is_whole {
            settled = settled.min_of(self.times().next_back()?.plus(-millis(4)));
        }
        has_stopped.then_some(Still { settled, is_whole, heard: self.lone_sound })
    }

    /// A stream from which the pictures that are shown `from` then up to `until` can be decoded.
    pub fn stream(&self, from: MediaTime, until: MediaTime) -> Vec<u8> {
        let is_wanted = |it: &Coded| it.frames.iter().any(|&frame| until.ticks_after(frame) >= 0);
        let end = self.coded.iter().rposition(is_wanted).map_or(0, |last| last + 1);
        let coded = self.coded.range(self.start_for(from).min(end)..end);
        let headers = coded.clone().next().and_then(|it| it.headers.as_ref());
        headers.into_iter().chain(coded.map(|it| &it.bytes)).flatten().copied().collect()
    }

    /// Its pictures once more, for the decoder that has had them, and as many times as make at `least` so many.
    /// That decoder can then go on as if it had not had them.
    pub fn again(&self, least: usize) -> Vec<u8> {
        let once = Vec::from_iter(self.coded.iter().flat_map(|it| &it.bytes).copied());
        once.repeat(least.div_ceil(self.times().count().max(1)))
    }

    fn follow_times(&mut self, now: Instant, piece: &Piece) {
        if let Some(heard) = piece.heard {
            self.sound_came = Some(now);
            self.lone_sound = Some(heard).filter(|_| piece.is_still).or(self.lone_sound);
        }
        for (&shown, &decoded) in piece.frames.iter().zip(&piece.decode_times) {
            let last_shown = self.latest.map_or(shown, |it| it.last_shown.max_of(shown));
            self.is_reordered |= last_shown != shown;
            let length = TimeDelta::millis(decoded.ticks_after(piece.decode_times[0]) / 90);
            self.latest = Some(Latest { decoded, came: now + length, last_shown });
            self.lone_sound = None;
        }
    }

    fn begin(&mut self, headers: Option<Vec<u8>>, frames: Vec<MediaTime>) {
        if let Some(Coded { headers: Some(_), bytes, frames }) = self.coded.back() {
            let packets = bytes.as_chunks().0.iter().map(Packet);
            let picture = match self.end {
                Some(_) => packets.flat_map(Packet::payload).copied().collect(),
                None => boxes::find(bytes, &[b"mdat"]).unwrap_or(bytes).to_vec(),
            };
            self.marker.push(picture.get(HEADER_BYTES..).unwrap_or_default(), frames[0]);
        }
        if headers.is_some() || !self.coded.is_empty() {
            self.coded.push_back(Coded { headers, bytes: Vec::new(), frames });
        }
    }

    fn append(&mut self, bytes: &[u8]) {
        if let Some(last) = self.coded.back_mut() {
            last.bytes.extend(bytes);
            self.len += bytes.len();
        }
    }

    fn forget(&mut self, count: usize) {
        self.len -= self.coded.drain(..count).map(|it| it.bytes.len()).sum::<usize>();
    }

    /// Where to begin for the picture at `time`. With intra refresh, a picture is whole only a group later.
    fn start_for(&self, time: MediaTime) -> usize {
        let is_start = |it: &Coded| {
            it.headers.is_some() && it.frames.first().is_some_and(|&it| time.ticks_after(it) >= 0)
        };
        let mut starts = (0..self.coded.len()).rev().filter(|&nth| is_start(&self.coded[nth]));
        starts.nth(self.has_intra_refresh.into()).unwrap_or(0)
    }
}
