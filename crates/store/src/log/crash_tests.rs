//! Fails the disk at every step, in every way, and checks what the next run finds.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, ErrorKind};
use std::rc::Rc;

use super::copy::cut_at_unconfirmed_hole;
use super::disk::Disk;
use super::ends::Ends;
use super::frame::{Piece, frame, pieces};
use super::segments::Segments;

const SEGMENT_BYTES: u64 = 500;

/// A disk that knows what has been synced. Clones share it.
#[derive(Clone, Default)]
struct Model(Rc<RefCell<State>>);

#[derive(Clone, Default)]
struct State {
    /// Each file's contents, and how much of them is durable.
    files: BTreeMap<u64, (Vec<u8>, usize)>,
    durable_names: BTreeSet<u64>,
    open: u64,
    /// Every note survives a crash, which is when one could say too much.
    ends: Ends,
    /// The step after this many fails, once. A failed append writes half its bytes.
    steps_left: Option<usize>,
}

/// What happens to bytes that were not synced.
#[derive(Clone, Copy, Debug)]
enum Fate {
    /// Only the process died.
    Kept,
    /// They are gone, and so are files whose names were not synced.
    Lost,
    Torn,
    Zeroed,
    /// Later pages reached the platter, and the first did not.
    Holed,
}

const FATES: [Fate; 5] = [Fate::Kept, Fate::Lost, Fate::Torn, Fate::Zeroed, Fate::Holed];

impl Model {
    fn step(&self, change: impl FnOnce(&mut State)) -> io::Result<()> {
        let state = &mut *self.0.borrow_mut();
        let fails = state.steps_left == Some(0);
        state.steps_left = state.steps_left.and_then(|steps| steps.checked_sub(1));
        if fails {
            return Err(ErrorKind::StorageFull.into());
        }
        change(state);
        Ok(())
    }

    fn failing_after(self, steps: usize) -> Self {
        self.0.borrow_mut().steps_left = Some(steps);
        self
    }

    fn has_failed(&self) -> bool {
        self.0.borrow().steps_left.is_none()
    }

    fn after_crash(&self, fate: Fate) -> Self {
        let mut state = State { steps_left: None, ..self.0.borrow().clone() };
        if let Fate::Lost = fate {
            state.files.retain(|name, _| state.durable_names.contains(name));
        }
        for (bytes, synced) in state.files.values_mut() {
            let middle = (*synced).midpoint(bytes.len());
            match fate {
                Fate::Kept => continue,
                Fate::Lost => bytes.truncate(*synced),
                Fate::Torn => bytes.truncate(middle),
                Fate::Zeroed => bytes[*synced..].fill(0),
                Fate::Holed => bytes[*synced..middle].fill(0),
            }
            *synced = bytes.len();
        }
        Self(Rc::new(RefCell::new(state)))
    }

    /// The numbers of the intact records, and how many other pieces there are.
    fn contents(&self) -> (Vec<u8>, usize) {
        let (mut numbers, mut flaws) = (Vec::new(), 0);
        for piece in self.0.borrow().files.values().flat_map(|(bytes, _)| pieces(bytes)) {
            match piece {
                Piece::Record(bytes) => {
                    assert_eq!(bytes, record(bytes[0]), "a record that was never written");
                    numbers.push(bytes[0]);
                }
                _ => flaws += 1,
            }
        }
        (numbers, flaws)
    }
}

impl State {
    fn open_file(&mut self) -> &mut (Vec<u8>, usize) {
        self.files.get_mut(&self.open).unwrap()
    }
}

impl Disk for Model {
    fn list(&self) -> io::Result<Vec<(u64, u64)>> {
        Ok(self.0.borrow().files.iter().map(|(name, file)| (*name, file.0.len() as u64)).collect())
    }

    fn read(&self, segment: u64) -> io::Result<Vec<u8>> {
        Ok(self.0.borrow().files[&segment].0.clone())
    }

    fn create(&mut self, segment: u64) -> io::Result<()> {
        self.step(|state| {
            assert!(state.files.insert(segment, Default::default()).is_none());
            state.open = segment;
        })
    }

    fn truncate(&mut self, segment: u64, len: u64) -> io::Result<()> {
        self.step(|state| {
            state.open = segment;
            let (bytes, synced) = state.open_file();
            bytes.truncate(len as usize);
            *synced = bytes.len().min(*synced);
        })
    }

    fn append(&mut self, bytes: &[u8]) -> io::Result<()> {
        let (first, second) = bytes.split_at(bytes.len() / 2);
        self.0.borrow_mut().open_file().0.extend(first);
        self.step(|state| state.open_file().0.extend(second))
    }

    fn sync(&mut self) -> io::Result<()> {
        self.step(|state| state.open_file().1 = state.open_file().0.len())
    }

    fn remove(&mut self, segment: u64) -> io::Result<()> {
        self.step(|state| drop(state.files.remove(&segment)))
    }

    fn sync_names(&mut self) -> io::Result<()> {
        self.step(|state| state.durable_names = state.files.keys().copied().collect())
    }

    fn ends(&self) -> Option<Ends> {
        Some(self.0.borrow().ends.clone())
    }

    fn note_end(&mut self, segment: u64, len: u64) {
        let state = &mut *self.0.borrow_mut();
        let is_durable = state.durable_names.contains(&segment) && state.open == segment;
        assert!(is_durable && state.open_file().1 as u64 == len, "noted before it was durable");
        state.ends.insert(segment, len);
    }
}

fn record(number: u8) -> Vec<u8> {
    vec![number; 10 + usize::from(number) % 7 * 5]
}

/// One run of an origin: commits `numbers` in batches, and returns those that were confirmed.
fn run(disk: &Model, numbers: std::ops::Range<u8>) -> Vec<u8> {
    let Ok((mut log, _)) = Segments::recover(disk.clone(), SEGMENT_BYTES) else {
        return Vec::new();
    };
    let numbers: Vec<_> = numbers.collect();
    let confirmed = |batch: &&[u8]| log.commit(batch.iter().copied().map(record)).is_ok();
    numbers.chunks(3).filter(confirmed).flatten().copied().collect()
}

/// Shows `check` the disk after a run that failed at each step in turn, and what was confirmed.
fn each_crash(
    before: &Model,
    run: impl Fn(&Model) -> Vec<u8>,
    mut check: impl FnMut(Model, &[u8]),
) {
    for steps in 0.. {
        let disk = before.after_crash(Fate::Kept).failing_after(steps);
        let confirmed = run(&disk);
        FATES.into_iter().for_each(|fate| check(disk.after_crash(fate), &confirmed));
        if !disk.has_failed() {
            return assert!(!confirmed.is_empty());
        }
    }
}

#[test]
fn what_was_confirmed_survives_two_crashes_in_a_row_at_any_steps() {
    let first = |disk: &Model| run(disk, 0..20);
    let second = |disk: &Model| run(disk, 100..115);
    each_crash(&Model::default(), first, |disk, earlier| {
        each_crash(&disk, second, |disk, later| {
            let (_, recovered) = Segments::recover(disk.clone(), SEGMENT_BYTES).unwrap();
            let (numbers, _) = disk.contents();
            assert!(earlier.iter().chain(later).all(|number| numbers.contains(number)));
            assert!(numbers.is_sorted_by(|a, b| a < b), "{numbers:?}");
            assert_eq!(recovered.last, numbers.last().copied().map(record));
            assert_eq!(
                disk.after_crash(Fate::Lost).contents().0,
                numbers,
                "found, but not durable"
            );
        });
    });
}

/// One run of the copy, which fetches a session's records from the last that the folder has, up to `end`.
fn copy_session(disk: &Model, end: u8) -> Vec<u8> {
    if cut_at_unconfirmed_hole(&mut disk.clone()).is_err() {
        return Vec::new();
    }
    run(disk, disk.contents().0.last().map_or(0, |last| last + 1)..end)
}

#[test]
fn a_copied_session_is_whole_after_two_crashes_at_any_steps() {
    each_crash(
        &Model::default(),
        |disk| copy_session(disk, 12),
        |disk, earlier| {
            each_crash(
                &disk,
                |disk| copy_session(disk, 24),
                |disk, later| {
                    cut_at_unconfirmed_hole(&mut disk.clone()).unwrap();
                    let (kept, _) = disk.contents();
                    assert!(earlier.iter().chain(later).all(|number| kept.contains(number)));
                    copy_session(&disk, 30);
                    assert_eq!(disk.contents().0, Vec::from_iter(0..30));
                },
            );
        },
    );
}

#[test]
fn after_one_failure_nothing_is_confirmed_though_the_disk_works_again() {
    for steps in 1..25 {
        let confirmed = run(&Model::default().failing_after(steps), 0..60);
        assert!(confirmed.len() < 60);
        assert!(confirmed.iter().copied().eq(0..confirmed.len() as u8), "{confirmed:?}");
    }
}

#[test]
fn a_last_record_torn_at_any_byte_is_cut_off() {
    let whole = Model::default();
    run(&whole, 0..3);
    let last_len = frame(&record(2)).len();
    for lost in 1..last_len {
        let mut disk = whole.after_crash(Fate::Kept);
        // A write that never finished was never noted.
        disk.0.borrow_mut().ends.clear();
        disk.truncate(0, whole.list().unwrap()[0].1 - lost as u64).unwrap();
        let (_, recovered) = Segments::recover(disk.clone(), SEGMENT_BYTES).unwrap();
        assert_eq!(recovered.discarded_bytes, (last_len - lost) as u64);
        run(&disk, 9..10);
        assert_eq!(disk.contents(), (vec![0, 1, 9], 0));
    }
}

#[test]
fn a_start_does_not_hide_that_confirmed_records_were_cut_off() {
    let mut disk = Model::default();
    run(&disk, 0..3);
    disk.truncate(0, disk.list().unwrap()[0].1 - 1).unwrap();
    run(&disk, 9..10);
    assert_eq!(disk.contents(), (vec![0, 1, 9], 1));
    disk.remove(1).unwrap();
    run(&disk, 10..11);
    assert!(disk.0.borrow().files.keys().eq(&[0, 2]));
}

#[test]
fn any_flipped_bit_is_noticed_and_costs_only_its_own_record() {
    let whole = Model::default();
    run(&whole, 0..3);
    let owners = (0..3).flat_map(|number| vec![number; frame(&record(number)).len() * 8]);
    for (bit, owner) in owners.enumerate() {
        let disk = whole.after_crash(Fate::Kept);
        disk.0.borrow_mut().open_file().0[bit / 8] ^= 1 << (bit % 8);
        assert!(pieces(&disk.read(0).unwrap()).any(|piece| matches!(piece, Piece::Damaged(_))));
        run(&disk, 9..10);
        let others = [0, 1, 2, 9].into_iter().filter(|&number| number != owner).collect();
        assert_eq!(disk.contents(), (others, 1), "bit {bit}");
    }
}

#[test]
fn a_start_leaves_every_byte_that_it_cannot_read() {
    let disk = Model::default();
    run(&disk, 0..40);
    // As if a later release had framed them.
    for (bytes, _) in disk.0.borrow_mut().files.values_mut() {
        let magics =
            Vec::from_iter((0..bytes.len()).filter(|&at| bytes[at..].starts_with(b"SWL1")));
        magics.into_iter().for_each(|at| bytes[at + 3] = b'2');
    }
    let before = disk.0.borrow().files.clone();
    let (_, recovered) = Segments::recover(disk.clone(), SEGMENT_BYTES).unwrap();
    assert_eq!(recovered.damaged_bytes, before.values().map(|it| it.0.len() as u64).sum::<u64>());
    assert_eq!(run(&disk, 50..53), [50, 51, 52]);
    assert!(before.len() > 2 && disk.0.borrow().files.iter().take(before.len()).eq(&before));
}
