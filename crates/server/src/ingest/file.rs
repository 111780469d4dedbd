//! A recording in any container.

use std::fs::File;
use std::io::{self, Read, Seek};
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::process::Stdio;
use std::thread;
use std::time::Duration;

use swarmcast_media::ts::StalePictures;
use swarmcast_media::{
    InputError, InputReader, Part, TsHandling, is_fragmented_mp4, longest_fragment,
    take_box_header, ts,
};
use swarmcast_proto::TimeDelta;

use super::ffmpeg::Ffmpeg;
use super::file_start::FileStart;
use super::operator::Operator;
use super::parameter_sets::ParameterSets;
use super::source::{PipeReader, Source};
use super::{IngestError, IngestTimestamper, Rung};
use crate::clock;

/// More than a [`ts::Reader`] searches before it gives up.
const SAMPLE_BYTES: u64 = 128 << 10;
/// Newcomers cannot start on longer fragments, so ffmpeg takes those apart.
const LONGEST_FRAGMENT: Duration = Duration::from_millis(4_500);
/// So many are looked at: over an hour, unless the muxer cuts them short anyway.
const SAMPLE_FRAGMENTS: usize = 2_000;

/// Its bytes as they are, if it is MPEG-TS or MP4 in short fragments.
pub fn open_as_it_is(path: &Path) -> io::Result<Option<impl Source + use<>>> {
    let (mut sample, mut reader) = (Vec::new(), ts::Reader::default());
    File::open(path)?.take(SAMPLE_BYTES).read_to_end(&mut sample)?;
    let verdict = reader.push(&sample).and_then(|_| reader.finish());
    let is_usable = verdict != Err(InputError::UnknownFormat) || is_fragmented_mp4(&sample);
    let (input, timestamper) = (File::open(path)?, IngestTimestamper::since(clock::now()));
    Ok((is_usable && !has_long_fragments(&input)).then_some(PipeReader { input, timestamper }))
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

    /// The file, if it is MPEG-TS.
    fn open_ts(&self) -> io::Result<Option<File>> {
        let input = match self {
            Self::Named(name) => File::open(name)?,
            Self::Open(file) => file.try_clone()?,
        };
        let mut sample = [0; 4 * ts::PACKET_BYTES];
        let is_ts = input.read_exact_at(&mut sample, 0).is_ok()
            && sample.chunks(ts::PACKET_BYTES).all(|packet| packet[0] == ts::SYNC);
        Ok(is_ts.then_some(input))
    }

    /// Whether it is MPEG-TS with sound that begins late. One ffmpeg that read it all would leave that out.
    pub fn has_late_sound(
        &self,
        ladder: &[Rung],
        operator: &Operator,
    ) -> Result<bool, IngestError> {
        Ok(self.open_ts()?.is_some()
            && self.convert(TimeDelta::ZERO, ladder, operator)?.misses_sound())
    }

    /// Its bytes in real time, as an encoder would send them, if it is MPEG-TS. If it `seeks`, and
    /// whenever the `start` moves, it goes on from the first keyframe that is not yet due.
    pub fn as_live(
        &self,
        start: &FileStart,
        mut seeks: bool,
    ) -> io::Result<Option<impl Source + use<>>> {
        let Some(mut input) = self.open_ts()? else { return Ok(None) };
        input.rewind()?;
        let (mut reader, start) = (InputReader::new(TsHandling::Carry), start.clone());
        let mut began = start.begin();
        let reads = PipeReader { input, timestamper: IngestTimestamper::since(began) };
        let parts = reads.map(Some).chain([None]).flat_map(move |read| {
            let parts = match read {
                Some(read) => read.map(|(came, bytes)| reader.push(came, &bytes)),
                None => Ok(reader.finish()),
            };
            match parts.and_then(|it| it.map_err(io::Error::other)) {
                Ok(parts) => parts.into_iter().map(Ok).collect(),
                Err(error) => vec![Err(error)],
            }
        });
        let (mut sets, mut first_keyframe) = (ParameterSets::default(), None);
        let mut pace = move |mut part: Part| {
            sets.add_to(&mut part);
            seeks |= std::mem::replace(&mut began, start.begin()) != began;
            // Nothing before the first keyframe is played, so the schedule counts from there.
            first_keyframe = first_keyframe.or(part.keyframe.then_some(part.start));
            let position = part.start.saturating_sub(first_keyframe.unwrap_or(part.start));
            let due = began + TimeDelta::micros(position.as_micros() as i64);
            seeks &= !part.keyframe || due < clock::now();
            (!seeks).then(|| {
                thread::sleep(clock::until(due));
                (due, part.bytes)
            })
        };
        Ok(Some(parts.filter_map(move |part| part.map(&mut pace).transpose())))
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
        let (_, mut ffmpeg) =
            Ffmpeg::spawn(seek.chain(["-i", &url]), stdin, ladder, Default::default(), operator)?;
        ffmpeg.reads_file = true;
        ffmpeg.repeats = (!ladder.is_empty()).then(|| StalePictures::new(ladder.len()));
        ffmpeg.unlisted_loss = has_events.then_some("a file's emsg cues, unless you pipe it in");
        Ok(ffmpeg)
    }
}

/// Whether it is MP4 with an `emsg` box.
fn has_event_boxes(file: &File) -> bool {
    boxes_in(file).any(|(kind, _)| &kind == b"emsg")
}

/// Whether it is MP4 with fragments that would be too old by the time that they were whole.
pub fn has_long_fragments(file: &File) -> bool {
    let read = |place: Range<u64>| {
        let mut bytes = vec![0; (place.end - place.start).min(SAMPLE_BYTES) as usize];
        file.read_exact_at(&mut bytes, place.start).ok().map(|()| bytes)
    };
    let all = |wanted| {
        boxes_in(file).filter(move |(kind, _)| kind == wanted).filter_map(|(_, place)| read(place))
    };
    let longest = |moov: Vec<u8>| longest_fragment(&moov, all(b"moof").take(SAMPLE_FRAGMENTS));
    all(b"moov").next().and_then(longest) > Some(LONGEST_FRAGMENT)
}

/// The type and the place of each box, if it is MP4. It reads only their headers.
fn boxes_in(file: &File) -> impl Iterator<Item = ([u8; 4], Range<u64>)> {
    let (mut at, mut header) = (0, [0; 16]);
    std::iter::from_fn(move || {
        file.read_exact_at(&mut header, at).ok()?;
        let mut rest = &header[..];
        let (kind, body_len) = take_box_header(&mut rest)?;
        let end = body_len.saturating_add(at + (header.len() - rest.len()) as u64);
        kind.iter()
            .all(u8::is_ascii_alphanumeric)
            .then(|| (kind, std::mem::replace(&mut at, end)..end))
    })
}
