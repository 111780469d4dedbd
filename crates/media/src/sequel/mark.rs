//! Says which picture of the input a ladder's timestamps belong to.

use std::collections::VecDeque;

use crate::bytes::{take_u32, take_uint};
use crate::frame::millis;
use crate::mp4::boxes;
use crate::{MediaTime, Part};

/// What the body of our `free` box begins with.
const SIGNATURE: &[u8] = b"mark";
/// More keyframes than any feed lags by.
const KEPT: usize = 64;
/// A mark is of one of the keyframes in this time, which is longer than a ladder's groups.
const CHOICE_TICKS: i64 = millis(1_900);

/// One of the input's keyframes, and its time in what the ladder makes. Each of the ladder's own
/// keyframes has the latest, in a box that every player passes over.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct InputMark {
    /// Marks that share this are on one clock.
    pub run: u32,
    /// A hash of the coded picture.
    pub name: u64,
    /// When it is shown.
    pub time: MediaTime,
}

impl InputMark {
    /// Puts it before the chunk of a `keyframe`, and so in that part's first generation.
    pub fn add_to(self, keyframe: &mut Part) {
        let Self { run, name, time } = self;
        let body =
            [SIGNATURE, &run.to_be_bytes(), &name.to_be_bytes(), &time.ticks().to_be_bytes()];
        keyframe.insert_box(boxes::write(b"free", &body));
    }

    fn read(keyframe: &[u8]) -> Option<Self> {
        let mut body = boxes::all(keyframe, b"free").find_map(|it| it.strip_prefix(SIGNATURE))?;
        let (run, name) = (take_u32(&mut body)?, take_uint(&mut body, 8)?);
        Some(Self { run, name, time: MediaTime::from_ticks(take_uint(&mut body, 8)? as i64) })
    }
}

/// Makes the marks of one ffmpeg's input.
#[derive(Default)]
pub(crate) struct Marker {
    run: Option<u32>,
    /// The names and the times of its latest keyframes.
    latest: VecDeque<(u64, MediaTime)>,
}

impl Marker {
    /// Takes a whole `keyframe`, less its container, which is shown at this `time`.
    pub fn push(&mut self, keyframe: &[u8], time: MediaTime) {
        let name = u64::from_be_bytes(*blake3::hash(keyframe).as_bytes().first_chunk().unwrap());
        self.run.get_or_insert(name as u32 ^ time.ticks() as u32);
        self.latest.retain(|it| (0..CHOICE_TICKS).contains(&time.ticks_after(it.1)));
        self.latest.push_back((name, time));
    }

    /// Of keyframes that are close together, it names the one that another origin would.
    pub fn mark(&self) -> Option<InputMark> {
        let &(name, time) = self.latest.iter().min_by_key(|it| it.0)?;
        Some(InputMark { run: self.run?, name, time })
    }
}

/// The latest marks on the present clock of one rung, each once.
#[derive(Default)]
pub(super) struct Marks(VecDeque<InputMark>);

impl Marks {
    /// Takes the first bytes of each `keyframe`. Returns whether it is on the same clock as the last.
    pub fn push(&mut self, keyframe: &[u8]) -> bool {
        let (mark, last) = (InputMark::read(keyframe), self.0.back().copied());
        let goes_on = mark.zip(last).is_some_and(|(mark, last)| mark.run == last.run);
        self.0.drain(..if goes_on { self.0.len().saturating_sub(KEPT) } else { self.0.len() });
        self.0.extend(mark.filter(|_| mark != last));
        goes_on
    }

    /// How far our clock is ahead of the `other`'s, in ticks. A picture that recurs in either, as in
    /// a slate or a loop, shows nothing.
    pub fn ahead_of(&self, other: &Self) -> Option<i64> {
        let latest = other.0.iter().rfind(|it| self.0.iter().any(|own| own.name == it.name))?;
        Some(self.only(latest.name)?.ticks_after(other.only(latest.name)?))
    }

    pub fn latest(&self) -> Option<InputMark> {
        self.0.back().copied()
    }

    fn only(&self, name: u64) -> Option<MediaTime> {
        let mut found = self.0.iter().filter(|it| it.name == name);
        found.next().filter(|_| found.next().is_none()).map(|it| it.time)
    }
}
