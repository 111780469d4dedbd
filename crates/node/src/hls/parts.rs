//! The parts into which low-latency HLS cuts a segment.

use std::fmt::Write;
use std::sync::Arc;
use std::time::Duration;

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

    pub fn list(&self, text: &mut String, segment: u64, begins_at_keyframe: bool, folder: &str) {
        for (index, Part { duration, .. }) in self.done.iter().enumerate() {
            let mark = if index == 0 && begins_at_keyframe { ",INDEPENDENT=YES" } else { "" };
            let duration = duration.min(&PART_TARGET).as_secs_f64();
            let uri = format!("{folder}/{segment}.{index}.ts");
            let _ = writeln!(text, "#EXT-X-PART:DURATION={duration:.3},URI=\"{uri}\"{mark}");
        }
    }
}
