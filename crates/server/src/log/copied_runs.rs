//! Reads what an origin has copied from the other's log, which may be all that is left of that.

use std::collections::BTreeMap;
use std::ops::Range;
use std::path::Path;

use swarmcast_proto::{Epoch, Generation, Manifest, StreamKey};

use super::archive::copies_in;
use super::disk::Disk;
use super::replay::{runs_by_segment, runs_in};
use super::walk::{Step, walk};
use super::{Finding, Flaw, LogError};

/// The runs that segments begin in, of the log and of the copies of the other origin's.
pub fn runs_held(data: &Path, stream: &StreamKey) -> Vec<Epoch> {
    let all = [runs_by_segment(data, stream), runs_in(&copies_in(data), stream)];
    all.into_iter().flatten().filter_map(|(_, run)| run).collect()
}

/// One of the other origin's runs.
#[derive(Clone)]
pub struct CopiedRun {
    /// The epoch of its first rendition.
    pub run: Epoch,
    segments: Range<u64>,
}

impl CopiedRun {
    /// All that the folder `data` has, and the damage among them.
    pub fn all_in(data: &Path) -> Result<(Vec<Self>, Vec<Finding>), LogError> {
        let (folder, mut runs, mut damage) = (copies_in(data), BTreeMap::new(), Vec::new());
        if !folder.path().exists() && folder.ends().is_none() {
            return Ok(Default::default());
        }
        walk_copies(data, 0..u64::MAX, |step| -> Result<(), LogError> {
            match step {
                Step::Record(record, place) => {
                    let Some(manifest) = Manifest::of_record(record) else { return Ok(()) };
                    let (run, segments) = (manifest.id.epoch.run(), place.segment..place.segment);
                    let own = runs.entry(run).or_insert(Self { run, segments });
                    own.segments.end = place.segment.saturating_add(1);
                }
                Step::Found(it) => damage.push(it),
            }
            Ok(())
        })?;
        Ok((runs.into_values().collect(), damage))
    }

    /// Shows `visit` each of its generations once, verified, until that fails.
    pub fn replay<E: From<LogError>>(
        &self,
        data: &Path,
        stream: &StreamKey,
        mut visit: impl FnMut(Finding) -> Result<(), E>,
    ) -> Result<(), E> {
        let mut highest = BTreeMap::new();
        walk_copies(data, self.segments.clone(), |step| {
            let (record, place) = match step {
                Step::Record(record, place) => (record, place),
                Step::Found(it) => return visit(it),
            };
            let Some(Manifest { id, .. }) = Manifest::of_record(record) else { return Ok(()) };
            if id.epoch.run() != self.run || Some(&id.seq) <= highest.get(&id.epoch) {
                return Ok(());
            }
            let generation = Generation::from_record(record, stream);
            highest.extend(generation.is_some().then_some((id.epoch, id.seq)));
            visit(generation.map_or_else(|| place.flawed(Flaw::Unsigned), Finding::Intact))
        })
    }
}

/// Shows `visit` only records and flaws. The oldest copies are deleted with no note as they leave the window.
fn walk_copies<E: From<LogError>>(
    data: &Path,
    wanted: Range<u64>,
    mut visit: impl FnMut(Step<'_>) -> Result<(), E>,
) -> Result<(), E> {
    let mut has_begun = false;
    walk(data, &copies_in(data), wanted, |step| match step {
        Step::Found(Finding::Flawed { flaw: Flaw::MissingSegments(_), .. }) if !has_begun => Ok(()),
        Step::Record(..) | Step::Found(Finding::Flawed { .. }) => {
            has_begun = true;
            visit(step)
        }
        Step::Found(_) => Ok(()),
    })
}
