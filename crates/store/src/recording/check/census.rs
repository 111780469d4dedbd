//! Lists the frames of some streams by name, in bounded memory.

use crate::log::input::Session;
use swarmcast_media::{MediaTime, NamedFrame};
use swarmcast_proto::{Instant, TimeDelta};

/// Places in what is kept for each kind of frame.
pub const PICTURES: usize = 0;
pub const SOUND: usize = 1;

/// Pictures that are this much further apart than the last two, and four times as far, have a jump between them.
const LEAST_JUMP: TimeDelta = TimeDelta::millis(250);
/// Less video than this may have come at once or in real time.
const LEAST_DATED: TimeDelta = TimeDelta::secs(2);
/// No export keeps a longer pause.
pub const LONGEST_PAUSE: TimeDelta = TimeDelta::secs(600);

/// Once it has `most` frames of a kind, it keeps half as many. Their names say which, so every census agrees.
pub struct Census {
    pub stretches: Vec<Stretch>,
    /// It has the frames whose names are multiples of these.
    pub strides: [u64; 2],
    counts: [usize; 2],
    most: [usize; 2],
}

/// Frames that followed one another, with no jump in their timestamps.
pub struct Stretch {
    pub source: Source,
    pub frames: [Vec<Frame>; 2],
    /// The date at which a frame's `at` would be zero, by the promptest of them.
    zero: Instant,
    /// When its first picture came and how far into the line that is, and the same of its last.
    ends: [(Instant, TimeDelta); 2],
    /// From the stretch before it, unless it is the first of its [`Source::line`].
    pub joint: Option<Joint>,
    /// From its first picture to its second.
    pub first_step: Option<TimeDelta>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Source {
    pub maker: Maker,
    /// Stretches with the same number are in their true order. In an export it is the number of the file.
    pub line: usize,
    /// In saved input.
    pub session: Option<u64>,
}

/// Whatever has a picture twice was really given it twice.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Maker {
    /// One server's saved input, or a copy of that.
    Input {
        folder: usize,
        is_copy: bool,
    },
    /// The terms that one server signed. The saved input `is_here` that this one was made from.
    Log {
        is_standbys: bool,
        is_here: bool,
    },
    Export {
        is_mp4: bool,
    },
}

#[derive(Clone, Copy)]
pub struct Joint {
    /// The place of the stretch before.
    pub after: usize,
    /// How much later than usual the timestamps go on, if they are of one clock.
    pub jump: Option<TimeDelta>,
    /// When the stretch before ended.
    pub since: Instant,
    /// Where this one begins.
    pub at: TimeDelta,
}

#[derive(Clone, Copy)]
pub struct Frame {
    pub name: u64,
    at_ms: u32,
    /// The lowest bits of its own timestamp.
    pub due: u16,
    /// In a source, no export need have it. In an export, a break near it has been named.
    pub is_excused: bool,
}

/// Where the next frames of one line go.
#[derive(Clone, Copy)]
pub struct Cursor {
    pub source: Source,
    stretch: Option<usize>,
    /// The last picture's timestamp, unless the next is of another clock.
    due: Option<MediaTime>,
    /// From the picture before to that one.
    step: Option<TimeDelta>,
    pub at: TimeDelta,
    is_broken: bool,
    /// Pictures were lost, and no keyframe has come since.
    awaits_keyframe: bool,
}

impl Frame {
    /// How far into its line it is, less any jump back or longer than a pause.
    pub fn at(self) -> TimeDelta {
        TimeDelta::millis(self.at_ms.into())
    }
}

impl Source {
    /// Whether they are two sessions of one feed, so that one may have some of the other again.
    pub fn is_kin(self, other: Self) -> bool {
        let [own, other] = [self, other].map(|it| it.session);
        own.is_some() && own != other && own.map(Session::feed_of) == other.map(Session::feed_of)
    }
}

impl Stretch {
    /// Video that came all at once shows nothing of when it was made.
    pub fn is_dated(&self) -> bool {
        let [(began, start), (ended, end)] = self.ends;
        end - start >= LEAST_DATED && ended - began >= (end - start).scaled(0.8)
    }
    pub fn date(&self, at: TimeDelta) -> Instant {
        self.zero + at
    }
}

impl Cursor {
    pub fn new(source: Source) -> Self {
        let (stretch, due, step, at) = (None, None, None, TimeDelta::ZERO);
        Self { source, stretch, due, step, at, is_broken: false, awaits_keyframe: false }
    }

    /// The next picture begins a stretch. Unless it `keeps_clock`, that has other timestamps.
    pub fn break_off(&mut self, keeps_clock: bool) {
        self.is_broken = true;
        self.due.take_if(|_| !keeps_clock);
    }
}

impl Census {
    pub fn new(most_pictures: usize) -> Self {
        // Sound has more frames than the picture, and only a stretch of them is judged.
        let (strides, most) = ([1, 4], [most_pictures, most_pictures / 2]);
        Self { stretches: Vec::new(), strides, counts: [0; 2], most }
    }

    pub fn push(
        &mut self,
        cursor: &mut Cursor,
        frame: NamedFrame,
        came: Instant,
        is_excused: bool,
    ) {
        if !frame.is_sound {
            self.advance(cursor, frame, came);
        }
        let kind = if frame.is_sound { SOUND } else { PICTURES };
        let Some(stretch) =
            cursor.stretch.filter(|_| frame.name.is_multiple_of(self.strides[kind]))
        else {
            return;
        };
        let is_export = matches!(cursor.source.maker, Maker::Export { .. });
        self.stretches[stretch].frames[kind].push(Frame {
            name: frame.name,
            due: frame.due.ticks() as u16,
            at_ms: cursor.at.as_millis().try_into().unwrap_or(u32::MAX),
            is_excused: is_excused || (cursor.awaits_keyframe && !is_export),
        });
        self.counts[kind] += 1;
        if self.counts[kind] > self.most[kind] {
            self.thin(kind, self.strides[kind].saturating_mul(2));
            // Frames that are all alike cannot be thinned.
            self.most[kind] = self.most[kind].max(self.counts[kind] * 3 / 2);
        }
    }

    /// No export need have the pictures of this last `span` of a stream.
    pub fn excuse_end(&mut self, cursor: &Cursor, span: TimeDelta) {
        let frames = cursor.stretch.map(|it| &mut self.stretches[it].frames[PICTURES]);
        let last = frames.into_iter().flatten().rev();
        let since_ms = (cursor.at - span).as_millis();
        last.take_while(|it| i64::from(it.at_ms) >= since_ms).for_each(|it| it.is_excused = true);
    }

    pub fn thin(&mut self, kind: usize, stride: u64) {
        self.strides[kind] = self.strides[kind].max(stride);
        for frames in self.stretches.iter_mut().map(|it| &mut it.frames[kind]) {
            frames.retain(|it| it.name % self.strides[kind] == 0);
        }
        self.counts[kind] = self.stretches.iter().map(|it| it.frames[kind].len()).sum();
    }

    fn advance(&mut self, cursor: &mut Cursor, picture: NamedFrame, came: Instant) {
        let step = cursor.due.replace(picture.due).map(|it| picture.due.ticks_after(it));
        let step = step.map(|ticks| TimeDelta::micros(ticks * 100 / 9));
        let usual = cursor.step.or(step).unwrap_or(TimeDelta::ZERO).max(TimeDelta::ZERO);
        let is_jump =
            |&it: &TimeDelta| it < TimeDelta::ZERO || it > (usual * 4).max(usual + LEAST_JUMP);
        let (jump, ended) = (step.filter(is_jump).map(|it| it - usual), cursor.at + usual);
        cursor.at +=
            step.filter(|it| (TimeDelta::ZERO..=LONGEST_PAUSE).contains(it)).unwrap_or(usual);
        let has_clock = step.is_some();
        // Two fields of a frame may share a timestamp.
        let step = step.filter(|&it| it > TimeDelta::ZERO);
        cursor.step = step.or(cursor.step);
        cursor.awaits_keyframe = (cursor.awaits_keyframe || jump.is_some() || cursor.is_broken)
            && (picture.is_predicted || !picture.is_keyframe);
        let zero = came - cursor.at;
        let last = cursor.stretch.map(|it| (it, &mut self.stretches[it]));
        match last {
            Some((_, last))
                if !cursor.is_broken && jump.is_none() && last.source == cursor.source =>
            {
                last.ends[1] = (came, cursor.at);
                (last.zero, last.first_step) = (last.zero.min(zero), last.first_step.or(step));
            }
            _ => {
                let is_resend = |it: &TimeDelta| {
                    *it < TimeDelta::ZERO
                        && last.as_ref().is_some_and(|(_, last)| last.source.is_kin(cursor.source))
                };
                let jump =
                    jump.filter(|it| !is_resend(it)).or(has_clock.then_some(TimeDelta::ZERO));
                let joint = last.map(|(after, last)| Joint {
                    after,
                    jump,
                    since: last.date(ended),
                    at: cursor.at,
                });
                let (source, frames, ends) =
                    (cursor.source, Default::default(), [(came, cursor.at); 2]);
                (cursor.stretch, cursor.is_broken) = (Some(self.stretches.len()), false);
                self.stretches.push(Stretch {
                    source,
                    frames,
                    zero,
                    ends,
                    joint,
                    first_step: None,
                });
            }
        }
    }
}
