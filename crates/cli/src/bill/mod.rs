//! What a match has cost: the totals that an origin keeps in `DIR/bill.json`, and `swarmcast report`.

pub mod report;

use std::io::{ErrorKind, Write};
use std::path::Path;
use std::sync::mpsc::{self, Receiver, Sender};
use std::time::{Duration, Instant};
use std::{fs, io, thread};

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};
use swarmcast_proto::edge::PRICE_PER_MILLION_REQUESTS;

use crate::origin::summary::Summary;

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
    fn load(folder: &Path) -> Result<Option<Self>> {
        let path = folder.join(FILE);
        let bytes = match fs::read(&path) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
            read => read.with_context(|| path.display().to_string())?,
        };
        serde_json::from_slice(&bytes)
            .map(Some)
            .with_context(|| format!("{} is damaged", path.display()))
    }

    /// That of an origin or a stream in `folder`, or else those of all its streams.
    fn all_in(folder: &Path) -> Result<Vec<Self>> {
        let mut folders = vec![folder.to_owned()];
        if let Ok(streams) = fs::read_dir(folder.join("streams")) {
            for entry in streams {
                folders.extend(Some(entry?.path()).filter(|it| it.is_dir()));
            }
        }
        folders.iter().filter_map(|it| Self::load(it).transpose()).collect()
    }

    /// A crash leaves either this one or the last.
    fn save(&self, folder: &Path) -> io::Result<()> {
        let draft = folder.join(FILE).with_extension("new");
        let mut file = fs::File::create(&draft)?;
        file.write_all(&serde_json::to_vec_pretty(self)?)?;
        file.sync_data()?;
        fs::rename(draft, folder.join(FILE))
    }
}

/// What earlier runs in `folder` have come to. A damaged bill must not keep a match off the air.
pub fn earlier_runs(folder: &Path) -> Summary {
    let bill = Bill::load(folder).unwrap_or_else(|error| {
        let aside = folder.join(FILE).with_extension("damaged");
        tracing::warn!(
            "The bill begins again, and the old one is kept as {}: {error:#}",
            aside.display()
        );
        let _ = fs::rename(folder.join(FILE), aside);
        None
    });
    bill.map(|it| it.summary).unwrap_or_default()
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
    pub fn start(folder: &Path) -> Self {
        let ((to_disk, bills), (running, ended)) = (mpsc::channel(), mpsc::channel());
        let folder = folder.to_owned();
        thread::spawn(move || {
            keep_saving(&bills, &folder);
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

fn keep_saving(bills: &Receiver<Bill>, folder: &Path) {
    let (mut has_failed, mut next_save) = (false, Instant::now());
    while let Ok(mut bill) = bills.recv() {
        while let Ok(later) = bills.recv_timeout(next_save.duration_since(Instant::now())) {
            bill = later;
        }
        let saved = bill.save(folder);
        if let (false, Err(error)) = (has_failed, &saved) {
            tracing::warn!("The bill cannot be saved in {}: {error}", folder.display());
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
    fn each_reading_reaches_the_disk_without_waiting_for_another_or_for_a_clean_exit() {
        let folder = tempfile::tempdir().unwrap();
        let saved = || earlier_runs(folder.path()).edge_requests;
        let (mut file, began) = (BillFile::start(folder.path()), Instant::now());
        file.update(bill(1));
        while saved() != 1 {
            assert!(began.elapsed() < Duration::from_secs(120), "it was never saved");
            thread::sleep(Duration::from_millis(10));
        }
    }
}
