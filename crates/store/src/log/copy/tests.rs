//! Two real folders, between which the tests carry the copy's batches.

use std::fs;

use swarmcast_media::TsHandling;
use swarmcast_proto::{Epoch, GenerationId, Manifest};
use tempfile::TempDir;

use super::*;
use crate::log::disk::{Disk, Folder};
use crate::log::input::{InputFinding, replay_input};
use crate::log::{DataFolder, Finding, Log, LogError, copies_in, replay};
use crate::samples::{generations, key};

pub(super) const NO_LIMIT: u64 = u64::MAX;
/// A sixteenth of it, which is a segment, holds two generations.
pub(super) const LIMIT: u64 = 1_200_000;

pub(super) struct Server {
    pub folder: TempDir,
    is_standby: bool,
}

/// What can be read from a folder.
#[derive(Debug, Default, PartialEq)]
struct Contents {
    /// Sequence numbers, in order.
    log: Vec<u32>,
    flaws: usize,
}

impl Server {
    pub fn pair() -> [Self; 2] {
        [false, true].map(|is_standby| Self { folder: tempfile::tempdir().unwrap(), is_standby })
    }

    pub fn path(&self) -> &Path {
        self.folder.path()
    }

    pub fn open(&self, retention_bytes: u64) -> (Log, crate::log::input::InputTap) {
        let folder = DataFolder::lock(self.path()).unwrap();
        let mut log = Log::open(folder, &key().stream(), retention_bytes).unwrap();
        log.pair_as(self.is_standby);
        let tap = log.save_input();
        (log, tap)
    }

    /// One run, in which it logs the first origin's generations with these numbers, and saves these `reads`.
    pub fn record(
        &self,
        retention_bytes: u64,
        seqs: impl IntoIterator<Item = u32>,
        reads: &[Vec<u8>],
    ) {
        let (mut log, tap) = self.open(retention_bytes);
        if !reads.is_empty() {
            let reads = reads.iter().map(|it| Ok(((), it.clone())));
            tap.save(reads, 0, TsHandling::Carry, false).for_each(drop);
        }
        seqs.into_iter().for_each(|seq| log.record(&[generation(seq)]).unwrap());
    }

    /// Takes at most so many `batches` from the `other`. Returns how many records came.
    fn fetch(&self, other: &Self, retention_bytes: u64, batches: usize) -> usize {
        let logs = [self.open(retention_bytes).0, other.open(NO_LIMIT).0];
        let [mut ours, mut theirs] = logs.each_ref().map(|it| it.copy_disk().unwrap());
        let (mut items, mut count, mut is_done) = (Vec::new(), 0, false);
        for batch in 0.. {
            let Ok(DiskOutcome::Stored(other)) = ours.perform(&DiskTask::Store(items)) else {
                panic!()
            };
            if is_done || batch == batches || other.is_full {
                break;
            }
            let task = DiskTask::Read { other, most_bytes: 100_000 };
            let Ok(DiskOutcome::Read(read, rest)) = theirs.perform(&task) else { panic!() };
            (count, is_done, items) = (count + read.len(), rest == Rest::Nothing, read);
            assert!(batch < 1_000, "the copy never ends");
        }
        count
    }

    fn fetch_all(&self, other: &Self) -> usize {
        self.fetch(other, NO_LIMIT, usize::MAX)
    }

    fn read(&self) -> Contents {
        let mut held = Contents::default();
        let note = |finding| {
            match finding {
                Finding::Intact(it) => held.log.push(it.id().seq),
                other => held.flaws += usize::from(matches!(other, Finding::Flawed { .. })),
            }
            Ok::<_, LogError>(())
        };
        replay(self.path(), &key().stream(), note).unwrap();
        held.log.sort();
        held
    }

    /// Every record of generations on the disk, with any that are there twice.
    fn record_count(&self) -> usize {
        let count = |path| {
            let folder = Folder::new(&self.path().join(path));
            let segments = folder.list().unwrap_or_default().into_iter();
            segments.map(|it| records_in(&folder.read(it.0).unwrap()).count()).sum::<usize>()
        };
        count("log") + count("backfill")
    }

    fn bytes(&self) -> u64 {
        let segments = Shelf::ALL.into_iter().flat_map(|it| it.folder_in(self.path()).list());
        segments.flatten().map(|it| it.1).sum()
    }
}

/// They are a second apart, and long ago.
fn generation(seq: u32) -> Generation {
    let like = &generations("K")[0];
    let manifest = Manifest {
        id: GenerationId { epoch: Epoch { count: 1_000, nonce: 5, rendition: 0 }, seq },
        time: TimeDelta::secs(seq.into()),
        ..like.manifest().clone()
    };
    Generation::sign(manifest, like.bytes().to_vec(), &key())
}

pub(super) fn reads(count: u8) -> Vec<Vec<u8>> {
    (1..=count).map(|it| vec![it; 30_000]).collect()
}

fn input_in(folder: &Path) -> Vec<InputFinding> {
    let mut found = Vec::new();
    let note = |finding| {
        found.push(finding);
        Ok::<_, LogError>(())
    };
    replay_input(folder, note).unwrap();
    found
}

/// The records of sessions, which must have no flaw.
fn sessions_in(folder: &Path) -> Vec<InputFinding> {
    let mut found = input_in(folder);
    assert!(!found.iter().any(|it| matches!(it, InputFinding::Other(Finding::Flawed { .. }))));
    found.retain(|it| matches!(it, InputFinding::Intact(_)));
    found
}

fn whole(seqs: std::ops::Range<u32>) -> Contents {
    Contents { log: seqs.collect(), flaws: 0 }
}

#[test]
fn a_gap_in_the_log_is_a_flaw_until_it_is_backfilled_and_nothing_is_copied_twice() {
    let [origin, standby] = Server::pair();
    origin.record(NO_LIMIT, 0..20, &[]);
    standby.record(NO_LIMIT, (2..5).chain(15..18), &[]);
    assert_eq!(standby.read().flaws, 1);
    assert_eq!(standby.fetch_all(&origin), 14);
    assert_eq!((standby.read(), standby.record_count()), (whole(0..20), 20));
    assert_eq!([standby.fetch_all(&origin), origin.fetch_all(&standby)], [0, 0]);
}

#[test]
fn an_origin_that_has_lost_its_disk_gets_its_own_log_and_input_back() {
    let [origin, standby] = Server::pair();
    let (mut log, tap) = origin.open(NO_LIMIT);
    let mut session =
        tap.save(reads(20).into_iter().map(|it| Ok(((), it))), 0, TsHandling::Carry, false);
    for seq in 0..20 {
        session.next();
        log.record(&[generation(seq)]).unwrap();
    }
    drop((session, log));
    standby.record(NO_LIMIT, [], &reads(3));
    standby.fetch_all(&origin);
    let [returned, _] = Server::pair();
    returned.fetch_all(&standby);
    assert_eq!(returned.read(), whole(0..20));
    let [own, standbys] = copies_in(returned.path()).try_into().unwrap();
    assert!(input_in(&own).iter().any(|it| matches!(it, InputFinding::SentAs(_))));
    assert_eq!(sessions_in(&own), sessions_in(origin.path()));
    assert_eq!(sessions_in(&standbys), sessions_in(standby.path()));
}

#[test]
fn an_old_disk_gets_the_rest_of_its_own_session() {
    let [origin, standby] = Server::pair();
    origin.record(LIMIT, [], &reads(20));
    let all = sessions_in(origin.path());
    standby.fetch_all(&origin);
    let input = Shelf::ALL[3].folder_in(origin.path());
    input.list().unwrap()[4..].iter().for_each(|it| fs::remove_file(input.path_of(it.0)).unwrap());
    fs::remove_file(origin.path().join("input.ends")).unwrap();
    origin.fetch_all(&standby);
    assert_eq!([origin.path(), &copies_in(origin.path())[0]].map(sessions_in).concat(), all);
}

#[test]
fn a_crash_at_any_point_of_a_backfill_costs_only_what_is_fetched_again() {
    let [origin, _] = Server::pair();
    origin.record(NO_LIMIT, 0..6, &reads(6));
    for (batches, lost_bytes) in
        (1..5).flat_map(|it| [1, 21, 30_100, 70_000].map(|lost| (it, lost)))
    {
        let [_, standby] = Server::pair();
        standby.fetch(&origin, NO_LIMIT, batches);
        for folder in [Shelf::BACKFILL, Shelf::ALL[4]].map(|it| it.folder_in(standby.path())) {
            let Ok(bytes) = folder.read(0) else { continue };
            fs::write(folder.path_of(0), &bytes[..bytes.len().saturating_sub(lost_bytes)]).unwrap();
            fs::write(folder.path().with_extension("ends"), []).unwrap();
        }
        standby.fetch_all(&origin);
        assert_eq!((standby.read(), standby.record_count()), (whole(0..6), 6));
        assert_eq!(sessions_in(&copies_in(standby.path())[0]), sessions_in(origin.path()));
    }
}

#[test]
fn a_damaged_generation_is_not_sent_and_is_replaced_from_the_other_folder() {
    let [origin, standby] = Server::pair();
    origin.record(NO_LIMIT, 0..5, &[]);
    standby.record(NO_LIMIT, 0..3, &[]);
    let segment = origin.path().join("log/000000000000.seg");
    let mut bytes = fs::read(&segment).unwrap();
    (bytes[40_000], bytes[110_000]) = (0, 0);
    fs::write(segment, bytes).unwrap();
    assert_eq!([origin.fetch_all(&standby), standby.fetch_all(&origin)], [1, 1]);
    assert_eq!([origin.read().log, standby.read().log], [[0, 1, 2, 4]; 2]);
}

#[test]
fn what_is_backfilled_pushes_out_nothing_newer_and_what_retention_deletes_stays_deleted() {
    let [origin, standby] = Server::pair();
    origin.record(NO_LIMIT, 0..100, &[]);
    standby.record(LIMIT, 85..100, &[]);
    standby.fetch(&origin, LIMIT, usize::MAX);
    let held = standby.read();
    assert!(standby.bytes() <= LIMIT && held.log[0] < 80, "{held:?}");
    assert_eq!(held, whole(held.log[0]..100));
    assert_eq!(standby.fetch(&origin, LIMIT, usize::MAX), 0);
    origin.record(NO_LIMIT, 100..150, &[]);
    standby.record(LIMIT, 100..150, &[]);
    assert_eq!(standby.fetch(&origin, LIMIT, usize::MAX), 0);
    assert_eq!(standby.read().flaws, 0);
}

#[test]
fn only_what_an_origin_signed_itself_is_trimmed_for_the_sake_of_its_input() {
    let [origin, standby] = Server::pair();
    for server in [&origin, &standby] {
        let (mut log, tap) = server.open(LIMIT * 2);
        let mut session =
            tap.save(reads(20).into_iter().map(|it| Ok(((), it))), 0, TsHandling::Carry, false);
        for seq in 0..20 {
            session.next();
            log.record(&[generation(seq)]).unwrap();
        }
        drop((session, log));
        Space::new(server.path(), key().stream(), None, None).trim_all();
    }
    assert!(origin.read().log.len() < 10);
    assert_eq!(standby.read(), whole(0..20));
    assert_eq!(origin.fetch(&standby, NO_LIMIT, 1).min(1), 1, "the standby's input");
    assert!(origin.read().log.len() < 10);
}

#[test]
fn a_hole_that_a_full_disk_left_is_filled_and_so_is_all_that_is_missing_before_it() {
    let [origin, standby] = Server::pair();
    standby.record(NO_LIMIT, 0..20, &[]);
    [3..8, 8..15, 15..20].into_iter().for_each(|seqs| origin.record(NO_LIMIT, seqs, &[]));
    crate::log::trim::remove(&mut Folder::new(&origin.path().join("log")), 1).unwrap();
    assert_eq!((origin.fetch_all(&standby), origin.read()), (10, whole(0..20)));
}

#[test]
fn trimming_excuses_only_what_was_trimmed() {
    let [origin, standby] = Server::pair();
    standby.record(NO_LIMIT, 0..30, &[]);
    origin.record(LIMIT * 2, 10..30, &reads(20));
    Space::new(origin.path(), key().stream(), None, None).trim_all();
    let kept = origin.read().log;
    assert!(kept.len() < 10);
    origin.fetch_all(&standby);
    assert_eq!(origin.read().log, Vec::from_iter((0..10).chain(kept)));
}

#[test]
fn retention_spares_the_window_that_can_be_rewound_though_it_was_copied() {
    let [origin, standby] = Server::pair();
    standby.record(NO_LIMIT, 0..12, &[]);
    origin.fetch(&standby, LIMIT, usize::MAX);
    let mut log =
        Log::open(DataFolder::lock(origin.path()).unwrap(), &key().stream(), LIMIT).unwrap();
    log.spare_window(std::time::Duration::from_secs(60));
    let reads = reads(60).into_iter().map(|it| Ok(((), it)));
    log.save_input().save(reads, 0, TsHandling::Carry, false).for_each(drop);
    drop(log);
    assert!(origin.bytes() <= LIMIT);
    assert_eq!(origin.read(), whole(0..12));
}

#[test]
fn a_standby_trims_what_it_followed_beside_its_own_input_as_far_as_the_other_holds_it() {
    let [_, standby] = Server::pair();
    let (mut log, tap) = standby.open(LIMIT * 5);
    let mut disk = log.copy_disk().unwrap();
    (0..20).for_each(|seq| log.record(&[generation(seq)]).unwrap());
    let mut session =
        tap.save(reads(60).into_iter().map(|it| Ok(((), it))), 0, TsHandling::Carry, false);
    for seq in 20..80 {
        session.next();
        log.record(&[generation(seq)]).unwrap();
    }
    drop((session, log));
    let mut other = Inventory::default();
    (0..60).for_each(|seq| other.held.insert(&Item::Generation(generation(seq)).label()));
    disk.perform(&DiskTask::Read { other, most_bytes: 0 }).unwrap();
    disk.space.lock().trim_to_the_floor();
    let left = standby.read().log;
    assert!((0..20).chain(60..80).all(|it| left.contains(&it)) && !left.contains(&45), "{left:?}");
}

#[test]
fn damaged_input_is_mended_from_the_other_folder_wherever_it_lies() {
    let [origin, standby] = Server::pair();
    origin.record(NO_LIMIT, [], &reads(6));
    standby.fetch_all(&origin);
    let (all, copy) = (sessions_in(origin.path()), copies_in(standby.path()).remove(0));
    for (folder, place) in [(origin.path(), 100), (origin.path(), 70_000), (&copy, 130_000)] {
        let segment = folder.join("input/000000000000.rec");
        crate::log::space::tests::edit(&segment, |bytes| bytes[place] ^= 1);
    }
    assert_eq!([origin.fetch_all(&standby), standby.fetch_all(&origin)], [2, 1]);
    for folder in [origin.path(), &copy] {
        let intact =
            input_in(folder).into_iter().filter(|it| matches!(it, InputFinding::Intact(_)));
        assert_eq!(Vec::from_iter(intact), all);
    }
    assert_eq!([origin.fetch_all(&standby), standby.fetch_all(&origin)], [0, 0]);
}

#[test]
fn a_folder_that_cannot_be_written_asks_for_nothing() {
    let [origin, standby] = Server::pair();
    origin.record(NO_LIMIT, 0..20, &[]);
    fs::write(standby.path().join("backfill"), []).unwrap();
    assert_eq!(standby.fetch_all(&origin), 0);
    fs::remove_file(standby.path().join("backfill")).unwrap();
    assert_eq!(standby.fetch_all(&origin), 20);
}
