//! Has ffmpeg line two encoders' folders up where the sizes of their pictures do not. See journals 2608 and 3103.

use std::collections::BTreeMap;

use anyhow::Result;
use swarmcast_proto::TimeDelta;
use swarmcast_server::{Excerpt, Likeness};

use super::encoder_lag::{REACH, lag_at_end};
use super::folder_reader::Choice;
use super::index::{Changeover, Group, GroupId};
use super::primer::Primer;
use super::sequels::Folder;
use super::video;

/// The video of so many joints is held in memory together.
const JOINTS_AT_ONCE: usize = 16;
/// Arrivals put the clocks' answer this far out.
const JITTER: TimeDelta = TimeDelta::millis(300);
/// Another lag is believed only if none within this of the clocks' can be true.
const USUAL_LAG: TimeDelta = TimeDelta::secs(1);

/// Where a plan changes from one encoder to another.
struct Joint<'a> {
    /// The last groups of the one, and those of the other that are dated near them.
    sides: [&'a [Group]; 2],
    next: &'a Group,
    /// How long after the one's last group the plan has the `next` begin.
    by_clocks: TimeDelta,
}

/// Gives a [`Group::changeover`] to those in the folders' `lists` at which the `plan` went by the clocks.
pub fn judge_changeovers(
    folders: &[Folder],
    choice: Choice,
    lists: &mut [Vec<Group>],
    plan: &[Group],
) -> Result<()> {
    let joints =
        Vec::from_iter(plan.windows(2).filter_map(|it| Joint::between(&it[0], &it[1], lists)));
    let mut found = BTreeMap::new();
    for joints in joints.chunks(JOINTS_AT_ONCE) {
        let mut bytes = BTreeMap::new();
        for (nth, folder) in folders.iter().enumerate() {
            let groups = joints.iter().flat_map(|it| it.sides).flatten();
            bytes.append(&mut read(folder, choice, groups.filter(|it| it.folder == nth))?);
        }
        found.extend(
            joints.iter().filter_map(|it| Some((it.sides[0].last()?.id, it.judge(&bytes)?))),
        );
    }
    lists.iter_mut().flatten().for_each(|it| it.changeover = found.get(&it.id).copied());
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
        let (by_clocks, is_after) = (next.start - last.start, next.start >= last.end);
        let [ours, theirs] = [last, next].map(|group| {
            let mut stretches = lists[group.folder].split_inclusive(|it| !it.is_closed);
            stretches.find_map(|all| Some((all, all.iter().find(|it| it.id == group.id)?)))
        });
        let ((ours, last), (theirs, next)) = (ours?, theirs?);
        // The clocks leave nothing out, and whatever both have is something that came again.
        if is_after && theirs[0].id == next.id {
            return None;
        }
        let by_clocks = by_clocks - (ours.last()?.start - last.start);
        let near = |groups: &'a [Group], time, before: TimeDelta| {
            let first = groups.partition_point(|it| it.end < time - before);
            groups.get(first..groups.partition_point(|it| it.start <= time + REACH))
        };
        let sides = [near(ours, ours.last()?.end, REACH)?, near(theirs, next.start, REACH * 2)?];
        lag_at_end(ours, theirs).is_none().then_some(Self { sides, next, by_clocks })
    }

    /// `None` if the clocks may decide, since what they leave out looks and sounds like what they keep.
    fn judge(&self, bytes: &BTreeMap<GroupId, Vec<u8>>) -> Option<Changeover> {
        let Some((likeness, at_no_lag)) = self.compare(bytes) else {
            return Some(Changeover::Unsure);
        };
        let around = |span| self.by_clocks - at_no_lag - span..=self.by_clocks - at_no_lag + span;
        match likeness.sure_lag(around(USUAL_LAG)) {
            Some(lag) => Some(Changeover::LinedUp(self.next.id, at_no_lag + lag)),
            None => (!likeness.agrees_at(around(JITTER))).then_some(Changeover::Unsure),
        }
    }

    /// With how long after the one's last group the next would begin, if the two sides began together.
    fn compare(&self, bytes: &BTreeMap<GroupId, Vec<u8>>) -> Option<(Likeness, TimeDelta)> {
        let [own, other] = self.sides.map(|groups| {
            let bytes = groups.iter().flat_map(|it| &bytes[&it.id]).copied().collect();
            Some(Excerpt { bytes, zero: groups.first()?.due?, begins_at_zero: true })
        });
        let (own, other, last) = (own?, other?, self.sides[0].last()?);
        let ticks = self.next.due?.ticks_after(other.zero) - last.due?.ticks_after(own.zero);
        Some((Likeness::of(&own, &other)?, TimeDelta::millis(ticks / 90)))
    }
}
