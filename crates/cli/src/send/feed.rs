//! The last half minute of one encoder's stream, and the places in it at which an origin can begin.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::{Condvar, Mutex, MutexGuard};
use swarmcast_media::{HeaderKeeper, InputError, MediaTime, Splitter};
use swarmcast_proto::{Instant, TimeDelta};
use swarmcast_rtmp::Resend;

pub const KEPT: TimeDelta = TimeDelta::secs(30);
/// Half a minute at 70 Mbit/s.
const MAX_BYTES: u64 = 256 << 20;
/// An origin that dies may not have logged the last of what it has confirmed.
const UNLOGGED: TimeDelta = TimeDelta::secs(2);
/// An encoder may begin with a backlog. Until it has run for this long, the origin must judge its age.
const SETTLING: TimeDelta = TimeDelta::secs(2);

/// An origin that still refuses a feed has said so again by then.
const REFUSAL_LIFETIME: TimeDelta = TimeDelta::secs(15);

/// A [`Feed`] that one thread writes and others read. Nothing waits for a reader.
#[derive(Default)]
pub struct SharedFeed {
    feed: Mutex<Feed>,
    changed: Condvar,
}

impl SharedFeed {
    pub fn lock(&self) -> MutexGuard<'_, Feed> {
        self.feed.lock()
    }

    pub fn change<T>(&self, change: impl FnOnce(&mut Feed) -> T) -> T {
        let outcome = change(&mut self.lock());
        self.changed.notify_all();
        outcome
    }

    /// Waits for no longer than `patience` until it has bytes beyond `offset`.
    pub fn wait_beyond(&self, offset: u64, patience: Duration) {
        self.changed.wait_while_for(&mut self.lock(), |it| it.len <= offset, patience);
    }
}

/// Offsets count bytes from the start of the stream.
#[derive(Default)]
pub struct Feed {
    reads: VecDeque<Read>,
    /// How many bytes have come.
    pub len: u64,
    starts: VecDeque<Start>,
    headers: HeaderKeeper,
    /// Where a reader could take up the stream, as of the last read.
    entry: Entry,
    splitter: Splitter,
    began: Option<Instant>,
    /// How far the pictures' clock has got, and when that came.
    latest: Option<(MediaTime, Instant)>,
    pub kbps: Option<f64>,
    pub ended: Option<Instant>,
    /// How many origins it is for.
    pub origins: usize,
    /// By origin: why it will never take this feed, and when it said so.
    refusals: BTreeMap<String, (String, Instant)>,
}

struct Read {
    /// No other has the same.
    came: Instant,
    offset: u64,
    bytes: Vec<u8>,
    /// The last before its first byte.
    entry: Entry,
}

/// A place at which a reader can begin, and the headers that it needs first.
#[derive(Clone, Default)]
pub struct Entry {
    pub offset: u64,
    pub headers: Arc<[u8]>,
}

/// An entry just before a keyframe.
#[derive(Clone)]
pub struct Start {
    pub entry: Entry,
    came: Instant,
    time: MediaTime,
    /// When it was made, once the timestamps have jumped, since later ones then show nothing of that.
    made: Option<Instant>,
}

impl Start {
    /// It may have reached us late, as the `latest` picture since then shows.
    fn made(&self, latest: Option<(MediaTime, Instant)>) -> Instant {
        let by_timestamps = latest.and_then(|(time, came)| {
            let since = TimeDelta::micros(time.ticks_after(self.time) * 100 / 9);
            (since < KEPT * 10).then_some(came - since)
        });
        self.made.or(by_timestamps).map_or(self.came, |it| it.min(self.came))
    }
}

impl Feed {
    /// Fails if the stream is in no container that an origin takes.
    pub fn push(&mut self, now: Instant, bytes: Vec<u8>) -> Result<(), InputError> {
        let came = self.reads.back().map_or(now, |it| now.max(it.came + TimeDelta::micros(1)));
        let (offset, entry) = (self.len, self.entry.clone());
        if let Some(place) = self.headers.push(&bytes).filter(|&it| offset + it as u64 > 0) {
            self.entry =
                Entry { offset: offset + place as u64, headers: self.headers.headers().into() };
        }
        let pieces = self.splitter.push(came, &bytes)?;
        self.splitter.take_events();
        self.began.get_or_insert(came);
        self.len += bytes.len() as u64;
        self.reads.push_back(Read { came, offset, bytes, entry });
        for piece in pieces {
            if piece.is_discontinuity {
                let latest = self.latest.take();
                self.starts.iter_mut().for_each(|it| it.made = Some(it.made(latest)));
            }
            let Some((&time, &last)) = piece.decode_times.first().zip(piece.decode_times.last())
            else {
                continue;
            };
            if let Ok(nth) = self.reads.binary_search_by_key(&piece.came, |it| it.came)
                && piece.start.is_some()
                // The origin dates a start by the first of its pictures, so one read has one start.
                && self.starts.back().is_none_or(|it| it.came < piece.came)
            {
                // The first takes the sound that leads it, too.
                let is_first = self.starts.is_empty() && self.oldest() == 0;
                let entry = self.reads[if is_first { 0 } else { nth }].entry.clone();
                self.starts.push_back(Start { entry, came: piece.came, time, made: None });
            }
            self.latest = Some((last, piece.came));
        }
        // The oldest pictures that are kept are of no use without their keyframe.
        let keyframe = self.starts.iter().rfind(|it| came - it.came > KEPT).or(self.starts.front());
        let needed_from = keyframe.map_or(u64::MAX, |it| it.entry.offset);
        let is_old = |it: &Read| {
            (came - it.came > KEPT && it.offset <= needed_from) || self.len - it.offset > MAX_BYTES
        };
        // The entry of a keyframe that follows a long pause is in the last read before that.
        self.reads.drain(..self.reads.partition_point(is_old).saturating_sub(1));
        let oldest = self.oldest();
        self.starts.drain(..self.starts.partition_point(|it| it.entry.offset < oldest));
        Ok(())
    }

    /// This `origin` would refuse it however often it was sent.
    pub fn note_refusal(&mut self, now: Instant, origin: String, reason: String) {
        self.refusals.insert(origin, (reason, now));
    }

    /// One origin's reason, if all of them refuse it.
    pub fn refusal(&self, now: Instant) -> Option<&str> {
        let mut standing = self.refusals.values().filter(|(_, at)| now - *at < REFUSAL_LIFETIME);
        standing.nth(self.origins.checked_sub(1)?).map(|(reason, _)| &reason[..])
    }

    /// The offset of the first byte that is kept.
    pub fn oldest(&self) -> u64 {
        self.reads.front().map_or(self.len, |it| it.offset)
    }

    /// The bytes from `offset` to the end of their read, which are none at the end of the stream.
    /// `None` if they are no longer kept.
    pub fn read_at(&self, offset: u64) -> Option<&[u8]> {
        let read = self.read_with(offset)?;
        read.bytes.get(usize::try_from(offset - read.offset).ok()?..)
    }

    fn read_with(&self, offset: u64) -> Option<&Read> {
        self.reads.get(self.reads.partition_point(|it| it.offset <= offset).checked_sub(1)?)
    }

    /// Where to begin for an origin that has lost its connection and its memory, and had `confirmed` so much.
    pub fn start_for(&self, confirmed: u64) -> Option<Start> {
        let logged = self.read_with(confirmed).map_or(Instant::LONG_AGO, |it| it.came - UNLOGGED);
        self.starts.iter().rfind(|it| it.came <= logged).or(self.starts.front()).cloned()
    }

    /// The first start that is at this `offset` or later.
    pub fn start_from(&self, offset: u64) -> Option<Start> {
        self.starts.iter().find(|it| it.entry.offset >= offset).cloned()
    }

    /// What the origin must know of a `start`, so that it does not take old video for new, or broadcast
    /// again what it has been `sent` up to that offset.
    pub fn resend(&self, now: Instant, start: &Start, sent: u64) -> Option<Resend> {
        let sent = sent.checked_sub(1).and_then(|it| self.read_with(it)).map(|it| it.came);
        self.began.filter(|&it| now - it >= SETTLING || sent.is_some())?;
        let made = start.made(self.latest);
        let age = |then: Instant| Duration::from_micros((now - then).as_micros().max(0) as u64);
        Some(Resend { ticks: start.time.ticks(), age: age(made), sent_age: sent.map(age) })
    }
}

#[cfg(test)]
mod tests {
    use swarmcast_media::ts::samples::{H264, VIDEO_PID, clock_reading, pes, tables};

    use super::*;

    /// Ten `pictures` a second, with a keyframe every two. Returns the offset of the first.
    fn send(feed: &mut Feed, pictures: impl Iterator<Item = u64>) -> u64 {
        send_ahead(feed, pictures, 0)
    }

    /// The same, with timestamps that are so many seconds ahead.
    fn send_ahead(feed: &mut Feed, pictures: impl Iterator<Item = u64>, lead_s: u64) -> u64 {
        let offset = feed.len;
        for nth in pictures {
            let (is_keyframe, ticks) = (nth % 20 == 0, 9_000 * nth + 90_000 * lead_s);
            let unit = [0, 0, 1, if is_keyframe { 0x65 } else { 0x41 }, 0x80];
            let picture = pes(VIDEO_PID, is_keyframe, Some((ticks, ticks)), &unit);
            let bytes = [tables(&[(H264, VIDEO_PID)]), clock_reading(ticks), picture].concat();
            feed.push(Instant::ZERO + TimeDelta::millis(100 * nth as i64), bytes).unwrap();
        }
        offset
    }

    #[test]
    fn an_origin_can_begin_at_the_first_keyframe_after_a_long_time_with_none() {
        for is_paused in [true, false] {
            let mut feed = Feed::default();
            send(&mut feed, 0..100);
            send(&mut feed, (100..500).filter(|it| !is_paused && it % 20 != 0));
            let resumed = send(&mut feed, 500..600);
            let start = feed.start_for(resumed).expect("it has a start");
            assert!(start.entry.offset <= resumed && feed.read_at(start.entry.offset).is_some());
        }
    }

    #[test]
    fn each_picture_of_the_last_half_minute_is_kept_with_its_keyframe_and_no_earlier_group_is() {
        let mut feed = Feed::default();
        // Keyframes are 10 s apart.
        let pictures = (0..900).filter(|it| it % 20 != 0 || it % 100 == 0);
        let offsets = Vec::from_iter(pictures.map(|it| (it, send(&mut feed, it..it + 1))));
        let offset_of = |picture| offsets.iter().find(|it| it.0 == picture).unwrap().1;
        let start = feed.start_for(offset_of(599)).unwrap().entry.offset;
        assert!(start <= offset_of(500) && feed.read_at(start).is_some());
        assert!(feed.oldest() > offset_of(490));
    }

    #[test]
    fn a_jump_in_the_timestamps_does_not_make_what_came_before_it_older() {
        let mut feed = Feed::default();
        send(&mut feed, 0..100);
        let confirmed = send(&mut feed, 100..110);
        send_ahead(&mut feed, 110..130, 60);
        let (now, start) =
            (Instant::ZERO + TimeDelta::secs(13), feed.start_for(confirmed).unwrap());
        assert_eq!(feed.resend(now, &start, confirmed).unwrap().age.as_secs(), 5);
    }
}
