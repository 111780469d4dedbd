//! A recording in any container.

use std::fs::File;
use std::io::{self, Read};
use std::path::Path;

use swarmcast_media::{InputError, is_fragmented_mp4, ts};

use super::ffmpeg::{self, Ffmpeg};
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

/// MPEG-TS that ffmpeg makes of it.
pub fn convert(path: &Path, ladder: &[Rung]) -> Result<impl Source + use<>, IngestError> {
    ffmpeg::require("file")?;
    let name = path.to_str().ok_or_else(|| io::Error::other("its name is not UTF-8"))?;
    let (url, output) = (format!("file:{name}"), ffmpeg::output_options(ladder));
    let (watchdog, ffmpeg) = Ffmpeg::source(["-i", &url].into_iter().chain(output.split(' ')), "")?;
    // The closure keeps the watchdog for as long as the stream is read.
    Ok(ffmpeg.started()?.inspect(move |_| _ = &watchdog))
}
