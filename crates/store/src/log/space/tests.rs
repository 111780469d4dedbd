//! A seeded model of a data folder. Real runs record numbered pictures in tiny segments, and then
//! files are damaged and given false dates, the disk fills, and `--retain` is lowered.

use std::collections::BTreeSet;
use std::fs;
use std::ops::Range;
use std::os::unix::fs::symlink;
use std::time::SystemTime;

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use swarmcast_media::TsHandling;
use swarmcast_proto::{Generation, Instant, Origin, OriginConfig, TimeDelta};
use tempfile::TempDir;

use super::*;
use crate::log::disk::Folder;
use crate::log::input::{self, InputFinding, replay_input};
use crate::log::{
    DEFAULT_RETENTION_BYTES, DataFolder, Finding, Log, LogError, replay, segments_in,
};
use crate::samples::key;

const PICTURE_BYTES: usize = 100 * 188;
/// Two pictures fit.
const SEGMENT_BYTES: u64 = 40_000;
const FILLING: Capacity = Capacity { total: 800_000_000, free: 160_000_000 };

pub struct Data {
    pub folder: TempDir,
    pictures: u8,
}

#[derive(Clone, Copy, PartialEq)]
pub enum Source {
    /// Only the log has it.
    File,
    Encoder,
}

impl Data {
    pub fn new() -> Self {
        Self { folder: tempfile::tempdir().unwrap(), pictures: 0 }
    }

    pub fn open(&self, retention_bytes: u64) -> Log {
        Log::open(DataFolder::lock(self.folder.path()).unwrap(), &key().stream(), retention_bytes)
            .unwrap()
    }

    /// One run of so many pictures, a second apart. Returns their numbers.
    pub fn record(&mut self, source: Source, count: u8) -> Range<u8> {
        let numbers = self.pictures + 1..self.pictures + 1 + count;
        self.pictures += count;
        let mut log = self.open(DEFAULT_RETENTION_BYTES);
        let tap = log.save_input_within(self.space(None, None));
        if source == Source::Encoder {
            let reads = numbers.clone().map(|it| Ok(((), vec![it; PICTURE_BYTES])));
            tap.save(reads, 0, TsHandling::Carry, false).for_each(drop);
        }
        log.record(&sign(&log, numbers.clone())).unwrap();
        numbers
    }

    fn space(&self, retention_bytes: Option<u64>, window: Option<Duration>) -> Space {
        let space = Space::new(self.folder.path(), key().stream(), retention_bytes, window);
        Space { segment_bytes: SEGMENT_BYTES, ..space }
    }

    fn fill_disk(&self) -> Vec<String> {
        self.space(None, None).tidy_on(|_| Some(FILLING), 0)
    }

    pub fn retain(&self, bytes: u64, window: Option<Duration>) -> Vec<String> {
        self.space(Some(bytes), window).tidy_on(|_| None, SEGMENT_BYTES)
    }

    pub fn log_files(&self) -> Vec<PathBuf> {
        files_of(&Folder::new(&segments_in(self.folder.path())))
    }

    fn input_files(&self) -> Vec<PathBuf> {
        files_of(&input::segments_of(self.folder.path()))
    }

    pub fn bytes(&self) -> u64 {
        let files = [self.log_files(), self.input_files()].concat();
        files.iter().map(|it| it.metadata().unwrap().len()).sum()
    }

    pub fn read(&self) -> Contents {
        let (mut held, data) = (Contents::default(), self.folder.path());
        let of_log = |finding| {
            match finding {
                Finding::Intact(it) => held.log.extend(it.bytes().iter().step_by(PICTURE_BYTES)),
                other => held.flaws += usize::from(matches!(other, Finding::Flawed { .. })),
            }
            Ok::<_, LogError>(())
        };
        replay(data, &key().stream(), of_log).unwrap();
        let of_input = |finding| {
            match finding {
                InputFinding::Intact(it) => held.input.extend(it.bytes().first()),
                InputFinding::Other(Finding::Flawed { .. }) => held.flaws += 1,
                _ => {}
            }
            Ok::<_, LogError>(())
        };
        replay_input(data, of_input).unwrap();
        held
    }
}

/// The pictures that can be read.
#[derive(Debug, Default)]
pub struct Contents {
    pub log: Vec<u8>,
    input: Vec<u8>,
    pub flaws: usize,
}

impl Contents {
    pub fn pictures(&self) -> BTreeSet<u8> {
        self.log.iter().chain(&self.input).copied().collect()
    }
}

impl Space {
    /// As on a disk that is nearly full.
    pub fn trim_all(&mut self) {
        self.tidy_on(|_| Some(FILLING), 0);
    }

    /// As on one where recording is about to stop.
    pub fn trim_to_the_floor(&mut self) {
        self.tidy_on(|_| Some(Capacity { free: FILLING.floor() + 1, ..FILLING }), 0);
    }
}

fn files_of(folder: &Folder) -> Vec<PathBuf> {
    folder.list().unwrap().iter().map(|it| folder.path_of(it.0)).collect()
}

pub fn edit(file: &Path, change: impl FnOnce(&mut Vec<u8>)) {
    let mut bytes = fs::read(file).unwrap();
    change(&mut bytes);
    fs::write(file, bytes).unwrap();
}

fn sign(log: &Log, numbers: Range<u8>) -> Vec<Generation> {
    sign_at(log, numbers, crate::clock::wall().as_secs())
}

fn sign_at(log: &Log, numbers: Range<u8>, wall_clock: u64) -> Vec<Generation> {
    let config = OriginConfig {
        last_epoch: log.last_epoch(),
        wall_clock,
        seed: [numbers.start; 32],
        ..crate::samples::config()
    };
    let (mut origin, mut now) = (Origin::new(config, Instant::ZERO), Instant::ZERO);
    for number in numbers {
        origin.ingest(now, &[number; PICTURE_BYTES], true);
        now += TimeDelta::secs(1);
    }
    origin.finish(now);
    std::iter::from_fn(|| origin.poll_record()).collect()
}

#[test]
fn the_last_sound_copy_of_a_picture_goes_only_as_the_oldest_under_retain() {
    let (mut trimmings, mut retirements) = (0, 0);
    for seed in 0..12 {
        let (mut random, mut data) = (ChaCha8Rng::seed_from_u64(seed), Data::new());
        let (mut runs, mut is_damaged) = (Vec::new(), false);
        for _ in 0..5 {
            let source = if random.random_ratio(1, 3) { Source::File } else { Source::Encoder };
            runs.push(data.record(source, random.random_range(8..20)));
            let input = data.input_files();
            if !input.is_empty() && random.random_ratio(1, 4) {
                let file = &input[random.random_range(0..input.len())];
                edit(file, |it| *it.iter_mut().take(9_000).last().unwrap() ^= 0x80);
                is_damaged = true;
            }
            for file in [data.log_files(), input].concat() {
                let date = SystemTime::now() - Duration::from_secs(random.random_range(0..9_000));
                File::open(file).unwrap().set_modified(date).unwrap();
            }
            let (before, bytes) = (data.read().pictures(), data.bytes());
            let limit = random.random_ratio(1, 2).then(|| random.random_range(600_000..1_500_000));
            let said = limit.map_or_else(|| data.fill_disk(), |it| data.retain(it, None));
            let held = data.read();
            assert!(held.log.is_sorted() && held.input.is_sorted(), "{seed}: {held:?}");
            assert!(is_damaged || held.flaws == 0, "{seed}: {held:?}");
            assert!(limit.is_none_or(|it| data.bytes() <= it), "{seed}");
            trimmings += usize::from(said == [TRIMMING]);
            let after = held.pictures();
            let Some(newest_lost) = before.difference(&after).last() else { continue };
            retirements += 1;
            assert_eq!(said, [RETAINING], "{seed}");
            assert!(limit.is_some_and(|it| bytes + 2 * SEGMENT_BYTES > it), "{seed}");
            // Within a run, the log's share is spared. The newest two segments of input always are.
            let run = runs.iter().find(|it| it.contains(newest_lost)).unwrap();
            let spared = &held.input[held.input.len().saturating_sub(4)..];
            let mut older = after.range(..run.start);
            assert!(older.all(|it| spared.contains(it)), "{seed}: {newest_lost} of {held:?}");
        }
    }
    assert!(trimmings >= 5 && retirements >= 5, "{trimmings}, {retirements}");
}

#[test]
fn the_log_deletes_nothing_by_itself() {
    let data = Data::new();
    let mut log = data.open(1_000_000);
    log.record(&sign(&log, 1..101)).unwrap();
    assert_eq!(data.read().log, Vec::from_iter(1..101));
}

#[test]
fn one_large_batch_is_trimmed_while_the_log_is_still_open() {
    let data = Data::new();
    let mut log = data.open(DEFAULT_RETENTION_BYTES);
    let tap = log.save_input_within(data.space(None, None));
    let reads = (1..41).map(|it| Ok(((), vec![it; PICTURE_BYTES])));
    tap.save(reads, 0, TsHandling::Carry, false).for_each(drop);
    log.record(&sign(&log, 1..41)).unwrap();
    let deadline = SystemTime::now() + Duration::from_secs(60);
    while data.log_files().len() > SHORT_LOG_SEGMENTS {
        assert!(SystemTime::now() < deadline, "no cover has reached the batch");
        std::thread::sleep(Duration::from_millis(10));
        log.space.as_ref().unwrap().lock().trim_all();
    }
    assert_eq!(data.read().input, Vec::from_iter(1..41));
}

#[test]
fn a_quota_that_is_reached_counts_as_a_full_disk() {
    let data = tempfile::tempdir().unwrap();
    fs::create_dir(data.path().join("log")).unwrap();
    let mut space = Space::new(data.path(), key().stream(), None, None);
    space.tidy(0);
    assert!(space.make_room(&io::ErrorKind::QuotaExceeded.into()), "it has a reserve");
    space.tidy(0);
    assert!(space.is_full() && !space.has_room_for_copies());
}

#[test]
fn retention_spares_the_window_that_can_be_rewound_though_an_earlier_run_has_part_of_it() {
    let logged = |window| {
        let mut data = Data::new();
        data.record(Source::File, 12);
        // As an origin does that stands by.
        let mut log = data.open(DEFAULT_RETENTION_BYTES);
        let reads = (100..150).map(|it| Ok(((), vec![it; PICTURE_BYTES])));
        let tap = log.save_input_within(data.space(None, None));
        tap.save(reads, 0, TsHandling::Carry, false).for_each(drop);
        drop(log);
        data.retain(800_000, window);
        data.read().log
    };
    let (kept, of_window) = (logged(None), logged(Some(Duration::from_secs(6))));
    assert!(!kept.contains(&6), "{kept:?}");
    assert!(of_window.contains(&6) && !of_window.contains(&1), "{of_window:?}");
}

#[test]
fn retention_spares_the_newest_intact_record_though_damage_follows_it() {
    let mut data = Data::new();
    data.record(Source::File, 20);
    data.log_files().iter().rev().take(3).for_each(|it| edit(it, |bytes| bytes.fill(1)));
    let newest = *data.read().log.last().unwrap();
    data.retain(1, None);
    assert_eq!(data.read().log, [newest - 1, newest]);
}

#[test]
fn one_stream_of_many_takes_no_reserve_until_it_has_video() {
    let data = Data::new();
    let (_log, mut space) = (data.open(DEFAULT_RETENTION_BYTES), data.space(None, None));
    space.share_disk();
    space.tidy_on(|_| Some(FILLING), 0);
    assert!(space.reserve.is_none());
    space.tidy_on(|_| Some(FILLING), 1);
    assert!(space.reserve.is_some());
}

#[test]
fn an_ended_match_is_trimmed_only_when_a_live_one_would_otherwise_stop_recording() {
    let streams = tempfile::tempdir().unwrap();
    let [mut ended, mut open, live] =
        [(); 3].map(|()| Data { folder: tempfile::tempdir_in(&streams).unwrap(), pictures: 0 });
    let all = Vec::from_iter(ended.record(Source::Encoder, 20));
    open.record(Source::Encoder, 20);
    let link = format!("swarmcast://{}@127.0.0.1:7350", hex::encode(key().stream().0));
    fs::write(ended.folder.path().join("link"), link).unwrap();
    let _logs = [&open, &live].map(|it| it.open(DEFAULT_RETENTION_BYTES));
    let mut space = live.space(None, None);
    space.share_disk();
    space.tidy_on(|_| Some(FILLING), 1);
    assert_eq!(ended.read().log, all);
    let said = space.tidy_on(|_| Some(Capacity { free: FILLING.floor() - 1_000, ..FILLING }), 1);
    assert_eq!((said, space.is_full()), (vec![TRIMMING_OTHERS.into()], false));
    let held = ended.read();
    assert!(held.log.len() <= 4 && held.input == all && held.flaws == 0, "{held:?}");
    fs::rename(ended.folder.path().join("link"), open.folder.path().join("link")).unwrap();
    space.share_disk();
    space.tidy_on(|_| Some(Capacity { free: FILLING.floor() - 1_000, ..FILLING }), 1);
    assert_eq!(open.read().log, all);
}

#[test]
fn a_first_file_that_has_gone_with_no_note_is_a_flaw_unless_an_older_release_had_the_folder() {
    let mut data = Data::new();
    data.record(Source::Encoder, 8);
    fs::remove_file(&data.input_files()[0]).unwrap();
    assert_eq!(data.read().flaws, 1);
    edit(&data.folder.path().join("input.ends"), |it| drop(it.drain(..36)));
    assert_eq!(data.read().flaws, 0);
}

#[test]
fn a_damaged_note_of_the_end_is_a_flaw() {
    let mut data = Data::new();
    data.record(Source::Encoder, 2);
    edit(&data.folder.path().join("input.ends"), |it| *it.last_mut().unwrap() ^= 1);
    assert_eq!(data.read().flaws, 1);
}

#[test]
fn zeros_that_a_power_cut_leaves_are_no_flaw_unless_they_replace_what_was_synced() {
    let mut data = Data::new();
    data.record(Source::Encoder, 3);
    for files in [data.log_files(), data.input_files()] {
        edit(files.last().unwrap(), |it| it.extend([0; 3_000]));
    }
    assert_eq!(data.read().flaws, 0);
    data.record(Source::Encoder, 3);
    assert_eq!((data.read().flaws, data.read().input), (0, Vec::from_iter(1..7)));
    edit(data.log_files().last().unwrap(), |it| it.fill(0));
    data.record(Source::Encoder, 3);
    assert_ne!(data.read().flaws, 0);
}

#[test]
fn a_missing_first_file_is_no_flaw_once_an_older_release_has_run_on_a_new_folder() {
    let mut data = Data::new();
    (0..2).for_each(|_| _ = data.record(Source::Encoder, 8));
    fs::remove_file(&data.input_files()[0]).unwrap();
    assert_eq!(data.read().flaws, 1);
    // Such a run adds a slot with no mark before it.
    edit(&data.folder.path().join("input.ends"), |it| it.extend_from_within(it.len() - 36..));
    assert_eq!(data.read().flaws, 0);
    data.record(Source::Encoder, 2);
    assert_eq!(data.read().flaws, 0);
}

#[test]
fn retention_leaves_the_log_room_for_the_window_that_can_be_rewound() {
    let data = Data::new();
    for hour in 0..10 {
        let mut log = data.open(DEFAULT_RETENTION_BYTES);
        log.record(&sign_at(&log, hour..hour + 1, 3_600 * (100 + u64::from(hour)))).unwrap();
    }
    let share = |limit, window| {
        let mut recording = data.space(None, window).recording;
        // A gigabyte for each of ten hours.
        let log =
            Vec::from_iter(recording.log.list().unwrap().iter().map(|it| (it.0, 1_000_000_000)));
        recording.log_share(limit, &log)
    };
    let window = Some(Duration::from_secs(9_000));
    assert_eq!(share(16_000_000_000, None), 128_000_000);
    // Segments are dated by their starts, so the window begins in the fourth from the end.
    assert_eq!(share(16_000_000_000, window), 4_000_000_000);
    assert_eq!(share(1_600_000_000, window), 700_000_000);
}

#[test]
fn an_alias_a_copy_and_a_match_on_another_disk_are_never_trimmed() {
    let (streams, elsewhere) =
        (tempfile::tempdir().unwrap(), tempfile::tempdir_in("/dev/shm").unwrap());
    let [live, mut open, mut moved, mut original, mut copy] =
        [(); 5].map(|()| Data { folder: tempfile::tempdir_in(&streams).unwrap(), pictures: 0 });
    let link = format!("swarmcast://{}@127.0.0.1:7350", hex::encode(key().stream().0));
    for it in [&mut open, &mut moved, &mut original, &mut copy] {
        it.record(Source::Encoder, 20);
    }
    symlink(open.folder.path(), streams.path().join("alias")).unwrap();
    for file in moved.log_files() {
        fs::copy(&file, elsewhere.path().join(file.file_name().unwrap())).unwrap();
    }
    fs::remove_dir_all(segments_in(moved.folder.path())).unwrap();
    symlink(&elsewhere, segments_in(moved.folder.path())).unwrap();
    let _logs = [&open, &live].map(|it| it.open(DEFAULT_RETENTION_BYTES));
    for spared in [&[&open][..], &[&moved], &[&original, &copy]] {
        spared.iter().for_each(|it| fs::write(it.folder.path().join("link"), &link).unwrap());
        let mut space = live.space(None, None);
        space.share_disk();
        space.tidy_on(|_| Some(Capacity { free: FILLING.floor() - 1_000, ..FILLING }), 1);
        for it in spared {
            assert_eq!(it.read().log, Vec::from_iter(1..21));
            fs::remove_file(it.folder.path().join("link")).unwrap();
        }
    }
}

const FULL: Capacity = Capacity { free: 0, ..FILLING };

fn run_on_a_full_disk(data: &Data, pictures: Range<u8>) {
    let (mut log, mut space) = (data.open(DEFAULT_RETENTION_BYTES), data.space(None, None));
    log.segments.set_segment_bytes(SEGMENT_BYTES);
    space.tidy_on(|_| Some(FULL), 0);
    log.record(&sign(&log, pictures)).unwrap();
    space.tidy_on(|_| Some(FULL), 0);
}

fn notes_of_a_full_disk(data: &Data) -> Vec<PathBuf> {
    let paths = fs::read_dir(segments_in(data.folder.path())).unwrap().map(|it| it.unwrap().path());
    paths.filter(|it| it.extension().unwrap() == "short").collect()
}

#[test]
fn a_restored_note_of_a_full_disk_costs_nothing_that_was_recorded_after_it() {
    // One picture more begins no new segment.
    for later in [1, 3, 20] {
        let data = Data::new();
        let (mut log, mut space) = (data.open(DEFAULT_RETENTION_BYTES), data.space(None, None));
        log.segments.set_segment_bytes(SEGMENT_BYTES);
        let generations = sign(&log, 1..10 + later);
        space.tidy_on(|_| Some(FULL), 0);
        log.record(&generations[..9]).unwrap();
        space.tidy_on(|_| Some(FULL), 0);
        let mut notes = notes_of_a_full_disk(&data);
        // As release 0.5 named it.
        notes.push(segments_in(data.folder.path()).join("000000000000.short"));
        space.tidy_on(|_| Some(FILLING), 0);
        log.record(&generations[9..]).unwrap();
        drop(log);

        notes.iter().for_each(|it| fs::write(it, []).unwrap());
        run_on_a_full_disk(&data, 101..111);
        let held = data.read();
        assert!((10..10 + later).all(|it| held.log.contains(&it)), "{later}: {held:?}");
        assert!(!held.log.contains(&101) && held.flaws == 0, "{later}: {held:?}");
    }
}

#[test]
fn restarts_on_a_full_disk_take_no_more_of_it() {
    let mut data = Data::new();
    data.record(Source::File, 4);
    let kept = data.log_files();
    for run in 1..5 {
        run_on_a_full_disk(&data, 10 * run..10 * run + 8);
        let files = data.log_files();
        assert!(files.starts_with(&kept) && files.len() == kept.len() + SHORT_LOG_SEGMENTS);
    }
}

/// One run of 40 pictures beside a reserve, whose first 10 are near a hole.
fn with_a_reserve() -> Data {
    let data = Data::new();
    let mut log = data.open(DEFAULT_RETENTION_BYTES);
    let tap = log.save_input_within(data.space(None, None));
    let mut reserve = tap.save_off_air(0, TsHandling::Carry);
    let reserves = input::reserves_of(data.folder.path());
    let reads = (1..=40).map(|number| {
        if number == 11 {
            tap.note_whole(0, crate::clock::now()..Instant::NEVER);
        }
        reserve.save(&vec![number; PICTURE_BYTES]);
        while !reserves.path_of(u64::from(number - 1) / 2).exists() {
            std::thread::sleep(Duration::from_millis(5));
        }
        Ok(((), vec![number; PICTURE_BYTES]))
    });
    tap.save(reads, 0, TsHandling::Carry, false).for_each(drop);
    drop((reserve, log));
    data
}

/// The first pictures of the input and of the reserve, and how many each has. Neither may have a flaw.
fn input_and_reserve(data: &Data) -> [(u8, usize); 2] {
    let (held, mut reserve) = (data.read(), Vec::new());
    let visit = |finding| {
        assert!(!matches!(finding, InputFinding::Other(Finding::Flawed { .. })), "{finding:?}");
        if let InputFinding::Intact(it) = finding {
            reserve.extend(it.bytes().first());
        }
        Ok::<_, LogError>(())
    };
    input::replay_reserves(data.folder.path(), visit).unwrap();
    assert_eq!(held.flaws, 0);
    [held.input, reserve].map(|it| (it[0], it.len()))
}

#[test]
fn retention_deletes_spare_reserves_first_and_those_beside_a_hole_with_the_video_around_them() {
    let data = with_a_reserve();
    assert_eq!(input_and_reserve(&data), [(1, 40); 2]);
    assert_eq!(data.retain(1_250_000, None), [SPARING]);
    let [input, (first, count)] = input_and_reserve(&data);
    assert_eq!((input, first), ((1, 40), 1));
    assert!(count <= 22, "{count}");
    data.retain(600_000, None);
    let [(input_first, input_count), (first, count)] = input_and_reserve(&data);
    assert!(input_first > 10 && first > 10 && input_count + count < 28 && count <= 6);
}

#[test]
fn a_full_disk_deletes_no_reserve() {
    let data = with_a_reserve();
    data.space(None, None).tidy_on(|_| Some(Capacity { free: 0, ..FILLING }), 0);
    assert_eq!(input_and_reserve(&data), [(1, 40); 2]);
}
