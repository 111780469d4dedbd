//! Finds the groups that two folders both have, and puts the folders on one clock by them.
//! See journals 1012 and 1869.

use std::collections::{BTreeMap, BTreeSet};
use std::iter;
use std::ops::Range;

use swarmcast_proto::TimeDelta;

use super::index::{Group, subset};
use super::overlap::{Overlap, next_twins};
use super::resends::LONGEST_RESEND;
use super::slice::Take;

/// A picture that is shown again and again, such as an advert's, reaches both origins within this.
pub const MAX_LAG: TimeDelta = TimeDelta::secs(10);
/// Timestamps and arrivals differ by this much in a stream that comes in real time.
const JITTER: TimeDelta = TimeDelta::secs(1);
/// A keyframe that comes again within this many is of a still scene. Encoders alternate between two.
const STILL_GROUPS: usize = 2;
/// Fewer frames of sound than this may be all that one muxer put before the other began.
const LEAST_SOUND_FRAMES: usize = 20;

/// The places of the groups that both folders have, in order.
pub fn align(first: &mut [Group], second: &mut [Group]) -> Vec<(usize, usize)> {
    let all = [0..first.len(), 0..second.len()];
    let surest = loop {
        let Some(surest) = surest_likeness(first, second, &all) else { return Vec::new() };
        let dates = (first[surest.ours].clone(), second[surest.theirs].clone());
        if !date_by(first, surest.ours, &dates.1) && !date_by(second, surest.theirs, &dates.0) {
            break surest;
        }
    };
    move_back(second, surest.lag);
    let share_sound = surest.overlap(first, second).has_same_sound();
    let mut found = twins(first, second, share_sound);
    while let Some(more) = twins_by_another_clock(first, second, &found, share_sound) {
        found.extend(more);
        found.sort();
        undo_steps(first, second, &found);
    }
    // Two muxers may put a frame of sound in different groups, but both have it somewhere.
    let heard = [&*first, second]
        .map(|it| BTreeSet::from_iter(it.iter().flat_map(|it| &it.tracks).flatten()));
    let has_own_sound = |group: &Group, rival: &Group, heard: &BTreeSet<_>| {
        let mut tracks = group.tracks.iter().filter(|it| it.len() >= LEAST_SOUND_FRAMES);
        // A rival that is cut short may not have come to that sound.
        let is_as_long = rival.is_saved() && rival.frames >= group.frames;
        is_as_long && tracks.any(|track| !track.iter().any(|it| heard.contains(it)))
    };
    found.retain(|&(ours, theirs)| {
        let (ours, theirs) = (&first[ours], &second[theirs]);
        !(has_own_sound(ours, theirs, &heard[1]) || has_own_sound(theirs, ours, &heard[0]))
    });
    found
}

/// A stream that came all at once shows nothing of its origin's clock. If the `nth` of the `groups` is of one,
/// dates that by a `copy` which came in real time. Returns whether it did.
fn date_by(groups: &mut [Group], nth: usize, copy: &Group) -> bool {
    let lag = groups[nth].start - copy.start;
    let is_dated = copy.is_saved() && !copy.is_undated;
    if !(groups[nth].is_undated && is_dated && (TimeDelta::ZERO..=LONGEST_RESEND).contains(&lag)) {
        return false;
    }
    let is_joint = |&place: &usize| !groups[place - 1].runs_into(&groups[place]);
    let start = (1..=nth).rfind(is_joint).unwrap_or(0);
    let end = (nth + 1..groups.len()).find(is_joint).unwrap_or(groups.len());
    for group in groups[start..end].iter_mut().filter(|it| it.is_undated) {
        (group.start, group.end) = (group.start - lag, group.end - lag);
        group.is_undated = false;
    }
    true
}

/// The `groups`, less those that one of the `files` has all of, at the same place.
pub fn without_copies(groups: Vec<Group>, files: &[Vec<Group>]) -> Vec<Group> {
    let mut copies = BTreeSet::new();
    for file in files {
        let twins = align(&mut file.clone(), &mut groups.clone());
        let held = twins.into_iter().filter(|&(ours, theirs)| file[ours].holds(&groups[theirs]));
        copies.extend(held.map(|(_, theirs)| groups[theirs].id));
    }
    subset(&groups, |it| !copies.contains(&it.id))
}

/// An origin's clock may have been set between two of its sessions. Looks for groups that are the same
/// among those that lie between the twins that have been `found`.
fn twins_by_another_clock(
    first: &[Group],
    second: &[Group],
    found: &[(usize, usize)],
    share_sound: bool,
) -> Option<Vec<(usize, usize)>> {
    let around = Vec::from_iter(iter::once(None).chain(found.iter().map(Some)).chain([None]));
    around.windows(2).find_map(|around| {
        let start = around[0].map_or((0, 0), |it| (it.0 + 1, it.1 + 1));
        let end = around[1].copied().unwrap_or((first.len(), second.len()));
        let like = surest_likeness(first, second, &[start.0..end.0, start.1..end.1])?;
        let has_same_clocks = |&&(ours, theirs): &&(usize, usize)| {
            first[ours].is_of_session(&first[like.ours])
                && second[theirs].is_of_session(&second[like.theirs])
        };
        // Near ones have been judged already, unless undoing a step has only now brought them near.
        let recurs = |groups: &[Group]| {
            groups.iter().filter(|it| it.picture == first[like.ours].picture).count() > 1
        };
        if !like.is_unique
            || (size(like.lag) <= MAX_LAG && (recurs(first) || recurs(second)))
            || around.iter().flatten().any(has_same_clocks)
        {
            return None;
        }
        let mut moved = second[start.1..end.1].to_vec();
        move_back(&mut moved, like.lag);
        let more = twins(&first[start.0..end.0], &moved, share_sound).into_iter();
        Some(Vec::from_iter(more.map(|it| (start.0 + it.0, start.1 + it.1))))
            .filter(|it| !it.is_empty())
    })
}

/// Where `twins` are far apart, moves the session that has begun since the last, and all after it.
fn undo_steps(first: &mut [Group], second: &mut [Group], twins: &[(usize, usize)]) {
    let mut settled = (0, 0);
    for &(ours, theirs) in twins {
        let lag = second[theirs].start - first[ours].start;
        if size(lag) > MAX_LAG {
            let start = |groups: &[Group], nth: usize| {
                nth - groups[..nth]
                    .iter()
                    .rev()
                    .take_while(|it| it.is_of_session(&groups[nth]))
                    .count()
            };
            let starts = (start(first, ours), start(second, theirs));
            if settled == (0, 0) {
                move_back(second, lag);
            } else if starts.1 < settled.1 || (starts.0 >= settled.0 && lag > TimeDelta::ZERO) {
                // If both have begun, the earlier is put forward, so that it seems to overlap nothing.
                move_back(&mut first[starts.0.max(settled.0)..], TimeDelta::ZERO - lag);
            } else {
                move_back(&mut second[starts.1..], lag);
            }
        }
        settled = (ours + 1, theirs + 1);
    }
}

pub fn move_back(groups: &mut [Group], span: TimeDelta) {
    for group in groups {
        (group.start, group.end) = (group.start - span, group.end - span);
        group.moved_back += span;
    }
}

/// Hashes of a group's picture, and perhaps of its sound.
type Mark = [[u8; 16]; 2];

/// Where each mark is among some groups.
struct Places {
    mark_of: fn(&Group) -> Option<Mark>,
    places: BTreeMap<Mark, Vec<usize>>,
}

impl Places {
    fn by_picture(groups: &[Group]) -> Self {
        Self::new(groups, |it| Some([it.picture?, [0; 16]]))
    }

    fn by_picture_and_sound(groups: &[Group]) -> Self {
        Self::new(groups, |it| Some([it.picture?, it.sound?]))
    }

    fn new(groups: &[Group], mark_of: fn(&Group) -> Option<Mark>) -> Self {
        let mut places = BTreeMap::<_, Vec<_>>::new();
        for (nth, group) in groups.iter().enumerate() {
            mark_of(group).into_iter().for_each(|it| places.entry(it).or_default().push(nth));
        }
        Self { mark_of, places }
    }

    fn of(&self, group: &Group) -> &[usize] {
        (self.mark_of)(group).and_then(|it| self.places.get(&it)).map_or(&[], Vec::as_slice)
    }
}

/// A group of the first folder, and the nearest in time that has the same picture in the second.
struct Likeness {
    ours: usize,
    theirs: usize,
    lag: TimeDelta,
    /// Neither folder has that picture twice.
    is_unique: bool,
    /// No group of the first folder with that picture is nearer to the second's.
    is_mutual: bool,
    is_still: bool,
    has_same_timestamp: bool,
}

impl Likeness {
    /// A slate or a loop has the same picture at many places. Its timestamps and the clocks must then agree.
    fn shows_place(&self, first: &[Group], second: &[Group]) -> bool {
        let is_near = self.has_same_timestamp && size(self.lag) <= MAX_LAG;
        self.is_unique || (is_near && first[self.ours].sound == second[self.theirs].sound)
    }

    /// Those at the same distance in the same two takes stand or fall together.
    fn family(&self, first: &[Group], second: &[Group]) -> (Take, Take, usize) {
        (first[self.ours].id.take, second[self.theirs].id.take, self.ours.wrapping_sub(self.theirs))
    }

    fn overlap<'a>(&self, first: &'a [Group], second: &'a [Group]) -> Overlap<'a> {
        Overlap::around(first, second, (self.ours, self.theirs))
    }
}

/// Whether timestamps and clocks agree that these are two showings of one picture, as of an advert.
fn comes_again(one: &Group, other: &Group) -> bool {
    let is_borne_out = |step| size(step - (other.start - one.start)) <= JITTER;
    one.step_to(other).is_some_and(|step| size(step) > JITTER + JITTER && is_borne_out(step))
}

fn likenesses(first: &[Group], second: &[Group]) -> Vec<Likeness> {
    let places = [first, second].map(Places::by_picture);
    let with_sound = [first, second].map(Places::by_picture_and_sound);
    let likeness = |(ours, group): (usize, &Group)| {
        let is_told_by_sound = with_sound.iter().all(|it| it.of(group).len() == 1);
        let places = if is_told_by_sound { &with_sound } else { &places };
        let [own, others] = places.each_ref().map(|it| it.of(group));
        let has_same_timestamp = |nth: usize| group.due.is_some() && second[nth].due == group.due;
        let lag = |nth: usize| second[nth].start - group.start;
        let recurs = |places: &[usize], at: usize| {
            places.iter().any(|it| (1..=STILL_GROUPS).contains(&it.abs_diff(at)))
        };
        let others_here = others.iter().copied().filter(|&nth| !comes_again(group, &second[nth]));
        let theirs = others_here.min_by_key(|&nth| size(lag(nth)))?;
        Some(Likeness {
            ours,
            theirs,
            lag: lag(theirs),
            is_unique: own.len() == 1 && others.len() == 1,
            is_mutual: own
                .iter()
                .all(|&it| size(second[theirs].start - first[it].start) >= size(lag(theirs))),
            is_still: recurs(own, ours) || recurs(others, theirs),
            has_same_timestamp: has_same_timestamp(theirs),
        })
    };
    first.iter().enumerate().filter_map(likeness).collect()
}

/// Its lag is how far the second origin's clock is ahead, with its feed's delay.
/// `None` unless much of what both have after that is the same: two encoders may begin with one slate.
/// It is one of the groups `within` these places, as are all that it shows to be the same.
fn surest_likeness(
    first: &[Group],
    second: &[Group],
    within: &[Range<usize>; 2],
) -> Option<Likeness> {
    let is_near = |it: &Likeness| size(it.lag) <= MAX_LAG;
    let doubt = |it: &Likeness| {
        // A rehearsal has the same pictures and timestamps too, but at another time.
        let is_plain = is_near(it) && !it.is_still;
        (!is_plain, !it.has_same_timestamp && !is_near(it), !it.is_unique, size(it.lag))
    };
    let mut likely = likenesses(&first[within[0].clone()], &second[within[1].clone()]);
    for it in &mut likely {
        (it.ours, it.theirs) = (it.ours + within[0].start, it.theirs + within[1].start);
    }
    likely.retain(|it| it.shows_place(first, second));
    likely.sort_by_key(doubt);
    let mut seen = BTreeSet::new();
    likely.retain(|it| {
        seen.insert(it.family(first, second)) && {
            let overlap = it.overlap(first, second);
            overlap.lies_within(within) && !overlap.is_unsound()
        }
    });
    let surest = likely.into_iter().min_by_key(|it| !it.overlap(first, second).has_same_sound())?;
    let places = Places::by_picture(second);
    let later = first[surest.ours..].iter().zip(&second[surest.theirs..]);
    let later = later.take_while(|(ours, theirs)| ours.is_closed && theirs.is_closed);
    let shared = later.clone().filter(|(ours, _)| !places.of(ours).is_empty()).count();
    (4 * shared >= later.count()).then_some(surest)
}

/// The places of the groups that both folders have, in order. The clocks must agree.
/// If the folders are known to `share_sound`, still pictures are the same only where their sound is.
fn twins(first: &[Group], second: &[Group], share_sound: bool) -> Vec<(usize, usize)> {
    let mut twins = Vec::<(usize, usize)>::new();
    let likely = likenesses(first, second);
    let placed = likely.iter().filter(|it| it.shows_place(first, second));
    let placed = BTreeSet::from_iter(placed.map(|it| it.family(first, second)));
    for it in likely {
        let longer = first[it.ours].length.max(second[it.theirs].length);
        let is_same = match it.is_still {
            true => size(it.lag) * 2 <= longer && placed.contains(&it.family(first, second)),
            false => size(it.lag) <= MAX_LAG && it.is_mutual,
        };
        if !is_same || twins.last().is_some_and(|last| last.0 >= it.ours || last.1 >= it.theirs) {
            continue;
        }
        let overlap = it.overlap(first, second);
        let needs_sound = it.is_still && share_sound;
        if !overlap.is_unsound() && (!needs_sound || overlap.has_same_sound()) {
            let next = |&places: &_| next_twins(first, second, places);
            let last = twins.last().copied();
            let is_taken =
                |it: &(usize, usize)| last.is_some_and(|last| last.0 >= it.0 || last.1 >= it.1);
            twins.extend(iter::successors(Some(overlap.start.into()), next).skip_while(is_taken));
        }
    }
    twins
}

fn size(span: TimeDelta) -> TimeDelta {
    TimeDelta::micros(span.as_micros().abs())
}
