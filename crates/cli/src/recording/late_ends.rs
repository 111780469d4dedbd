//! Dates the end of a take by its timestamps if it was held up on its way. Groups are dated by their
//! arrival, so that end would pass for a copy of what another encoder sent later. See journal 3830.

use std::collections::BTreeSet;
use std::ops::Range;

use swarmcast_proto::{Instant, TimeDelta};

use super::index::Group;

/// Less than this is a network's jitter.
const LEAST_DELAY: TimeDelta = TimeDelta::millis(300);
/// A delay is measured over so many groups, since an encoder's clock drifts. An older one is a steady lag.
const GROUPS: usize = 30;

/// An end whose keyframe another folder has too is left alone, since that lines the two up.
pub fn date_late_ends(folders: &mut [Vec<Group>]) {
    let pictures = folders.iter().flatten().filter_map(|it| Some((it.picture?, it.folder)));
    let pictures = BTreeSet::from_iter(pictures);
    let is_shared = |it| pictures.range((it, 0)..=(it, usize::MAX)).count() > 1;
    for stretch in folders.iter_mut().flat_map(|it| it.split_inclusive_mut(|it| !it.is_closed)) {
        let last_picture = stretch.iter().rev().find_map(|it| it.picture);
        if stretch[0].is_saved() && !last_picture.is_some_and(is_shared) {
            let jump = stretch[..stretch.len() - 1].iter().rposition(|it| it.has_jump);
            let first = jump.map_or(0, |it| it + 1).max(stretch.len().saturating_sub(GROUPS));
            date_if_late(&mut stretch[first..]);
        }
    }
}

fn date_if_late(groups: &mut [Group]) {
    let mut spans = Vec::new();
    let mut due = groups[0].start;
    for (nth, group) in groups.iter().enumerate() {
        let step = groups.get(nth + 1).and_then(|next| Some(next.due?.ticks_after(group.due?)));
        let start = due.min(group.start);
        due = start + step.map_or(group.length, |it| TimeDelta::micros(it * 100 / 9));
        spans.push(start..due.min(group.end).max(start));
    }
    let is_late = |(group, span): &(&mut Group, Range<Instant>)| {
        (group.start - span.start).max(group.end - span.end) > LEAST_DELAY
    };
    for (group, span) in groups.iter_mut().zip(spans).rev().take_while(is_late) {
        (group.start, group.end, group.is_late) = (span.start, span.end, true);
        let frames = f64::from(group.frames.max(1));
        for (nth, (after, _)) in group.sizes.iter_mut().enumerate() {
            *after = group.length.scaled(nth as f64 / frames);
        }
    }
}
