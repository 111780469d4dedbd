//! Says how far the stream's own clock moves with each stretch of its bytes. The origin cuts by that,
//! so the answer depends only on the bytes since the last keyframe, and never on how they were read.

use std::collections::BTreeMap;
use std::mem;

use swarmcast_proto::{Instant, Origin, TimeDelta};

use crate::frame::millis;
use crate::ts::{PACKET_BYTES, Packet, PesEnd};
use crate::{Container, MediaTime, Part, mp4};

/// Pictures this far apart are slides. Each is cut off as soon as it is whole, even a keyframe.
const SLIDE_TICKS: i64 = millis(300);

/// Some of a part's bytes, or none.
struct Step<'a> {
    bytes: &'a [u8],
    /// How far the clock moves once they have passed, if they end where that is known.
    advance: Option<TimeDelta>,
}

/// Follows one rendition.
#[derive(Default)]
pub struct FeedClock {
    picture: Option<Picture>,
    /// The first timestamp since that picture, on each other PID. Those keep time during a still.
    others: BTreeMap<u16, MediaTime>,
    /// How many ticks have been counted since that picture began.
    counted: i64,
}

/// The latest in MPEG-TS.
struct Picture {
    pid: u16,
    time: MediaTime,
    /// Since the one before. It is taken to last as long, so that its end need not wait for the next.
    interval: i64,
    end: PesEnd,
}

impl FeedClock {
    /// Gives the next `part` to the `origin`.
    pub fn feed(&mut self, origin: &mut Origin, now: Instant, part: &Part) {
        let Part { rendition, came, mut keyframe, mut frames, .. } = *part;
        for Step { bytes, advance } in self.steps(part) {
            if !bytes.is_empty() {
                let (keyframe, frames) = (mem::take(&mut keyframe), mem::take(&mut frames));
                origin.ingest_frames(now, rendition, came, bytes, keyframe, frames);
            }
            advance.into_iter().for_each(|by| origin.advance_feed(now, rendition, by));
        }
    }

    fn steps<'a>(&mut self, part: &'a Part) -> Vec<Step<'a>> {
        if part.container() == Container::Mp4 {
            let advance = TimeDelta::micros(part.duration.as_micros() as i64);
            return vec![Step { bytes: &part.bytes, advance: Some(advance) }];
        }
        let before_keyframe = part.keyframe.then(|| mem::take(self).picture).flatten();
        let (mut steps, mut from) = (Vec::new(), 0);
        let mut step_at = |place: usize, ticks: i64| {
            let bytes = &part.bytes[mem::replace(&mut from, place)..place];
            let advance = TimeDelta::micros(mp4::duration(ticks).as_micros() as i64);
            steps.push(Step { bytes, advance: Some(advance) });
        };
        for (nth, packet) in part.bytes.as_chunks().0.iter().map(Packet).enumerate() {
            if let Some(ticks) = self.on_start(packet, before_keyframe.as_ref()) {
                step_at(nth * PACKET_BYTES, ticks);
            }
            if let Some(ticks) = self.on_end(packet) {
                step_at((nth + 1) * PACKET_BYTES, ticks);
            }
        }
        steps.push(Step { bytes: &part.bytes[from..], advance: None });
        steps
    }

    /// The ticks that pass before `packet`, if it has a timestamp.
    fn on_start(&mut self, packet: Packet<'_>, before_keyframe: Option<&Picture>) -> Option<i64> {
        let (pid, time) = (packet.pid(), MediaTime::from_ticks(packet.dts_and_pts()?.0));
        if !packet.starts_video_frame() || self.picture.as_ref().is_some_and(|it| it.pid != pid) {
            let first = *self.others.entry(pid).or_insert(time);
            return Some(self.count_to(time.ticks_after(first)));
        }
        let since = |earlier: &Picture| time.ticks_after(earlier.time);
        let interval = self.picture.as_ref().map(since);
        let ticks = self.count_to(interval.unwrap_or(0));
        let interval = interval.or(before_keyframe.map(since).filter(|&it| it >= SLIDE_TICKS));
        let picture =
            Picture { pid, time, interval: interval.unwrap_or(0), end: PesEnd::default() };
        *self = Self { picture: Some(picture), ..Self::default() };
        Some(ticks)
    }

    /// The ticks that pass after `packet`, if it is known to end a picture.
    fn on_end(&mut self, packet: Packet<'_>) -> Option<i64> {
        let is_own = |it: &&mut Picture| it.pid == packet.pid() && !packet.payload().is_empty();
        let picture = self.picture.as_mut().filter(is_own)?;
        picture.end.push(packet);
        let interval = (picture.end.is_reached()?).then_some(picture.interval)?;
        Some(self.count_to(interval))
    }

    /// How much of these `ticks` since the picture has not been counted yet.
    fn count_to(&mut self, ticks: i64) -> i64 {
        let more = (ticks - self.counted).max(0);
        self.counted += more;
        more
    }
}
