//! What a match has cost: the totals that an origin keeps in `DIR/bill.json`, and `swarmcast report`.

pub mod report;

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::mpsc::{self, Receiver, Sender};
use std::time::{Duration, Instant};
use std::{fs, io, thread};

use anyhow::Result;
use serde::{Deserialize, Serialize};
use swarmcast_proto::edge::PRICE_PER_MILLION_REQUESTS;
use swarmcast_server::durable::{self, LoadError, Readers};

use crate::link_file;
use crate::origin::summary::{RewindTally, Summary};

const FILE: &str = "bill.json";
/// The disk is left to the log for at least this long after each save.
const SAVE_PAUSE: Duration = Duration::from_millis(500);
/// A disk that hangs must not keep the origin from exiting.
const LAST_SAVE_TIME: Duration = Duration::from_secs(1);

/// What delivery is charged, in any currency.
#[derive(Clone, Copy, Debug, Default, clap::Args, Serialize, Deserialize)]
pub struct Prices {
    /// What a CDN would charge for a gigabyte, in any currency. The bill and the money saved are counted by it
    #[arg(long, value_name = "PRICE", default_value = "0.01", value_parser = parse_price)]
    pub price_per_gb: f64,
    /// The same for a million requests
    #[arg(long, value_name = "PRICE", default_value_t = PRICE_PER_MILLION_REQUESTS, value_parser = parse_price)]
    pub price_per_million_requests: f64,
}

fn parse_price(text: &str) -> Result<f64, &'static str> {
    let price = text.parse().ok().filter(|price| (0.0..1e9).contains(price));
    price.ok_or("write only a number, with a point for any decimals, such as 0.01")
}

impl Prices {
    pub fn of(self, bytes: u64, requests: u64) -> f64 {
        bytes as f64 / 1e9 * self.price_per_gb
            + requests as f64 / 1e6 * self.price_per_million_requests
    }
}

/// The totals of every run in one data folder, and the last run's prices.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Bill {
    pub summary: Summary,
    pub prices: Prices,
}

impl Bill {
    /// `None` if no origin has written one in `folder`.
    fn load(folder: &Path) -> Result<Option<Self>, LoadError> {
        durable::load(&folder.join(FILE), |bytes| serde_json::from_slice(bytes).ok())
    }

    /// That of an origin or a stream in `folder`, or else those of all its streams, by their keys.
    /// A copy of a stream's folder, or a link to it, is not another stream.
    fn all_in(folder: &Path) -> Result<BTreeMap<Vec<u8>, Self>> {
        let mut folders = vec![folder.to_owned()];
        if let Ok(streams) = fs::read_dir(folder.join("streams")) {
            for entry in streams {
                folders.extend(Some(entry?.path()).filter(|it| it.is_dir()));
            }
        }
        let mut bills = BTreeMap::new();
        for folder in folders {
            let Some(bill) = Self::load(&folder)? else { continue };
            let key = link_file::read(&folder).map(|it| it.stream.0.to_vec());
            let kept = bills
                .entry(key.unwrap_or(folder.into_os_string().into_encoded_bytes()))
                .or_insert(bill);
            *kept = std::cmp::max_by_key(*kept, bill, |it| {
                (it.summary.last_on_air, it.summary.sent_bytes)
            });
        }
        Ok(bills)
    }

    /// A crash leaves either this one or the last.
    fn save(&self, folder: &Path) -> io::Result<()> {
        durable::replace(&folder.join(FILE), &serde_json::to_vec_pretty(self)?, Readers::Anyone)
    }
}

/// What earlier runs in `folder` have come to, as far as can be read. No bill keeps a match off the air.
pub fn earlier_runs(folder: &Path) -> Summary {
    saved_in(folder).unwrap_or_else(|error| {
        tracing::warn!("The totals leave out earlier runs, but the bill keeps them: {error}");
        Summary::default()
    })
}

/// A damaged bill is put aside. One that only cannot be read just now is left alone.
fn saved_in(folder: &Path) -> Result<Summary> {
    match Bill::load(folder) {
        Err(error @ LoadError::Damaged(_)) => {
            let aside = folder.join(FILE).with_extension("damaged");
            fs::rename(folder.join(FILE), &aside)?;
            let aside = aside.display();
            tracing::warn!("The bill begins again, and the old one is kept as {aside}: {error}");
            Ok(Summary::default())
        }
        bill => Ok(bill?.map(|it| it.summary).unwrap_or_default()),
    }
}

/// Saves a bill whenever it changes. That is done on a thread of its own, because a disk can stall.
pub struct BillFile {
    latest: Option<Summary>,
    /// Closing it ends the thread.
    to_disk: Option<Sender<Bill>>,
    /// It closes when the thread has ended.
    ended: Receiver<()>,
}

impl BillFile {
    /// Its bills will count on from this summary of `earlier` runs.
    pub fn start(folder: &Path, earlier: Summary) -> Self {
        let ((to_disk, bills), (running, ended)) = (mpsc::channel(), mpsc::channel());
        let folder = folder.to_owned();
        thread::spawn(move || {
            keep_saving(&bills, Saver { folder, earlier, unread: None });
            drop(running);
        });
        Self { latest: None, to_disk: Some(to_disk), ended }
    }

    pub fn update(&mut self, bill: Bill) {
        if self.latest.replace(bill.summary) != Some(bill.summary) {
            self.to_disk.iter().for_each(|it| _ = it.send(bill));
        }
    }
}

impl Drop for BillFile {
    fn drop(&mut self) {
        self.to_disk = None;
        let _ = self.ended.recv_timeout(LAST_SAVE_TIME);
    }
}

/// The bill of a stream while no origin runs for it, and only its old video is served.
#[derive(Default)]
pub struct IdleBill {
    pub tally: RewindTally,
    file: Option<BillFile>,
}

impl IdleBill {
    pub fn add(&mut self, step: Summary, summary: &mut Summary, (folder, prices): (&Path, Prices)) {
        if step != Summary::default() {
            let file = self.file.get_or_insert_with(|| BillFile::start(folder, *summary));
            *summary = summary.plus(step);
            file.update(Bill { summary: *summary, prices });
        }
    }

    /// Leaves the file to an origin.
    pub fn close(&mut self) {
        self.file = None;
    }
}

struct Saver {
    folder: PathBuf,
    earlier: Summary,
    /// What the file had beyond that, once it has been read. Until then it is not replaced.
    unread: Option<Summary>,
}

impl Saver {
    fn save(&mut self, bill: Bill) -> Result<()> {
        let unread = match self.unread {
            Some(unread) => unread,
            None => *self.unread.insert(saved_in(&self.folder)?.beyond(self.earlier)),
        };
        Ok(Bill { summary: bill.summary.plus(unread), ..bill }.save(&self.folder)?)
    }
}

fn keep_saving(bills: &Receiver<Bill>, mut saver: Saver) {
    let (mut has_failed, mut next_save) = (false, Instant::now());
    while let Ok(mut bill) = bills.recv() {
        while let Ok(later) = bills.recv_timeout(next_save.duration_since(Instant::now())) {
            bill = later;
        }
        let saved = saver.save(bill);
        if let (false, Err(error)) = (has_failed, &saved) {
            tracing::warn!("The bill cannot be saved in {}: {error}", saver.folder.display());
        }
        (has_failed, next_save) = (saved.is_err(), Instant::now() + SAVE_PAUSE);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn bill(edge_requests: u64) -> Bill {
        let mut bill = Bill { summary: Summary::default(), prices: Prices::default() };
        bill.summary.edge_requests = edge_requests;
        bill
    }

    #[test]
    fn a_bill_that_cannot_be_read_for_a_while_is_kept_and_added_to() {
        let folder = tempfile::tempdir().unwrap();
        let (folder, path) = (folder.path(), folder.path().join(FILE));
        // A link to itself exists, and cannot be read even by root.
        std::os::unix::fs::symlink(FILE, &path).unwrap();
        let mut saver =
            Saver { folder: folder.into(), earlier: earlier_runs(folder), unread: None };
        assert!(saver.save(bill(1)).is_err() && path.is_symlink());

        bill(100).save(folder).unwrap();
        [2, 3].into_iter().for_each(|requests| saver.save(bill(requests)).unwrap());
        assert_eq!(earlier_runs(folder).edge_requests, 103);
    }

    #[test]
    fn each_reading_reaches_the_disk_without_waiting_for_another_or_for_a_clean_exit() {
        let folder = tempfile::tempdir().unwrap();
        let saved = || earlier_runs(folder.path()).edge_requests;
        let (mut file, began) =
            (BillFile::start(folder.path(), Summary::default()), Instant::now());
        file.update(bill(1));
        while saved() != 1 {
            assert!(began.elapsed() < Duration::from_secs(120), "it was never saved");
            thread::sleep(Duration::from_millis(10));
        }
    }
}
