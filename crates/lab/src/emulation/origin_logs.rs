//! What the origins broadcast, as their own logs have it.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::{fs, io};

use swarmcast_proto::{GenerationId, Instant};
use swarmcast_server::log::{self, Finding, LogError};

use super::packaged::Finder;
use crate::metrics::Ledger;
use crate::network::World;
use crate::observation::{Fingerprint, OriginObservation};
use crate::source::Source;

/// A generation that some log holds, under the origin's signature. They sort by number.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
pub struct Logged {
    pub id: GenerationId,
    pub bytes: Vec<u8>,
}

/// Why there is nothing to check the viewers against.
#[derive(Debug, thiserror::Error)]
pub enum OriginLogError {
    /// No such folder was given.
    #[error("the folder `{0}`, which holds that server's log, is not among the records")]
    Missing(String),
    /// A folder cannot be listed.
    #[error("{0}: {1}")]
    Unreadable(PathBuf, io::Error),
    /// A log cannot be read.
    #[error(transparent)]
    Log(#[from] LogError),
}

/// Reads every origin's data folders under `paths`, with those that were set aside.
pub fn read(world: &World, paths: &[PathBuf]) -> Result<BTreeSet<Logged>, OriginLogError> {
    let (stream, mut logged) = (world.origin_key().stream(), BTreeSet::new());
    for name in world.origins().map(|host| world.server_name(host)) {
        let mut folders = Vec::new();
        paths.iter().try_for_each(|path| find(path, &name, &mut folders))?;
        if folders.is_empty() {
            return Err(OriginLogError::Missing(name));
        }
        for data in folders {
            // Damage needs no verdict of its own: what was played from it will be found missing.
            log::replay(&data, &stream, |finding| {
                if let Finding::Intact(it) | Finding::Misnumbered(it) = finding {
                    logged.insert(Logged { id: it.id(), bytes: it.bytes().into() });
                }
                Ok::<_, LogError>(())
            })?;
        }
    }
    Ok(logged)
}

/// Has the `ledger` check each generation against the source, and place it there.
pub fn enter(logged: &BTreeSet<Logged>, world: &World, ledger: &mut Ledger) {
    let sources: Vec<Source> = ledger.sources().cloned().collect();
    if let [_] = sources[..] {
        return logged.iter().for_each(|it| enter_carried(it, world.scenario.end(), ledger));
    }
    let finders: Vec<_> = sources.iter().map(Finder::new).collect();
    let logged: Vec<_> = logged.iter().collect();
    let logged = logged.chunk_by(|one, next| one.id.epoch == next.id.epoch);
    for epoch in logged {
        let bytes: Vec<_> = epoch.iter().map(|it| &it.bytes[..]).collect();
        let finder = finders.get(usize::from(epoch[0].id.epoch.rendition));
        let placements = finder.map_or_else(|| vec![None; epoch.len()], |it| it.place(&bytes));
        for (Logged { id, bytes }, placement) in epoch.iter().zip(placements) {
            ledger.enter_packaged(*id, bytes, placement);
        }
    }
}

/// A lone rendition is carried byte for byte.
fn enter_carried(Logged { id, bytes }: &Logged, end: Instant, ledger: &mut Ledger) {
    let (id, len, bytes) = (*id, bytes.len() as u32, Fingerprint::of(bytes));
    // An origin may pass over frames, up to a keyframe. They count as unserved.
    for seen in [OriginObservation::Missed, OriginObservation::Issued { id, len, bytes }] {
        match id.epoch.is_standby() {
            false => ledger.observe(end, seen),
            true => ledger.observe_standby(end, seen),
        }
    }
}

fn find(path: &Path, name: &str, found: &mut Vec<PathBuf>) -> Result<(), OriginLogError> {
    let unreadable = |error| OriginLogError::Unreadable(path.into(), error);
    if path.file_stem().is_some_and(|stem| stem == name) && path.join("log").is_dir() {
        found.push(path.into());
    } else if path.is_dir() {
        for entry in fs::read_dir(path).map_err(unreadable)? {
            find(&entry.map_err(unreadable)?.path(), name, found)?;
        }
    }
    Ok(())
}
