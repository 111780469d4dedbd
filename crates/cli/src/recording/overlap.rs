//! Tests a guess that two folders' groups are the same, by what it implies for the groups around them.
//! One equal keyframe proves little, since a slate has the same one for minutes. See journal 1090.

use std::iter;
use std::ops::Range;

use super::index::Group;

/// RTMP's timestamps are rounded to a millisecond.
const ROUNDING_TICKS: u64 = 90;
/// Damage that went unnoticed does not spoil this many keyframes in a row.
const UNLIKE_GROUPS: usize = 3;

/// All the groups that are the same in both folders, if a given two are.
pub struct Overlap<'a> {
    /// Where the first of them is in each.
    pub start: [usize; 2],
    pairs: Vec<[&'a Group; 2]>,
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
        Self { start: start.unwrap_or(places).into(), pairs }
    }

    /// Whether all are among these places of each folder.
    pub fn lies_within(&self, places: &[Range<usize>; 2]) -> bool {
        places
            .iter()
            .zip(self.start)
            .all(|(it, start)| it.start <= start && start + self.pairs.len() <= it.end)
    }

    /// Whether their pictures show that the guess is wrong.
    pub fn diverges(&self) -> bool {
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
