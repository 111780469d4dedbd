//! Counts the frames that are read against those that are written, so that none is lost in silence.
//! See journal 1863.

use std::fmt;

use crate::flv::{Role, Tag};
use crate::frame::Elementary;
use crate::mp4::{self, Unit};
use crate::ts::Packet;
use crate::{Container, Part, h264};

const PICTURES: &str = "pictures";

/// Something that was recorded, and is not in an export.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Omission {
    /// Such as "20 pictures".
    pub what: String,
    /// `None` if no cause is known.
    pub why: Option<String>,
}

impl Omission {
    /// What is left out when a stream cannot be read on.
    pub const A_PART: &str = "a part";

    /// Whether more than sound, or the end of a picture, is left out.
    pub fn has_pictures(&self) -> bool {
        self.what.contains(PICTURES) || self.what == Self::A_PART
    }
}

impl fmt::Display for Omission {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let why = self.why.as_deref().unwrap_or("the cause is unknown, so please report it");
        write!(f, "{} had to be left out: {why}", self.what)
    }
}

/// Of one stream's first rendition. It counts from the first keyframe, before which nothing can be played.
#[derive(Default)]
pub(crate) struct Ledger {
    /// When the first keyframe was due, until the sound has got that far.
    start: Option<i64>,
    last_picture: Option<i64>,
    config: Option<h264::Config>,
    /// Those read, less those written.
    pictures: i64,
    sounds: i64,
    /// Frames of FLV's further tracks of sound.
    further_sounds: i64,
    chunks: mp4::Framer,
}

impl Ledger {
    pub fn read(&mut self, item: &Elementary) {
        match item {
            Elementary::VideoConfig(0, config) => self.config = Some(config.clone()),
            Elementary::Video(0, frame) if !self.lacks_slice(&frame.data) => {
                self.read_picture(frame.dts, frame.keyframe)
            }
            Elementary::Audio(_, frame) => self.read_sound(frame.dts),
            _ => {}
        }
    }

    /// The same for FLV, in any codec.
    pub fn read_tag(&mut self, tag: Tag<'_>, dts: i64) {
        let coded = tag.coded();
        let is_h264 = coded.as_ref().is_some_and(|it| it.codec == Some(*b"avc1"));
        let data = coded.map_or(&[][..], |it| it.data);
        match tag.role() {
            Role::FurtherTrack if !tag.is_video() => self.further_sounds += 1,
            Role::Config if is_h264 => self.config = h264::Config::parse(data),
            _ if data.is_empty() || (is_h264 && self.lacks_slice(data)) => {}
            Role::Frame { keyframe, .. } if tag.is_video() => self.read_picture(dts, keyframe),
            Role::Frame { .. } => self.read_sound(dts),
            _ => {}
        }
    }

    fn lacks_slice(&self, sample: &[u8]) -> bool {
        self.config.as_ref().is_some_and(|it| it.lacks_slice(sample))
    }

    fn read_picture(&mut self, dts: i64, keyframe: bool) {
        if self.last_picture.is_none() {
            self.start = keyframe.then_some(dts);
        }
        if keyframe || self.last_picture.is_some() {
            (self.pictures, self.last_picture) = (self.pictures + 1, Some(dts));
        }
    }

    fn read_sound(&mut self, dts: i64) {
        let has_gone_back = self.last_picture < self.start;
        self.start.take_if(|start| dts >= *start || has_gone_back);
        self.sounds += i64::from(self.last_picture.is_some() && self.start.is_none());
    }

    /// MPEG-TS must have each frame of sound in a PES packet of its own.
    pub fn write(&mut self, part: &Part) {
        if part.rendition != 0 {
            return;
        }
        self.pictures -= i64::from(part.frames);
        if part.container() == Container::Ts {
            let packets = part.bytes.as_chunks().0.iter().map(Packet);
            let sounds = packets.filter(|it| it.starts_pes() && !it.starts_video_frame());
            return self.sounds -= sounds.count() as i64;
        }
        self.chunks.push(&part.bytes);
        while let Some(unit) = self.chunks.next_unit() {
            if let (Unit::Chunk(chunk), Some(init)) = (unit, &self.chunks.init) {
                let count = chunk.samples_of(&init.audio).len() + chunk.all_boxed_sound().count();
                self.sounds -= count as i64;
            }
        }
    }

    /// What is missing at the stream's end, where the packager has said that it `dropped` these.
    pub fn omission(&self, dropped: &[&str]) -> Option<Omission> {
        let sounds = self.sounds.max(0) + self.further_sounds;
        let counts = [(self.pictures, PICTURES), (sounds, "frames of sound")];
        let missing = counts.iter().filter(|(count, _)| *count > 0);
        let what = Vec::from_iter(missing.map(|(count, name)| format!("{count} {name}")));
        let dropped = match dropped {
            [] if self.pictures.max(self.sounds) <= 0 => &["further sound tracks"],
            dropped => dropped,
        };
        let why =
            (!dropped.is_empty()).then(|| format!("it cannot hold {}", dropped.join(", or ")));
        (!what.is_empty()).then(|| Omission { what: what.join(" and "), why })
    }
}
