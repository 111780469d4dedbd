//! Tells whether damage to a log may have cost an export of the saved input anything. It has not if that part
//! of the log was made from input which is here. Otherwise it may have been the only copy, as of a file.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::ops::Range;
use std::path::{Path, PathBuf};

use crate::log::input::Cover;
use crate::log::{Finding, Flaw, Generations, generation_folders, runs_by_segment};
use swarmcast_proto::{Epoch, StreamKey};

pub const MAY_BE_LOST: &str = "Damaged or missing parts of the log were passed over, and may have had video \
    that no saved input has; `swarmcast verify` lists them.";

/// Whether the log in the folder `data` has lost whole segments that no saved input is known to stand for.
pub fn has_lost_segments(data: &Path, stream: &StreamKey) -> bool {
    let (numbers, [log, ..]) =
        (runs_by_segment(data, stream).into_iter().map(|it| it.0), generation_folders(data));
    let (numbers, covers) = (Vec::from_iter(numbers), Cover::all_in(data));
    let starts = [0].into_iter().chain(numbers.iter().map(|it| it + 1));
    let gaps = starts.zip(numbers.iter().copied().chain([u64::MAX])).map(|(start, end)| start..end);
    // A copy of the saved input needs no log beside it.
    gaps.filter(|it| !numbers.is_empty() && !are_covered(it.clone(), &covers)).any(|gap| {
        // Only the segment after a gap shows whether that was trimmed.
        let found = Generations::default().add(&log, stream, gap.start..gap.end.saturating_add(1));
        found.into_iter().flatten().any(|finding| match finding {
            Finding::Flawed { flaw: Flaw::MissingSegments(_), .. } => true,
            Finding::Flawed { file, .. } => number_of(&file)
                .is_some_and(|it| gap.contains(&it) && !are_covered(it..it + 1, &covers)),
            _ => false,
        })
    })
}

/// Adds to `log` all that can be read of one `folder` of generations in `data`. Returns whether the rest is
/// known to be of the `saved` terms. A failing disk under it must not cost the saved input its export.
pub fn add_all(
    log: &mut Generations,
    [data, folder]: [&PathBuf; 2],
    stream: &StreamKey,
    saved: &BTreeSet<Epoch>,
) -> bool {
    let is_own = *folder == generation_folders(data)[0];
    let runs = BTreeMap::from_iter(runs_by_segment(data, stream).into_iter().filter(|_| is_own));
    let covers = if is_own { Cover::all_in(data) } else { Vec::new() };
    let is_saved = |number: u64| {
        runs.get(&number).copied().flatten().is_some_and(|it| saved.contains(&it))
            || are_covered(number..number + 1, &covers)
    };
    let Ok(found) = log.add(folder, stream, 0..u64::MAX) else {
        let Ok(files) = fs::read_dir(folder) else { return false };
        let numbers = BTreeSet::from_iter(files.flatten().filter_map(|it| number_of(&it.path())));
        let unread = numbers.into_iter().filter(|&it| log.add(folder, stream, it..it + 1).is_err());
        return unread.filter(|&it| !is_saved(it)).count() == 0;
    };
    found.iter().all(|finding| {
        let Finding::Flawed { file, flaw, .. } = finding else { return true };
        number_of(file).is_none_or(|number| match *flaw {
            Flaw::MissingSegments(count) => {
                are_covered(number.saturating_sub(count)..number, &covers)
            }
            _ => is_saved(number),
        })
    })
}

fn are_covered(mut segments: Range<u64>, covers: &[Cover]) -> bool {
    segments.all(|number| covers.iter().any(|it| it.log.contains(&number)))
}

/// That of a segment, by its name.
fn number_of(file: &Path) -> Option<u64> {
    file.file_stem()?.to_str()?.parse().ok()
}
