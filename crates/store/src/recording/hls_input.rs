//! What `export` and `verify` do only for an input that was an HLS playlist.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::rc::Rc;
use std::time::UNIX_EPOCH;

use crate::log::Finding;
use crate::log::input::{Content, InputFinding, Record, replay_input};
use anyhow::{Result, ensure};
use swarmcast_media::objects::{Jump, JumpKind, Label, Listings, RecordingReader, Timeline};
use swarmcast_media::{Format, InputExporter, Joint, Part};
use swarmcast_proto::Instant;

use super::destination::Destination;
use super::folder::Folder;
use super::lanes::replay_lane;

pub const HAS_OTHERS: &str = "The HLS input has other bytes for some of the same timestamps, as from another \
    packager or rendition. A whole export with --output FILE gives those a file of their own.";

pub const NOT_RECORDED: &str = "which was NOT recorded";
/// What stands for that in a join, which names its own gaps.
pub const NOT_SAVED_HERE: &str = "which is taken from the other origin's input if that has it";

/// Takes a folder's saved records, to make the timeline of each rendition that was HLS.
#[derive(Default)]
pub struct Index {
    /// With the last session that had any label.
    inputs: BTreeMap<u8, (u64, Listings)>,
}

impl Index {
    pub fn push(&mut self, record: &Record) {
        let (session, begins_entry) = (record.session, record.label().is_some());
        if begins_entry {
            self.inputs.entry(session.input).or_default().0 = session.id;
        }
        let own = self.inputs.get_mut(&session.input).filter(|it| it.0 == session.id);
        own.into_iter().for_each(|(_, listings)| listings.push(record.bytes(), begins_entry));
    }

    pub fn finish(self) -> impl Iterator<Item = (u8, Timeline)> {
        self.inputs.into_iter().map(|(input, (_, listings))| (input, listings.finish()))
    }
}

/// It is empty if that `input` of the folder `data` was never HLS.
pub fn timeline(data: &Folder, input: u8) -> Result<Timeline> {
    let mut index = Index::default();
    each_record(data, input, |record| {
        index.push(record);
        Ok(())
    })?;
    Ok(index.finish().next().map(|(_, timeline)| timeline).unwrap_or_default())
}

/// Whether the folders have saved input, and all of that is undamaged HLS. Each rendition is then saved whole,
/// where the log may have half a segment.
pub fn is_all_in(folders: &[PathBuf]) -> bool {
    let mut has_any = false;
    let mut stop_at_other = |finding| {
        use InputFinding::{Other, Unsaved};
        ensure!(!matches!(finding, Unsaved(_) | Other(Finding::Flawed { .. })));
        if let InputFinding::Intact(record) = finding
            && matches!(record.content, Content::Bytes { headers: Some(_), .. })
        {
            ensure!(record.label().is_some());
            has_any = true;
        }
        Ok(())
    };
    folders.iter().all(|data| replay_input(data, &mut stop_at_other).is_ok()) && has_any
}

/// A sentence for each place at which the segments do not simply go on.
pub fn describe_jumps(timeline: &Timeline) -> impl Iterator<Item = String> {
    timeline.jumps.iter().map(|&Jump { date, track, by, kind }| {
        let date = humantime::format_rfc3339_seconds(UNIX_EPOCH + date);
        let segments = if track == 0 { "segments" } else { "segments of sound" };
        let by = by.map(|it| format!(" Their timestamps jump by {:+.1} s.", it.as_secs_f64()));
        let what = match kind {
            JumpKind::Gap => format!("the HLS input's {segments} have a gap, {NOT_RECORDED}"),
            JumpKind::Splice => format!(
                "the HLS {segments} are spliced, as at an advertisement or a packager's restart"
            ),
            JumpKind::Short => format!(
                "one of the HLS input's {segments} ends sooner than its playlist said, and may lack its end"
            ),
            JumpKind::Seam => format!(
                "the HLS {segments} jump to another playlist, as of another packager or rendition. \
                 Nothing shows whether the export lacks or repeats some of the match there"
            ),
        };
        format!("At {date}, {what}.{}", by.unwrap_or_default())
    })
}

/// Writes what each of the `folders` has of [`HAS_OTHERS`], beside the export's `output`. Returns what the
/// user should know.
pub fn write_others(
    folders: &[Folder],
    input: u8,
    output: &Path,
    format: Format,
) -> Result<Vec<String>> {
    let path = output.with_extension(if format == Format::Mp4 { "other.mp4" } else { "other.ts" });
    let paths = Vec::from_iter(folders.iter().map(|it| it.path.clone()));
    let (mut destination, mut notes) = (Destination::open(&path, &paths)?, Vec::new());
    for data in folders {
        let Some(others) = timeline(data, input)?.others().map(Rc::new) else { continue };
        let (mut exporter, mut joint) = (InputExporter::new(format), Joint::Break);
        let mut write = |parts: Vec<Part>| {
            let joint = |part| (part, std::mem::replace(&mut joint, Joint::Follows(0)));
            let mut exported =
                parts.into_iter().map(joint).flat_map(|it| exporter.push(it.0, it.1));
            exported.try_for_each(|it| destination.write(&it))
        };
        let mut reader = None::<RecordingReader>;
        each_record(data, input, |record| {
            let mut bytes = record.bytes();
            let opening = record.label().map(|_| [Label::HEADERS, bytes].concat());
            if let Some(opening) = &opening {
                reader = reader.take().or_else(|| RecordingReader::of(opening, others.clone()));
                reader.iter_mut().for_each(|it| _ = it.resume(opening));
                bytes = opening;
            }
            write(
                reader.as_mut().map(|it| it.push(Instant::ZERO, bytes, false)).unwrap_or_default(),
            )
        })?;
        let (parts, omissions) = reader.map(RecordingReader::finish).unwrap_or_default();
        write(parts)?;
        exporter.finish().iter().try_for_each(|it| destination.write(it))?;
        notes.extend(omissions.iter().map(|it| format!("Of those other bytes, {it}.")));
    }
    notes.extend(destination.finish()?.into_iter().map(|path| {
        format!("Other bytes for timestamps that the export has are in {}.", path.display())
    }));
    Ok(notes)
}

fn each_record(
    data: &Folder,
    input: u8,
    mut visit: impl FnMut(&Record) -> Result<()>,
) -> Result<()> {
    replay_lane(&data.path, input, data.lane.as_ref(), |finding| match finding {
        InputFinding::Intact(record) if record.session.input == input => visit(&record),
        _ => Ok(()),
    })
}
