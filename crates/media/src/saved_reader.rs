//! Reads saved input. Unlike a live one, it has its jumps closed before it is packaged, since the
//! packager drops sound that lags behind a leap of the picture's as too old to play.

use swarmcast_proto::Instant;

use crate::flv::{self, Role, Tag};
use crate::frame::millis;
use crate::jumps::JumpCloser;
use crate::ledger::Ledger;
use crate::ts::{self, Retimer};
use crate::{Container, Damage, InputError, InputReader, Omission, Part, TsHandling};

/// Sound that begins this far from the picture that it came with is on another clock.
const MAX_SKEW_TICKS: i64 = millis(9_000);

/// Turns one unbroken stretch of saved bytes into [`Part`]s.
pub struct SavedReader {
    reader: InputReader,
    /// `None` if MPEG-TS is to stay so.
    packager: Option<InputReader>,
    is_ts: bool,
    has_keyframe: bool,
    retimer: Retimer,
    /// Without sound, a leap may be a slide's length, which is for the exporter to judge.
    has_sound: bool,
    is_flv: Option<bool>,
    tags: flv::Framer,
    flv_clock: FlvClock,
    ledger: Ledger,
    /// It finds the frames for the ledger, until any of the MPEG-TS is carried as it came.
    counter: Option<ts::Demuxer>,
    /// Its last picture is not known to be whole.
    is_cut: bool,
}

impl SavedReader {
    /// For a stream of which nothing has been read.
    pub fn new(handling: TsHandling) -> Self {
        Self {
            reader: InputReader::new(TsHandling::Carry),
            packager: (handling != TsHandling::Carry).then(|| InputReader::new(handling)),
            is_ts: false,
            has_keyframe: false,
            retimer: Retimer::new(),
            has_sound: false,
            is_flv: None,
            tags: flv::Framer::default(),
            flv_clock: FlvClock { jumps: JumpCloser::with_leaps(), picture: None, skew: None },
            ledger: Ledger::default(),
            counter: Some(ts::Demuxer::default()),
            is_cut: false,
        }
    }

    /// Takes bytes with when they came, or `None` at the end. FLV must begin with all of its header.
    pub fn push(&mut self, read: Option<(Instant, &[u8])>) -> Result<Vec<Part>, InputError> {
        let parts = match read {
            Some((came, bytes)) => {
                let bytes = self.retimed(came, bytes);
                self.reader.push(came, &bytes)?
            }
            None => self.reader.finish()?,
        };
        if self.is_flv == Some(true) {
            self.count_as_written(&parts);
        }
        self.is_ts |= parts.iter().any(|it| it.container() == Container::Ts);
        let Some(packager) = self.packager.as_mut().filter(|_| self.is_ts) else {
            return Ok(parts);
        };
        let (mut packaged, mut frames) = (Vec::new(), Vec::new());
        for Part { came, mut bytes, keyframe, .. } in parts {
            self.has_sound |= keyframe
                && ts::program_map(&bytes).is_some_and(|it| it.sound_streams().count() > 0);
            if self.has_sound {
                self.retimer.apply(came, &mut bytes, keyframe);
            }
            self.has_keyframe |= keyframe;
            if let Some(counter) = self.counter.as_mut().filter(|_| self.has_keyframe) {
                counter.push(came, &bytes, &mut frames);
            }
            packaged.extend(packager.push(came, &bytes)?);
        }
        if read.is_none() {
            packaged.extend(packager.finish()?);
            self.is_cut = self.counter.as_mut().is_some_and(|it| it.break_off(&mut frames));
        }
        frames.iter().for_each(|it| self.ledger.read(it));
        self.counter.take_if(|_| packaged.iter().any(|it| it.container() == Container::Ts));
        self.count_as_written(&packaged);
        Ok(packaged)
    }

    /// Counts FLV as read, and closes its jumps. It is for a caller that has something else read that.
    pub fn retimed(&mut self, came: Instant, bytes: &[u8]) -> Vec<u8> {
        let is_start = self.is_flv.is_none();
        if !*self.is_flv.get_or_insert(bytes.starts_with(flv::SIGNATURE)) {
            return bytes.into();
        }
        let mut out = if is_start { flv::HEADER.into() } else { Vec::new() };
        self.tags.push(came, bytes, |tag| {
            let (at, offset) = (out.len(), self.flv_clock.offset_for(tag));
            self.ledger.read_tag(tag, tag.dts + offset);
            out.extend(tag.whole);
            flv::shift_timestamps(&mut out[at..], offset);
        });
        out
    }

    /// Takes what was made of [`Self::retimed`].
    pub fn count_as_written(&mut self, parts: &[Part]) {
        parts.iter().for_each(|it| self.ledger.write(it));
    }

    /// After the end: what was read, and is in no part.
    pub fn omission(&self) -> Option<Omission> {
        let dropped =
            self.packager.as_ref().filter(|_| self.is_ts).unwrap_or(&self.reader).dropped();
        let unlisted = dropped.contains(&ts::UNLISTED).then(|| Omission {
            what: ts::UNLISTED.into(),
            why: Some("only an export as MPEG-TS can hold it".into()),
        });
        let cut = (self.is_cut && self.counter.is_some()).then(|| Omission {
            what: "the last picture".into(),
            why: Some("the input seems to stop in the middle of it".into()),
        });
        self.counter.as_ref().and_then(|_| self.ledger.omission(dropped)).or(unlisted).or(cut)
    }

    /// The damage so far.
    pub fn damage(&self) -> Damage {
        self.reader.damage()
    }
}

impl Part {
    /// Whether it is of the first rendition, and no earlier than its first keyframe, of which it takes note.
    pub fn is_playable(&self, has_keyframe: &mut bool) -> bool {
        *has_keyframe |= self.keyframe && self.rendition == 0;
        *has_keyframe && self.rendition == 0
    }
}

/// Says what to add to each of FLV's timestamps.
struct FlvClock {
    jumps: JumpCloser,
    /// When the last picture came, and its own timestamp.
    picture: Option<(Instant, i64)>,
    /// What puts the sound on the picture's clock, once there are both.
    skew: Option<i64>,
}

impl FlvClock {
    fn offset_for(&mut self, tag: Tag<'_>) -> i64 {
        match (tag.role(), self.picture) {
            (Role::Frame { .. }, _) if tag.is_video() => {
                self.picture = Some((tag.came, tag.dts));
                if self.skew.is_none() {
                    self.jumps = JumpCloser::with_leaps();
                }
                self.jumps.on_picture(tag.came, tag.dts)
            }
            (Role::Frame { .. }, Some((came, dts))) => {
                let apart = dts + millis((tag.came - came).as_millis()) - tag.dts;
                let skew =
                    *self.skew.get_or_insert(if apart.abs() > MAX_SKEW_TICKS { apart } else { 0 });
                skew + self.jumps.on_sound(0, tag.came, tag.dts + skew)
            }
            _ => self.jumps.offset(),
        }
    }
}
