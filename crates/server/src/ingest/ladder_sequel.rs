//! Lets a standby's ladder go on from the other origin's log, at the first picture that this lacks.
//! See journal 4752.

use std::ops::RangeInclusive;
use std::thread::{self, JoinHandle};

use swarmcast_media::Part;
use swarmcast_media::sequel::{LoggedRung, OwnRung, Recoding, Sequel};
use swarmcast_proto::{Generation, GenerationNumber, Instant, Manifest, TimeDelta};

use super::ffmpeg::Ffmpeg;
use super::ladder::{self, Selection};
use super::operator::Operator;
use super::{IngestError, Rung};

/// Until our own keyframe comes, pictures are encoded again this often. Each time begins with a keyframe.
const BATCH_TIME: TimeDelta = TimeDelta::millis(300);
const READ_PIPE: &str = "-copyts -i pipe:0 -mpegts_copyts 1 -avoid_negative_ts disabled";

/// Stands between a ladder and its origin, if that has a partner.
pub struct LadderSequel {
    tracks: Vec<Track>,
    operator: Operator,
}

/// One rung, in the log and as we make it.
struct Track {
    rung: Rung,
    logged: LoggedRung,
    tail: Option<Manifest>,
    own: OwnRung,
    /// From a takeover until our own parts can go on as they are.
    sequel: Option<Sequel>,
    batch: Option<Batch>,
    last_batch: Instant,
}

/// An ffmpeg at work on the pictures in these ticks.
struct Batch {
    ticks: RangeInclusive<i64>,
    made: JoinHandle<Result<Vec<u8>, IngestError>>,
}

impl LadderSequel {
    pub(super) fn new(ladder: &[Rung], operator: Operator) -> Self {
        let track = |&rung| {
            let (logged, tail, own, sequel, batch) = Default::default();
            Track { rung, logged, tail, own, sequel, batch, last_batch: Instant::LONG_AGO }
        };
        Self { tracks: ladder.iter().map(track).collect(), operator }
    }

    /// Takes each generation that goes into the log, whoever signed it.
    pub fn note_logged(&mut self, generation: &Generation) {
        let manifest = generation.manifest();
        if let Some(track) = self.tracks.get_mut(usize::from(manifest.id.epoch.rendition)) {
            let follows =
                track.tail.replace(manifest.clone()).is_some_and(|it| manifest.follows(&it));
            track.logged.push(generation.bytes(), manifest.keyframe, follows);
        }
    }

    /// The last generation of each rung, if we could go on from all of those. Otherwise none.
    pub fn ends(&self) -> Vec<GenerationNumber> {
        let end =
            |it: &Track| it.own.sequel_to(&it.logged).and(it.tail.as_ref()).map(Manifest::number);
        self.tracks.iter().map(end).collect::<Option<_>>().unwrap_or_default()
    }

    /// The origin has begun a term after those, and has dropped the input that it held.
    pub fn begin(&mut self) {
        for track in &mut self.tracks {
            (track.sequel, track.batch) = (track.own.sequel_to(&track.logged), None);
        }
    }

    /// Takes each part of our own. Returns whether it can go to the origin as it is.
    pub fn passes(&mut self, part: &Part) -> bool {
        let track = &mut self.tracks[usize::from(part.rendition)];
        // Another encoder has come, and begins with a keyframe.
        if !track.own.push(part) {
            (track.sequel, track.batch) = (None, None);
        }
        track.sequel.is_none()
    }

    /// What is ready in place of the parts that did not pass. If the input `has_ended`, it waits for all.
    pub fn poll(&mut self, now: Instant, has_ended: bool) -> Vec<Part> {
        let mut parts = Vec::new();
        for track in &mut self.tracks {
            parts.extend(track.poll(now, has_ended, &self.operator));
            while has_ended && track.batch.is_some() {
                parts.extend(track.poll(now, has_ended, &self.operator));
            }
        }
        parts
    }
}

impl Track {
    fn poll(&mut self, now: Instant, has_ended: bool, operator: &Operator) -> Vec<Part> {
        let Some(sequel) = &mut self.sequel else { return Vec::new() };
        if let Some(Batch { ticks, made }) =
            self.batch.take_if(|it| has_ended || it.made.is_finished())
        {
            let made = made.join().expect("it does not panic");
            if !made.is_ok_and(|it| sequel.accept(&self.own, &ticks, &it)) {
                operator.notify("ffmpeg could not encode the pictures that the takeover needed, so viewers skip them.".into());
                sequel.skip_to_keyframe(&self.own);
            }
        }
        if self.batch.is_some() {
            return Vec::new();
        }
        let parts = sequel.take_parts(&self.own);
        let is_due = |it: &Recoding| it.is_last || has_ended || now - self.last_batch >= BATCH_TIME;
        if let Some(recoding) = sequel.recoding(&self.own).filter(is_due) {
            let (ticks, rung, operator) = (recoding.ticks.clone(), self.rung, operator.clone());
            let made = thread::spawn(move || encode(recoding, rung, &operator));
            (self.batch, self.last_batch) = (Some(Batch { ticks, made }), now);
        }
        self.sequel.take_if(|it| it.is_over(&self.own));
        parts
    }
}

fn encode(recoding: Recoding, rung: Rung, operator: &Operator) -> Result<Vec<u8>, IngestError> {
    let Recoding { stream, ticks, format, .. } = recoding;
    let encoding = ladder::options_for_some(&[rung], Selection { ticks, formats: Some(&[format]) });
    Ffmpeg::convert(&format!("{READ_PIPE} {encoding}"), stream, operator)
}
