//! Which objects a viewer needs next.

use swarmcast_proto::{GenerationId, TimeDelta};

use super::name::OldObject;
use crate::log::{Group, Index};

/// An edge counts each request as one of the smallest live objects, so none may be larger.
pub const MAX_OBJECT_BYTES: u64 = 152_000;
/// Those of one lease.
const MOST_OBJECTS: usize = 64;
/// A lease reaches this far beyond the place sought. Many seek again at once.
const FIRST_LENGTH: TimeDelta = TimeDelta::secs(2);
const LATER_LENGTH: TimeDelta = TimeDelta::millis(5_500);

/// Where a viewer wants to play from.
#[derive(Clone, Copy, Debug)]
pub enum Place {
    /// The last keyframe by this date, or if that is in a gap the first after it.
    At(TimeDelta),
    /// The same, but in a gap the last before it.
    AtOrBefore(TimeDelta),
    /// Whatever follows this generation, which may be the next run.
    After(GenerationId),
}

/// The next objects and their lengths, in `rendition` as soon as a keyframe allows. There are none at the end.
pub fn plan(index: &Index, place: Place, rendition: u8) -> Vec<(OldObject, u64)> {
    let Some(Start { at, within, length }) = start_of(index, place, rendition) else {
        return Vec::new();
    };
    let (mut objects, mut planned) = (Vec::new(), TimeDelta::ZERO);
    let begun = within.and_then(|id| index.group_near(id));
    let mut groups = begun.iter().chain(index.storyline(rendition).groups().skip(at)).peekable();
    let Some(start) = within.or(groups.peek().map(|it| it.first)) else { return objects };
    for group in groups.take_while(|it| it.first.epoch == start.epoch) {
        objects.extend(cut(index, group).filter(|(it, _)| it.first.seq + it.count > start.seq));
        planned += group.length;
        if planned >= length || objects.len() >= MOST_OBJECTS {
            break;
        }
    }
    objects.truncate(MOST_OBJECTS);
    objects
}

/// The rest of the newest group, for a viewer who has had all before it. While video still comes, each
/// viewer would get other objects, which no cache could share. So this is for a break.
pub fn unfinished_group(index: &Index, place: Place) -> Vec<(OldObject, u64)> {
    let Place::After(last) = place else { return Vec::new() };
    let is_newest_run = index.epochs().next_back().is_some_and(|it| it.run() == last.epoch.run());
    let group = index.last_of(last.epoch).and_then(|it| index.group_near(it));
    let group = group.filter(|it| is_newest_run && it.first.seq.saturating_sub(1) <= last.seq);
    let objects = group.iter().flat_map(|it| cut(index, it));
    objects.filter(|(it, _)| it.first.seq + it.count - 1 > last.seq).take(MOST_OBJECTS).collect()
}

/// Whether there is video of this `date`.
pub fn holds(index: &Index, date: TimeDelta) -> bool {
    index.storyline(0).groups().any(|it| (it.date..it.date + it.length).contains(&date))
}

fn cut(index: &Index, group: &Group) -> impl Iterator<Item = (OldObject, u64)> {
    let mut objects: Vec<(OldObject, u64)> = Vec::new();
    for entry in index.entries(group.first, group.count).unwrap_or_default() {
        let (id, len) = (GenerationId { seq: entry.seq, ..group.first }, u64::from(entry.len));
        let term = index.term_at(id).expect("it is in the chain");
        match objects.last_mut() {
            Some((object, bytes)) if *bytes + len <= MAX_OBJECT_BYTES => {
                *object = OldObject::new(object.first, object.count + 1, term);
                *bytes += len;
            }
            _ => objects.push((OldObject::new(id, 1, term), len)),
        }
    }
    objects.into_iter()
}

struct Start {
    /// The next generation of a group that the viewer has begun. The rest of that comes first.
    within: Option<GenerationId>,
    /// The place in the storyline of the next group.
    at: usize,
    /// How much to play from the start of the first group.
    length: TimeDelta,
}

fn start_of(index: &Index, place: Place, rendition: u8) -> Option<Start> {
    let story = index.storyline(rendition);
    let last = match place {
        Place::After(last) => last,
        Place::At(date) | Place::AtOrBefore(date) => {
            let at = story.groups().rposition(|it| (it.date..it.date + it.length).contains(&date));
            let goes_back = matches!(place, Place::AtOrBefore(_));
            let at = at.or_else(|| story.groups().rposition(|it| goes_back && it.date <= date));
            let at = at.or_else(|| story.groups().position(|it| it.date >= date))?;
            let group = story.groups().nth(at)?;
            let before = (date - group.date).max(TimeDelta::ZERO).min(group.length);
            return Some(Start { within: None, at, length: before + FIRST_LENGTH });
        }
    };
    let (within, at) = match index.group_near(last) {
        Some(group) if group.first.seq <= last.seq => {
            let places = story.around(group)?;
            // A group that is in the storyline in no form is the newest, and may yet grow.
            let is_closed = places.start < story.groups().len();
            let has_more = is_closed && last.seq < group.first.seq + group.count - 1;
            (has_more.then(|| last.next()), places.end)
        }
        // What it played last has left the window.
        Some(next) => (None, story.around(next)?.start),
        None => (None, story.groups().position(|it| it.first.epoch.run() >= last.epoch.run())?),
    };
    Some(Start { within, at, length: LATER_LENGTH })
}
