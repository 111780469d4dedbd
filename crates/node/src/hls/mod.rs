//! Cuts the stream into HLS segments (RFC 8216), for phones and televisions. Each segment is a run
//! of MPEG-TS packets, as the endless stream has them, and as a rule begins at a keyframe.

mod lengths;
mod low_latency;
mod parts;

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use swarmcast_proto::{Generation, GenerationId};

use swarmcast_media::hls::{Head, MediaPlaylist};
use swarmcast_media::ts::{PAT_PID, Packet, PcrStep, PcrTracker, SoundGaps};
use swarmcast_media::{Container, Remuxer};

use self::lengths::{Lengths, MIN_DURATION};
pub use self::low_latency::PartNumber;
use self::parts::Parts;

/// For a stream with no program clock.
const MAX_BYTES: usize = 16 << 20;
/// Segments in the playlist. Up to twice as many are kept, for players that hold an older playlist.
const LISTED: usize = 12;
/// Some players keep a segment's number in 31 bits.
const FIRST_NUMBERS: u64 = 1 << 30;
/// Players begin this many segments from the end.
const HELD_BACK: usize = 3;
/// A newcomer does not wait for more than this, since Shaka gives up on a playlist after 20 s.
const ENOUGH_HELD_BACK: Duration = Duration::from_secs(6);
/// A player adds up rounded durations, and may take a segment's very start to be in the one before.
const START_MARGIN: Duration = Duration::from_millis(50);
/// hls.js takes a time within 250 ms of a segment's end to mean the next segment.
const END_MARGIN: Duration = Duration::from_millis(300);
/// ffmpeg rejects a shorter duration. A segment of one frame has none, until the next frame comes.
const LEAST_DURATION: Duration = Duration::from_millis(1);

struct Segment {
    number: u64,
    /// How many breaks in the timeline come before its first byte.
    breaks: u64,
    follows_break: bool,
    begins_at_keyframe: bool,
    /// How long the segments before it take to play.
    start: Duration,
    /// How long the breaks before it lasted.
    skipped: Duration,
    duration: Duration,
    bytes: Arc<[u8]>,
    parts: Parts,
}

impl Segment {
    /// The last time in it, up to `latest`, at which a player can begin.
    fn starting_point(&self, latest: Duration) -> Option<Duration> {
        let last = self.start + self.duration.checked_sub(END_MARGIN)?;
        let point = last.min(latest).max(self.start + START_MARGIN);
        (self.begins_at_keyframe && self.start <= latest).then_some(point)
    }
}

/// The newest segments, and the one that is growing.
#[derive(Default)]
pub struct Segmenter {
    /// The number of the first segment.
    first: u64,
    /// How many breaks are taken to come before it.
    first_breaks: u64,
    /// Segments with lower numbers are too old to be listed.
    first_fresh: u64,
    lengths: Lengths,
    done: VecDeque<Segment>,
    open: Vec<u8>,
    open_duration: Duration,
    open_begins_at_keyframe: bool,
    /// `None` if no parts are cut.
    open_parts: Option<Parts>,
    /// The last step of the program clock.
    frame: Duration,
    remuxer: Remuxer,
    /// The last generation, and whether any has been missed since the last packets.
    last: Option<GenerationId>,
    has_missed: bool,
    /// A keyframe has come since the last discontinuity.
    has_started: bool,
    pcr: PcrTracker,
    sound_gaps: SoundGaps,
    /// The open segment follows a discontinuity.
    broken: bool,
    /// The open segment's [`Segment::skipped`], and the number of the last segment for which that was measured.
    skipped: (Duration, Option<u64>),
    ended: bool,
}

impl Segmenter {
    /// One whose numbers are above those of any that began well before `now`, so that a player
    /// which outlasts a restart never finds other video at an address that it knows. Nor does it
    /// take the new timestamps for the old timeline, since the count of breaks has risen too.
    pub fn starting(now: SystemTime) -> Self {
        let elapsed = now.duration_since(UNIX_EPOCH).unwrap_or_default();
        let first = (elapsed.as_millis() / MIN_DURATION.as_millis()) as u64 % FIRST_NUMBERS;
        Self { first, first_breaks: first, first_fresh: first, broken: true, ..Self::default() }
    }

    /// The same, but its segments run from keyframe to keyframe, if those are up to 10 s apart.
    pub fn cutting_at_keyframes(self) -> Self {
        Self { lengths: Lengths::Measuring, ..self }
    }

    /// The playlist's target duration. A player asks for something about once in that time.
    pub fn target(&self) -> Duration {
        self.lengths.target()
    }

    /// Stops listing all that it holds. Players begin a few segments from the end, whatever their age.
    pub fn expire(&mut self) {
        self.cut();
        (self.first_fresh, self.has_started) = (self.next_number(), false);
    }

    /// Takes the next generation that is played.
    pub fn push(&mut self, generation: &Generation) {
        let keyframe = generation.manifest().keyframe;
        self.push_bytes(generation.id(), keyframe, generation.bytes());
    }

    pub(crate) fn push_bytes(&mut self, id: GenerationId, keyframe: bool, bytes: &[u8]) {
        let follows = self.last.replace(id).map(GenerationId::next) == Some(id);
        let output = self.remuxer.push_bytes(bytes, keyframe, follows);
        // CMAF begins afresh at each keyframe, where its timestamps tell whether anything was missed.
        let stands_alone = keyframe && Container::of(bytes) == Container::Mp4;
        self.has_missed |= output.is_spliced || !(follows || stands_alone);
        if output.container == Container::Ts && !output.bytes.is_empty() {
            self.push_packets(output.keyframe, &output.bytes);
        }
    }

    fn push_packets(&mut self, keyframe: bool, bytes: &[u8]) {
        let packets = bytes.as_chunks().0.iter().map(Packet);
        let mut steps: Vec<_> = packets.clone().map(|packet| self.pcr.push(packet)).collect();
        // The time up to a generation's first PCR is the last frame of the one before.
        let first_step = steps.iter_mut().find_map(Option::take);
        let has_jumped =
            steps.iter().chain([&first_step]).any(|&it| it == Some(PcrStep::Discontinuity));
        if std::mem::take(&mut self.has_missed) || has_jumped || !self.has_started {
            self.cut();
            (self.has_started, self.broken) = (keyframe, self.broken || !self.done.is_empty());
            if !keyframe {
                return;
            }
        } else {
            self.advance(first_step);
        }
        if keyframe && self.open_duration >= MIN_DURATION {
            self.cut();
        }
        if self.open.is_empty() {
            self.open_begins_at_keyframe = keyframe;
        }
        for (packet, step) in packets.zip(steps) {
            // Newcomers begin at the first fresh segment, and cannot at a very short one.
            let enough = self.lengths.enough(self.broken && self.next_number() > self.first_fresh);
            if self.open.len() >= MAX_BYTES
                || (packet.pid() == PAT_PID && self.open_duration >= enough)
            {
                self.cut();
            }
            self.advance(step);
            if let Some(parts) = self.open_parts.as_mut().filter(|_| packet.pcr().is_some())
                && parts.is_due(self.open_duration, self.frame)
            {
                parts.cut(&self.open, self.open_duration);
            }
            self.open.extend_from_slice(packet.0);
        }
    }

    fn advance(&mut self, step: Option<PcrStep>) {
        let Some(PcrStep::Advance(step)) = step else { return };
        if self.open_duration + step > self.lengths.most() {
            self.cut();
        }
        self.open_duration += step;
        self.frame = step;
    }

    /// Ends the segment that is growing.
    pub fn cut(&mut self) {
        if self.open.is_empty() {
            return;
        }
        let follows_break = std::mem::take(&mut self.broken);
        let (number, start) = (self.next_number(), self.next_start());
        let breaks = self.done.back().map_or(self.first_breaks, |it| it.breaks);
        let duration = std::mem::take(&mut self.open_duration);
        // Parts have been sent already, and must make up their segment.
        if self.open_parts.is_none() {
            self.sound_gaps.fill(&mut self.open, follows_break);
        }
        let parts = self.open_parts.as_mut().map_or_else(Parts::default, |parts| {
            parts.cut(&self.open, duration);
            std::mem::take(parts)
        });
        if self.done.len() == 2 * LISTED {
            self.done.pop_front();
        }
        let (breaks, bytes) = (breaks + u64::from(follows_break), self.open.as_slice().into());
        self.open.clear();
        self.done.push_back(Segment {
            number,
            breaks,
            follows_break,
            begins_at_keyframe: std::mem::take(&mut self.open_begins_at_keyframe),
            start,
            skipped: self.skipped.0,
            duration,
            bytes,
            parts,
        });
        self.lengths.settle(self.done.iter().map(|it| it.duration));
    }

    /// Drops the segments that no newcomer needs, except from the number `wanted` on. See journal 5253.
    pub fn trim(&mut self, wanted: u64) {
        let latest = self.next_start().saturating_sub(self.lengths.hold_back());
        let mut early = self.done.iter().take((self.done.len() + 1).saturating_sub(HELD_BACK));
        let start = early.rposition(|it| it.starting_point(latest).is_some());
        let mut spare = start.unwrap_or(0).max(self.done.len().saturating_sub(LISTED));
        while spare > 0
            && self.done[0].number < wanted
            && self.lengths.is_enough_to_start(self.done.len() - 1)
        {
            self.done.pop_front();
            spare -= 1;
        }
    }

    /// The first segment that a playlist may have named, if it was made while the one numbered `next` was growing.
    pub fn first_listed_before(next: u64) -> u64 {
        next.saturating_sub(LISTED as u64)
    }

    /// The number of the segment that is growing.
    pub fn next_number(&self) -> u64 {
        self.done.back().map_or(self.first, |segment| segment.number + 1)
    }

    fn next_start(&self) -> Duration {
        self.done.back().map_or(Duration::ZERO, |segment| segment.start + segment.duration)
    }

    /// There will be no more.
    pub fn end(&mut self) {
        self.cut();
        self.ended = true;
    }

    /// The segments to list and what goes before them, once there is enough to play.
    /// A player that joins should begin no later in the stream than `latest_start`.
    fn playlist_head(
        &self,
        first: u64,
        latest_start: Duration,
    ) -> Option<(impl Iterator<Item = &Segment>, Head)> {
        let expired = self.done.partition_point(|it| it.number < self.first_fresh.max(first));
        // Players give up on an empty playlist.
        let expired = expired.min(self.done.len().saturating_sub(1));
        let listed = self.done.range(self.done.len().saturating_sub(LISTED).max(expired)..);
        let is_ready = self.ended || self.lengths.is_enough_to_start(self.done.len());
        let first = listed.clone().next().filter(|_| is_ready)?;
        // hls.js never shows a picture if its first segment has no keyframe. See journal 103.
        let start = listed.clone().rev().find_map(|it| it.starting_point(latest_start));
        let head = Head {
            target: self.target(),
            number: first.number,
            breaks: first.breaks - u64::from(first.follows_break),
            start: start.filter(|_| !self.ended).map(|it| it - first.start),
            parts: None,
        };
        Some((listed, head))
    }

    /// The first segment to tell a newcomer of, if none before `fresh` may be. `None` while there are too few.
    /// Most players can begin with fewer if they are long, but not one that `counts_segments`.
    pub fn first_to_start_at(&self, fresh: u64, counts_segments: bool) -> Option<u64> {
        let is_opening = fresh <= self.first && !counts_segments;
        if self.ended || is_opening || fresh.max(self.first) + LISTED as u64 <= self.next_number() {
            return Some(fresh);
        }
        let lasting = ENOUGH_HELD_BACK.as_secs().div_ceil(self.target().as_secs()) as usize;
        let needed = if counts_segments { HELD_BACK } else { HELD_BACK.min(lasting) };
        let mut early = self.done.iter().take((self.done.len() + 1).saturating_sub(needed));
        let first = early.find(|it| it.number >= fresh && it.starting_point(it.start).is_some());
        first.map(|it| it.number)
    }

    /// The playlist without the segments before `first`, once there is enough to play.
    pub fn playlist_from(&self, first: u64) -> Option<String> {
        if self.ended && self.done.back().is_none_or(|last| last.number < first) {
            let head = Head { target: self.target(), number: first, ..Head::default() };
            return Some(MediaPlaylist::new(head).finish(true));
        }
        let latest_start = self.next_start().saturating_sub(self.lengths.hold_back());
        let (listed, head) = self.playlist_head(first, latest_start)?;
        let mut playlist = MediaPlaylist::new(head);
        for Segment { number, follows_break, duration, .. } in listed {
            playlist.begin(*follows_break, None);
            playlist.segment(LEAST_DURATION.max(*duration), format_args!("hls/{number}.ts"));
        }
        Some(playlist.finish(self.ended))
    }

    /// A playlist with no video, which the segment with the number `next` can follow.
    pub fn placeholder_before(&self, next: u64) -> String {
        let before = self.done.iter().rfind(|it| it.number < next);
        let (number, breaks) =
            (next.saturating_sub(1), before.map_or(self.first_breaks, |it| it.breaks));
        let mut playlist =
            MediaPlaylist::new(Head { target: self.target(), number, breaks, ..Head::default() });
        playlist.gap(Duration::from_secs(1), format_args!("hls/{number}.ts"));
        playlist.finish(false)
    }

    /// The segment with this number, while it is kept.
    pub fn segment(&self, number: u64) -> Option<Arc<[u8]>> {
        self.done.iter().find(|it| it.number == number).map(|it| it.bytes.clone())
    }
}

#[cfg(test)]
mod tests {
    use swarmcast_proto::Epoch;

    use super::*;
    use swarmcast_media::ts::samples::clock_reading;

    impl Segmenter {
        fn playlist(&self) -> Option<String> {
            self.playlist_from(0)
        }
    }

    /// A quarter of a second for each letter: `K` is a keyframe, `-` was skipped, and `R` is a keyframe
    /// from an encoder that has started again.
    fn segmented(script: &str) -> Segmenter {
        let (mut segmenter, mut time_ms) = (Segmenter::default(), 0);
        for (seq, letter) in (0..).zip(script.chars()) {
            time_ms = if letter == 'R' { 0 } else { time_ms + 250 };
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
        assert!(segmented("ppKpppKpKpKp").playlist().is_none());
        let segmenter = segmented("ppKpppKKKpKppKp");
        assert_eq!(outline(&segmenter), "1.000,0.500,0.500,0.750,");
        assert!(segmenter.playlist().unwrap().contains("TARGETDURATION:1\n"));
        assert_eq!(segmenter.segment(0).unwrap().len(), 4 * 188);
    }

    #[test]
    fn low_latency_segments_begin_at_keyframes_that_are_6_s_apart() {
        let mut segmenter = Segmenter::low_latency(0, 0);
        for seq in 0..100 {
            let id = GenerationId { epoch: Epoch::default(), seq };
            segmenter.push_bytes(id, seq % 24 == 0, &clock_reading((seq * 250 * 90).into()));
        }
        assert!(segmenter.done.len() >= 4);
        assert!(segmenter.done.iter().all(|it| it.begins_at_keyframe));
    }

    #[test]
    #[should_panic = "known issue"]
    fn low_latency_segments_begin_at_keyframes_that_have_grown_rarer() {
        let segmenter = with_keyframes(&[50, 50, 150]);
        assert!(segmenter.done.iter().all(|it| it.begins_at_keyframe), "known issue");
    }

    #[test]
    fn players_are_told_to_start_in_a_segment_that_has_a_keyframe() {
        let start = |quarters: usize| {
            let playlist = segmented(&"Kppppppp".repeat(9)[..quarters]).playlist().unwrap();
            playlist
                .lines()
                .find_map(|it| it.strip_prefix("#EXT-X-START:TIME-OFFSET=")?.parse::<f64>().ok())
        };
        // Segments of 1.25 s with a keyframe take turns with those of 0.75 s without.
        assert_eq!([start(17), start(23), start(25)], [Some(0.95), Some(2.25), Some(2.95)]);
        let on_a_boundary = segmented(&"Kppp".repeat(7)).playlist().unwrap();
        assert!(on_a_boundary.contains("TIME-OFFSET=3.050"), "{on_a_boundary}");
        // It counts from the first that is listed.
        assert_eq!(start(65), Some(8.95));
    }

    #[test]
    fn a_skip_or_a_new_encoder_is_marked_and_resumes_at_a_keyframe() {
        for script in ["KpKpKpp-ppKpKp", "KpKpKppRpKp"] {
            assert_eq!(outline(&segmented(script)), "0.500,0.500,0.500,|0.500,");
        }
    }

    #[test]
    fn old_segments_leave_and_the_breaks_among_them_are_still_counted() {
        let mut segmenter = segmented(&format!("KpRp{}", "Kp".repeat(40)));
        segmenter.end();
        let playlist = segmenter.playlist().unwrap();
        assert!(playlist.contains("MEDIA-SEQUENCE:30\n#EXT-X-DISCONTINUITY-SEQUENCE:1\n"));
        assert!(playlist.ends_with("hls/41.ts\n#EXT-X-ENDLIST\n"));
        assert!(segmenter.segment(17).is_none() && segmenter.segment(18).is_some());
    }

    #[test]
    fn what_has_expired_is_not_listed_and_the_numbers_go_on_after_a_break() {
        let mut segmenter = segmented(&"Kp".repeat(8));
        segmenter.expire();
        assert_eq!(outline(&segmenter), "0.250,");
        for seq in 200..210 {
            let id = GenerationId { epoch: Epoch::default(), seq };
            segmenter.push_bytes(id, seq % 2 == 0, &clock_reading(u64::from(seq) * 250 * 90));
        }
        assert_eq!(outline(&segmenter), "|0.500,0.500,0.500,0.500,");
        assert!(segmenter.playlist().unwrap().contains("MEDIA-SEQUENCE:8\n"));
    }

    #[test]
    fn one_that_starts_later_gives_no_number_again() {
        let began = UNIX_EPOCH + Duration::from_secs(1_800_000_000);
        let mut first = Segmenter::starting(began);
        for seq in 0..240 {
            let id = GenerationId { epoch: Epoch::default(), seq };
            first.push_bytes(id, true, &clock_reading(u64::from(seq) * 250 * 90));
        }
        let second = Segmenter::starting(began + Duration::from_secs(60));
        assert!(second.next_number() >= first.next_number());
    }

    fn fed(mut segmenter: Segmenter) -> Segmenter {
        for seq in 0..33 {
            let id = GenerationId { epoch: Epoch::default(), seq };
            segmenter.push_bytes(id, seq % 8 == 0, &clock_reading(u64::from(seq) * 250 * 90));
        }
        segmenter
    }

    #[test]
    fn one_that_starts_later_begins_a_new_timeline() {
        let [first, second] = [0, 60].map(|seconds| {
            fed(Segmenter::starting(UNIX_EPOCH + Duration::from_secs(1_800_000_000 + seconds)))
        });
        assert!(second.done[0].breaks > first.done.back().unwrap().breaks);
        assert!(outline(&second).starts_with("|1.250,"));
    }

    #[test]
    fn a_browsers_segments_run_from_keyframe_to_keyframe() {
        assert_eq!(outline(&fed(Segmenter::default().cutting_at_keyframes())), "2.000,".repeat(4));
    }

    #[test]
    fn a_segment_of_one_frame_has_a_duration() {
        assert_eq!(outline(&segmented("KpKpK-KpKp")), "0.500,0.500,0.001,|0.500,");
    }

    #[test]
    fn the_target_duration_holds_when_keyframes_stop_coming() {
        let target =
            |script: &str| segmented(script).playlist().unwrap().lines().nth(2).unwrap().to_owned();
        let script = "Kp".repeat(5) + &"p".repeat(80);
        assert_eq!(target(&script), target(&"Kp".repeat(5)));
        assert_eq!(outline(&segmented(&script)), "1.250,".repeat(LISTED));
    }

    #[test]
    fn parts_make_up_their_segments_and_are_listed_as_they_come() {
        let mut segmenter = Segmenter::low_latency(100, 7);
        for seq in 0..5 * 25 + 14 {
            let id = GenerationId { epoch: Epoch::default(), seq };
            segmenter.push_bytes(id, seq % 25 == 0, &clock_reading(u64::from(seq) * 40 * 90));
        }
        let parts: Vec<_> = (0..).map_while(|index| segmenter.part((104, index))).collect();
        assert_eq!(parts.concat(), *segmenter.segment(104).unwrap());
        let playlist = segmenter.low_latency_playlist("run", std::time::UNIX_EPOCH).unwrap();
        let ending = r#"
#EXT-X-PROGRAM-DATE-TIME:1970-01-01T00:00:04.000Z
#EXT-X-PART:DURATION=0.480,URI="run/104.0.ts",INDEPENDENT=YES
#EXT-X-PART:DURATION=0.480,URI="run/104.1.ts"
#EXT-X-PART:DURATION=0.040,URI="run/104.2.ts"
#EXTINF:1.000,
run/104.ts
#EXT-X-PROGRAM-DATE-TIME:1970-01-01T00:00:05.000Z
#EXT-X-PART:DURATION=0.480,URI="run/105.0.ts",INDEPENDENT=YES
#EXT-X-PRELOAD-HINT:TYPE=PART,URI="run/105.1.ts"
"#;
        assert!(playlist.ends_with(ending), "{playlist}");
    }

    #[test]
    fn low_latency_dates_leap_by_the_length_of_a_break() {
        let mut segmenter = Segmenter::low_latency(0, 0);
        for (seq, frame) in (0..).zip((0..150).chain(1_500..1_650)) {
            let id = GenerationId { epoch: Epoch::default(), seq };
            segmenter.push_bytes(id, frame % 50 == 0, &clock_reading(frame * 40 * 90));
            segmenter.note_age(Duration::from_millis(frame * 40));
        }
        let playlist = segmenter.low_latency_playlist("run", UNIX_EPOCH).unwrap();
        let dates = playlist.lines().filter_map(|it| it.split_once("1970-01-01T00:")?.1.get(..5));
        assert_eq!(Vec::from_iter(dates), ["00:00", "00:02", "00:04", "01:00", "01:02", "01:04"]);
    }

    /// Low-latency segments of 25 frames a second, with a keyframe after each of these `intervals`.
    fn with_keyframes(intervals: &[u32]) -> Segmenter {
        let mut segmenter = Segmenter::low_latency(0, 0);
        let keyframes = intervals.iter().flat_map(|&frames| (0..frames).map(|it| it == 0));
        for (seq, keyframe) in (0..).zip(keyframes.chain([true])) {
            let id = GenerationId { epoch: Epoch::default(), seq };
            segmenter.push_bytes(id, keyframe, &clock_reading(u64::from(seq) * 40 * 90));
        }
        segmenter
    }

    #[test]
    fn every_low_latency_segment_begins_at_a_keyframe() {
        let streams: [(&[u32], u64); 5] = [
            (&[50, 50], 2),
            (&[25, 20, 30, 25, 50, 5, 50], 2),
            (&[75; 4], 3),
            (&[100], 4),
            (&[30, 100, 100], 4),
        ];
        for (intervals, target) in streams {
            let segmenter = with_keyframes(intervals);
            let playlist = segmenter.low_latency_playlist("run", std::time::UNIX_EPOCH).unwrap();
            assert!(playlist.contains(&format!("TARGETDURATION:{target}\n")), "{playlist}");
            assert!(segmenter.done.iter().all(|it| it.begins_at_keyframe), "{playlist}");
        }
    }

    #[test]
    fn the_low_latency_target_holds_when_keyframes_grow_rarer() {
        let segmenter = with_keyframes(&[50, 50, 250]);
        assert_eq!(segmenter.lengths.target(), Duration::from_secs(2));
        assert!(segmenter.done.iter().all(|it| it.duration < Duration::from_millis(2_500)));
    }

    #[test]
    fn a_second_program_on_another_clock_is_no_discontinuity() {
        let mut segmenter = Segmenter::default();
        for seq in 0..17 {
            let mut bytes =
                [0, 3_600_000].map(|ms| clock_reading((ms + u64::from(seq) * 250) * 90));
            bytes[1][2] ^= 1;
            let id = GenerationId { epoch: Epoch::default(), seq };
            segmenter.push_bytes(id, seq % 4 == 0, &bytes.concat());
        }
        assert_eq!(outline(&segmenter), "1.000,".repeat(4));
    }
}
