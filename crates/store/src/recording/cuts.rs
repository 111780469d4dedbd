//! Ends a group at a hole in its feed, if the file goes on with another copy from within that hole.
//! The rest of the group would come too early, and has no keyframe to be decoded from. See journal 7202.

use swarmcast_media::MediaTime;
use swarmcast_proto::TimeDelta;

use super::index::Group;
use super::twins::MAX_LAG;

pub fn cut_at_filled_holes(file: &mut [Group]) {
    for nth in 0..file.len() {
        let (before, [group, later @ ..]) = file.split_at_mut(nth) else { continue };
        let (Some(hole), Some(next)) = (group.open_hole(), later.first()) else { continue };
        let (_, wait) = group.longest_wait;
        if next.folder == group.folder || hole.pictures >= group.pictures.len() {
            continue;
        }
        // Neither may have a twin, but other groups of their takes then show how their clocks differ.
        let kin = before.iter().rev().chain([&*group]).chain(&*later);
        let lead =
            kin.clone().filter(|it| it.id.take == group.id.take).find_map(|it| it.lead_of(next));
        let lead =
            lead.or(kin.filter(|it| it.id.take == next.id.take).find_map(|it| group.lead_of(it)));
        let step = lead.zip(group.due.zip(next.due)).map(|(lead, (own, next))| {
            TimeDelta::micros(MediaTime::from_ticks(next.ticks() - lead).ticks_after(own) * 100 / 9)
        });
        let is_filled = match hole.ends.zip(step) {
            Some((ends, step)) => step < ends,
            // A remuxer has hidden the hole in the timestamps. A still scene has equal pictures everywhere.
            None => group.pictures[hole.pictures..].iter().any(|picture| {
                let has = |it: &&Group| it.pictures.contains(picture);
                let near = later.iter().take_while(|it| it.start <= group.end + wait + MAX_LAG);
                near.filter(has).count() == 1 && before.last().filter(has).is_none()
            }),
        };
        if is_filled {
            group.pictures.truncate(hole.pictures);
            (group.frames, group.length) = (hole.pictures as u32, hole.begins);
            (group.has_jump, group.is_cut) = (false, true);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::super::index::Hole;
    use super::super::join::join;
    use super::super::join::tests::{pictures, take, with_encoders_timestamps};
    use super::*;

    #[test]
    fn what_follows_a_hole_does_not_come_before_another_copy_of_the_hole() {
        for (is_hidden, others, kept) in
            [(false, 6, 7), (true, 6, 7), (false, 8, 37), (true, 8, 37)]
        {
            // One origin's feed loses from early in the fifth group to the middle of the seventh.
            let mut own = take(0, 0..20, 0, |it| it);
            own.drain(6..8);
            own[5].pictures.splice(7.., pictures(7, 50).split_off(20));
            let ends = (!is_hidden).then_some(TimeDelta::millis(4_800));
            own[5].hole = Some(Hole { pictures: 7, begins: TimeDelta::millis(280), ends });
            (own[5].is_closed, own[5].longest_wait.1) = (false, TimeDelta::millis(4_500));
            let other = [take(1, 0..4, 0, |it| it), take(1, others..20, 0, |it| it)].concat();
            let [mut own, mut other] = [own, other].map(with_encoders_timestamps);
            let mut file = join([&mut own, &mut other], 0).main;
            cut_at_filled_holes(&mut file);
            assert!(file.iter().flat_map(|it| &it.pictures).is_sorted_by(|one, next| one < next));
            assert_eq!(file[5].pictures.len(), kept);
        }
    }

    #[test]
    fn a_group_is_not_cut_for_a_moments_wait_though_its_pictures_are_shown_again() {
        let mut file = [take(0, 0..3, 0, |it| it), take(1, 3..6, 0, |it| it - 3)].concat();
        file[2].hole = Some(Hole { pictures: 7, begins: TimeDelta::millis(280), ends: None });
        cut_at_filled_holes(&mut file);
        assert!(!file[2].is_cut);
    }
}
