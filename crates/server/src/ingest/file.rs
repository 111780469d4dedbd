//! A recording in any container.

use std::fs::File;
use std::io::{self, Read, Seek};
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::process::Stdio;
use std::sync::OnceLock;
use std::thread;
use std::time::Duration;

use swarmcast_media::{
    Display, InputError, InputReader, Part, TsHandling, is_fragmented_mp4, longest_fragment,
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

/// The index of a whole day at 60 pictures a second is shorter.
const MAX_MOOV_BYTES: u64 = 256 << 20;

/// Its bytes as they are, if it is MPEG-TS or MP4 in short fragments.
pub fn open_as_it_is(path: &Path) -> io::Result<Option<impl Source + use<>>> {
    let (mut sample, mut reader) = (Vec::new(), ts::Reader::default());
    File::open(path)?.take(SAMPLE_BYTES).read_to_end(&mut sample)?;
    let verdict = reader.push(&sample).and_then(|_| reader.finish());
    let is_usable = verdict != Err(InputError::UnknownFormat) || is_fragmented_mp4(&sample);
    let (input, timestamper) = (File::open(path)?, IngestTimestamper::since(clock::now()));
    Ok((is_usable && !has_unfit_fragments(&input)).then_some(PipeReader { input, timestamper }))
}

/// A file that ffmpeg reads for itself.
pub struct Recording {
    place: Place,
    /// Once a copy has been asked for.
    copying: OnceLock<Copying>,
}

enum Place {
    Named(String),
    /// It was given to us as standard input.
    Open(File),
}

/// What it takes for a copy in MPEG-TS to be shown as the file is.
struct Copying {
    /// For ffmpeg.
    options: Vec<String>,
    losses: Vec<&'static str>,
}

impl Recording {
    pub fn at(path: &Path) -> io::Result<Self> {
        let name = path.to_str().ok_or_else(|| io::Error::other("its name is not UTF-8"))?;
        Ok(Self { place: Place::Named(name.into()), copying: OnceLock::new() })
    }

    /// One that is our standard input.
    pub fn open(file: File) -> Self {
        Self { place: Place::Open(file), copying: OnceLock::new() }
    }

    fn file(&self) -> io::Result<File> {
        match &self.place {
            Place::Named(name) => File::open(name),
            Place::Open(file) => file.try_clone(),
        }
    }

    /// The file, if it is MPEG-TS.
    fn open_ts(&self) -> io::Result<Option<File>> {
        let input = self.file()?;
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
        operator: &Operator,
    ) -> io::Result<Option<impl Source + use<>>> {
        let Some(mut input) = self.open_ts()? else { return Ok(None) };
        input.rewind()?;
        let (mut reader, start) = (InputReader::new(TsHandling::Carry), start.clone());
        let (mut began, operator) = (start.begin(), operator.clone());
        let reads = PipeReader { input, timestamper: IngestTimestamper::since(began) };
        let parts = reads.map(Some).chain([None]).flat_map(move |read| {
            let parts = match read {
                Some(read) => read.map(|(came, bytes)| reader.push(came, &bytes)),
                None => Ok(reader.finish()),
            };
            operator.warn_of_early_sound(&mut reader);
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
        let copying = self.copying.get().filter(|_| ladder.is_empty());
        let options = copying.map_or(&[][..], |it| &it.options);
        let mut ffmpeg = self.spawn(from, options, ladder, operator)?;
        ffmpeg.reads_file = true;
        let events =
            has_event_boxes(&self.file()?).then_some("a file's emsg cues, unless you pipe it in");
        ffmpeg
            .unlisted_losses
            .extend(copying.iter().flat_map(|it| &it.losses).copied().chain(events));
        Ok(ffmpeg)
    }

    /// Finds what its container says of the picture, and a copy would not. Fails if no copy could.
    pub fn prepare_copy(&self, operator: &Operator) -> Result<(), IngestError> {
        let copy = self.spawn(TimeDelta::ZERO, &[], &[], operator)?;
        let Some((codec, look)) = copy.picture() else { return Ok(()) };
        let display = display_of(&self.file()?);
        if display.is_turned || look.is_rotated {
            return Err(IngestError::ShownOtherwise("rotated or flipped"));
        }
        let mut copying = Copying { options: Vec::new(), losses: look.uncarried.clone() };
        copying.losses.extend(display.is_cropped.then_some(Display::CROPPING));
        match (copy.look_of_output()?.and_then(|it| look.missing_from(&it)), &*codec) {
            (None, _) => {}
            (Some(settings), "h264" | "hevc") => {
                copying.options = vec!["-bsf:v".into(), format!("{codec}_metadata={settings}")];
            }
            (Some(settings), _) if settings.contains("aspect") => {
                return Err(IngestError::ShownOtherwise(
                    "in other proportions than it is shown in",
                ));
            }
            (Some(_), _) => copying.losses.push("the colours that the file's container names"),
        }
        self.copying.get_or_init(|| copying);
        Ok(())
    }

    fn spawn(
        &self,
        from: TimeDelta,
        options: &[String],
        ladder: &[Rung],
        operator: &Operator,
    ) -> Result<Ffmpeg, IngestError> {
        let (name, stdin) = match &self.place {
            Place::Named(name) => (name.as_str(), Stdio::null()),
            Place::Open(file) => ("/dev/stdin", file.try_clone()?.into()),
        };
        let (url, position) = (format!("file:{name}"), format!("{}ms", from.as_millis()));
        let seek = ["-ss", &position].into_iter().filter(|_| from > TimeDelta::ZERO);
        let options = seek.chain(["-i", &url]).chain(options.iter().map(String::as_str));
        Ok(Ffmpeg::spawn(options, stdin, ladder, Default::default(), operator)?.1)
    }
}

/// What it says of its picture, if it is MP4.
fn display_of(file: &File) -> Display {
    let moov = boxes_in(file).find(|(kind, _)| kind == b"moov").and_then(|(_, place)| {
        let mut bytes =
            vec![0; Some(place.end - place.start).filter(|&it| it <= MAX_MOOV_BYTES)? as usize];
        file.read_exact_at(&mut bytes, place.start).ok().map(|()| bytes)
    });
    Display::of(&moov.unwrap_or_default())
}

/// Whether it is MP4 with an `emsg` box.
fn has_event_boxes(file: &File) -> bool {
    boxes_in(file).any(|(kind, _)| &kind == b"emsg")
}

/// Whether it is MP4 with fragments that would be too old by the time that they were whole, or that
/// do not say when they begin, as in Smooth Streaming.
pub fn has_unfit_fragments(file: &File) -> bool {
    let read = |place: Range<u64>| {
        let mut bytes = vec![0; (place.end - place.start).min(SAMPLE_BYTES) as usize];
        file.read_exact_at(&mut bytes, place.start).ok().map(|()| bytes)
    };
    let all = |wanted| {
        boxes_in(file).filter(move |(kind, _)| kind == wanted).filter_map(|(_, place)| read(place))
    };
    let longest = |moov: Vec<u8>| longest_fragment(&moov, all(b"moof").take(SAMPLE_FRAGMENTS));
    let is_untimed = |moof: Vec<u8>| !moof.windows(4).any(|it| it == b"tfdt");
    all(b"moof").next().is_some_and(is_untimed)
        || all(b"moov").next().and_then(longest) > Some(LONGEST_FRAGMENT)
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
