//! Puts CMAF chunks together again from generations, and places them on one unbroken timeline.
//!
//! Timestamps jump after a skip, when an encoder or the origin starts again, and perhaps between
//! renditions. The player has already waited for whatever time that took, so the jump is closed.

use std::ops::Range;

use swarmcast_proto::{Generation, GenerationId};

use crate::captions::CaptionQueue;
use crate::frame::{Language, TICKS_PER_S, millis};
use crate::mp4::{Chunk, Codec, Framer, Init, Kind, OWN_BRANDS, Unit, boxes, with_durations};
use crate::sound_pace::{SoundPace, SoundRun};
use crate::{CaptionPair, Container, MediaTime, TimedEvent, aac};

/// Renditions that reorder frames differently have decoding times this far apart, and no jump.
const MAX_STEP_TICKS: i64 = millis(250);
/// Muxers send sound up to this long after its picture.
const MAX_SOUND_LAG_TICKS: i64 = millis(1_000);
/// No muxer sends sound this long before its picture.
const MAX_SOUND_LEAD_TICKS: i64 = millis(5_000);
const ROUNDING_TICKS: i64 = millis(2);
/// Where the timeline begins, which leaves room for a track that starts a little earlier.
const START_TICKS: i64 = millis(1_000);

/// What a browser is given.
#[derive(Clone, Debug)]
pub enum Segment {
    /// An initialisation segment that differs from the last.
    Init {
        /// `ftyp` and `moov`.
        bytes: Vec<u8>,
        /// Such as `video/mp4; codecs="avc1.64001f,mp4a.40.2"`.
        media_type: String,
        /// The keys that it is encrypted with, unless it announces them in a `pssh` box.
        key_ids: Vec<[u8; 16]>,
        /// The language of each sound track that could be [chosen](Assembler::choose_audio), as in ISO 639-2.
        languages: Vec<String>,
    },
    /// A whole chunk.
    Chunk {
        /// `moof` and `mdat`. Or one ADTS frame, at time zero, of sound that is not as it was declared.
        bytes: Vec<u8>,
        /// Decoding can begin with it.
        keyframe: bool,
        /// The seconds to add to its timestamps.
        offset_s: f64,
        /// Each of its tracks begins where that track ended, with no gap or overlap.
        is_seamless: bool,
        /// When the leading track's first and last frames are shown, on the player's timeline, if it has any.
        first_frame_s: Option<f64>,
        /// See `first_frame_s`.
        last_frame_s: Option<f64>,
    },
    /// Captions that follow on from the last, with their times on the player's timeline.
    Captions {
        /// In the order in which they are shown. There may be none.
        pairs: Vec<CaptionPair>,
        /// All up to these seconds have now been given.
        until_s: f64,
    },
    /// An event, with its time on the player's timeline.
    Event(TimedEvent),
}

/// One player's view of the stream.
#[derive(Default)]
pub struct Assembler {
    /// `None` while a keyframe is awaited.
    container: Option<Container>,
    last: Option<GenerationId>,
    framer: Framer,
    /// The initialisation segment that the player has.
    given_init: Vec<u8>,
    offset: i64,
    /// Where on the timeline the video and the audio have got to.
    ends: [Option<i64>; 2],
    /// When on the timeline the last picture was decoded.
    last_picture: i64,
    /// Where on the timeline the sound that is not as it was declared has got to.
    boxed_sound_end: Option<i64>,
    /// Since a gap, no chunk has shown where the leading track is.
    is_unplaced: bool,
    /// The next picture is known not to have jumped.
    keeps_clock: bool,
    /// The last chunk had no picture, in a stream that has one.
    is_sound_alone: bool,
    /// Of the last chunk.
    is_seamless: bool,
    captions: CaptionQueue,
    has_captions: bool,
    pace: SoundPace,
}

/// A chunk, and what a player needs with it.
pub(crate) struct Placed<'a> {
    pub chunk: Chunk,
    pub init: &'a Init,
    pub is_new_init: bool,
    /// The ticks to add to its timestamps.
    pub offset: i64,
}

impl Assembler {
    /// One that gives a single sound track, as a browser needs.
    pub fn for_browser() -> Self {
        let mut assembler = Self::default();
        assembler.choose_audio(0, "");
        assembler
    }

    /// Gives only one sound track, from the next keyframe on: that with this index, unless only others have this
    /// `language`, or else the first. The language is as in ISO 639-2, or empty.
    pub fn choose_audio(&mut self, index: usize, language: &str) {
        let language = language.as_bytes().try_into().ok().and_then(Language::from_letters);
        self.framer.only_audio = Some((index, language.map(Language::canonical)));
    }

    /// Takes the next generation that is played, and says what it is in. After a gap, chunks begin
    /// again with the first that is whole.
    pub fn push(&mut self, generation: &Generation) -> Option<Container> {
        let follows = self.last.replace(generation.id()).map(GenerationId::next);
        let follows = follows == Some(generation.id());
        self.push_bytes(generation.bytes(), generation.manifest().keyframe, follows)
    }

    /// The same, for a generation that is given by its parts.
    pub fn push_bytes(&mut self, bytes: &[u8], keyframe: bool, follows: bool) -> Option<Container> {
        if keyframe || !follows {
            self.framer.skip();
            self.is_unplaced = true;
        }
        if keyframe {
            self.container = Some(Container::of(bytes));
        }
        match self.container? {
            Container::Mp4 => self.framer.push(bytes),
            Container::Ts => self.given_init.clear(),
        }
        self.container
    }

    /// Gives nothing more before a keyframe, for a decoder that cannot conceal a loss.
    pub fn await_keyframe(&mut self) {
        self.container = None;
    }

    /// What is ready, in order.
    pub fn segments(&mut self) -> Vec<Segment> {
        let mut segments = Vec::new();
        while let Some(Placed { mut chunk, init, is_new_init, offset }) = self.next_chunk() {
            segments.extend(is_new_init.then(|| Segment::Init {
                bytes: init.bytes.clone(),
                media_type: init.media_type(),
                key_ids: init.unannounced_key_ids(),
                languages: init.audio.iter().map(|it| it.language.canonical().code()).collect(),
            }));
            let leading_kind = init.leading_kind();
            let sound_id = init.track(Kind::Audio).map_or(0, |it| it.id);
            if let Some(run) = sound_run(&chunk, init, offset) {
                let timescale = u64::from(init.timescale_of(sound_id).unwrap_or(0));
                let length = timescale * u64::from(run.frame_samples) / u64::from(run.sample_rate);
                self.pace.follow(&run, || {
                    let shortened = with_durations(&chunk.bytes, sound_id, length as u32);
                    shortened.map(|it| chunk.bytes = it).is_some()
                });
            }
            let offset = offset + self.pace.shift;
            let leading = chunk.samples.iter().filter(|it| it.kind == leading_kind);
            let times = leading.map(|it| it.pts + offset);
            let [first_frame_s, last_frame_s] =
                [times.clone().min(), times.max()].map(|it| it.map(seconds));
            let usual_from = chunk.span(Kind::Audio).map_or(i64::MIN, |it| it.start);
            let mut later_sound = Vec::new();
            for (ticks, bytes) in chunk.boxed_sound(sound_id) {
                let list = if ticks < usual_from { &mut segments } else { &mut later_sound };
                list.push(Segment::Chunk {
                    bytes,
                    keyframe: false,
                    offset_s: seconds(ticks.saturating_add(offset)),
                    is_seamless: true,
                    first_frame_s: None,
                    last_frame_s: None,
                });
            }
            let captions = self.captions_in(&chunk, offset);
            let events = chunk.events().filter(|it| it.scheme != TimedEvent::ADTS);
            let events = Vec::from_iter(events.map(|event| {
                let time = MediaTime::from_ticks(event.time.ticks().saturating_add(offset));
                Segment::Event(TimedEvent { time, ..event })
            }));
            let (Chunk { bytes, keyframe, samples, .. }, is_seamless) = (chunk, self.is_seamless);
            segments.extend((!samples.is_empty()).then_some(Segment::Chunk {
                bytes,
                keyframe,
                offset_s: seconds(offset),
                is_seamless,
                first_frame_s,
                last_frame_s,
            }));
            segments.append(&mut later_sound);
            segments.extend(captions.into_iter().chain(events));
        }
        segments
    }

    /// `None` until the stream has shown that it has any.
    fn captions_in(&mut self, chunk: &Chunk, offset: i64) -> Option<Segment> {
        let Codec::H264(config) = &self.framer.init.as_ref()?.track(Kind::Video)?.codec else {
            return None;
        };
        for sample in chunk.samples.iter().filter(|it| it.kind == Kind::Video) {
            self.captions.push(sample.pts + offset, config, &chunk.bytes[sample.data.clone()]);
        }
        let until = chunk.span(Kind::Video)?.end + offset;
        let pairs = self.captions.take_before(until);
        self.has_captions |= !pairs.is_empty();
        self.has_captions.then(|| Segment::Captions { pairs, until_s: seconds(until) })
    }

    pub(crate) fn keep_clock(&mut self, lead: i64) {
        if self.container == Some(Container::Mp4) {
            (self.offset, self.keeps_clock) = (self.offset - lead, true);
        }
    }

    pub(crate) fn forget_init(&mut self) {
        self.given_init.clear();
    }

    pub(crate) fn next_chunk(&mut self) -> Option<Placed<'_>> {
        let chunk = loop {
            if let Unit::Chunk(chunk) = self.framer.next_unit()?
                && self.place(&chunk, self.framer.init.as_ref()?.leading_kind())
            {
                break chunk;
            }
        };
        let init = self.framer.init.as_ref()?;
        let is_new_init = init.bytes != self.given_init;
        if is_new_init {
            self.given_init.clone_from(&init.bytes);
        }
        Some(Placed { chunk, init, is_new_init, offset: self.offset })
    }

    /// From where the picture ended to where the sound has got to, if that went on alone. That may have been
    /// some chunks ago, since slides that a ladder held can come one after another.
    fn lone_sound(&self) -> Option<Range<i64>> {
        let (picture_end, sound_end) = self.ends[0].zip(self.ends[1].max(self.boxed_sound_end))?;
        let least = if self.is_sound_alone { MAX_STEP_TICKS } else { MAX_SOUND_LEAD_TICKS };
        (sound_end > picture_end + least).then_some(picture_end..sound_end)
    }

    /// Whether a picture at `start` only ends a time in which the sound went on alone.
    fn is_bridged(&self, start: i64) -> bool {
        self.lone_sound().is_some_and(|it| {
            (it.start..it.end + MAX_SOUND_LAG_TICKS).contains(&(start + self.offset))
        })
    }

    /// Whether the picture begins while the one before is still said to last, and the sound goes on.
    /// The packager guesses how long a still lasts, and a ladder holds a few pictures until it ends.
    fn cuts_still_short(&self, [picture, sound]: &[Option<Range<i64>>; 2]) -> bool {
        let ([Some(picture_end), Some(sound_end)], Some(picture)) = (self.ends, picture) else {
            return false;
        };
        (self.last_picture + 1..picture_end).contains(&(picture.start + self.offset))
            && sound.iter().all(|it| it.start + self.offset > sound_end - MAX_STEP_TICKS)
    }

    /// If the leading track has jumped, all are shifted alike, by the least that makes none step
    /// back. Returns whether the chunk has a place.
    fn place(&mut self, chunk: &Chunk, leading: Kind) -> bool {
        let earlier_offset = self.offset;
        let spans = [Kind::Video, Kind::Audio].map(|kind| chunk.span(kind));
        if let Some(span) = &spans[leading as usize] {
            let step =
                self.ends[leading as usize].map(|end| span.start.abs_diff(end - self.offset));
            if !std::mem::take(&mut self.keeps_clock)
                && step.is_none_or(|step| step > MAX_STEP_TICKS as u64)
                && !self.is_bridged(span.start)
                && !self.cuts_still_short(&spans)
            {
                let shifts = spans.iter().zip(self.ends).filter_map(|(span, end)| {
                    Some(end.unwrap_or(START_TICKS) - span.as_ref()?.start)
                });
                // Sound that went on alone must not step back either, though this chunk may have none.
                let next_sound = spans[1].as_ref().unwrap_or(span).start;
                let after_lone_sound = self.lone_sound().map(|it| it.end - next_sound);
                self.offset = shifts.chain(after_lone_sound).max().unwrap_or(0);
            }
        } else if self.is_unplaced {
            return false;
        }
        self.is_sound_alone = spans[leading as usize].is_none();
        let steps = spans.iter().zip(self.ends);
        let mut steps = steps.filter_map(|(it, end)| Some(it.as_ref()?.start + self.offset - end?));
        self.is_seamless =
            self.offset == earlier_offset && steps.all(|it| it.abs() < ROUNDING_TICKS);
        for (end, span) in self.ends.iter_mut().zip(spans) {
            // Clamped, so that absurd durations cannot add up to an overflow.
            *end = span.map(|span| (span.end + self.offset).clamp(0, 1 << 56)).or(*end);
        }
        if let Some(last) = chunk.samples.iter().rfind(|it| it.kind == Kind::Video) {
            self.last_picture = last.dts + self.offset;
        }
        if let Some((_, ticks, adts)) = chunk.all_boxed_sound().last() {
            let len = aac::AdtsHeader::parse(&adts).and_then(aac::AdtsHeader::ticks).unwrap_or(0);
            self.boxed_sound_end = Some(ticks.saturating_add(self.offset + len).clamp(0, 1 << 56));
        }
        self.is_unplaced = false;
        true
    }
}

/// Only AAC's frames are known to be of one length. Sound that the origin has packaged is in step already.
fn sound_run(chunk: &Chunk, init: &Init, offset: i64) -> Option<SoundRun> {
    if boxes::find(&init.bytes, &[b"ftyp"]) == Some(OWN_BRANDS) {
        return None;
    }
    let Codec::Aac(config) = &init.track(Kind::Audio)?.codec else { return None };
    let span = chunk.span(Kind::Audio).map(|it| it.start + offset..it.end + offset)?;
    let frames = chunk.samples.iter().filter(|it| it.kind == Kind::Audio).count();
    Some(SoundRun {
        span,
        frames,
        frame_samples: config.frame_samples,
        sample_rate: config.sample_rate(),
    })
}

fn seconds(ticks: i64) -> f64 {
    ticks as f64 / TICKS_PER_S as f64
}
