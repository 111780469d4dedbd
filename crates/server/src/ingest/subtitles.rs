//! WebVTT subtitles from a file or a named pipe, which travel as events among the video's chunks.
//!
//! A pipe's cue goes with the video that arrived at the same moment. A file's go by the video's own clock.

use std::collections::VecDeque;
use std::fs;
use std::io::{self, BufReader};
use std::path::Path;
use std::sync::Arc;
use std::thread;

use parking_lot::Mutex;
use swarmcast_media::{MediaTime, Part, SubtitlePlace, TimedEvent};
use swarmcast_proto::{Instant, MAX_RENDITIONS, TimeDelta};

use super::named_pipe::NamedPipe;
use super::operator::Operator;
use super::webvtt;
use crate::clock;

/// Live cues that may await video.
const MAX_LIVE_CUES: usize = 256;
/// A cue is kept this long after its end, for a rendition that lags the others.
const KEPT: TimeDelta = TimeDelta::secs(8);
/// Two origins' dates for one picture differ by less than this, once their lag is allowed for.
const SAME_DATE: TimeDelta = TimeDelta::secs(1);
/// The log's keyframe is looked for among so many of our own.
const KEPT_PLACES: usize = 8;

/// Clones share the tracks.
#[derive(Clone, Default)]
pub struct Subtitles(Arc<Mutex<State>>);

#[derive(Default)]
struct State {
    tracks: Vec<Track>,
    /// When the first video came, from which the times in a file count.
    began: Option<Instant>,
    /// There is another origin, so keyframes say how far the files have got.
    has_partner: bool,
    /// What the latest of ours have said, each with its date.
    places: VecDeque<(Instant, SubtitlePlace)>,
    delays: Delays,
    /// They have moved `began`, which has yet to be saved.
    is_moved: bool,
}

/// How much later than the first encoder others show the same picture.
#[derive(Default)]
struct Delays {
    on_air: TimeDelta,
    /// That is a guess, so what is measured against it is one too.
    is_guessed: bool,
    /// The last that was known of a main encoder, and of a backup.
    by_role: [Option<TimeDelta>; 2],
}

impl Delays {
    fn of_first(is_backup: bool) -> Self {
        let mut delays = Self::default();
        delays.by_role[usize::from(is_backup)] = Some(TimeDelta::ZERO);
        delays
    }

    /// Returns how much later the next one is.
    fn change(&mut self, is_backup: bool, measured: Option<TimeDelta>) -> TimeDelta {
        let of_role = &mut self.by_role[usize::from(is_backup)];
        let measured = measured.map(|it| self.on_air + it);
        *of_role = measured.filter(|_| !self.is_guessed).or(*of_role);
        self.is_guessed = of_role.is_none();
        let next = of_role.or(measured).unwrap_or(self.on_air);
        next - std::mem::replace(&mut self.on_air, next)
    }
}

struct Track {
    language: String,
    /// Its times count from [`Instant::ZERO`], and not from the first video.
    is_live: bool,
    /// In the order of their starts.
    cues: VecDeque<Cue>,
    /// All of a file's, as they were read.
    whole: Vec<Cue>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
struct Cue {
    id: u32,
    start: TimeDelta,
    end: TimeDelta,
    text: String,
    /// For each rendition that has been sent it, how far the cue's clock was then ahead of the video's.
    leads: [Option<TimeDelta>; MAX_RENDITIONS],
}

impl Cue {
    fn new(id: u32, webvtt::Cue { start, end, text }: webvtt::Cue) -> Self {
        Self { id, start, end, text, leads: Default::default() }
    }
}

impl Subtitles {
    /// A file's cues have their own times. A pipe's begin when they are read, and keep their lengths.
    pub fn add(&self, language: &str, path: &Path, operator: &Operator) -> io::Result<()> {
        let is_live = !fs::metadata(path)?.is_file();
        let mut cues = Vec::new();
        if !is_live {
            let read = webvtt::read_file(&fs::read(path)?).map_err(io::Error::other)?;
            cues.extend((1..).zip(read).map(|(id, cue)| Cue::new(id, cue)));
            cues.sort_by_key(|cue| cue.start);
        }
        let tracks = &mut self.0.lock().tracks;
        if is_live {
            let (subtitles, index, pipe) = (self.clone(), tracks.len(), NamedPipe::at(path));
            let operator = operator.clone();
            thread::spawn(move || subtitles.follow(index, pipe, &operator));
        }
        tracks.push(Track {
            language: language.into(),
            is_live,
            cues: cues.clone().into(),
            whole: cues,
        });
        Ok(())
    }

    /// For a new broadcast, whose files count from its own first picture.
    pub fn begin_again(&self) {
        let State { tracks, began, places, delays, .. } = &mut *self.0.lock();
        (*began, *places, *delays) = Default::default();
        tracks.iter_mut().filter(|it| !it.is_live).for_each(|it| it.cues = it.whole.clone().into());
    }

    /// The video's beginning was due at `start`.
    pub fn count_from(&self, start: Instant) {
        self.0.lock().began = Some(start);
    }

    /// Has keyframes tell another origin how far the files have got.
    pub fn tell_partner(&self) {
        self.0.lock().has_partner = true;
    }

    /// Counts as the other origin does, which may have had the first picture long before us. Takes one of its
    /// keyframes, with the `date` that we would have given that. Returns the new start, if it has moved far.
    pub fn follow_log(&self, keyframe: &[u8], date: Instant) -> Option<Instant> {
        let theirs = SubtitlePlace::read(keyframe)?;
        let State { began, places, .. } = &mut *self.0.lock();
        let Some(&(latest_date, latest)) = places.back() else {
            *began = Some(date - theirs.position);
            return None;
        };
        // With the same timestamps it is exact, so that both origins make the same bytes.
        let is_near = |own: Instant| own.max(date) - own.min(date) < SAME_DATE;
        let same = places.iter().find(|(own, it)| it.time == theirs.time && is_near(*own));
        let by_dates = theirs.position + (latest_date - date) - latest.position;
        let behind = match same {
            Some((_, own)) => theirs.position - own.position,
            None => Some(by_dates).filter(|&it| it > SAME_DATE)?,
        };
        places.iter_mut().for_each(|(_, it)| it.position += behind);
        *began = began.map(|it| it - behind);
        began.filter(|_| behind > SAME_DATE)
    }

    pub fn has_live(&self) -> bool {
        self.0.lock().tracks.iter().any(|it| it.is_live)
    }

    pub fn is_empty(&self) -> bool {
        self.0.lock().tracks.is_empty()
    }

    /// Reads one writer after another, of whichever pipe is at the path.
    fn follow(&self, index: usize, mut pipe: NamedPipe, operator: &Operator) {
        let (mut count, path) = (0_u32, pipe.path().display().to_string());
        let warn = |text| operator.warn("bad_subtitles", text);
        loop {
            if let Err(error) = pipe.reopen() {
                warn(format!(
                    "No cues can be read from {path}: {error}; make it again with mkfifo."
                ));
                continue;
            }
            let leave_out = |error| warn(format!("A cue from {path} was left out: {error}."));
            let cues = webvtt::read(BufReader::new(&mut pipe));
            for cue in cues.filter_map(|it| it.map_err(leave_out).ok()) {
                let (start, cues) =
                    (clock::now() - Instant::ZERO, &mut self.0.lock().tracks[index].cues);
                count = count.wrapping_add(1);
                cues.drain(..cues.len().saturating_sub(MAX_LIVE_CUES - 1));
                let end = start + (cue.end - cue.start);
                cues.push_back(Cue::new(count, webvtt::Cue { start, end, ..cue }));
            }
        }
    }

    /// Another encoder goes on air, whose `delay` beyond the last one's may have been measured. If not, it
    /// is taken to be as late as the last of its role was.
    pub fn change_encoder(&self, is_backup: bool, delay: Option<TimeDelta>) {
        let State { began, delays, is_moved, .. } = &mut *self.0.lock();
        let Some(began) = began.as_mut().filter(|_| delays.by_role != [None; 2]) else {
            *delays = Delays::of_first(is_backup);
            return;
        };
        let later_by = delays.change(is_backup, delay);
        (*began, *is_moved) = (*began + later_by, *is_moved || later_by != TimeDelta::ZERO);
    }

    /// Where the files now count from, if [a change of encoder](Self::change_encoder) has moved that.
    pub fn take_moved_start(&self) -> Option<Instant> {
        let mut state = self.0.lock();
        state.began.filter(|_| std::mem::take(&mut state.is_moved))
    }

    /// Adds the cues that begin in `part`. At a keyframe it repeats those that are showing, for newcomers.
    /// `run_began` is the date from which the `start` of each part of the same encoder or ffmpeg counts.
    pub fn add_to(&self, part: &mut Part, run_began: Instant) {
        let State { tracks, began, has_partner, places, .. } = &mut *self.0.lock();
        let began = *began.get_or_insert(run_began);
        let position = run_began - began + TimeDelta::micros(part.start.as_micros() as i64);
        let length = TimeDelta::micros(part.duration.as_micros() as i64);
        let ticks = |span: TimeDelta| span.as_micros() * 9 / 100;
        if *has_partner
            && part.keyframe
            && part.rendition == 0
            && tracks.iter().any(|it| !it.is_live)
        {
            let place = SubtitlePlace { time: part.time, position };
            places.drain(..places.len().saturating_sub(KEPT_PLACES - 1));
            places.push_back((part.came, place));
            place.add_to(part);
        }
        for Track { language, is_live, cues, .. } in tracks {
            let now = if *is_live { part.came - Instant::ZERO } else { position };
            cues.retain(|cue| cue.end + KEPT > now);
            let part_start = part.time.ticks();
            let event = |id, start, end, text: &str| TimedEvent {
                scheme: TimedEvent::WEBVTT.into(),
                value: language.clone(),
                id,
                time: MediaTime::from_ticks(part_start + ticks(start - now)),
                duration: ticks(end - start).try_into().ok(),
                data: text.into(),
            };
            if part.keyframe {
                part.add_event(&event(0, now, now, ""));
            }
            for cue in cues.iter_mut().take_while(|cue| cue.start < now + length) {
                let lead = &mut cue.leads[usize::from(part.rendition)];
                // A cue keeps its place in the video, even if that comes all at once after a stall.
                let shift = lead.map_or(TimeDelta::ZERO, |it| now - position - it);
                if cue.end + shift > now && (part.keyframe || lead.is_none()) {
                    lead.get_or_insert(now - position);
                    part.add_event(&event(cue.id, cue.start + shift, cue.end + shift, &cue.text));
                }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    #[should_panic = "known issue"]
    fn two_origins_make_the_same_chunk_of_a_live_cue() {
        let [first, second] = [100, 103].map(|came_ms| {
            let (subtitles, cues) =
                (Subtitles::default(), webvtt::read(&b"00:00.000 --> 00:03.000\nGoal"[..]));
            let cues = cues.map(|it| Cue::new(1, it.unwrap())).collect();
            subtitles.0.lock().tracks.push(Track {
                language: "en".into(),
                is_live: true,
                cues,
                whole: Vec::new(),
            });
            let mut part = keyframe(Instant::ZERO + TimeDelta::millis(came_ms), 10);
            subtitles.add_to(&mut part, Instant::ZERO);
            part.bytes
        });
        assert!(first == second, "known issue: the cue is timed by the video's arrival");
    }

    #[test]
    fn an_origin_that_missed_the_first_picture_counts_a_files_cues_as_the_other_does() {
        let at = |second: u64| Instant::ZERO + TimeDelta::secs(second as i64);
        // Its timestamps go on from the other's, or begin again.
        for stamps_lost in [0, 10] {
            let [first, late] = [(); 2].map(|()| {
                let subtitles = Subtitles::default();
                let cues = webvtt::read(&b"00:14.000 --> 00:15.000\nGoal"[..]);
                let cues = cues.map(|it| Cue::new(1, it.unwrap())).collect();
                subtitles.0.lock().tracks.push(Track {
                    language: "en".into(),
                    is_live: false,
                    cues,
                    whole: Vec::new(),
                });
                subtitles.tell_partner();
                subtitles
            });
            for second in [10, 12, 14] {
                let (mut theirs, mut ours) =
                    (keyframe(at(second), second), keyframe(at(second), second - 10));
                ours.time = keyframe(at(second), second - stamps_lost).time;
                first.add_to(&mut theirs, at(0));
                late.add_to(&mut ours, at(10));
                assert_eq!(ours.bytes.windows(4).any(|it| it == b"Goal"), second == 14);
                assert_eq!(ours.bytes == theirs.bytes, second > 10 && stamps_lost == 0);
                assert_eq!(
                    late.follow_log(&theirs.bytes, at(second)),
                    (second == 10).then_some(at(0))
                );
            }
        }
    }

    fn keyframe(came: Instant, second: u64) -> Part {
        Part {
            rendition: 0,
            came,
            time: MediaTime::from_ticks(90_000 * second as i64),
            bytes: b"\0\0\0\x10moof\0\0\0\x08mfhd".into(),
            keyframe: true,
            frames: 1,
            start: std::time::Duration::from_secs(second),
            duration: std::time::Duration::from_millis(40),
        }
    }

    #[test]
    fn a_live_cue_is_not_repeated_through_a_backlog() {
        let (subtitles, came) = (Subtitles::default(), Instant::ZERO + TimeDelta::millis(100));
        let cues = webvtt::read(&b"00:00.000 --> 00:03.000\nGoal"[..]);
        let cues = cues.map(|it| Cue::new(1, it.unwrap())).collect();
        subtitles.0.lock().tracks.push(Track {
            language: "en".into(),
            is_live: true,
            cues,
            whole: Vec::new(),
        });
        let has_cue = |second| {
            let mut part = keyframe(came, second);
            subtitles.add_to(&mut part, Instant::ZERO);
            part.bytes.windows(4).any(|it| it == b"Goal")
        };
        assert_eq!([10, 12, 14, 16].map(has_cue), [true, true, false, false]);
    }

    #[test]
    fn a_files_cues_follow_each_encoders_delay_and_no_error_outlasts_the_main_ones_return() {
        let starts_s = |changes: &[(bool, Option<i64>)]| {
            let subtitles = Subtitles::default();
            subtitles.change_encoder(false, None);
            subtitles.count_from(Instant::ZERO);
            Vec::from_iter(changes.iter().map(|&(is_backup, delay_s)| {
                subtitles.change_encoder(is_backup, delay_s.map(TimeDelta::secs));
                (subtitles.0.lock().began.unwrap() - Instant::ZERO).as_millis() / 1_000
            }))
        };
        assert_eq!(starts_s(&[(true, Some(4)), (false, Some(-4)), (true, None)]), [4, 0, 4]);
        assert_eq!(starts_s(&[(true, Some(4)), (false, None)]), [4, 0]);
        assert_eq!(starts_s(&[(true, None), (false, Some(-4))]), [0, 0]);
        assert_eq!(starts_s(&[(false, Some(3)), (false, Some(0))]), [3, 3]);
    }

    #[test]
    fn cues_are_read_from_a_pipe_that_is_made_again() {
        let folder = tempfile::tempdir().unwrap();
        let (path, subtitles) = (folder.path().join("cues"), Subtitles::default());
        let began = std::time::Instant::now();
        for nth in 0..3 {
            let _ = fs::remove_file(&path);
            assert!(std::process::Command::new("mkfifo").arg(&path).status().unwrap().success());
            if nth == 0 {
                subtitles.add("en", &path, &Operator::default()).unwrap();
            }
            let path = path.clone();
            thread::spawn(move || fs::write(path, "00:00.000 --> 00:03.000\nGoal\n\n"));
            while subtitles.0.lock().tracks[0].cues.len() <= nth {
                assert!(began.elapsed().as_secs() < 60, "pipe {nth} is not read");
                thread::sleep(std::time::Duration::from_millis(10));
            }
            // The reader is then waiting for the next writer of the old pipe.
            thread::sleep(std::time::Duration::from_millis(200));
        }
    }
}
