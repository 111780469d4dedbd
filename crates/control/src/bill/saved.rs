//! A bill as it is on disk.

use std::collections::BTreeMap;
use std::path::Path;
use std::{fs, io};

use anyhow::Result;
use serde::{Deserialize, Serialize};
use swarmcast_store::durable::{self, LoadError, Readers};

use super::parts::Parts;
use super::prices::Prices;
use super::summary::Summary;
use crate::link_file;

pub const FILE: &str = "bill.json";
/// Where any release puts a bill that it cannot read.
pub const SET_ASIDE: &str = "bill.damaged";

#[derive(Default, Serialize, Deserialize)]
pub struct Bill {
    /// This server's share of the parts. Under its old name, release 0.5 would go on from it, and count
    /// it again. So an earlier release sets the file aside, and counts only its own part. See journal 4251.
    #[serde(rename = "share", alias = "summary")]
    pub summary: Summary,
    /// `None` if the server is not one of a pair.
    pub side: Option<usize>,
    /// Those of the last run.
    pub prices: Prices,
    /// Release 0.5 wrote none.
    pub parts: Option<Parts>,
    /// Its stream's path at the edge, under `serve`.
    #[serde(skip)]
    pub path: Option<String>,
}

impl Bill {
    /// Its folder's server is now on this `side`.
    pub fn add_to(&self, all: &mut Parts, side: Option<usize>) {
        match &self.parts {
            Some(parts) => all.merge(parts, Summary::newer),
            None => all.adopt_old(self.summary, side.unwrap_or(0)),
        }
    }

    /// `None` if no origin has written one in `folder`.
    pub fn load(folder: &Path) -> Result<Option<Self>, LoadError> {
        let (bill, aside) = (Self::read(&folder.join(FILE))?, Self::set_aside_in(folder));
        let Some(Self { parts: Some(mut parts), side, prices, .. }) = aside else {
            return Ok(bill);
        };
        bill.iter().for_each(|it| it.add_to(&mut parts, side));
        Ok(Some(Self::of(parts, side, bill.map_or(prices, |it| it.prices))))
    }

    pub fn of(parts: Parts, side: Option<usize>, prices: Prices) -> Self {
        Self { summary: parts.share_of(side), side, prices, parts: Some(parts), path: None }
    }

    fn read(path: &Path) -> Result<Option<Self>, LoadError> {
        durable::load(path, |bytes| serde_json::from_slice(bytes).ok())
    }

    /// A sound bill that an earlier release has set aside.
    pub fn set_aside_in(folder: &Path) -> Option<Self> {
        Self::read(&folder.join(SET_ASIDE)).ok().flatten().filter(|it| it.parts.is_some())
    }

    /// That of an origin or a stream in `folder`, or else those of all its streams, by their keys.
    /// A copy of a stream's folder, or a link to it, is not another stream.
    pub fn all_in(folder: &Path) -> Result<BTreeMap<Vec<u8>, Self>> {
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
    pub fn save(&self, folder: &Path) -> io::Result<()> {
        durable::replace(&folder.join(FILE), &serde_json::to_vec_pretty(self)?, Readers::Anyone)
    }
}
