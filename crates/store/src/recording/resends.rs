//! Keeps one copy of what `swarmcast send` sent again to an origin that had restarted. See journal 4651.

use std::collections::BTreeMap;

use swarmcast_media::MediaTime;
use swarmcast_proto::TimeDelta;

use crate::log::input::Session;

use super::gaps::prompt_spans;
use super::index::Group;
use super::slice::Take;

/// `swarmcast send` delivers a stream for this long after its end.
pub const LONGEST_RESEND: TimeDelta = TimeDelta::secs(30);

/// What is sent again comes all at once, and to each origin at another time. So its `groups` are dated
/// as if they had come when they were made, which is what lines them up with other copies.
pub fn date_as_made(groups: &mut [Group]) {
    for (span, group) in prompt_spans(groups).into_iter().zip(groups) {
        (group.start, group.end) = (span.start, span.start + group.length);
    }
}

/// Finds the streams of which nothing came in real time. The `groups` must have their dates of arrival.
pub fn mark_undated(groups: &mut [Group]) {
    for stream in groups.chunk_by_mut(Group::runs_into) {
        let sum = |of: fn(&Group) -> TimeDelta| {
            stream.iter().fold(TimeDelta::ZERO, |sum, it| sum + of(it))
        };
        let in_real_time = sum(|it| it.length.min(it.end - it.start));
        let is_undated = in_real_time < sum(|it| it.length).scaled(0.5).min(TimeDelta::secs(1));
        stream.iter_mut().for_each(|it| it.is_undated = is_undated && it.is_saved());
    }
}

/// Dates each undated stream by another folder's copy that came in real time, if the two clocks may agree.
pub fn date_by_copies(folders: &mut [Vec<Group>]) {
    let dated = folders.iter().flatten().filter(|it| !it.is_undated);
    let dates = BTreeMap::from_iter(dated.filter_map(|it| Some((name(it)?, it.start))));
    for stream in folders.iter_mut().flat_map(|it| it.chunk_by_mut(Group::runs_into)) {
        let mut undated = stream.iter().filter(|it| it.is_undated);
        let lag = undated.find_map(|it| Some(it.start - *dates.get(&name(it)?)?));
        if let Some(lag) = lag.filter(|it| (TimeDelta::ZERO..=LONGEST_RESEND).contains(it)) {
            for group in stream {
                (group.start, group.end) = (group.start - lag, group.end - lag);
                group.is_undated = false;
            }
        }
    }
}

/// What all saved copies of a group have in common.
fn name(group: &Group) -> Option<(u32, i64, Option<[u8; 16]>)> {
    let Take::Saved { session, .. } = group.id.take else { return None };
    // Each session counts from its own start how often the timestamps have wrapped.
    let due = group.due?.ticks_after(MediaTime::from_ticks(0));
    Some((Session::feed_of(session), due, group.picture))
}

/// One folder's `groups`, with only the first whole copy of each that one feed delivered twice.
pub fn without_resends(mut groups: Vec<Group>) -> Vec<Group> {
    let wholeness = |it: &Group| if it.is_closed { usize::MAX } else { it.bytes };
    let (mut best, mut spare) = (BTreeMap::new(), Vec::new());
    for nth in 0..groups.len() {
        let Some(name) = name(&groups[nth]) else { continue };
        let earlier = best.entry(name).or_insert(nth);
        // An encoder's own timestamps may repeat, as when it plays a loop.
        if groups[*earlier].is_of_session(&groups[nth]) {
            *earlier = nth;
            continue;
        }
        let twins = [&groups[*earlier].twins[..], &[(groups[*earlier].id.take, 0)]].concat();
        groups[nth].twins.extend(twins);
        let is_better = wholeness(&groups[nth]) > wholeness(&groups[*earlier]);
        let worse = if is_better { std::mem::replace(earlier, nth) } else { nth };
        spare.push(groups[worse].id);
    }
    groups.retain(|it| !spare.contains(&it.id));
    groups
}

#[cfg(test)]
mod tests {
    use crate::log::Logs;

    use super::super::gaps::{describe_breaks, describe_repeats};
    use super::super::join::join;
    use super::super::join::tests::{take, with_encoders_timestamps};
    use super::super::story::keep_storyline;
    use super::*;

    #[test]
    fn a_backlog_that_reached_each_origin_at_another_time_is_joined_once() {
        let [mut first, mut second] = [(0, 12), (1, 22)].map(|(folder, back)| {
            let mut resent = take(folder, 5..40, 0, |it| it);
            let came = resent[back - 5].start;
            resent[..back - 5].iter_mut().for_each(|it| (it.start, it.end) = (came, came));
            let all = [take(folder, 0..7, 0, |it| it), resent].concat();
            let mut groups = without_resends(with_encoders_timestamps(all));
            date_as_made(&mut groups);
            groups
        });
        assert!(
            first
                .iter()
                .zip(&second)
                .all(|(one, other)| (one.start - other.start).as_millis().abs() < 100)
        );
        let joined = join([&mut first, &mut second], 0);
        assert!(
            joined.main.iter().map(|it| it.id.nth).eq(0..40) && joined.apart.concat().is_empty()
        );
        assert!(joined.main.windows(2).all(|it| it[0].runs_into(&it[1])));
    }

    #[test]
    fn a_connection_that_was_sent_only_after_it_had_ended_is_dated_by_a_copy_or_not_at_all() {
        let prompt = [take(0, 0..6, 0, |it| it), take(0, 10..20, 0, |it| it)].concat();
        let breaks = |late_s, other_folder: &[Group]| {
            let mut groups = prompt.clone();
            if let Some(late_s) = late_s {
                let came = groups[5].end + TimeDelta::secs(late_s);
                groups[..6].iter_mut().for_each(|it| (it.start, it.end) = (came, came));
            }
            mark_undated(&mut groups);
            date_as_made(&mut groups);
            let mut folders = [groups, other_folder.into()];
            date_by_copies(&mut folders);
            String::from_iter(describe_breaks(&folders[0], false))
        };
        assert_eq!(breaks(None, &[]), "Before 11 s, about 9.0 s was not recorded.");
        assert_eq!(breaks(Some(4), &prompt), breaks(None, &[]));
        assert!(
            breaks(Some(4), &[]).ends_with("Nothing shows how much, if any, was not recorded.")
        );
    }

    #[test]
    fn a_stream_that_came_all_at_once_does_not_set_the_clock_of_a_join() {
        for leader in [0, 1] {
            let mut folders =
                [take(1 - leader, 0..30, 0, |it| it), take(leader, 24..30, 5_000, |it| it)];
            let dates = Vec::from_iter(folders[0].iter().map(|it| it.start));
            folders[1].iter_mut().for_each(|it| it.is_undated = true);
            folders.rotate_left(1 - leader);
            let [first, second] = &mut folders;
            assert!(join([first, second], 0).main.iter().map(|it| it.start).eq(dates));
        }
    }

    #[test]
    fn a_group_that_was_sent_again_is_known_after_its_timestamps_have_wrapped() {
        let mut groups = with_encoders_timestamps(
            [take(0, 0..7, 0, |it| it), take(0, 5..20, 0, |it| it)].concat(),
        );
        // Only the first session has seen them wrap.
        for group in &mut groups[..7] {
            group.due = group.due.map(|it| MediaTime::from_ticks(it.ticks() + (1 << 33)));
        }
        assert!(without_resends(groups).iter().map(|it| it.id.nth).eq(0..20));
    }

    #[test]
    fn a_backlog_from_another_encoder_is_kept_and_said_to_repeat() {
        let (main, mut backup) = (take(0, 0..7, 0, |it| it), take(0, 5..20, 0, |it| it + 100));
        let own = Take::Saved { session: 1 << 32, gaps: 0, is_carried: false };
        backup.iter_mut().for_each(|it| it.id.take = own);
        let groups = without_resends(with_encoders_timestamps([main.clone(), backup].concat()));
        assert!(groups.iter().map(|it| it.id.nth).eq((0..7).chain(5..20)));
        assert!(describe_repeats(&[groups], true).is_some_and(|it| it.contains("backlog")));
        assert_eq!(describe_repeats(&[main], true), None);
    }

    #[test]
    fn a_feed_that_was_sent_again_has_no_break_even_if_that_broke_off_too() {
        for sessions in [&[0..7, 5..20][..], &[0..7, 5..7, 5..20]] {
            let mut takes =
                Vec::from_iter(sessions.iter().map(|it| take(0, it.clone(), 0, |it| it)));
            for (nth, groups) in takes.iter_mut().enumerate() {
                let take = Take::Saved { session: nth as u64, gaps: 0, is_carried: false };
                groups.iter_mut().for_each(|it| (it.id.take, it.bytes) = (take, nth));
            }
            let mut lists = [without_resends(with_encoders_timestamps(takes.concat()))];
            keep_storyline(&mut lists, Logs::default());
            assert!(lists[0].iter().map(|it| it.id.nth).eq(0..20));
            assert_eq!(Vec::from_iter(describe_breaks(&lists[0], false)), [""; 0]);
        }
    }
}
