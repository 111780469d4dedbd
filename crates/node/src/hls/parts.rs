//! The parts into which low-latency HLS cuts a segment.

use std::sync::Arc;
use std::time::Duration;

use swarmcast_media::hls::MediaPlaylist;

/// No part is longer. nginx wakes those who wait for the same file only this often.
pub(super) const PART_TARGET: Duration = Duration::from_millis(500);

pub(super) struct Part {
    duration: Duration,
    pub bytes: Arc<[u8]>,
}

/// The parts of one segment.
#[derive(Default)]
pub(super) struct Parts {
    pub done: Vec<Part>,
}

impl Parts {
    /// Ends a part of a segment that has grown to `bytes` and `duration`.
    pub fn cut(&mut self, bytes: &[u8], duration: Duration) {
        let bytes = &bytes[self.done.iter().map(|it| it.bytes.len()).sum()..];
        if !bytes.is_empty() {
            self.done.push(Part { duration: duration - self.duration(), bytes: bytes.into() });
        }
    }

    /// Whether a segment of `duration` must not put another `frame` in its last part.
    pub fn is_due(&self, duration: Duration, frame: Duration) -> bool {
        duration - self.duration() + frame > PART_TARGET
    }

    pub fn duration(&self) -> Duration {
        self.done.iter().map(|it| it.duration).sum()
    }

    pub fn list(
        &self,
        playlist: &mut MediaPlaylist,
        segment: u64,
        begins_at_keyframe: bool,
        folder: &str,
    ) {
        for (index, Part { duration, .. }) in self.done.iter().enumerate() {
            let address = format_args!("{folder}/{segment}.{index}.ts");
            playlist.part(PART_TARGET.min(*duration), address, index == 0 && begins_at_keyframe);
        }
    }
}
