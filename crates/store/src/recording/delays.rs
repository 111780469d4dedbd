//! Tells a feed's lasting delay from a difference of clocks. See journal 6113.
//!
//! Either makes one folder's copy later than another's. Only a delay also shows within the late folder,
//! as a stall that its timestamps do not account for, or comes after the two clocks have agreed.

use std::collections::{BTreeMap, BTreeSet};

use swarmcast_proto::{Instant, TimeDelta};

use super::index::Group;
use super::resends::LONGEST_RESEND;

/// Two connections of one encoder are this nearly as prompt.
const JITTER: TimeDelta = TimeDelta::secs(1);

/// When a copy of a group came, and how far its feed had fallen behind by then.
#[derive(Clone, Copy)]
struct Arrival {
    start: Instant,
    behind: TimeDelta,
}

/// Moves back the groups that a feed delivered late, by as much as a prompter copy bears out.
pub fn undo_delays(folders: &mut [Vec<Group>]) {
    undo_stalls(folders);
    for own in 0..folders.len() {
        for other in (0..folders.len()).filter(|&it| it != own) {
            let [own, other] = folders.get_disjoint_mut([own, other]).expect("they differ");
            undo_late_starts(own, other);
        }
    }
}

/// A take that is late from its start shows no stall. But nobody sets a clock away from one that it
/// agreed with, so once a group has come with its copy, a later take's lag is a delay.
fn undo_late_starts(groups: &mut [Group], other: &[Group]) {
    let (own, copies, mut have_agreed) = (unique_starts(groups), unique_starts(other), false);
    for take in groups.chunk_by_mut(|one, next| one.id.take == next.id.take) {
        let lag_of = |group: &Group| {
            let picture = group.picture.as_ref()?;
            Some(*own.get(picture)? - *copies.get(picture)?)
        };
        let Some(lag) = take.iter().filter_map(lag_of).min() else { continue };
        // If it were an advert that came again, a folder that was recording then would have it twice.
        let is_one_showing = || {
            let mut shared = take.iter().filter(|it| lag_of(it).is_some());
            shared.any(|own| other.iter().any(|it| (it.start..it.end).contains(&own.start)))
        };
        if have_agreed && JITTER < lag && lag <= LONGEST_RESEND && is_one_showing() {
            take.iter_mut().for_each(|it| (it.start, it.end) = (it.start - lag, it.end - lag));
        }
        have_agreed |= (TimeDelta::ZERO - JITTER..=JITTER).contains(&lag);
    }
}

/// When each keyframe came that one folder's `groups` have saved just once, and in real time.
fn unique_starts(groups: &[Group]) -> BTreeMap<[u8; 16], Instant> {
    let mut starts = BTreeMap::new();
    for group in groups.iter().filter(|it| it.is_saved()) {
        let Some(picture) = group.picture else { continue };
        let start = (!group.is_undated).then_some(group.start);
        starts.entry(picture).and_modify(|it| *it = None).or_insert(start);
    }
    starts.into_iter().filter_map(|(picture, start)| Some((picture, start?))).collect()
}

/// For a feed that stalled and stayed late.
fn undo_stalls(folders: &mut [Vec<Group>]) {
    let behind = Vec::from_iter(folders.iter().map(|it| lasting_delays(it)));
    let earliest = earliest_arrivals(folders, &behind);
    for (groups, behind) in folders.iter_mut().zip(behind) {
        let mut all = Vec::from_iter(groups.iter_mut().zip(behind));
        for spell in all.split_mut(|(group, behind)| *behind <= JITTER || !group.is_saved()) {
            let lag = |(group, behind): &(&mut Group, TimeDelta)| {
                let copy = earliest.get(&group.picture?)?;
                let lag = group.start - copy.start;
                // A stall that both copies had was the encoder's own.
                let is_delay = JITTER < lag && lag <= *behind - copy.behind + JITTER;
                Some(if is_delay { lag } else { TimeDelta::ZERO })
            };
            let lags = Vec::from_iter(spell.iter().map(lag));
            // A group with no copy goes by the last that has one, or else by the first.
            let mut known = lags.iter().find_map(|it| *it).unwrap_or(TimeDelta::ZERO);
            for ((group, behind), lag) in spell.iter_mut().zip(lags) {
                known = lag.unwrap_or(known);
                let delay = known.min(*behind);
                (group.start, group.end) = (group.start - delay, group.end - delay);
            }
        }
    }
}

/// For each of one folder's `groups`, how far arrivals have fallen behind timestamps, never to catch up.
fn lasting_delays(groups: &[Group]) -> Vec<TimeDelta> {
    let mut delays = vec![TimeDelta::ZERO; groups.len()];
    for (nth, pair) in groups.windows(2).enumerate() {
        let (last, next) = (&pair[0], &pair[1]);
        let slip = match last.step_to(next).filter(|_| last.id.take == next.id.take) {
            Some(_) if last.has_jump => TimeDelta::ZERO,
            Some(step) => next.start - last.start - step,
            // A new connection may have queued behind the old one, but has had any pause to catch up in.
            None => (last.end - next.start).min(TimeDelta::ZERO),
        };
        delays[nth + 1] = (delays[nth] + slip).max(TimeDelta::ZERO);
    }
    for nth in (1..groups.len()).rev().filter(|&it| groups[it - 1].id.take == groups[it].id.take) {
        delays[nth - 1] = delays[nth - 1].min(delays[nth]);
    }
    delays
}

/// By keyframe, for those that several folders have saved, and none twice.
fn earliest_arrivals(
    folders: &[Vec<Group>],
    behind: &[Vec<TimeDelta>],
) -> BTreeMap<[u8; 16], Arrival> {
    let (mut copies, mut recurring) = (BTreeMap::<_, BTreeMap<_, _>>::new(), BTreeSet::new());
    for (folder, (groups, behind)) in folders.iter().zip(behind).enumerate() {
        for (group, &behind) in groups.iter().zip(behind) {
            let Some(picture) = group.picture.filter(|_| group.is_saved()) else { continue };
            let arrival = Arrival { start: group.start, behind };
            if copies.entry(picture).or_default().insert(folder, arrival).is_some() {
                recurring.insert(picture);
            }
        }
    }
    copies.retain(|picture, copies| copies.len() > 1 && !recurring.contains(picture));
    let earliest = copies.into_iter().filter_map(|(picture, copies)| {
        Some((picture, copies.into_values().min_by_key(|it| it.start)?))
    });
    earliest.collect()
}

#[cfg(test)]
mod tests {
    use super::super::join::join;
    use super::super::join::tests::take;
    use super::*;

    const STALL: TimeDelta = TimeDelta::secs(12);

    /// These `groups` stall before the one with this number, and stay late.
    fn stalled(mut groups: Vec<Group>, number: u32) -> Vec<Group> {
        for group in &mut groups {
            group.is_closed &= group.id.nth + 1 != number;
            if group.id.nth >= number {
                (group.start, group.end) = (group.start + STALL, group.end + STALL);
            }
        }
        groups
    }

    fn starts_ms(groups: &[Group]) -> Vec<i64> {
        groups.iter().map(|it| (it.start - Instant::ZERO).as_millis()).collect()
    }

    #[test]
    fn a_feed_that_stalled_and_stayed_late_does_not_move_the_dates_of_a_join() {
        let one_connection = stalled(take(0, 0..30, 0, |it| it), 8);
        let two = [stalled(take(0, 0..10, 0, |it| it), 8), take(0, 10..30, 11_500, |it| it)];
        for late in [one_connection, two.concat()] {
            for (prompt, turns) in [(2..25, 0), (2..25, 1), (15..25, 0), (15..25, 1)] {
                let mut folders = [late.clone(), take(1, prompt, 0, |it| it)];
                folders.rotate_left(turns);
                undo_delays(&mut folders);
                let [first, second] = &mut folders;
                let joined = starts_ms(&join([first, second], 0).main);
                let made = starts_ms(&take(0, 0..30, 0, |it| it));
                assert_eq!(joined.len(), made.len());
                assert!(joined.iter().zip(made).all(|(it, made)| it.abs_diff(made) <= 500));
            }
        }
    }

    #[test]
    fn a_connection_that_is_late_from_its_start_is_dated_by_its_copy_once_the_clocks_have_agreed() {
        let feed = |folder, late_ms| {
            [take(folder, 0..6, 0, |it| it), take(folder, 10..20, late_ms, |it| it)].concat()
        };
        for turns in [0, 1] {
            let mut folders = [feed(0, 12_000), feed(1, 0)];
            folders.rotate_left(turns);
            undo_delays(&mut folders);
            folders.iter().for_each(|it| assert_eq!(starts_ms(it), starts_ms(&feed(1, 0))));
        }
    }

    #[test]
    fn an_advert_that_each_origin_saw_one_showing_of_is_not_taken_for_a_delay() {
        let again = take(1, 20..30, 0, |it| if it < 24 { it - 10 } else { it });
        let mut folders = [take(0, 0..15, 0, |it| it), [take(1, 0..6, 0, |it| it), again].concat()];
        let before = starts_ms(&folders.concat());
        undo_delays(&mut folders);
        assert_eq!(starts_ms(&folders.concat()), before);
    }

    #[test]
    fn a_difference_of_clocks_is_left_to_the_join() {
        let feed = |folder, clock_ms| take(folder, 0..30, clock_ms, |it| it);
        for mut folders in [
            [feed(0, 0), feed(1, 5_000)],
            [feed(0, 0), [0..9, 9..30].map(|it| take(1, it, 5_000, |it| it)).concat()],
            [stalled(feed(0, 0), 8), stalled(feed(1, 5_000), 8)],
            [feed(0, 0), stalled(feed(1, 3_600_000), 8)],
        ] {
            let before = starts_ms(&folders.concat());
            undo_delays(&mut folders);
            assert_eq!(starts_ms(&folders.concat()), before);
        }
    }
}
