//! The queue's limits, with no writer behind it, and torn files. The program's tests do the rest.

use std::sync::Arc;
use std::time::Duration;
use std::{fs, io, iter, thread};

use swarmcast_media::TsHandling;

use super::queue::{QUEUE_BYTES, Shared};
use super::*;
use crate::log::{DEFAULT_RETENTION_BYTES, DataFolder, Finding, Log, LogError};
use crate::samples::key;

fn reads(bytes: Vec<u8>, count: usize) -> impl Iterator<Item = io::Result<((), Vec<u8>)>> {
    iter::repeat_n(((), bytes), count).map(Ok)
}

fn save(data: &Path, byte: u8) {
    let folder = DataFolder::lock(data).unwrap();
    let mut log = Log::open(folder, &key().stream(), DEFAULT_RETENTION_BYTES).unwrap();
    log.save_input().save(reads(vec![byte; 20_000], 3), 0, TsHandling::Carry, true).for_each(drop);
}

/// It must have no flaw.
fn saved(data: &Path) -> Vec<u8> {
    let mut bytes = Vec::new();
    let visit = |finding| {
        match finding {
            InputFinding::Intact(record) => bytes.extend_from_slice(record.bytes()),
            InputFinding::SentAs(_) => {}
            InputFinding::Unsaved(_) => panic!("some went unsaved"),
            InputFinding::Other(it) => assert!(!matches!(it, Finding::Flawed { .. }), "{it:?}"),
        }
        Ok::<_, LogError>(())
    };
    replay_input(data, visit).unwrap();
    bytes
}

#[test]
fn an_encoder_never_waits_for_a_disk_that_has_hung_for_good_and_the_loss_is_warned_of() {
    let tap = InputTap { shared: Arc::default(), log_segment: 0, feed: None };
    let mut input = tap.save(reads(vec![0; QUEUE_BYTES / 100], 120), 0, TsHandling::Package, false);
    assert_eq!((input.by_ref().take(100).count(), tap.warnings()), (100, vec![]));
    assert_eq!((input.count(), tap.warnings()[0].code), (20, "not_recording"));
}

#[test]
fn nor_does_a_pipe_that_is_live() {
    let tap = InputTap { shared: Arc::default(), log_segment: 0, feed: None };
    tap.save(reads(vec![0; QUEUE_BYTES], 1), 0, TsHandling::Carry, false).for_each(drop);
    let live = reads(vec![0; 1_000], 3).inspect(|_| thread::sleep(Duration::from_millis(1)));
    assert_eq!(tap.save(live, 1, TsHandling::Carry, true).count(), 3);
}

#[test]
fn on_a_small_disk_a_pipe_with_no_pacing_stays_close_to_the_writer() {
    let shared = Arc::new(Shared { disk_bytes: Some(32 << 20), ..Shared::default() });
    let tap = InputTap { shared, log_segment: 0, feed: None };
    let session = Session { id: 0, input: 0, handling: TsHandling::Carry, log_segment: 0 };
    let shared = tap.shared.clone();
    let pipe = thread::spawn(move || {
        for offset in (0..4).map(|nth| nth << 20) {
            let content = Content::Bytes { headers: None, bytes: vec![0; 1 << 20] };
            shared.push(Record { session, offset, time: Duration::ZERO, content }, true);
        }
    });
    while tap.shared.has_room.notify_all() == 0 {
        assert!(!pipe.is_finished(), "it never waited");
        thread::yield_now();
    }
    assert_eq!(tap.shared.queue.lock().bytes, 1 << 20);
}

#[test]
fn and_so_it_does_after_a_pause() {
    let shared = Arc::new(Shared { disk_bytes: Some(32 << 20), ..Shared::default() });
    let tap = InputTap { shared: shared.clone(), log_segment: 0, feed: None };
    let pause = |(nth, read)| {
        thread::sleep(Duration::from_millis(if nth == 1 { 300 } else { 0 }));
        read
    };
    let reads = reads(vec![0; 1 << 18], 24).enumerate().map(pause);
    let pipe = thread::spawn(move || tap.save(reads, 0, TsHandling::Carry, true).count());
    while shared.has_room.notify_all() == 0 {
        assert!(!pipe.is_finished(), "it never waited");
        thread::yield_now();
    }
}

#[test]
fn so_does_its_log_but_that_of_live_input_never_waits() {
    let shared = Arc::new(Shared { disk_bytes: Some(32 << 20), ..Shared::default() });
    let session = Session { id: 0, input: 0, handling: TsHandling::Carry, log_segment: 0 };
    let record = || {
        let content = Content::Bytes { headers: None, bytes: vec![0; 188] };
        Record { session, offset: 0, time: Duration::ZERO, content }
    };
    let (run, time) = Default::default();
    let sent = Sent { run, is_followed: false, time, open_segment: 0, bytes: 1 << 18 };
    shared.push(record(), true);
    let of_log = shared.clone();
    let log = thread::spawn(move || (0..40).for_each(|_| of_log.push_sent(sent)));
    while shared.has_room.notify_all() == 0 {
        assert!(!log.is_finished(), "it never waited");
        thread::yield_now();
    }
    assert_eq!(shared.queue.lock().sent_bytes, 1 << 20);
    shared.push(record(), false);
    log.join().unwrap();
}

#[test]
fn a_power_cut_at_any_place_costs_only_the_record_that_it_tore() {
    let first = tempfile::tempdir().unwrap();
    save(first.path(), 1);
    let whole = fs::read(segments_of(first.path()).path_of(0)).unwrap();
    const RECORD_BYTES: usize = 20_063;
    for len in [0, 3, 20, 62, 9_000, RECORD_BYTES, RECORD_BYTES + 19, 45_000, whole.len() - 1] {
        let data = tempfile::tempdir().unwrap();
        fs::create_dir(folder_in(data.path())).unwrap();
        fs::write(segments_of(data.path()).path_of(0), &whole[..len]).unwrap();
        let kept = vec![1; len / RECORD_BYTES * 20_000];
        assert!(saved(data.path()) == kept, "{len}");
        save(data.path(), 2);
        assert!(saved(data.path()) == [kept, vec![2; 60_000]].concat(), "{len}");
    }
}

#[test]
fn input_that_was_cut_short_after_it_was_synced_does_not_stand_in_for_the_log() {
    let holds = |number, len, has_ends: bool| {
        let data = tempfile::tempdir().unwrap();
        [1, 2].into_iter().for_each(|byte| save(data.path(), byte));
        let input = segments_of(data.path());
        let bytes = fs::read(input.path_of(number)).unwrap();
        fs::write(input.path_of(number), &bytes[..bytes.len().min(len)]).unwrap();
        if !has_ends {
            fs::remove_file(data.path().join("input.ends")).unwrap();
        }
        Soundness::default().check(&input, 0..2, &mut { u64::MAX }) == Verdict::Sound
    };
    assert!(holds(0, usize::MAX, true));
    assert!(holds(1, 45_000, false), "a full disk tears the last record");
    assert!(!holds(0, 45_000, false));
    assert!(!holds(1, 45_000, true));
}
