//! What an export makes of the copies that an origin keeps of the other's log. See journal 1886.

use std::collections::BTreeSet;
use std::ops::Range;
use std::path::PathBuf;

use anyhow::{Result, ensure};
use swarmcast_proto::{Instant, TimeDelta};
use swarmcast_server::log::CopiedRun;
use swarmcast_server::log::input::{InputFinding, replay_input};

use super::folder_reader::Choice;
use super::sequels::Folder;

/// Signed dates are this exact, if the two clocks are set.
const SLACK: TimeDelta = TimeDelta::secs(4);
/// Two takes that are this close have no picture missing between them.
const LEAST_GAP: TimeDelta = TimeDelta::millis(100);
const ONLY_COPIED: &str = "What was copied from the other origin may have video that the saved input \
    lacks: export that with --rendition 0.";

/// The dates of the copied keyframes that an export does not read.
pub struct UnreadCopies(Vec<Instant>);

/// The folders named by `data`, and then each copied run. Nothing sure relates those to saved input,
/// so they are read only if that is not.
pub fn sources(data: &[PathBuf], choice: Choice) -> Result<(Vec<Folder>, UnreadCopies)> {
    let (mut folders, mut unread) =
        (Vec::from_iter(data.iter().map(|it| Folder::new(it, None))), vec![]);
    let reads_input = matches!(choice, Choice::Input(..)) && data.iter().any(|it| has_input(it));
    for path in data {
        // A failing disk under the copies must not cost the saved input its export.
        let copied = CopiedRun::all_in(path);
        for run in if reads_input { copied.unwrap_or_default().0 } else { copied?.0 } {
            match reads_input {
                true => unread.extend(run.dates.iter().map(|&it| Instant::ZERO + it)),
                false => folders.push(Folder::new(path, Some(run))),
            }
        }
    }
    Ok((folders, UnreadCopies(unread)))
}

/// Input that cannot be read counts too.
fn has_input(data: &std::path::Path) -> bool {
    let stop_at_bytes = |finding| {
        ensure!(!matches!(finding, InputFinding::Intact(it) if !it.bytes().is_empty()));
        Ok(())
    };
    replay_input(data, stop_at_bytes).is_err()
}

impl UnreadCopies {
    /// A sentence if any is far from all the `dates` of which there is other video, or near one of its `gaps`.
    pub fn note(&self, dates: &BTreeSet<Instant>, gaps: &[Range<Instant>]) -> Option<String> {
        let has_copy = |gap: &Range<Instant>| {
            gap.end - gap.start > LEAST_GAP
                && self.0.iter().any(|it| (gap.start - SLACK..gap.end + SLACK).contains(it))
        };
        let is_alone = |&it: &Instant| dates.range(it - SLACK..it + SLACK).next().is_none();
        (self.0.iter().any(is_alone) || gaps.iter().any(has_copy)).then(|| ONLY_COPIED.into())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn copies_are_mentioned_for_a_short_gap_only_if_they_are_of_its_time() {
        let at = |seconds| Instant::ZERO + TimeDelta::secs(seconds);
        let dates = BTreeSet::from_iter((0..=10).chain(14..40).step_by(2).map(at));
        let is_mentioned =
            |copied, gap| UnreadCopies(vec![at(copied)]).note(&dates, &[gap]).is_some();
        assert!(is_mentioned(12, at(10)..at(14)));
        assert!(!is_mentioned(30, at(10)..at(14)) && !is_mentioned(12, at(12)..at(12)));
    }
}
