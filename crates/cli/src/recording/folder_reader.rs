//! Reads the video in one data folder, oldest first. That is its saved input, and the log of any run
//! whose input is not here: one that played a file, or that release 0.4 recorded.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Range;
use std::path::Path;
use std::time::Duration;

use anyhow::Result;
use swarmcast_media::{Format, InputError, MediaTime, Part, Remuxer, TsHandling};
use swarmcast_proto::wire::manifest_fields::CLOCK_ZERO_S;
use swarmcast_proto::{Epoch, Generation, GenerationId, Instant, StreamKey, TimeDelta};
use swarmcast_server::log::input::{
    Content, Cover, InputFinding, Record, SentAs, Session, replay_input,
};
use swarmcast_server::log::{Finding, has_log, replay_segments, runs_by_segment};

use super::lanes::{Lane, replay_off_air};
use super::run_end::RunEnd;
use super::runs::{Runs, Sessions, deletion, unsaved};
use super::sequels::Folder;
use super::slice::{Slice, Take};
use super::take_reader::TakeReader;
use crate::link_file;

/// A crash leaves the note of how far the input is saved no further behind the log than this.
const USUAL_LAG: TimeDelta = TimeDelta::secs(3);

pub const FLAWED: &str = "Damaged or missing parts were left out; `swarmcast verify` lists them.";
pub const TRY_THE_LOG: &str =
    "The log may have video that the saved input lacks: export that with --rendition 0.";
const ONLY_IN_THE_LOG: &str =
    "Any --subtitles are in the log only: export that with --rendition 0.";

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
}

/// Shows `visit` each slice in turn, until it fails.
pub fn read(
    folder: &Folder,
    choice: Choice,
    visit: impl FnMut(Slice) -> Result<()>,
) -> Result<Notes> {
    let data = &folder.path;
    let mut reader = FolderReader {
        folder,
        data,
        stream: link_file::read(data)?.stream,
        visit,
        losses: BTreeSet::new(),
        covered: BTreeMap::new(),
        partly_covered: BTreeSet::new(),
        log: LogPlace::default(),
        sessions: Sessions::default(),
        open: None,
        sent_as: None,
    };
    match choice {
        Choice::Input(rendition, _) | Choice::Rendition(rendition) if folder.copied.is_some() => {
            reader.read_log(0..u64::MAX, rendition)?
        }
        Choice::Rendition(_) if !has_log(data) => {}
        Choice::Input(input, format) => match &folder.lane {
            Some(lane) => reader.read_lane(lane, input | Session::OFF_AIR, format)?,
            None => reader.read_all(input, format)?,
        },
        Choice::Rendition(rendition) => reader.read_log(0..u64::MAX, rendition)?,
    }
    reader.end_run()?;
    let FolderReader { mut losses, log: LogPlace { runs, end, .. }, sessions, .. } = reader;
    let has_lost_video = !losses.is_empty();
    losses.extend(end.notes.iter().map(|&it| it.into()));
    let mut breaks = Vec::from_iter(runs.describe().chain(sessions.describe()));
    if breaks.len() == 1 && sessions.have_no_break() && runs.have_no_break() {
        breaks.clear();
    }
    Ok(Notes { losses, breaks, has_lost_video })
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
    data: &'a Path,
    stream: StreamKey,
    visit: V,
    losses: BTreeSet<String>,
    /// The runs whose input is here, each with the signed time up to which that is certain.
    covered: BTreeMap<Epoch, TimeDelta>,
    /// Those of them whose log also has something that was not saved.
    partly_covered: BTreeSet<Epoch>,
    log: LogPlace,
    sessions: Sessions,
    open: Option<OpenSession>,
    /// The run that the origin was broadcasting when it saved what is being read.
    sent_as: Option<Epoch>,
}

#[derive(Default)]
struct LogPlace {
    runs: Runs,
    last: Option<GenerationId>,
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
        replay_off_air(self.data, input, |finding| match finding {
            InputFinding::Intact(record) if lane.contains(&record.session.id) => {
                self.read_record(&record, format)
            }
            InputFinding::Intact(_) => Ok(()),
            _ => Ok(_ = self.losses.insert(FLAWED.into())),
        })?;
        self.end_take()
    }

    fn read_all(&mut self, input: u8, format: Format) -> Result<()> {
        let segments = runs_by_segment(self.data, &self.stream);
        let runs = Vec::from_iter(segments.iter().filter_map(|&(_, run)| run));
        for Cover { run, until, is_partial, .. } in Cover::with_input_in(self.data, &runs) {
            self.partly_covered.extend(is_partial.then_some(run));
            let known = self.covered.entry(run).or_insert(until);
            *known = until.max(*known);
        }
        let mut uncovered = self.uncovered(&segments);
        let older = Cover::runs_before_input_in(self.data);
        let is_older = |it: &&(u64, Option<Epoch>)| it.1.is_some_and(|run| older.contains(&run));
        if let Some(&(last, _)) = segments.iter().rfind(is_older) {
            self.read_log_below(last + 1, &mut uncovered, input)?;
        }
        // Where the log stood at the last start that saved this input, and at the first since that saved only others.
        let (mut own_start, mut others_start) = (None, None);
        replay_input(self.data, |finding| {
            self.losses.extend(losses_in(&finding));
            if let InputFinding::SentAs(SentAs { run, .. }) = finding {
                self.sent_as = Some(run);
            }
            if let InputFinding::SentAs(SentAs { run, is_partial }) = finding
                && !self.covered.contains_key(&run)
            {
                self.partly_covered.extend(is_partial.then_some(run));
                self.covered.insert(run, TimeDelta::ZERO);
                let unread = uncovered.front().map_or(u64::MAX, |it| it.start);
                uncovered = self.uncovered_from(unread, &segments);
            }
            let InputFinding::Intact(record) = finding else { return Ok(()) };
            let start = record.session.log_segment;
            if record.session.input != input {
                if record.session.input == input | Session::OFF_AIR {
                    return Ok(());
                }
                others_start = others_start.or(Some(start).filter(|&it| Some(it) > own_start));
                return Ok(());
            }
            if own_start.replace(start).is_some_and(|it| it != start) {
                self.end_take()?;
                self.sent_as = None;
            }
            if let Some(from) = others_start.take() {
                self.uncover(from..start, &segments, &mut uncovered);
            }
            self.read_log_below(start, &mut uncovered, input)?;
            self.folder.amended(&record).iter().try_for_each(|it| self.read_record(it, format))
        })?;
        self.end_take()?;
        if let Some(from) = others_start {
            self.uncover(from..u64::MAX, &segments, &mut uncovered);
        }
        self.read_log_below(u64::MAX, &mut uncovered, input)?;
        self.losses.extend(self.partly_covered.first().map(|_| ONLY_IN_THE_LOG.into()));
        self.compare_ends(&segments)
    }

    /// Only other inputs were saved with these `numbers` of the log. Ours may have been a file, which is in the log.
    fn uncover(
        &mut self,
        numbers: Range<u64>,
        segments: &[(u64, Option<Epoch>)],
        stretches: &mut VecDeque<Range<u64>>,
    ) {
        let within = segments.iter().filter(|(number, _)| numbers.contains(number));
        for run in within.filter_map(|&(_, run)| run) {
            if self.partly_covered.remove(&run) {
                self.covered.remove(&run);
            }
        }
        let unread = stretches.front().map_or(numbers.start, |it| it.start.min(numbers.start));
        *stretches = self.uncovered_from(unread, segments);
    }

    fn uncovered_from(
        &self,
        unread: u64,
        segments: &[(u64, Option<Epoch>)],
    ) -> VecDeque<Range<u64>> {
        let all = self.uncovered(segments).into_iter().map(|it| it.start.max(unread)..it.end);
        all.filter(|it| !it.is_empty()).collect()
    }

    /// The stretches of the log whose input is not here. A segment that cannot be read goes with the one before.
    fn uncovered(&self, segments: &[(u64, Option<Epoch>)]) -> VecDeque<Range<u64>> {
        let (mut stretches, mut start) = (VecDeque::new(), Some(0));
        for &(number, run) in segments {
            match run.map(|run| self.covered.contains_key(&run)) {
                Some(true) => stretches.extend(start.take().map(|start| start..number)),
                Some(false) => _ = start.get_or_insert(number),
                None => {}
            }
        }
        // A copy of the saved input needs no log beside it.
        stretches.extend(start.filter(|_| !segments.is_empty()).map(|start| start..u64::MAX));
        stretches
    }

    /// Reads what `stretches` have before the segment `end`, and takes it from them.
    fn read_log_below(
        &mut self,
        end: u64,
        stretches: &mut VecDeque<Range<u64>>,
        rendition: u8,
    ) -> Result<()> {
        while let Some(stretch) = stretches.front_mut().filter(|it| it.start < end) {
            let due = stretch.start..stretch.end.min(end);
            stretch.start = due.end;
            if stretch.is_empty() {
                stretches.pop_front();
            }
            self.end_take()?;
            self.read_log(due, rendition)?;
        }
        Ok(())
    }

    fn read_log(&mut self, segments: Range<u64>, rendition: u8) -> Result<()> {
        let (folder, stream) = (self.folder, self.stream);
        let visit = |finding| {
            let (Finding::Intact(generation) | Finding::Misnumbered(generation)) = finding else {
                let is_flaw = matches!(finding, Finding::Flawed { .. });
                self.losses.extend(deletion(&finding, "log").or(is_flaw.then(|| FLAWED.into())));
                return Ok(());
            };
            if self.covered.contains_key(&generation.id().epoch.run()) {
                return Ok(());
            }
            let Some(slice) = self.log.slice(&generation, rendition) else { return Ok(()) };
            self.log.end.push(generation.id(), slice).into_iter().try_for_each(&mut self.visit)
        };
        match &folder.copied {
            Some(run) => run.replay(&folder.path, &stream, visit),
            None => replay_segments(&folder.path, &stream, segments, visit),
        }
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
                (open.reader, open.is_unusable) = (None, true);
            }
        }
        Ok(())
    }

    /// An origin that dies while its disk is holding the input up leaves more in its log.
    /// The end of the broadcast is no video, and may be signed long after that.
    fn compare_ends(&mut self, segments: &[(u64, Option<Epoch>)]) -> Result<()> {
        for (&run, &until) in &self.covered {
            let Some(&(last, _)) = segments.iter().rfind(|it| it.1 == Some(run)) else { continue };
            replay_segments(self.data, &self.stream, last..last + 1, |finding| -> Result<()> {
                if matches!(finding, Finding::Intact(it)
                    if it.id().epoch.run() == run && !it.manifest().last && it.manifest().time > until + USUAL_LAG)
                {
                    self.losses.insert(TRY_THE_LOG.into());
                }
                Ok(())
            })?;
        }
        Ok(())
    }
}

impl LogPlace {
    fn slice(&mut self, generation: &Generation, rendition: u8) -> Option<Slice> {
        self.runs.push(generation);
        let (id, manifest) = (generation.id(), generation.manifest());
        // After a gap, and where retention has cut the beginning off, a player needs a keyframe.
        let is_playable = manifest.keyframe || self.last.map(GenerationId::next) == Some(id);
        if id.epoch.rendition != rendition || !is_playable {
            return None;
        }
        self.last = Some(id);
        if manifest.keyframe {
            self.clock_zero_s = manifest.extensions.value(CLOCK_ZERO_S).unwrap_or(id.epoch.count);
        }
        let remuxer = self.remuxer.get_or_insert_with(|| Remuxer::new(Format::Mp4));
        let (start, duration) = (self.elapsed, remuxer.push(generation).duration);
        self.elapsed += duration;
        let part = Part {
            rendition,
            came: Instant::ZERO + TimeDelta::secs(self.clock_zero_s as i64) + manifest.time,
            time: MediaTime::from_ticks(0),
            bytes: generation.bytes().into(),
            keyframe: manifest.keyframe,
            frames: 0,
            start,
            duration,
        };
        Some(Slice {
            manifest: Some(manifest.clone()),
            ..Slice::new(Take::Sent(id.epoch.run()), part)
        })
    }
}
