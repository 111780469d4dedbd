//! Levels the recordings and bills of matches that have been removed, and not deleted. See journal 7102.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::sync::Arc;

use anyhow::Result;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use swarmcast_node::clock;
use swarmcast_proto::{Instant, TimeDelta};
use swarmcast_store::log::{copies_in, generation_folders};

use super::catalogue::StreamId;
use super::host::Host;
use super::levelling::Levelling;
use super::removed_bills;
use super::settings::Settings;
use super::worker::Report;
use crate::bill::Parts;

const RETRY_INTERVAL: TimeDelta = TimeDelta::secs(20);

/// What each server tells the other of the copying of matches.
#[derive(Clone, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct CopyNews {
    /// It differs at each start.
    pub run: u64,
    /// How many matches the sender does not know to be level.
    pub unlevel: usize,
    /// The removed matches whose turn it is there.
    pub wanted: BTreeSet<StreamId>,
    /// Of those that it is copying.
    pub particulars: BTreeMap<StreamId, Particulars>,
}

/// What the list no longer says of a removed match.
#[derive(Clone, Serialize, Deserialize)]
pub struct Particulars {
    is_paid: bool,
    bill: Parts,
}

/// One removed match that has a recording on either server.
pub struct Shelved {
    pub levelling: Levelling,
    pub report: Arc<Mutex<Report>>,
    pub particulars: Particulars,
    /// The other server's bill has been added to ours, since that last started.
    has_others_bill: bool,
    /// Why it last failed, and when.
    fault: Option<(String, Instant)>,
}

impl Shelved {
    /// `None` if this server has recorded nothing of it.
    pub fn find(host: &Host, id: &StreamId) -> Option<Self> {
        let path = host.store.folder_of(id);
        let folders = generation_folders(&path).into_iter().chain([path.join("input")]);
        let has_files = |folder| fs::read_dir(folder).is_ok_and(|mut it| it.next().is_some());
        folders.chain(copies_in(&path)).any(has_files).then(|| Self::new(host, id))
    }

    pub fn new(host: &Host, id: &StreamId) -> Self {
        // One that cannot be read is replaced by the other server's.
        let bill = removed_bills::load(&host.args.server.data, id).ok().flatten();
        let is_paid = host.store.folder(id).is_paid();
        Self {
            levelling: Levelling::default(),
            report: Arc::default(),
            particulars: Particulars { is_paid, bill: bill.unwrap_or_default() },
            has_others_bill: false,
            fault: None,
        }
    }

    pub fn is_level(&self) -> bool {
        self.levelling.is_level() && self.has_others_bill
    }

    /// The other server has started again.
    pub fn forget(&mut self) {
        self.levelling.forget();
        self.has_others_bill = false;
    }

    pub fn obstacle(&self) -> Option<&str> {
        let fault = self.fault.as_ref().filter(|_| !self.is_level());
        fault.map(|(why, _)| &why[..]).or(self.levelling.obstacle())
    }

    /// Takes what the `other` server says of it. It is copied only while it `is_kept`.
    pub fn tend(&mut self, host: &Host, id: &StreamId, other: Option<&Particulars>, is_kept: bool) {
        let may_run =
            is_kept && self.fault.as_ref().is_none_or(|it| clock::now() - it.1 > RETRY_INTERVAL);
        let taken = other.filter(|_| may_run).map_or(Ok(()), |it| self.take(host, id, it));
        let tended = self.levelling.tend((host, id), &self.report, may_run && taken.is_ok());
        if let Err(error) = taken.and(tended) {
            self.fault = Some((format!("{error:#}"), clock::now()));
        } else if self.is_level() {
            self.fault = None;
        }
    }

    fn take(&mut self, host: &Host, id: &StreamId, other: &Particulars) -> Result<()> {
        if !self.levelling.has_thread() {
            self.particulars.is_paid |= other.is_paid;
            let settings = Settings { tickets: self.particulars.is_paid, ..Settings::default() };
            host.prepare_for_replay(id, &settings)?;
        }
        removed_bills::add((&host.args.server.data, id), &mut self.particulars.bill, &other.bill)?;
        self.has_others_bill = true;
        Ok(())
    }
}
