//! What a match has cost: the totals that an origin keeps in `DIR/bill.json`, and `swarmcast report`.

pub mod report;

use std::io::{ErrorKind, Write};
use std::path::Path;
use std::sync::mpsc::{self, Receiver, Sender};
use std::time::Duration;
use std::{fs, io, thread};

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};
use swarmcast_proto::TimeDelta;
use swarmcast_proto::edge::PRICE_PER_MILLION_REQUESTS;

use crate::origin::summary::Summary;

const FILE: &str = "bill.json";
/// A crash loses at most this much of the bill.
const SAVE_INTERVAL: TimeDelta = TimeDelta::secs(5);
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

/// Saves a running origin's bill now and then, and when it is dropped. That is done on a thread of its
/// own, because a disk can stall.
pub struct BillFile {
    unsaved: Option<Bill>,
    since_saved: TimeDelta,
    /// `None` ends the thread.
    to_disk: Sender<Option<Bill>>,
    /// It closes when the thread has ended.
    ended: Receiver<()>,
}

impl BillFile {
    pub fn start(folder: &Path) -> Self {
        let ((to_disk, bills), (running, ended)) =
            (mpsc::channel::<Option<Bill>>(), mpsc::channel());
        let folder = folder.to_owned();
        thread::spawn(move || {
            let mut has_failed = false;
            while let Ok(Some(bill)) = bills.recv() {
                let saved = bill.save(&folder);
                if let (false, Err(error)) = (has_failed, &saved) {
                    tracing::warn!("The bill cannot be saved in {}: {error}", folder.display());
                }
                has_failed = saved.is_err();
            }
            drop(running);
        });
        Self { unsaved: None, since_saved: TimeDelta::ZERO, to_disk, ended }
    }

    /// Takes the latest `bill`. The last was taken this long ago.
    pub fn update(&mut self, bill: Bill, elapsed: TimeDelta) {
        (self.unsaved, self.since_saved) = (Some(bill), self.since_saved + elapsed);
        if self.since_saved >= SAVE_INTERVAL {
            self.since_saved = TimeDelta::ZERO;
            let _ = self.to_disk.send(self.unsaved.take());
        }
    }
}

impl Drop for BillFile {
    fn drop(&mut self) {
        let _ = self.to_disk.send(self.unsaved);
        let _ = self.to_disk.send(None);
        let _ = self.ended.recv_timeout(LAST_SAVE_TIME);
    }
}
