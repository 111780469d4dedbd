//! Reads a log from end to end, checking everything. It is safe beside a running origin.

use std::collections::BTreeMap;
use std::ops::Range;
use std::path::Path;

use swarmcast_proto::{Epoch, Generation, GenerationId, MAX_RENDITIONS, StreamKey};

use super::disk::{Disk, Folder};
use super::walk::{Step, walk};
use super::{Finding, Flaw, LogError, segments_in};

/// Shows `visit` all that the log in the folder `data` holds, oldest first, until it fails.
pub fn replay<E: From<LogError>>(
    data: &Path,
    stream: &StreamKey,
    visit: impl FnMut(Finding) -> Result<(), E>,
) -> Result<(), E> {
    replay_segments(data, stream, 0..u64::MAX, visit)
}

/// The same, for the segments with these numbers.
pub fn replay_segments<E: From<LogError>>(
    data: &Path,
    stream: &StreamKey,
    segments: Range<u64>,
    mut visit: impl FnMut(Finding) -> Result<(), E>,
) -> Result<(), E> {
    let (mut previous, mut highest_of_epoch) = ([None; MAX_RENDITIONS], BTreeMap::new());
    walk(data, &Folder::new(&segments_in(data)), segments, |step| {
        let (generation, place) = match step {
            Step::Record(record, place) => (Generation::from_record(record, stream), place),
            Step::Found(finding) => {
                if matches!(finding, Finding::Overtaken | Finding::Trimmed) {
                    previous = [None; MAX_RENDITIONS];
                }
                return visit(finding);
            }
        };
        let Some(generation) = generation else { return visit(place.flawed(Flaw::Unsigned)) };
        let id = generation.id();
        let previous = &mut previous[usize::from(id.epoch.rendition)];
        let is_new = Some(&id.seq) > highest_of_epoch.get(&id.epoch);
        is_new.then(|| highest_of_epoch.insert(id.epoch, id.seq));
        if *previous >= Some(id) {
            visit(place.flawed(Flaw::OutOfOrder(id)))?;
            return if is_new { visit(Finding::Misnumbered(generation)) } else { Ok(()) };
        }
        if previous.replace(id).is_some_and(|it| !follows(it, id)) {
            visit(place.flawed(Flaw::Gap(id)))?;
        }
        visit(Finding::Intact(generation))
    })
}

/// Whether any origin has opened a log in the folder `data`. A server may only have copied a replay there.
pub fn has_log(data: &Path) -> bool {
    let disk = Folder::new(&segments_in(data));
    disk.path().try_exists().unwrap_or(true) || disk.ends().is_some()
}

/// Each segment of the log in the folder `data`, with the run that it begins in if that can be read.
pub fn runs_by_segment(data: &Path, stream: &StreamKey) -> Vec<(u64, Option<Epoch>)> {
    runs_in(&Folder::new(&segments_in(data)), stream)
}

pub(super) fn runs_in(disk: &Folder, stream: &StreamKey) -> Vec<(u64, Option<Epoch>)> {
    let numbers = disk.list().into_iter().flatten().map(|(number, _)| number);
    numbers.map(|number| (number, first_run_in(disk, number, stream))).collect()
}

/// The run of a segment's first intact generation. It reads only the start of the file.
pub(super) fn first_run_in(disk: &Folder, segment: u64, stream: &StreamKey) -> Option<Epoch> {
    disk.first_in(segment, |record| Some(Generation::from_record(record, stream)?.id().epoch.run()))
}

fn follows(previous: GenerationId, id: GenerationId) -> bool {
    id.seq == if id.epoch == previous.epoch { previous.seq + 1 } else { 0 }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::log::frame::frame;
    use crate::samples::{generations, key};

    /// How many flaws are found in four segments, if those `removed` go while the first is read.
    fn flaws(removed: &[u64]) -> usize {
        let data = tempfile::tempdir().unwrap();
        let (mut disk, mut flaws) = (Folder::new(&segments_in(data.path())), 0);
        std::fs::create_dir(segments_in(data.path())).unwrap();
        for (number, generation) in (0..).zip(generations("KKKK")) {
            disk.create(number)
                .and_then(|()| disk.append(&frame(&generation.to_record())))
                .unwrap();
        }
        let visit = |finding| {
            removed.iter().for_each(|&number| disk.remove(number).unwrap());
            flaws += usize::from(matches!(finding, Finding::Flawed { .. }));
            Ok::<_, LogError>(())
        };
        replay(data.path(), &key().stream(), visit).unwrap();
        flaws
    }

    #[test]
    fn retention_that_overtakes_a_reader_is_no_flaw_but_a_hole_is() {
        assert_eq!(flaws(&[0, 1]), 0);
        assert_ne!(flaws(&[1]), 0);
    }
}
