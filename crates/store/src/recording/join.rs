//! Makes one match of what two origins recorded. See journals 1012 and 4150.
//!
//! Where both have the same keyframe, the better copy of its group is taken. What only one has goes
//! between those if its place is sure, and else in a file apart. So two encoders are never spliced.

use std::cmp::{Ordering, Reverse};
use std::collections::BTreeSet;

use swarmcast_proto::TimeDelta;

use super::gaps::prompt_spans;
use super::index::{Group, subset};
use super::twins::{MAX_LAG, align};

/// A copy that is longer than the other by this much has lost a keyframe, and runs into the next group.
const OVERRUN: TimeDelta = TimeDelta::millis(400);
/// A group's length and its timestamps agree within this.
const ROUNDING: TimeDelta = TimeDelta::millis(100);
/// The promptest arrivals of two streams at one origin are this nearly as late.
const JITTER: TimeDelta = TimeDelta::millis(300);

/// The groups to export, with their times on the first origin's clock if the two share any keyframe.
pub struct Joined {
    pub main: Vec<Group>,
    /// What each folder has besides, the leader's first.
    pub apart: [Vec<Group>; 2],
}

/// Where nothing places one folder's groups among the other's, those of the `leader` are the main ones.
pub fn join([first, second]: [&mut [Group]; 2], leader: usize) -> Joined {
    let twins = align(first, second);
    for &(ours, theirs) in &twins {
        let (ours, theirs) = (&mut first[ours], &mut second[theirs]);
        let lead = theirs.due.zip(ours.due).map_or(0, |(late, early)| late.ticks() - early.ticks());
        // The first may be a join already, and its group stands for its twins.
        theirs.twins.extend(ours.twins.iter().map(|&(take, own)| (take, own - lead)));
        theirs.twins.push((ours.id.take, -lead));
        ours.twins.push((theirs.id.take, lead));
    }
    let (mut main, mut done, mut unbroken) = (Vec::<Group>::new(), (0, 0), [false; 2]);
    let mut copies_left_out = BTreeSet::new();
    let dates = [prompt_spans(first), prompt_spans(second)];
    // The last twins, the side whose copy was taken, and that copy's length.
    let mut last_twins = None::<([usize; 2], usize, TimeDelta)>;
    for (nth, &(ours, theirs)) in twins.iter().enumerate() {
        let sides = [&first[done.0..ours], &second[done.1..theirs]];
        let between = Interval { sides, unbroken, ends_at_twin: true, is_tied: true }.fill(leader);
        // Two origins may have changed encoder at different moments. The old one's video from the later
        // and the new one's from the earlier then last longer than the time that either origin took.
        let overlaps = |&(places, side, length): &([usize; 2], usize, TimeDelta)| {
            let took =
                |side: usize, end: usize| dates[side][end].start - dates[side][places[side]].start;
            let lasts = |groups: &[Group]| groups.iter().fold(length, |sum, it| sum + it.length);
            let room = took(0, ours).max(took(1, theirs)).max(lasts(sides[side]));
            let other_end = sides[1 - side].last().map(|it| (it.folder, it.id));
            !unbroken_through(unbroken[1 - side], sides[1 - side])
                && between.iter().any(|it| Some((it.folder, it.id)) == other_end)
                && between.iter().fold(length, |sum, it| sum + it.length_before_hole())
                    > room + JITTER
        };
        main.extend(
            last_twins
                .filter(overlaps)
                .map_or(&between[..], |(_, side, _)| sides[side])
                .iter()
                .cloned(),
        );
        let mut copies = [&first[ours], &second[theirs]];
        unbroken = copies.map(|it| it.is_closed);
        let end_alike = twins.get(nth + 1) == Some(&(ours + 1, theirs + 1));
        // On a tie, the folder that is being read stays.
        copies.rotate_left(leader);
        copies.sort_by_key(|it| main.last().is_some_and(|last| last.folder != it.folder));
        if compare(copies[1], copies[0], end_alike).is_gt() {
            copies.reverse();
        }
        let [best, other] = copies;
        copies_left_out.extend(best.holds(other).then_some((other.folder, other.id)));
        last_twins =
            Some(([ours, theirs], usize::from(std::ptr::eq(best, &second[theirs])), best.length));
        main.push(best.clone());
        done = (ours + 1, theirs + 1);
    }
    let (sides, is_tied) = ([&first[done.0..], &second[done.1..]], !twins.is_empty());
    main.extend(Interval { sides, unbroken, ends_at_twin: false, is_tied }.fill(leader));

    let mut settled = copies_left_out;
    settled.extend(main.iter().map(|it| (it.folder, it.id)));
    let mut apart =
        [first, second].map(|it| subset(it, |it| !settled.contains(&(it.folder, it.id))));
    apart.rotate_left(leader);
    Joined { main, apart }
}

/// What two folders have from one keyframe that they share to the next.
struct Interval<'a> {
    sides: [&'a [Group]; 2],
    /// Whether each has the whole of the shared group before.
    unbroken: [bool; 2],
    ends_at_twin: bool,
    /// Shared keyframes have put the two on one clock.
    is_tied: bool,
}

/// Groups of one folder with nothing missing between them.
#[derive(Clone, Copy)]
struct Stretch<'a> {
    groups: &'a [Group],
    side: usize,
    /// Where it comes among its side's.
    nth: usize,
    /// It goes straight on from the shared keyframe before.
    follows_twin: bool,
    /// It runs straight into the shared keyframe after.
    reaches_twin: bool,
}

impl<'a> Interval<'a> {
    /// The groups whose order is sure.
    fn fill(&self, leader: usize) -> Vec<Group> {
        let spans = |&side: &usize| {
            self.ends_at_twin && unbroken_through(self.unbroken[side], self.sides[side])
        };
        if let Some(side) = (0..2).filter(spans).max_by_key(|&it| self.sides[it].len()) {
            // What the other has here, such as its backup encoder, is of the same moments.
            return self.sides[side].into();
        }
        let (mut attached, mut loose) = (Vec::new(), Vec::new());
        for side in [leader, 1 - leader] {
            let (ends, rest) = self
                .stretches(side)
                .partition::<Vec<_>, _>(|it| it.follows_twin || it.reaches_twin);
            attached.extend(ends.into_iter().map(|it| vec![it]));
            loose.push(rest);
        }
        attached.sort_by_key(|it| Reverse(it[0].groups.len()));
        loose.sort_by_key(|side| !side.iter().any(|it| it.groups[0].is_saved()));
        // A folder's loose stretches are placed together or not at all, since they may be another encoder's.
        let mut placed = Vec::new();
        for stretches in attached.iter().chain(&loose) {
            let with = stretches.iter().try_fold(placed.clone(), |all, &it| self.insert(all, it));
            placed = with.unwrap_or(placed);
        }
        placed.into_iter().flat_map(|it| it.groups).cloned().collect()
    }

    fn stretches(&self, side: usize) -> impl Iterator<Item = Stretch<'a>> {
        self.sides[side].split_inclusive(|it| !it.is_closed).enumerate().map(
            move |(nth, groups)| {
                let follows_twin = nth == 0 && self.unbroken[side];
                let reaches_twin = self.ends_at_twin && groups[groups.len() - 1].is_closed;
                Stretch { groups, side, nth, follows_twin, reaches_twin }
            },
        )
    }

    fn insert(&self, mut placed: Vec<Stretch<'a>>, new: Stretch<'a>) -> Option<Vec<Stretch<'a>>> {
        let at = placed.iter().rposition(|it| self.precedes(it, &new)).map_or(0, |it| it + 1);
        // A folder is read once, so its own order must hold whatever its clock did.
        let fits = placed.get(at).is_none_or(|it| self.precedes(&new, it))
            && !placed[..at].iter().any(|it| self.precedes(&new, it));
        fits.then(|| placed.insert(at, new))?;
        Some(placed)
    }

    /// Whether `one` is sure to end before the `other` begins. A clock alone never shows that.
    fn precedes(&self, one: &Stretch, other: &Stretch) -> bool {
        let (last, next) = (&one.groups[one.groups.len() - 1], &other.groups[0]);
        if one.side == other.side {
            return one.nth < other.nth;
        }
        let waited = next.start - last.start;
        let agrees = |step| {
            step + ROUNDING >= last.length && waited - step <= MAX_LAG && step - waited <= MAX_LAG
        };
        match (last.is_saved(), next.is_saved()) {
            _ if one.reaches_twin || other.follows_twin => false,
            // They would share a keyframe if they overlapped.
            _ if one.follows_twin && other.reaches_twin => true,
            (false, false) => last.place < next.place,
            (true, true) => {
                last.step_to(next).is_some_and(agrees)
                    || (self.is_tied && next.start - last.end > MAX_LAG)
            }
            // A takeover dates a log too late by any amount.
            _ => false,
        }
    }
}

/// Whether nothing is missing from a shared keyframe to the end of the `groups` that follow its group.
fn unbroken_through(has_whole_twin: bool, groups: &[Group]) -> bool {
    has_whole_twin && groups.iter().all(|it| it.is_closed)
}

/// Which of two copies has more of their group. They `end_alike` if the same keyframe follows both.
fn compare(one: &Group, other: &Group, end_alike: bool) -> Ordering {
    let merit = |it: &Group, rival: &Group| {
        let is_whole = |it: &Group| it.is_closed && !it.is_damaged;
        let overruns = !end_alike && is_whole(rival) && it.length > rival.length + OVERRUN;
        // Two muxers may give the same frames a different number of bytes, and a take's first group
        // has some of the sound that is otherwise in the group before.
        let are_unlike = it.due != rival.due || it.is_first || rival.is_first;
        let bytes = if is_whole(it) && are_unlike { 0 } else { it.bytes };
        let picture_bytes = it.pictures.iter().map(|it| it.bytes).sum::<usize>();
        (!overruns, is_whole(it), it.pictures.len(), picture_bytes, it.is_saved(), bytes)
    };
    merit(one, other).cmp(&merit(other, one))
}

#[cfg(test)]
mod model;

#[cfg(test)]
pub(super) mod tests;
