//! Tests a guess that two folders' groups are the same, by what it implies for the groups around them.
//! One equal keyframe proves little, since a slate has the same one for minutes. See journal 1090.

use std::iter;
use std::ops::Range;

use swarmcast_proto::{Epoch, TimeDelta};

use super::index::Group;

/// RTMP's timestamps are rounded to a millisecond.
const ROUNDING_TICKS: u64 = 90;
/// Damage that went unnoticed does not spoil this many keyframes in a row.
const UNLIKE_GROUPS: usize = 3;
/// Nothing that is shown twice is shorter, and one moment may reach two origins this far apart.
const LEAST_SHOWING: TimeDelta = TimeDelta::secs(2);
/// A standby that cannot tell whether its input is new holds it back for less than this.
const LONGEST_TAKEOVER: TimeDelta = TimeDelta::secs(10);

/// All the groups that are the same in both folders, if a given two are.
pub struct Overlap<'a> {
    /// Where the first of them is in each.
    pub start: [usize; 2],
    pairs: Vec<[&'a Group; 2]>,
    /// The run in which each origin was on air with them, or as soon after as a takeover can take.
    runs: [Option<Epoch>; 2],
}

impl<'a> Overlap<'a> {
    pub fn around(first: &'a [Group], second: &'a [Group], places: (usize, usize)) -> Self {
        let before = |&(ours, theirs): &(usize, usize)| {
            let earlier = (ours.checked_sub(1)?, theirs.checked_sub(1)?);
            next_twins(first, second, earlier).map(|_| earlier)
        };
        let start = iter::successors(Some(places), before).last();
        let all = iter::successors(start, |&it| next_twins(first, second, it));
        let pairs = all.map(|(ours, theirs)| [&first[ours], &second[theirs]]).collect();
        let start = <[usize; 2]>::from(start.unwrap_or(places));
        let runs = [&first[start[0]..], &second[start[1]..]].map(|groups| {
            let is_soon = |it: &&Group| it.start - groups[0].start <= LONGEST_TAKEOVER;
            groups.iter().take_while(is_soon).find_map(|it| it.sent_as)
        });
        Self { start, pairs, runs }
    }

    /// Whether all are among these places of each folder.
    pub fn lies_within(&self, places: &[Range<usize>; 2]) -> bool {
        places
            .iter()
            .zip(self.start)
            .all(|(it, start)| it.start <= start && start + self.pairs.len() <= it.end)
    }

    /// Whether they must not be taken for the same moments.
    pub fn is_unsound(&self) -> bool {
        self.diverges() || self.may_be_two_showings()
    }

    /// Equal pictures at two dates are one moment under a wrong clock, or else an advertisement that
    /// came again. An origin that went on standing by shows the first, since the other was then on air.
    /// So do dates that overlap, since one showing ends before the next begins. See journal 4701.
    fn may_be_two_showings(&self) -> bool {
        let (first, last) = (self.pairs[0], self.pairs[self.pairs.len() - 1]);
        let shared = (last[0].end - first[0].start).min(last[1].end - first[1].start);
        let lag = first[1].start - first[0].start;
        // The log has the very input that it was made from, whatever its dates.
        let is_one_term =
            |it: &[&Group; 2]| it[0].sent_as.is_some() && it[0].sent_as == it[1].sent_as;
        !self.pairs.iter().any(is_one_term)
            && lag.as_micros().abs() > shared.max(LEAST_SHOWING).as_micros()
            && matches!(self.runs, [Some(ours), Some(theirs)] if ours != theirs)
    }

    /// Whether their pictures show that the guess is wrong.
    fn diverges(&self) -> bool {
        let is_unlike = |pair: &[&Group; 2]| {
            pair.iter().all(|it| it.is_closed && !it.is_damaged)
                && pair[0].picture != pair[1].picture
        };
        self.pairs.windows(UNLIKE_GROUPS).any(|pairs| pairs.iter().all(is_unlike))
    }

    /// Whether their sound bears the guess out.
    pub fn has_same_sound(&self) -> bool {
        self.pairs.iter().any(|[ours, theirs]| ours.sound == theirs.sound)
    }
}

/// Timestamps tell that the next two are the same, even if a keyframe is damaged or cut short.
pub fn next_twins(
    first: &[Group],
    second: &[Group],
    (ours, theirs): (usize, usize),
) -> Option<(usize, usize)> {
    let step = |groups: &[Group], nth: usize| {
        let next = groups.get(nth + 1).filter(|_| groups[nth].is_closed)?;
        Some(next.due?.ticks_after(groups[nth].due?))
    };
    (step(first, ours)?.abs_diff(step(second, theirs)?) <= ROUNDING_TICKS)
        .then_some((ours + 1, theirs + 1))
}
