//! Reads one take of saved input, as the origin would have with no ladder.

use std::mem;
use std::time::Duration;

use anyhow::{Context, Result};
use swarmcast_media::objects::Label;
use swarmcast_media::ts::{Restamper, has_only_sound};
use swarmcast_media::{
    FlvTrackCutter, InputError, MediaTime, Omission, Part, SavedReader, TsHandling,
};
use swarmcast_proto::{Instant, TimeDelta};

use super::converter::Converter;
use super::slice::{Slice, Take};

/// What has been read is kept until something comes of it, in case ffmpeg must be given it instead.
const MAX_UNUSED_BYTES: usize = 32 << 20;
pub const NOT_COPIED: &str = "it is not H.264 and AAC, and ffmpeg is missing or cannot copy it";

pub struct TakeReader {
    take: Take,
    handling: TsHandling,
    cutter: FlvTrackCutter,
    tracks: TracksReader,
    /// Puts what each ffmpeg makes after the last one's.
    restamper: Restamper,
    /// How much of the take came before the present tracks.
    earlier: Duration,
    /// It waits for the next, so that the last can say what was left out.
    held: Option<Slice>,
    omissions: Vec<Omission>,
    /// Segments of HLS are passed on as they were saved, since they are read across takes.
    is_hls: Option<bool>,
}

impl TakeReader {
    pub fn new(take: Take, began: Instant, handling: TsHandling) -> Self {
        let (cutter, restamper, earlier, held, omissions) = Default::default();
        let tracks = TracksReader::new(began, handling);
        Self { take, handling, cutter, tracks, restamper, earlier, held, omissions, is_hls: None }
    }

    /// Takes bytes with when they came, or `None` at the end. After an error it is of no more use.
    pub fn push(&mut self, read: Option<(Instant, &[u8])>) -> Result<Vec<Slice>> {
        if *self
            .is_hls
            .get_or_insert_with(|| read.is_some_and(|it| Label::first_in(it.1).is_some()))
        {
            return Ok(Vec::from_iter(read.map(|it| Slice::new(self.take, unread(it)))));
        }
        let mut slices = Vec::from_iter(self.held.take());
        for stretch in self.cutter.push(read) {
            if stretch.has_new_tracks {
                self.end_tracks(&mut slices);
                self.tracks = TracksReader::new(stretch.came, self.handling);
                self.earlier =
                    slices.last().map_or(self.earlier, |it| it.part.start + it.part.duration);
                self.restamper.splice();
            }
            self.read(Some((stretch.came, &stretch.bytes)), &mut slices);
        }
        if read.is_some() {
            self.held = slices.pop();
            return Ok(slices);
        }
        self.end_tracks(&mut slices);
        match (slices.last_mut(), self.tracks.failure.take()) {
            (Some(last), _) => last.omissions = mem::take(&mut self.omissions),
            (None, Some(error)) => return Err(error),
            (None, None) => {}
        }
        Ok(slices)
    }

    fn end_tracks(&mut self, slices: &mut Vec<Slice>) {
        self.read(None, slices);
        self.omissions.extend(match &self.tracks.failure {
            Some(error) if error.downcast_ref() != Some(&InputError::NoStart) => {
                Some(Omission { what: Omission::A_PART.into(), why: Some(error.to_string()) })
            }
            _ => self.tracks.reader.omission(),
        });
    }

    fn read(&mut self, read: Option<(Instant, &[u8])>, slices: &mut Vec<Slice>) {
        let (parts, is_damaged) = self.tracks.push(read);
        for mut part in parts {
            part.start += self.earlier;
            if self.tracks.converter.is_some() {
                self.restamper.apply(&mut part.bytes);
                self.tracks.is_lone_sound |= part.keyframe && has_only_sound(&part.bytes);
            }
            let is_lone_sound = self.tracks.is_lone_sound;
            slices.push(Slice { is_damaged, is_lone_sound, ..Slice::new(self.take, part) });
        }
    }
}

fn unread((came, bytes): (Instant, &[u8])) -> Part {
    let (time, start, duration) = (MediaTime::from_ticks(0), Duration::ZERO, Duration::ZERO);
    let bytes = bytes.into();
    Part { rendition: 0, came, time, bytes, keyframe: false, frames: 0, start, duration }
}

/// Reads as much of a take as has the same tracks.
struct TracksReader {
    began: Instant,
    reader: SavedReader,
    unused: Vec<u8>,
    /// With the reader of its output.
    converter: Option<(Converter, SavedReader)>,
    has_keyframe: bool,
    is_lone_sound: bool,
    /// How many places of damage have been told of.
    damaged_places: u64,
    /// Nothing is read after it.
    failure: Option<anyhow::Error>,
}

impl TracksReader {
    fn new(began: Instant, handling: TsHandling) -> Self {
        let (unused, converter, has_keyframe, is_lone_sound, damaged_places, failure) =
            Default::default();
        let reader = SavedReader::new(handling);
        Self {
            began,
            reader,
            unused,
            converter,
            has_keyframe,
            is_lone_sound,
            damaged_places,
            failure,
        }
    }

    /// Returns the parts that are ready, and whether there was damage in or near them.
    fn push(&mut self, read: Option<(Instant, &[u8])>) -> (Vec<Part>, bool) {
        if self.failure.is_some() {
            return Default::default();
        }
        let mut parts = self.read(read).map_err(|it| self.failure = Some(it)).unwrap_or_default();
        parts.retain(|it| it.is_playable(&mut self.has_keyframe));
        let places = self.reader.damage().places;
        let is_damaged =
            !parts.is_empty() && mem::replace(&mut self.damaged_places, places) < places;
        (parts, is_damaged)
    }

    fn read(&mut self, read: Option<(Instant, &[u8])>) -> Result<Vec<Part>> {
        if self.converter.is_some() {
            return self.convert(read).context(NOT_COPIED);
        }
        if !self.has_keyframe && self.unused.len() < MAX_UNUSED_BYTES {
            self.unused.extend(read.map_or(&[][..], |(_, bytes)| bytes));
        }
        let parts = self.reader.push(read);
        if parts != Err(InputError::UnsupportedCodec) {
            return Ok(parts?);
        }
        let converter = Converter::start().context(NOT_COPIED)?;
        self.converter = Some((converter, SavedReader::new(TsHandling::Carry)));
        self.reader = SavedReader::new(TsHandling::Carry);
        let unused = mem::take(&mut self.unused);
        let mut parts = self.read(Some((read.map_or(self.began, |(came, _)| came), &unused)))?;
        if read.is_none() {
            parts.extend(self.read(None)?);
        }
        Ok(parts)
    }

    fn convert(&mut self, read: Option<(Instant, &[u8])>) -> Result<Vec<Part>> {
        let (converter, output) = self.converter.as_mut().expect("it was started");
        let (bytes, mut parts) = (read.map(|(came, it)| self.reader.retimed(came, it)), Vec::new());
        for read in converter.push(bytes.as_deref())? {
            parts.extend(output.push(Some((self.began, &read)))?);
        }
        if bytes.is_none() {
            parts.extend(output.push(None)?);
        }
        // ffmpeg does not say what it made each part from.
        for part in &mut parts {
            part.came = self.began + TimeDelta::micros(part.start.as_micros() as i64);
        }
        self.reader.count_as_written(&parts);
        Ok(parts)
    }
}
