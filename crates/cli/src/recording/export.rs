//! `swarmcast export`.

use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, ErrorKind, Write};
use std::path::PathBuf;
use std::sync::mpsc::{self, SendError, SyncSender};
use std::thread;

use anyhow::{Result, anyhow, ensure};
use swarmcast_media::{Container, Exported, Format, InputExporter, Joint};
use swarmcast_proto::TimeDelta;
use swarmcast_server::log::input::Session;

use super::copies::{UnreadCopies, sources};
use super::destination::Destination;
use super::folder_reader::{Choice, HAS_OFF_AIR};
use super::hls_input::{self, HAS_OTHERS};
use super::index::{Group, GroupId};
use super::lanes::lanes;
use super::lone_sound::LoneSound;
use super::plan::Plan;
use super::primer::Primer;
use super::raw::RawWriter;
use super::sequels::{Folder, lend};
use super::slice::{Slice, Take};
use super::sound_joints::sound_joints;
use super::video::{self, Account};
use super::window::{self, Window};
use crate::{link_file, output};

/// Slices that a folder's reader may be ahead by.
const QUEUE: usize = 64;
/// Two encoders' pictures that are dated this close are of one moment.
const SAME_PICTURE: TimeDelta = TimeDelta::millis(15);

#[derive(clap::Args)]
pub struct ExportArgs {
    /// An origin's data folder. The origin may be running. Add its standby's, and the two are joined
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
    let rendition = args.rendition.filter(|_| !hls_input::is_all_in(&args.data));
    let input = args.input.or(args.rendition.filter(|_| rendition.is_none())).unwrap_or(0);
    ensure!(
        args.raw || input < Session::OFF_AIR,
        "--input {input} needs --raw; a whole export of --input {} to a FILE gives each encoder that \
         was not on air a file of its own",
        input & !Session::OFF_AIR
    );
    let links = args.data.iter().map(|it| link_file::read(it)).collect::<Result<Vec<_>>>()?;
    ensure!(
        links.iter().all(|it| it.stream == links[0].stream),
        "the two folders are of different streams; name an origin's and its standby's"
    );
    let format = output::format(args.format, &args.output);
    let choice = rendition.map_or(Choice::Input(input, format), Choice::Rendition);
    let mut writer = Writer::new(Destination::open(&args.output, &args.data)?, format);
    writer.is_rendition = rendition.is_some();
    let (mut folders, unread) = sources(&args.data, choice)?;
    let mut notes = match &folders[..] {
        _ if args.raw => {
            ensure!(args.data.len() == 1, "--raw joins nothing; name one folder");
            let mut raw = RawWriter::new(&mut writer.destination);
            let notes = raw.write(&args.data[0], input)?;
            writer.is_empty = raw.is_empty;
            notes
        }
        [data] if args.window.is_everything() => {
            let (mut primer, mut dates) = (Primer::default(), BTreeSet::new());
            let (mut last, mut gaps) = (None, Vec::new());
            let Account { notes, short_takes, .. } = video::read(data, choice, |mut slice| {
                primer.push(&mut slice, true);
                let before = last.replace((slice.take, slice.part.came));
                gaps.extend(before.filter(|it| it.0 != slice.take).map(|it| it.1..slice.part.came));
                dates.extend(slice.part.keyframe.then_some(slice.part.came));
                writer.push(slice, None)
            })?;
            writer.is_short = !short_takes.is_empty();
            notes.losses.into_iter().chain(notes.breaks).chain(unread.note(&dates, &gaps)).collect()
        }
        _ => plan_and_write(&args.window, (&mut folders, unread), choice, &mut writer)?,
    };
    let writes_off_air = args.window.is_everything()
        && writer.destination.files().is_some()
        && notes.extract_if(.., |it| it.ends_with(HAS_OFF_AIR)).count() > 0;
    let writes_others = args.window.is_everything()
        && writer.destination.files().is_some()
        && notes.extract_if(.., |it| it.ends_with(HAS_OTHERS)).count() > 0;
    notes.iter().for_each(|note| say(note));
    writer.write(InputExporter::finish)?;
    if writer.is_empty {
        writer.write_lone_sound()?;
    }
    ensure!(
        !writer.is_empty,
        "{} holds no playable recording; check the folder, --input and --rendition",
        args.data[0].display()
    );
    if writer.has_ts && format == Format::Mp4 && !args.raw {
        say("Some or all of it has stayed MPEG-TS; for MP4, convert that with ffmpeg.");
    }
    let files = writer.destination.files();
    writer.write_unmatched(&folders, choice, format)?;
    let with_unmatched = writer.destination.files();
    if files.is_some() {
        writer.write_lone_sound()?;
    } else if !writer.lone_sound.slices.is_empty() {
        say(
            "Sound that came before any picture was left out; with --output FILE, it gets a file of its own.",
        );
    }
    for (nth, path) in (1..).zip(writer.destination.finish()?) {
        say(&match Some(nth) < files {
            true => format!("The encoder's settings changed, so it goes on in {}.", path.display()),
            false if Some(nth) < with_unmatched => {
                format!("What could not be lined up is in {}.", path.display())
            }
            false => format!("Sound that came before any picture is in {}.", path.display()),
        });
    }
    if writes_others {
        hls_input::write_others(&args.data, input, &args.output, format)?
            .iter()
            .for_each(|it| say(it));
    }
    if writes_off_air {
        for nth in 0..args.data.len() {
            writer.is_short |= write_off_air(args, nth, format, &mut notes)?;
        }
    }
    ensure!(
        !writer.is_short,
        "the export is written, but lacks some of what was saved; keep the data folder"
    );
    Ok(())
}

/// Writes what the `nth` folder has of encoders that were not on air. It overlaps the match, so each lane
/// has a file apart. Says the losses that are not among the `notes`, and returns whether it is short.
fn write_off_air(
    args: &ExportArgs,
    nth: usize,
    format: Format,
    notes: &mut Vec<String>,
) -> Result<bool> {
    let (data, input) = (&args.data[nth], args.input.unwrap_or(0) | Session::OFF_AIR);
    let name = if nth == 0 { "off-air" } else { "off-air-other" };
    let extension = if format == Format::Mp4 { "mp4" } else { "ts" };
    let path = args.output.with_extension(format!("{name}.{extension}"));
    let mut writer = Writer::new(Destination::open(&path, &args.data)?, format);
    let mut folder = Folder::new(data, None);
    for lane in lanes(data, input)? {
        folder.lane = Some(lane);
        (writer.exporter, writer.take) = (InputExporter::new(format), None);
        let mut primer = Primer::default();
        let account = video::read(&folder, Choice::Input(input, format), |mut slice| {
            primer.push(&mut slice, true);
            writer.export(slice, None)
        })?;
        writer.write(InputExporter::finish)?;
        writer.is_short |= !account.short_takes.is_empty();
        for loss in account.notes.losses {
            if !notes.iter().any(|it| it.ends_with(&loss)) {
                say(&format!("Off air: {loss}"));
                notes.push(loss);
            }
        }
    }
    let first = Some(path).filter(|_| !writer.is_empty);
    for path in first.into_iter().chain(writer.destination.finish()?) {
        say(&format!(
            "Video from an encoder that was not on air is in {}. It may fill a gap, and may repeat the rest.",
            path.display()
        ));
    }
    Ok(writer.is_short)
}

/// A note that nobody reads must not stop the export, least of all as if its player had quit.
fn say(note: &str) {
    let _ = writeln!(io::stderr(), "{note}");
}

/// Reads the folders twice: to choose groups, and to write them. Returns what the user should know.
fn plan_and_write(
    window: &Window,
    (folders, unread): (&mut [Folder], UnreadCopies),
    choice: Choice,
    writer: &mut Writer,
) -> Result<Vec<String>> {
    let mut whole = Plan::of(folders, choice)?;
    if lend(folders, &whole.groups, &whole.ends)? {
        whole = Plan::of(folders, choice)?;
    }
    let Plan { groups, unmatched, mut notes, short_takes, .. } = whole;
    let gaps = groups.windows(2).filter(|it| !it[0].is_closed).map(|it| it[0].end..it[1].start);
    notes.extend(unread.note(&groups.iter().map(|it| it.start).collect(), &Vec::from_iter(gaps)));
    if groups.is_empty() {
        return Ok(notes);
    }
    let plan = window.select(&groups)?;
    write_plan(plan, folders, choice, writer)?;
    writer.is_short = plan.iter().any(|it| short_takes.contains(&it.id.take));
    notes.extend(describe_breaks(plan));
    notes.extend(unmatched.chunk_by(|one, next| one.folder == next.folder).map(|groups| {
        format!(
            "{}: {:.1} s of it could not be lined up with the other folder, and is not in the join. \
             Only the clocks say that it is a copy, so a whole export to a FILE gives it a file of its own.",
            folders[groups[0].folder].path.display(),
            groups.iter().map(|it| it.length.as_secs_f64()).sum::<f64>()
        )
    }));
    if window.is_everything() {
        writer.unmatched = unmatched;
    }
    Ok(notes)
}

fn write_plan(
    plan: &[Group],
    folders: &[Folder],
    choice: Choice,
    writer: &mut Writer,
) -> Result<()> {
    let joints = sound_joints(plan, folders, choice)?;
    thread::scope(|scope| {
        let (mut queues, mut readers) = (Vec::new(), Vec::new());
        for (folder, data) in folders.iter().enumerate() {
            let own = plan.iter().enumerate().filter(|(_, it)| it.folder == folder);
            let wanted = own.map(|(place, group)| (group.id, place)).collect();
            let (sender, queue) = mpsc::sync_channel(QUEUE);
            readers.push(scope.spawn(move || send_groups(data, choice, wanted, &sender)));
            queues.push(queue.into_iter().peekable());
        }
        let mut is_whole = true;
        for (place, group) in plan.iter().enumerate() {
            let lead = plan[..place].last().and_then(|last| last.lead_of(group));
            // Another encoder's group takes over from the moment at which it came.
            let is_cut = group.is_saved() && !group.has_unsure_end();
            let next = plan
                .get(place + 1)
                .filter(|it| is_cut && it.is_saved() && is_other_encoder(group, it));
            let (until, mut began) = (next.map(|next| next.start - group.start), None);
            let (mut is_found, mut is_over, mut held) = (false, false, Vec::new());
            while let Some((_, slice)) = queues[group.folder].next_if(|it| it.0 == place) {
                let played =
                    slice.part.start.saturating_sub(*began.get_or_insert(slice.part.start));
                let after = match group.is_late {
                    true => TimeDelta::micros(played.as_micros() as i64),
                    false => slice.part.came - group.id.came,
                };
                if slice.part.frames > 0 && until.is_some_and(|it| after + SAME_PICTURE >= it) {
                    if !std::mem::replace(&mut is_over, true) {
                        writer.write(|exporter| exporter.end_picture(slice.part))?;
                    }
                } else if joints.contains_key(&place) {
                    held.push(slice.part);
                } else if !is_over {
                    writer.push(slice, lead)?;
                }
                is_found = true;
            }
            joints.get(&place).into_iter().for_each(|it| it.mend(&mut held));
            held.into_iter().try_for_each(|it| writer.push(Slice::new(group.id.take, it), lead))?;
            is_whole &= is_found;
        }
        drop(queues);
        readers.into_iter().try_for_each(|it| it.join().expect("it does not panic"))?;
        ensure!(
            is_whole,
            "the origin deleted some of that video while it was being read; try a later --from"
        );
        Ok(())
    })
}

/// Sends the slices of the `wanted` groups, each with its group's place in the plan.
fn send_groups(
    data: &Folder,
    choice: Choice,
    mut wanted: BTreeMap<GroupId, usize>,
    queue: &SyncSender<(usize, Slice)>,
) -> Result<()> {
    let (mut id, mut place, mut primer) = (None, None, Primer::default());
    let outcome = video::read(data, choice, |mut slice| {
        if slice.part.keyframe {
            place = wanted.remove(id.insert(GroupId::after(id, &slice)));
        }
        primer.push(&mut slice, place.is_some());
        let is_needed =
            place.map_or(!wanted.is_empty(), |place| queue.send((place, slice)).is_ok());
        if is_needed { Ok(()) } else { Err(SendError(()).into()) }
    });
    outcome.map(drop).or_else(|error| error.downcast::<SendError<()>>().map(drop))
}

fn is_other_encoder(group: &Group, next: &Group) -> bool {
    group.folder != next.folder && group.lead_of(next).is_none()
}

/// A sentence for each place at which the video does not simply go on.
fn describe_breaks(plan: &[Group]) -> impl Iterator<Item = String> {
    plan.windows(2).zip(window::starts(plan).into_iter().skip(1)).filter_map(|(pair, at)| {
        let (missing, at) = (pair[1].start - pair[0].end, at.as_secs_f64());
        if pair[0].is_closed && pair[0].lead_of(&pair[1]).is_some() {
            None
        } else if missing > TimeDelta::ZERO && matches!(pair[0].id.take, Take::Saved { .. }) {
            Some(format!("Before {at:.0} s, {:.1} s was not recorded.", missing.as_secs_f64()))
        } else if pair[0].has_unsure_end() {
            Some(format!(
                "At {at:.0} s it changes to the other folder. Nothing lines the two up there, so it goes back \
                 {:.1} s by their clocks, and may repeat that. If the clocks differ by more, export each alone.",
                missing.as_secs_f64().abs()
            ))
        } else if is_other_encoder(&pair[0], &pair[1]) {
            Some(format!(
                "At {at:.0} s it changes to the other folder. They have no keyframe in common there, \
                 so some video may be missing or repeated."
            ))
        } else {
            Some(format!("At {at:.0} s there is a break in the recording."))
        }
    })
}

struct Writer {
    destination: Destination,
    exporter: InputExporter,
    take: Option<Take>,
    lone_sound: LoneSound,
    is_empty: bool,
    has_ts: bool,
    /// It is to be just what viewers got.
    is_rendition: bool,
    /// Fewer frames were written than read, for no known reason, or only for the clocks' word.
    is_short: bool,
    /// The plan's [`Plan::unmatched`], if the whole of that is being written.
    unmatched: Vec<Group>,
}

impl Writer {
    fn new(destination: Destination, format: Format) -> Self {
        Self {
            destination,
            exporter: InputExporter::new(format),
            take: None,
            lone_sound: LoneSound::default(),
            is_empty: true,
            has_ts: false,
            is_short: false,
            is_rendition: false,
            unmatched: Vec::new(),
        }
    }

    /// If it begins another take of the same stream, the clock of that has this `lead`.
    fn push(&mut self, slice: Slice, lead: Option<i64>) -> Result<()> {
        self.lone_sound.push(slice).into_iter().try_for_each(|it| self.export(it, lead))
    }

    /// Each folder's begin a file. A stream cannot take them.
    fn write_unmatched(
        &mut self,
        folders: &[Folder],
        choice: Choice,
        format: Format,
    ) -> Result<()> {
        let unmatched = std::mem::take(&mut self.unmatched);
        if self.destination.files().is_none() {
            self.is_short |= !unmatched.is_empty();
            return Ok(());
        }
        for groups in unmatched.chunk_by(|one, next| one.folder == next.folder) {
            (self.exporter, self.take) = (InputExporter::new(format), None);
            write_plan(groups, folders, choice, self)?;
            self.write(InputExporter::finish)?;
        }
        Ok(())
    }

    /// It begins a file.
    fn write_lone_sound(&mut self) -> Result<()> {
        (self.exporter, self.take) = (InputExporter::new(Format::Ts), None);
        let slices = std::mem::take(&mut self.lone_sound.slices);
        slices.into_iter().try_for_each(|it| self.export(it, None))
    }

    fn export(&mut self, Slice { take, part, .. }: Slice, lead: Option<i64>) -> Result<()> {
        let may_mark_gap = self.take != Some(take) && !self.is_rendition;
        let lead = if self.take.replace(take) == Some(take) { Some(0) } else { lead };
        self.write(|exporter| match (take, lead) {
            (Take::Sent(_), _) => exporter.push_sent(part, may_mark_gap),
            (_, Some(lead)) => exporter.push(part, Joint::Follows(lead)),
            (Take::Saved { is_carried: true, .. }, _) => exporter.push(part, Joint::CarriedBreak),
            _ => exporter.push(part, Joint::Break),
        })
    }

    fn write(&mut self, step: impl FnOnce(&mut InputExporter) -> Vec<Exported>) -> Result<()> {
        let exported = step(&mut self.exporter);
        self.has_ts |= exported.iter().any(|it| it.begins_file == Some(Container::Ts));
        self.is_empty &= exported.is_empty();
        exported.iter().try_for_each(|it| self.destination.write(it))
    }
}
