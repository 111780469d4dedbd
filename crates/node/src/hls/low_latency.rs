//! What low-latency HLS adds: parts of segments, and a playlist that lists them.

use std::sync::Arc;
use std::time::{Duration, SystemTime};

use swarmcast_media::hls::{Head, MediaPlaylist, PartTerms};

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

    /// Says, after each generation, how long ago the stream began. Dates go by the video, but leap at a break.
    pub fn note_age(&mut self, age: Duration) {
        let (skipped, measured) = self.skipped;
        if self.broken && !self.open.is_empty() && measured != Some(self.next_number()) {
            self.skipped =
                (skipped.max(age.saturating_sub(self.next_start())), Some(self.next_number()));
        }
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
        let (listed, head) = self.playlist_head(0, edge.saturating_sub(PART_HOLD_BACK))?;
        let parts = Some(PartTerms { target: PART_TARGET, hold_back: PART_HOLD_BACK });
        let (mut playlist, (next, index)) =
            (MediaPlaylist::new(Head { parts, ..head }), self.next_part());
        for segment in listed {
            let number = segment.number;
            playlist.begin(segment.follows_break, Some(began + segment.skipped + segment.start));
            if number + LISTED_IN_PARTS >= next {
                segment.parts.list(&mut playlist, number, segment.begins_at_keyframe, folder);
            }
            let duration = segment.duration.max(LEAST_DURATION);
            playlist.segment(duration, format_args!("{folder}/{number}.ts"));
        }
        if !self.ended {
            if let Some(parts) = self.open_parts.as_ref().filter(|_| index > 0) {
                playlist.begin(self.broken, Some(began + self.skipped.0 + self.next_start()));
                parts.list(&mut playlist, next, self.open_begins_at_keyframe, folder);
            }
            playlist.next_part(format_args!("{folder}/{next}.{index}.ts"));
        }
        Some(playlist.finish(self.ended))
    }
}
