//! Turns generations into one endless stream for a media player.
//!
//! Players that read a pipe ignore a second initialisation segment, so they could not follow a
//! change of rendition or encoder in MP4. They can in MPEG-TS, so CMAF is remuxed as that. See journal 110.

use std::borrow::Cow;
use std::time::Duration;

use swarmcast_proto::Generation;

use crate::assembler::Placed;
use crate::mp4::{Codec, Init, Kind};
use crate::{Assembler, Container, Display, h264, ts};

/// What to make of a stream that is carried as CMAF. One that is MPEG-TS is never changed.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Format {
    /// MPEG-TS, unless it is encrypted, its codecs are not H.264 and AAC, or it has settings that MPEG-TS cannot say.
    #[default]
    Ts,
    /// The chunks as they were signed, with an initialisation segment whenever that changes.
    Mp4,
}

/// What a generation has completed, which may be nothing.
pub struct Output<'a> {
    /// Whole packets, or whole chunks.
    pub bytes: Cow<'a, [u8]>,
    /// A player can start at the first of them.
    pub keyframe: bool,
    /// What they are.
    pub container: Container,
    /// How long they take to play.
    pub duration: Duration,
    /// A jump in the timestamps of CMAF has been closed, as after a skip or a change of encoder.
    pub is_spliced: bool,
}

/// One player's view of the stream.
#[derive(Default)]
pub struct Remuxer {
    format: Format,
    assembler: Assembler,
    muxer: ts::Muxer,
    pcr: ts::PcrTracker,
    offset: i64,
}

impl Remuxer {
    /// For a player that has been given nothing yet.
    pub fn new(format: Format) -> Self {
        Self { format, ..Self::default() }
    }

    /// Takes the next generation that is played.
    pub fn push<'a>(&mut self, generation: &'a Generation) -> Output<'a> {
        let container = self.assembler.push(generation);
        self.output(container, generation.bytes(), generation.manifest().keyframe)
    }

    /// The same, for a generation that is given by its parts.
    pub fn push_bytes<'a>(&mut self, bytes: &'a [u8], keyframe: bool, follows: bool) -> Output<'a> {
        let container = self.assembler.push_bytes(bytes, keyframe, follows);
        self.output(container, bytes, keyframe)
    }

    /// The player was not given the last output, so what follows must stand alone.
    pub fn restart(&mut self) {
        self.assembler.forget_init();
    }

    fn output<'a>(&mut self, carried: Option<Container>, bytes: &'a [u8], key: bool) -> Output<'a> {
        let mut output = Output {
            bytes: Cow::Borrowed(&[]),
            keyframe: false,
            container: Container::Ts,
            duration: Duration::ZERO,
            is_spliced: false,
        };
        if carried == Some(Container::Ts) {
            let duration = self.pcr.elapsed_in(bytes);
            return Output { bytes: bytes.into(), keyframe: key, duration, ..output };
        }
        while let Some(Placed { chunk, init, is_new_init, offset }) = self.assembler.next_chunk() {
            output.keyframe |= output.bytes.is_empty() && chunk.keyframe;
            output.duration += chunk.duration(init);
            output.is_spliced |= std::mem::replace(&mut self.offset, offset) != offset;
            let out = output.bytes.to_mut();
            match remuxable(init).filter(|_| self.format == Format::Ts) {
                Some(video) => self.muxer.write(&chunk, video, init, offset, out),
                None => {
                    output.container = Container::Mp4;
                    out.extend(if is_new_init { &init.bytes[..] } else { &[] });
                    out.extend([chunk.event_boxes, chunk.bytes].concat());
                }
            }
        }
        output
    }
}

/// What H.264 and AAC may have that MPEG-TS cannot say, named for the broadcaster.
pub(crate) fn beyond_ts(init: &Init) -> Option<&'static str> {
    let turned =
        Display::of(&init.bytes).is_turned.then_some("a picture that is rotated or flipped");
    turned.or(init.audio.iter().find_map(|track| match &track.codec {
        Codec::Aac(config) => config.beyond_adts(),
        _ => None,
    }))
}

pub(crate) fn remuxable(init: &Init) -> Option<&h264::Config> {
    let codec = |kind| init.track(kind).map(|track| &track.codec);
    match (codec(Kind::Video)?, codec(Kind::Audio)) {
        _ if init.tracks.iter().any(|track| track.is_encrypted) || beyond_ts(init).is_some() => {
            None
        }
        (Codec::H264(video), Some(Codec::Aac(_)) | None) => Some(video),
        _ => None,
    }
}
