//! Reads the sound around each place where a plan changes to the other folder's copy of a stream.
//! See journal 3107.

use std::collections::BTreeMap;

use anyhow::Result;
use swarmcast_media::{GroupSound, SoundJoint};

use super::folder::Folder;
use super::folder_reader::Choice;
use super::index::{Group, GroupId};
use super::video;

/// Two copies of a group that begin with so many equal bytes are of one muxer, and need no mending.
const SAME_BYTES: usize = 1_024;

/// A group, and the bytes of its parts.
type ReadGroup = (GroupId, Vec<u8>);

/// By the place in the `plan` of the group before each.
pub fn sound_joints(
    plan: &[Group],
    folders: &[Folder],
    choice: Choice,
) -> Result<BTreeMap<usize, SoundJoint>> {
    let mut joints =
        BTreeMap::from_iter(plan.windows(2).enumerate().filter_map(|(place, pair)| {
            let is_change = pair[0].folder != pair[1].folder && pair.iter().any(Group::is_saved);
            let lead = pair[0].lead_of(&pair[1]).filter(|_| is_change && pair[0].is_closed)?;
            Some((place, (SoundJoint { lead, ..SoundJoint::default() }, [Vec::new(), Vec::new()])))
        }));
    for (nth, folder) in folders.iter().enumerate() {
        let places = [0, 1].map(|copy| {
            let own = joints.keys().filter(|&it| plan[it + copy].folder == nth);
            BTreeMap::from_iter(own.map(|&it| (plan[it + copy].id, it)))
        });
        if places.iter().all(BTreeMap::is_empty) {
            continue;
        }
        read_pairs(folder, choice, |before, (id, bytes)| {
            let before = before.filter(|(last, _)| last.take == id.take);
            for (copy, id) in [before.map(|(id, _)| id), Some(id)].into_iter().enumerate() {
                let found = id.and_then(|id| joints.get_mut(places[copy].get(id)?));
                let Some((joint, starts)) = found else { continue };
                let earlier = before.map_or(&[][..], |(_, bytes)| bytes);
                joint.around[copy] = GroupSound::of(&[earlier, bytes].concat());
                starts[copy] = bytes[..bytes.len().min(SAME_BYTES)].to_vec();
                if copy == 1 {
                    joint.next = GroupSound::of(bytes);
                }
            }
        })?;
    }
    let is_ts = |start: &[u8]| start.first() == Some(&swarmcast_media::ts::SYNC);
    joints.retain(|_, (_, [one, other])| one != other || !is_ts(one));
    Ok(joints.into_iter().map(|(place, (joint, _))| (place, joint)).collect())
}

/// Shows `visit` each group, with the one before.
fn read_pairs(
    folder: &Folder,
    choice: Choice,
    mut visit: impl FnMut(Option<&ReadGroup>, &ReadGroup),
) -> Result<()> {
    let (mut before, mut open) = (None, None::<ReadGroup>);
    video::read(folder, choice, |slice| {
        if slice.part.keyframe {
            open.iter().for_each(|it| visit(before.as_ref(), it));
            let id = GroupId::after(open.as_ref().map(|&(id, _)| id), &slice);
            before = open.replace((id, Vec::new()));
        }
        open.iter_mut().for_each(|(_, bytes)| bytes.extend(&slice.part.bytes));
        Ok(())
    })?;
    open.iter().for_each(|it| visit(before.as_ref(), it));
    Ok(())
}
