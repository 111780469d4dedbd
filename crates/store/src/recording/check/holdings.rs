//! Reads what data folders hold, session by session and run by run. It joins nothing.

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};

use crate::log::input::{
    Content, Cover, InputFinding, Record, Session, replay_input, replay_reserves,
};
use crate::log::{Finding, Generations, Held, copies_in, generation_folders, runs_by_segment};
use anyhow::Result;
use swarmcast_media::objects::RecordingReader;
use swarmcast_media::{Container, FrameNamer};
use swarmcast_proto::{Epoch, Instant, StreamKey, TimeDelta};

use super::census::{Census, Cursor, Maker, Source};

/// Three sources of about three hours each, at 25 pictures a second.
const MOST_PICTURES: usize = 3 << 18;
/// A stream that breaks off may do so within its last picture or two.
const CUT_END: TimeDelta = TimeDelta::millis(100);
/// A power cut leaves the saved input behind the log by less than this, which is not read for so little.
const UNSAVED_END: TimeDelta = TimeDelta::secs(2);

pub struct Holdings {
    pub census: Census,
    /// Some of it is segments of HLS, whose pictures are not listed.
    pub has_segments: bool,
    lines: usize,
    /// The terms whose input is here.
    terms: BTreeSet<Epoch>,
    /// Some input is damaged or could not be saved; a session stops before its end.
    has_gap: bool,
    has_open_end: bool,
    /// `--retain` has deleted the oldest input.
    lacks_beginning: bool,
}

/// A session that is being read.
struct Open {
    cursor: Cursor,
    /// `None` from a gap until the stream's headers come.
    namer: Option<FrameNamer>,
    offset: u64,
    came: Instant,
    is_hls: bool,
}

impl Default for Holdings {
    fn default() -> Self {
        let (has_segments, lines, terms, has_gap, has_open_end, lacks_beginning) =
            Default::default();
        let census = Census::new(MOST_PICTURES);
        Self { census, has_segments, lines, terms, has_gap, has_open_end, lacks_beginning }
    }
}

impl Holdings {
    /// All that the folders `data` have of this `input`: their own, their copies, and the log.
    pub fn of_input(data: &[PathBuf], stream: &StreamKey, input: u8) -> Result<Self> {
        let mut all = Self::default();
        let copies = Vec::from_iter(data.iter().flat_map(|it| copies_in(it)));
        for (folder, path) in data.iter().chain(&copies).enumerate() {
            let runs =
                Vec::from_iter(runs_by_segment(path, stream).into_iter().filter_map(|it| it.1));
            all.terms.extend(Cover::with_input_in(path, &runs).iter().map(|it| it.run));
            all.read_input(path, input, Maker::Input { folder, is_copy: folder >= data.len() })?;
        }
        if input >= Session::OFF_AIR {
            return Ok(all);
        }
        // The rest of the log is the saved input again, and would take longer to read than the export takes.
        let is_lone = data.len() == 1 && copies.is_empty();
        let needs_all =
            all.has_gap || all.census.stretches.is_empty() || (all.has_open_end && !is_lone);
        let mut log = Generations::default();
        for path in data {
            let ([own, others @ ..], segments) =
                (generation_folders(path), runs_by_segment(path, stream));
            // A failing disk under the log must not cost the saved input its export.
            for (nth, &(number, run)) in segments.iter().enumerate() {
                let is_last = segments.get(nth + 1).is_none_or(|next| next.1 != run);
                let is_saved = run.is_some_and(|it| all.terms.contains(&it));
                if needs_all || !is_saved || (is_last && all.has_open_end) {
                    let _ = log.add(&own, stream, number..number + 1);
                }
            }
            others.iter().for_each(|it| _ = log.add(it, stream, 0..u64::MAX));
        }
        all.read_log(&log, input);
        Ok(all)
    }

    /// All that their logs have of this `rendition`.
    pub fn of_rendition(data: &[PathBuf], stream: &StreamKey, rendition: u8) -> Result<Self> {
        let (mut all, mut log) = (Self::default(), Generations::default());
        for folder in data.iter().flat_map(|it| generation_folders(it)) {
            log.add(&folder, stream, 0..u64::MAX)?;
        }
        all.read_log(&log, rendition);
        Ok(all)
    }

    pub fn read_input(&mut self, path: &Path, input: u8, maker: Maker) -> Result<()> {
        // Copies are stored as they were fetched, and reserves send at the same time.
        let is_in_order =
            input < Session::OFF_AIR && matches!(maker, Maker::Input { is_copy: false, .. });
        let mut sessions = BTreeMap::<u64, Open>::new();
        let (mut last, mut ended) = (None::<Open>, BTreeSet::new());
        let mut visit = |finding| -> Result<()> {
            self.note(&finding);
            let InputFinding::Intact(record) = finding else { return Ok(()) };
            if record.session.input != input {
                return Ok(());
            }
            let id = record.session.id;
            ended.insert((id, record.content == Content::End));
            if is_in_order && !sessions.contains_key(&id) && record.content != Content::End {
                last = sessions.pop_first().map(|(_, open)| open);
                last.iter_mut().for_each(|it| self.read(it, None));
            }
            let open = sessions.entry(id).or_insert_with(|| self.open(id, maker, last.take()));
            self.read_record(open, &record);
            Ok(())
        };
        replay_input(path, &mut visit)?;
        if input >= Session::OFF_AIR {
            replay_reserves(path, &mut visit)?;
        }
        self.has_open_end |= ended.iter().any(|&(id, _)| !ended.contains(&(id, true)));
        sessions.values_mut().for_each(|it| self.read(it, None));
        Ok(())
    }

    fn note(&mut self, finding: &InputFinding) {
        match finding {
            InputFinding::SentAs(sent) => _ = self.terms.insert(sent.run),
            InputFinding::Unsaved(_) | InputFinding::Other(Finding::Flawed { .. }) => {
                self.has_gap = true
            }
            InputFinding::Other(Finding::BeginningGone) => self.lacks_beginning = true,
            InputFinding::Intact(_) | InputFinding::Other(_) => {}
        }
    }

    /// The session with this `id`, which may follow the `last` in its line.
    fn open(&mut self, id: u64, maker: Maker, last: Option<Open>) -> Open {
        let mut cursor = last.as_ref().map_or_else(|| self.new_line(maker), |it| it.cursor);
        cursor.source.session = Some(id);
        cursor.break_off(last.is_some_and(|it| it.cursor.source.is_kin(cursor.source)));
        Open { cursor, namer: None, offset: 0, came: Instant::ZERO, is_hls: false }
    }

    fn new_line(&mut self, maker: Maker) -> Cursor {
        self.lines += 1;
        Cursor::new(Source { maker, line: self.lines, session: None })
    }

    fn read_record(&mut self, open: &mut Open, record: &Record) {
        if std::mem::replace(&mut open.offset, record.end()) != record.offset {
            self.read(open, None);
            open.cursor.break_off(true);
        }
        let Content::Bytes { headers, bytes } = &record.content else {
            return self.read(open, None);
        };
        open.came = Instant::ZERO + TimeDelta::micros(record.time.as_micros() as i64);
        if let (None, Some(headers)) = (&open.namer, headers) {
            let start = [&headers[..], bytes].concat();
            open.is_hls |= is_of_segments(&start);
            self.has_segments |= open.is_hls;
            open.namer = (!open.is_hls).then(FrameNamer::default);
            return self.read(open, Some(&start));
        }
        self.read(open, Some(bytes));
    }

    /// `None` breaks the stream off.
    fn read(&mut self, open: &mut Open, bytes: Option<&[u8]>) {
        let Some(namer) = &mut open.namer else { return };
        namer
            .push(bytes)
            .into_iter()
            .for_each(|it| self.census.push(&mut open.cursor, it, open.came, false));
        if bytes.is_none() {
            self.census.excuse_end(&open.cursor, CUT_END);
            open.namer = None;
        }
    }

    pub fn read_log(&mut self, log: &Generations, rendition: u8) {
        let mut last = None::<Cursor>;
        for epoch in log.chain(rendition) {
            let cursor = self.read_run(&epoch, last);
            last = Some(cursor);
        }
        log.losers(rendition).for_each(|(_, it)| _ = self.read_run(&it, None));
    }

    /// Epochs may overlap, so each is a line of its own. It has a joint with the `last` all the same.
    fn read_run(&mut self, generations: &[Held], last: Option<Cursor>) -> Cursor {
        let new = self.new_line(Maker::Log { is_standbys: false, is_here: false });
        let mut cursor = last.unwrap_or(new);
        cursor.source = new.source;
        cursor.break_off(false);
        let (mut namer, mut came, mut zero_s) = (None::<(Container, FrameNamer)>, Instant::ZERO, 0);
        let mut before = None;
        for generation in generations.iter().map(Held::read).chain([None]) {
            let follows = generation
                .as_ref()
                .zip(before.as_ref())
                .is_some_and(|(it, last)| it.manifest().follows(last));
            let start =
                generation.as_ref().filter(|it| it.manifest().keyframe).map(|it| it.bytes());
            let container = start.map(Container::of);
            if let Some((_, mut ended)) =
                namer.take_if(|it| !follows || container.is_some_and(|new| new != it.0))
            {
                ended
                    .push(None)
                    .into_iter()
                    .for_each(|it| self.census.push(&mut cursor, it, came, false));
                let has_input = matches!(cursor.source.maker, Maker::Log { is_here: true, .. });
                self.census.excuse_end(&cursor, if has_input { UNSAVED_END } else { CUT_END });
                cursor.break_off(!follows);
            }
            let is_hls = start.is_some_and(is_of_segments);
            self.has_segments |= is_hls;
            namer = namer.or(container.map(|it| (it, FrameNamer::default()))).filter(|_| !is_hls);
            let Some(generation) = generation else { continue };
            let manifest = before.insert(generation.manifest().clone());
            zero_s = manifest.clock_zero_s().unwrap_or(zero_s);
            came = Instant::ZERO + TimeDelta::secs(zero_s as i64) + manifest.time;
            let term = manifest.term().run();
            cursor.source.maker =
                Maker::Log { is_standbys: term.is_standby(), is_here: self.terms.contains(&term) };
            let frames = namer.iter_mut().flat_map(|it| it.1.push(Some(generation.bytes())));
            // What is older than the input was to be deleted with it.
            let first = self
                .census
                .stretches
                .first()
                .filter(|_| self.lacks_beginning && self.terms.contains(&term));
            let is_expired = first.is_some_and(|it| came < it.date(UNSAVED_END));
            frames.for_each(|it| self.census.push(&mut cursor, it, came, is_expired));
        }
        cursor
    }
}

/// Whether a stream with this `start` has segments of HLS in it.
fn is_of_segments(start: &[u8]) -> bool {
    RecordingReader::of(start, Default::default()).is_some()
}
