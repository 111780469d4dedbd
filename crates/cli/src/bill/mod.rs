//! What a match has cost: the totals that an origin keeps in `DIR/bill.json`, and `swarmcast report`.

mod edge_log;
mod file;
mod ledger;
mod logged;
mod parts;
pub mod report;

use std::collections::BTreeMap;
use std::path::Path;
use std::{fs, io};

use anyhow::Result;
use serde::{Deserialize, Serialize};
use swarmcast_proto::edge::PRICE_PER_MILLION_REQUESTS;
use swarmcast_store::durable::{self, LoadError, Readers};

pub use self::file::{BillFile, begin_by_log, open, open_for_origin};
pub use self::ledger::Ledger;
pub use self::parts::Parts;
use crate::link_file;
use crate::origin::summary::{RewindTally, Summary};

const FILE: &str = "bill.json";
/// Where any release puts a bill that it cannot read.
const SET_ASIDE: &str = "bill.damaged";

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

#[derive(Default, Serialize, Deserialize)]
struct Bill {
    /// This server's share of the parts. Under its old name, release 0.5 would go on from it, and count
    /// it again. So an earlier release sets the file aside, and counts only its own part. See journal 4251.
    #[serde(rename = "share", alias = "summary")]
    summary: Summary,
    /// `None` if the server is not one of a pair.
    side: Option<usize>,
    /// Those of the last run.
    prices: Prices,
    /// Release 0.5 wrote none.
    parts: Option<Parts>,
    /// Its stream's path at the edge, under `serve`.
    #[serde(skip)]
    path: Option<String>,
}

impl Bill {
    /// Its folder's server is now on this `side`.
    fn add_to(&self, all: &mut Parts, side: Option<usize>) {
        match &self.parts {
            Some(parts) => all.merge(parts, Summary::newer),
            None => all.adopt_old(self.summary, side.unwrap_or(0)),
        }
    }

    /// `None` if no origin has written one in `folder`.
    fn load(folder: &Path) -> Result<Option<Self>, LoadError> {
        let (bill, aside) = (Self::read(&folder.join(FILE))?, Self::set_aside_in(folder));
        let Some(Self { parts: Some(mut parts), side, prices, .. }) = aside else {
            return Ok(bill);
        };
        bill.iter().for_each(|it| it.add_to(&mut parts, side));
        Ok(Some(Self::of(parts, side, bill.map_or(prices, |it| it.prices))))
    }

    fn of(parts: Parts, side: Option<usize>, prices: Prices) -> Self {
        Self { summary: parts.share_of(side), side, prices, parts: Some(parts), path: None }
    }

    fn read(path: &Path) -> Result<Option<Self>, LoadError> {
        durable::load(path, |bytes| serde_json::from_slice(bytes).ok())
    }

    /// A sound bill that an earlier release has set aside.
    fn set_aside_in(folder: &Path) -> Option<Self> {
        Self::read(&folder.join(SET_ASIDE)).ok().flatten().filter(|it| it.parts.is_some())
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
        let mut bills = Vec::new();
        for folder in folders {
            let Some(mut bill) = Self::load(&folder)? else { continue };
            let link = link_file::read(&folder);
            bill.path = link.as_ref().ok().and_then(|it| it.name.clone());
            let key = link.map(|it| it.stream.0.to_vec());
            bills.push((key.unwrap_or(folder.into_os_string().into_encoded_bytes()), bill));
        }
        // Of two with one key, the map keeps the later.
        bills.sort_by_key(|(_, it)| (it.summary.last_on_air, it.summary.sent_bytes));
        Ok(bills.into_iter().collect())
    }

    /// A crash leaves either this one or the last.
    fn save(&self, folder: &Path) -> io::Result<()> {
        durable::replace(&folder.join(FILE), &serde_json::to_vec_pretty(self)?, Readers::Anyone)
    }
}

/// The bill of a stream while no origin runs for it, and only its old video is served.
#[derive(Default)]
pub struct IdleBill {
    pub tally: RewindTally,
    file: Option<BillFile>,
}

impl IdleBill {
    pub fn add(&mut self, step: Summary, ledger: &Ledger, (folder, prices): (&Path, Prices)) {
        if step != Summary::default() {
            ledger.set_counted(ledger.counted().plus(step));
            self.file.get_or_insert_with(|| BillFile::start(ledger, folder, prices)).update();
        }
    }

    /// Leaves the file to an origin.
    pub fn close(&mut self) {
        self.file = None;
    }
}
