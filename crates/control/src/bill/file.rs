//! Keeps a [`Ledger`] in `DIR/bill.json`.

use std::path::{Path, PathBuf};
use std::sync::mpsc::{self, Receiver, Sender};
use std::time::{Duration, Instant};
use std::{fs, io, thread};

use anyhow::Result;
use swarmcast_proto::StreamKey;
use swarmcast_store::durable::{self, LoadError, Readers};
use swarmcast_store::log::runs_held;

use super::parts::Receipt;
use super::{Bill, FILE, Ledger, Parts, Prices, SET_ASIDE};

/// A [`Receipt`] that is saved after the bill. Found alone, it shows that the operator has deleted
/// the bill, and that the disk has not lost it.
const RECEIPT: &str = "bill.begun";
/// The disk is left to the log for at least this long after each save.
const SAVE_PAUSE: Duration = Duration::from_millis(500);
/// A disk that hangs must not keep the origin from exiting.
const LAST_SAVE_TIME: Duration = Duration::from_secs(1);

/// A ledger with these `parts`, and those in `folder` as far as can be read. No bill keeps a match off the air.
pub fn open(folder: &Path, mut parts: Parts, side: Option<usize>) -> io::Result<Ledger> {
    match saved_in(folder) {
        Ok(bill) => bill.iter().for_each(|it| it.add_to(&mut parts, side)),
        Err(error) => {
            tracing::warn!("The totals leave out earlier runs, but the bill keeps them: {error}")
        }
    }
    Ledger::new(parts, side)
}

/// The same for `swarmcast origin`, whose bill begins again if it has been deleted.
pub fn open_for_origin(folder: &Path, side: Option<usize>) -> io::Result<Ledger> {
    let earlier = durable::load(&folder.join(RECEIPT), |bytes| serde_json::from_slice(bytes).ok())
        .inspect_err(|error| tracing::warn!("Another origin may restore a deleted bill: {error}"));
    let (earlier, mut parts) = (earlier.ok().flatten().unwrap_or_default(), Parts::default());
    if matches!(folder.join(FILE).try_exists(), Ok(false)) && Bill::set_aside_in(folder).is_none() {
        parts.clear(side.unwrap_or(0), &earlier);
    }
    let mut ledger = open(folder, parts, side)?;
    ledger.earlier = earlier.into();
    Ok(ledger)
}

/// A restored `folder` may have video of the `stream` that no bill knows of. The match has then begun.
pub fn begin_by_log(ledger: &Ledger, folder: &Path, stream: &StreamKey) {
    if !ledger.total().has_begun() {
        let runs = runs_held(folder, stream);
        let dates = runs.iter().map(|it| it.count);
        let mut counted = ledger.counted();
        (counted.began, counted.last_on_air) = (dates.clone().min(), dates.max());
        ledger.set_counted(counted);
    }
}

/// A damaged bill is put aside. One that only cannot be read just now is left alone.
fn saved_in(folder: &Path) -> Result<Option<Bill>> {
    match Bill::load(folder) {
        Err(error @ LoadError::Damaged(_)) => {
            let aside = folder.join(SET_ASIDE);
            let _ = fs::remove_file(folder.join(RECEIPT));
            fs::rename(folder.join(FILE), &aside)?;
            let aside = aside.display();
            tracing::warn!("The bill begins again, and the old one is kept as {aside}: {error}");
            Ok(None)
        }
        bill => Ok(bill?),
    }
}

/// Saves a bill whenever it changes. That is done on a thread of its own, because a disk can stall.
pub struct BillFile {
    ledger: Ledger,
    latest: Option<Parts>,
    /// Closing it ends the thread.
    changes: Option<Sender<()>>,
    /// It closes when the thread has ended.
    ended: Receiver<()>,
}

impl BillFile {
    pub fn start(ledger: &Ledger, folder: &Path, prices: Prices) -> Self {
        let ((changes, to_save), (running, ended)) = (mpsc::channel(), mpsc::channel());
        let saver = Saver {
            ledger: ledger.clone(),
            folder: folder.into(),
            prices,
            has_read: false,
            receipt: None,
        };
        thread::spawn(move || {
            keep_saving(&to_save, saver);
            drop(running);
        });
        Self { ledger: ledger.clone(), latest: None, changes: Some(changes), ended }
    }

    pub fn update(&mut self) {
        if self.latest.replace(self.ledger.parts()) != self.latest {
            self.changes.iter().for_each(|it| _ = it.send(()));
        }
    }
}

impl Drop for BillFile {
    fn drop(&mut self) {
        self.changes = None;
        let _ = self.ended.recv_timeout(LAST_SAVE_TIME);
    }
}

struct Saver {
    ledger: Ledger,
    folder: PathBuf,
    prices: Prices,
    /// Until then the file is not replaced.
    has_read: bool,
    /// The last that was saved.
    receipt: Option<Receipt>,
}

impl Saver {
    fn save(&mut self) -> Result<()> {
        if !self.has_read {
            saved_in(&self.folder)?.inspect(|it| self.ledger.learn_from(it));
            self.has_read = true;
        }
        self.ledger.bill(self.prices).save(&self.folder)?;
        if self.receipt.is_none() && Bill::set_aside_in(&self.folder).is_some() {
            // All of it has just been saved, and it must not outlast a deletion of the bill.
            fs::remove_file(self.folder.join(SET_ASIDE))?;
        }
        let receipt = self.ledger.receipt();
        if self.receipt.as_ref() != Some(&receipt) {
            let bytes = serde_json::to_vec(&receipt)?;
            durable::replace(&self.folder.join(RECEIPT), &bytes, Readers::Anyone)?;
            self.receipt = Some(receipt);
        }
        Ok(())
    }
}

fn keep_saving(changes: &Receiver<()>, mut saver: Saver) {
    let (mut has_failed, mut next_save) = (false, Instant::now());
    while changes.recv().is_ok() {
        while changes.recv_timeout(next_save.duration_since(Instant::now())).is_ok() {}
        let saved = saver.save();
        if let (false, Err(error)) = (has_failed, &saved) {
            tracing::warn!("The bill cannot be saved in {}: {error}", saver.folder.display());
        }
        (has_failed, next_save) = (saved.is_err(), Instant::now() + SAVE_PAUSE);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::bill::summary::Summary;

    fn start(folder: &Path, side: usize) -> Saver {
        let ledger = open_for_origin(folder, Some(side)).unwrap();
        Saver {
            ledger,
            folder: folder.into(),
            prices: Prices::default(),
            has_read: false,
            receipt: None,
        }
    }

    fn sent(bytes: u64) -> Summary {
        let mut summary = Summary::default();
        summary.sent_bytes = bytes;
        summary
    }

    fn count(saver: &mut Saver, bytes: u64) -> Result<()> {
        saver.ledger.set_counted(sent(bytes));
        saver.save()
    }

    fn saved(folder: &Path) -> u64 {
        start(folder, 0).ledger.total().sent_bytes
    }

    /// Returns the total that both then have.
    fn exchange(a: &Saver, b: &Saver) -> u64 {
        a.ledger.learn(&b.ledger.parts());
        b.ledger.learn(&a.ledger.parts());
        assert_eq!(a.ledger.parts(), b.ledger.parts());
        a.ledger.total().sent_bytes
    }

    #[test]
    fn a_bill_that_cannot_be_read_for_a_while_is_kept_and_added_to() {
        let folders = [(); 2].map(|()| tempfile::tempdir().unwrap());
        let [folder, aside] = folders.each_ref().map(|it| it.path());
        let path = folder.join(FILE);
        // A link to itself exists, and cannot be read even by root.
        std::os::unix::fs::symlink(FILE, &path).unwrap();
        let mut saver = start(folder, 0);
        assert!(count(&mut saver, 1).is_err() && path.is_symlink());

        count(&mut start(aside, 0), 100).unwrap();
        fs::rename(aside.join(FILE), path).unwrap();
        [2, 3].into_iter().for_each(|bytes| count(&mut saver, bytes).unwrap());
        assert_eq!(saved(folder), 103);
    }

    #[test]
    fn the_other_origin_restores_an_old_or_damaged_bill_but_not_a_deleted_one() {
        let folders = [(); 2].map(|()| tempfile::tempdir().unwrap());
        let (folder, mut standby) = (folders[0].path(), start(folders[1].path(), 1));
        let path = folder.join(FILE);
        count(&mut standby, 1).unwrap();
        let run = |bytes| {
            let mut first = start(folder, 0);
            count(&mut first, bytes).unwrap();
            exchange(&first, &standby)
        };
        assert_eq!(run(2), 3);
        let old = fs::read(&path).unwrap();
        assert_eq!(run(4), 7);
        fs::write(&path, old).unwrap();
        assert_eq!(run(8), 15);
        fs::write(&path, "{").unwrap();
        assert_eq!(run(16), 31);
        fs::remove_file(&path).unwrap();
        assert_eq!([run(32), run(64)], [33, 97]);
    }

    /// Does what release 0.5 does with a bill, as it sends so many `bytes` on air.
    fn run_release_0_5(folder: &Path, bytes: Option<u64>) {
        let (path, read) = (folder.join(FILE), |it: &[u8]| serde_json::from_slice(it).unwrap());
        let bill: serde_json::Value = read(&fs::read(&path).unwrap());
        let earlier = bill["summary"]["sent_bytes"].as_u64();
        if earlier.is_none() {
            fs::rename(&path, folder.join(SET_ASIDE)).unwrap();
        }
        if let Some(sent_bytes) = bytes.map(|it| it + earlier.unwrap_or(0)) {
            let summary =
                serde_json::json!({"began": 9, "last_on_air": 9, "sent_bytes": sent_bytes});
            let bill = serde_json::json!({"summary": summary, "prices": Prices::default()});
            fs::write(path, bill.to_string()).unwrap();
        }
    }

    #[test]
    fn a_bill_counts_once_after_a_spell_on_release_0_5_and_can_still_begin_again() {
        for (bytes, has_partner) in [(Some(1), true), (Some(1), false), (None, false)] {
            let folders = [(); 2].map(|()| tempfile::tempdir().unwrap());
            let (folder, standby) = (folders[0].path(), start(folders[1].path(), 1));
            let mut first = start(folder, 0);
            count(&mut first, 10).unwrap();
            exchange(&first, &standby);
            run_release_0_5(folder, bytes);
            let total = 10 + bytes.unwrap_or(0);
            assert_eq!(Bill::load(folder).unwrap().unwrap().summary.sent_bytes, total);

            first = start(folder, 0);
            count(&mut first, 100).unwrap();
            let upgraded = if has_partner { exchange(&first, &standby) } else { saved(folder) };
            assert_eq!(upgraded, 100 + total);
            fs::remove_file(folder.join(FILE)).unwrap();
            assert_eq!(saved(folder), 0);
        }
    }

    #[test]
    fn deletions_void_only_the_parts_that_were_deleted() {
        let folders = [(); 3].map(|()| tempfile::tempdir().unwrap());
        let [folder, new_disk, standby] = folders.each_ref().map(|it| it.path());
        let (mut first, standby) = (start(folder, 0), start(standby, 1));
        count(&mut first, 1).unwrap();
        assert_eq!(exchange(&first, &standby), 1);
        for bytes in [2, 4] {
            fs::remove_file(folder.join(FILE)).unwrap();
            first = start(folder, 0);
            count(&mut first, bytes).unwrap();
        }
        assert_eq!(exchange(&first, &standby), 4);
        count(&mut start(new_disk, 0), 8).unwrap();
        assert_eq!(exchange(&start(new_disk, 0), &standby), 12);
    }

    #[test]
    fn each_reading_reaches_the_disk_without_waiting_for_another_or_for_a_clean_exit() {
        let folder = tempfile::tempdir().unwrap();
        let (ledger, began) = (start(folder.path(), 0).ledger, Instant::now());
        let mut file = BillFile::start(&ledger, folder.path(), Prices::default());
        ledger.set_counted(sent(1));
        file.update();
        while saved(folder.path()) != 1 {
            assert!(began.elapsed() < Duration::from_secs(120), "it was never saved");
            thread::sleep(Duration::from_millis(10));
        }
    }
}
