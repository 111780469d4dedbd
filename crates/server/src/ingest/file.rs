//! A recording in any container.

use std::fs::File;
use std::io::{self, Read};
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::process::Stdio;

use swarmcast_media::{InputError, is_fragmented_mp4, take_box_header, ts};
use swarmcast_proto::TimeDelta;

use super::ffmpeg::Ffmpeg;
use super::operator::Operator;
use super::source::{PipeReader, Source};
use super::{IngestError, IngestTimestamper, Rung};
use crate::clock;

/// More than a [`ts::Reader`] searches before it gives up.
const SAMPLE_BYTES: u64 = 128 << 10;

/// Its bytes as they are, if it is MPEG-TS or fragmented MP4.
pub fn open_as_it_is(path: &Path) -> io::Result<Option<impl Source + use<>>> {
    let (mut sample, mut reader) = (Vec::new(), ts::Reader::default());
    File::open(path)?.take(SAMPLE_BYTES).read_to_end(&mut sample)?;
    let verdict = reader.push(&sample).and_then(|_| reader.finish());
    let is_usable = verdict != Err(InputError::UnknownFormat) || is_fragmented_mp4(&sample);
    let (input, timestamper) = (File::open(path)?, IngestTimestamper::since(clock::now()));
    Ok(is_usable.then_some(PipeReader { input, timestamper }))
}

/// A file that ffmpeg reads for itself.
pub enum Recording {
    Named(String),
    /// It was given to us as standard input.
    Open(File),
}

impl Recording {
    pub fn at(path: &Path) -> io::Result<Self> {
        let name = path.to_str().ok_or_else(|| io::Error::other("its name is not UTF-8"))?;
        Ok(Self::Named(name.into()))
    }

    /// MPEG-TS that ffmpeg makes of it, `from` that far in.
    pub fn convert(
        &self,
        from: TimeDelta,
        ladder: &[Rung],
        operator: &Operator,
    ) -> Result<Ffmpeg, IngestError> {
        let (name, stdin) = match self {
            Self::Named(name) => (name.as_str(), Stdio::null()),
            Self::Open(file) => ("/dev/stdin", file.try_clone()?.into()),
        };
        let (url, position) = (format!("file:{name}"), format!("{}ms", from.as_millis()));
        let seek = ["-ss", &position].into_iter().filter(|_| from > TimeDelta::ZERO);
        let has_events = match self {
            Self::Named(name) => has_event_boxes(&File::open(name)?),
            Self::Open(file) => has_event_boxes(file),
        };
        let (_, mut ffmpeg) = Ffmpeg::spawn(seek.chain(["-i", &url]), stdin, ladder, operator)?;
        ffmpeg.unlisted_loss = has_events.then_some("a file's emsg cues, unless you pipe it in");
        Ok(ffmpeg)
    }
}

/// Whether it is MP4 with an `emsg` box. It reads only the boxes' headers.
fn has_event_boxes(file: &File) -> bool {
    let (mut at, mut header) = (0, [0; 16]);
    while file.read_exact_at(&mut header, at).is_ok() {
        let mut rest = &header[..];
        match take_box_header(&mut rest) {
            Some((kind, _)) if &kind == b"emsg" => return true,
            Some((kind, body_len)) if kind.iter().all(u8::is_ascii_alphanumeric) => {
                at = body_len.saturating_add(at + (header.len() - rest.len()) as u64);
            }
            _ => break,
        }
    }
    false
}
