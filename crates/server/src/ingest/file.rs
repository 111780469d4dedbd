//! A recording in any container.

use std::fs::File;
use std::io::{self, Read};
use std::path::Path;
use std::process::Stdio;

use swarmcast_media::{InputError, is_fragmented_mp4, ts};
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
        Ok(Ffmpeg::spawn(seek.chain(["-i", &url]), stdin, ladder, operator)?.1)
    }
}
