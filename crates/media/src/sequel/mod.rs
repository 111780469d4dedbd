//! Goes on from another origin's ladder with our own, at the first picture that its log lacks. See journal 4752.
//!
//! No two encoders make the same bytes, so the two are lined up by [marks](InputMark) of their input. Our
//! pictures from there to our next keyframe depend on earlier ones of ours, and are encoded again.

mod mark;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, VecDeque};
use std::mem;
use std::ops::RangeInclusive;

use swarmcast_proto::{Instant, TimeDelta};

pub use self::mark::InputMark;
pub(crate) use self::mark::Marker;
use self::mark::Marks;
use crate::frame::{Frame, TICKS_PER_S, millis};
use crate::mp4::{self, Chunk, Codec, Framer, Init, Kind, Sample, TrackRun, Unit, boxes};
use crate::ts::RungFormat;
use crate::{InputReader, MediaTime, Part, TsHandling};

/// Our feed may be this far ahead of the log.
const KEPT: TimeDelta = TimeDelta::secs(6);
/// Two origins' times for one picture differ by less than this.
const SAME_TICKS: i64 = millis(2);

/// When the last frame of each track is due, by its id.
#[derive(Clone, Default)]
struct Reached {
    picture: Option<MediaTime>,
    sounds: BTreeMap<u32, MediaTime>,
}

impl Reached {
    fn note(&mut self, sample: &Sample) {
        let time = MediaTime::from_ticks(sample.dts);
        match sample.kind {
            Kind::Video => self.picture = Some(time),
            Kind::Audio => _ = self.sounds.insert(sample.track_id, time),
        }
    }

    /// Two encoders of sound begin their frames at different samples, so the nearer frame goes on.
    fn lacks(&self, sample: &Sample) -> bool {
        let (last, margin) = match sample.kind {
            Kind::Video => (self.picture, SAME_TICKS),
            Kind::Audio => (self.sounds.get(&sample.track_id).copied(), millis(10)),
        };
        last.is_none_or(|it| MediaTime::from_ticks(sample.dts).ticks_after(it) > margin)
    }
}

/// The samples of every track, of which a [`Chunk`] lists only two.
fn all_samples(chunk: &Chunk, init: &Init) -> Vec<Sample> {
    let tracks = init.track(Kind::Video).into_iter().chain(&init.audio);
    chunk.samples_of(&Vec::from_iter(tracks.cloned()))
}

/// Follows one rung of the log.
#[derive(Default)]
pub struct LoggedRung {
    framer: Framer,
    marks: Marks,
    /// In its whole chunks, since no player shows any of one that breaks off.
    reached: Reached,
}

impl LoggedRung {
    /// Takes the bytes of the next generation. Unless it `follows` the last, nothing is known until a keyframe.
    pub fn push(&mut self, bytes: &[u8], keyframe: bool, follows: bool) {
        if !follows {
            *self = Self::default();
        }
        if keyframe {
            self.framer.skip();
            if !self.marks.push(bytes) {
                self.reached = Reached::default();
            }
        }
        self.framer.push(bytes);
        while let Some(unit) = self.framer.next_unit() {
            if let (Unit::Chunk(chunk), Some(init)) = (unit, &self.framer.init) {
                all_samples(&chunk, init).iter().for_each(|it| self.reached.note(it));
            }
        }
    }
}

/// One part of our own rung, taken apart.
struct Kept {
    part: Part,
    init: Init,
    chunk: Chunk,
    samples: Vec<Sample>,
}

impl Kept {
    fn pictures(&self) -> impl Iterator<Item = &Sample> {
        self.samples.iter().filter(|it| it.kind == Kind::Video)
    }

    fn frame(&self, sample: &Sample) -> Frame {
        let data = self.chunk.bytes[sample.data.clone()].into();
        let Sample { dts, keyframe, .. } = *sample;
        Frame { came: self.part.came, dts, composition_offset: 0, keyframe, data }
    }
}

/// The latest parts of one rung of our own, from a keyframe on.
#[derive(Default)]
pub struct OwnRung {
    framer: Framer,
    marks: Marks,
    kept: VecDeque<Kept>,
}

impl OwnRung {
    /// Takes each part. Returns whether it is on the same clock as the last.
    pub fn push(&mut self, part: &Part) -> bool {
        let goes_on = !part.keyframe || self.marks.push(&part.bytes);
        if !goes_on {
            self.kept.clear();
        }
        self.framer.push(&part.bytes);
        while let Some(unit) = self.framer.next_unit() {
            if let (Unit::Chunk(chunk), Some(init)) = (unit, &self.framer.init) {
                let (samples, init) = (all_samples(&chunk, init), init.clone());
                self.kept.push_back(Kept { part: part.clone(), init, chunk, samples });
            }
        }
        let is_old = |it: &Kept| it.part.keyframe && part.came - it.part.came > KEPT;
        self.kept.drain(..self.kept.iter().rposition(is_old).unwrap_or(0));
        goes_on
    }

    /// A way to go on from the `log`, if that is a ladder of the same input, and we have had its last picture.
    pub fn sequel_to(&self, log: &LoggedRung) -> Option<Sequel> {
        let ahead = self.marks.ahead_of(&log.marks)?;
        let last = log.reached.picture?.plus(ahead);
        let (first, newest) = (&self.kept.front()?.part, &self.kept.back()?.part);
        let length = newest.duration.as_micros() as i64 * 9 / 100;
        let has_it = first.keyframe
            && last.ticks_after(first.time) >= -SAME_TICKS
            && newest.time.plus(length).ticks_after(last) > 0;
        let sounds = log.reached.sounds.iter().map(|(&id, it)| (id, it.plus(ahead))).collect();
        let is_alike =
            |it: &Kept| log.framer.init.as_ref().is_some_and(|init| init.bytes == it.init.bytes);
        has_it.then(|| Sequel {
            reached: Reached { picture: Some(last), sounds },
            needs_keyframe: ahead != 0 || !log.framer.is_empty() || !self.kept.iter().all(is_alike),
            is_in_step: false,
            pictures: VecDeque::new(),
        })
    }
}

/// What ffmpeg is to encode again.
pub struct Recoding {
    /// Fragmented MP4, from a keyframe on.
    pub stream: Vec<u8>,
    /// When the pictures that are wanted are shown.
    pub ticks: RangeInclusive<i64>,
    /// What they must be like.
    pub format: RungFormat,
    /// Our own keyframe follows them, so there will be no more.
    pub is_last: bool,
}

/// Turns one [`OwnRung`] into what follows the log.
pub struct Sequel {
    /// On our clock. It moves on with what is given out.
    reached: Reached,
    /// Players must begin afresh, as they do at a part that is a keyframe. Otherwise none is marked as one
    /// before our own next, since viewers change rung there, and each rung's log ends at another picture.
    needs_keyframe: bool,
    /// Our own keyframe has been given out, so our own pictures can follow.
    is_in_step: bool,
    /// Those that have been encoded again, and are yet to be given out.
    pictures: VecDeque<Frame>,
}

impl Sequel {
    /// The pictures that must be encoded again before it can go on, if there are any so far.
    pub fn recoding(&self, own: &OwnRung) -> Option<Recoding> {
        let is_due = |it: &Kept| it.pictures().any(|it| self.reached.lacks(it));
        let first = own.kept.iter().position(is_due).filter(|_| !self.is_in_step)?;
        let is_own_start =
            |it: &Kept| it.part.keyframe && it.pictures().all(|it| self.reached.lacks(it));
        let end = own.kept.range(first..).position(is_own_start).map(|it| first + it);
        let start = own.kept.range(..=first).rposition(|it| it.part.keyframe)?;
        let group = own.kept.range(start..end.unwrap_or(own.kept.len()));
        let mut wanted = group.clone().flat_map(Kept::pictures).filter(|it| self.reached.lacks(it));
        let from = wanted.next()?.dts;
        let Codec::H264(config) = &own.kept[start].init.track(Kind::Video)?.codec else {
            return None;
        };
        Some(Recoding {
            ticks: from - SAME_TICKS..=wanted.last().map_or(from, |it| it.dts) + SAME_TICKS,
            stream: group.flat_map(|it| &it.part.bytes).copied().collect(),
            format: RungFormat::of(&config.annex_b(&[], true))?,
            is_last: end.is_some(),
        })
    }

    /// Takes the MPEG-TS that was `made` for the `ticks` of a [`Recoding`]. Returns whether that is of use.
    pub fn accept(&mut self, own: &OwnRung, ticks: &RangeInclusive<i64>, made: &[u8]) -> bool {
        let is_wanted = |it: &&Sample| ticks.contains(&it.dts);
        let wanted = own.kept.iter().flat_map(Kept::pictures).filter(is_wanted).count();
        let model = own.kept.iter().find(|it| it.pictures().any(|it| is_wanted(&it)));
        let pictures = model.and_then(|it| pictures_in(made, &it.init));
        self.pictures = pictures.filter(|it| it.len() == wanted).unwrap_or_default();
        !self.pictures.is_empty()
    }

    /// Gives up the pictures before our next keyframe.
    pub fn skip_to_keyframe(&mut self, own: &OwnRung) {
        let is_start =
            |it: &&Kept| it.part.keyframe && it.pictures().all(|it| self.reached.lacks(it));
        let skipped = own.kept.iter().take_while(|it| !is_start(it)).count();
        for sample in own.kept.range(..skipped).flat_map(|it| &it.samples) {
            if self.reached.lacks(sample) {
                self.reached.note(sample);
            }
        }
        self.needs_keyframe = true;
    }

    /// Whether our own parts can go on as they are.
    pub fn is_over(&self, own: &OwnRung) -> bool {
        let has_given = |it: &Kept| {
            let last = it.samples.iter().rfind(|it| it.kind == Kind::Audio);
            last.is_none_or(|last| {
                self.reached.sounds.get(&last.track_id).is_some_and(|it| it.ticks() == last.dts)
            })
        };
        self.is_in_step && own.kept.back().is_none_or(has_given)
    }

    /// The parts that can go on now, each with only what has not gone before.
    pub fn take_parts(&mut self, own: &OwnRung) -> Vec<Part> {
        let (mut parts, mut sounds, mut events) = (Vec::new(), Vec::new(), Vec::<u8>::new());
        for kept in &own.kept {
            let lacking = |kind| {
                Vec::from_iter(
                    kept.samples.iter().filter(|it| it.kind == kind && self.reached.lacks(it)),
                )
            };
            let (pictures, heard) = (lacking(Kind::Video), lacking(Kind::Audio));
            let is_own_start = pictures.first().is_some_and(|it| it.keyframe);
            self.is_in_step |= is_own_start;
            if !self.is_in_step && self.pictures.len() < pictures.len() {
                break;
            }
            if !pictures.is_empty() || heard.len() == kept.samples.len() {
                events.extend(&kept.chunk.event_boxes);
            }
            sounds.extend(heard.into_iter().map(|it| (it, kept.frame(it))));
            let is_ready = !pictures.is_empty()
                || (kept.pictures().next().is_none() && !sounds.is_empty() && !self.needs_keyframe);
            if !is_ready {
                continue;
            }
            let pictures = pictures.into_iter().map(|it| match self.is_in_step {
                true => (it, kept.frame(it)),
                false => (it, self.pictures.pop_front().expect("there are enough")),
            });
            let frames = Vec::from_iter(pictures.chain(sounds.drain(..)));
            frames.iter().for_each(|(sample, _)| self.reached.note(sample));
            let keyframe = mem::take(&mut self.needs_keyframe) || is_own_start;
            parts.push(write_part(own, kept, keyframe, &mem::take(&mut events), &frames));
        }
        parts
    }
}

/// The pictures in this MPEG-TS, if they have the parameter sets of `init`.
fn pictures_in(stream: &[u8], init: &Init) -> Option<VecDeque<Frame>> {
    let (mut reader, mut rung) = (InputReader::new(TsHandling::Repackage), OwnRung::default());
    let mut parts = reader.push(Instant::ZERO, stream).ok()?;
    parts.extend(reader.finish().ok()?);
    let mut pictures = VecDeque::new();
    let parameters = |init: &Init| match &init.track(Kind::Video)?.codec {
        Codec::H264(config) => Some(config.annex_b(&[], true)),
        _ => None,
    };
    for part in parts {
        rung.push(&part);
        let kept = rung.kept.pop_back().filter(|it| parameters(&it.init) == parameters(init))?;
        pictures.extend(kept.pictures().map(|it| kept.frame(it)));
    }
    Some(pictures)
}

/// A part in place of the `kept` one, with these `frames` at the times of their samples.
fn write_part(
    own: &OwnRung,
    kept: &Kept,
    keyframe: bool,
    events: &[u8],
    frames: &[(&Sample, Frame)],
) -> Part {
    let tracks = kept.init.track(Kind::Video).into_iter().chain(&kept.init.audio);
    let runs = tracks.filter_map(|track| {
        let units =
            |ticks: i64| (ticks * i64::from(track.timescale) + TICKS_PER_S / 2) / TICKS_PER_S;
        let of_track = || frames.iter().filter(|(sample, _)| sample.track_id == track.id);
        let ends =
            of_track().skip(1).map(|(next, _)| next.dts).chain([of_track().next_back()?.0.end]);
        let timed = of_track()
            .zip(ends)
            .map(|((it, frame), end)| (frame, (units(end) - units(it.dts)) as u32));
        Some(TrackRun {
            audio_track: (track.kind == Kind::Audio).then(|| (track.id - mp4::audio_id(0)) as u8),
            start: units(of_track().next()?.0.dts) as u64,
            frames: timed.collect(),
        })
    });
    let mut bytes = if keyframe { kept.init.bytes.clone() } else { Vec::new() };
    bytes.extend(events);
    let number = boxes::find(&kept.chunk.bytes, &[b"moof", b"mfhd"]).and_then(<[u8]>::last_chunk);
    mp4::write_chunk(
        number.map_or(0, |&it| u32::from_be_bytes(it)),
        &Vec::from_iter(runs),
        &mut bytes,
    );
    let (first, _) = frames[0];
    let skipped = mp4::duration(first.dts - kept.part.time.ticks()).min(kept.part.duration);
    let mut part = Part {
        bytes,
        keyframe,
        time: MediaTime::from_ticks(first.dts),
        frames: frames.iter().filter(|(it, _)| it.kind == Kind::Video).count() as u32,
        start: kept.part.start + skipped,
        duration: kept.part.duration - skipped,
        ..kept.part
    };
    own.marks.latest().filter(|_| keyframe).into_iter().for_each(|it| it.add_to(&mut part));
    part
}
