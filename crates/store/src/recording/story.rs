//! Orders the epochs of the log, which overlap if their origins were parted, as a replay does. See journal 1877.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use crate::log::Logs;
use swarmcast_proto::TimeDelta;

use super::index::{Group, subset};
use super::slice::Take;

/// Two origins that follow one playlist fetch a segment within this of each other, by their own clocks.
const SAME_FETCH: TimeDelta = TimeDelta::secs(60);

/// Gives each logged group its place. Takes out those that have none, and returns them folder by folder.
pub fn keep_storyline(folders: &mut [Vec<Group>], logs: Logs) -> Vec<Vec<Group>> {
    let rendition = folders.iter().flatten().find_map(|it| it.generation);
    let story = logs.storyline(rendition.map_or(0, |it| it.epoch.rendition));
    let places = BTreeMap::from_iter(story.iter().map(|it| it.first).zip(1..));
    let ends = BTreeMap::from_iter(story.iter().map(|it| it.first.epoch.run()).zip(1..));
    // The storyline knows the keyframes of a stream of HLS segments, but not those of the video in them.
    keep_best_copies(folders);
    let place_of = |group: &Group| match (group.id.take, group.generation) {
        (Take::Saved { .. }, _) => Some(0),
        (_, Some(first)) => places.get(&first).copied(),
        (Take::Sent(run), None) => Some(ends.range(..run).map(|(_, &end)| end).max().unwrap_or(0)),
    };
    let mut untold = Vec::new();
    for groups in folders {
        untold.push(subset(groups, |it| place_of(it).is_none()));
        groups.retain_mut(|group| place_of(group).map(|it| group.place = it).is_some());
        for stretch in groups.chunk_by_mut(Group::is_next_in_story) {
            stretch[stretch.len() - 1].is_closed = false;
        }
    }
    untold
}

/// Of two folders' groups with one keyframe, one timestamp and about one date, keeps the fuller, or else the earlier run's.
fn keep_best_copies(folders: &mut [Vec<Group>]) {
    let name = |it: &Group| {
        Some((it.picture?, it.due?.ticks())).filter(|_| !it.is_saved() && it.generation.is_none())
    };
    let mut copies = BTreeMap::<_, Vec<_>>::new();
    let flaw = |it: &Group| (Reverse(it.frames), it.id, it.folder);
    for group in folders.iter().flatten() {
        if let Some(name) = name(group) {
            copies.entry(name).or_default().push((group.start, flaw(group)));
        }
    }
    for groups in folders {
        groups.retain(|group| {
            let near = group.start - SAME_FETCH..group.start + SAME_FETCH;
            let mut rivals = name(group).into_iter().flat_map(|it| &copies[&it]);
            !rivals.any(|(start, rival)| {
                near.contains(start) && rival.2 != group.folder && *rival < flaw(group)
            })
        });
    }
}

#[cfg(test)]
mod tests {
    use swarmcast_media::MediaTime;
    use swarmcast_proto::{Epoch, Instant};

    use super::super::index::GroupId;
    use super::*;

    #[test]
    fn a_segment_that_both_origins_logged_is_kept_once_and_an_advert_each_time() {
        let run = |folder: usize, segments: &[u8]| {
            let take = Take::Sent(Epoch { count: folder as u64, ..Epoch::default() });
            Vec::from_iter((0..).zip(segments).map(|(nth, &segment)| Group {
                picture: Some([segment; 16]),
                due: Some(MediaTime::from_ticks(segment.into())),
                frames: 50,
                ..Group::new(folder, GroupId { take, came: Instant::ZERO, nth })
            }))
        };
        let mut folders = [run(0, &[9, 9, 1, 2, 3]), run(1, &[2, 3, 4])];
        folders[0][4].frames = 25;
        keep_storyline(&mut folders, Logs::default());
        let joined = folders.concat();
        assert!(joined.iter().map(|it| it.picture.unwrap()[0]).eq([9, 9, 1, 2, 3, 4]));
        assert!(joined.iter().all(|it| it.frames == 50));
    }
}
