//! Turns saved input into files. It may be in many takes, from one origin or from two, and each is
//! put where it belongs on one timeline. See journal 1012.

use swarmcast_proto::{Instant, TimeDelta};

use crate::frame::millis;
use crate::mp4::{self, Kind, Unit};
use crate::ts::{BrokenLink, Packet, Restamper, Retimer};
use crate::{Container, Exported, Exporter, Format, Keyframe, MediaTime, Part};

/// No file is given a longer pause than this, whatever happened.
const MAX_PAUSE_TICKS: i64 = millis(600_000);
/// Timestamps and arrivals differ by this much in a stream that comes in real time.
const JITTER_TICKS: i64 = millis(1_000);
/// A picture that is due within this of the end of the last part follows it with nothing missing.
const NEXT_PICTURE_TICKS: i64 = millis(100);
/// Pictures that are this far apart are slides.
const SLIDE_TICKS: i64 = millis(1_000);

/// How a part stands to the one before it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Joint {
    /// It is the next of the same stream, by a clock that is this many ticks ahead. Two origins'
    /// copies of a stream have different clocks if their connections began at different times.
    Follows(i64),
    /// Something is missing between them, or another encoder has begun.
    Break,
    /// The same, in MPEG-TS that is to stay as it came.
    CarriedBreak,
}

/// When a picture came, and when its timestamps say that it is due.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct PictureTime {
    /// By any clock.
    pub came: Instant,
    /// By the stream's.
    pub due: MediaTime,
}

impl PictureTime {
    /// Of the first picture in `part`, if it has one with a timestamp.
    pub fn first_in(part: &Part) -> Option<Self> {
        let due = match part.container() {
            _ if part.frames == 0 => return None,
            Container::Mp4 => part.time,
            Container::Ts => {
                let mut packets = part.bytes.as_chunks().0.iter().map(Packet);
                MediaTime::from_ticks(packets.find(|it| it.starts_video_frame())?.dts_and_pts()?.0)
            }
        };
        Some(Self { came: part.came, due })
    }

    /// Whether the step from an `earlier` picture is time that passed, and no jump. Their arrivals
    /// tell. A slide show that is piped in has none to go by, but long steps are to be expected in it.
    pub fn follows_in_time(self, earlier: Self, is_slide: bool) -> bool {
        let step = self.due.ticks_after(earlier.due);
        let waited = millis((self.came - earlier.came).as_millis());
        (1..=MAX_PAUSE_TICKS).contains(&step) && (is_slide || (step - waited).abs() <= JITTER_TICKS)
    }
}

/// One recording, made of saved input and of runs that only the log has.
pub struct InputExporter {
    format: Format,
    exporter: Exporter,
    /// Puts each take of MPEG-TS after the one before.
    restamper: Restamper,
    /// Closes the jumps within it, unless it is to stay as it came.
    retimer: Option<Retimer>,
    /// The pauses between slides, in all. The retimer is told that they took that long to come.
    slide_pauses: TimeDelta,
    last: Option<LastPicture>,
    /// The timestamp of the last picture, while the log is being read.
    last_sent: Option<MediaTime>,
    /// If the log is of CMAF, whose chunks may lie in several generations.
    sent_chunks: Option<mp4::Framer>,
    /// The last part was of a take that need not stay as it came.
    is_restamped: bool,
    broken_link: Option<BrokenLink>,
}

/// The last part that had any picture.
struct LastPicture {
    time: PictureTime,
    ticks: i64,
    /// It had one, which was the first or came long after the one before.
    is_slide: bool,
}

impl InputExporter {
    /// For a recording of which nothing has been written yet.
    pub fn new(format: Format) -> Self {
        Self {
            format,
            exporter: Exporter::new(format),
            restamper: Restamper::default(),
            retimer: None,
            slide_pauses: TimeDelta::ZERO,
            last: None,
            last_sent: None,
            sent_chunks: None,
            is_restamped: false,
            broken_link: None,
        }
    }

    /// Takes the next part. After a break, that must be a keyframe.
    pub fn push(&mut self, mut part: Part, joint: Joint) -> Vec<Exported> {
        let mut ended = Vec::new();
        let lead = if let Joint::Follows(ticks) = joint { ticks } else { 0 };
        if !matches!(joint, Joint::Follows(_)) {
            let both = self.last.as_ref().zip(PictureTime::first_in(&part));
            let follows_gap = both.is_some_and(|(last, next)| {
                !(1..=last.ticks + NEXT_PICTURE_TICKS)
                    .contains(&next.due.ticks_after(last.time.due))
            });
            self.broken_link = None;
            ended = if follows_gap { self.mark_gap(&part, true) } else { ended };
        }
        let kept_lead = self.lead_if_in_time(&part, lead, matches!(joint, Joint::Follows(_)));
        if let Some(lead) = kept_lead {
            self.exporter.keep_clock(lead);
        }
        if !matches!(joint, Joint::Follows(_)) {
            self.set_restamped(joint == Joint::Break);
        }
        if part.container() == Container::Ts {
            match joint {
                Joint::Follows(lead) => self.restamper.move_back(lead),
                _ if kept_lead.is_some() => {}
                Joint::Break => {
                    self.restamper.splice();
                    self.retimer.get_or_insert_with(Retimer::new);
                }
                Joint::CarriedBreak => {
                    (self.restamper, self.retimer) = Default::default();
                    self.exporter.keep_bytes();
                }
            }
            self.broken_link.take_if(|it| it.apply(&mut part.bytes));
            self.restamper.apply(&mut part.bytes);
            if let Some(retimer) = &mut self.retimer {
                retimer.apply(part.came + self.slide_pauses, &mut part.bytes, part.keyframe);
            }
        }
        ended.extend(self.exporter.push_bytes(&part.bytes, part.keyframe));
        ended
    }

    /// Takes the next generation, which is a keyframe if it `begins_run`. Unless it `may_change`, it stays
    /// byte for byte.
    pub fn push_sent(
        &mut self,
        mut part: Part,
        begins_run: bool,
        may_change: bool,
    ) -> Vec<Exported> {
        let saved =
            self.last.take().map(|it| MediaTime::from_ticks(it.time.due.ticks() + it.ticks));
        self.last_sent = saved.or(self.last_sent);
        self.set_restamped(false);
        let step =
            Keyframe::at(&part).zip(self.last_sent).map(|(next, last)| next.due.ticks_after(last));
        let follows_gap =
            begins_run && step.is_some_and(|it| !(0..=NEXT_PICTURE_TICKS).contains(&it));
        let mut ended = if follows_gap { self.mark_gap(&part, may_change) } else { Vec::new() };
        self.last_sent = self.last_time_in(&part).or(self.last_sent);
        self.broken_link.take_if(|it| it.apply(&mut part.bytes));
        ended.extend(self.exporter.push_bytes(&part.bytes, part.keyframe));
        ended
    }

    /// A decoder would show an open group out of order after a gap. H.265 in MPEG-TS has a mark against
    /// that, and anything else begins another file. Returns what was held of the last. See journal 3106.
    fn mark_gap(&mut self, keyframe: &Part, may_change: bool) -> Vec<Exported> {
        self.broken_link = BrokenLink::at(&keyframe.bytes).filter(|_| may_change);
        if self.broken_link.is_some() || !Keyframe::at(keyframe).is_some_and(|it| it.is_open) {
            return Vec::new();
        }
        std::mem::replace(self, Self::new(self.format)).finish()
    }

    /// The timestamp of the last picture that begins in a generation.
    fn last_time_in(&mut self, part: &Part) -> Option<MediaTime> {
        let mut last = None;
        if part.keyframe {
            self.sent_chunks = (part.container() == Container::Mp4).then(mp4::Framer::default);
        }
        if let Some(chunks) = &mut self.sent_chunks {
            chunks.push(&part.bytes);
            while let Some(unit) = chunks.next_unit() {
                let Unit::Chunk(chunk) = unit else { continue };
                last = chunk
                    .samples
                    .iter()
                    .rfind(|it| it.kind == Kind::Video)
                    .map(|it| it.dts)
                    .or(last);
            }
        } else {
            let packets =
                part.bytes.as_chunks().0.iter().map(Packet).filter(|it| it.starts_video_frame());
            last = packets.filter_map(|it| Some(it.dts_and_pts()?.0)).next_back();
        }
        last.map(MediaTime::from_ticks)
    }

    /// The recording has ended: returns the files that were still held.
    pub fn finish(&mut self) -> Vec<Exported> {
        self.exporter.finish()
    }

    /// The restamper knows nothing of what has not passed through it.
    fn set_restamped(&mut self, is_restamped: bool) {
        if std::mem::replace(&mut self.is_restamped, is_restamped) != is_restamped {
            self.exporter.change_clock();
        }
    }

    /// If the step to this `part` is time that passed, returns the `lead` of its clock with any wraps of
    /// MPEG-TS's timestamps. Each take counts those only from its own start.
    fn lead_if_in_time(&mut self, part: &Part, lead: i64, follows: bool) -> Option<i64> {
        let time = PictureTime::first_in(part)?;
        let on_old_clock =
            PictureTime { due: MediaTime::from_ticks(time.due.ticks() - lead), ..time };
        let step = |last: &LastPicture| on_old_clock.due.ticks_after(last.time.due);
        let is_slide = part.frames == 1
            && self.last.as_ref().is_none_or(|it| step(it) >= SLIDE_TICKS || !follows);
        let ticks = millis(part.duration.as_millis() as i64);
        let last = self.last.replace(LastPicture { time, ticks, is_slide })?;
        let is_in_time = step(&last) >= last.ticks
            && (lead != 0 || on_old_clock.follows_in_time(last.time, last.is_slide && follows));
        if is_in_time && last.is_slide {
            self.slide_pauses += TimeDelta::micros(step(&last) * 100 / 9);
        }
        is_in_time.then(|| time.due.ticks() - last.time.due.ticks() - step(&last))
    }
}
