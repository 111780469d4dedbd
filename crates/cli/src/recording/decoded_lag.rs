//! Has ffmpeg line two encoders' folders up where the sizes of their pictures do not. See journals 2608 and 3103.

use std::collections::BTreeMap;

use anyhow::Result;
use swarmcast_proto::{Instant, TimeDelta};
use swarmcast_server::{Excerpt, Likeness};

use super::encoder_lag::{REACH, lag_at_end};
use super::folder_reader::Choice;
use super::index::{Changeover, Group, GroupId};
use super::primer::Primer;
use super::sequels::Folder;
use super::unmatched::Pair;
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
    let judged = joints.iter().zip(judge_all(folders, choice, &joints)?);
    let found = BTreeMap::from_iter(
        judged.filter_map(|(joint, changeover)| Some((joint.sides[0].last()?.id, changeover?))),
    );
    lists.iter_mut().flatten().for_each(|it| it.changeover = found.get(&it.id).copied());
    Ok(())
}

/// How much later the second of each pair is dated than the same moments in the first. Their time in
/// common is tried in three places. One that is sure will do, or else all must bear the clocks out.
pub fn decoded_lags(
    folders: &[Folder],
    choice: Choice,
    pairs: &[Pair],
) -> Result<Vec<Option<TimeDelta>>> {
    let (mut sure, mut agrees) = (vec![None; pairs.len()], vec![None; pairs.len()]);
    for halves_back in 0..3 {
        let open = (0..pairs.len()).filter(|&nth| sure[nth].is_none());
        let (places, joints): (Vec<_>, Vec<_>) =
            open.filter_map(|nth| Some((nth, Joint::within(pairs[nth], halves_back)?))).unzip();
        let judged = joints.iter().zip(judge_all(folders, choice, &joints)?);
        for (nth, (joint, changeover)) in places.into_iter().zip(judged) {
            *agrees[nth].get_or_insert(true) &= changeover.is_none();
            if let Some(Changeover::LinedUp(_, after)) = changeover {
                sure[nth] = Some(joint.by_clocks - after);
            }
        }
    }
    let by_clocks = agrees.into_iter().map(|it| (it == Some(true)).then_some(TimeDelta::ZERO));
    Ok(sure.into_iter().zip(by_clocks).map(|(sure, by_clocks)| sure.or(by_clocks)).collect())
}

fn judge_all(
    folders: &[Folder],
    choice: Choice,
    joints: &[Joint],
) -> Result<Vec<Option<Changeover>>> {
    let mut judged = Vec::new();
    for joints in joints.chunks(JOINTS_AT_ONCE) {
        let mut bytes = BTreeMap::new();
        for (nth, folder) in folders.iter().enumerate() {
            let groups = joints.iter().flat_map(|it| it.sides).flatten();
            bytes.append(&mut read(folder, choice, groups.filter(|it| it.folder == nth))?);
        }
        judged.extend(joints.iter().map(|it| it.judge(&bytes)));
    }
    Ok(judged)
}

/// Those of a stretch that are from so long `before` a `time` to a reach after it.
fn near(groups: &[Group], time: Instant, before: TimeDelta) -> Option<&[Group]> {
    let first = groups.partition_point(|it| it.end < time - before);
    groups.get(first..groups.partition_point(|it| it.start <= time + REACH))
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
        let sides = [near(ours, ours.last()?.end, REACH)?, near(theirs, next.start, REACH * 2)?];
        lag_at_end(ours, theirs).is_none().then_some(Self { sides, next, by_clocks })
    }

    /// As if the plan changed encoder so many halves of their time in common before the end of that.
    fn within([ours, theirs]: Pair<'a>, halves_back: i64) -> Option<Self> {
        let (start, end) =
            (ours[0].start.max(theirs[0].start), ours.last()?.end.min(theirs.last()?.end));
        let back = TimeDelta::micros((end - start - REACH).as_micros() * halves_back / 2);
        (back >= TimeDelta::ZERO).then_some(())?;
        let ours = &ours[..ours.partition_point(|it| it.start < end - back)];
        let last = ours.last()?;
        let sides = [near(ours, last.end, REACH)?, near(theirs, last.start, REACH * 2)?];
        let next = sides[1].iter().rfind(|it| it.start <= last.start).or(sides[1].first())?;
        Some(Self { sides, next, by_clocks: next.start - last.start })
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
