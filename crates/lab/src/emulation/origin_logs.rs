//! What the origins broadcast, as their own logs have it.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::{fs, io};

use swarmcast_proto::{Epoch, GenerationId, GenerationNumber, Instant};
use swarmcast_store::log::{self, Finding, LogError};

use super::packaged::Finder;
use crate::metrics::Ledger;
use crate::network::World;
use crate::observation::{Fingerprint, OriginObservation};
use crate::source::Source;

/// A generation that some log holds, under the origin's signature. They sort by epoch, and then by whole number.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
pub struct Logged {
    pub epoch: Epoch,
    pub number: GenerationNumber,
    pub bytes: Vec<u8>,
}

impl Logged {
    pub fn id(&self) -> GenerationId {
        GenerationId { epoch: self.epoch, seq: self.number.seq }
    }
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
                    logged.insert(Logged {
                        epoch: it.id().epoch,
                        number: it.number(),
                        bytes: it.bytes().into(),
                    });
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
    // Each term is placed after what it goes on from, since its first frame may have begun there.
    let mut branch: Vec<&Logged> = Vec::new();
    for term in logged.chunk_by(|one, next| one.number.term == next.number.term) {
        branch.retain(|it| it.epoch == term[0].epoch && it.number.seq < term[0].number.seq);
        let inherited = branch.len();
        branch.extend(term);
        let bytes: Vec<_> = branch.iter().map(|it| &it.bytes[..]).collect();
        let finder = finders.get(usize::from(term[0].epoch.rendition));
        let placements = finder.map_or_else(|| vec![None; bytes.len()], |it| it.place(&bytes));
        for (it, placement) in branch.iter().zip(placements).skip(inherited) {
            ledger.enter_packaged((it.id(), it.number.term), &it.bytes, placement);
        }
    }
}

/// A lone rendition is carried byte for byte.
fn enter_carried(logged: &Logged, end: Instant, ledger: &mut Ledger) {
    let (id, term) = (logged.id(), logged.number.term);
    let (len, bytes) = (logged.bytes.len() as u32, Fingerprint::of(&logged.bytes));
    // An origin may pass over frames, up to a keyframe. They count as unserved.
    for seen in [OriginObservation::Missed, OriginObservation::Issued { id, term, len, bytes }] {
        match term.is_standby() {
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
