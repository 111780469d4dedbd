//! Reads a log from end to end, checking everything. It is safe beside a running origin.

use std::collections::BTreeMap;
use std::ops::Range;
use std::path::Path;

use swarmcast_proto::copy::{Holdings, Label};
use swarmcast_proto::{Epoch, Generation, MAX_RENDITIONS, Manifest, StreamKey};

use super::disk::{Disk, Folder};
use super::shelf::{Kind, Shelf};
use super::walk::{Step, walk};
use super::{Finding, Flaw, LogError, segments_in, trim};

/// Shows `visit` every generation in the folder `data` once, until it fails: the log as it was written,
/// and then what has been backfilled.
pub fn replay<E: From<LogError>>(
    data: &Path,
    stream: &StreamKey,
    mut visit: impl FnMut(Finding) -> Result<(), E>,
) -> Result<(), E> {
    let mut shown = Holdings::default();
    replay_segments(data, stream, 0..u64::MAX, |finding| {
        if let Finding::Intact(it) | Finding::Misnumbered(it) = &finding {
            shown.insert(&Label::of(it.manifest()));
        }
        visit(finding)
    })?;
    walk_backfill(data, |step| match step {
        Step::Record(record, place) => match Generation::from_record(record, stream) {
            Some(generation) if shown.contains(&Label::of(generation.manifest())) => Ok(()),
            Some(generation) => {
                shown.insert(&Label::of(generation.manifest()));
                visit(Finding::Intact(generation))
            }
            None => visit(place.flawed(Flaw::Unsigned)),
        },
        Step::Found(finding @ Finding::Flawed { .. }) => visit(finding),
        Step::Found(_) => Ok(()),
    })
}

/// The same for only the log's segments with these numbers. A gap is no flaw if it has been backfilled.
fn replay_segments<E: From<LogError>>(
    data: &Path,
    stream: &StreamKey,
    segments: Range<u64>,
    mut visit: impl FnMut(Finding) -> Result<(), E>,
) -> Result<(), E> {
    // The term of each rendition's last generation, by which origin signed it. Two need not take turns in order.
    let mut previous = [[None; 2]; MAX_RENDITIONS];
    let (mut highest_of_term, mut backfilled) = (BTreeMap::new(), None);
    walk(data, &Folder::new(&segments_in(data)), segments, |step| {
        let (generation, place) = match step {
            Step::Record(record, place) => (Generation::from_record(record, stream), place),
            Step::Found(finding) => {
                if matches!(finding, Finding::Overtaken | Finding::Trimmed) {
                    previous = [[None; 2]; MAX_RENDITIONS];
                }
                return visit(finding);
            }
        };
        let Some(generation) = generation else { return visit(place.flawed(Flaw::Unsigned)) };
        let (manifest, id) = (generation.manifest(), generation.id());
        let (term, highest) = (manifest.term(), highest_of_term.get(&manifest.term()).copied());
        let previous = &mut previous[usize::from(term.rendition)][usize::from(term.is_standby())];
        if Some(id.seq) <= highest {
            return visit(place.flawed(Flaw::OutOfOrder(id)));
        }
        highest_of_term.insert(term, id.seq);
        if *previous > Some(term) {
            visit(place.flawed(Flaw::OutOfOrder(id)))?;
            return visit(Finding::Misnumbered(generation));
        }
        let expected = highest.map_or(manifest.later_term().map_or(0, |it| it.from), |it| it + 1);
        if previous.replace(term).is_some()
            && expected < id.seq
            && !backfilled.get_or_insert_with(|| Backfilled::of(data)).fills(manifest, expected)
        {
            visit(place.flawed(Flaw::Gap(id)))?;
        }
        visit(Finding::Intact(generation))
    })
}

/// What the folder `backfill` has, or has had.
struct Backfilled {
    held: Holdings,
    horizon_s: u64,
}

impl Backfilled {
    /// What cannot be read fills no gap.
    fn of(data: &Path) -> Self {
        let mut held = Holdings::default();
        let _ = walk_backfill(data, |step| -> Result<(), LogError> {
            if let Step::Record(record, _) = step {
                Kind::Log.label(record).inspect(|label| held.insert(label));
            }
            Ok(())
        });
        Self { held, horizon_s: trim::horizon_s(&Shelf::BACKFILL.folder_in(data)) }
    }

    /// Whether it accounts for the generations of `next`'s term `from` this number up to that one.
    fn fills(&self, next: &Manifest, from: u32) -> bool {
        let gap = Label { span: from.into()..next.id.seq.into(), ..Label::of(next) };
        let last = Label { span: gap.span.end - 1..gap.span.end, ..gap };
        // Retention deletes the oldest first.
        let is_retired =
            self.horizon_s > 0 && (gap.date_s <= self.horizon_s || self.held.contains(&last));
        is_retired || self.held.contains(&gap)
    }
}

fn walk_backfill<E: From<LogError>>(
    data: &Path,
    visit: impl FnMut(Step<'_>) -> Result<(), E>,
) -> Result<(), E> {
    let folder = Shelf::BACKFILL.folder_in(data);
    let exists = folder.path().exists() || folder.ends().is_some();
    if exists { walk(data, &folder, 0..u64::MAX, visit) } else { Ok(()) }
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

/// The term of a segment's first intact generation. It reads only the start of the file.
pub(super) fn first_run_in(disk: &Folder, segment: u64, stream: &StreamKey) -> Option<Epoch> {
    disk.first_in(segment, |record| {
        Some(Generation::from_record(record, stream)?.manifest().term().run())
    })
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
