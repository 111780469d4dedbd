//! Chooses and orders what two folders have only in their logs, as a replay does. See journal 1877.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use swarmcast_proto::TimeDelta;
use swarmcast_server::log::Logs;

use super::index::Group;
use super::slice::Take;

/// Two origins that follow one playlist fetch a segment within this of each other, by their own clocks.
const SAME_FETCH: TimeDelta = TimeDelta::secs(60);

/// Gives each logged group its place, or removes it. Returns a note if that may have cost any video.
pub fn keep_storyline(folders: &mut [Vec<Group>], logs: Logs) -> Option<String> {
    let rendition = folders.iter().flatten().find_map(|it| it.generation);
    let story = logs.storyline(rendition.map_or(0, |it| it.epoch.rendition));
    let places = BTreeMap::from_iter(story.iter().map(|it| it.first).zip(1..));
    let ends = BTreeMap::from_iter(story.iter().map(|it| it.first.epoch.run()).zip(1..));
    // One folder may have begun as a copy of the other.
    keep_best_copies(folders, |it| it.generation);
    // The storyline knows the keyframes of a stream of HLS segments, but not those of the video in them.
    keep_best_copies(folders, |it| Some((it.picture?, it.due?.ticks())).filter(|_| !it.is_saved()));
    let mut left_out = TimeDelta::ZERO;
    for groups in folders {
        groups.retain_mut(|group| {
            let Take::Sent(run) = group.id.take else { return true };
            let place = match group.generation {
                Some(first) => places.get(&first).copied(),
                None => Some(ends.range(..run).map(|(_, &end)| end).max().unwrap_or(0)),
            };
            left_out += if place.is_some() { TimeDelta::ZERO } else { group.length };
            place.map(|it| group.place = it).is_some()
        });
        for stretch in groups.chunk_by_mut(Group::is_next_in_story) {
            stretch[stretch.len() - 1].is_closed = false;
        }
    }
    (left_out > TimeDelta::ZERO).then(|| {
        format!(
            "{:.1} s of the logs was left out, as the other origin may have broadcast the same. \
             One folder with no `rewind` in it is exported whole.",
            left_out.as_secs_f64()
        )
    })
}

/// Of two folders' groups with one `name` and about one date, keeps the fuller, or else the earlier run's.
fn keep_best_copies<N: Ord>(folders: &mut [Vec<Group>], name: impl Fn(&Group) -> Option<N>) {
    let mut copies = BTreeMap::<N, Vec<_>>::new();
    let flaw =
        |it: &Group| (Reverse((it.frames, it.generation.map(|_| it.bytes))), it.id, it.folder);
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
    use super::super::join::join;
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
        let [first, second] = folders;
        let joined = join(second, first);
        assert!(joined.iter().map(|it| it.picture.unwrap()[0]).eq([9, 9, 1, 2, 3, 4]));
        assert!(joined.iter().all(|it| it.frames == 50));
    }
}
