//! Finds where a track's saved segments do not simply go on, and whether video is missing there.

use std::time::Duration;

use swarmcast_proto::TimeDelta;

use super::label::Label;
use super::listings::{Listing, Segment};
use super::span::{Reading, Span};
use crate::frame::millis;

/// A segment may be listed this much later than its length and that of the one before explain.
const DATING_SLACK: Duration = Duration::from_secs(1);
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
    /// Video is missing there. Otherwise it may be just a splice.
    pub is_hole: bool,
}

/// A segment, and whether its playlist listed one just before it, or after all, that never came.
pub(super) struct Placed {
    pub segment: Segment,
    lacks_before: bool,
    lacks_after: bool,
}

impl Jump {
    pub(super) fn hole_at(label: &Label) -> Self {
        Self { date: label.date, track: label.track, by: None, is_hole: true }
    }
}

/// Those of a playlist's segments of which anything came.
pub(super) fn place(playlist: Listing) -> Vec<Placed> {
    let (first, last) = (playlist.keys().next().copied(), playlist.keys().last().copied());
    let had = playlist.into_iter().filter(|(_, it)| !it.entries().is_empty());
    let (mut placed, mut expected) = (Vec::new(), first);
    for (sequence, segment) in had {
        let lacks_before = expected.replace(sequence.wrapping_add(1)) != Some(sequence);
        placed.push(Placed { segment, lacks_before, lacks_after: false });
    }
    if let Some(end) = placed.last_mut() {
        end.lacks_after = Some(end.segment.label().sequence) != last;
    }
    placed
}

pub(super) fn jumps(line: &[Placed]) -> Vec<Jump> {
    let (mut jumps, mut last_timed, mut before) = (Vec::new(), None::<Span>, None::<&Placed>);
    for placed @ Placed { segment, .. } in line {
        let (label, span, last) = (segment.label(), segment.span(), before.replace(placed));
        let hole = Jump { date: label.date.min(segment.date()), ..Jump::hole_at(&label) };
        let leap = last.map(|it| label.sequence.saturating_sub(it.segment.label().sequence));
        let is_noted = placed.lacks_before || last.is_some_and(|it| it.lacks_after);
        let is_lacking = (is_noted && leap != Some(1)) || leap > Some(1);
        jumps.extend(match last_timed.zip(span).map(|(last, next)| last.jump_to(next)) {
            Some(Some(ticks)) => Some(Jump {
                by: Some(TimeDelta::micros(ticks * 100 / 9)),
                is_hole: is_lacking || last.is_some_and(|it| is_gap(&it.segment, segment, ticks)),
                ..hole
            }),
            // What came between them had timestamps of its own, as an advertisement does.
            Some(None) => (is_noted && is_lacking && label.follows_break).then_some(hole),
            None => is_lacking.then_some(hole),
        });
        jumps.extend(segment.lacks_a_part().then_some(Jump { date: segment.date(), ..hole }));
        // What is no media leaves a gap between its neighbours.
        if segment.entries().iter().any(|it| it.reading != Reading::Unknown) {
            last_timed = span;
        }
    }
    // No later timestamp shows whether the last was cut short, but the one before shows what is usual.
    let is_cut = matches!(line, [.., before, Placed { segment: last, .. }]
        if before.segment.is_whole() && !last.is_whole() && last.label().part == 0);
    let end = line.last().filter(|it| it.lacks_after || is_cut).map(|it| &it.segment);
    jumps.extend(
        end.map(|it| Jump { date: it.date() + DATING_SLACK, ..Jump::hole_at(&it.label()) }),
    );
    jumps
}

/// Whether video is missing where the timestamps jump by so many `ticks`, or else they are only spliced.
fn is_gap(last: &Segment, next: &Segment, ticks: i64) -> bool {
    let (length, label) = (next.span().map_or(0, Span::ticks), next.label());
    let waited = next.date().saturating_sub(last.date() + DATING_SLACK);
    let idle = millis(waited.as_millis() as i64) - length;
    let is_unmarked = !label.follows_break && (1..MAX_GAP_TICKS).contains(&ticks);
    // A date may be late, so where the numbers go on, the timestamps must bear the wait out.
    let is_next = label.sequence == last.label().sequence.wrapping_add(1);
    let is_dropout = idle > length && (!is_next || (ticks - idle).abs() <= 2 * length);
    is_unmarked || is_dropout || !last.is_whole()
}
