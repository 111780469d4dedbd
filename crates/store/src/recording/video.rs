//! Reads a folder as video that can be exported, and gathers what had to be left out of it.

use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::{Duration, UNIX_EPOCH};

use crate::log::input::Cover;
use anyhow::Result;
use swarmcast_media::Omission;
use swarmcast_media::objects::{Label, RecordingReader, Timeline};
use swarmcast_proto::Instant;

use super::folder::Folder;
use super::folder_reader::{self, Choice, Notes, TRY_THE_LOG};
use super::hls_input::{self, HAS_OTHERS};
use super::slice::{Slice, Take};
use super::take_reader::NOT_COPIED;

const TRY_THE_INPUT: &str = "The saved input may have video that the log lacks: export that with no \
    --rendition, and no `rendition` in the configuration file.";

/// What the reader of an export should know about a folder.
pub struct Account {
    pub notes: Notes,
    /// The takes that have lost something for no known reason.
    pub short_takes: Vec<Take>,
    /// The notes name pictures that were saved, and cannot be exported.
    pub omits_pictures: bool,
    /// For each take of HLS, the dates of the segments before which some may be missing.
    pub hls_holes: BTreeMap<Take, Vec<Instant>>,
}

/// Shows `visit` each slice in turn, until it fails. A run that followed an HLS playlist is given as
/// the video in its segments.
pub fn read(
    folder: &Folder,
    choice: Choice,
    visit: impl FnMut(Slice) -> Result<()>,
) -> Result<Account> {
    let (Choice::Input(input, _) | Choice::Rendition(input)) = choice;
    let mut reader = VideoReader {
        folder,
        input,
        timeline: None,
        visit,
        take: None,
        last_read: None,
        segments: None,
        hls_holes: BTreeMap::new(),
        omissions: Vec::new(),
    };
    let mut notes = folder_reader::read(folder, choice, |slice| reader.push(slice))?;
    reader.end_take()?;
    if let Some(timeline) = &reader.timeline {
        notes.losses.extend(hls_input::describe_jumps(timeline));
        notes.losses.extend(timeline.others().map(|_| HAS_OTHERS.into()));
    }
    if matches!(choice, Choice::Rendition(_))
        && (notes.has_lost_video || !reader.omissions.is_empty())
        && !Cover::with_input_in(&folder.path, &[]).is_empty()
    {
        notes.losses.insert(TRY_THE_INPUT.into());
    }
    let mut short_takes = Vec::new();
    let omits_pictures =
        notes.has_unusable_input || reader.omissions.iter().any(|it| it.1.has_pictures());
    for ((take, began), omission) in reader.omissions {
        let began = UNIX_EPOCH + Duration::from_micros((began - Instant::ZERO).as_micros() as u64);
        let began = humantime::format_rfc3339_seconds(began);
        let remedy = if matches!(take, Take::Saved { .. }) && !reader.hls_holes.contains_key(&take)
        {
            " --raw writes all of it."
        } else {
            ""
        };
        notes.losses.insert(format!("Of the input of {began}, {omission}.{remedy}"));
        notes
            .losses
            .extend((omission.why.as_deref() == Some(NOT_COPIED)).then(|| TRY_THE_LOG.into()));
        short_takes.extend(omission.why.is_none().then_some(take));
    }
    Ok(Account { notes, short_takes, omits_pictures, hls_holes: reader.hls_holes })
}

struct VideoReader<'a, V> {
    folder: &'a Folder,
    input: u8,
    /// Of the saved segments of HLS, once any has been met.
    timeline: Option<Rc<Timeline>>,
    visit: V,
    /// The take that is being read, and when it began.
    take: Option<(Take, Instant)>,
    /// Of the last slice. It differs if a later run has gone on with the same HLS segments.
    last_read: Option<Take>,
    segments: Option<RecordingReader>,
    hls_holes: BTreeMap<Take, Vec<Instant>>,
    omissions: Vec<((Take, Instant), Omission)>,
}

impl<V: FnMut(Slice) -> Result<()>> VideoReader<'_, V> {
    fn push(&mut self, mut slice: Slice) -> Result<()> {
        let Slice { take, part, omissions, .. } = &mut slice;
        if self.last_read.replace(*take) != Some(*take)
            && !self.segments.as_mut().is_some_and(|it| it.resume(&part.bytes))
        {
            self.end_take()?;
            if self.timeline.is_none() && Label::first_in(&part.bytes).is_some() {
                self.timeline = Some(hls_input::timeline(self.folder, self.input)?.into());
            }
            self.segments =
                RecordingReader::of(&part.bytes, self.timeline.clone().unwrap_or_default());
        }
        let dated = *self.take.get_or_insert((*take, part.came));
        self.omissions.extend(omissions.drain(..).map(|it| (dated, it)));
        let Some(segments) = &mut self.segments else { return (self.visit)(slice) };
        let parts = segments.push(part.came, &part.bytes, part.keyframe);
        let sent_as = slice.sent_as;
        parts
            .into_iter()
            .try_for_each(|it| (self.visit)(Slice { sent_as, ..Slice::new(dated.0, it) }))
    }

    fn end_take(&mut self) -> Result<()> {
        let Some((dated, segments)) = self.take.take().zip(self.segments.take()) else {
            return Ok(());
        };
        self.hls_holes.insert(dated.0, segments.holes());
        let (parts, omissions) = segments.finish();
        self.omissions.extend(omissions.into_iter().map(|it| (dated, it)));
        parts.into_iter().try_for_each(|part| (self.visit)(Slice::new(dated.0, part)))
    }
}
