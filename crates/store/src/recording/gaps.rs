//! Finds and measures what a recording lacks. Video that was held up on its way arrives late, and a
//! backlog all at once, so each group is dated by the promptest of its stream. See journal 4151.

use std::ops::Range;

use swarmcast_proto::{Instant, TimeDelta};

use super::index::Group;
use super::offsets::{starts, step};

/// An encoder's clock and an origin's run this nearly alike.
const DRIFT: f64 = 2e-4;
/// Two connections of one encoder are this nearly as prompt.
const JITTER: TimeDelta = TimeDelta::secs(1);
/// A group that lacks this much of its pictures has a hole in it.
const LEAST_SKIP: TimeDelta = TimeDelta::millis(250);

/// When each of the `groups` would have begun and ended coming, had nothing held it up.
pub fn prompt_spans(groups: &[Group]) -> Vec<Range<Instant>> {
    let mut dates = Vec::from_iter(groups.iter().map(|it| it.start));
    let steps = groups.windows(2).map(|it| step(&it[0], &it[1]).unwrap_or(it[0].length));
    let steps = Vec::from_iter(steps.enumerate());
    for &(nth, step) in &steps {
        if groups[nth].runs_into(&groups[nth + 1]) && !groups[nth].has_jump {
            dates[nth + 1] = dates[nth + 1].min(dates[nth] + step.scaled(1.0 + DRIFT));
        }
    }
    for &(nth, step) in steps.iter().rev() {
        if groups[nth].lead_of(&groups[nth + 1]).is_some() {
            dates[nth] = dates[nth].min(dates[nth + 1] - step.scaled(1.0 - DRIFT));
        }
    }
    (0..groups.len()).map(|nth| dates[nth]..dates[nth] + played(groups, nth)).collect()
}

/// How long the pictures of the `nth` group last at the rate of the one before, which leaves out any hole.
fn played(groups: &[Group], nth: usize) -> TimeDelta {
    let group = &groups[nth];
    let before = groups[..nth].last().filter(|it| it.runs_into(group) && it.frames > 1);
    let Some(before) = before.filter(|_| group.frames > 0) else { return group.length };
    let share = f64::from(group.frames) / f64::from(before.frames);
    // Sound that lags moves time from one group's length to another's, which a gap after it must not gain.
    let step = before.step_to(group).filter(|_| !group.is_closed && !before.has_jump);
    let by_timestamps = step.map(|it| it.scaled(share)).filter(|&it| it < group.length + JITTER);
    by_timestamps.unwrap_or(before.length.scaled(share).min(group.length))
}

/// The times at which the `groups` may lack something, but for before the first and after the last.
pub fn holes(groups: &[Group]) -> Vec<Range<Instant>> {
    let spans = prompt_spans(groups);
    let holes = groups.iter().zip(&spans).enumerate().filter_map(|(nth, (group, span))| {
        let next = groups.get(nth + 1).map(|it| (it, spans[nth + 1].start));
        let has_skip = group.length - (span.end - span.start) > LEAST_SKIP;
        let until = next.map_or(span.end, |(_, start)| start);
        if group.is_damaged || (group.is_closed && (group.has_jump || has_skip)) {
            return Some(span.start..until.max(span.end));
        }
        next.filter(|(next, _)| !group.runs_into(next))?;
        Some(span.end.min(until)..span.end.max(until))
    });
    holes.collect()
}

/// A sentence for each place at which the video does not simply go on. An origin that `had_reserves`
/// is known to have had several encoders, whose timestamps may agree by chance.
pub fn describe_breaks(groups: &[Group], had_reserves: bool) -> impl Iterator<Item = String> {
    let (spans, starts) = (prompt_spans(groups), starts(groups));
    let breaks = groups.windows(2).enumerate().filter(|(_, it)| !it[0].runs_into(&it[1]));
    breaks.map(move |(nth, pair)| {
        let by_dates = spans[nth + 1].start - spans[nth].end;
        let by_timestamps = pair[0].step_to(&pair[1]).map(|it| it - (spans[nth].end - spans[nth].start));
        let is_one_feed = pair[0].is_of_feed(&pair[1]);
        let exact = by_timestamps.filter(|&it| (by_dates - JITTER..by_dates + JITTER).contains(&it));
        let exact = exact.filter(|_| is_one_feed || !had_reserves);
        let (missing, at) = (exact.unwrap_or(by_dates).as_secs_f64(), starts[nth + 1].as_secs_f64());
        let about = if exact.is_some() { "" } else { "about " };
        let is_dated = |it: &Group| it.is_saved() && (exact.is_some() || !it.is_undated);
        match missing >= 0.05 && pair.iter().all(is_dated) {
            // Dates count another encoder's longer delay as lost video.
            true if !is_one_feed && exact.is_none() => format!(
                "Before {at:.0} s, if the encoder stayed the same, about {missing:.1} s was not recorded. \
                 If another took over, nothing shows how much, if any."
            ),
            true => format!("Before {at:.0} s, {about}{missing:.1} s was not recorded."),
            false => format!(
                "At {at:.0} s there is a break in the recording. Nothing shows how much, if any, was not recorded."
            ),
        }
    })
}

/// The same for a further file, or for what was sent off air. What that lacks may well have been recorded.
pub fn describe_breaks_of_extra(groups: &[Group]) -> impl Iterator<Item = String> {
    let joints = groups.windows(2).zip(starts(groups).into_iter().skip(1));
    joints.filter(|(it, _)| !it[0].runs_into(&it[1])).map(|(_, start)| {
        let at = start.as_secs_f64();
        format!("At {at:.0} s this has a break, whose video may be in the main recording.")
    })
}

/// What to say of these `files` if an origin that `had_reserves` may have changed its encoder in one.
pub fn describe_repeats(files: &[Vec<Group>], had_reserves: bool) -> Option<&'static str> {
    let mut joints = files.iter().flat_map(|it| it.windows(2));
    (had_reserves && joints.any(|it| it[0].lead_of(&it[1]).is_none())).then_some(
        "Where another encoder took over, a moment may come twice if its delay was not the same, \
         or a few seconds if it sent a backlog.",
    )
}

#[cfg(test)]
mod tests {
    use super::super::holes::open_holes;
    use super::super::join::tests::{take, with_encoders_timestamps};
    use super::super::slice::Take;
    use super::*;

    #[test]
    fn a_backlog_that_comes_at_once_is_not_counted_as_missing() {
        let mut groups = [take(0, 0..6, 0, |it| it), take(0, 8..30, 0, |it| it)].concat();
        let resumed = groups[16].start;
        groups[6..16].iter_mut().for_each(|it| (it.start, it.end) = (resumed, resumed));
        assert!(describe_breaks(&groups, false).eq(["Before 11 s, about 5.0 s was not recorded."]));
        let groups = with_encoders_timestamps(groups);
        assert!(describe_breaks(&groups, false).eq(["Before 11 s, 5.0 s was not recorded."]));
    }

    #[test]
    fn another_encoders_delay_is_not_called_lost_video() {
        // The backup goes on with the very next picture, 1.7 s later than the main encoder would have.
        let mut backup = take(0, 6..30, 700, |it| it + 100);
        let own = Take::Saved { session: 1 << 32, gaps: 0, is_carried: false };
        backup.iter_mut().for_each(|it| it.id.take = own);
        let groups = [take(0, 0..6, 0, |it| it), backup].concat();
        for (groups, had_reserves) in
            [(groups.clone(), false), (with_encoders_timestamps(groups), true)]
        {
            let said = String::from_iter(describe_breaks(&groups, had_reserves));
            assert!(said.contains("if the encoder stayed the same, about 1.7 s"), "{said}");
            assert!(said.ends_with("nothing shows how much, if any."), "{said}");
        }
    }

    #[test]
    fn sound_that_lags_does_not_lengthen_a_gap() {
        let groups = [take(0, 0..6, 0, |it| it), take(0, 8..30, 0, |it| it)].concat();
        let mut groups = with_encoders_timestamps(groups);
        groups[4].length += TimeDelta::millis(400);
        groups[5].length = TimeDelta::millis(600);
        assert!(describe_breaks(&groups, false).eq(["Before 16 s, 5.0 s was not recorded."]));
    }

    #[test]
    fn an_end_that_was_held_up_does_not_hide_the_gap_after_it() {
        let mut groups = [take(0, 0..6, 0, |it| it), take(0, 10..20, 0, |it| it)].concat();
        groups[5].start += TimeDelta::secs(8);
        groups[5].end += TimeDelta::secs(8);
        assert!(describe_breaks(&groups, false).eq(["Before 11 s, about 9.0 s was not recorded."]));
    }

    #[test]
    fn a_backlog_that_breaks_off_has_its_gap_at_its_end_and_a_lost_source_at_its_wait() {
        let wait = TimeDelta::secs(12);
        let breaks = |is_backlog: bool| {
            let mut groups = [take(0, 0..8, 0, |it| it), take(0, 16..30, 0, |it| it)].concat();
            let resumed = groups[4].end + wait;
            (groups[4].longest_wait, groups[4].end) = ((groups[4].end, wait), resumed);
            for it in &mut groups[5..8] {
                (it.start, it.end) =
                    if is_backlog { (resumed, resumed) } else { (it.start + wait, it.end + wait) };
            }
            open_holes(&mut groups);
            Vec::from_iter(describe_breaks(&groups, false))
        };
        assert_eq!(breaks(true), ["Before 15 s, about 17.0 s was not recorded."]);
        assert_eq!(breaks(false)[0], "Before 10 s, about 12.0 s was not recorded.");
    }
}
