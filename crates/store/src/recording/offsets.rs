//! How far into an export each group comes.

use swarmcast_media::{MediaTime, PictureTime};
use swarmcast_proto::TimeDelta;

use super::index::Group;

/// How far into a whole export each group begins.
pub fn starts(groups: &[Group]) -> Vec<TimeDelta> {
    let has_pictures = groups.iter().any(|it| !it.is_lone_sound);
    let (mut starts, mut start, mut last) = (Vec::new(), TimeDelta::ZERO, None);
    // Sound with no picture is in a file of its own, and counts with the group after it.
    for (nth, group) in
        groups.iter().enumerate().filter(|(_, it)| !(has_pictures && it.is_lone_sound))
    {
        if let Some(last) = last.replace(group) {
            start += step(last, group).or(splice(last, group)).unwrap_or(last.length);
        }
        starts.resize(nth + 1, start);
    }
    starts.resize(groups.len(), start + last.map_or(TimeDelta::ZERO, |it| it.length));
    starts
}

/// From one keyframe to the next by their timestamps, unless those have jumped.
pub fn step(group: &Group, next: &Group) -> Option<TimeDelta> {
    let lead = group.lead_of(next);
    let due = MediaTime::from_ticks(next.due?.ticks() - lead.unwrap_or(0));
    let earlier = PictureTime { came: group.start, due: group.due? };
    // Input that came with no pacing has only its own length to go by.
    let arrivals = [Some(next.start), lead.map(|_| group.start + group.length)];
    let is_slide = lead.is_some() && group.frames == 1;
    let mut times = arrivals.into_iter().flatten().map(|came| PictureTime { came, due });
    (times.any(|it| it.follows_in_time(earlier, is_slide)))
        .then(|| TimeDelta::micros(due.ticks_after(earlier.due) * 100 / 9))
}

/// The same across the pause that MPEG-TS is given between two encoders.
fn splice(group: &Group, next: &Group) -> Option<TimeDelta> {
    let ticks = group.splice_due?.ticks_after(group.due?);
    (group.lead_of(next).is_none() && !group.has_jump)
        .then(|| TimeDelta::micros(ticks.max(0) * 100 / 9))
}
