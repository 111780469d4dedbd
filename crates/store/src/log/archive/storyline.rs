//! The one list of groups that every reader of several runs plays. It depends only on the records
//! that are held. See journal 1820.
//!
//! It keeps to a rendition, and to a run, while that has video. Others fill its holes and follow its end.

use std::cmp::Reverse;
use std::ops::Range;

use swarmcast_proto::{GenerationId, TimeDelta};

use super::runs::{MOST_SKEW, Run, Runs, Tracks, tracks_of};
use super::track::Group;

/// The same keyframe is dated within this much in every rendition.
pub const SAME_KEYFRAME: TimeDelta = TimeDelta::millis(250);
/// Two groups that seem to overlap by no more than this follow each other. Another encoder's lag is
/// signed as more than it is by a greater margin, so nothing of that is played twice.
const SLACK: TimeDelta = TimeDelta::millis(550);
/// A rendition that is this far behind the rest of its run has stopped.
const STOPPED: TimeDelta = TimeDelta::secs(8);

/// A group, and its position in its chapter.
#[derive(Clone, Copy)]
struct Placed {
    group: Group,
    chapter: usize,
    start: TimeDelta,
    /// It may yet grow, so it holds its place but is not played.
    is_open: bool,
}

impl Placed {
    fn new(group: Group, run: &Run) -> Self {
        Self { group, chapter: run.chapter, start: run.zero + group.time, is_open: false }
    }

    fn is_of_run(&self, other: &Self) -> bool {
        self.group.first.epoch.run() == other.group.first.epoch.run()
    }

    /// Whether both begin with the same picture.
    fn is_twin(&self, other: &Self) -> bool {
        if self.group.first.epoch == other.group.first.epoch {
            self.group.first == other.group.first
        } else if self.is_of_run(other) {
            let apart = self.group.time - other.group.time;
            apart.as_micros().abs() <= SAME_KEYFRAME.as_micros()
        } else {
            self.group.picture.is_some() && self.group.picture == other.group.picture
        }
    }

    /// Whether it is over when `next` begins, even if it belongs as much as `doubt` later.
    fn precedes(&self, next: &Self, doubt: TimeDelta) -> bool {
        let (ours, theirs) = (self.group, next.group);
        let (apart, slack) = match self.is_of_run(next) {
            _ if self.is_open => return false,
            _ if ours.first.epoch == theirs.first.epoch => {
                return ours.first.seq < theirs.first.seq;
            }
            true => (theirs.time - ours.time, SAME_KEYFRAME),
            false => (next.start - self.start - doubt, SLACK),
        };
        apart >= ours.length - slack.min(ours.length / 2)
    }

    fn has_more_than(&self, twin: &Self) -> bool {
        let (ours, theirs) = (self.group, twin.group);
        // A long fragment comes all at once, so its length does not show how much of it there is.
        let is_fuller = ours.first.epoch.rendition == theirs.first.epoch.rendition
            && ours.length + SAME_KEYFRAME >= theirs.length
            && ours.count > theirs.count
            && ours.bytes > theirs.bytes;
        !theirs.is_whole
            && !twin.is_open
            && (ours.is_whole || is_fuller || ours.length > theirs.length + SAME_KEYFRAME)
    }

    /// How many of `story` begin before it does, were it `later` by so much.
    fn place_in(&self, story: &[Self], later: TimeDelta) -> usize {
        story.partition_point(|it| (it.chapter, it.start) < (self.chapter, self.start + later))
    }

    fn twin_in(&self, story: &[Self]) -> Option<usize> {
        let near = self.place_in(story, MOST_SKEW * -1)..self.place_in(story, MOST_SKEW);
        near.filter(|&at| story[at].is_twin(self)).min_by_key(|&at| {
            (
                story[at].group.first != self.group.first,
                (story[at].start - self.start).as_micros().abs(),
            )
        })
    }
}

/// Adds to `story` those of `others` that have video which it lacks, and none that it has.
fn fill(story: &mut Vec<Placed>, others: Vec<Placed>, mut doubt: TimeDelta) {
    let (mut added, mut drift) = (Vec::new(), TimeDelta::ZERO);
    for mut other in others {
        other.start += drift;
        if let Some(at) = other.twin_in(story) {
            // One feed's lag behind another changes, and each shared keyframe measures it anew.
            (drift, doubt) = (drift + story[at].start - other.start, TimeDelta::ZERO);
            other.start = story[at].start;
            let fits = story.get(at + 1).is_none_or(|next| other.precedes(next, doubt));
            if fits && other.has_more_than(&story[at]) {
                story[at] = other;
            }
            continue;
        }
        let (before, after) = story.split_at(other.place_in(story, TimeDelta::ZERO));
        if before.last().is_none_or(|it| it.precedes(&other, TimeDelta::ZERO))
            && after.first().is_none_or(|it| other.precedes(it, doubt))
        {
            added.push(other);
        }
    }
    story.append(&mut added);
    story.sort_by_key(|it| it.start);
}

/// One run, in the rendition that is `wanted` wherever that has video, and elsewhere in the nearest.
fn tell_run(tracks: &Tracks, run: &Run, wanted: u8, may_grow: bool) -> Vec<Placed> {
    let (mut own, mut story) = (Vec::from_iter(tracks_of(tracks, run.epoch)), Vec::new());
    own.sort_by_key(|(it, _)| (it.rendition.abs_diff(wanted), Reverse(it.rendition)));
    let may_grow = may_grow && !own.iter().any(|(_, it)| it.is_ended());
    for (epoch, track) in own {
        let groups = track.groups_from(GenerationId { epoch, seq: 0 });
        let mut groups = Vec::from_iter(groups.map(|it| Placed::new(it, run)));
        if let Some(last) = groups.last_mut() {
            last.is_open = may_grow && last.start + last.group.length + STOPPED > run.end();
        }
        fill(&mut story, groups, TimeDelta::ZERO);
    }
    story
}

/// All that is held, once and in order, for a viewer who wants one rendition.
pub struct Storyline {
    groups: Vec<Placed>,
    runs: Runs,
}

impl Storyline {
    pub(super) fn new(tracks: &Tracks, runs: &Runs, rendition: u8, is_over: bool) -> Self {
        let growing = runs.newest().filter(|_| !is_over).map(|it| it.epoch);
        let (mut in_order, mut groups) = (Vec::from_iter(&runs.0), Vec::new());
        in_order.sort_by_key(|it| it.chapter);
        for chapter in in_order.chunk_by(|one, other| one.chapter == other.chapter) {
            let mut story = Vec::new();
            for run in chapter {
                let own = tell_run(tracks, run, rendition, growing == Some(run.epoch));
                fill(&mut story, own, run.doubt);
            }
            groups.extend(story.into_iter().filter(|it| !it.is_open));
        }
        Self { groups, runs: runs.clone() }
    }

    /// None of them can grow.
    pub fn groups(&self) -> impl DoubleEndedIterator<Item = &Group> + ExactSizeIterator {
        self.groups.iter().map(|it| &it.group)
    }

    /// The places of those that have any of the same video as `group`, which may be of any run and rendition.
    pub fn around(&self, group: Group) -> Option<Range<usize>> {
        let (story, own) = (&self.groups, Placed::new(group, self.runs.get(group.first.epoch)?));
        let itself = story.iter().position(|it| it.group.first == group.first);
        let twin = itself.or_else(|| own.twin_in(story));
        let own = twin.map_or(own, |at| Placed { start: story[at].start, ..own });
        let at = twin.unwrap_or_else(|| own.place_in(story, TimeDelta::ZERO));
        let overlap = |one: &Placed, next: &Placed| {
            itself.is_none() && one.chapter == next.chapter && !one.precedes(next, TimeDelta::ZERO)
        };
        let next = at + usize::from(twin.is_some());
        let before = story[..at].iter().rev().take_while(|it| overlap(it, &own)).count();
        Some(at - before..next + story[next..].iter().take_while(|it| overlap(&own, it)).count())
    }
}
