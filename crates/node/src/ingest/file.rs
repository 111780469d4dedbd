//! A recording in any container, as MPEG-TS.

use std::fs::File;
use std::io::{self, Read};
use std::path::Path;

use super::ffmpeg::{self, Ffmpeg, REPACK};
use super::source::{PipeReader, Source};
use super::{IngestError, IngestTimestamper};
use crate::clock;
use crate::ts::{Reader, TsError};

/// More than a [`Reader`] searches before it gives up.
const SAMPLE_BYTES: u64 = 128 << 10;

/// MPEG-TS is read as it is, and needs no ffmpeg.
pub fn open(path: &Path) -> Result<Box<dyn Source>, IngestError> {
    let (mut sample, mut reader) = (Vec::new(), Reader::default());
    File::open(path)?.take(SAMPLE_BYTES).read_to_end(&mut sample)?;
    let verdict = reader.push(&sample).and_then(|_| reader.finish());
    if verdict != Err(TsError::NotTs) {
        return Ok(Box::new(PipeReader {
            input: File::open(path)?,
            timestamper: IngestTimestamper::since(clock::now()),
        }));
    }
    ffmpeg::require("file")?;
    let name = path.to_str().ok_or_else(|| io::Error::other("its name is not UTF-8"))?;
    let url = format!("file:{name}");
    let arguments = ["-i", &url].into_iter().chain(REPACK.split(' '));
    let (watchdog, ffmpeg) = Ffmpeg::source(arguments, "")?;
    // The closure keeps the watchdog for as long as the stream is read.
    Ok(Box::new(ffmpeg.started()?.inspect(move |_| _ = &watchdog)))
}
