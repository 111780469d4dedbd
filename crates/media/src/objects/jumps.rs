//! Finds where a track's saved segments do not simply go on, and whether video is missing there.
//!
//! Numbers and timestamps are compared only within a playlist, or between two that are surely tied.
//! What they do not show is said to be unknown. See journal 4700.

use std::time::Duration;

use swarmcast_proto::TimeDelta;

use super::label::Label;
use super::listings::Segment;
use super::placed::Placed;
use super::span::{Reading, Span};
use crate::frame::millis;

/// A segment may be listed this much later than its length and that of the one before explain.
pub(super) const DATING_SLACK: Duration = Duration::from_secs(1);
/// A longer leap of the timestamps is a change of clock, even with no discontinuity to mark it.
const MAX_GAP_TICKS: i64 = millis(60_000);

/// A place at which a track does not simply go on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Jump {
    /// When what follows it was listed, since 1970.
    pub date: Duration,
    /// Which of the rendition's tracks it is in, from 0.
    pub track: u8,
    /// How far the timestamps jump, if they can be read.
    pub by: Option<TimeDelta>,
    /// What is known of it.
    pub kind: JumpKind,
}

/// Whether video is missing at a [`Jump`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum JumpKind {
    /// It is.
    Gap,
    /// It is not: one playlist lists the segments on both sides in turn.
    Splice,
    /// The segment before is shorter than its playlist said, and no timestamp shows which is wrong.
    Short,
    /// No playlist has the segments on both sides, so some of the match may be missing or repeated.
    Seam,
}

impl Jump {
    pub(super) fn gap_at(label: &Label) -> Self {
        Self { date: label.date, track: label.track, by: None, kind: JumpKind::Gap }
    }
}

pub(super) fn jumps(line: &[Placed]) -> Vec<Jump> {
    let (mut jumps, mut last_timed, mut before) = (Vec::new(), None::<&Placed>, None::<&Placed>);
    for next @ Placed { segment, .. } in line {
        let label = segment.label();
        let gap = Jump { date: label.date.min(segment.date()), ..Jump::gap_at(&label) };
        let spans = last_timed.and_then(|last| {
            match last.numbers[0].playlist == next.numbers[0].playlist {
                true => last.segment.span().zip(segment.span()),
                false => last.span().zip(next.span()),
            }
        });
        let step = spans.map(|(last, next)| last.jump_to(next));
        let kind = match before.replace(next) {
            Some(last) => judge(last, next, step),
            None => next.lacks_before.then_some(JumpKind::Gap),
        };
        let by = step.flatten().map(|ticks| TimeDelta::micros(ticks * 100 / 9));
        jumps.extend(kind.map(|kind| Jump { by, kind, ..gap }));
        jumps.extend(segment.lacks_a_part().then_some(Jump { date: segment.date(), ..gap }));
        // What is no media leaves a gap between its neighbours.
        if segment.entries().iter().any(|it| it.reading != Reading::Unknown) {
            last_timed = Some(next);
        }
    }
    // No later timestamp shows whether the last was cut short, but the one before shows what is usual.
    let is_cut = matches!(line, [.., before, Placed { segment: last, .. }]
        if before.segment.is_whole() && !last.is_whole() && last.label().part == 0);
    jumps.extend(line.last().filter(|it| it.lacks_after || is_cut).map(|it| Jump {
        date: it.segment.date() + DATING_SLACK,
        kind: if it.lacks_after { JumpKind::Gap } else { JumpKind::Short },
        ..Jump::gap_at(&it.segment.label())
    }));
    jumps
}

/// The `step` is how many ticks their timestamps jump by, if those can be read and do not just go on.
fn judge(last: &Placed, next: &Placed, step: Option<Option<i64>>) -> Option<JumpKind> {
    let (length, label) = (next.span().map_or(0, Span::ticks), next.segment.label());
    let idle = idle_ticks(&last.segment, &next.segment) - length;
    let Some(leap) = last.leap_to(next) else {
        if step == Some(None) {
            let is_doubtful = last.is_contested || next.is_contested || label.follows_break;
            return is_doubtful.then_some(JumpKind::Seam);
        }
        // The playlist may have moved on unseen, if its numbers, dates and timestamps all say so.
        let leap = label.sequence.saturating_sub(last.segment.label().sequence);
        let by_numbers = length.saturating_mul(leap.min(u32::MAX.into()) as i64);
        let by_timestamps = last.span().zip(next.span()).map(|it| it.1.starts_after(it.0));
        let has_moved_on = leap > u64::from(last.segment.is_whole())
            && by_numbers <= idle + 2 * length + millis(DATING_SLACK.as_millis() as i64)
            && by_timestamps.is_none_or(|it| (it - by_numbers).abs() <= by_numbers / 4);
        let is_gap = idle > length || has_moved_on;
        return Some(if is_gap { JumpKind::Gap } else { JumpKind::Seam });
    };
    let ticks = match step {
        Some(Some(ticks)) => ticks,
        // What came between them had timestamps of its own, as an advertisement does.
        Some(None) => return (leap > 1 && label.follows_break).then_some(JumpKind::Gap),
        None => return (leap > 1).then_some(JumpKind::Gap),
    };
    let is_unmarked = !label.follows_break && (1..MAX_GAP_TICKS).contains(&ticks);
    // A date may be late, so where the numbers go on, the timestamps must bear the wait out.
    let is_dropout = idle > length && (ticks - idle).abs() <= 2 * length;
    Some(match last.segment.is_whole() {
        _ if leap > 1 || last.span().is_none() || is_unmarked || is_dropout => JumpKind::Gap,
        true => JumpKind::Splice,
        false => JumpKind::Short,
    })
}

/// How long the playlist surely went without a new segment.
fn idle_ticks(last: &Segment, next: &Segment) -> i64 {
    millis(next.date().saturating_sub(last.date() + DATING_SLACK).as_millis() as i64)
}
