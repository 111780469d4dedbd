//! What is saved of a track through faults, and in which order an export reads it. Time is virtual.

#![allow(clippy::single_range_in_vec_init, reason = "each is a list of spans of time")]

use std::collections::BTreeMap;
use std::ops::Range;

use swarmcast_media::objects::{JumpKind, Label, Listings, Object};
use swarmcast_media::ts::samples::{H264, VIDEO_PID, pes, tables};
use swarmcast_proto::TimeDelta;

use super::download::digest_of;
use super::playlist::Entry;
use super::wants::Wants;
use super::*;

/// A segment of 2 s: which film it is of, and which of that film's it is. That gives its timestamps.
type Clip = (char, u64);

fn film(name: char, clips: Range<u64>) -> Vec<Clip> {
    clips.map(|it| (name, it)).collect()
}

/// With timestamps that are so many seconds ahead. The film `r` can be read picture by picture.
fn bytes_of((name, nth): Clip, lead_s: u64) -> Vec<u8> {
    let pictures = (50 * nth..50 * (nth + 1)).flat_map(|picture| {
        let time = 3_600 * picture + 90_000 * lead_s;
        pes(VIDEO_PID, true, Some((time, time)), format!("{name}{picture}").as_bytes())
    });
    pictures.chain(tables(&[(H264, VIDEO_PID)]).into_iter().filter(|_| name == 'r')).collect()
}

/// From the second `from`, it lists one of its `clips` every 2 s, named by its number.
#[derive(Clone, Debug)]
struct Packager {
    from: u64,
    first_number: u64,
    clips: Vec<Clip>,
    /// How many more it has made than that explains.
    ahead: u64,
    /// What it adds to their timestamps.
    lead_s: u64,
}

fn packager(from: u64, clips: Vec<Clip>) -> Packager {
    Packager { from, first_number: 0, clips, ahead: 0, lead_s: 0 }
}

/// Each fault lasts for some seconds.
#[derive(Clone, Debug, Default)]
struct Site {
    packagers: Vec<Packager>,
    /// How many segments its playlist has, if not all.
    window: Option<usize>,
    has_parts: bool,
    refuses_all: Vec<Range<u64>>,
    refuses_media: Vec<Range<u64>>,
    /// It gives only the first half of each.
    cuts_media: Vec<Range<u64>>,
    /// With the second that the copy is of.
    stale: Vec<(Range<u64>, u64)>,
    origin_down: Vec<Range<u64>>,
    /// Its playlist is redirected to each of these in turn. `N` stands for a new session.
    balances_among: &'static [&'static str],
    /// Every other reload is of a copy that is this old.
    cache_lag_ms: u64,
}

#[derive(Debug, Default, PartialEq)]
struct Export {
    clips: Vec<Clip>,
    others: Vec<Clip>,
    holes: usize,
    /// Places at which video is said to be perhaps missing.
    doubts: usize,
    splices: usize,
}

fn is_in(spans: &[Range<u64>], ms: u64) -> bool {
    spans.iter().any(|it| it.contains(&(ms / 1_000)))
}

impl Site {
    fn of(packagers: Vec<Packager>) -> Self {
        Self { packagers, ..Self::default() }
    }

    /// With how many halves of segments it has made.
    fn packager_at(&self, ms: u64) -> (&Packager, usize) {
        let it = self.packagers.iter().rfind(|it| 1_000 * it.from <= ms).unwrap();
        (it, ((ms / 1_000 - it.from + 2 + 2 * it.ahead) as usize).min(2 * it.clips.len()))
    }

    fn playlist(&self, ms: u64) -> Option<String> {
        let copy = self.stale.iter().find(|it| it.0.contains(&(ms / 1_000)));
        let cached = ms.saturating_sub(self.cache_lag_ms * (ms / 250 % 2));
        let (packager, halves) = self.packager_at(copy.map_or(cached, |it| 1_000 * it.1));
        let first = (halves / 2).saturating_sub(self.window.unwrap_or(usize::MAX));
        let number = |nth: usize| packager.first_number + nth as u64;
        let mut text =
            format!("#EXTM3U\n#EXT-X-TARGETDURATION:2\n#EXT-X-MEDIA-SEQUENCE:{}\n", number(first));
        for (nth, half) in (2 * first..halves).map(|it| (it / 2, it % 2)) {
            let (name, place) = packager.clips[nth];
            if half == 0
                && nth > 0
                && Some(packager.clips[nth - 1]) != place.checked_sub(1).map(|it| (name, it))
            {
                text += "#EXT-X-DISCONTINUITY\n";
            }
            if self.has_parts && nth + 2 >= halves / 2 {
                text += &format!("#EXT-X-PART:DURATION=1,URI=\"{}-{half}\"\n", number(nth));
            }
            text += &format!("#EXTINF:2,\n{}\n", number(nth)).repeat(half);
        }
        (!is_in(&self.refuses_all, ms)).then_some(text)
    }

    fn media(&self, entry: &Entry, ms: u64) -> Result<Object, FetchError> {
        let (packager, halves) = self.packager_at(ms);
        let nth = entry.sequence.wrapping_sub(packager.first_number) as usize;
        let clip = packager.clips[..halves.div_ceil(2)].get(nth);
        let is_refused = is_in(&self.refuses_all, ms) || is_in(&self.refuses_media, ms);
        let mut bytes =
            bytes_of(*clip.filter(|_| !is_refused).ok_or(FetchError::Timeout)?, packager.lead_s);
        if let Some(nth) = entry.part.checked_sub(1) {
            bytes = bytes.chunks(bytes.len() / 2).nth(nth as usize).unwrap().into();
        }
        if is_in(&self.cuts_media, ms) {
            bytes.truncate(bytes.len() / 376 * 188);
        }
        let (name, digest, duration) = (String::new(), digest_of(&bytes), entry.duration);
        Ok(Object { name, digest, duration, bytes, init: None })
    }

    /// Does what a track and its saver do. Returns what they save, and how many downloads that takes.
    fn follow(&self, seconds: u64) -> (Vec<(Label, Vec<u8>)>, usize) {
        let url: Url = "https://cdn.example/live.m3u8".parse().unwrap();
        let (mut saved, mut downloads, mut origin) = (Vec::new(), 0, None);
        for ms in (100..1_000 * seconds).step_by(250) {
            if is_in(&self.origin_down, ms) {
                origin = None;
                continue;
            }
            let now = Instant::ZERO + TimeDelta::millis(ms as i64);
            let wall = Duration::from_millis(1_000_000 + ms);
            let (cursor, wants) =
                origin.get_or_insert_with(|| (Cursor::new(&url), Wants::new(wall, now)));
            let mut fetch = |wants: &mut Wants, entry: &Entry, likely: Option<Vec<u8>>| {
                let answer = self.media(entry, ms);
                downloads +=
                    usize::from(answer.as_ref().is_ok_and(|it| Some(&it.bytes) != likely.as_ref()));
                let saving = wants.take(now, entry, answer.as_ref());
                saved.extend(
                    saving.map(|it| (it.label, it.object.map_or(vec![], |it| it.bytes.clone()))),
                );
            };
            match self.playlist(ms) {
                Some(text) => {
                    let mut places = self.balances_among.iter().cycle();
                    let place = places.nth(ms as usize / 250).unwrap_or(&"live.m3u8");
                    let url = url.join(&place.replace('N', &ms.to_string())).unwrap();
                    let playlist = Playlist::parse(&text, &url, &Variables::new()).unwrap();
                    let news = cursor.advance(now, &playlist);
                    wants.list(now, &playlist, &news);
                    news.entries.iter().for_each(|(_, entry)| fetch(wants, entry, None));
                    wants.release(now);
                }
                None => wants.note_break(),
            }
            for _ in 0..2 {
                if let Some(want) = wants.next(now) {
                    fetch(wants, &want.entry, want.joined_parts);
                }
            }
        }
        (saved, downloads)
    }

    fn export(&self, seconds: u64) -> Export {
        self.read(&self.follow(seconds).0)
    }

    /// A clip of which only some came has a capital for its name.
    fn read(&self, saved: &[(Label, Vec<u8>)]) -> Export {
        let mut listings = Listings::default();
        saved.iter().for_each(|(label, bytes)| listings.push(&label.write(&[], bytes), true));
        let timeline = listings.finish();
        let all =
            self.packagers.iter().flat_map(|it| it.clips.iter().map(|&clip| (clip, it.lead_s)));
        let clips = Vec::from_iter(all.map(|(it, lead_s)| (it, bytes_of(it, lead_s))));
        let bytes = BTreeMap::from_iter(saved.iter().filter(|it| !it.1.is_empty()).cloned());
        let clips_of = |labels: Vec<Label>| {
            let is_next_part = |it: &Label, next: &Label| {
                it.sequence == next.sequence && it.part < next.part && it.part > 0
            };
            Vec::from_iter(labels.chunk_by(is_next_part).map(|parts| {
                let got = Vec::from_iter(parts.iter().flat_map(|it| bytes[it].clone()));
                let has_start =
                    |it: &&(Clip, Vec<u8>)| it.1.chunks(188).any(|it| it == &got[..188]);
                let ((name, nth), whole) = clips.iter().find(has_start).unwrap();
                (if *whole == got { *name } else { name.to_ascii_uppercase() }, *nth)
            }))
        };
        let count = |kind| timeline.jumps.iter().filter(|it| it.kind == kind).count();
        Export {
            clips: clips_of(timeline.labels()),
            others: clips_of(timeline.others().map(|it| it.labels()).unwrap_or_default()),
            holes: count(JumpKind::Gap),
            doubts: count(JumpKind::Short) + count(JumpKind::Seam),
            splices: count(JumpKind::Splice),
        }
    }
}

fn whole(clips: Vec<Clip>) -> Export {
    Export { clips, ..Export::default() }
}

#[test]
fn each_segment_is_fetched_and_saved_once_and_a_short_outage_costs_one_more_download() {
    let site = Site::of(vec![packager(0, film('m', 0..30))]);
    assert_eq!(site.follow(60).1, 30);
    let (saved, downloads) = Site { refuses_all: vec![40..45], ..site }.follow(60);
    assert_eq!((saved.iter().filter(|it| !it.1.is_empty()).count(), downloads), (30, 31));
}

#[test]
fn so_it_is_if_each_reload_has_other_addresses_and_a_restart_among_those_loses_nothing() {
    for balances_among in [&["//a.example/", "//b.example/", "//c.example/"][..], &["/N/"]] {
        for (has_parts, stale) in [(false, vec![]), (true, vec![]), (false, vec![(30..31, 27)])] {
            let packagers = vec![packager(0, film('m', 0..50))];
            let site = Site { balances_among, has_parts, stale, ..Site::of(packagers) };
            let (saved, downloads) = site.follow(100);
            let bytes: usize = saved.iter().map(|it| it.1.len()).sum();
            assert!(bytes <= 52 * bytes_of(('m', 0), 0).len(), "{site:?}");
            assert!(downloads <= if has_parts { 105 } else { 54 }, "{downloads} for {site:?}");
            assert_eq!(site.export(100), whole(film('m', 0..50)));
        }
        let packagers = vec![packager(0, film('m', 0..10)), packager(20, film('n', 0..10))];
        let clips = Site { balances_among, ..Site::of(packagers) }.export(40).clips;
        assert_eq!(clips, [film('m', 0..10), film('n', 0..10)].concat());
    }
}

#[test]
fn an_encrypted_segment_that_was_still_being_uploaded_is_fetched_until_two_answers_agree() {
    let url: Url = "https://cdn.example/live.m3u8".parse().unwrap();
    let text =
        "#EXTM3U\n#EXT-X-TARGETDURATION:2\n#EXT-X-KEY:METHOD=AES-128,URI=\"k\"\n#EXTINF:2,\n0\n";
    let (playlist, now) = (Playlist::parse(text, &url, &Variables::new()).unwrap(), Instant::ZERO);
    let (mut wants, entry) = (Wants::new(Duration::from_secs(1_000), now), &playlist.segments[0]);
    wants.list(now, &playlist, &Cursor::new(&url).advance(now, &playlist));
    let mut listings = Listings::default();
    let mut answer = |wants: &mut Wants, blocks: usize| {
        let (name, bytes) = (String::new(), vec![7; 16 * blocks]);
        let object =
            Object { name, digest: digest_of(&bytes), duration: entry.duration, bytes, init: None };
        let saving = wants.take(now, entry, Ok(&object));
        saving.iter().for_each(|it| listings.push(&it.label.write(&[], &object.bytes), true));
        object.digest
    };
    let (first, later) = (answer(&mut wants, 10), now + TimeDelta::secs(100));
    assert!(wants.next(later).is_none());
    wants.note_change(now, 0, first);
    let digests = [20, 30, 30].map(|blocks| wants.next(later).map(|_| answer(&mut wants, blocks)));
    assert!(wants.next(later).is_none());
    let exported =
        Vec::from_iter(listings.finish().labels().iter().map(|it| Some(it.digest.to_be_bytes())));
    assert_eq!(exported, [digests[2]]);
}

#[test]
#[should_panic = "known issue"]
fn a_packager_that_plays_the_same_film_again_unseen_is_recorded_twice() {
    let packagers = vec![packager(0, film('m', 0..5)), packager(10, film('m', 0..10))];
    let clips = Site { refuses_all: vec![10..22], ..Site::of(packagers) }.export(40).clips;
    assert!(clips.ends_with(&film('m', 0..10)));
    assert!(clips.len() == 15, "known issue: it is taken to have paused");
}

#[test]
fn hosts_whose_copies_of_the_playlist_are_not_equally_new_do_not_have_it_saved_again() {
    for (has_parts, cache_lag_ms) in [(false, 700), (false, 3_000), (true, 700), (true, 3_000)] {
        let (balances_among, packagers) =
            (&["//a.example/", "//b.example/"], vec![packager(0, film('m', 0..50))]);
        let site = Site { balances_among, has_parts, cache_lag_ms, ..Site::of(packagers) };
        let (saved, downloads) = site.follow(100);
        let bytes: usize = saved.iter().map(|it| it.1.len()).sum();
        let segments = bytes / bytes_of(('m', 0), 0).len();
        assert!(segments <= 54, "{segments} saved, {downloads} downloads, for {site:?}");
        assert_eq!(site.export(100), whole(film('m', 0..50)));
    }
}

#[test]
fn a_segment_that_is_its_parts_is_not_saved_again() {
    let site = Site { has_parts: true, ..Site::of(vec![packager(0, film('m', 0..10))]) };
    let bytes: usize = site.follow(20).0.iter().map(|it| it.1.len()).sum();
    assert!(bytes <= 21 * bytes_of(('m', 0), 0).len() / 2, "only the first may come twice");
    assert_eq!(site.export(20), whole(film('m', 0..10)));
}

#[test]
fn nor_is_it_downloaded_again() {
    let site = Site { has_parts: true, ..Site::of(vec![packager(0, film('m', 0..10))]) };
    assert_eq!(site.follow(20).1, 19 + 1, "the parts, and the segment that had begun already");
}

#[test]
fn an_advertisement_or_a_slate_that_comes_again_is_kept_each_time_through_a_restart() {
    let (advert, slate) = (film('a', 0..2), vec![('s', 0); 5]);
    let clips = [film('m', 0..3), advert.clone(), film('m', 3..5), advert, slate, film('m', 5..8)];
    for down in 1..30 {
        let site = Site::of(vec![packager(0, clips.concat())]);
        let export = Site { origin_down: vec![down..down + 5], ..site }.export(40);
        assert_eq!((export.clips, export.others, export.holes), (clips.concat(), vec![], 0));
    }
}

#[test]
fn a_packager_that_starts_again_with_the_same_names_and_timestamps_goes_on_in_the_same_file() {
    let slate = film('s', 0..3);
    for (old, new) in [
        (film('m', 0..5), film('n', 0..12)),
        (film('m', 0..1), film('n', 0..12)),
        (film('m', 0..5), film('m', 0..12)),
        ([slate.clone(), film('m', 3..5)].concat(), [slate, film('n', 3..12)].concat()),
    ] {
        let restart = 2 * old.len() as u64 + 3;
        let site = Site::of(vec![packager(0, old.clone()), packager(restart, new.clone())]);
        let unseen = vec![restart - 2..restart + 14];
        let mut sites = vec![site.clone()];
        // The very same film that is never seen to grow cannot be told from a pause.
        if !new.starts_with(&old) {
            sites.push(Site { refuses_all: unseen.clone(), ..site.clone() });
            sites.push(Site { origin_down: unseen, ..site });
        }
        for export in sites.iter().map(|it| it.export(45)) {
            assert_eq!((export.clips, export.others), ([&old[..], &new].concat(), vec![]));
            assert_eq!(export.holes + export.doubts + export.splices, 1);
        }
    }
}

#[test]
fn another_packagers_segments_of_the_same_moments_are_kept_apart_unless_they_are_equal() {
    for (name, others) in [('m', vec![]), ('o', film('o', 0..8))] {
        for first_number in [0, 1, 1_000].into_iter().skip(usize::from(name == 'm')) {
            let second = Packager { first_number, ahead: 10, ..packager(20, film(name, 0..15)) };
            let site = Site::of(vec![packager(0, film('m', 0..15)), second]);
            let export = Site { refuses_all: vec![15..21], ..site }.export(35);
            let clips = [film('m', 0..8), film(name, 8..15)].concat();
            let doubts = usize::from(name == 'o');
            assert_eq!(export, Export { others: others.clone(), doubts, ..whole(clips) });
        }
    }
}

#[test]
fn a_packager_with_other_timestamps_is_lined_up_by_equal_pictures_or_else_follows_whole() {
    for (lead_s, first_number) in [(0, 500), (90, 0), (97, 1), (101, 3), (110, 500), (5_000, 0)] {
        let export = |name| {
            let first = Packager { lead_s: 100, ..packager(0, film('r', 0..15)) };
            let second =
                Packager { first_number, lead_s, ahead: 10, ..packager(20, film(name, 0..15)) };
            Site { refuses_all: vec![15..21], ..Site::of(vec![first, second]) }.export(35)
        };
        assert_eq!(export('r'), Export { others: film('r', 0..8), ..whole(film('r', 0..15)) });
        let unlike = export('o');
        assert_eq!((unlike.holes, unlike.doubts), (0, 1), "{lead_s}: {unlike:?}");
        if lead_s.abs_diff(100) > 3 {
            assert_eq!(unlike.clips, [film('r', 0..8), film('o', 0..15)].concat());
        }
    }
}

#[test]
fn a_packager_with_other_numbers_that_takes_over_at_a_splice_leaves_no_gap() {
    let clips = [film('m', 100..103), film('a', 0..2), film('m', 103..110)].concat();
    for (first_number, window) in
        [(1, None), (2, Some(3)), (500, None), (1, Some(1)), (500, Some(1))]
    {
        let second = Packager { first_number, ahead: 5, ..packager(10, clips.clone()) };
        let site = Site { window, ..Site::of(vec![packager(0, clips.clone()), second]) };
        let export = Site { refuses_all: vec![9..11], ..site.clone() }.export(30);
        assert_eq!((&export.clips, export.holes), (&clips, 0), "{site:?}");
    }
}

#[test]
fn what_has_left_the_playlist_or_never_comes_is_named() {
    let site = Site { window: Some(3), ..Site::of(vec![packager(0, film('m', 0..15))]) };
    let gone = Site { refuses_all: vec![9..21], ..site.clone() }.export(30);
    let clips = [film('m', 0..5), film('m', 8..15)].concat();
    assert_eq!(gone, Export { holes: 1, ..whole(clips) });
    let ends = Site { refuses_media: vec![0..7, 27..30], ..site }.export(30);
    assert_eq!(ends, Export { holes: 2, ..whole(film('m', 1..14)) });
}

#[test]
fn a_folder_of_release_0_6_is_read_in_order_though_its_packager_started_again() {
    let site = Site::of(vec![packager(0, film('m', 0..8))]);
    let entry = |&(nth, has_bytes): &(u64, bool)| {
        let bytes = if has_bytes { bytes_of(('m', nth), 0) } else { vec![] };
        let digest = if has_bytes { nth + 2 } else { 0 };
        let (sequence, date) = (nth % 5, Duration::from_secs(2 * nth));
        (Label { sequence, date, digest, ends_segment: true, ..Label::default() }, bytes)
    };
    // It noted a backlog, saved what came meanwhile, and saved that again in its turn.
    let before = [(0, true), (1, false), (2, false), (3, true), (1, true), (4, true)];
    let after = [(5, true), (2, true), (3, true), (4, true), (5, true), (6, true), (7, true)];
    let saved = Vec::from_iter(before.iter().chain(&after).map(entry));
    assert_eq!(site.read(&saved), whole(film('m', 0..8)));
}

#[test]
fn under_random_faults_nothing_is_lost_in_silence_and_hardly_any_export_repeats_or_disorders() {
    let mut wrong = Vec::new();
    for seed in 0..300_u64 {
        let mut draws = blake3::Hasher::new().update(&seed.to_be_bytes()).finalize_xof();
        let mut draw = |below: u64| {
            let mut bytes = [0; 8];
            draws.fill(&mut bytes);
            u64::from_be_bytes(bytes) % below
        };
        let at = 3 + draw(20);
        let clips = [film('m', 100..100 + at), film('a', 0..2), film('m', 100 + at..136)].concat();
        let mut site = Site::of(vec![packager(0, clips.clone())]);
        (site.window, site.has_parts) = ([None, Some(3), Some(6)][draw(3) as usize], draw(2) == 0);
        for _ in 0..4 {
            let from = 2 + draw(45);
            let seconds = from..from + 1 + draw(12);
            match draw(5) {
                0 => site.refuses_all.push(seconds),
                1 => site.refuses_media.push(seconds),
                2 => site.cuts_media.push(seconds),
                3 => site.stale.push((seconds, draw(from))),
                _ => site.origin_down.push(seconds),
            }
        }
        let export = site.export(140);
        let came_whole = Vec::from_iter(export.clips.iter().filter(|it| it.0.is_lowercase()));
        let mut rest = clips.iter();
        // One that only ever came cut short has no equal bytes, so it may be kept beside a later copy.
        let is_in_order = came_whole.len() < export.clips.len()
            || came_whole.iter().all(|clip| rest.any(|it| it == *clip));
        let lacks_any = clips.iter().any(|it| !came_whole.contains(&it));
        let has_cut_copy = came_whole.len() < export.clips.len();
        assert!(
            !lacks_any || export.holes + export.doubts > 0,
            "seed {seed}: {site:?} gives {export:?}"
        );
        assert!(
            site.window.is_some() || export.clips == clips,
            "seed {seed}: {site:?} gives {export:?}"
        );
        if !is_in_order || (export.holes > 0 && !lacks_any && !has_cut_copy) {
            site.packagers.clear();
            let clips =
                String::from_iter(export.clips.iter().map(|it| format!("{}{} ", it.0, it.1)));
            wrong.push(format!("seed {seed}: {site:?} gives {clips} and {} holes", export.holes));
        }
    }
    assert!(wrong.len() <= 3, "{wrong:#?}");
}
