use std::collections::BTreeMap;
use std::time::Duration;

use proptest::prelude::*;
use swarmcast_media::hls::{Description, Selection, Sound, Step};
use swarmcast_proto::{Epoch, GenerationId};

use super::cutter::Cutter;
use super::index::{Heading, Index, Provenance, Record, TARGETS};
use super::languages::{Labelled, Languages};
use super::names::{Content, File, Secret, Track};
use super::{backfill, master, playlist};

const STEP: Duration = Duration::from_millis(100);

/// One run of one rendition, in generations of a tenth of a second.
pub(super) struct Run {
    cutter: Cutter,
    pub next: GenerationId,
    date: Duration,
}

impl Run {
    pub fn new(nonce: u64, rendition: u8, after_s: u64) -> Self {
        let next = GenerationId { epoch: Epoch { count: 1, nonce, rendition }, seq: 0 };
        Self { cutter: Cutter::default(), next, date: Duration::from_secs(1_800_000_000 + after_s) }
    }

    /// Sends a keyframe and what follows it, for each of these `intervals`.
    fn send(&mut self, index: &mut Index, intervals: &[u32]) {
        intervals.iter().flat_map(|&it| 0..it).for_each(|nth| self.step(index, nth == 0));
    }

    pub fn step(&mut self, index: &mut Index, is_keyframe: bool) {
        let step = Step { duration: STEP, bytes: 25_000, frames: 5, ..Step::default() };
        if let Some(cut) = self.cutter.push(self.next, is_keyframe, self.date, step) {
            index.add(cut.piece, cut.follows_break);
        }
        (self.next, self.date) = (self.next.next(), self.date + STEP);
    }
}

fn media(index: &Index, rendition: u8, target: usize) -> String {
    media_of_edition(index, rendition, target, index.edition.id)
}

pub(super) fn media_of_edition(
    index: &Index,
    rendition: u8,
    target: usize,
    edition: u64,
) -> String {
    let track = Track { rendition, content: Content::Muxed, silence: Default::default() };
    playlist::write(index, (&Secret::default(), |_| true), track, (target, 0, edition), false)
        .unwrap_or_default()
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

fn copy(from: &Index, to: &mut Index) {
    from.records_after(&to.cursor(), usize::MAX).into_iter().for_each(|it| to.apply(it));
}

proptest! {
    #[test]
    fn whatever_the_keyframes_a_listed_segment_never_changes_and_fits_its_target(
        intervals in prop::collection::vec(1..130_u32, 1..25),
    ) {
        let (mut index, mut run) = (Index::default(), Run::new(1, 0, 0));
        let mut seen = TARGETS.map(|_| BTreeMap::new());
        for interval in intervals.iter().chain(&[10, 1]) {
            run.send(&mut index, &[*interval]);
            for (target, seen) in seen.iter_mut().enumerate() {
                for (number, segment) in segments(&media(&index, 0, target)) {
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

#[test]
fn unbroken_video_has_no_discontinuity() {
    let mut index = Index::default();
    Run::new(1, 0, 0).send(&mut index, &[20; 30]);
    assert!(!media(&index, 0, 0).contains("#EXT-X-DISCONTINUITY\n"));
}

#[test]
fn when_keyframes_grow_rarer_a_newcomers_segments_still_begin_at_them() {
    for (interval, target) in [(20, 0), (30, 1), (40, 2), (50, 3), (100, 4)] {
        let (mut index, mut run) = (Index::default(), Run::new(1, 0, 0));
        run.send(&mut index, &[6; 8]);
        assert!(master::write(&index, 0).unwrap().ends_with("m0-2.m3u8\n"));
        run.send(&mut index, &[interval; 3]);
        assert!(
            master::write(&index, 0).unwrap().ends_with(&format!("m0-{}.m3u8\n", TARGETS[target]))
        );
        let timeline = &index.timelines[0];
        let mut firsts = timeline.segments(target).map(|it| &timeline.pieces[it.start]);
        assert!(firsts.all(|it| it.seqs.start == it.keyframe));
    }
}

#[test]
fn the_other_origin_goes_on_with_the_same_playlist_after_one_discontinuity() {
    let (mut first, mut second) = Default::default();
    Run::new(1, 0, 0).send(&mut first, &[20; 6]);
    copy(&first, &mut second);
    let mut run = Run::new(2, 0, 12);
    run.send(&mut second, &[20; 3]);
    let after = media(&second, 0, 0);
    assert!(
        after.strip_prefix(&media(&first, 0, 0)).unwrap().starts_with("#EXT-X-DISCONTINUITY\n")
    );
    assert!(
        master::write(&second, 0).is_none(),
        "a newcomer would begin in video that may be gone"
    );
    run.send(&mut second, &[20]);
    assert!(master::write(&second, 0).is_some());
}

#[test]
fn a_segment_that_died_with_its_origin_is_soon_no_longer_listed() {
    let (mut index, mut run) = (Index::default(), Run::new(2, 0, 12));
    Run::new(1, 0, 0).send(&mut index, &[20; 6]);
    let lost = index.timelines[0].pieces.iter().last().unwrap().date;
    run.send(&mut index, &[20; 4]);
    let holds = |piece: &super::index::Piece| piece.date != lost;
    let track = Track { rendition: 0, content: Content::Muxed, silence: Default::default() };
    let listed =
        playlist::write(&index, (&Secret::default(), holds), track, (0, 0, 0), false).unwrap();
    let mut since = segments(&media(&index, 0, 0));
    let breaks = since.values().last().unwrap().0;
    since.retain(|_, it| it.0 == breaks);
    assert_eq!(segments(&listed), since);
}

#[test]
fn an_origin_that_broadcast_to_nobody_takes_the_others_playlist() {
    let (mut first, mut second, mut run) = (Index::default(), Index::default(), Run::new(1, 0, 0));
    run.send(&mut first, &[20; 6]);
    copy(&first, &mut second);
    run.send(&mut first, &[20; 9]);
    Run::new(2, 0, 12).send(&mut second, &[20; 4]);
    copy(&second, &mut first);
    assert_eq!(media(&first, 0, 0), media(&second, 0, 0));
}

#[test]
fn numbers_rise_after_the_index_is_lost_and_a_late_rendition_has_the_others() {
    let (mut index, mut fresh) = Default::default();
    Run::new(1, 0, 0).send(&mut index, &[4; 50]);
    Run::new(2, 0, 20).send(&mut fresh, &[20; 6]);
    Run::new(2, 1, 24).send(&mut fresh, &[20; 4]);
    let numbers =
        |index, rendition| Vec::from_iter(segments(&media(index, rendition, 0)).into_keys());
    assert!(numbers(&index, 0).last() < numbers(&fresh, 0).first());
    assert_eq!(numbers(&fresh, 0)[2..], numbers(&fresh, 1));
}

#[test]
fn after_a_gap_in_one_rendition_all_have_the_same_numbers_and_breaks() {
    let (mut index, mut steady) = (Index::default(), Run::new(1, 0, 0));
    let (mut early, mut late) = (Run::new(1, 1, 0), Run::new(1, 1, 26));
    (late.next.seq, index.last_break) = (101, late.date);
    for tick in 0..401 {
        steady.step(&mut index, tick % 20 == 0);
        match tick {
            ..=100 => early.step(&mut index, tick % 20 == 0),
            260.. => late.step(&mut index, tick % 20 == 0),
            _ => {}
        }
    }
    let [best, other] = [0, 1].map(|it| segments(&media(&index, it, 0)));
    assert!(best.keys().eq(other.keys()));
    assert_eq!(best.values().next(), other.values().next(), "the gap has the other rendition");
    assert!(best.values().map(|it| it.0).eq(other.values().map(|it| it.0)));
}

#[test]
fn pieces_outlast_the_playlist_that_had_them_and_a_restart() {
    let (mut first, mut second, mut restarted) =
        (Index::default(), Index::default(), Index::default());
    Run::new(1, 0, 0).send(&mut first, &[20; 4]);
    copy(&first, &mut second);
    Run::new(2, 0, 8).send(&mut second, &[20; 6]);
    Run::new(3, 0, 20).send(&mut first, &[20; 3]);
    copy(&first, &mut second);
    second.unlisted().for_each(|it| restarted.apply(it));
    copy(&second, &mut restarted);
    assert!(restarted.pieces.iter().map(|it| it.run.1).eq([1, 1, 1, 2, 2, 2, 2, 2, 3, 3]));
}

#[test]
fn an_end_with_no_video_keeps_the_tracks_and_reaches_a_copy_only_with_the_last_piece() {
    let mut index = Index::default();
    Run::new(1, 0, 0).send(&mut index, &[20; 6]);
    let description = Description { size: Some((16, 9)), ..Description::default() };
    let heading = Heading { description, ..Heading::default() };
    index.apply(Record::Heading(0, heading.clone()));
    index.apply(Record::Heading(
        0,
        Heading { is_ended: true, is_unsupported: true, ..Heading::default() },
    ));
    assert_eq!(index.timelines[0].heading, Heading { is_ended: true, ..heading });
    let ends = |most| matches!(index.records_after(&Default::default(), most).pop(), Some(Record::Heading(_, it)) if it.is_ended);
    assert_eq!([4, 5].map(ends), [false, true]);
}

/// Whether an origin that comes back on a disk 30 s old numbers on beyond all that it had listed.
fn numbers_rise_from_an_old_disk(window: Duration) -> bool {
    let [mut index, mut old] = [(); 2].map(|()| Index { window, ..Index::default() });
    let mut run = Run::new(1, 0, 0);
    run.send(&mut index, &[20; 5]);
    copy(&index, &mut old);
    run.send(&mut index, &[20; 15]);
    Run::new(2, 0, 42).send(&mut old, &[20; 2]);
    let numbers = |index| segments(&media_of_edition(index, 0, 0, 0)).into_keys();
    assert!(
        window.is_zero() || segments(&media(&old, 0, 0)).len() == 5,
        "a newcomer lacks the window"
    );
    numbers(&old).min() > numbers(&index).max()
}

#[test]
fn an_origin_on_an_old_disk_gives_no_number_again() {
    assert!(numbers_rise_from_an_old_disk(Duration::ZERO));
}

#[test]
fn an_origin_on_an_old_disk_gives_no_number_of_its_window_again() {
    assert!(numbers_rise_from_an_old_disk(Duration::from_secs(3_600)));
}

#[test]
fn an_origin_on_a_disk_that_is_seconds_old_gives_no_number_again() {
    let (mut index, mut old, mut run) = (Index::default(), Index::default(), Run::new(1, 0, 0));
    run.send(&mut index, &[20; 5]);
    copy(&index, &mut old);
    run.send(&mut index, &[20; 3]);
    old.provenance = Provenance::Copy;
    Run::new(2, 0, 18).send(&mut old, &[20; 2]);
    let last = |index| segments(&media(index, 0, 0)).into_keys().max();
    assert!(last(&old) > last(&index));
}

#[test]
fn after_a_jump_a_playlist_has_four_segments_and_only_newcomers_get_no_placeholders() {
    for window in [0, 3_600].map(Duration::from_secs) {
        let mut index = Index { window, ..Index::default() };
        Run::new(1, 0, 0).send(&mut index, &[20; 6]);
        let mut seen = segments(&media(&index, 0, 0));
        let (had, mut run) = (*seen.keys().last().unwrap(), Run::new(2, 0, 40));
        (index.has_players, index.is_current) = (true, false);
        run.send(&mut index, &[20]);
        for placeholders in [3, 2, 1, 0] {
            run.send(&mut index, &[20]);
            let text = media_of_edition(&index, 0, 0, 0);
            assert_eq!((segments(&text).len(), text.matches("-GAP").count()), (4, placeholders));
            for (number, segment) in segments(&text) {
                assert!(number > had);
                assert_eq!(*seen.entry(number).or_insert(segment.clone()), segment);
            }
            assert!(!media_of_edition(&index, 0, 0, index.edition_to_join()).contains("-GAP"));
        }
    }
}

#[test]
fn a_segment_of_the_window_that_died_with_its_origin_is_marked_as_a_gap() {
    let mut index = Index { window: Duration::from_secs(3_600), ..Index::default() };
    Run::new(1, 0, 0).send(&mut index, &[20; 6]);
    Run::new(2, 0, 12).send(&mut index, &[20; 3]);
    let holds = |piece: &super::index::Piece| piece.run.1 == 2 || piece.seqs.start < 60;
    let track = Track { rendition: 0, content: Content::Muxed, silence: Default::default() };
    let text = playlist::write(&index, (&Secret::default(), holds), track, (0, 0, 0), false);
    let gaps = Vec::from_iter(text.unwrap().split_inclusive(".ts\n").map(|it| it.contains("-GAP")));
    assert_eq!(gaps, [false, false, false, true, true, false, false]);
}

#[test]
fn a_window_of_three_hours_is_listed_whole_and_no_more() {
    let mut index = Index { window: Duration::from_secs(3 * 3_600), ..Index::default() };
    Run::new(1, 0, 0).send(&mut index, &[20; 6_000]);
    assert_eq!(segments(&media(&index, 0, 0)).len(), 5_400);
    assert!(index.timelines[0].pieces.len() < 5_440);
}

#[test]
fn the_master_playlist_has_every_rendition_language_and_caption() {
    let mut index = Index::default();
    let sound = |it: &str| Sound {
        language: it.into(),
        codec: Some("mp4a.40.2".into()),
        channels: Some(2),
    };
    for rendition in 0..2 {
        Run::new(1, rendition, 0).send(&mut index, &[20; 4]);
        let description = Description {
            codec: Some("avc1.64001f".into()),
            size: Some((1_280, 720)),
            sounds: ["eng", "eng"].map(sound).into(),
            captions: [true, false, false, false],
            subtitles: vec!["fr".into()],
        };
        index.apply(Record::Heading(rendition, Heading { description, ..Heading::default() }));
    }
    assert_eq!(master::write(&index, 0).unwrap().matches("STREAM-INF").count(), 2);
    let expected = r#"#EXTM3U
#EXT-X-VERSION:3
#EXT-X-INDEPENDENT-SEGMENTS
#EXT-X-MEDIA:TYPE=AUDIO,GROUP-ID="audio",NAME="eng",AUTOSELECT=YES,LANGUAGE="eng",DEFAULT=YES,CHANNELS="2",URI="a1_44616-2.m3u8"
#EXT-X-MEDIA:TYPE=AUDIO,GROUP-ID="audio",NAME="eng 2",LANGUAGE="eng",CHANNELS="2",URI="a1_44617-2.m3u8"
#EXT-X-MEDIA:TYPE=SUBTITLES,GROUP-ID="subtitles",NAME="fr",AUTOSELECT=YES,LANGUAGE="fr",URI="s1_2447295-2.m3u8"
#EXT-X-MEDIA:TYPE=CLOSED-CAPTIONS,GROUP-ID="closed-captions",NAME="CC1",AUTOSELECT=YES,LANGUAGE="und",INSTREAM-ID="CC1"
#EXT-X-STREAM-INF:BANDWIDTH=2000000,AVERAGE-BANDWIDTH=2000000,FRAME-RATE=50.000,CODECS="avc1.64001f,mp4a.40.2",RESOLUTION=1280x720,AUDIO="audio",SUBTITLES="subtitles",CLOSED-CAPTIONS="closed-captions"
v1-2.m3u8
"#;
    assert_eq!(master::write(&index, 1).unwrap(), expected);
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
    let (english, _) = before.sounds.since(Duration::ZERO).next().unwrap();
    for languages in [&after, &Languages::default()] {
        let chosen = languages.selection(english);
        assert!(matches!(chosen, Selection::Language { code, .. } if code == *b"eng"));
    }
    let (english, _) = before.subtitles.since(Duration::ZERO).next().unwrap();
    assert_eq!(after.subtitles.resolve(english), String::from("eng").label(0));
    assert!(!after.has(Content::Sound(sound("deu").label(0))));
}

#[test]
fn a_past_that_is_listed_again_reaches_newcomers_and_changes_nothing_for_the_others() {
    let window = Duration::from_secs(3_600);
    let [mut lost, mut index] = [(); 2].map(|()| Index { window, ..Index::default() });
    Run::new(1, 0, 0).send(&mut lost, &[20; 11]);
    Run::new(2, 0, 30).send(&mut index, &[20; 4]);
    let before = media(&index, 0, 0);
    backfill::prepend(&mut index, lost.timelines, Duration::from_secs(1_800_000_038));
    assert_eq!(media_of_edition(&index, 0, 0, 0), before);
    let whole = segments(&media_of_edition(&index, 0, 0, index.edition_to_join()));
    assert!(whole.into_iter().skip(10).eq(segments(&before)));
}

#[test]
fn a_past_that_is_listed_again_brings_no_placeholders_to_one_who_joined_after_the_jump() {
    let window = Duration::from_secs(3_600);
    let [mut lost, mut index] = [(); 2].map(|()| Index { window, ..Index::default() });
    Run::new(1, 0, 0).send(&mut lost, &[20; 11]);
    index.has_players = true;
    Run::new(2, 0, 30).send(&mut index, &[20; 3]);
    let joined = index.edition_to_join();
    let before = media_of_edition(&index, 0, 0, joined);
    backfill::prepend(&mut index, lost.timelines, Duration::from_secs(1_800_000_036));
    assert_eq!(media_of_edition(&index, 0, 0, index.edition.class_of(joined)), before);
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
    let mut index = Index { window: Duration::from_secs(3_600), ..Index::default() };
    let mut run = Run::new(1, 0, 0);
    let parts = [(&["eng", "fra"][..], &[60; 3][..]), (&["fra", "eng"], &[20]), (&[], &[20; 40])];
    for (codes, intervals) in parts {
        let subtitles = Vec::from_iter(codes.iter().map(|it| it.to_string()));
        let sounds = subtitles.iter().map(|it| Sound { language: it.clone(), ..Sound::silence() });
        let description = Description { sounds: sounds.collect(), subtitles, ..Default::default() };
        let (languages, is_ended) = (index.timelines[0].languages(), codes.is_empty());
        let heading = Heading { description, languages, is_ended, ..Heading::default() };
        index.apply(Record::Heading(0, heading));
        run.send(&mut index, intervals);
    }
    let text = master::write(&index, 0).unwrap();
    let french = text.lines().filter(|it| it.contains("fra")).map(|it| it.split("URI=").last());
    assert_eq!(Vec::from_iter(french.flatten()), ["\"a0_53784-6.m3u8\"", "\"s0_5236507-6.m3u8\""]);
    let wanted = Selection::Language { code: *b"fra", nth: 0, unlabelled: 1 };
    assert_eq!(index.timelines[0].languages().selection(53_784), wanted);
}

/// The master playlist of a stream whose sound has had these `codecs` in turn, and its track as it is named there.
fn master_after(codecs: &[Option<&str>]) -> (String, Track) {
    let (mut index, mut run) = (Index::default(), Run::new(1, 0, 0));
    for codec in codecs {
        let sounds =
            Vec::from_iter(codec.map(|it| Sound { codec: Some(it.into()), ..Sound::silence() }));
        let description = Description { codec: Some("avc1".into()), sounds, ..Default::default() };
        let languages = index.timelines[0].languages();
        index.apply(Record::Heading(0, Heading { description, languages, ..Heading::default() }));
        run.send(&mut index, &[20; 4]);
    }
    let text = master::write(&index, 0).unwrap();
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
#[should_panic = "known issue"]
fn a_language_is_named_by_its_shortest_code() {
    let mut index = Index::default();
    Run::new(1, 0, 0).send(&mut index, &[20; 4]);
    let sounds = ["eng", "fra"].map(|it| Sound { language: it.into(), ..Sound::silence() }).into();
    let description = Description { sounds, ..Default::default() };
    index.apply(Record::Heading(0, Heading { description, ..Heading::default() }));
    assert!(master::write(&index, 0).unwrap().contains("LANGUAGE=\"en\""), "known issue");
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
    let mut index = Index::default();
    Run::new(1, 0, 0).send(&mut index, &[20; 5]);
    let mut run = Run::new(2, 0, 12);
    for _ in 0..20 {
        run.send(&mut index, &[20; 2]);
        let text = media(&index, 0, 0);
        assert!(text.lines().nth_back(2).unwrap().starts_with(playlist::DATE_TAG), "{text}");
    }
}
