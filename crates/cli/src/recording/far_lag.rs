//! Lines two encoders' folders up by the sizes of their pictures, wherever the clocks put them.
//! See journal 3660.
//!
//! Replays and adverts come again, so one place that fits is only a guess. It is believed if most of
//! what it implies fits too, right to both ends. See journal 3604.

use std::ops::Range;

use swarmcast_proto::{Instant, TimeDelta, lag_by_sizes};

use super::encoder_lag::{MOST_PICTURES, REACH};
use super::index::Group;

/// A *probe* is so many of one folder's pictures, which are looked for in the other.
const PROBE: usize = 300;
/// So many of each folder's are looked for everywhere...
const GUESSES: usize = 8;
/// ...and so many where a guess puts them.
const CHECKS: usize = 32;
/// Two probes' lags that are this close are the same.
const SAME_LAG: TimeDelta = TimeDelta::secs(2);
/// So many pictures must fit by themselves at each end of what both have...
const END: usize = 50;
/// ...within this many of where their probe fits, since encoders reorder frames...
const REORDERED: usize = 4;
/// ...unless the pictures that fit are too many for a replay.
const LONGEST_REPLAY: TimeDelta = TimeDelta::secs(180);

type Picture = (Instant, Option<usize>);

/// How much later the `second` groups are dated than the same moments in the `first`, if that is out
/// of the join's own reach.
pub fn far_lag(first: &[Group], second: &[Group]) -> Option<TimeDelta> {
    near_lag(first, second).is_none().then_some(())?;
    let [first, second] = [first, second].map(pictures);
    let turned = guesses(&second, &first).map(|it| TimeDelta::ZERO - it);
    let mut lags = Vec::from_iter(guesses(&first, &second).chain(turned));
    lags.sort();
    lags.dedup_by(|later, earlier| is_within(*later - *earlier, SAME_LAG));
    let mut believed = lags.into_iter().filter(|&lag| {
        let common = in_common(&first, &second, lag);
        2 * fitting(common, &second, lag).len() > probes(common, CHECKS).count()
    });
    let lag = believed.next().filter(|_| believed.next().is_none())?;
    let common = in_common(&first, &second, lag);
    let fitting = fitting(common, &second, lag);
    let is_long = fitting[fitting.len() - 1][PROBE - 1].0 - fitting[0][0].0 > LONGEST_REPLAY;
    (is_long || ends_fit(common, &second, lag)).then_some(lag)
}

fn fitting<'a>(common: &'a [Picture], theirs: &[Picture], lag: TimeDelta) -> Vec<&'a [Picture]> {
    Vec::from_iter(probes(common, CHECKS).filter(|it| fits(it, theirs, lag)))
}

fn fits(probe: &[Picture], theirs: &[Picture], lag: TimeDelta) -> bool {
    search_near(probe, theirs, lag).is_some_and(|it| is_within(it - lag, SAME_LAG))
}

/// What leads into a replay, or follows it, is not what did so the first time. A probe cannot show
/// that, since it fits even if half of it is something else.
fn ends_fit(common: &[Picture], theirs: &[Picture], lag: TimeDelta) -> bool {
    let ends = [(&common[..PROBE], 0), (&common[common.len() - PROBE..], PROBE - END)];
    ends.into_iter().all(|(probe, skipped)| {
        let expected = theirs.partition_point(|it| it.0 < probe[0].0 + lag) as isize;
        let best_place = |part: Range<usize>| {
            let places = expected - PROBE as isize..expected + PROBE as isize;
            let scores = places.map(|place| {
                let beside = |nth| theirs.get(usize::try_from(place + nth as isize).ok()?)?.1;
                let pairs = part.clone().filter_map(|nth| probe[nth].1.zip(beside(nth)));
                Some((place, likeness(pairs)?))
            });
            scores.flatten().max_by(|one, other| one.1.total_cmp(&other.1)).map(|it| it.0)
        };
        let places = best_place(0..PROBE).zip(best_place(skipped..skipped + END));
        fits(probe, theirs, lag)
            && places.is_some_and(|(whole, end)| whole.abs_diff(end) <= REORDERED)
    })
}

/// The correlation of these sizes' logarithms, weighted by how many they are. `None` if they do not vary.
fn likeness(pairs: impl Iterator<Item = (usize, usize)>) -> Option<f64> {
    let pairs = Vec::from_iter(pairs.map(|it| [it.0, it.1].map(|it| (it as f64).ln_1p())));
    let count = pairs.len() as f64;
    let means = [0, 1].map(|side| pairs.iter().map(|it| it[side]).sum::<f64>() / count);
    let product = |one: usize, other: usize| -> f64 {
        pairs.iter().map(|it| (it[one] - means[one]) * (it[other] - means[other])).sum()
    };
    let spread = (product(0, 0) * product(1, 1)).sqrt();
    (spread > f64::EPSILON).then(|| product(0, 1) / spread * count.sqrt())
}

/// The same if it is within that reach, by any place in what both have.
pub fn near_lag(first: &[Group], second: &[Group]) -> Option<TimeDelta> {
    let [first, second] = [first, second].map(pictures);
    probes(in_common(&first, &second, TimeDelta::ZERO), CHECKS)
        .filter_map(|it| search_near(it, &second, TimeDelta::ZERO))
        .find(|&it| is_within(it, REACH))
}

fn pictures(groups: &[Group]) -> Vec<Picture> {
    let mut all =
        Vec::from_iter(groups.iter().flat_map(|group| {
            group.sizes.iter().map(|&(after, size)| (group.start + after, size))
        }));
    // A clock may have been set back between two sessions.
    all.sort_by_key(|it| it.0);
    all
}

/// Those of `ours` that are between the ends of `theirs`, at this `lag`.
fn in_common<'a>(ours: &'a [Picture], theirs: &[Picture], lag: TimeDelta) -> &'a [Picture] {
    let place =
        |end: Option<&Picture>| end.map_or(0, |end| ours.partition_point(|it| it.0 + lag < end.0));
    &ours[place(theirs.first())..place(theirs.last())]
}

/// At most `count`, evenly spread from one end to the other.
fn probes(pictures: &[Picture], count: usize) -> impl Iterator<Item = &[Picture]> {
    let count = if pictures.len() < PROBE { 0 } else { count.min(pictures.len() / PROBE + 1) };
    (0..count).map(move |nth| &pictures[nth * (pictures.len() - PROBE) / (count - 1)..][..PROBE])
}

fn guesses(ours: &[Picture], theirs: &[Picture]) -> impl Iterator<Item = TimeDelta> {
    probes(ours, GUESSES).flat_map(move |probe| {
        let starts = (0..theirs.len()).step_by(MOST_PICTURES - PROBE);
        starts.filter_map(move |start| search(probe, &theirs[start..]))
    })
}

fn search_near(probe: &[Picture], theirs: &[Picture], lag: TimeDelta) -> Option<TimeDelta> {
    let middle = theirs.partition_point(|it| it.0 < probe[PROBE / 2].0 + lag);
    search(probe, &theirs[middle.saturating_sub(MOST_PICTURES / 2)..])
}

/// Only the first of `theirs` count.
fn search(probe: &[Picture], theirs: &[Picture]) -> Option<TimeDelta> {
    lag_by_sizes(theirs[..theirs.len().min(MOST_PICTURES)].iter().copied(), probe.iter().copied())
}

fn is_within(lag: TimeDelta, span: TimeDelta) -> bool {
    (TimeDelta::ZERO - span..=span).contains(&lag)
}
