//! Has ffmpeg line two encoders' folders up where the sizes of their pictures do not. See journal 2608.

use std::collections::BTreeMap;

use anyhow::Result;
use swarmcast_proto::TimeDelta;
use swarmcast_server::{Excerpt, lag_by_decoding};

use super::encoder_lag::{REACH, lag_at_end};
use super::folder_reader::Choice;
use super::index::{Group, GroupId};
use super::primer::Primer;
use super::sequels::Folder;
use super::video;

/// Their video is held in memory together, so any further joints go by the clocks.
const MOST_JOINTS: usize = 16;

/// Where a plan changes from one encoder to another.
struct Joint<'a> {
    /// The last groups of the one, and those of the other that are dated near them.
    sides: [&'a [Group]; 2],
    next: &'a Group,
}

/// Gives a [`Group::neighbour`] to those in the folders' `lists` at which the `plan` went by the clocks.
pub fn find_neighbours(
    folders: &[Folder],
    choice: Choice,
    lists: &mut [Vec<Group>],
    plan: &[Group],
) -> Result<()> {
    let joints = Vec::from_iter(
        plan.windows(2).filter_map(|it| Joint::between(&it[0], &it[1], lists)).take(MOST_JOINTS),
    );
    let mut bytes = BTreeMap::new();
    for (nth, folder) in folders.iter().enumerate() {
        let groups = joints.iter().flat_map(|it| it.sides).flatten().filter(|it| it.folder == nth);
        bytes.append(&mut read(folder, choice, groups)?);
    }
    let found = BTreeMap::from_iter(joints.iter().filter_map(|it| it.measure(&bytes)));
    lists.iter_mut().flatten().for_each(|it| it.neighbour = found.get(&it.id).copied());
    Ok(())
}

fn read<'a>(
    folder: &Folder,
    choice: Choice,
    groups: impl Iterator<Item = &'a Group>,
) -> Result<BTreeMap<GroupId, Vec<u8>>> {
    let mut wanted = BTreeMap::from_iter(groups.map(|it| (it.id, Vec::new())));
    let (mut id, mut primer) = (None, Primer::default());
    if !wanted.is_empty() {
        video::read(folder, choice, |mut slice| {
            id = if slice.part.keyframe { Some(GroupId::after(id, &slice)) } else { id };
            let bytes = id.and_then(|it| wanted.get_mut(&it));
            primer.push(&mut slice, bytes.is_some());
            bytes.into_iter().for_each(|it| it.extend(&slice.part.bytes));
            Ok(())
        })?;
    }
    Ok(wanted)
}

impl<'a> Joint<'a> {
    fn between(last: &Group, next: &Group, lists: &'a [Vec<Group>]) -> Option<Self> {
        let is_change = last.folder != next.folder && last.lead_of(next).is_none();
        (is_change && last.is_saved() && next.is_saved()).then_some(())?;
        let [ours, theirs] = [last, next].map(|group| {
            let mut stretches = lists[group.folder].split_inclusive(|it| !it.is_closed);
            stretches.find_map(|all| Some((all, all.iter().find(|it| it.id == group.id)?)))
        });
        let ((ours, _), (theirs, next)) = (ours?, theirs?);
        let near = |groups: &'a [Group], time, before: TimeDelta| {
            let first = groups.partition_point(|it| it.end < time - before);
            groups.get(first..groups.partition_point(|it| it.start <= time + REACH))
        };
        let sides = [near(ours, ours.last()?.end, REACH)?, near(theirs, next.start, REACH * 2)?];
        lag_at_end(ours, theirs).is_none().then_some(Self { sides, next })
    }

    /// Its last group before the change, and that one's neighbour.
    fn measure(
        &self,
        bytes: &BTreeMap<GroupId, Vec<u8>>,
    ) -> Option<(GroupId, (GroupId, TimeDelta))> {
        let [own, other] = self.sides.map(|groups| {
            let bytes = groups.iter().flat_map(|it| &bytes[&it.id]).copied().collect();
            Some(Excerpt { bytes, zero: groups.first()?.due? })
        });
        let (own, other, last) = (own?, other?, self.sides[0].last()?);
        let ticks = self.next.due?.ticks_after(other.zero) - last.due?.ticks_after(own.zero);
        Some((
            last.id,
            (self.next.id, TimeDelta::millis(ticks / 90) + lag_by_decoding(&own, &other)?),
        ))
    }
}
