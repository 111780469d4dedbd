//! What low-latency HLS adds: parts of segments, and a playlist that lists them.

use std::fmt::Write;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use super::parts::{PART_TARGET, Parts};
use super::{LEAST_DURATION, Lengths, Segmenter};

/// How far behind the newest part players are told to stay.
const PART_HOLD_BACK: Duration = Duration::from_secs(2);
/// The newest segments, whose parts are listed.
const LISTED_IN_PARTS: u64 = 4;

/// A part's place: its segment's number, and its own within that.
pub type PartNumber = (u64, usize);

impl Segmenter {
    /// One that cuts parts too, and numbers segments from `first` and breaks from `first_breaks`.
    pub fn low_latency(first: u64, first_breaks: u64) -> Self {
        let (lengths, open_parts) = (Lengths::Measuring, Some(Parts::default()));
        Self { first, first_breaks, lengths, open_parts, ..Self::default() }
    }

    /// The part that is growing.
    pub fn next_part(&self) -> PartNumber {
        (self.next_number(), self.open_parts.as_ref().map_or(0, |it| it.done.len()))
    }

    /// Whether the stream has ended.
    pub fn has_ended(&self) -> bool {
        self.ended
    }

    /// The part with this number, while it is kept.
    pub fn part(&self, (number, index): PartNumber) -> Option<Arc<[u8]>> {
        let parts = match self.done.iter().find(|it| it.number == number) {
            Some(segment) => Some(&segment.parts),
            None => self.open_parts.as_ref().filter(|_| number == self.next_number()),
        };
        Some(parts?.done.get(index)?.bytes.clone())
    }

    /// The playlist, whose files are in `folder`, of a stream that `began` then.
    pub fn low_latency_playlist(&self, folder: &str, began: SystemTime) -> Option<String> {
        let edge = self.next_start() + self.open_parts.as_ref()?.duration();
        let (listed, mut text) = self.playlist_head(6, 0, edge.saturating_sub(PART_HOLD_BACK))?;
        let _ = writeln!(
            text,
            "#EXT-X-PART-INF:PART-TARGET={:.3}\n\
             #EXT-X-SERVER-CONTROL:CAN-BLOCK-RELOAD=YES,HOLD-BACK={},PART-HOLD-BACK={}",
            PART_TARGET.as_secs_f64(),
            self.lengths.hold_back().as_secs(),
            PART_HOLD_BACK.as_secs(),
        );
        let (next, index) = self.next_part();
        let begin = |text: &mut String, follows_break: bool, start: Duration| {
            let mark = if follows_break { "#EXT-X-DISCONTINUITY\n" } else { "" };
            let date = humantime::format_rfc3339_millis(began + start);
            let _ = writeln!(text, "{mark}#EXT-X-PROGRAM-DATE-TIME:{date}");
        };
        for segment in listed {
            begin(&mut text, segment.follows_break, segment.start);
            if segment.number + LISTED_IN_PARTS >= next {
                segment.parts.list(&mut text, segment.number, segment.begins_at_keyframe, folder);
            }
            let (duration, number) =
                (segment.duration.max(LEAST_DURATION).as_secs_f64(), segment.number);
            let _ = writeln!(text, "#EXTINF:{duration:.3},\n{folder}/{number}.ts");
        }
        if self.ended {
            return Some(text + "#EXT-X-ENDLIST\n");
        }
        if let Some(parts) = self.open_parts.as_ref().filter(|_| index > 0) {
            begin(&mut text, self.broken, self.next_start());
            parts.list(&mut text, next, self.open_begins_at_keyframe, folder);
        }
        let hint = format!("#EXT-X-PRELOAD-HINT:TYPE=PART,URI=\"{folder}/{next}.{index}.ts\"\n");
        Some(text + &hint)
    }
}
