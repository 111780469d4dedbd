//! What each HLS player is given, and when.
//!
//! Video grows too old during a break. A player that has followed all along still needs its segments
//! listed, or it takes seconds longer to go on, while a newcomer must not begin on them. See journal 2852.

use std::collections::BTreeMap;
use std::sync::Arc;

use swarmcast_proto::{Generation, Instant, TimeDelta};

use crate::hls::Segmenter;

/// With no video for this long, the stream has stalled.
const STALL: TimeDelta = TimeDelta::secs(3);
/// However short its segments are, a player may ask for nothing for this long.
const LEAST_ABSENCE: TimeDelta = TimeDelta::secs(8);
/// A player stays three target durations behind the newest segment, and a fourth may be growing.
const TARGETS_BEHIND: i64 = 4;
/// A poll that just misses a segment would cost a player a whole interval, so it waits this long.
const RELOAD_PATIENCE: TimeDelta = TimeDelta::millis(1_000);
/// The next segment may take this long to come, so a player that polls early, as ffmpeg does after a short
/// segment, waits until this long after its last playlist. See journal 5601.
const SEGMENT_WAIT: TimeDelta = TimeDelta::millis(2_000);
/// hls.js waits 20 s for its first playlist. Shaka, which cannot begin on a placeholder, asks again after 10 s.
const FIRST_PATIENCE: TimeDelta = TimeDelta::secs(15);
const MAX_PLAYERS: usize = 256;

/// It is drawn for each player that opens the stream, and names the folder of its playlists.
pub type PlayerId = u64;

/// A request for the playlist that is being held.
#[derive(Clone, Copy)]
pub struct Poll {
    pub player: PlayerId,
    pub variant: Option<u8>,
    pub began: Instant,
    /// What [`HlsFeed::listed`] said then.
    pub listed: u64,
    /// How long it may be held in a stall. It then hears of the next segment at once, and not at its next poll.
    pub patience: TimeDelta,
    /// See [`Segmenter::first_to_start_at`].
    pub counts_segments: bool,
    /// It is never given the same playlist twice.
    pub minds_repeats: bool,
}

/// One that has been given a playlist.
struct Player {
    heard: Instant,
    /// When it was last given a playlist.
    answered: Instant,
    /// The first segment that it is told of.
    first: u64,
    /// How many segments there were when it was last given each playlist.
    listed: BTreeMap<Option<u8>, u64>,
    /// The segment that it last asked for.
    fetched: Option<u64>,
}

impl Player {
    /// The first segment that it may yet ask for. One that has been paused goes on from where it was.
    fn first_wanted(&self) -> u64 {
        let listed = self.listed.values().max().map_or(0, |&it| Segmenter::first_listed_before(it));
        listed.min(self.fetched.unwrap_or(0))
    }
}

#[derive(Default)]
pub struct HlsFeed {
    segments: Segmenter,
    players: BTreeMap<PlayerId, Player>,
    /// Those that have had only placeholders, and when they last asked.
    waiting: BTreeMap<PlayerId, Instant>,
    /// When any player last asked for something, even in vain.
    heard: Option<Instant>,
    last_video: Option<Instant>,
    /// When the newest video becomes too old to give to a player.
    fresh_until: Option<Instant>,
    /// Segments with lower numbers are too old.
    first_fresh: u64,
    /// The first segment after the latest stall.
    resumes_with: u64,
}

impl HlsFeed {
    pub fn new(segments: Segmenter) -> Self {
        Self { first_fresh: segments.next_number(), segments, ..Self::default() }
    }

    pub fn push(&mut self, now: Instant, generation: &Generation, deadline: Instant) {
        self.on_video(now, deadline).push(generation);
    }

    fn on_video(&mut self, now: Instant, deadline: Instant) -> &mut Segmenter {
        self.advance(now);
        let wanted = self.players.values().map(Player::first_wanted).min();
        self.segments.trim(wanted.unwrap_or(u64::MAX));
        (self.last_video, self.fresh_until) = (Some(now), Some(deadline));
        &mut self.segments
    }

    pub fn end(&mut self) {
        self.segments.end();
    }

    /// How long a player may go on playing what it was told of. If it asks for nothing in that time, it has gone.
    pub fn absence(&self) -> TimeDelta {
        let target = TimeDelta::from_secs_f64(self.segments.target().as_secs_f64());
        LEAST_ABSENCE.max(target * TARGETS_BEHIND)
    }

    pub fn is_watched(&self, now: Instant) -> bool {
        self.heard.is_some_and(|at| now - at < self.absence())
    }

    /// How much longer its players may take to reach the end, for the length of their segments.
    pub fn extra_lag(&self, now: Instant) -> TimeDelta {
        if self.is_watched(now) { self.absence() - LEAST_ABSENCE } else { TimeDelta::ZERO }
    }

    /// Comes first in every call that takes the time.
    fn advance(&mut self, now: Instant) {
        let absence = self.absence();
        self.players.retain(|_, player| now - player.heard <= absence);
        self.waiting.retain(|_, &mut heard| now - heard <= absence);
        if self.last_video.is_none_or(|at| now - at <= STALL) {
            return;
        }
        // Left open, the last segment would count as fresh after the break.
        self.segments.cut();
        self.resumes_with = self.segments.next_number();
        if self.fresh_until.is_some_and(|until| now > until) {
            self.first_fresh = self.segments.next_number();
            if self.players.is_empty() {
                self.segments.expire();
            }
        }
    }

    /// How many segments there were when the player last got this playlist.
    pub fn listed(&self, player: PlayerId, variant: Option<u8>) -> u64 {
        self.players.get(&player).and_then(|it| it.listed.get(&variant)).copied().unwrap_or(0)
    }

    /// `None` while the request is to be held.
    pub fn playlist(&mut self, now: Instant, poll: Poll) -> Option<String> {
        self.advance(now);
        self.heard = Some(now);
        let next = self.segments.next_number();
        if let Some(player) = self.players.get_mut(&poll.player) {
            player.heard = now;
            let is_stalled = next <= self.resumes_with && !self.segments.has_ended();
            let until_due = player.answered + SEGMENT_WAIT - poll.began;
            let patience = if is_stalled { poll.patience } else { RELOAD_PATIENCE.max(until_due) };
            let is_waiting = (is_stalled || next <= poll.listed) && now - poll.began <= patience;
            let is_repeat = next <= poll.listed && !self.segments.has_ended();
            if is_waiting || (is_repeat && poll.minds_repeats) {
                return None;
            }
            player.listed.insert(poll.variant, next);
            player.answered = now;
            return self.segments.playlist_from(player.first);
        }
        let first = self.segments.first_to_start_at(self.first_fresh, poll.counts_segments)?;
        let playlist = self.segments.playlist_from(first)?;
        if self.players.len() < MAX_PLAYERS {
            let listed = [(poll.variant, next)].into();
            let player = Player { heard: now, answered: now, first, listed, fetched: None };
            self.players.insert(poll.player, player);
        }
        Some(playlist)
    }

    /// For a newcomer that has no [`Self::playlist`] yet, and would give up if it were held much longer.
    pub fn placeholder(&mut self, now: Instant, poll: Poll) -> Option<String> {
        let has_had_one = self.waiting.get_mut(&poll.player).map(|heard| *heard = now).is_some();
        let patience = if has_had_one { poll.patience } else { FIRST_PATIENCE };
        if self.players.contains_key(&poll.player) || now - poll.began <= patience {
            return None;
        }
        if self.waiting.len() < MAX_PLAYERS {
            self.waiting.insert(poll.player, now);
        }
        Some(self.segments.placeholder_before(self.first_fresh))
    }

    /// One that is too old goes only to a player that was told of it.
    pub fn segment(&mut self, now: Instant, player: PlayerId, number: u64) -> Option<Arc<[u8]>> {
        self.advance(now);
        self.heard = Some(now);
        let bytes = self.segments.segment(number)?;
        let mut least = self.first_fresh;
        if let Some(player) = self.players.get_mut(&player) {
            (player.heard, least) = (now, least.min(player.first));
            player.fetched = Some(number);
        }
        (number >= least).then_some(bytes)
    }
}

#[cfg(test)]
mod tests {
    use swarmcast_media::ts::samples::clock_reading;
    use swarmcast_proto::{Epoch, GenerationId};

    use super::*;

    const CHROMIUM: u64 = 9;
    const EXOPLAYER: u64 = 8;
    const STEP: TimeDelta = TimeDelta::millis(250);

    struct Rig {
        feed: HlsFeed,
        now: Instant,
        seq: u32,
        keyframe_seconds: u32,
    }

    impl Rig {
        /// After 10 s of video, which make segments 0 to 9. With no player, those before 5 have been dropped.
        fn new() -> Self {
            Self::with(Segmenter::default(), 1)
        }

        fn with(segments: Segmenter, keyframe_seconds: u32) -> Self {
            let feed = HlsFeed::new(segments);
            let mut rig = Self { feed, now: Instant::ZERO, seq: 0, keyframe_seconds };
            rig.play(10);
            rig
        }

        fn play(&mut self, seconds: u32) {
            for _ in 0..4 * seconds {
                let (seq, now) = (self.seq, self.now);
                let id = GenerationId { epoch: Epoch::default(), seq };
                let bytes = clock_reading(u64::from(seq) * 250 * 90);
                let segments = self.feed.on_video(now, now + TimeDelta::secs(6));
                segments.push_bytes(id, seq % (4 * self.keyframe_seconds) == 0, &bytes);
                (self.seq, self.now) = (seq + 1, now + STEP);
            }
        }

        fn request(&self, player: u64) -> Poll {
            let (began, patience) = (self.now, TimeDelta::secs(5));
            let listed = self.feed.listed(player, None);
            Poll {
                player,
                variant: None,
                began,
                listed,
                patience,
                counts_segments: player == CHROMIUM,
                minds_repeats: player == EXOPLAYER,
            }
        }

        /// The segments listed, unless the request is held for a minute.
        fn poll(&mut self, player: u64) -> Option<Vec<u64>> {
            let poll = self.request(player);
            let text = (0..240).find_map(|_| {
                self.now += STEP;
                self.feed.playlist(self.now, poll)
            })?;
            let number = |line: &str| line.strip_prefix("hls/")?.strip_suffix(".ts")?.parse().ok();
            Some(text.lines().filter_map(number).collect())
        }

        fn gets(&mut self, player: u64, number: u64) -> bool {
            self.feed.segment(self.now, player, number).is_some()
        }
    }

    #[test]
    fn only_a_player_that_sat_through_a_break_is_told_of_the_video_before_it() {
        let mut rig = Rig::new();
        assert_eq!(rig.poll(1), Some((5..9).collect()));
        rig.now += STALL;
        for _ in 0..10 {
            assert_eq!(rig.poll(1), Some((5..10).collect()));
        }
        assert!(!rig.gets(2, 9) && rig.gets(1, 9));
        rig.play(4);
        assert_eq!(rig.poll(2), Some((10..13).collect()));
        assert_eq!(rig.poll(1), Some((5..13).collect()));
    }

    #[test]
    fn an_early_poll_waits_for_the_next_segment_and_a_timely_one_only_a_second() {
        let mut rig = Rig::new();
        rig.poll(1).unwrap();
        let answered = rig.now;
        rig.now += STEP;
        rig.poll(1).unwrap();
        assert_eq!(rig.now - answered, SEGMENT_WAIT + STEP);

        rig.play(2);
        rig.poll(1).unwrap();
        rig.now += TimeDelta::secs(1);
        let began = rig.now;
        rig.poll(1).unwrap();
        assert_eq!(rig.now - began, RELOAD_PATIENCE + STEP);
    }

    #[test]
    fn a_player_of_long_segments_is_remembered_and_waited_for_between_its_requests() {
        let mut rig = Rig::with(Segmenter::default().cutting_at_keyframes(), 10);
        rig.play(25);
        assert_eq!(rig.poll(1), Some(vec![0, 1, 2]));
        for _ in 0..3 {
            rig.now += TimeDelta::secs(11);
            assert!(rig.feed.is_watched(rig.now));
            assert!(rig.feed.extra_lag(rig.now) >= TimeDelta::secs(30));
            assert_eq!(rig.poll(1), Some(vec![0, 1, 2, 3]));
        }
        rig.now += TimeDelta::secs(60);
        assert!(!rig.feed.is_watched(rig.now));
    }

    #[test]
    fn only_a_newcomer_that_counts_segments_waits_for_three_long_ones() {
        let mut rig = Rig::with(Segmenter::default().cutting_at_keyframes(), 10);
        rig.play(1);
        assert_eq!([rig.poll(1), rig.poll(CHROMIUM)], [Some(vec![0]), None]);
        rig.play(20);
        assert_eq!(rig.poll(2), Some(vec![2]));
        rig.play(20);
        assert_eq!(rig.poll(CHROMIUM), Some(vec![2, 3, 4]));
    }

    #[test]
    fn a_player_that_minds_repeats_is_held_through_a_break_and_keeps_its_place() {
        let mut rig = Rig::new();
        assert_eq!(rig.poll(EXOPLAYER), Some((5..9).collect()));
        assert_eq!(rig.poll(EXOPLAYER), Some((5..10).collect()));
        assert_eq!(rig.poll(EXOPLAYER), None);
        rig.play(4);
        assert_eq!(rig.poll(EXOPLAYER), Some((5..13).collect()));
        rig.feed.end();
        assert!(rig.poll(EXOPLAYER).is_some() && rig.poll(EXOPLAYER).is_some());
    }

    #[test]
    fn segments_are_kept_only_while_a_newcomer_or_a_player_may_ask_for_them() {
        let mut rig = Rig::new();
        let held =
            |rig: &Rig| (0..99).filter(|&it| rig.feed.segments.segment(it).is_some()).count();
        rig.play(30);
        assert_eq!(held(&rig), 4);
        let first = rig.poll(1).unwrap()[0];
        assert!(rig.gets(1, first));
        // It is paused, and goes on polling.
        for _ in 0..18 {
            rig.play(1);
            rig.poll(1);
        }
        assert!(rig.gets(1, first + 1));
        let listed = rig.poll(1).unwrap();
        assert!(rig.gets(1, listed[11]));
        rig.play(2);
        assert!(rig.gets(1, listed[0]) && held(&rig) == 14);
    }

    #[test]
    fn a_newcomer_waits_out_a_break() {
        let mut rig = Rig::new();
        rig.now += TimeDelta::secs(10);
        assert_eq!(rig.poll(1), None);
    }

    #[test]
    fn a_newcomer_that_would_give_up_gets_placeholders_and_then_only_fresh_video() {
        let mut rig = Rig::new();
        rig.now += TimeDelta::secs(10);
        for held in [16, 6, 6].map(TimeDelta::secs) {
            let poll = rig.request(1);
            assert_eq!(rig.feed.placeholder(rig.now, poll), None);
            rig.now += held;
            assert_eq!(rig.feed.playlist(rig.now, poll), None);
            let text = rig.feed.placeholder(rig.now, poll).unwrap();
            assert!(text.ends_with("#EXT-X-GAP\n#EXTINF:1.000,\nhls/9.ts\n") && !rig.gets(1, 9));
        }
        rig.play(4);
        assert_eq!(rig.poll(1), Some((10..13).collect()));
    }

    #[test]
    fn the_end_brings_no_old_video_back() {
        for (pause, listed) in [(0, 5), (55, 0)] {
            let mut rig = Rig::new();
            rig.now += TimeDelta::secs(pause);
            rig.feed.end();
            assert_eq!(rig.poll(1).unwrap().len(), listed);
            assert_eq!(rig.gets(1, 9), listed > 0);
        }
    }
}
