//! Sets the packager's sound and its count of wraps by the log, so that two origins make the same chunks of one feed.
//!
//! Where a frame of sound goes depends on all the frames before it, so on when the origin began to
//! read. The log's chunks show where the origin that signed them had it. See journal 4650.

use std::collections::VecDeque;
use std::hash::{DefaultHasher, Hash, Hasher};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use crate::frame::millis;
use crate::mp4::{self, boxes};
use crate::{MediaTime, Part};

/// The log and the feed may be this many chunks apart, counting those of every rendition.
const KEPT_CHUNKS: usize = 512;

/// Enough to have a chunk of each rendition.
const KEPT_TIMES: usize = 16;
/// The log is taken to be of our feed if it is this near to us, but for whole wraps.
const SAME_FEED_TICKS: i64 = millis(600_000);

/// Where one chunk's sound begins.
struct Mark {
    /// Of the rest of its `moof`: the pictures' times, and the size of every frame.
    digest: u64,
    /// For each track of sound, in samples.
    starts: Vec<(u8, u64)>,
}

/// What the latest chunks of the log say. Clones share it.
#[derive(Clone, Default)]
pub struct LoggedSound(Arc<Mutex<Logged>>);

#[derive(Default)]
struct Logged {
    marks: VecDeque<Mark>,
    /// When the pictures of each begin, in ticks.
    times: VecDeque<i64>,
}

impl LoggedSound {
    /// Takes the bytes of the log's next generation.
    pub fn note(&self, generation: &[u8]) {
        let Logged { marks, times } = &mut *self.lock();
        for moof in boxes::all(generation, b"moof") {
            Mark::of(moof).into_iter().for_each(|it| keep(marks, it));
            times.extend(picture_start(moof));
            times.drain(..times.len().saturating_sub(KEPT_TIMES));
        }
    }

    fn lock(&self) -> MutexGuard<'_, Logged> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

/// One track of sound is to be so many samples later.
pub struct Shift {
    pub track: u8,
    pub samples: i64,
}

/// Compares one packager's chunks with the log's, whichever comes first.
pub struct SoundGuide {
    logged: LoggedSound,
    /// Those that have not been seen in the log yet.
    own: VecDeque<Mark>,
}

impl SoundGuide {
    pub fn new(logged: LoggedSound) -> Self {
        Self { logged, own: VecDeque::new() }
    }

    /// Moves the sound of the packager's newest `chunks`, and returns how that must move what follows.
    pub fn steer(&mut self, chunks: &mut [Part]) -> Vec<Shift> {
        if chunks.is_empty() {
            return Vec::new();
        }
        for mark in chunks.iter().filter_map(|it| Mark::of(boxes::find(&it.bytes, &[b"moof"])?)) {
            keep(&mut self.own, mark);
        }
        let shifts = self.compare().unwrap_or_default();
        if !shifts.is_empty() {
            self.own.clear();
        }
        for shift in &shifts {
            chunks.iter_mut().for_each(|it| _ = shift.apply(&mut it.bytes));
        }
        shifts
    }

    /// A time as the log would have it, if that has counted its wraps otherwise than in these `ticks`.
    pub fn recount(&self, ticks: i64) -> Option<i64> {
        let times = &self.logged.lock().times;
        let as_logged = |&logged: &i64| {
            let step = MediaTime::from_ticks(ticks).ticks_after(MediaTime::from_ticks(logged));
            Some(logged + step).filter(|&it| it >= 0 && step.abs() < SAME_FEED_TICKS)
        };
        // Renditions from several inputs may disagree, and must not take turns to follow each other.
        let is_agreed = times.iter().any(|it| as_logged(it) == Some(ticks));
        times.iter().rev().find_map(as_logged).filter(|_| !is_agreed)
    }

    /// By the latest of our chunks that is in the log.
    fn compare(&mut self) -> Option<Vec<Shift>> {
        let logged = &self.logged.lock().marks;
        let twin = |own: &Mark| logged.iter().rfind(|it| it.digest == own.digest);
        let (nth, twin) =
            self.own.iter().enumerate().rev().find_map(|(nth, it)| Some((nth, twin(it)?)))?;
        let own = self.own.drain(..=nth).next_back()?;
        let shift = |(&(track, ours), &(_, theirs)): (&(u8, u64), &(u8, u64))| Shift {
            track,
            samples: theirs.wrapping_sub(ours) as i64,
        };
        let shifts = own.starts.iter().zip(&twin.starts).map(shift);
        Some(shifts.filter(|it| it.samples != 0).collect())
    }
}

fn keep(marks: &mut VecDeque<Mark>, mark: Mark) {
    marks.drain(..marks.len().saturating_sub(KEPT_CHUNKS - 1));
    marks.push_back(mark);
}

impl Mark {
    /// `None` for a chunk with no sound, or one that the packager cannot have written.
    fn of(moof: &[u8]) -> Option<Self> {
        let (mut hasher, mut starts) = (DefaultHasher::new(), Vec::new());
        boxes::find(moof, &[b"mfhd"])?.hash(&mut hasher);
        for traf in boxes::all(moof, b"traf") {
            match sound_start(traf) {
                Some((track, start)) => {
                    (track, boxes::find(traf, &[b"trun"])?).hash(&mut hasher);
                    starts.push((track, u64::from_be_bytes(*start)));
                }
                None => traf.hash(&mut hasher),
            }
        }
        (!starts.is_empty()).then(|| Self { digest: hasher.finish(), starts })
    }
}

/// When the pictures of a chunk that the packager has written begin.
fn picture_start(moof: &[u8]) -> Option<i64> {
    let traf = boxes::all(moof, b"traf").next().filter(|it| sound_start(it).is_none())?;
    let ticks = u64::from_be_bytes(*boxes::find(traf, &[b"tfdt"])?.get(4..)?.first_chunk()?);
    // The demuxer counts no more wraps than this.
    (ticks < 1 << 43).then_some(ticks as i64)
}

/// The number of a track of sound, and the field that says when this fragment of it begins.
fn sound_start(traf: &[u8]) -> Option<(u8, &[u8; 8])> {
    let id = u32::from_be_bytes(*boxes::find(traf, &[b"tfhd"])?.get(4..)?.first_chunk()?);
    let track = id.checked_sub(mp4::audio_id(0))?.try_into().ok()?;
    Some((track, boxes::find(traf, &[b"tfdt"])?.get(4..)?.first_chunk()?))
}

impl Shift {
    fn apply(&self, chunk: &mut [u8]) -> Option<()> {
        let trafs = boxes::all(boxes::find(chunk, &[b"moof"])?, b"traf");
        let (_, field) = trafs.filter_map(sound_start).find(|&(track, _)| track == self.track)?;
        let start = u64::from_be_bytes(*field).saturating_add_signed(self.samples);
        let at = field.as_ptr().addr() - chunk.as_ptr().addr();
        chunk[at..at + 8].copy_from_slice(&start.to_be_bytes());
        Some(())
    }
}
