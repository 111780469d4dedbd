use proptest::prelude::*;

use crate::fixtures::{at, full_generation, key};
use crate::origin::stream::segmenter::{Segment, Segmenter};
use crate::stream::generation::{MAX_BLOCK_LEN, MAX_GENERATION_LEN};
use crate::tuning::{FEW_BLOCKS, GENERATION_TIME, LONGEST_GENERATION_TIME};
use crate::{Generation, Instant, Manifest, Rate, TimeDelta};

fn finish(mut segmenter: Segmenter) -> Vec<Segment> {
    segmenter.close();
    std::iter::from_fn(|| segmenter.pop_before(Instant::NEVER)).collect()
}

#[test]
fn every_keyframe_begins_a_generation_and_nothing_before_the_first_is_kept() {
    let mut segmenter = Segmenter::default();
    for (byte, keyframe) in [(0, false), (1, true), (2, false), (3, true)] {
        segmenter.push(at(byte.into()), at(byte.into()), &[byte], keyframe);
    }
    let cuts: Vec<_> =
        finish(segmenter).into_iter().map(|cut| (cut.began, cut.keyframe, cut.bytes)).collect();
    assert_eq!(cuts, [(at(1), true, vec![1, 2]), (at(3), true, vec![3])]);
}

#[test]
fn a_large_keyframe_spreads_over_generations_of_whole_packets_and_only_the_first_is_flagged() {
    let frame: Vec<u8> = (0..188 * 450).map(|index| (index % 251) as u8).collect();
    let mut segmenter = Segmenter::default();
    segmenter.push(at(0), at(0), &frame, true);
    let cuts = finish(segmenter);
    assert_eq!(cuts.iter().map(|cut| cut.keyframe).collect::<Vec<_>>(), [true, false, false]);
    assert!(
        cuts.iter().all(|it| it.bytes.len() <= MAX_GENERATION_LEN && it.bytes.len() % 188 == 0)
    );
    assert_eq!(cuts.into_iter().flat_map(|cut| cut.bytes).collect::<Vec<_>>(), frame);
}

#[test]
fn a_thin_generation_waits_longer_for_blocks_but_not_for_ever() {
    let mut segmenter = Segmenter::default();
    assert_eq!(segmenter.deadline(), Instant::NEVER);
    segmenter.push(at(0), at(0), &[0; 188], true);
    assert_eq!(segmenter.deadline(), at(0) + LONGEST_GENERATION_TIME);
    segmenter.push(at(1), at(1), &[0; FEW_BLOCKS * MAX_BLOCK_LEN], false);
    assert_eq!(segmenter.deadline(), at(0) + GENERATION_TIME);
    segmenter.push(at(0) + GENERATION_TIME, at(0) + GENERATION_TIME, &[0; 188], false);
    assert_eq!(finish(segmenter).len(), 2);
}

#[test]
fn after_lost_input_nothing_is_kept_until_a_keyframe() {
    let mut segmenter = Segmenter::default();
    segmenter.push(at(0), at(0), &[1], true);
    segmenter.await_keyframe();
    segmenter.push(at(1), at(1), &[2], false);
    segmenter.push(at(2), at(2), &[3], true);
    assert_eq!(finish(segmenter).into_iter().flat_map(|cut| cut.bytes).collect::<Vec<_>>(), [1, 3]);
}

#[test]
fn the_bitrate_follows_a_change_in_the_input() {
    let mut segmenter = Segmenter::default();
    for (frames, kbps) in [(0..750, 2_000), (750..1_500, 500)] {
        let now = at(frames.end * 40);
        frames.for_each(|n| {
            segmenter.push(at(n * 40), at(n * 40), &vec![0; kbps as usize * 5], n % 50 == 0)
        });
        let ratio = segmenter.bitrate(now).ratio(Rate::kbps(kbps));
        assert!((0.9..1.1).contains(&ratio), "{ratio} of {kbps} kbit/s");
    }
}

#[test]
fn a_backlog_is_cut_by_size_and_keeps_its_old_date() {
    let mut segmenter = Segmenter::default();
    for frame in 0..40 {
        segmenter.push(at(3_000), at(0), &[0; 50 * 188], frame == 0);
        assert!(segmenter.deadline() > at(3_000));
    }
    let dates: Vec<_> =
        std::iter::from_fn(|| segmenter.pop_before(Instant::NEVER)).map(|cut| cut.began).collect();
    assert_eq!(dates, [at(0); 10]);
}

#[test]
fn a_short_backlog_does_not_make_the_stream_seem_slower() {
    let mut segmenter = Segmenter::default();
    for frame in 0..325 {
        let (now, came) = if frame < 250 { (frame * 40, frame * 40) } else { (13_000, 10_000) };
        segmenter.push(at(now), at(came), &[0; 10_000], frame % 50 == 0);
        let ratio = segmenter.bitrate(at(now)).ratio(Rate::kbps(2_000));
        assert!(frame < 250 || (0.95..1.05).contains(&ratio), "{ratio} at frame {frame}");
    }
}

#[test]
fn a_backlog_does_not_make_the_stream_seem_faster() {
    let mut segmenter = Segmenter::default();
    // 2 Mbit/s, of which the frames from 10 s to 20 s are all read at the end of that time.
    for frame in 0..750 {
        let (made, is_backlog) = (frame * 40, (250..500).contains(&frame));
        let (now, came) = if is_backlog { (at(20_000), at(10_000)) } else { (at(made), at(made)) };
        segmenter.push(now, came, &[0; 10_000], frame % 50 == 0);
        assert!(segmenter.bitrate(now) < Rate::kbps(2_300), "frame {frame}");
    }
}

/// Frames of these many packets, each of which holds its number. A keyframe comes every 50.
fn film(segmenter: &mut Segmenter, sizes: &[usize], arrival_ms: impl Fn(i64) -> i64) {
    for (n, &packets) in (0..).zip(sizes) {
        let packet = |nth| [&[n as u8, nth as u8][..], &[0; 186]].concat();
        let frame = Vec::from_iter((0..packets).flat_map(packet));
        segmenter.push(at(arrival_ms(n)), at(n * 40), &frame, n % 50 == 0);
        segmenter.advance(TimeDelta::millis(40));
    }
}

fn signed(seq: u32, segment: &Segment) -> Manifest {
    let mut manifest = full_generation(seq).manifest().clone();
    (manifest.keyframe, manifest.time) = (segment.keyframe, segment.began - at(0));
    Generation::sign(manifest, segment.bytes.clone(), &key()).manifest().clone()
}

fn bytes_of(segments: &[Segment]) -> Vec<&[u8]> {
    segments.iter().map(|it| &it.bytes[..]).collect()
}

#[test]
fn a_generation_is_cut_with_its_last_frame_or_once_the_feed_has_paused() {
    let mut segmenter = Segmenter::default();
    film(&mut segmenter, &[30; 5], |n| n * 40);
    assert_eq!(segmenter.pop_before(Instant::NEVER).unwrap().bytes.len(), 4 * 30 * 188);
    assert_eq!(segmenter.deadline(), at(160 + 450));
}

#[test]
fn a_cut_that_comes_with_its_last_frame_does_not_make_the_stream_seem_faster() {
    let mut segmenter = Segmenter::default();
    film(&mut segmenter, &[40; 20], |n| n * 40);
    assert_eq!(segmenter.bitrate(at(19 * 40)), Rate::of(40 * 188, TimeDelta::millis(40)));
}

proptest! {
    #[test]
    fn the_log_is_continued_from_any_generation_however_pauses_have_cut_it(
        sizes in prop::collection::vec(1..250_usize, 70),
        pauses in [0..70_i64, 0..70_i64],
        logged: prop::sample::Index,
    ) {
        let [mut active, mut standby] = [Segmenter::default(), Segmenter::default()];
        let paused_at = |pause| move |n| n * 40 + if n >= pause { 500 } else { 0 };
        film(&mut active, &sizes, paused_at(pauses[0]));
        film(&mut standby, &sizes, paused_at(pauses[1]));
        let written = finish(active);
        let (log, lost) = written.split_at(logged.index(written.len()) + 1);
        (0..).zip(log).for_each(|(seq, it)| standby.note_logged(&signed(seq, it)));
        standby.resume_at(standby.find_end(at(0)).unwrap());
        let sequel = finish(standby);
        prop_assert!(bytes_of(&sequel).concat() == bytes_of(lost).concat());
        if log[log.len() - 1].began >= at(pauses[0].max(pauses[1]) * 40) {
            prop_assert!(bytes_of(&sequel) == bytes_of(lost));
        }
    }
}

#[test]
fn a_log_that_ends_in_padding_is_not_continued_from_other_padding() {
    let padding = [&[0x47, 0x1f, 0xff][..], &[0; 185]].concat().repeat(500);
    let feed = |frames: u8| {
        let mut segmenter = Segmenter::default();
        for n in 0..frames {
            segmenter.push(at(0), at(0), &[&[n; 188][..], &padding].concat(), n == 0);
        }
        segmenter
    };
    let mut log = finish(feed(4));
    log.pop();
    assert!(padding.starts_with(&log[log.len() - 1].bytes));
    let ends = [3, 4].map(|frames| {
        let mut standby = feed(frames);
        (0..).zip(&log).for_each(|(seq, it)| standby.note_logged(&signed(seq, it)));
        standby.find_end(at(0)).map(|it| it.cut)
    });
    assert_eq!(ends, [None, Some(log.len() - 1)]);
}
