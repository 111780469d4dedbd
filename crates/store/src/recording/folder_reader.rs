//! Reads the video of one source, oldest first: its saved input, with its runs of the log in their turns.

use std::collections::BTreeSet;
use std::time::Duration;

use crate::log::Finding;
use crate::log::input::{Content, InputFinding, Record, SentAs, Session};
use anyhow::Result;
use swarmcast_media::{Format, InputError, MediaTime, Part, Remuxer, TsHandling};
use swarmcast_proto::{Epoch, Generation, Instant, Manifest, TimeDelta};

use super::folder::{Folder, LoggedRun};
use super::lanes::{Lane, replay_off_air};
use super::run_end::RunEnd;
use super::runs::{Runs, Sessions, deletion, unsaved};
use super::slice::{Slice, Take};
use super::take_reader::TakeReader;

pub const FLAWED: &str = "Damaged or missing parts were left out; `swarmcast verify` lists them.";
pub const TRY_THE_LOG: &str =
    "The log may have video that the saved input lacks: export that with --rendition 0.";

/// Which video is wanted.
#[derive(Clone, Copy)]
pub enum Choice {
    /// That of this `--input`, to be written in this format.
    Input(u8, Format),
    /// This rendition, as it was sent.
    Rendition(u8),
}

/// What the reader of an export should know about a folder, in sentences.
pub struct Notes {
    pub losses: BTreeSet<String>,
    /// Where each run or session stops, unless there is just one, which is whole.
    pub breaks: Vec<String>,
    /// More is lost than the end of a picture.
    pub has_lost_video: bool,
    /// Some saved input could not be read at all.
    pub has_unusable_input: bool,
}

/// Shows `visit` each slice in turn, until it fails.
pub fn read(
    folder: &Folder,
    choice: Choice,
    visit: impl FnMut(Slice) -> Result<()>,
) -> Result<Notes> {
    let mut reader = FolderReader {
        folder,
        visit,
        losses: folder.losses.clone(),
        unread: &folder.log,
        log: LogPlace::default(),
        sessions: Sessions::default(),
        open: None,
        sent_as: None,
        has_unusable_input: false,
    };
    match (choice, &folder.lane) {
        (Choice::Input(input, format), _) if folder.has_input => {
            reader.read_input(input, format)?
        }
        (Choice::Input(input, format), Some(lane)) => {
            reader.read_lane(lane, input | Session::OFF_AIR, format)?
        }
        _ => {}
    }
    reader.read_log_below(u64::MAX)?;
    reader.end_run()?;
    let FolderReader {
        mut losses,
        log: LogPlace { runs, end, .. },
        sessions,
        has_unusable_input,
        ..
    } = reader;
    let has_lost_video = !losses.is_empty();
    losses.extend(end.notes.iter().map(|&it| it.into()));
    let mut breaks = Vec::from_iter(runs.describe().chain(sessions.describe()));
    if breaks.len() == 1 && sessions.have_no_break() && runs.have_no_break() {
        breaks.clear();
    }
    Ok(Notes { losses, breaks, has_lost_video, has_unusable_input })
}

/// Sentences for what a `finding` shows to be missing from the saved input.
pub fn losses_in(finding: &InputFinding) -> Vec<String> {
    match finding {
        InputFinding::Intact(_) | InputFinding::SentAs(_) => Vec::new(),
        InputFinding::Unsaved(time) => vec![unsaved(*time), TRY_THE_LOG.into()],
        InputFinding::Other(Finding::Flawed { .. }) => vec![FLAWED.into(), TRY_THE_LOG.into()],
        InputFinding::Other(finding) => Vec::from_iter(deletion(finding, "saved input")),
    }
}

struct FolderReader<'a, V> {
    folder: &'a Folder,
    visit: V,
    losses: BTreeSet<String>,
    unread: &'a [LoggedRun],
    log: LogPlace,
    sessions: Sessions,
    open: Option<OpenSession>,
    /// The run that the origin was broadcasting when it saved what is being read.
    sent_as: Option<Epoch>,
    has_unusable_input: bool,
}

#[derive(Default)]
struct LogPlace {
    runs: Runs,
    last: Option<Manifest>,
    end: RunEnd,
    /// It only measures.
    remuxer: Option<Remuxer>,
    elapsed: Duration,
    /// The Unix seconds from which the latest keyframe's time counts.
    clock_zero_s: u64,
}

struct OpenSession {
    id: u64,
    offset: u64,
    gaps: u32,
    /// `None` from a gap until the stream's headers come.
    reader: Option<TakeReader>,
    is_unusable: bool,
}

impl<V: FnMut(Slice) -> Result<()>> FolderReader<'_, V> {
    fn read_lane(&mut self, lane: &Lane, input: u8, format: Format) -> Result<()> {
        replay_off_air(&self.folder.path, input, |finding| match finding {
            InputFinding::Intact(record) if lane.contains(&record.session.id) => {
                self.read_record(&record, format)
            }
            InputFinding::Intact(_) => Ok(()),
            _ => Ok(_ = self.losses.insert(FLAWED.into())),
        })?;
        self.end_take()
    }

    fn read_input(&mut self, input: u8, format: Format) -> Result<()> {
        // Where the log stood when the origin last started.
        let (folder, mut start) = (self.folder, None);
        folder.replay(input, |finding| {
            self.losses.extend(losses_in(&finding));
            match finding {
                InputFinding::SentAs(SentAs { run, .. }) => self.sent_as = Some(run),
                InputFinding::Intact(record) if record.session.input == input => {
                    let own = record.session.log_segment;
                    if start.replace(own).is_some_and(|it| it != own) {
                        self.end_take()?;
                        self.sent_as = None;
                    }
                    self.read_log_below(own)?;
                    folder
                        .loans
                        .amended(&record)
                        .iter()
                        .try_for_each(|it| self.read_record(it, format))?;
                }
                _ => {}
            }
            Ok(())
        })?;
        self.end_take()
    }

    /// Reads the runs that began before this `segment` of the log.
    fn read_log_below(&mut self, segment: u64) -> Result<()> {
        while let [run, rest @ ..] = self.unread
            && run.segment < Some(segment)
        {
            self.unread = rest;
            self.end_take()?;
            for held in &run.generations {
                match held.read() {
                    Some(it) => {
                        self.log.push(run.name, &it).into_iter().try_for_each(&mut self.visit)?
                    }
                    None => self.losses.extend(deletion(&Finding::Overtaken, "log")),
                }
            }
        }
        Ok(())
    }

    fn end_run(&mut self) -> Result<()> {
        self.log.end.break_off().into_iter().try_for_each(&mut self.visit)
    }

    fn read_record(&mut self, record: &Record, format: Format) -> Result<()> {
        self.end_run()?;
        self.sessions.push(record);
        let session = record.session;
        if self.open.as_ref().is_none_or(|it| (it.id, it.offset) != (session.id, record.offset)) {
            self.end_take()?;
            let gaps =
                self.open.take().filter(|it| it.id == session.id).map_or(0, |it| it.gaps + 1);
            self.open = Some(OpenSession {
                id: session.id,
                offset: 0,
                gaps,
                reader: None,
                is_unusable: false,
            });
        }
        let open = self.open.as_mut().expect("it was just opened");
        open.offset = record.end();
        let Content::Bytes { headers, bytes } = &record.content else { return self.end_take() };
        let came = Instant::ZERO + TimeDelta::micros(record.time.as_micros() as i64);
        if let (None, Some(headers), false) = (&open.reader, headers, open.is_unusable) {
            let is_carried = session.handling == TsHandling::Carry;
            let take = Take::Saved { session: session.id, gaps: open.gaps, is_carried };
            let handling = if format == Format::Ts { TsHandling::Carry } else { session.handling };
            open.reader = Some(TakeReader::new(take, came, handling));
            return self.feed(Some((came, &[&headers[..], bytes].concat())));
        }
        self.feed(Some((came, bytes)))
    }

    fn end_take(&mut self) -> Result<()> {
        self.feed(None)?;
        self.open.iter_mut().for_each(|it| it.reader = None);
        Ok(())
    }

    fn feed(&mut self, read: Option<(Instant, &[u8])>) -> Result<()> {
        let Some(open) = &mut self.open else { return Ok(()) };
        match open.reader.as_mut().map_or(Ok(Vec::new()), |it| it.push(read)) {
            Ok(slices) => {
                let sent_as = self.sent_as;
                return slices.into_iter().try_for_each(|it| (self.visit)(Slice { sent_as, ..it }));
            }
            // It ended before its first keyframe.
            Err(error) if error.downcast_ref() == Some(&InputError::NoStart) => {}
            Err(error) => {
                let loss = format!("Some saved input was left out, which --raw writes: {error}.");
                self.losses.extend([loss, TRY_THE_LOG.into()]);
                (open.reader, open.is_unusable, self.has_unusable_input) = (None, true, true);
            }
        }
        Ok(())
    }
}

impl LogPlace {
    /// Takes the next generation of the `run`, and returns the slices that are ready.
    fn push(&mut self, run: Epoch, generation: &Generation) -> Vec<Slice> {
        let manifest = generation.manifest();
        self.runs.push(manifest);
        let follows = self.last.as_ref().is_some_and(|it| manifest.follows(it));
        // After a gap, and where retention has cut the beginning off, a player needs a keyframe.
        if !manifest.keyframe && !follows {
            return Vec::new();
        }
        self.last = Some(manifest.clone());
        if manifest.keyframe {
            self.clock_zero_s = manifest.clock_zero_s().unwrap_or(manifest.id.epoch.count);
        }
        let remuxer = self.remuxer.get_or_insert_with(|| Remuxer::new(Format::Mp4));
        let (start, duration) = (self.elapsed, remuxer.push(generation).duration);
        self.elapsed += duration;
        let part = Part {
            rendition: manifest.id.epoch.rendition,
            came: Instant::ZERO + TimeDelta::secs(self.clock_zero_s as i64) + manifest.time,
            time: MediaTime::from_ticks(0),
            bytes: generation.bytes().into(),
            keyframe: manifest.keyframe,
            frames: 0,
            start,
            duration,
        };
        let (sent_as, manifest) = (Some(manifest.term().run()), Some(manifest.clone()));
        self.end.push(Slice { sent_as, manifest, ..Slice::new(Take::Sent(run), part) }, follows)
    }
}
