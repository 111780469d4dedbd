//! Says what is wrong with an export, and where it jumps in time.

use std::collections::BTreeMap;
use std::ops::Range;
use std::path::PathBuf;
use std::time::{Duration, UNIX_EPOCH};

use swarmcast_proto::{Instant, TimeDelta};

use super::census::{Census, Maker, PICTURES, SOUND};
use super::comparison::{Comparison, Lack, Written};
use super::jumps::{Jump, name};

/// Two muxers may put a few frames of sound on different sides of a joint. This many of those that are listed
/// last about a third of a second.
const LEAST_SOUND_FRAMES: usize = 4;
/// An export may leave out or change the last few pictures before a break.
const CUT_PICTURES: usize = 3;

/// Which of the folders' pictures an export should have.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Owed {
    All,
    /// Those between its first and its last.
    Between,
    /// It has named some that it leaves out.
    Unknown,
}

/// What is known of an export besides its frames.
pub struct Circumstances<'a> {
    pub owed: Owed,
    /// The folders have changed since it began, so it and the check have not read just the same.
    pub is_live: bool,
    /// The folders have pictures that the check has not listed.
    pub has_unlisted: bool,
    /// None for a pipe.
    pub files: &'a [PathBuf],
}

/// In sentences.
#[derive(Default)]
pub struct Verdict {
    /// The jumps in time that the export has not named itself.
    pub jumps: Vec<String>,
    pub faults: Vec<String>,
}

impl Verdict {
    pub fn of(mut sources: Census, mut export: Census, known: &Circumstances) -> Self {
        let mut verdict = Self::default();
        for kind in [PICTURES, SOUND] {
            sources.thin(kind, export.strides[kind]);
            export.thin(kind, sources.strides[kind]);
            let comparison = Comparison::new(&sources, &export, kind);
            if !known.has_unlisted {
                verdict.judge_order(&comparison, kind, known);
            }
            if kind == PICTURES {
                verdict.judge_timestamps(&comparison, &export, known);
                verdict.judge_lacks(&comparison, sources.strides[kind], known);
                // The export names the jumps among segments of HLS itself.
                if !known.has_unlisted {
                    verdict.name_jumps(&comparison, &sources, known);
                }
            }
        }
        verdict
    }

    fn judge_order(&mut self, comparison: &Comparison, kind: usize, known: &Circumstances) {
        let (what, least) =
            if kind == SOUND { ("the sound", LEAST_SOUND_FRAMES) } else { ("the picture", 1) };
        let span = if known.is_live { comparison.known_span() } else { 0..usize::MAX };
        let is_fault = |run: &Range<usize>| run.len() >= least && span.contains(&run.start);
        for (runs, verb) in
            [(comparison.repeats(), "repeats"), (comparison.steps_back(), "goes back to")]
        {
            for run in runs.into_iter().filter(is_fault) {
                let [first, last] = [run.start, run.end - 1].map(|it| comparison.written[it]);
                let seconds = (last.frame.at() - first.frame.at()).as_secs_f64().max(0.1);
                let place = known.place(first);
                self.faults.push(format!("At {place}, {what} {verb} {seconds:.1} s from earlier."));
            }
        }
    }

    /// MPEG-TS may stay as it came, with its own jumps.
    fn judge_timestamps(
        &mut self,
        comparison: &Comparison,
        export: &Census,
        known: &Circumstances,
    ) {
        let mut place = 0;
        for stretch in export.stretches.iter().filter(|it| !it.frames[PICTURES].is_empty()) {
            let jump = stretch.joint.and_then(|it| it.jump).filter(|&it| it < TimeDelta::ZERO);
            if let Some(jump) =
                jump.filter(|_| stretch.source.maker == Maker::Export { is_mp4: true })
            {
                let (place, seconds) =
                    (known.place(comparison.written[place]), -jump.as_secs_f64());
                self.faults.push(format!("At {place}, the timestamps go back by {seconds:.1} s."));
            }
            place += stretch.frames[PICTURES].len();
        }
    }

    fn judge_lacks(&mut self, comparison: &Comparison, stride: u64, known: &Circumstances) {
        let is_owed = |Lack { between, maker, is_placed, .. }: &Lack| {
            let is_between =
                *is_placed && matches!(between, [Some(one), Some(next)] if one.file == next.file);
            match known.owed {
                Owed::Unknown => false,
                // A copy may have come, or the log grown, since the export read it.
                _ if known.is_live => {
                    is_between && matches!(maker, Maker::Input { is_copy: false, .. })
                }
                Owed::Between => is_between,
                Owed::All => true,
            }
        };
        let lacks = if known.owed == Owed::Unknown { Vec::new() } else { comparison.lacks() };
        for Lack { count, date, maker, between, .. } in lacks.into_iter().filter(is_owed) {
            let (count, about) = (count as u64 * stride, if stride > 1 { "about " } else { "" });
            let place =
                between[0].or(between[1]).map(|it| format!(" They belong at {}.", known.place(it)));
            let (source, date, place) =
                (name(maker), describe_date(date), place.unwrap_or_default());
            self.faults.push(format!(
                "No file has {about}{count} pictures that {source} has from {date}.{place}"
            ));
        }
    }

    fn name_jumps(&mut self, comparison: &Comparison, sources: &Census, known: &Circumstances) {
        let mut jumps = BTreeMap::new();
        for stretch in &sources.stretches {
            let Some((joint, jump)) = stretch.joint.zip(Jump::before(stretch)) else { continue };
            let before = sources.stretches[joint.after].frames[PICTURES].iter().rev();
            let [last, next] = [
                before.take(CUT_PICTURES).collect::<Vec<_>>(),
                stretch.frames[PICTURES].iter().take(CUT_PICTURES).collect(),
            ]
            .map(|it| it.into_iter().find(|it| !comparison.places_of(it.name).is_empty()));
            let place = last.zip(next).and_then(|(last, next)| {
                comparison.place_after(last.name, next.name, CUT_PICTURES)
            });
            let is_new = |&place: &usize| {
                !comparison.written[place - 1..=place].iter().any(|it| it.frame.is_excused)
                    && jumps
                        .range(place.saturating_sub(CUT_PICTURES)..=place + CUT_PICTURES)
                        .next()
                        .is_none()
            };
            if let Some(place) = place.filter(is_new) {
                jumps.insert(place, jump.describe(&known.place(comparison.written[place - 1])));
            }
        }
        self.jumps.extend(jumps.into_values());
    }
}

impl Circumstances<'_> {
    fn place(&self, Written { frame, file }: Written) -> String {
        let seconds = frame.at().as_secs_f64();
        match self.files.get(file as usize).filter(|_| file > 0) {
            Some(path) => format!("{seconds:.0} s of {}", path.display()),
            None => format!("{seconds:.0} s"),
        }
    }
}

pub fn describe_date(date: Instant) -> String {
    // The year 9000, beyond which no date can be printed.
    let seconds = ((date - Instant::ZERO).as_millis() / 1_000).clamp(0, 221_845_392_000);
    humantime::format_rfc3339_seconds(UNIX_EPOCH + Duration::from_secs(seconds as u64)).to_string()
}
