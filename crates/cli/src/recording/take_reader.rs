//! Reads one take of saved input, as the origin would have with no ladder.

use std::mem;

use anyhow::{Context, Result};
use swarmcast_media::{InputError, Part, SavedReader, TsHandling};
use swarmcast_proto::{Instant, TimeDelta};

use super::converter::Converter;
use super::slice::{Slice, Take};

/// What has been read is kept until something comes of it, in case ffmpeg must be given it instead.
const MAX_UNUSED_BYTES: usize = 32 << 20;
const NOT_COPIED: &str = "it is not H.264 and AAC, and ffmpeg is missing or cannot copy it";

pub struct TakeReader {
    take: Take,
    began: Instant,
    reader: SavedReader,
    unused: Vec<u8>,
    converter: Option<Converter>,
    has_keyframe: bool,
    /// How many places of damage have been told of.
    damaged_places: u64,
}

impl TakeReader {
    pub fn new(take: Take, began: Instant, handling: TsHandling) -> Self {
        let (reader, unused) = (SavedReader::new(handling), Vec::new());
        Self {
            take,
            began,
            reader,
            unused,
            converter: None,
            has_keyframe: false,
            damaged_places: 0,
        }
    }

    /// Takes bytes with when they came, or `None` at the end. After an error it is of no more use.
    pub fn push(&mut self, read: Option<(Instant, &[u8])>) -> Result<Vec<Slice>> {
        let mut parts = self.read(read)?;
        parts.retain(|part| {
            self.has_keyframe |= part.keyframe && part.rendition == 0;
            self.has_keyframe && part.rendition == 0
        });
        let places = self.reader.damage().places;
        let is_damaged =
            !parts.is_empty() && mem::replace(&mut self.damaged_places, places) < places;
        Ok(parts.into_iter().map(|part| Slice { take: self.take, part, is_damaged }).collect())
    }

    fn read(&mut self, read: Option<(Instant, &[u8])>) -> Result<Vec<Part>> {
        let bytes = read.map(|(_, bytes)| bytes);
        if self.converter.is_some() {
            return self.convert(bytes).context(NOT_COPIED);
        }
        if !self.has_keyframe && self.unused.len() < MAX_UNUSED_BYTES {
            self.unused.extend(bytes.unwrap_or_default());
        }
        let parts = self.reader.push(read);
        if parts != Err(InputError::UnsupportedCodec) {
            return Ok(parts?);
        }
        self.converter = Some(Converter::start().context(NOT_COPIED)?);
        self.reader = SavedReader::new(TsHandling::Carry);
        let unused = mem::take(&mut self.unused);
        let mut parts = self.read(Some((self.began, &unused)))?;
        if read.is_none() {
            parts.extend(self.read(None)?);
        }
        Ok(parts)
    }

    fn convert(&mut self, bytes: Option<&[u8]>) -> Result<Vec<Part>> {
        let mut parts = Vec::new();
        let converter = self.converter.as_mut().expect("it was started");
        for read in converter.push(bytes)? {
            parts.extend(self.reader.push(Some((self.began, &read)))?);
        }
        if bytes.is_none() {
            parts.extend(self.reader.push(None)?);
        }
        // ffmpeg does not say what it made each part from.
        for part in &mut parts {
            part.came = self.began + TimeDelta::micros(part.start.as_micros() as i64);
        }
        Ok(parts)
    }
}
