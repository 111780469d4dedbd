//! Two origins with real logs, through takeovers, partings and old disks. Each picture of the film has its number.

use std::collections::BTreeMap;
use std::ops::Range;
use std::path::Path;
use std::sync::LazyLock;
use std::thread::sleep;

use swarmcast_media::ts::Packet;
use swarmcast_media::ts::samples::{clock_reading, tables};
use swarmcast_media::{InputReader, MediaTime, Part, TimedEvent, TsHandling};
use swarmcast_proto::wire::term_fields::TERM;
use swarmcast_proto::wire::{SignedExtensions, Term};
use swarmcast_proto::{Epoch, Generation, GenerationId, HlsCutter, Manifest, TimeDelta};
use tempfile::TempDir;

use super::index::Index;
use super::numbering::{Jump, PLACEHOLDERS};
use super::standing::Partner;
use super::tests::{MUXED, segments};
use super::witness::Witness;
use super::writer::Writer;
use super::*;
use crate::log::{DEFAULT_RETENTION_BYTES, DataFolder, Log, Past};
use crate::samples::{generations, key};

/// Pictures from one keyframe to the next. Each lasts a tenth of a second.
const GROUP: u64 = 20;
const TICKS: u64 = 9_000;

type Listed = BTreeMap<i32, (i32, f64, String)>;

struct Origin {
    hls: Hls,
    writer: Writer,
    log: Log,
    /// All that is in its log.
    logged: Vec<Generation>,
    /// The next that it signs, and its term unless that is the epoch's first.
    next: (GenerationId, Option<Term>),
    /// So many pictures make one of its generations.
    pace: u64,
    /// What tells its encoder's video from another's.
    encoder: u8,
    /// If it has subtitles: each group has a cue, which it times so many ticks after the keyframe.
    cue_lag: Option<i64>,
    folder: TempDir,
}

fn epoch(nth: u64) -> Epoch {
    Epoch { count: 1_800_000_000 + nth, nonce: (nth + 1) * 0x101, rendition: 0 }
}

/// The film as fragmented MP4. Its pictures are so large that each is a part.
static PACKAGED: LazyLock<Vec<Part>> = LazyLock::new(|| {
    let flv_tag = |ms: u64, body: &[u8]| {
        let [len, ms] = [body.len() as u32, ms as u32].map(u32::to_be_bytes);
        [&[9], &len[1..], &ms[1..], &[0; 4], body, &[0; 4]].concat()
    };
    let settings = b"\x17\0\0\0\0\x01\x42\0\x0a\xff\xe1\0\x07\x67\x42\0\x0a\xf8\x41\xa2\x01\0\x04\x68\xce\x38\x80";
    let mut flv = [&b"FLV\x01\x01\0\0\0\x09\0\0\0\0"[..], &flv_tag(0, settings)].concat();
    for picture in 0..=10 * GROUP {
        let [kind, unit] = if picture.is_multiple_of(GROUP) { [0x17, 0x65] } else { [0x27, 0x41] };
        let head = [kind, 1, 0, 0, 0, 0, 0, 0x40, 1, unit];
        flv.extend(flv_tag(100 * picture, &[&head[..], &[0xaa; 0x4000]].concat()));
    }
    let parts = InputReader::new(TsHandling::Package).push(clock::now(), &flv).unwrap();
    assert!(parts.iter().all(|it| it.frames == 1));
    parts
});

/// These `pictures` of that, with a cue that begins `lag` ticks after each keyframe.
fn subtitled(pictures: Range<u64>, lag: i64) -> Vec<u8> {
    let mut parts = PACKAGED[pictures.start as usize..pictures.end as usize].to_vec();
    for part in parts.iter_mut().filter(|it| it.keyframe) {
        part.add_event(&TimedEvent {
            scheme: TimedEvent::WEBVTT.into(),
            value: "fr".into(),
            id: part.start.as_secs() as u32,
            time: MediaTime::from_ticks(part.time.ticks() + lag),
            duration: Some(90_000),
            data: "But !".into(),
        });
    }
    parts.into_iter().flat_map(|it| it.bytes).collect()
}

fn open_hls(folder: &Path, copy: PastWatch) -> Hls {
    let link = format!("swarmcast://{}@a:1?standby=b:1", hex::encode(key().stream().0));
    let hls = Hls::new(&link.parse().unwrap(), &key(), HlsAuthority::of(&key()), folder, copy);
    hls.0.state.standing.lock().is_on_air = true;
    hls
}

pub(super) fn run<T>(work: impl Future<Output = T>) -> T {
    tokio::runtime::Builder::new_current_thread().enable_time().build().unwrap().block_on(work)
}

fn from_nginx(uri: &hyper::Uri) -> Request<'_> {
    let address = [192, 0, 2, 1].into();
    Request {
        uri,
        caller: Caller { address, is_edge: true, is_at_tracker: false, is_after_end: false },
        takes_gzip: false,
        is_chromiums: false,
        is_undated: false,
        is_exoplayers: false,
        is_vlcs: false,
        takes_backup: false,
        needs_lease: true,
        is_from_plain_cache: false,
        is_in_edge_folder: true,
        cached_tag: None,
        is_at_standby: false,
        is_last_resort: false,
        is_hurried: false,
    }
}

impl Origin {
    /// One that has just started on a disk with these generations, and will sign the `nth` epoch.
    fn on_disk(logged: &[Generation], nth: u64) -> Self {
        let folder = tempfile::tempdir().unwrap();
        let log = Log::open(
            DataFolder::lock(folder.path()).unwrap(),
            &key().stream(),
            DEFAULT_RETENTION_BYTES,
        );
        let (hls, next) = (
            open_hls(folder.path(), PastWatch::default()),
            (GenerationId { epoch: epoch(nth), seq: 0 }, None),
        );
        let writer = Writer::new(hls.0.state.clone());
        let mut origin = Self {
            hls,
            writer,
            log: log.unwrap(),
            logged: Vec::new(),
            next,
            pace: 1,
            encoder: 0,
            cue_lag: None,
            folder,
        };
        origin.record(logged);
        origin
    }

    /// One that has followed these generations until now, and will go on from them in the `nth` term.
    fn taking_over(followed: &[Generation], nth: u64) -> Self {
        let (mut origin, tail) =
            (Self::on_disk(followed, nth), followed.last().unwrap().manifest());
        let (next, parent) = (tail.id.next(), tail.term().check());
        origin.next = (
            next,
            Some(Term { id: epoch(nth), from: next.seq, parent, follows: tail.short_hash() }),
        );
        origin
    }

    fn record(&mut self, generations: &[Generation]) {
        let Some(last) = generations.last() else { return };
        self.log.record(generations).unwrap();
        self.logged.extend_from_slice(generations);
        let archive = self.hls.0.state.archive();
        while archive.read(last.id(), 1).is_err()
            && archive.index().term_at(last.id().next()).is_none()
        {
            sleep(Duration::from_millis(5));
        }
    }

    fn sign(&mut self, pictures: Range<u64>) -> Generation {
        let keyframe = pictures.start.is_multiple_of(GROUP) && !pictures.is_empty();
        let mut bytes = if keyframe { tables(&[(0x1b, 0x100), (0x0f, 0x101)]) } else { Vec::new() };
        for picture in pictures.clone() {
            bytes.extend(clock_reading(picture * TICKS));
            *bytes.last_mut().unwrap() = !self.encoder;
        }
        if let Some(lag) = self.cue_lag {
            bytes = subtitled(pictures.clone(), lag);
        }
        let mut extensions = SignedExtensions::default();
        self.next.1.inspect(|it| extensions.set(TERM, it));
        let (id, time) = (self.next.0, TimeDelta::millis(100 * pictures.start as i64));
        let sample = generations("K")[0].manifest().clone();
        let mut manifest =
            Manifest { id, time, keyframe, last: pictures.is_empty(), extensions, ..sample };
        self.writer.add_cut(&mut manifest, &bytes);
        let generation = Generation::sign(manifest, bytes, &key());
        self.next.0 = id.next();
        self.next.1.iter_mut().for_each(|it| it.follows = generation.manifest().short_hash());
        self.hls.0.state.standing.lock().note_generation(
            clock::now(),
            id.epoch,
            generation.manifest().term(),
        );
        generation
    }

    /// Broadcasts this part of the `film`.
    fn send(&mut self, film: Range<u64>) {
        let first = self.sign(film.start..film.start + 1);
        self.record(&[first]);
        self.writer.await_log();
        let starts = Vec::from_iter(
            (film.start + 1..film.end).filter(|it| it % self.pace == 0 || *it == film.start + 1),
        );
        let ends = starts.iter().skip(1).copied().chain([film.end]);
        let rest =
            Vec::from_iter(starts.iter().zip(ends).map(|(&start, end)| self.sign(start..end)));
        self.record(&rest);
    }

    fn end(&mut self, at: u64) {
        let last = self.sign(at..at);
        self.record(&[last]);
    }

    fn has_just_heard_the_other(&self) {
        let partner = Partner { is_heard: true, ..Partner::default() };
        self.hls.0.state.standing.lock().note_partner(clock::now(), None, partner);
    }

    /// The status, the entity tag and the body that our nginx gets for this file, if it has `had` that tag.
    fn get(&self, file: &str, had: Option<&str>) -> (u16, Option<String>, Vec<u8>) {
        let uri = format!("/hls/shared/{file}").parse().unwrap();
        let request = Request { cached_tag: had, ..from_nginx(&uri) };
        run(async {
            // On a busy machine, the first answer might otherwise come too late.
            self.hls.0.playlists.listings.current(&self.hls.0.state, false).await;
            let (head, body) = self.hls.get(&request).await.0.into_parts();
            let body = http_body_util::BodyExt::collect(body).await.unwrap().to_bytes();
            let tag = head.headers.get("etag").map(|it| it.to_str().unwrap().into());
            (head.status.as_u16(), tag, body.into())
        })
    }

    fn playlist(&self) -> String {
        self.playlist_of("m0-2.m3u8")
    }

    fn playlist_of(&self, file: &str) -> String {
        let (status, _, body) = self.get(file, None);
        assert_eq!(status, 200);
        std::io::read_to_string(flate2::read::GzDecoder::new(&body[..])).unwrap()
    }

    fn listed(&self) -> Listed {
        segments(&self.playlist())
    }

    fn segment(&self, address: &str) -> Option<Vec<u8>> {
        let (status, _, body) = self.get(address.trim_start_matches("../"), None);
        (status == 200).then_some(body)
    }

    /// What it lists to a player that is not behind our nginx.
    fn listed_plainly(&self) -> Listed {
        self.listed_plainly_in("m0-2.m3u8")
    }

    fn listed_plainly_in(&self, file: &str) -> Listed {
        let wish = Wish {
            file: file.parse().unwrap(),
            look: Look::Plain,
            patience: Duration::ZERO,
            is_shared: false,
            had: None,
            is_after_end: false,
            has_other_origin: false,
        };
        let (state, playlists) = (&self.hls.0.state, &self.hls.0.playlists);
        let playlist = run(async {
            playlists.listings.current(state, false).await;
            playlists.get(state, wish).await
        });
        segments(playlist.ok().unwrap().text())
    }

    fn pictures_in(&self, address: &str) -> Vec<u64> {
        let bytes = self.segment(address).unwrap();
        let readings = bytes.as_chunks().0.iter().filter_map(|it| Packet(it).pcr());
        readings.map(|it| it.as_millis() as u64 / 100).collect()
    }

    /// The pictures of all that it lists.
    fn film(&self) -> Vec<u64> {
        self.listed().values().flat_map(|it| self.pictures_in(&it.2)).collect()
    }
}

fn first_origin(film: Range<u64>) -> Origin {
    let mut origin = Origin::on_disk(&[], 0);
    origin.send(film);
    origin
}

fn gives_a_number_again(before: &Listed, after: &Listed) -> bool {
    after.iter().any(|(number, it)| before.get(number).is_some_and(|had| had != it))
}

#[test]
fn a_standby_and_a_restarted_origin_give_the_same_playlist_and_segments_from_their_logs() {
    let first = first_origin(0..130);
    let second = Origin::on_disk(&first.logged, 1);
    assert_eq!(second.playlist(), first.playlist());
    assert_eq!(second.film(), Vec::from_iter(0..120));
    assert!(first.listed().values().all(|it| second.segment(&it.2) == first.segment(&it.2)));
}

#[test]
fn wherever_a_term_begins_the_playlist_goes_on_with_no_discontinuity_and_every_picture() {
    let first = first_origin(0..70);
    // The last few had not been copied when it died, though one of them had ended a listed segment.
    for copied in [22, 40, 41, 59, 60, 61, 70] {
        let mut second = Origin::taking_over(&first.logged[..copied], 1);
        second.send(copied as u64..130);
        assert!(second.playlist().starts_with(&first.playlist()), "{copied}");
        assert!(!second.playlist().contains("DISCONTINUITY\n"));
        assert_eq!(second.film(), Vec::from_iter(0..120));
    }
}

#[test]
fn a_plain_cache_that_turns_between_parted_origins_with_one_encoder_is_given_no_number_again() {
    let mut first = first_origin(0..50);
    let mut second = Origin { pace: 2, ..Origin::taking_over(&first.logged, 1) };
    second.has_just_heard_the_other();
    first.send(50..150);
    second.send(50..150);
    assert_eq!((first.listed().len(), first.listed_plainly()), (7, second.listed_plainly()));
    assert!(first.listed().values().all(|it| second.segment(&it.2) == first.segment(&it.2)));
}

/// Two origins that have been parted since the fifth second. The second goes on with its own ladder.
fn parted_with_unlike_video() -> [Origin; 2] {
    let mut first = first_origin(0..50);
    let mut second = Origin { encoder: 1, ..Origin::taking_over(&first.logged, 1) };
    second.has_just_heard_the_other();
    second.hls.0.state.standing.lock().has_other_video = true;
    first.send(50..110);
    second.send(50..110);
    [first, second]
}

#[test]
fn a_plain_cache_that_turns_between_parted_origins_is_given_no_number_again() {
    let first = first_origin(0..110);
    let mut with_own_encoder = Origin { encoder: 1, ..Origin::on_disk(&first.logged[..50], 1) };
    with_own_encoder.has_just_heard_the_other();
    with_own_encoder.send(40..110);
    for [mut first, mut second] in [parted_with_unlike_video(), [first, with_own_encoder]] {
        assert!(
            gives_a_number_again(&first.listed(), &second.listed()),
            "only our nginx gets that"
        );
        let mut seen = first.listed_plainly();
        let mut turn_to = |origin: &Origin| {
            let listed = origin.listed_plainly();
            assert!(!gives_a_number_again(&seen, &listed));
            seen.extend(listed.clone());
            listed.into_keys().max() == seen.keys().max().copied()
        };
        assert!(turn_to(&second));
        [&mut first, &mut second].into_iter().for_each(|it| it.send(110..150));
        assert_eq!([&second, &first].map(&mut turn_to), [true, false]);
        // The first wins when they meet, and must go beyond what the second has given.
        let lost = second.logged[50..].to_vec();
        first.send(150..190);
        first.log.record(&lost).unwrap();
        while first.hls.0.state.archive().index().highest_cut()
            < second.listed().into_keys().max().map(|it| it as u32)
        {
            sleep(Duration::from_millis(5));
        }
        assert!(turn_to(&first));
    }
}

#[test]
#[cfg(target_os = "linux")]
fn a_disk_that_is_rolled_back_in_place_gives_no_number_again() {
    let first = first_origin(0..130);
    let mut old = Origin::on_disk(&first.logged[..50], 1);
    let [then, latest] = [&old, &first].map(|it| it.listed().into_keys().max().unwrap() as u64);
    let witness = Witness::of(old.folder.path(), &old.hls.0.state.secret);
    witness.note(latest);
    // The very file that it had then, as a snapshot gives back.
    witness::write(&old.folder.path().join(witness::FILE), then).unwrap();
    old.hls.0.state.standing.lock().witnessed = witness.last_number();
    old.send(140..290);
    let (had, listed) = (first.listed(), old.listed_plainly());
    let last = had.keys().max().unwrap();
    let later = Vec::from_iter(listed.range(last + 1..).flat_map(|(_, it)| old.pictures_in(&it.2)));
    assert!(
        later.is_sorted() && later[0] >= 140,
        "a player that goes on by number gets nothing twice"
    );
    assert!(!gives_a_number_again(&had, &listed));
}

#[test]
fn no_address_has_two_contents_and_our_nginx_is_given_no_number_again() {
    let [first, mut second] = parted_with_unlike_video();
    let (had, tag) = (first.listed(), first.get("m0-2.m3u8", None).1);
    let shared = Vec::from_iter(had.values().map(|it| second.segment(&it.2).is_some()));
    assert_eq!(shared, [true, true, false, false, false]);
    assert_eq!(second.get("m0-2.m3u8", tag.as_deref()).0, 404);
    second.send(110..130);
    assert_eq!(second.get("m0-2.m3u8", tag.as_deref()).0, 200);
    assert!(second.listed().keys().min() > had.keys().max());
}

const SUBTITLES: &str = "s0_2447295-2.m3u8";

/// Two origins with one feed, parted since the fifth second. The second times each cue `lag` ticks later.
fn parted_with_subtitles(lag: i64) -> [Origin; 2] {
    // A writer marks as a break all that comes within a second of its stream's start, as all does here.
    let mut opening = Origin { cue_lag: Some(0), ..Origin::on_disk(&[], 0) };
    opening.send(0..30);
    let mut first = Origin { cue_lag: Some(0), ..Origin::taking_over(&opening.logged, 1) };
    first.send(30..50);
    let mut second =
        Origin { cue_lag: Some(lag), pace: 2, ..Origin::taking_over(&first.logged, 2) };
    second.has_just_heard_the_other();
    second.hls.0.state.standing.lock().has_live_subtitles = lag != 0;
    first.send(50..110);
    second.send(50..110);
    [first, second]
}

#[test]
fn no_address_of_subtitles_has_two_contents_and_the_video_keeps_its_own() {
    let [first, second] = parted_with_subtitles(270);
    let [ours, theirs] = [&first, &second].map(|it| segments(&it.playlist_of(SUBTITLES)));
    for (origin, listed, other) in [(&first, &ours, &second), (&second, &theirs, &first)] {
        let is_shared = listed.values().map(|(.., address)| {
            let (own, others) = (origin.segment(address).unwrap(), other.segment(address));
            assert!(String::from_utf8_lossy(&own).contains("But !"));
            assert!(others.as_ref().is_none_or(|it| *it == own), "{address} has two contents");
            others.is_some()
        });
        assert_eq!(Vec::from_iter(is_shared), [true, true, true, false, false]);
    }
    let tag = first.get("m0-2.m3u8", None).1;
    assert_eq!(second.get("m0-2.m3u8", tag.as_deref()).0, 200);
    assert_eq!((first.listed().len(), first.listed()), (5, second.listed_plainly()));
    assert!(first.listed().values().all(|it| second.segment(&it.2) == first.segment(&it.2)));
}

#[test]
fn no_cache_is_given_other_subtitles_under_a_number_that_it_has_had() {
    for is_our_nginx in [true, false] {
        let [mut first, mut second] = parted_with_subtitles(270);
        // The newest segments are alike again, and only earlier ones differ.
        second.cue_lag = Some(0);
        [&mut first, &mut second].into_iter().for_each(|it| it.send(110..150));
        let (had, tag) = (first.listed_plainly_in(SUBTITLES), first.get(SUBTITLES, None).1);
        if is_our_nginx {
            assert_eq!(second.get(SUBTITLES, tag.as_deref()).0, 404);
        } else {
            assert!(!gives_a_number_again(&had, &second.listed_plainly_in(SUBTITLES)));
        }
        second.send(150..170);
        assert!(segments(&second.playlist_of(SUBTITLES)).keys().min() > had.keys().max());
    }
}

#[test]
fn subtitles_that_both_origins_time_alike_go_on_through_a_parting() {
    let [first, second] = parted_with_subtitles(0);
    let (had, tag) = (first.listed_plainly_in(SUBTITLES), first.get(SUBTITLES, None).1);
    assert_eq!(second.get(SUBTITLES, tag.as_deref()).0, 200);
    assert_eq!((had.len(), &had), (5, &second.listed_plainly_in(SUBTITLES)));
    assert!(had.values().all(|it| second.segment(&it.2).unwrap() == first.segment(&it.2).unwrap()));
}

#[test]
fn an_origin_that_has_lost_lists_the_winners_playlist_once_it_has_its_generations() {
    let [mut first, second] = parted_with_unlike_video();
    first.hls.0.state.standing.lock().note_partner(
        clock::now(),
        Some("b:1".into()),
        Partner::default(),
    );
    first.has_just_heard_the_other();
    first.record(&second.logged[50..]);
    while first.hls.0.state.archive().read(second.logged[109].id(), 1).unwrap()
        != second.logged[109..]
    {
        sleep(Duration::from_millis(5));
    }
    assert_eq!(first.playlist(), second.playlist());
    assert!(second.listed().values().all(|it| first.segment(&it.2) == second.segment(&it.2)));
}

#[test]
fn an_origin_that_is_about_to_win_a_meeting_does_not_list_the_other_term_meanwhile() {
    let mut first = first_origin(0..110);
    let mut second = Origin::taking_over(&first.logged[..50], 1);
    second.send(50..110);
    let (had, last) = (first.listed(), &second.logged[109]);
    first.log.record(std::slice::from_ref(last)).unwrap();
    while first.hls.0.state.archive().index().term_at(last.id()) != Some(epoch(1)) {
        sleep(Duration::from_millis(5));
    }
    let signed = clock::now() + TimeDelta::secs(60);
    first.hls.0.state.standing.lock().note_generation(signed, epoch(0), epoch(0));
    assert_eq!(first.get("m0-2.m3u8", None).0, 404);
    let (next, follows) = (first.next.0, first.logged[109].manifest().short_hash());
    first.next.1 = Some(Term { id: epoch(2), from: next.seq, parent: epoch(0).check(), follows });
    first.send(110..130);
    assert!(first.listed().into_iter().take(5).eq(had));
}

#[test]
fn a_standby_whose_log_has_a_hole_leaves_the_playlist_to_the_other_origin() {
    let first = first_origin(0..170);
    let mut second = Origin::on_disk(&[&first.logged[..50], &first.logged[100..]].concat(), 1);
    let status = |origin: &Origin| {
        let partner = Partner { is_heard: true, ..Partner::default() };
        origin.hls.0.state.standing.lock().note_partner(clock::now(), Some("a:1".into()), partner);
        origin.get("m0-2.m3u8", None).0
    };
    assert_eq!(status(&second), 404);
    second.log.record(&first.logged[50..100]).unwrap();
    while second.hls.0.state.archive().read(first.logged[0].id(), 170).is_err() {
        sleep(Duration::from_millis(5));
    }
    assert_eq!((status(&second), second.listed()), (200, first.listed()));
}

#[test]
fn a_new_epoch_lists_what_was_growing_and_goes_on_after_one_discontinuity() {
    let first = first_origin(0..73);
    let mut second = Origin::on_disk(&first.logged, 1);
    second.has_just_heard_the_other();
    second.send(80..130);
    assert!(second.playlist().starts_with(&first.playlist()));
    assert_eq!(second.playlist().matches("DISCONTINUITY\n").count(), 1);
    assert_eq!(second.film(), Vec::from_iter((0..73).chain(80..120)));
}

#[test]
fn an_origin_on_a_disk_that_may_be_old_gives_no_number_again() {
    let first = first_origin(0..130);
    for (copied, witnessed) in [(50, None), (129, None), (50, first.listed().keys().max().copied())]
    {
        let mut old = Origin::on_disk(&first.logged[..copied], 1);
        old.hls.0.state.standing.lock().witnessed = witnessed.map(|it| it as u64);
        old.send(140..190);
        assert!(old.listed().keys().min() > first.listed().keys().max());
    }
}

#[test]
fn a_lone_origin_on_its_own_disk_goes_on_with_its_numbers() {
    let first = first_origin(0..130);
    let mut again = Origin::on_disk(&first.logged, 1);
    again.hls.0.state.standing.lock().witnessed = first.listed().keys().max().map(|&it| it as u64);
    again.send(140..190);
    assert!(again.playlist().starts_with(&first.playlist()));
}

#[test]
fn an_old_runs_last_pictures_are_not_listed_after_a_jump_that_a_cache_has_caused() {
    let first = first_origin(0..73);
    let mut again = Origin::on_disk(&first.logged, 1);
    let last = *first.listed().keys().max().unwrap() as u64;
    let had = Tag::parse(&format!("{}~1", last + 100), MUXED, Look::Plain).unwrap();
    {
        let mut standing = again.hls.0.state.standing.lock();
        standing.witnessed = Some(last);
        standing.note_conflict(clock::now() - TimeDelta::secs(2), had);
        standing.note_conflict(clock::now(), had);
    }
    again.send(140..190);
    let listed = again.listed();
    let videos = listed.values().filter(|it| !it.2.contains(playlist::PLACEHOLDER_FOLDER));
    let film = Vec::from_iter(videos.flat_map(|it| again.pictures_in(&it.2)));
    assert_eq!(film, Vec::from_iter(140..180));
}

/// A player behind a plain cache, which asks only for numbers that it has not had.
#[derive(Default)]
struct Player {
    seen: Listed,
    /// The picture after the last that it has been given.
    reached: u64,
}

impl Player {
    fn poll(&mut self, origin: &Origin, seed: u64) {
        let (listed, had) = (origin.listed_plainly(), self.seen.keys().max().copied());
        assert!(
            !gives_a_number_again(&self.seen, &listed),
            "seed {seed}: a number names two segments"
        );
        let is_video = |address: &str| !address.contains(playlist::PLACEHOLDER_FOLDER);
        let new = listed.iter().filter(|&(&number, it)| Some(number) > had && is_video(&it.2));
        for picture in new.flat_map(|(_, it)| origin.pictures_in(&it.2)) {
            assert!(picture >= self.reached, "seed {seed}: picture {picture} came twice");
            self.reached = picture + 1;
        }
        self.seen.extend(listed);
    }
}

#[test]
fn whatever_the_faults_no_number_names_two_segments_and_no_video_comes_twice() {
    // Each spends most of its time waiting for a disk or for the clock.
    std::thread::scope(|scope| {
        (0..60).for_each(|seed| _ = scope.spawn(move || drawn_faults(seed)))
    });
}

fn drawn_faults(seed: u64) {
    let mut draws = blake3::Hasher::new().update(&seed.to_be_bytes()).finalize_xof();
    let mut draw = |range: Range<u64>| {
        let mut byte = [0];
        draws.fill(&mut byte);
        range.start + u64::from(byte[0]) % (range.end - range.start)
    };
    let (mut leader, mut player, mut now) = (first_origin(0..50), Player::default(), 50);
    for nth in 1..=6 {
        let (old_disk, calm) = (leader.logged.clone(), draw(45..80));
        leader.send(now..now + calm);
        now += calm;
        player.poll(&leader, seed);
        assert!(player.reached + 2 * GROUP >= now, "seed {seed}: the player is stuck");
        let (uncopied, away) = (draw(0..20), draw(45..100));
        let copied = &leader.logged[..leader.logged.len() - uncopied as usize];
        let keyframe = now.next_multiple_of(GROUP);
        let (mut next, from, is_parted) = match draw(0..6) {
            // The leader dies, or is parted from a standby with the same video or with its own.
            0 => (Origin::taking_over(copied, nth), now - uncopied, false),
            fault @ (1 | 2) => {
                let next = Origin::taking_over(copied, nth);
                next.has_just_heard_the_other();
                next.hls.0.state.standing.lock().has_other_video = fault == 2;
                (next, now - uncopied, true)
            }
            // The standby begins an epoch.
            fault @ (3 | 4) => {
                let next = Origin::on_disk(&leader.logged, nth);
                next.has_just_heard_the_other();
                (next, keyframe, fault == 4)
            }
            // Both die, and one returns on an old disk.
            _ => {
                // Its numbers will go by the wall clock, which this film outruns.
                let had = *player.seen.keys().max().unwrap() as u64;
                while Jump::beyond(&Index::default(), clock::wall(), 0).number <= had + PLACEHOLDERS
                {
                    sleep(Duration::from_millis(100));
                }
                (Origin::on_disk(&old_disk, nth), keyframe, false)
            }
        };
        let is_same_feed =
            next.next.1.is_some() && !next.hls.0.state.standing.lock().has_other_video;
        next.encoder = if is_same_feed { leader.encoder } else { nth as u8 };
        next.send(from..now + away);
        if is_parted {
            leader.send(now..now + away);
            player.poll(&leader, seed);
        }
        (leader, now) = (next, now + away);
        player.poll(&leader, seed);
    }
}

#[test]
fn the_last_playlist_has_every_picture_whoever_ends_it() {
    let mut first = first_origin(0..73);
    let mut second = Origin::on_disk(&first.logged, 1);
    first.end(73);
    let end = second.sign(73..73);
    second.log.record(&[end]).unwrap();
    while !second.hls.0.state.archive().is_over() {
        sleep(Duration::from_millis(5));
    }
    for origin in [first, second] {
        assert!(origin.playlist().ends_with("#EXT-X-ENDLIST\n"));
        assert_eq!(origin.film(), Vec::from_iter(0..73));
    }
}

#[test]
fn an_origin_that_missed_the_last_segments_leaves_the_end_to_the_other_for_a_while() {
    let first = first_origin(0..130);
    let mut second = Origin::taking_over(&first.logged[..50], 1);
    second.send(50..52);
    second.end(52);
    let [theirs, ours] = [&first, &second].map(|it| it.get("m0-2.m3u8", None).1.unwrap());
    let asked = clock::now();
    assert_eq!([&theirs, &ours].map(|it| second.get("m0-2.m3u8", Some(it)).0), [404, 200]);
    assert!(
        second.hls.0.state.demand.lock()[0].is_awaited(asked),
        "with no replay it would exit meanwhile"
    );
    let mut standing = second.hls.0.state.standing.lock();
    let mut is_overdue = |tag| {
        standing.note_conflict(
            clock::now() + TimeDelta::secs(12),
            Tag::parse(tag, MUXED, Look::Plain).unwrap(),
        )
    };
    assert!(is_overdue(&theirs));
    assert!(!is_overdue("1~1"), "a later end has its own while");
}

#[test]
fn a_server_that_may_lack_the_end_of_a_match_gives_no_finished_playlist() {
    let mut origin = first_origin(0..73);
    for (past, status) in [(Past::Behind, 404), (Past::Partial, 404), (Past::Whole, 200)] {
        let copy = PastWatch::default();
        copy.set(past);
        origin.hls = open_hls(origin.folder.path(), copy);
        origin.hls.0.state.standing.lock().is_on_air = false;
        origin.hls.0.state.archive().end();
        while !origin.hls.0.state.archive().is_loaded() {
            sleep(Duration::from_millis(5));
        }
        assert_eq!(origin.get("m0-2.m3u8", None).0, status, "{past:?}");
    }
}
