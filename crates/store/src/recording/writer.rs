//! Reads the groups that a plan has chosen, and writes them out.

use std::collections::BTreeMap;
use std::sync::mpsc::{self, SendError, SyncSender};
use std::thread;

use anyhow::{Result, ensure};
use swarmcast_media::{Container, Exported, Format, InputExporter, Joint, Part, keep_pictures};

use super::check::Check;
use super::destination::Destination;
use super::folder::{Folder, Role};
use super::folder_reader::Choice;
use super::index::{Group, GroupId};
use super::lone_sound::LoneSound;
use super::primer::Primer;
use super::slice::{Slice, Take};
use super::sound_joints::sound_joints;
use super::video;

/// Slices that a folder's reader may be ahead by.
const QUEUE: usize = 64;

pub struct Writer {
    pub destination: Destination,
    /// It is shown all that is written.
    pub check: Option<Check>,
    format: Format,
    exporter: InputExporter,
    take: Option<Take>,
    lone_sound: LoneSound,
    pub is_empty: bool,
    pub has_ts: bool,
    /// It is to be just what viewers got.
    is_rendition: bool,
}

impl Writer {
    pub fn new(destination: Destination, format: Format, choice: Choice) -> Self {
        Self {
            destination,
            check: None,
            format,
            exporter: InputExporter::new(format),
            take: None,
            lone_sound: LoneSound::default(),
            is_empty: true,
            has_ts: false,
            is_rendition: matches!(choice, Choice::Rendition(_)),
        }
    }

    /// If it begins another take of the same stream, the clock of that has this `lead`.
    pub fn push(&mut self, slice: Slice, lead: Option<i64>) -> Result<()> {
        self.lone_sound.push(slice).into_iter().try_for_each(|it| self.export(it, lead))
    }

    /// What comes next begins another file.
    pub fn end_file(&mut self) -> Result<()> {
        self.write(InputExporter::finish)?;
        (self.exporter, self.take) = (InputExporter::new(self.format), None);
        Ok(())
    }

    pub fn has_lone_sound(&self) -> bool {
        !self.lone_sound.slices.is_empty()
    }

    /// It begins a file.
    pub fn write_lone_sound(&mut self) -> Result<()> {
        (self.exporter, self.take) = (InputExporter::new(Format::Ts), None);
        let slices = std::mem::take(&mut self.lone_sound.slices);
        slices.into_iter().try_for_each(|it| self.export(it, None))
    }

    fn export(&mut self, Slice { take, part, .. }: Slice, lead: Option<i64>) -> Result<()> {
        let (begins_run, may_change) =
            (self.take != Some(take) && lead.is_none(), !self.is_rendition);
        let lead = if self.take.replace(take) == Some(take) { Some(0) } else { lead };
        self.write(|exporter| match (take, lead) {
            (Take::Sent(_), _) => exporter.push_sent(part, begins_run, may_change),
            (_, Some(lead)) => exporter.push(part, Joint::Follows(lead)),
            (Take::Saved { is_carried: true, .. }, _) => exporter.push(part, Joint::CarriedBreak),
            _ => exporter.push(part, Joint::Break),
        })
    }

    fn write(&mut self, step: impl FnOnce(&mut InputExporter) -> Vec<Exported>) -> Result<()> {
        let exported = step(&mut self.exporter);
        self.has_ts |= exported.iter().any(|it| it.begins_file == Some(Container::Ts));
        self.is_empty &= exported.is_empty();
        for exported in exported {
            self.destination.write(&exported)?;
            if let Some(check) = &mut self.check {
                check.push(exported);
            }
        }
        Ok(())
    }
}

/// Writes the groups of a `plan` as one file, unless their settings change.
pub fn write_file(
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
            let mut lead = plan[..place].last().and_then(|last| last.lead_of(group));
            if group.is_first && writer.take.take_if(|it| *it == group.id.take).is_some() {
                lead = None;
            }
            if let Some(check) = &mut writer.check {
                let near = &plan[place.saturating_sub(1)..plan.len().min(place + 2)];
                check.is_at_named_break = near.windows(2).any(|it| !it[0].runs_into(&it[1]));
            }
            let (mut is_found, mut held) = (false, Vec::<Part>::new());
            while let Some((_, slice)) = queues[group.folder].next_if(|it| it.0 == place) {
                match group.is_cut || joints.contains_key(&place) {
                    // A generation may end within a chunk.
                    true => match held.last_mut().filter(|_| !group.is_saved()) {
                        Some(part) => part.bytes.extend(slice.part.bytes),
                        None => held.push(slice.part),
                    },
                    false => writer.push(slice, lead)?,
                }
                is_found = true;
            }
            joints.get(&place).into_iter().for_each(|it| it.mend(&mut held));
            if group.is_cut {
                keep_pictures(&mut held, group.pictures.len());
            }
            held.into_iter().try_for_each(|it| writer.push(Slice::new(group.id.take, it), lead))?;
            // A full disk keeps only the newest of the log, whose loss must not cost the saved input its export.
            is_whole &= is_found || matches!(folders[group.folder].role, Role::Filler { .. });
        }
        drop(queues);
        readers.into_iter().try_for_each(|it| it.join().expect("it does not panic"))?;
        ensure!(
            is_whole,
            "the origin deleted some of that video while it was being read; try a later --from"
        );
        writer.end_file()
    })
}

/// Sends the slices of the `wanted` groups, each with its group's place in the plan.
fn send_groups(
    data: &Folder,
    choice: Choice,
    mut wanted: BTreeMap<GroupId, usize>,
    queue: &SyncSender<(usize, Slice)>,
) -> Result<()> {
    if wanted.is_empty() {
        return Ok(());
    }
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
