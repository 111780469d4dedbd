//! Measures the sound that a stream has before its first keyframe, where no player can begin.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::frame::millis;
use crate::ts::{self, Packet};
use crate::{MediaTime, mp4};

/// Any muxer may put this much first, for an encoder's priming and for reordered pictures.
const USUAL_LEAD_TICKS: i64 = millis(250);

#[derive(Default)]
pub struct EarlySound {
    /// When each track began, by its PID or its id.
    starts: BTreeMap<u32, i64>,
    /// In MP4, how far that sound has got.
    end: Option<i64>,
    has_started: bool,
    /// From the first sound to the first keyframe, once that has come, if it is more than usual.
    pub length: Option<Duration>,
}

impl EarlySound {
    pub fn push_ts(&mut self, ts::Chunk { packets, keyframe }: &ts::Chunk) {
        if self.has_started {
            return;
        }
        let all = packets.as_chunks().0.iter().map(Packet);
        let mut frames = all.filter_map(|it| Some((it.pid(), it.dts_and_pts()?.1)));
        if !keyframe {
            return frames.for_each(|(pid, pts)| _ = self.starts.entry(pid.into()).or_insert(pts));
        }
        let Some(map) = ts::program_map(packets) else { return self.start(None) };
        self.starts.retain(|&own, _| map.sound_streams().any(|(_, pid)| own == u32::from(pid)));
        self.start(frames.find(|&(pid, _)| Some(pid) == map.leading_pid()).map(|(_, pts)| pts));
    }

    pub fn push_mp4(&mut self, chunk: &mp4::Chunk) {
        if self.has_started {
            return;
        }
        if chunk.keyframe {
            // A muxer may stretch the first picture back to zero, so its time shows nothing.
            return self.start(self.end);
        }
        for sample in chunk.samples.iter().filter(|it| it.kind == mp4::Kind::Audio) {
            self.starts.entry(sample.track_id).or_insert(sample.dts);
            self.end = Some(sample.end);
        }
    }

    fn start(&mut self, time: Option<i64>) {
        let lead =
            |&sound| Some(MediaTime::from_ticks(time?).ticks_after(MediaTime::from_ticks(sound)));
        let longest = self.starts.values().filter_map(lead).max();
        self.length = longest.filter(|&it| it > USUAL_LEAD_TICKS).map(mp4::duration);
        self.has_started = true;
    }
}
