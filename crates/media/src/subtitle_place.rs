//! Says how far a file of subtitles has got at a keyframe, for an origin that missed the first picture.

use swarmcast_proto::TimeDelta;

use crate::bytes::take_uint;
use crate::mp4::boxes;
use crate::{MediaTime, Part};

/// What the body of our `free` box begins with.
const SIGNATURE: &[u8] = b"cues";

/// It travels in a box that every player passes over.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SubtitlePlace {
    /// When the keyframe's chunk begins, by its own timestamps.
    pub time: MediaTime,
    /// The same on the clock of the file.
    pub position: TimeDelta,
}

impl SubtitlePlace {
    /// Puts it before the chunk of a `keyframe`, and so in that part's first generation.
    pub fn add_to(self, keyframe: &mut Part) {
        let [time, position] = [self.time.ticks(), self.position.as_micros()].map(i64::to_be_bytes);
        keyframe.insert_box(boxes::write(b"free", &[SIGNATURE, &time, &position]));
    }

    /// From the first bytes of a `keyframe`.
    pub fn read(keyframe: &[u8]) -> Option<Self> {
        let mut body = boxes::all(keyframe, b"free").find_map(|it| it.strip_prefix(SIGNATURE))?;
        let time = MediaTime::from_ticks(take_uint(&mut body, 8)? as i64);
        // An input's own box could say anything. No broadcast lasts for years.
        let micros = take_uint(&mut body, 8).filter(|&it| it < 1 << 48)?;
        Some(Self { time, position: TimeDelta::micros(micros as i64) })
    }
}
