//! Cuts the stream into HLS segments (RFC 8216), for phones and televisions. Each segment is a run
//! of generations, byte for byte, and as a rule begins at a keyframe.

use std::collections::VecDeque;
use std::fmt::Write;
use std::sync::Arc;
use std::time::Duration;

use swarmcast_proto::{Generation, GenerationId};

use crate::ts::Packet;

/// A keyframe sooner than this does not begin a segment.
const SHORTEST: Duration = Duration::from_millis(900);
/// A segment is cut here even if no keyframe has come.
const LONGEST: (Duration, usize) = (Duration::from_secs(12), 16 << 20);
/// A program clock that moves further than this between readings has been reset.
const LONGEST_CLOCK_STEP: Duration = Duration::from_secs(1);
/// Segments in the playlist. Twice as many are kept, for players that hold an older playlist.
const LISTED: usize = 6;
/// Players give up on a playlist with too little in it.
const ENOUGH_TO_START: usize = 2;

struct Segment {
    number: u64,
    /// How many breaks in the timeline come before its first byte.
    breaks: u64,
    follows_break: bool,
    duration: Duration,
    bytes: Arc<Vec<u8>>,
}

/// The newest segments, and the one that is growing.
#[derive(Default)]
pub struct Segmenter {
    done: VecDeque<Segment>,
    open: Vec<u8>,
    open_duration: Duration,
    /// The generation and the clock reading that the next ones should follow.
    last: Option<GenerationId>,
    clock: Option<(u16, Duration)>,
    broken: bool,
    longest: Duration,
    ended: bool,
}

impl Segmenter {
    pub fn push(&mut self, generation: &Generation) {
        self.push_bytes(generation.id(), generation.manifest().keyframe, generation.bytes());
    }

    fn push_bytes(&mut self, id: GenerationId, keyframe: bool, bytes: &[u8]) {
        let expected = self.last.map(GenerationId::next);
        let steps = self.read_clock(bytes);
        if expected != Some(id) || steps.contains(&None) {
            self.cut();
            (self.last, self.broken) = (None, !self.done.is_empty());
            if !keyframe {
                return;
            }
        }
        // The time up to a generation's first reading is the last frame of the one before.
        let mut steps = steps.into_iter().map(Option::unwrap_or_default);
        self.open_duration += steps.next().filter(|_| self.last.is_some()).unwrap_or_default();
        let full = self.open_duration >= LONGEST.0 || self.open.len() >= LONGEST.1;
        if full || (keyframe && self.open_duration >= SHORTEST) {
            self.cut();
        }
        self.open_duration += steps.sum::<Duration>();
        self.open.extend_from_slice(bytes);
        self.last = Some(id);
    }

    /// How far each reading of the program clock is from the one before; `None` for a jump.
    fn read_clock(&mut self, bytes: &[u8]) -> Vec<Option<Duration>> {
        let packets = bytes.as_chunks().0.iter().map(Packet);
        let readings = packets.filter_map(|packet| Some((packet.pid(), packet.clock()?)));
        let mut steps = Vec::new();
        for (pid, reading) in readings {
            let (_, before) = self.clock.replace((pid, reading)).unwrap_or((pid, reading));
            steps.push(reading.checked_sub(before).filter(|&step| step <= LONGEST_CLOCK_STEP));
        }
        steps
    }

    fn cut(&mut self) {
        if self.open.is_empty() {
            return;
        }
        let follows_break = std::mem::take(&mut self.broken);
        let (number, breaks) = self.done.back().map_or((0, 0), |it| (it.number + 1, it.breaks));
        let duration = std::mem::take(&mut self.open_duration);
        self.longest = self.longest.max(duration);
        if self.done.len() == 2 * LISTED {
            self.done.pop_front();
        }
        let (breaks, bytes) = (breaks + u64::from(follows_break), std::mem::take(&mut self.open));
        self.done.push_back(Segment {
            number,
            breaks,
            follows_break,
            duration,
            bytes: bytes.into(),
        });
    }

    /// There will be no more.
    pub fn end(&mut self) {
        self.cut();
        self.ended = true;
    }

    /// The playlist, once there is enough to play.
    pub fn playlist(&self) -> Option<String> {
        let listed = self.done.range(self.done.len().saturating_sub(LISTED)..);
        let first =
            listed.clone().next().filter(|_| self.ended || listed.len() >= ENOUGH_TO_START)?;
        let mut text = format!(
            "#EXTM3U\n#EXT-X-VERSION:3\n#EXT-X-TARGETDURATION:{}\n\
             #EXT-X-MEDIA-SEQUENCE:{}\n#EXT-X-DISCONTINUITY-SEQUENCE:{}\n",
            self.longest.as_secs_f64().round().max(1.0),
            first.number,
            first.breaks - u64::from(first.follows_break),
        );
        for Segment { number, follows_break, duration, .. } in listed {
            let mark = if *follows_break { "#EXT-X-DISCONTINUITY\n" } else { "" };
            let _ = write!(text, "{mark}#EXTINF:{:.3},\nhls/{number}.ts\n", duration.as_secs_f64());
        }
        Some(text + if self.ended { "#EXT-X-ENDLIST\n" } else { "" })
    }

    pub fn segment(&self, number: u64) -> Option<Arc<Vec<u8>>> {
        self.done.iter().find(|it| it.number == number).map(|it| it.bytes.clone())
    }
}

#[cfg(test)]
mod tests {
    use swarmcast_proto::Epoch;

    use super::*;
    use crate::ts::samples::clock_reading;

    /// Half a second for each letter: `K` is a keyframe, `-` was skipped, and `R` is a keyframe
    /// from an encoder that has started again.
    fn segmented(script: &str) -> Segmenter {
        let (mut segmenter, mut time_ms) = (Segmenter::default(), 0);
        for (seq, letter) in (0..).zip(script.chars()) {
            time_ms = if letter == 'R' { 0 } else { time_ms + 500 };
            let id = GenerationId { epoch: Epoch::default(), seq };
            if letter != '-' {
                segmenter.push_bytes(id, letter != 'p', &clock_reading(time_ms * 90));
            }
        }
        segmenter
    }

    /// The playlist's durations, with `|` for a break.
    fn outline(segmenter: &Segmenter) -> String {
        let playlist =
            segmenter.playlist().unwrap().replace("#EXT-X-DISCONTINUITY\n", "#EXTINF:|\n");
        playlist.lines().filter_map(|line| line.strip_prefix("#EXTINF:")).collect()
    }

    #[test]
    fn segments_run_from_keyframe_to_keyframe_and_are_not_too_short() {
        assert!(segmented("ppKpppKp").playlist().is_none());
        let segmenter = segmented("ppKpppKKKp");
        assert_eq!(outline(&segmenter), "2.000,1.000,");
        assert!(segmenter.playlist().unwrap().contains("TARGETDURATION:2\n"));
        assert_eq!(segmenter.segment(0).unwrap().len(), 4 * 188);
    }

    #[test]
    fn a_skip_or_a_new_encoder_is_marked_and_resumes_at_a_keyframe() {
        assert_eq!(outline(&segmented("Kpp-ppKpKp")), "1.000,|1.000,");
        assert_eq!(outline(&segmented("KppRpKp")), "1.000,|1.000,");
    }

    #[test]
    fn old_segments_leave_and_the_breaks_among_them_are_still_counted() {
        let mut segmenter = segmented(&format!("KpRp{}", "Kp".repeat(20)));
        segmenter.end();
        let playlist = segmenter.playlist().unwrap();
        assert!(playlist.contains("MEDIA-SEQUENCE:16\n#EXT-X-DISCONTINUITY-SEQUENCE:1\n"));
        assert!(playlist.ends_with("hls/21.ts\n#EXT-X-ENDLIST\n"));
        assert!(segmenter.segment(9).is_none() && segmenter.segment(10).is_some());
    }

    #[test]
    fn a_stream_without_keyframes_is_still_cut() {
        assert_eq!(outline(&segmented(&format!("K{}", "p".repeat(50)))), "12.000,12.000,");
    }
}
