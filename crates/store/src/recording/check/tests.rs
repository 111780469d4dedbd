#![allow(clippy::single_range_in_vec_init, reason = "a stream is a list of ranges")]

use std::ops::Range;

use swarmcast_media::{MediaTime, NamedFrame};
use swarmcast_proto::TimeDelta;

use super::*;

const OWN: Maker = Maker::Input { folder: 0, is_copy: false };
const COPY: Maker = Maker::Input { folder: 1, is_copy: true };
const LOG: Maker = Maker::Log { is_standbys: false, is_here: true };
const OTHERS_LOG: Maker = Maker::Log { is_standbys: true, is_here: true };

/// Added to a number, for other bytes at the same moment.
const DAMAGED: u64 = 1 << 32;

/// The pictures of a match that have these numbers, 25 a second, each with a frame of sound.
type Spans<'a> = &'a [Range<u64>];

struct Trial<'a> {
    sources: &'a [(Maker, Spans<'a>)],
    files: &'a [Spans<'a>],
    /// What the picture with each number shows.
    content: fn(u64) -> u64,
    owed: Owed,
    most_pictures: usize,
}

const PLAIN: Trial =
    Trial { sources: &[], files: &[], content: |it| it, owed: Owed::All, most_pictures: 1 << 18 };

impl Trial<'_> {
    fn census(&self, lines: impl Iterator<Item = (Maker, Vec<Range<u64>>)>) -> Census {
        let mut census = Census::new(self.most_pictures);
        for (line, (maker, spans)) in lines.enumerate() {
            let mut cursor = Cursor::new(Source { maker, line, session: None });
            for (nth, number) in (0..).zip(spans.into_iter().flatten()) {
                let hash = blake3::hash(&(self.content)(number).to_le_bytes());
                let name = u64::from_le_bytes(*hash.as_bytes().first_chunk().unwrap());
                let number = number % DAMAGED;
                // An export closes its jumps.
                let place = if matches!(maker, Maker::Export { .. }) { nth } else { number as i64 };
                let (due, is_keyframe) =
                    (MediaTime::from_ticks(3_600 * place), number.is_multiple_of(50));
                let came = Instant::ZERO + TimeDelta::millis(40 * number as i64);
                for is_sound in [false, true] {
                    census.push(
                        &mut cursor,
                        NamedFrame { name, due, is_sound, is_keyframe, is_predicted: false },
                        came,
                        false,
                    );
                }
            }
        }
        census
    }

    fn verdict(&self) -> Verdict {
        let sources = self.census(self.sources.iter().map(|it| (it.0, it.1.to_vec())));
        let export =
            self.census(self.files.iter().map(|it| (Maker::Export { is_mp4: true }, it.to_vec())));
        let known =
            Circumstances { owed: self.owed, is_live: false, has_unlisted: false, files: &[] };
        Verdict::of(sources, export, &known)
    }

    #[track_caller]
    fn assert_says(&self, words: &str) {
        let faults = self.verdict().faults;
        assert!(faults.iter().any(|it| it.contains(words)), "{faults:?}");
    }

    #[track_caller]
    fn assert_passes(&self) {
        assert_eq!(self.verdict().faults, [""; 0]);
    }
}

#[test]
fn a_join_of_two_origins_passes_only_if_it_has_each_picture_once_and_in_order() {
    let sources = &[(OWN, &[0..430, 1_000..1_500][..]), (COPY, &[300..1_200])];
    let trial = |files| Trial { sources, files, ..PLAIN };
    trial(&[&[0..1_500]]).assert_passes();
    trial(&[&[0..430, 1_000..1_500], &[300..1_200]]).assert_passes();
    trial(&[&[0..430, 400..1_500]]).assert_says("At 17 s, the picture repeats 1.2 s");
    trial(&[&[0..430, 400..1_500]]).assert_says("the sound repeats");
    trial(&[&[0..401, 400..1_500]]).assert_says("the picture repeats");
    trial(&[&[600..1_500, 0..600]]).assert_says("the picture goes back");
    trial(&[&[0..430, 500..525, 430..500, 525..1_500]]).assert_says("goes back to 2.8 s");
    trial(&[&[0..430, 1_000..1_500]]).assert_says("No file has 570 pictures that the copy");
    trial(&[&[0..700, 701..1_500]]).assert_says("No file has 1 pictures");
    trial(&[&[0..1_400]]).assert_says("No file has 100 pictures that the saved input has");
    trial(&[&[50..1_500]]).assert_says("No file has 50 pictures");
}

#[test]
fn the_log_is_owed_where_it_has_the_inputs_own_pictures_and_not_a_ladders() {
    let sources = &[(OWN, &[0..400, 700..1_000][..]), (LOG, &[0..200, 350..1_000])];
    Trial { sources, files: &[&[0..400, 700..1_000]], ..PLAIN }
        .assert_says("300 pictures that the log");
    Trial { sources, files: &[&[0..1_000]], ..PLAIN }.assert_passes();
    let sources = &[(OWN, &[0..400][..]), (LOG, &[5_000..5_400])];
    Trial { sources, files: &[&[0..400]], ..PLAIN }.assert_passes();
    let sources = &[
        (OWN, &[0..400][..]),
        (Maker::Log { is_standbys: false, is_here: false }, &[5_000..5_400]),
    ];
    Trial { sources, files: &[&[0..400]], ..PLAIN }.assert_says("400 pictures that the log");
}

#[test]
fn epochs_that_overlap_must_not_both_be_written_whole() {
    let sources = &[(OTHERS_LOG, &[0..480][..]), (LOG, &[400..800])];
    Trial { sources, files: &[&[0..480, 400..800]], ..PLAIN }.assert_says("repeats 3.2 s");
}

#[test]
fn a_slate_a_loop_or_an_advert_that_was_really_sent_again_is_no_repeat() {
    let advert = |it| if (1_000..1_200).contains(&it) { it - 800 } else { it };
    let contents: [fn(u64) -> u64; 4] = [|_| 0, |it| it % 50, |it| it % 700, advert];
    for content in contents {
        for sources in [&[(OWN, &[0..1_500][..])][..], &[(OWN, &[0..800]), (COPY, &[750..1_500])]] {
            Trial { sources, files: &[&[0..1_500]], content, ..PLAIN }.assert_passes();
        }
    }
    let (sources, files) = (&[(OWN, &[0..1_500][..])], &[&[0..1_000, 1_200..1_500][..]]);
    Trial { sources, files, content: advert, ..PLAIN }.assert_says("No file has 200 pictures");
}

#[test]
fn a_damaged_copy_is_not_owed_beside_a_whole_one() {
    let sources =
        &[(OWN, &[0..300][..]), (COPY, &[0..100, DAMAGED + 100..DAMAGED + 105, 105..300])];
    Trial { sources, files: &[&[0..300]], ..PLAIN }.assert_passes();
}

#[test]
fn a_clip_is_owed_only_what_lies_within_it() {
    let (sources, owed) = (&[(OWN, &[0..1_500][..])], Owed::Between);
    Trial { sources, files: &[&[500..700]], owed, ..PLAIN }.assert_passes();
    Trial { sources, files: &[&[500..550, 600..700]], owed, ..PLAIN }.assert_says("50 pictures");
}

#[test]
fn a_clip_is_not_owed_what_lies_between_two_showings_of_an_advert() {
    let content = |it| if (1_000..1_200).contains(&it) { it - 800 } else { it };
    let trial = Trial { sources: &[(OWN, &[0..1_500])], owed: Owed::Between, content, ..PLAIN };
    for clip in [1_000..1_300, 1_100..1_300, 900..1_100, 100..500, 300..1_100] {
        Trial { files: &[&[clip]], ..trial }.assert_passes();
    }
    Trial { files: &[&[1_000..1_250, 1_300..1_400]], ..trial }.assert_says("50 pictures");
}

#[test]
fn a_jump_is_named_with_its_length_unless_another_source_fills_it() {
    let holed = &[0..200, 600..900][..];
    let trial = Trial { sources: &[(LOG, holed)], files: &[holed], ..PLAIN };
    assert_eq!(trial.verdict().jumps, ["At 8 s, 16.0 s is missing from the log."]);
    let trial = Trial { sources: &[(LOG, holed), (OWN, &[0..900])], files: &[&[0..900]], ..PLAIN };
    assert_eq!(trial.verdict().jumps, [""; 0]);
}

#[test]
fn a_long_match_is_checked_in_bounded_memory() {
    let long = Trial { sources: &[(OWN, &[0..20_000])], most_pictures: 2_000, ..PLAIN };
    let census = long.census([(OWN, vec![0..20_000])].into_iter());
    assert!(census.stretches[0].frames.iter().all(|it| it.len() <= 2_000));
    Trial { files: &[&[0..20_000]], ..long }.assert_passes();
    Trial { files: &[&[0..9_000, 8_900..20_000]], ..long }.assert_says("repeats");
    Trial { files: &[&[0..9_000, 9_100..20_000]], ..long }.assert_says("No file has about");
}
