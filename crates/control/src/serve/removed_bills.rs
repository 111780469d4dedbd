//! Keeps a stream's bill once the list has dropped it, since no stream's folder may have it. See journal 3661.

use std::path::{Path, PathBuf};
use std::{fs, io};

use anyhow::Result;
use swarmcast_store::durable::{self, Readers};
use swarmcast_store::log::create_durably;

use super::catalogue::{Catalogue, Stage, StreamId};
use crate::bill::Parts;
use crate::bill::summary::Summary;

const FOLDER: &str = "bills";

fn path_of(data: &Path, id: &StreamId) -> PathBuf {
    data.join(FOLDER).join(format!("{}.json", id.in_full()))
}

/// Saves the bill of each stream of the `old` list that the `new` has as removed, and deletes it with the recording.
pub fn keep(data: &Path, old: &Catalogue, new: &Catalogue) {
    let is_now = |id, stage| new.streams.get(id).is_some_and(|it| it.stage == stage);
    let is_removed = |id| is_now(id, Stage::Removed);
    for (id, record) in &old.streams {
        if record.stage == Stage::Removed && is_now(id, Stage::Deleted) {
            // One that stays is never read.
            let _ = fs::remove_file(path_of(data, id));
        }
    }
    for (id, record) in old.listed().filter(|&(id, it)| is_removed(id) && it.summary().is_used()) {
        // A full disk must not keep a stream on the air.
        if let Err(error) = save(data, id, &record.bill()) {
            tracing::warn!("`report` may lack some of the bill of {}: {error}", record.name(id));
        }
    }
}

fn save(data: &Path, id: &StreamId, bill: &Parts) -> io::Result<()> {
    create_durably(&data.join(FOLDER))?;
    durable::replace(&path_of(data, id), &serde_json::to_vec(bill)?, Readers::Anyone)
}

/// Adds the `other` server's bill of a removed stream to our `own`.
pub fn add((data, id): (&Path, &StreamId), own: &mut Parts, other: &Parts) -> io::Result<()> {
    let mut both = own.clone();
    both.merge(other, Summary::latest);
    if both != *own {
        save(data, id, &both)?;
        *own = both;
    }
    Ok(())
}

pub fn load(data: &Path, id: &StreamId) -> Result<Option<Parts>> {
    Ok(durable::load(&path_of(data, id), |bytes| serde_json::from_slice(bytes).ok())?)
}

/// Those of the streams in the `list` that have been removed, and whose recordings have not been deleted.
pub fn all_in<'a>(data: &Path, list: &'a Catalogue) -> Result<Vec<(&'a StreamId, Parts)>> {
    let mut bills = Vec::new();
    for (id, _) in list.streams.iter().filter(|(_, it)| it.stage == Stage::Removed) {
        bills.extend(load(data, id)?.map(|it| (id, it)));
    }
    Ok(bills)
}
