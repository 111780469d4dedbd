//! Which objects a viewer needs next.

use swarmcast_proto::{Epoch, GenerationId, TimeDelta};

use super::name::OldObject;
use crate::log::{Group, Index};

/// An edge counts each request as one of the smallest live objects, so none may be larger.
pub const MAX_OBJECT_BYTES: u64 = 152_000;
/// Those of one lease.
const MOST_OBJECTS: usize = 64;
/// The same keyframe is dated within this much in every rendition.
const SAME_KEYFRAME: TimeDelta = TimeDelta::millis(250);
/// A lease reaches this far beyond the place sought. Many seek again at once.
const FIRST_LENGTH: TimeDelta = TimeDelta::secs(2);
const LATER_LENGTH: TimeDelta = TimeDelta::millis(5_500);

/// Where a viewer wants to play from.
#[derive(Clone, Copy, Debug)]
pub enum Place {
    /// The last keyframe by this date, or if that is in a gap the first after it.
    At(TimeDelta),
    /// Whatever follows this generation, which may be the next run.
    After(GenerationId),
}

/// The next objects and their lengths, in `rendition` as soon as a keyframe allows. There are none at the end.
pub fn plan(index: &Index, place: Place, rendition: u8) -> Vec<(OldObject, u64)> {
    let Some((start, length)) = start_of(index, place, rendition) else { return Vec::new() };
    let (mut objects, mut planned) = (Vec::new(), TimeDelta::ZERO);
    let replaced = replacement(index, start.epoch, rendition).map(|[own, _]| own);
    let groups = index.groups_from(start);
    for group in groups.take_while(|it| it.first.seq <= start.seq || Some(it.first) != replaced) {
        objects.extend(cut(index, &group).filter(|(it, _)| it.first.seq + it.count > start.seq));
        planned += group.length;
        if planned >= length || objects.len() >= MOST_OBJECTS {
            break;
        }
    }
    objects.truncate(MOST_OBJECTS);
    objects
}

fn cut(index: &Index, group: &Group) -> impl Iterator<Item = (OldObject, u64)> {
    let mut objects: Vec<(OldObject, u64)> = Vec::new();
    for entry in index.entries(group.first, group.count).unwrap_or_default() {
        let (first, len) = (GenerationId { seq: entry.seq, ..group.first }, u64::from(entry.len));
        match objects.last_mut() {
            Some((object, bytes)) if *bytes + len <= MAX_OBJECT_BYTES => {
                object.count += 1;
                *bytes += len;
            }
            _ => objects.push((OldObject { first, count: 1 }, len)),
        }
    }
    objects.into_iter()
}

/// The first generation, and how much to play from the start of its group.
fn start_of(index: &Index, place: Place, rendition: u8) -> Option<(GenerationId, TimeDelta)> {
    let epochs = nearest_epochs(index, rendition);
    match place {
        Place::At(date) => {
            let groups = || epochs.iter().filter_map(|&epoch| index.group_at(epoch, date));
            // Where two runs overlap, viewers were watching the later.
            let group = groups().rfind(|it| it.date <= date).or_else(|| groups().next())?;
            Some((group.first, (date - group.date).max(TimeDelta::ZERO) + FIRST_LENGTH))
        }
        Place::After(last) => {
            let Some(group) = index.groups_from(last.next()).next() else {
                let mut later = epochs.into_iter().filter(|it| it.run() > last.epoch.run());
                let first = |epoch| match index.last_shared_keyframe(last.epoch, epoch) {
                    Some([_, played]) => index.groups_from(played).nth(1),
                    None => index.groups_from(GenerationId { epoch, seq: 0 }).next(),
                };
                return Some((later.find_map(first)?.first, LATER_LENGTH));
            };
            if group.first.seq <= last.seq {
                return Some((last.next(), LATER_LENGTH));
            }
            if let Some([own, later]) = replacement(index, last.epoch, rendition)
                && own == group.first
            {
                return Some((later, LATER_LENGTH));
            }
            let other = epochs.iter().find(|&&it| it.run() == last.epoch.run() && it != last.epoch);
            let twin = other.and_then(|&epoch| index.group_at(epoch, group.date + SAME_KEYFRAME));
            let is_same =
                |it: &Group| (it.date - group.date).max(group.date - it.date) <= SAME_KEYFRAME;
            Some((twin.filter(is_same).unwrap_or(group).first, LATER_LENGTH))
        }
    }
}

/// A run that gave way broke off within a group. If a later run has all of that, these are its keyframe in each.
fn replacement(index: &Index, epoch: Epoch, rendition: u8) -> Option<[GenerationId; 2]> {
    let broken_off = index.groups_from(index.last_of(epoch)?).next()?;
    let later = nearest_epochs(index, rendition).into_iter().filter(|it| it.run() > epoch.run());
    later
        .filter_map(|it| index.last_shared_keyframe(epoch, it))
        .find(|&[own, twin]| own == broken_off.first && index.groups_from(twin).nth(1).is_some())
}

/// For each run, oldest first, its rendition that is nearest to the one wanted.
fn nearest_epochs(index: &Index, rendition: u8) -> Vec<Epoch> {
    let all = Vec::from_iter(index.epochs());
    let runs = all.chunk_by(|one, other| one.run() == other.run());
    runs.filter_map(|run| run.iter().copied().min_by_key(|it| it.rendition.abs_diff(rendition)))
        .collect()
}
