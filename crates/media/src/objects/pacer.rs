//! Spreads each object over the time that it plays for, since the swarm needs a steady rate.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use swarmcast_proto::{Instant, TimeDelta};

use super::{HEADING, Object, ROOT, ladder};
use crate::mp4::boxes;
use crate::{MediaTime, Part};

/// How often viewers are given a place to start reading.
const KEYFRAME_INTERVAL: TimeDelta = TimeDelta::secs(1);
/// The most that may be unsent ahead of a new object. Players get anything later from the CDN anyway.
const MAX_BACKLOG: Duration = Duration::from_secs(2);
/// How much faster than real time a track is sent while a newer object waits.
const CATCH_UP_SPEED: f64 = 1.25;
/// Time beyond this between two polls is not made up for, so that a pause does not end in a burst.
const MAX_STEP: Duration = Duration::from_millis(200);
/// An object is spread over at least this long, whatever its playlist says.
const MIN_DURATION: Duration = Duration::from_millis(20);

/// An initialisation section is sent again after this much of its track, for a log that has lost its beginning.
const INIT_INTERVAL: Duration = Duration::from_secs(1);

/// What one rendition carries.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Variant {
    /// Its `BANDWIDTH` in bit/s, by which a player's level is matched to it. Zero if not known.
    pub bandwidth: u32,
    /// The numbers of its tracks. Variants may share one, as they often do their audio.
    pub tracks: Vec<usize>,
}

/// Turns objects that arrive whole into a steady stream of [`Part`]s for each rendition.
pub struct Pacer {
    variants: Vec<Variant>,
    /// What every keyframe begins with.
    opening: Vec<u8>,
    tracks: BTreeMap<usize, Track>,
    began: Instant,
    polled: Instant,
    /// Shared by all renditions, because viewers switch between them at keyframes of the same date.
    next_keyframe: Instant,
    /// For each rendition, whether the next thing that it sends must be a keyframe.
    owes_keyframe: Vec<bool>,
}

#[derive(Default)]
struct Track {
    queue: VecDeque<Object>,
    /// How many bytes of the first have been sent.
    sent: usize,
    /// One that had begun when it was given up, and how many of its bytes have been sent.
    /// The recording needs the rest, which takes the time that catching up would.
    overdue: Option<(Object, usize)>,
    /// The id of the initialisation section that was last sent, and how much has been begun since.
    last_init: Option<([u8; 8], Duration)>,
}

impl Pacer {
    /// Rendition `n` carries `variants[n]`.
    pub fn new(variants: Vec<Variant>, now: Instant) -> Self {
        Self {
            owes_keyframe: vec![true; variants.len()],
            opening: ladder(&variants),
            variants,
            tracks: BTreeMap::new(),
            began: now,
            polled: now,
            next_keyframe: now,
        }
    }

    /// Tells viewers the `hash` of the folder that names are relative to.
    pub fn with_root(mut self, hash: &[u8]) -> Self {
        self.opening.extend(boxes::write(ROOT, &[hash]));
        self
    }

    /// Queues the next object of a track. One that is empty or beyond [`Object`]'s limits is left out.
    pub fn push(&mut self, track: usize, mut object: Object) {
        if !(1..=Object::MAX_BYTES).contains(&object.bytes.len())
            || object.name.len() > Object::MAX_NAME_BYTES
        {
            return;
        }
        let track = self.tracks.entry(track).or_default();
        while track.backlog() > MAX_BACKLOG {
            let sent = track.sent;
            let given_up = track.pop().filter(|_| sent > 0);
            track.overdue = track.overdue.take().or(given_up.zip(Some(sent)));
        }
        object.duration = object.duration.max(MIN_DURATION);
        track.queue.push_back(object);
    }

    /// Sends no more of a track's object with this `digest`, so that no viewer takes it for whole.
    pub fn abandon(&mut self, track: usize, digest: [u8; 8]) {
        let track = self.tracks.entry(track).or_default();
        track.overdue.take_if(|(it, _)| it.digest == digest);
        if track.queue.front().is_some_and(|it| it.digest == digest) {
            track.pop();
        }
        track.queue.retain(|it| it.digest != digest);
    }

    /// Whether everything pushed has been given out.
    pub fn is_empty(&self) -> bool {
        self.tracks.values().all(|track| track.queue.is_empty() && track.overdue.is_none())
    }

    /// What has come due since the last call. Call it several times for each generation.
    pub fn poll(&mut self, now: Instant) -> Vec<Part> {
        let since = |then: Instant| Duration::from_micros((now - then).as_micros().max(0) as u64);
        let step = since(std::mem::replace(&mut self.polled, now)).min(MAX_STEP);
        if now >= self.next_keyframe {
            self.next_keyframe = now + KEYFRAME_INTERVAL;
            self.owes_keyframe.fill(true);
        }
        let due: BTreeMap<_, _> =
            self.tracks.iter_mut().map(|(&number, track)| (number, track.take(step))).collect();
        let mut parts = Vec::new();
        for (variant, rendition) in self.variants.iter().zip(0..) {
            let pieces = variant.tracks.iter().filter_map(|track| due.get(track)).flatten();
            let mut bytes: Vec<u8> = pieces.copied().collect();
            if bytes.is_empty() {
                continue;
            }
            let keyframe = std::mem::take(&mut self.owes_keyframe[usize::from(rendition)]);
            if keyframe {
                bytes.splice(..0, self.opening.iter().copied());
            }
            let (start, duration) = (since(self.began), Duration::ZERO);
            // We cannot see frames, and a standby needs only some steady count of progress.
            let time = MediaTime::from_ticks(0);
            parts.push(Part {
                rendition,
                came: now,
                time,
                bytes,
                keyframe,
                frames: 1,
                start,
                duration,
            });
        }
        parts
    }
}

impl Track {
    /// How long what is unsent plays for.
    fn backlog(&self) -> Duration {
        let Some(first) = self.queue.front() else { return Duration::ZERO };
        let sent = first.duration.mul_f64(self.sent as f64 / first.bytes.len() as f64);
        self.queue.iter().map(|object| object.duration).sum::<Duration>().saturating_sub(sent)
    }

    fn pop(&mut self) -> Option<Object> {
        self.sent = 0;
        self.queue.pop_front()
    }

    fn take_overdue(&mut self, step: Duration) -> Option<Vec<u8>> {
        let (object, sent) = self.overdue.take()?;
        let speed = if self.queue.is_empty() { 1.0 } else { CATCH_UP_SPEED - 1.0 };
        let share = speed * step.div_duration_f64(object.duration);
        let unsent = object.bytes.len() - sent;
        let len = unsent.min((share * object.bytes.len() as f64).ceil() as usize);
        let piece = object.piece(sent, len);
        self.overdue = (len < unsent).then_some((object, sent + len));
        Some(piece)
    }

    /// The pieces that are due in one `step`.
    fn take(&mut self, step: Duration) -> Vec<u8> {
        let overdue = self.take_overdue(step);
        let speed = if self.queue.len() > 1 && overdue.is_none() { CATCH_UP_SPEED } else { 1.0 };
        let (mut seconds, mut pieces) = (speed * step.as_secs_f64(), overdue.unwrap_or_default());
        while let Some(object) = self.queue.front().filter(|_| seconds > 0.0) {
            let bytes_per_s = object.bytes.len() as f64 / object.duration.as_secs_f64();
            let unsent = object.bytes.len() - self.sent;
            let len = unsent.min((seconds * bytes_per_s).ceil() as usize);
            if let (0, Some((digest, init))) = (self.sent, &object.init) {
                let since =
                    self.last_init.filter(|(last, since)| last == digest && *since < INIT_INTERVAL);
                pieces.extend(boxes::write(
                    HEADING,
                    &[digest, if since.is_some() { &[] } else { init }],
                ));
                self.last_init = Some((*digest, since.unwrap_or_default().1 + object.duration))
                    .filter(|_| !init.is_empty());
            }
            pieces.extend(object.piece(self.sent, len));
            if len < unsent {
                self.sent += len;
                break;
            }
            seconds -= len as f64 / bytes_per_s;
            self.pop();
        }
        pieces
    }
}
