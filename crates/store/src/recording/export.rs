//! `swarmcast export`.

use std::collections::BTreeMap;
use std::io::{self, ErrorKind, Write};
use std::path::PathBuf;

use crate::log::Logs;
use crate::log::input::Session;
use anyhow::{Result, anyhow, ensure};
use swarmcast_media::Format;

use super::check::{Check, Owed, Verdict, Wanted};
use super::destination::Destination;
use super::folder::{Folder, Role};
use super::folder_reader::Choice;
use super::gaps::{describe_breaks, describe_breaks_of_extra, describe_repeats, holes};
use super::hls_input::{self, HAS_OTHERS};
use super::index::Group;
use super::plan::Plan;
use super::primer::Primer;
use super::raw::RawWriter;
use super::sources::{inputs_in, sources};
use super::spares::Spares;
use super::video::{self, Account};
use super::window::Window;
use super::writer::{Writer, write_file};
use crate::{link_file, output};

#[derive(clap::Args)]
pub struct ExportArgs {
    /// An origin's data folder. The origin may be running. Add its standby's if either may lack some of the match
    #[arg(value_name = "DIR", num_args = 1..=2, required = true)]
    data: Vec<PathBuf>,
    /// Where to write; - is standard output
    #[arg(long, value_name = "FILE", default_value = "-")]
    output: PathBuf,
    /// The container. MPEG-TS that the origin carried byte for byte stays MPEG-TS, and an encrypted
    /// stream is always MP4 [default: ts, or mp4 for a FILE.mp4]
    #[arg(long)]
    format: Option<output::FormatChoice>,
    #[command(flatten)]
    window: Window,
    /// Write a rendition as viewers got it, counting from 0, in place of the input
    #[arg(long, value_name = "NUMBER")]
    rendition: Option<u8>,
    /// Which input to write, if the origin had several, counting from 0 [default: 0]
    #[arg(long, value_name = "NUMBER", conflicts_with = "rendition")]
    input: Option<u8>,
    /// Write all that encoders sent while they were not on air, in place of the input
    #[arg(long, conflicts_with = "rendition")]
    off_air: bool,
    /// Write the saved input's own bytes, in whichever container they came, playable or not
    #[arg(long, conflicts_with_all = ["rendition", "format", "from", "length"])]
    raw: bool,
}

pub fn export(args: &ExportArgs) -> Result<()> {
    match write_recording(args).map_err(anyhow::Error::downcast::<io::Error>) {
        Ok(()) => Ok(()),
        Err(Ok(error)) if error.kind() == ErrorKind::BrokenPipe => Ok(()),
        Err(Ok(error)) => Err(anyhow!("cannot write the recording: {error}; check --output")),
        Err(Err(error)) => Err(error),
    }
}

fn write_recording(args: &ExportArgs) -> Result<()> {
    ensure!(args.data.len() <= 2, "only two folders can be joined; name no more");
    let rendition = args.rendition.filter(|_| !hls_input::is_all_in(&inputs_in(&args.data)));
    let input = args.input.or(args.rendition.filter(|_| rendition.is_none())).unwrap_or(0)
        | if args.off_air { Session::OFF_AIR } else { 0 };
    let format = output::format(args.format, &args.output);
    let choice = rendition.map_or(Choice::Input(input, format), Choice::Rendition);
    let writer = Writer::new(Destination::open(&args.output, &args.data)?, format, choice);
    let mut job = Job {
        args,
        format,
        choice,
        writer,
        headings: BTreeMap::new(),
        inputs: Vec::new(),
        writes_others: false,
        failure: None,
        owed: if args.window.is_everything() { Owed::All } else { Owed::Between },
    };
    if args.raw {
        ensure!(args.data.len() == 1, "--raw joins nothing; name one folder");
        let mut raw = RawWriter::new(&mut job.writer.destination);
        raw.write(&args.data[0], input)?.iter().for_each(|it| say(it));
        job.writer.is_empty = raw.is_empty;
        return job.finish(Vec::new());
    }
    let links = args.data.iter().map(|it| link_file::read(it)).collect::<Result<Vec<_>>>()?;
    ensure!(
        links.iter().all(|it| it.stream == links[0].stream),
        "the two folders are of different streams; name an origin's and its standby's"
    );
    let wanted = rendition.map_or(Wanted::Input(input), Wanted::Rendition);
    job.writer.check = Some(Check::begin(&args.data, links[0].stream, wanted));
    let mut folders = sources(&args.data, &links[0].stream, choice)?;
    job.inputs
        .extend(folders.iter().filter(|it| it.has_input).map(|it| it.with_lane(it.lane.clone())));
    let mut spares = Spares::all_of(&folders, input)?;
    if args.off_air {
        folders = spares.drain(..).flat_map(|it| it.folders).collect();
        ensure!(
            !folders.is_empty(),
            "no encoder was saved in reserve; leave out --off-air, and check --input"
        );
    }
    let fills_of = |plan: &Plan| -> Result<Vec<_>> {
        spares.iter().map(|it| it.beside_holes(plan, choice)).collect()
    };
    let (plan, fills) = match &folders[..] {
        [folder]
            if args.window.is_everything()
                && args.data.len() == 1
                && !args.off_air
                && !folder.has_resends =>
        {
            job.write_as_read(folder)?;
            let plan = match spares.is_empty() {
                true => Plan::default(),
                false => Plan::joined(&mut folders, choice)?,
            };
            let fills = fills_of(&plan)?;
            (plan, fills)
        }
        _ => {
            let plan = match args.off_air {
                false => Plan::joined(&mut folders, choice)?,
                true => Plan::apart(&folders, choice, &mut Logs::default())?,
            };
            let fills = fills_of(&plan)?;
            job.write_plan(&plan, &folders, &fills)?;
            (plan, fills)
        }
    };
    describe_repeats(&plan.files, !spares.is_empty()).into_iter().for_each(say);
    job.finish(fills.into_iter().zip(spares).collect())
}

/// A note that nobody reads must not stop the export, least of all as if its player had quit.
fn say(note: &str) {
    let _ = writeln!(io::stderr(), "{}", note.trim_end());
}

const SHORT: &str = "the export is written, but lacks some of what was saved; keep the data folder";
const WRONG: &str = "the export is written, but does not agree with what was saved; keep the data folder, and please report it";
const ONE_STREAM: &str = "some of the video needs a file of its own; name a file with --output";

/// What a file has, and anything more to say of it.
struct Heading {
    what: String,
    more: String,
}

/// One export.
struct Job<'a> {
    args: &'a ExportArgs,
    format: Format,
    choice: Choice,
    writer: Writer,
    /// What a later file is, by its place, unless it only goes on from the one before.
    headings: BTreeMap<usize, Heading>,
    /// The folders of saved input that are read.
    inputs: Vec<Folder>,
    /// An HLS input has other bytes for some moments, and they are to get a file.
    writes_others: bool,
    /// Why it must fail once all else is written.
    failure: Option<&'static str>,
    owed: Owed,
}

impl Job<'_> {
    /// Only a whole export to a file has others beside it.
    fn takes_fills(&self) -> bool {
        self.args.window.is_everything() && self.writer.destination.files().is_some()
    }

    fn note(&mut self, note: &str) {
        match note.ends_with(HAS_OTHERS) && self.takes_fills() {
            true => self.writes_others = true,
            false => say(note),
        }
    }

    /// One reading is enough for the whole of one folder, and a live origin cannot overtake that.
    fn write_as_read(&mut self, folder: &Folder) -> Result<()> {
        let mut primer = Primer::default();
        let Account { notes, short_takes, omits_pictures, .. } =
            video::read(folder, self.choice, |mut slice| {
                primer.push(&mut slice, true);
                self.writer.push(slice, None)
            })?;
        notes.losses.iter().chain(&notes.breaks).for_each(|it| self.note(it));
        self.owed = if omits_pictures { Owed::Unknown } else { self.owed };
        self.failure = short_takes.first().map(|_| SHORT);
        self.writer.end_file()
    }

    /// `fills` are what each source's reserves have beside a hole.
    fn write_plan(&mut self, plan: &Plan, folders: &[Folder], fills: &[Plan]) -> Result<()> {
        plan.notes.iter().for_each(|it| self.note(it));
        self.owed = if plan.omits_pictures { Owed::Unknown } else { self.owed };
        if plan.files.is_empty() {
            return Ok(());
        }
        self.args.window.doubt(&plan.files).into_iter().for_each(say);
        let had_reserves = !fills.is_empty();
        // Any further file may have what the first lacks.
        let files = plan.files.len() + fills.iter().map(|it| it.files.len()).sum::<usize>();
        let hedged = |sentence: String| match files {
            1 => sentence,
            _ => sentence.replace("was not recorded", "is missing from this file"),
        };
        for (nth, groups) in self.args.window.select(&plan.files)?.into_iter().enumerate() {
            let Folder { path, role, terms, .. } = &folders[groups[0].folder];
            let seconds = groups.iter().map(|it| it.length.as_secs_f64()).sum::<f64>();
            let what = match role {
                Role::Loser { first, .. } => {
                    format!("{seconds:.1} s of the replaced term, around {first},")
                }
                Role::Filler { .. } => {
                    format!("{seconds:.1} s of the log, which could not be joined to the rest,")
                }
                Role::Recording => format!(
                    "{seconds:.1} s of {}, which could not be joined to the rest,",
                    path.display()
                ),
            };
            let breaks = match self.args.off_air || nth > 0 {
                true => Vec::from_iter(describe_breaks_of_extra(groups)),
                false => Vec::from_iter(describe_breaks(groups, had_reserves).map(hedged)),
            };
            match self.writer.destination.files() {
                _ if nth == 0 => breaks.iter().for_each(|it| say(it)),
                Some(count) => {
                    let more = format!("It may overlap the rest. {}", breaks.join(" "));
                    self.headings.insert(count, Heading { what, more });
                }
                None => {
                    say(&format!("{what} is left out."));
                    self.owed = Owed::Unknown;
                    // A stream with no hole has the time of a replaced term. It also has the match of an
                    // origin that was not named and never went on air.
                    let is_spare = !self.args.data.contains(path) && terms.is_empty();
                    let is_loser = matches!(role, Role::Loser { .. });
                    let is_redundant = (is_spare || is_loser) && holes(&plan.files[0]).is_empty();
                    // Any stream has some version of what a replay skips, or of a group that both have.
                    let is_alone = |it: &Group| {
                        let is_skipped = it.generation.is_some() && it.place == 0 && !is_loser;
                        it.twins.is_empty() && !is_skipped && !is_redundant
                    };
                    self.failure =
                        self.failure.or(groups.iter().any(is_alone).then_some(ONE_STREAM));
                    continue;
                }
            }
            write_file(groups, folders, self.choice, &mut self.writer)?;
            self.failure = self.failure.or(is_short(plan, groups).then_some(SHORT));
        }
        Ok(())
    }

    /// `fills` are the spares, each with the plan of what it has beside a hole.
    fn finish(mut self, fills: Vec<(Plan, Spares)>) -> Result<()> {
        let Self { args, format, choice, .. } = self;
        let takes_fills = self.takes_fills();
        if fills.iter().any(|it| !it.0.files.is_empty()) && (!takes_fills || self.writer.is_empty) {
            say(
                "An encoder that was not on air may have sent video that this lacks: export that with --off-air.",
            );
        } else if !fills.is_empty() {
            say("All that was saved of encoders in reserve is exported with --off-air.");
        }
        if self.writer.is_empty {
            self.writer.write_lone_sound()?;
        }
        ensure!(
            !self.writer.is_empty,
            "{} holds no playable recording; check the folder, --input and --rendition",
            args.data[0].display()
        );
        if self.writer.has_ts && format == Format::Mp4 {
            say("Some or all of it has stayed MPEG-TS; for MP4, convert that with ffmpeg.");
        }
        match self.writer.destination.files() {
            _ if !self.writer.has_lone_sound() => {}
            Some(count) => {
                let what = "Sound that came before any picture".into();
                self.headings.insert(count, Heading { what, more: String::new() });
                self.writer.write_lone_sound()?;
            }
            None => say(
                "Sound that came before any picture was left out; with --output FILE, it gets a file of its own.",
            ),
        }
        let files = self.writer.destination.finish()?;
        let verdict = self.writer.check.map(|it| it.finish(self.owed, &files)).transpose()?;
        let Verdict { jumps, faults } = verdict.unwrap_or_default();
        jumps.iter().for_each(|it| say(it));
        for (nth, path) in files.iter().enumerate().skip(1) {
            say(&match self.headings.get(&nth) {
                Some(Heading { what, more }) => format!("{what} is in {}. {more}", path.display()),
                None => format!(
                    "The encoder's settings changed, or open GOPs follow a gap, so it goes on in {}.",
                    path.display()
                ),
            });
        }
        if let (true, Choice::Input(input, _)) = (self.writes_others, choice) {
            let notes = hls_input::write_others(&self.inputs, input, &args.output, format)?;
            notes.iter().for_each(|it| say(it));
        }
        for (plan, spares) in fills.iter().filter(|(plan, _)| takes_fills && !plan.files.is_empty())
        {
            let extension = if format == Format::Mp4 { "mp4" } else { "ts" };
            let path = args.output.with_extension(format!("{}.{extension}", spares.name()));
            let mut writer = Writer::new(Destination::beside(&path, &args.data)?, format, choice);
            plan.notes.iter().for_each(|it| say(&format!("Off air: {it}")));
            for groups in &plan.files {
                write_file(groups, &spares.folders, choice, &mut writer)?;
                self.failure = self.failure.or(is_short(plan, groups).then_some(SHORT));
            }
            writer.write_lone_sound()?;
            for path in writer.destination.finish()? {
                say(&format!(
                    "Video from an encoder that was not on air is in {}. It may fill a gap, and may repeat the rest.",
                    path.display()
                ));
            }
        }
        faults.iter().for_each(|it| say(it));
        self.failure.or(faults.first().map(|_| WRONG)).map_or(Ok(()), |it| Err(anyhow!(it)))
    }
}

/// Whether any of these `groups` is of a take that has lost frames for no known reason.
fn is_short(plan: &Plan, groups: &[Group]) -> bool {
    groups.iter().any(|it| plan.short_takes.contains(&it.id.take))
}
