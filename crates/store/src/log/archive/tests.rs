use std::fs;
use std::path::Path;

use swarmcast_proto::Epoch;
use swarmcast_proto::wire::Term;
use swarmcast_proto::wire::term_fields::TERM;

use super::*;
use crate::log::disk::{Disk, Folder};
use crate::log::ends::EndsFile;
use crate::log::frame::frame;
use crate::log::segments::Segments;
use crate::log::{DEFAULT_RETENTION_BYTES, DataFolder, Log, trim};
use crate::samples::{generations, key};

const HOUR: TimeDelta = TimeDelta::secs(3_600);

/// Each call writes a segment of its own.
fn record(data: &Path, generations: &[Generation]) {
    let folder = DataFolder::lock(data).unwrap();
    let mut log = Log::open(folder, &key().stream(), DEFAULT_RETENTION_BYTES).unwrap();
    log.record(generations).unwrap();
}

/// Waits until the groups are those with these first numbers and counts.
fn await_groups(archive: &Archive, expected: &[(u32, u32)]) {
    let groups = || Vec::from_iter(archive.groups(0).iter().map(|it| (it.first.seq, it.count)));
    let began = std::time::Instant::now();
    while !archive.is_loaded() || groups() != expected {
        assert!(began.elapsed() < Duration::from_secs(30), "{:?}", groups());
        thread::sleep(Duration::from_millis(5));
    }
}

#[test]
fn it_follows_a_growing_log_and_reads_back_what_was_signed() {
    let (data, made) = (tempfile::tempdir().unwrap(), generations("K..K.K...K"));
    record(data.path(), &made[..4]);
    let archive = Archive::open(data.path(), key().stream(), HOUR, Default::default());
    await_groups(&archive, &[(0, 3)]);
    record(data.path(), &made[4..]);
    await_groups(&archive, &[(0, 3), (3, 2), (5, 4)]);
    assert_eq!(archive.read(made[3].id(), 2).unwrap(), made[3..5]);
    assert_eq!(archive.groups(0)[1].length, TimeDelta::millis(300));
    assert!(archive.read(made[9].id(), 2).is_err() && !archive.is_over());
}

#[test]
fn the_dates_of_files_do_not_matter() {
    let (data, made) = (tempfile::tempdir().unwrap(), generations("K.K.K."));
    made.chunks(2).for_each(|group| record(data.path(), group));
    for segment in 0..2 {
        let file = File::open(folder_of(data.path(), Source::Log).path_of(segment)).unwrap();
        file.set_modified(std::time::UNIX_EPOCH).unwrap();
    }
    let archive = Archive::open(data.path(), key().stream(), HOUR, Default::default());
    await_groups(&archive, &[(0, 2), (2, 2)]);
}

#[test]
fn a_log_that_stops_before_the_other_servers_video_does_is_not_whole() {
    let (data, copy) = (tempfile::tempdir().unwrap(), PastWatch::default());
    record(data.path(), &generations("K.K.K."));
    let archive = Archive::open(data.path(), key().stream(), HOUR, copy.clone());
    await_groups(&archive, &[(0, 2), (2, 2)]);
    let end = archive.index().span().unwrap().end;
    let pasts = [end, end + HOUR].map(|until| {
        copy.set_outlasting(Some(Outlasting { until, past: Past::Behind, is_billed: true }));
        archive.past()
    });
    assert_eq!(pasts, [Past::Whole, Past::Behind]);
}

#[test]
fn what_is_written_but_not_synced_is_not_offered() {
    let (data, made) = (tempfile::tempdir().unwrap(), generations("KKKK"));
    record(data.path(), &made[..2]);
    let archive = Archive::open(data.path(), key().stream(), HOUR, Default::default());
    await_groups(&archive, &[(0, 1)]);
    append_unnoted(data.path(), &made[2..]);
    thread::sleep(5 * FOLLOW_INTERVAL);
    await_groups(&archive, &[(0, 1)]);
    assert!(archive.read(made[2].id(), 1).is_err());
}

/// Adds to the first segment, and not to `log.ends`.
fn append_unnoted(data: &Path, generations: &[Generation]) {
    let framed = Vec::from_iter(generations.iter().flat_map(|it| frame(&it.to_record())));
    let file = File::options().write(true).open(folder_of(data, Source::Log).path_of(0)).unwrap();
    file.write_all_at(&framed, file.metadata().unwrap().len()).unwrap();
}

#[test]
fn all_that_outlasted_a_power_cut_is_offered_though_the_note_of_its_end_did_not() {
    let (data, made) = (tempfile::tempdir().unwrap(), generations("KKKK"));
    record(data.path(), &made[..2]);
    append_unnoted(data.path(), &made[2..]);
    await_groups(
        &Archive::open(data.path(), key().stream(), HOUR, Default::default()),
        &[(0, 1), (1, 1), (2, 1)],
    );
}

#[test]
fn what_has_just_been_sent_is_offered_though_a_full_disk_keeps_neither_its_file_nor_its_end() {
    let (data, made) = (tempfile::tempdir().unwrap(), generations("KKKKKK"));
    record(data.path(), &made[..2]);
    let archive = Archive::open(data.path(), key().stream(), HOUR, Default::default());
    await_groups(&archive, &[(0, 1)]);
    append_unnoted(data.path(), &made[2..4]);
    made[1..4].iter().for_each(|it| archive.hold(it));
    await_groups(&archive, &[(0, 1), (1, 1), (2, 1)]);
    write(data.path(), Source::Log, 1, &made[4..]);
    made[4..].iter().for_each(|it| archive.hold(it));
    trim::remove(&mut folder_of(data.path(), Source::Log), 0).unwrap();
    await_groups(&archive, &[(1, 1), (2, 1), (3, 1), (4, 1)]);
    assert_eq!(archive.read(made[1].id(), 5).unwrap(), made[1..]);
}

#[test]
fn it_forgets_what_is_trimmed_or_outside_the_window() {
    let (data, made) = (tempfile::tempdir().unwrap(), generations("K.K.K.K.K."));
    made.chunks(2).for_each(|group| record(data.path(), group));
    let archive =
        Archive::open(data.path(), key().stream(), TimeDelta::millis(1_100), Default::default());
    await_groups(&archive, &[(2, 2), (4, 2), (6, 2)]);
    assert!(archive.read(made[0].id(), 1).is_err());
    trim::remove(&mut folder_of(data.path(), Source::Log), 2).unwrap();
    await_groups(&archive, &[(2, 2), (6, 2)]);
}

#[test]
fn damage_anywhere_in_a_record_costs_only_the_rest_of_its_group() {
    let made = generations("K..K.K");
    let before = frame(&made[0].to_record()).len();
    for offset in (0..60).chain([5_000]) {
        let data = tempfile::tempdir().unwrap();
        let mut folder = folder_of(data.path(), Source::Copies);
        let mut bytes = Vec::from_iter(made.iter().flat_map(|it| frame(&it.to_record())));
        bytes[before + offset] ^= 0x40;
        fs::create_dir(folder.path()).unwrap();
        folder.create(0).and_then(|()| folder.append(&bytes)).unwrap();
        let archive = Archive::open(data.path(), key().stream(), HOUR, Default::default());
        while !archive.is_loaded() {
            thread::yield_now();
        }
        assert!(archive.read(made[0].id(), 3).is_err(), "{offset}");
        await_groups(&archive, &[(0, 1), (3, 2)]);
    }
}

#[test]
fn a_folder_that_release_0_4_wrote_can_be_played_again() {
    let data = Path::new(env!("CARGO_MANIFEST_DIR")).join("../cli/tests/folder-0.4/data");
    let link = fs::read_to_string(data.join("link")).unwrap();
    let stream = link.trim().parse::<swarmcast_proto::StreamUrl>().unwrap().stream;
    let archive = Archive::open(&data, stream, HOUR, Default::default());
    while !archive.is_loaded() {
        thread::yield_now();
    }
    let groups = [archive.groups(0), archive.groups(1)].concat();
    let read = groups.iter().flat_map(|it| archive.read(it.first, it.count).unwrap());
    let mut logged = Vec::new();
    let note = |finding| {
        if let crate::log::Finding::Intact(generation) = finding {
            logged.push(generation);
        }
        Ok::<_, crate::log::LogError>(())
    };
    crate::log::replay(&data, &stream, note).unwrap();
    logged.sort_by_key(|it| it.id().epoch.rendition);
    assert!(groups.len() >= 3 && read.eq(logged) && archive.is_over());
}

#[test]
fn a_table_of_contents_is_used_only_while_it_is_whole_and_its_segments() {
    let (data, made) =
        (tempfile::tempdir().unwrap(), generations(&format!("K{}", ".".repeat(59)).repeat(5)));
    made.chunks(120).for_each(|part| record(data.path(), part));
    let tables = Folder::with_extension(&data.path().join("log.contents"), "toc");
    let reopen = || {
        let archive = Archive::open(data.path(), key().stream(), HOUR, Default::default());
        await_groups(&archive, &[(0, 60), (60, 60), (120, 60), (180, 60)]);
        archive
    };
    reopen();
    let [first, second] = [0, 1].map(|it| fs::read(tables.path_of(it)).unwrap());
    for table in [&first, &second, &first[..first.len() / 2]] {
        fs::write(tables.path_of(0), table).unwrap();
        assert_eq!(reopen().read(made[0].id(), 240).unwrap(), made[..240]);
        assert_eq!(fs::read(tables.path_of(0)).unwrap(), first);
    }
    // With its table, a segment's records are not read until somebody wants them.
    let mut log = folder_of(data.path(), Source::Log);
    let segment = File::options().write(true).open(log.path_of(0)).unwrap();
    segment.write_all_at(&[0; 100_000], 100).unwrap();
    let archive = reopen();
    assert!(archive.read(made[1].id(), 1).is_err());
    trim::remove(&mut log, 0).unwrap();
    await_groups(&archive, &[(120, 60), (180, 60)]);
    assert!(!tables.path_of(0).exists());
}

#[test]
fn a_record_that_has_taken_anothers_place_is_not_given_under_that_name() {
    let (data, made) = (tempfile::tempdir().unwrap(), generations("KKKK"));
    let folder = folder_of(data.path(), Source::Copies);
    let write = |some: &[Generation]| {
        let framed = Vec::from_iter(some.iter().flat_map(|it| frame(&it.to_record())));
        fs::write(folder.path_of(0), framed).unwrap();
    };
    fs::create_dir(folder.path()).unwrap();
    write(&made[2..]);
    let archive = Archive::open(data.path(), key().stream(), HOUR, Default::default());
    await_groups(&archive, &[(2, 1)]);
    // Once all copies have been deleted for room, the next are numbered from zero again.
    write(&made[..2]);
    assert!(archive.read_records(made[2].id(), 1).is_err());
}

/// Writes one segment of this `source`.
fn write(data: &Path, source: Source, number: u64, generations: &[Generation]) {
    let folder = folder_of(data, source);
    fs::create_dir_all(folder.path()).unwrap();
    let framed = Vec::from_iter(generations.iter().flat_map(|it| frame(&it.to_record())));
    fs::write(folder.path_of(number), framed).unwrap();
}

#[test]
fn what_is_backfilled_takes_its_place_in_whatever_order_it_comes() {
    let (data, made) = (tempfile::tempdir().unwrap(), generations("K..K..K..K..K"));
    record(data.path(), &made[7..]);
    let archive = Archive::open(data.path(), key().stream(), HOUR, Default::default());
    await_groups(&archive, &[(9, 3)]);
    write(data.path(), Source::Backfill, 0, &[&made[4..7], &made[0..2]].concat());
    await_groups(&archive, &[(0, 2), (6, 3), (9, 3)]);
    write(data.path(), Source::Backfill, 1, &made[1..4]);
    await_groups(&archive, &[(0, 3), (3, 3), (6, 3), (9, 3)]);
    assert_eq!(archive.read(made[0].id(), 13).unwrap(), made);
}

#[test]
fn it_follows_the_chain_of_terms_and_goes_back_to_one_that_outlasts_the_other() {
    let (data, first) = (tempfile::tempdir().unwrap(), generations(&"K....".repeat(8)));
    let (tail, epoch) = (first[6].manifest(), first[0].id().epoch);
    let id = Epoch { count: epoch.count + 1, nonce: !epoch.nonce, ..epoch };
    let term = Term { id, from: 7, parent: epoch.check(), follows: tail.short_hash() };
    let second = Vec::from_iter(first[7..14].iter().map(|it| {
        let mut manifest = Manifest { keyframe: it.id().seq % 4 == 0, ..it.manifest().clone() };
        manifest.extensions.set(TERM, &term);
        Generation::sign(manifest, it.bytes().into(), &key())
    }));
    record(data.path(), &first[..12]);
    write(data.path(), Source::Backfill, 0, &second);
    let archive = Archive::open(data.path(), key().stream(), HOUR, Default::default());
    await_groups(&archive, &[(0, 5), (5, 3), (8, 4)]);
    assert_eq!(archive.read(first[0].id(), 14).unwrap(), [&first[..7], &second].concat());
    record(data.path(), &first[12..]);
    await_groups(&archive, &Vec::from_iter((0..7).map(|it| (5 * it, 5))));
    assert_eq!(archive.read(first[0].id(), 40).unwrap(), first);
}

#[test]
fn copies_that_have_lost_their_end_or_all_their_files_are_found_to_be_damaged() {
    let (data, made) = (tempfile::tempdir().unwrap(), generations("KK"));
    let folder = folder_of(data.path(), Source::Copies);
    fs::create_dir(folder.path()).and_then(|()| EndsFile::beside(folder.path()).create()).unwrap();
    let (mut copies, _) = Segments::recover(folder, u64::MAX).unwrap();
    copies.commit(made.iter().map(Generation::to_record)).unwrap();
    let (rewind, stream) = (data.path().join("rewind"), key().stream());
    let findings = || crate::log::Generations::default().add(&rewind, &stream, 0..u64::MAX);
    let is_damaged = || !findings().unwrap().is_empty();
    assert!(!is_damaged());
    let path = folder_of(data.path(), Source::Copies).path_of(0);
    fs::write(&path, frame(&made[0].to_record())).unwrap();
    assert!(is_damaged());
    fs::remove_file(&path).unwrap();
    assert!(is_damaged());
    fs::remove_dir(path.parent().unwrap()).unwrap();
    assert!(is_damaged());
}
