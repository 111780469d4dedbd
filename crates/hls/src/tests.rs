use std::collections::BTreeMap;
use std::time::Duration;

use proptest::prelude::*;
use swarmcast_media::hls::{Description, Selection, Sound, Step};
use swarmcast_proto::wire::SignedExtensions;
use swarmcast_proto::wire::hls_fields::HLS_CUT;
use swarmcast_proto::{Epoch, GenerationId};

use super::cutter::Cutter;
use super::edition::{self, Opening};
use super::index::{Heading, Index, Timeline};
use super::languages::{Labelled, Languages, selection};
use super::look::Look;
use super::names::{Content, File, Secret, Track};
use super::numbering::{Jump, Numbering};
use super::pieces::{Piece, Pieces, TARGETS};
use super::playlist::{self, Form};
use super::{idle, live, master, stand_ins, story};

const STEP: Duration = Duration::from_millis(100);
const START: Duration = Duration::from_secs(1_800_000_000);
pub(super) const MUXED: Track =
    Track { rendition: 0, content: Content::Muxed, silence: swarmcast_media::hls::Silence::Aac };

/// A writer, and the cuts that it has signed.
#[derive(Default)]
struct Log {
    numbering: Numbering,
    pieces: Vec<Piece>,
    window: Duration,
    headings: [Heading; 2],
}

impl Log {
    fn sign(&mut self, piece: Piece, now: Duration) {
        let Some(piece) = self.numbering.admit(piece, now) else { return };
        let (piece, mut fields) = (self.numbering.add(piece, now), SignedExtensions::default());
        fields.set(HLS_CUT, &piece.to_cut(Epoch::default()));
        let read = Piece::from_cut(&fields.value(HLS_CUT).unwrap(), Epoch::default()).unwrap();
        assert_eq!(read, piece);
        self.pieces.push(read);
    }

    /// What any origin reads from those.
    fn index(&self) -> Index {
        let mut timelines = live::timelines(&Pieces::from_iter(self.pieces.clone()), None);
        timelines.iter_mut().zip(&self.headings).for_each(|(it, own)| it.heading = own.clone());
        let mut index = Index { timelines, window: self.window, is_replay: false };
        stand_ins::list(&mut index, false);
        index
    }

    /// Gives a `rendition` these tracks from now on.
    fn describe(&mut self, rendition: usize, description: Description) {
        let (date, heading) = (self.index().end(), &mut self.headings[rendition]);
        heading.languages.follow(&description, date);
        heading.description = description;
    }

    fn master(&self, left_out: u8) -> Option<String> {
        master::write(&self.index(), left_out, Default::default())
    }

    fn media(&self, rendition: u8, target: usize) -> String {
        self.write(&self.index().timelines[usize::from(rendition)], (rendition, target), false)
    }

    fn write(
        &self,
        timeline: &Timeline,
        (rendition, target): (u8, usize),
        follows_jump: bool,
    ) -> String {
        let track = Track { rendition, content: Content::Muxed, silence: Default::default() };
        let (window, is_replay, is_paid) = (self.window, false, false);
        let (look, fillers) = (Look::Plain, 0);
        let form = Form {
            track,
            target,
            window,
            is_replay,
            is_paid,
            look,
            fillers,
            follows_jump,
            is_incomplete: false,
        };
        playlist::write(timeline, &Secret::default(), form).unwrap_or_default()
    }

    /// ExoPlayer's playlist of the first rendition, at this `date`.
    fn filled(&self, target: usize, date: Duration) -> String {
        let index = self.index();
        let form = Form {
            is_incomplete: false,
            track: MUXED,
            target,
            window: self.window,
            is_replay: false,
            is_paid: false,
            look: Look::Filled,
            fillers: index.idle().map_or(0, |it| idle::fillers_due(it, date)),
            follows_jump: false,
        };
        playlist::write(&index.timelines[0], &Secret::default(), form).unwrap_or_default()
    }

    /// The first rendition's playlist for those who `joined` under that edition, and a newcomer's edition.
    fn media_with(&self, past: &Timeline, joined: u64) -> (String, u64) {
        let live = &self.index().timelines[0];
        let current = edition::of(past, live);
        let text = match edition::opening(joined, current, live) {
            Opening::Past => self.write(&edition::with_past(past, live), (0, 0), false),
            opening => self.write(live, (0, 0), opening == Opening::AfterJump),
        };
        (text, current)
    }
}

/// One run of one rendition, in generations of a tenth of a second.
struct Run {
    cutter: Cutter,
    next: GenerationId,
    date: Duration,
}

impl Run {
    fn new(nonce: u64, rendition: u8, after_s: u64) -> Self {
        let next = GenerationId { epoch: Epoch { count: 1, nonce, rendition }, seq: 0 };
        Self { cutter: Cutter::default(), next, date: START + Duration::from_secs(after_s) }
    }

    /// Sends a keyframe and what follows it, for each of these `intervals`.
    fn send(&mut self, log: &mut Log, intervals: &[u32]) {
        intervals.iter().flat_map(|&it| 0..it).for_each(|nth| self.step(log, nth == 0));
    }

    fn step(&mut self, log: &mut Log, is_keyframe: bool) {
        self.step_or_break(log, is_keyframe, false);
    }

    fn step_or_break(&mut self, log: &mut Log, is_keyframe: bool, is_break: bool) {
        let step = Step { duration: STEP, bytes: 25_000, frames: 5, is_break, ..Step::default() };
        let bytes = self.date.as_millis().to_be_bytes();
        if let Some(piece) =
            self.cutter.take_step(self.next, is_keyframe, (&bytes, self.date), step)
        {
            log.sign(piece, self.date);
        }
        (self.next, self.date) = (self.next.next(), self.date + STEP);
    }
}

/// By its number, each segment's count of breaks, its duration and its address.
pub(super) fn segments(playlist: &str) -> BTreeMap<i32, (i32, f64, String)> {
    let (mut number, mut breaks, mut duration, mut all) = (0, 0, 0.0, BTreeMap::new());
    for line in playlist.lines() {
        match line.split_once(':').unwrap_or((line, "")) {
            ("#EXT-X-MEDIA-SEQUENCE", it) => number = it.parse().unwrap(),
            ("#EXT-X-DISCONTINUITY-SEQUENCE", it) => breaks = it.parse().unwrap(),
            ("#EXT-X-DISCONTINUITY", _) => breaks += 1,
            ("#EXTINF", it) => duration = it.trim_end_matches(',').parse().unwrap(),
            _ if line.starts_with('#') => {}
            _ => _ = all.insert(number + all.len() as i32, (breaks, duration, line.to_owned())),
        }
    }
    all
}

proptest! {
    #[test]
    fn whatever_the_keyframes_a_listed_segment_never_changes_and_fits_its_target(
        intervals in prop::collection::vec(1..130_u32, 1..25),
    ) {
        let (mut log, mut run) = (Log::default(), Run::new(1, 0, 0));
        let mut seen = TARGETS.map(|_| BTreeMap::new());
        for interval in intervals.iter().chain(&[10, 1]) {
            run.send(&mut log, &[*interval]);
            for (target, seen) in seen.iter_mut().enumerate() {
                for (number, segment) in segments(&log.media(0, target)) {
                    prop_assert!(segment.1.round() as u64 <= TARGETS[target]);
                    prop_assert_eq!(&*seen.entry(number).or_insert(segment.clone()), &segment);
                }
            }
        }
        for seen in seen {
            let tenths = 10.0 * seen.values().map(|it| it.1).sum::<f64>();
            prop_assert_eq!(tenths.round() as u32, intervals.iter().sum::<u32>() + 10);
        }
    }
}

/// The date of a playlist's first segment, in seconds of its day.
fn first_date(playlist: &str) -> f64 {
    let time = playlist.split_once("DATE-TIME:").unwrap().1[11..].split_once('Z').unwrap().0;
    time.split(':').fold(0.0, |sum, it| 60.0 * sum + it.parse::<f64>().unwrap())
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(32))]
    #[test]
    fn through_any_breaks_exoplayers_playlist_grows_and_takes_nothing_back(
        halves in prop::collection::vec((5..100_u32, 30..200_u32, 0..900_u32, any::<bool>()), 1..4),
        target in 0..TARGETS.len(),
        window_s in prop::sample::select(&[0, 3_600][..]),
    ) {
        let mut log = Log { window: Duration::from_secs(window_s), ..Log::default() };
        let mut run = Run::new(1, 0, 0);
        run.send(&mut log, &[20; 2]);
        let (mut seen, mut changed) = (BTreeMap::new(), run.date);
        for (interval, video, pause, restarts) in halves {
            for tick in 0..video + pause {
                match tick < video {
                    true => run.step(&mut log, tick % interval == 0),
                    false => run.date += STEP,
                }
                if tick % 5 != 0 {
                    continue;
                }
                // The other origin's clock is a little ahead.
                let text = log.filled(target, run.date + STEP * 5);
                let (listed, mut date) = (segments(&text), first_date(&text));
                let next = seen.keys().last().map_or(i32::MAX, |it| it + 1);
                prop_assert!(listed.keys().next() <= Some(&next));
                for (number, segment) in listed {
                    changed = if number >= next { run.date } else { changed };
                    let (had, its_date) = seen.entry(number).or_insert((segment.clone(), date));
                    prop_assert_eq!(&*had, &segment);
                    prop_assert!((*its_date - date).abs() < 3.0, "dates have leapt");
                    date += segment.1;
                }
                prop_assert!((run.date - changed).as_secs_f64() < 3.0 * TARGETS[target] as f64);
            }
            if restarts {
                run = Run { date: run.date, ..Run::new(run.next.epoch.nonce + 1, 0, 0) };
                run.next.epoch.count = run.next.epoch.nonce;
            }
        }
        prop_assert!(!log.media(0, target).contains("-GAP"));
    }
}

#[test]
fn after_a_break_vlcs_playlist_goes_on_with_two_segments_and_takes_none_back() {
    for (pause_s, tail) in [(10, 20), (10, 3), (900, 12), (0, 20)] {
        let (mut log, mut run) = (Log::default(), Run::new(1, 0, 0));
        run.send(&mut log, &[20, 20, 20, tail]);
        run.date += Duration::from_secs(pause_s);
        let listed = |log: &Log, look| {
            let (window, is_replay, is_paid, follows_jump) = (log.window, false, false, false);
            let (track, target, fillers) = (MUXED, 0, 0);
            let form = Form {
                track,
                target,
                window,
                is_replay,
                is_paid,
                look,
                fillers,
                follows_jump,
                is_incomplete: false,
            };
            segments(&playlist::write(&log.index().timelines[0], &Secret::default(), form).unwrap())
        };
        let mut lengths = vec![listed(&log, Look::Cushioned).values().map(|it| it.1).sum::<f64>()];
        for _ in 0..4 {
            run.send(&mut log, &[20]);
            lengths.push(listed(&log, Look::Cushioned).values().map(|it| it.1).sum());
        }
        let first_growth = lengths.iter().map(|it| it - lengths[0]).find(|&it| it > 0.0).unwrap();
        assert!(lengths.is_sorted() && (first_growth >= 3.5) == (pause_s > 0), "{lengths:?}");
        assert_eq!(listed(&log, Look::Cushioned), listed(&log, Look::Plain));
    }
}

#[test]
fn a_rendition_that_has_stopped_lists_anothers_segments_and_takes_none_back_when_it_returns() {
    for (stops_at, away) in [(65, 50), (80, 95), (73, 130), (61, 207), (79, 600)] {
        let (mut log, mut seen) = (Log::default(), BTreeMap::new());
        let mut runs = [0, 1, 2].map(|it| Run::new(1, it, 0));
        let returns_at = (stops_at + away + 19) / 20 * 20;
        for tick in 0..returns_at + 100 {
            for (rendition, run) in runs.iter_mut().enumerate().rev() {
                match rendition == 0 && (stops_at..returns_at).contains(&tick) {
                    true => run.date += STEP,
                    false => run.step_or_break(
                        &mut log,
                        tick % 20 == 0,
                        rendition == 0 && tick == returns_at,
                    ),
                }
                for (number, segment) in segments(&log.media(0, 0)) {
                    assert_eq!(*seen.entry(number).or_insert(segment.clone()), segment, "{away}");
                }
            }
            let newest = |rendition| segments(&log.media(rendition, 0)).into_keys().last();
            let lag = newest(2).zip(newest(0)).map_or(0, |(other, own)| other - own);
            assert!(lag <= 4, "{lag} segments behind after {tick} of {away}");
        }
    }
}

/// Three renditions for 80 s, of which the last sends `steps_at` each tick. No listed segment may ever change.
/// Returns each rendition's pieces.
fn with_last_rendition_sending(steps_at: impl Fn(u32, u32) -> u32) -> [Timeline; 3] {
    let (mut log, mut seen, mut sent) = (Log::default(), BTreeMap::new(), [0; 3]);
    let mut runs = [0, 1, 2].map(|it| Run::new(1, it, 0));
    for tick in 0..800 {
        for (rendition, run) in runs.iter_mut().enumerate() {
            for _ in 0..if rendition == 2 { steps_at(tick, sent[2]) } else { 1 } {
                run.date = START + STEP * tick;
                run.step(&mut log, sent[rendition] % 20 == 0);
                sent[rendition] += 1;
            }
        }
        for rendition in 0..3 {
            for (number, segment) in segments(&log.media(rendition, 0)) {
                let first = seen.entry((rendition, number)).or_insert(segment.clone());
                assert_eq!(*first, segment, "of rendition {rendition}, at {tick}");
            }
        }
    }
    let mut timelines = log.index().timelines.into_iter();
    [(); 3].map(|()| timelines.next().unwrap())
}

#[test]
fn a_rendition_that_was_held_up_repeats_nothing_and_goes_on_level_with_the_others() {
    for (held, pace) in [(40, 5), (60, 5), (75, 3), (120, 5), (120, 200), (200, 2), (300, 9)] {
        let is_held = |tick| (85..85 + held).contains(&tick);
        let steps_at = |tick, sent| if is_held(tick) { 0 } else { pace.min(tick + 1 - sent) };
        for (rendition, timeline) in with_last_rendition_sending(steps_at).iter().enumerate() {
            let starts = Vec::from_iter(timeline.pieces.iter().map(|it| it.seqs.start));
            assert_eq!(starts, Vec::from_iter((0..780).step_by(20)), "{held} at {pace}");
            assert_eq!(timeline.pieces.back().unwrap().rendition(), rendition);
        }
    }
}

#[test]
fn a_rendition_that_runs_ahead_or_stays_late_ousts_nobody_and_is_not_ousted_for_good() {
    let (ahead, late) =
        (|tick| if tick == 85 { 120 } else { 1 }, |tick| !(85..205).contains(&tick));
    for timelines in [
        with_last_rendition_sending(|tick, _| ahead(tick)),
        with_last_rendition_sending(|tick, _| late(tick).into()),
    ] {
        for (rendition, timeline) in timelines.iter().enumerate() {
            let mut newest = timeline.pieces.iter().rev().take(20);
            assert!(newest.all(|it| it.rendition() == rendition && !it.follows_break));
        }
    }
}

#[test]
fn a_piece_that_is_cut_again_after_a_takeover_keeps_its_place_among_the_fillers() {
    let [origin, standby] = [0, 3].map(|late_s| {
        let (mut log, mut run) = (Log::default(), Run::new(1, 0, 0));
        run.send(&mut log, &[20; 3]);
        (log.numbering.may_be_listed, run.date) = (true, run.date + Duration::from_secs(late_s));
        run.step(&mut log, true);
        log.filled(0, run.date)
    });
    assert_eq!(origin, standby);
}

#[test]
fn renditions_that_arrive_a_moment_apart_have_the_same_dates() {
    let (mut log, mut runs) = (Log::default(), [0, 1].map(|it| Run::new(1, it, 0)));
    runs[1].date += Duration::from_millis(3);
    (0..61).for_each(|tick| runs.iter_mut().for_each(|it| it.step(&mut log, tick % 20 == 0)));
    let [best, other] = [0, 1].map(|it| first_date(&log.media(it, 0)));
    assert_eq!(best, other);
}

#[test]
fn unbroken_video_has_no_discontinuity() {
    let mut log = Log::default();
    Run::new(1, 0, 0).send(&mut log, &[20; 30]);
    assert!(!log.media(0, 0).contains("#EXT-X-DISCONTINUITY\n"));
}

#[test]
fn when_keyframes_grow_rarer_a_newcomers_segments_still_begin_at_them() {
    for (interval, target) in [(20, 0), (30, 1), (40, 2), (50, 3), (100, 4)] {
        let (mut log, mut run) = (Log::default(), Run::new(1, 0, 0));
        run.send(&mut log, &[6; 8]);
        assert!(log.master(0).unwrap().ends_with("m0-2.m3u8\n"));
        run.send(&mut log, &[interval; 3]);
        assert!(log.master(0).unwrap().ends_with(&format!("m0-{}.m3u8\n", TARGETS[target])));
        let timeline = &log.index().timelines[0];
        let mut firsts = timeline.segments(target).map(|it| &timeline.pieces[it.start]);
        assert!(firsts.all(|it| it.seqs.start == it.keyframe));
    }
}

#[test]
fn another_run_goes_on_with_the_same_playlist_after_one_discontinuity() {
    let mut log = Log::default();
    Run::new(1, 0, 0).send(&mut log, &[20; 6]);
    let (before, mut run) = (log.media(0, 0), Run::new(2, 0, 40));
    log.numbering = Numbering::after(log.index().timelines);
    run.send(&mut log, &[20; 3]);
    assert!(log.media(0, 0).strip_prefix(&before).unwrap().starts_with("#EXT-X-DISCONTINUITY\n"));
    assert!(log.master(0).is_none(), "a newcomer would begin in video that may be long past");
    run.send(&mut log, &[20]);
    assert!(log.master(0).is_some());
}

#[test]
fn a_newcomer_can_start_just_after_a_short_outage() {
    let mut log = Log::default();
    Run::new(1, 0, 0).send(&mut log, &[20; 6]);
    Run::new(2, 0, 20).send(&mut log, &[20; 2]);
    assert!(log.master(0).is_some());
}

#[test]
fn numbers_rise_after_the_log_is_lost_and_a_late_rendition_has_the_others() {
    let (mut log, mut fresh) = <(Log, Log)>::default();
    Run::new(1, 0, 0).send(&mut log, &[4; 50]);
    Run::new(2, 0, 20).send(&mut fresh, &[20; 6]);
    Run::new(2, 1, 24).send(&mut fresh, &[20; 4]);
    let numbers =
        |log: &Log, rendition| Vec::from_iter(segments(&log.media(rendition, 0)).into_keys());
    assert!(numbers(&log, 0).last() < numbers(&fresh, 0).first());
    assert_eq!(numbers(&fresh, 0)[2..], numbers(&fresh, 1));
}

#[test]
fn after_a_gap_in_one_rendition_all_have_the_same_numbers_and_breaks() {
    let (mut log, mut steady) = (Log::default(), Run::new(1, 0, 0));
    let (mut early, mut late) = (Run::new(1, 1, 0), Run::new(1, 1, 26));
    (late.next.seq, log.numbering.last_break) = (101, late.date);
    for tick in 0..401 {
        steady.step(&mut log, tick % 20 == 0);
        match tick {
            ..=100 => early.step(&mut log, tick % 20 == 0),
            260.. => late.step(&mut log, tick % 20 == 0),
            _ => {}
        }
    }
    let [best, other] = [0, 1].map(|it| segments(&log.media(it, 0)));
    assert!(best.keys().eq(other.keys()));
    assert_eq!(best.values().next(), other.values().next(), "the gap has the other rendition");
    assert!(best.values().map(|it| it.0).eq(other.values().map(|it| it.0)));
}

#[test]
fn after_a_jump_a_playlist_has_four_segments_and_only_newcomers_get_no_placeholders() {
    let (mut log, none) = (Log::default(), Timeline::default());
    Run::new(1, 0, 0).send(&mut log, &[20; 6]);
    let mut seen = segments(&log.media(0, 0));
    let (had, mut run) = (*seen.keys().last().unwrap(), Run::new(2, 0, 40));
    log.numbering.jump_to(Jump::beyond(&log.index(), run.date, 0));
    run.send(&mut log, &[20]);
    for placeholders in [3, 2, 1, 0] {
        run.send(&mut log, &[20]);
        let (text, newcomers) = log.media_with(&none, 0);
        assert_eq!((segments(&text).len(), text.matches("-GAP").count()), (4, placeholders));
        for (number, segment) in segments(&text) {
            assert!(number > had);
            assert_eq!(*seen.entry(number).or_insert(segment.clone()), segment);
        }
        assert!(!log.media_with(&none, newcomers).0.contains("-GAP"));
    }
}

#[test]
fn a_segment_whose_video_is_lost_is_marked_as_a_gap_or_left_off_the_beginning() {
    let mut log = Log { window: Duration::from_secs(3_600), ..Log::default() };
    Run::new(1, 0, 0).send(&mut log, &[20; 8]);
    [0, 3, 4].into_iter().for_each(|it| log.pieces[it].is_lost = true);
    let gaps =
        Vec::from_iter(log.media(0, 0).split_inclusive(".ts\n").map(|it| it.contains("-GAP")));
    assert_eq!(gaps, [false, false, true, true, false, false]);
}

#[test]
fn a_window_of_three_hours_is_listed_whole_and_no_more() {
    let mut log = Log { window: Duration::from_secs(3 * 3_600), ..Log::default() };
    Run::new(1, 0, 0).send(&mut log, &[20; 6_000]);
    assert_eq!(segments(&log.media(0, 0)).len(), 5_400);
}

#[test]
fn the_master_playlist_has_every_rendition_language_and_caption() {
    let mut log = Log::default();
    let sound = |it: &str| Sound {
        language: it.into(),
        codec: Some("mp4a.40.2".into()),
        channels: Some(2),
    };
    for rendition in 0..2 {
        Run::new(1, rendition, 0).send(&mut log, &[20; 4]);
        let description = Description {
            codec: Some("avc1.64001f".into()),
            size: Some((1_280, 720)),
            sounds: ["eng", "eng"].map(sound).into(),
            captions: [true, false, false, false],
            subtitles: vec!["fr".into()],
        };
        log.describe(rendition.into(), description);
    }
    assert_eq!(log.master(0).unwrap().matches("STREAM-INF").count(), 2);
    let expected = r#"#EXTM3U
#EXT-X-VERSION:3
#EXT-X-INDEPENDENT-SEGMENTS
#EXT-X-MEDIA:TYPE=AUDIO,GROUP-ID="audio",NAME="eng",AUTOSELECT=YES,LANGUAGE="en",DEFAULT=YES,CHANNELS="2",URI="a1_44616-2.m3u8"
#EXT-X-MEDIA:TYPE=AUDIO,GROUP-ID="audio",NAME="eng 2",LANGUAGE="en",CHANNELS="2",URI="a1_306761-2.m3u8"
#EXT-X-MEDIA:TYPE=SUBTITLES,GROUP-ID="subtitles",NAME="fr",AUTOSELECT=YES,LANGUAGE="fr",URI="s1_2447295-2.m3u8"
#EXT-X-MEDIA:TYPE=CLOSED-CAPTIONS,GROUP-ID="closed-captions",NAME="CC1",AUTOSELECT=YES,LANGUAGE="und",INSTREAM-ID="CC1"
#EXT-X-STREAM-INF:BANDWIDTH=2000000,AVERAGE-BANDWIDTH=2000000,FRAME-RATE=50.000,CODECS="avc1.64001f,mp4a.40.2",RESOLUTION=1280x720,AUDIO="audio",SUBTITLES="subtitles",CLOSED-CAPTIONS="closed-captions"
v1-2.m3u8
"#;
    assert_eq!(log.master(1).unwrap(), expected);
}

#[test]
fn a_tracks_name_gives_its_language_to_an_origin_that_has_lost_its_index() {
    let sound = |it: &str| Sound { language: it.into(), ..Sound::silence() };
    let [before, after] = [["eng", "fra"], ["fra", "eng"]].map(|codes| {
        let (sounds, subtitles) = (codes.map(sound).into(), codes.map(String::from).into());
        let mut languages = Languages::default();
        languages.follow(&Description { sounds, subtitles, ..Default::default() }, Duration::ZERO);
        languages
    });
    // The place, which serves for an encoder that labels no sound, is that of the origin that gave the name.
    for (unlabelled, (label, sound)) in before.sounds_since(Duration::ZERO).enumerate() {
        let code = sound.language.as_bytes().try_into().unwrap();
        assert_eq!(selection(label), Selection::Language { code, nth: 0, unlabelled });
        assert!(after.has(Content::Sound(label)));
    }
    let (english, _) = before.subtitles.since(Duration::ZERO).next().unwrap();
    assert_eq!(english, String::from("eng").label(0));
    assert!(after.has(Content::Subtitles(english)));
    assert!(!after.has(Content::Sound(sound("deu").label(0))));
}

/// A log whose numbers have jumped after these runs, of so many seconds from such a second, and those as a past.
fn jumped_after(runs: &[(u64, usize)]) -> (Log, Timeline) {
    let mut log = Log { window: Duration::from_secs(3_600), ..Log::default() };
    for &(start_s, seconds) in runs {
        Run::new(start_s, 0, start_s).send(&mut log, &vec![20; seconds / 2 + 1]);
    }
    let (past, mut run) = (story::timeline_of(log.pieces.clone()), Run::new(100, 0, 100));
    log.numbering.jump_to(Jump::beyond(&log.index(), run.date, 0));
    run.send(&mut log, &[20; 3]);
    (log, past)
}

#[test]
fn the_past_reaches_newcomers_and_changes_nothing_for_the_others() {
    let (log, past) = jumped_after(&[(0, 20)]);
    let (_, joined) = log.media_with(&Timeline::default(), 0);
    let (before, _) = log.media_with(&Timeline::default(), joined);
    let (after, newcomers) = log.media_with(&past, joined);
    assert_eq!(after, before);
    assert!(
        segments(&log.media_with(&past, newcomers).0).into_iter().skip(10).eq(segments(&before))
    );
}

#[test]
fn a_player_keeps_its_past_as_the_window_slides_but_not_if_a_run_turns_up_within_it() {
    let ((log, mut past), (_, fuller)) =
        (jumped_after(&[(0, 20), (60, 20)]), jumped_after(&[(0, 20), (30, 20), (60, 20)]));
    let joined = log.media_with(&past, 0).1;
    let whole = segments(&log.media_with(&past, joined).0);
    past.pieces.pop_front();
    assert!(
        segments(&log.media_with(&past, joined).0)
            .into_iter()
            .eq(whole.clone().into_iter().skip(1))
    );
    assert!(
        segments(&log.media_with(&fuller, joined).0).into_iter().eq(whole.into_iter().skip(20))
    );
}

#[test]
fn a_file_has_one_spelling() {
    for name in ["master-3.m3u8", "a0_1-10.m3u8", "m0-2-665.m3u8", "m7-1-55.ts", "s0_0-2-55.vtt"] {
        assert_eq!(name.parse::<File>().unwrap().to_string(), name);
    }
    for name in [
        "m8-2.m3u8",
        "m0-5.m3u8",
        "m0-02.m3u8",
        "m0-2-0.m3u8",
        "m0-2-6-6.m3u8",
        "m0_0-2.m3u8",
        "m0-1-+5.ts",
        "m0-1-5.vtt",
        "é-2.m3u8",
    ] {
        assert!(name.parse::<File>().is_err(), "{name}");
    }
}

#[test]
fn a_replays_master_playlist_describes_all_of_it_and_each_language_keeps_its_number() {
    let mut log = Log { window: Duration::from_secs(3_600), ..Log::default() };
    let mut run = Run::new(1, 0, 0);
    let parts = [(&["eng", "fra"][..], &[60; 3][..]), (&["fra", "eng"], &[20]), (&[], &[20; 40])];
    for (codes, intervals) in parts {
        let subtitles = Vec::from_iter(codes.iter().map(|it| it.to_string()));
        let sounds = subtitles.iter().map(|it| Sound { language: it.clone(), ..Sound::silence() });
        let description = Description { sounds: sounds.collect(), subtitles, ..Default::default() };
        log.describe(0, description);
        log.headings[0].is_ended = codes.is_empty();
        run.send(&mut log, intervals);
    }
    let text = log.master(0).unwrap();
    let french = text.lines().filter(|it| it.contains("fra")).map(|it| it.split("URI=").last());
    assert_eq!(Vec::from_iter(french.flatten()), ["\"a0_315928-6.m3u8\"", "\"s0_5236507-6.m3u8\""]);
    let wanted = Selection::Language { code: *b"fra", nth: 0, unlabelled: 1 };
    assert_eq!(selection(315_928), wanted);
}

/// The master playlist of a stream whose sound has had these `codecs` in turn, and its track as it is named there.
fn master_after(codecs: &[Option<&str>]) -> (String, Track) {
    let (mut log, mut run) = (Log::default(), Run::new(1, 0, 0));
    for codec in codecs {
        let sounds =
            Vec::from_iter(codec.map(|it| Sound { codec: Some(it.into()), ..Sound::silence() }));
        let description = Description { codec: Some("avc1".into()), sounds, ..Default::default() };
        log.describe(0, description);
        run.send(&mut log, &[20; 4]);
    }
    let text = log.master(0).unwrap();
    let Ok(File::Playlist { track, .. }) = text.lines().last().unwrap().parse() else { panic!() };
    (text, track)
}

#[test]
fn silence_is_in_the_codec_of_the_sound_that_came_before_or_after_it() {
    for codecs in [[None, Some("ac-3")], [Some("ac-3"), None]] {
        let (text, track) = master_after(&codecs);
        assert!(text.contains("\"avc1,ac-3\"") && track.silence.codec() == "ac-3", "{text}");
    }
}

#[test]
fn a_player_that_joined_before_a_silence_gets_it_in_its_own_codec() {
    assert!(master_after(&[Some("ac-3")]).1.silence.codec() == "ac-3");
}

#[test]
fn a_language_is_named_by_its_shortest_code() {
    let mut log = Log::default();
    Run::new(1, 0, 0).send(&mut log, &[20; 4]);
    let sounds = ["eng", "fra"].map(|it| Sound { language: it.into(), ..Sound::silence() }).into();
    let description = Description { sounds, ..Default::default() };
    log.describe(0, description);
    assert!(log.master(0).unwrap().contains("LANGUAGE=\"en\""));
}

#[test]
fn a_backup_variant_takes_its_sound_from_the_other_origin_too() {
    let variant = |group: &str, folder: &str| {
        format!(
            "#EXT-X-MEDIA:TYPE=AUDIO,GROUP-ID=\"{group}\",URI=\"{folder}a.m3u8\"\n\
             #EXT-X-STREAM-INF:BANDWIDTH=1,AUDIO=\"{group}\"\n{folder}v.m3u8\n"
        )
    };
    let own = |folder| format!("#EXTM3U\n#EXT-X-VERSION:3\n{}", variant("audio", folder));
    let expected = own("./") + &variant("audio-2", "//b/hls/p/");
    assert_eq!(master::with_backup(&own(""), "//b/hls/p"), expected);
    let bilingual = own("") + "#EXT-X-MEDIA:TYPE=AUDIO,GROUP-ID=\"audio\",URI=\"b.m3u8\"\n";
    assert_eq!(master::with_backup(&bilingual, "//b/hls/p"), bilingual);
}

#[test]
fn a_player_that_sorts_the_addresses_still_tries_its_own_origin_first() {
    let text = master::with_backup("#EXT-X-STREAM-INF:BANDWIDTH=1\nv.m3u8\n", "//b/hls/p");
    let addresses = Vec::from_iter(text.lines().filter(|it| !it.starts_with('#')));
    assert!(addresses.is_sorted() && addresses[1].starts_with("//b/"), "{text}");
}

#[test]
fn each_new_segment_has_a_date_even_when_a_leap_has_left_the_playlist() {
    let mut log = Log::default();
    Run::new(1, 0, 0).send(&mut log, &[20; 5]);
    let mut run = Run::new(2, 0, 12);
    for _ in 0..20 {
        run.send(&mut log, &[20; 2]);
        let text = log.media(0, 0);
        assert!(
            text.lines().nth_back(2).unwrap().starts_with("#EXT-X-PROGRAM-DATE-TIME"),
            "{text}"
        );
    }
}
