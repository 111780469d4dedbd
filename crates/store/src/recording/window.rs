//! `--from` and `--for`.

use std::ops::Range;
use std::time::{Duration, UNIX_EPOCH};

use anyhow::{Result, ensure};
use swarmcast_proto::{Instant, TimeDelta};

use super::gaps::prompt_spans;
use super::index::Group;
use super::offsets::starts;
use super::resends::LONGEST_RESEND;

/// Timestamps are rounded, so a keyframe that is this near to a time is taken to be at it.
const ROUNDING: TimeDelta = TimeDelta::millis(5);
/// Dates and timestamps agree within this in a stream that comes in real time.
const PROMPTNESS: TimeDelta = TimeDelta::millis(100);
/// A thousand years, which no sum of times can overflow.
const LONGEST: Duration = Duration::from_secs(1 << 35);

#[derive(clap::Args)]
pub struct Window {
    /// Where to begin: so far into the recording, such as 45m or 1:02:30, or at a time, such as
    /// 2027-01-09T15:00:00Z. It begins at the last keyframe by then
    #[arg(long, value_name = "TIME", value_parser = parse_start)]
    from: Option<Start>,
    /// How much to write, such as 90s or 45m. It goes on to the next keyframe
    #[arg(long = "for", value_name = "LENGTH", value_parser = parse_length)]
    length: Option<TimeDelta>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Start {
    After(TimeDelta),
    At(Instant),
}

impl Window {
    pub fn is_everything(&self) -> bool {
        self.from.is_none() && self.length.is_none()
    }

    /// The groups that it touches in each of the `files`. An offset counts through them in turn. A date
    /// is sought in them all, unless the first has the whole window.
    pub fn select<'a>(&self, files: &'a [Vec<Group>]) -> Result<Vec<&'a [Group]>> {
        // Video with no timestamps has no length to go by.
        if self.is_everything() {
            return Ok(files.iter().map(Vec::as_slice).collect());
        }
        let (mut chosen, mut total) = (Vec::new(), TimeDelta::ZERO);
        for groups in files {
            let from = match self.from.unwrap_or(Start::After(TimeDelta::ZERO)) {
                Start::After(span) => Start::After(span - total),
                date => date,
            };
            let dates = dates(groups);
            let places = self.select_in(groups, &dates, from);
            let (own, dates) = (&groups[places.clone()], &dates[places]);
            chosen.extend(Some(own).filter(|it| !it.is_empty()));
            if matches!((from, dates), (Start::At(time), [first, ..]) if first.start <= time)
                && own.iter().all(|it| it.is_closed)
            {
                break;
            }
            total += starts(groups)[groups.len() - 1] + groups[groups.len() - 1].length;
        }
        let began = files.iter().map(|it| dates(it)[0].start).min().unwrap_or(Instant::ZERO);
        let began = Duration::from_micros((began - Instant::ZERO).as_micros().max(0) as u64);
        ensure!(
            !chosen.is_empty(),
            "nothing was recorded then: there is {:.0} s of video, from {}; check --from and --for",
            total.as_secs_f64(),
            humantime::format_rfc3339_seconds(UNIX_EPOCH + began)
        );
        Ok(chosen)
    }

    /// A warning if it is chosen by date, and video of about then has none.
    pub fn doubt(&self, files: &[Vec<Group>]) -> Option<&'static str> {
        let Some(Start::At(from)) = self.from else { return None };
        let until = self.length.map_or(Instant::NEVER, |it| from + it + LONGEST_RESEND);
        let mut near = files.iter().flatten().filter(|it| from < it.end && it.start < until);
        near.any(|it| it.is_undated).then_some(
            "Video of about that time came all at once, and is dated by its arrival. After `swarmcast send`, that may be 30 s too late.",
        )
    }

    /// The places of those of one file's `groups` that it touches.
    fn select_in(&self, groups: &[Group], dates: &[Range<Instant>], start: Start) -> Range<usize> {
        let (starts, last) = (starts(groups), groups.len() - 1);
        let keyframe_by =
            |from| starts.partition_point(|&it| it <= from + ROUNDING).saturating_sub(1);
        let (from, first) = match start {
            Start::After(from) => {
                let nth = keyframe_by(from);
                // The last keyframe before a gap shows nothing of a time within that.
                let is_over = !groups[nth].is_closed && starts[nth] + groups[nth].length < from;
                (from, nth + usize::from(is_over))
            }
            Start::At(time) => {
                let holder = dates.iter().position(|it| it.contains(&time));
                let Some(nth) = holder.or(dates.iter().position(|it| it.end > time)) else {
                    return 0..0;
                };
                let from = starts[nth] + (time - dates[nth].start);
                (from, keyframe_by(from).max(nth))
            }
        };
        let (total, until) = (starts[last] + groups[last].length, self.length.map(|it| from + it));
        let mut end = starts.partition_point(|&it| until.is_none_or(|until| it + ROUNDING < until));
        if let (Start::At(time), Some(length)) = (start, self.length) {
            // A backup's backlog goes back in time, and what it repeats must not cost the window its end.
            let wanted = time - LONGEST_RESEND..time + length - PROMPTNESS;
            end += dates[end..]
                .iter()
                .take_while(|it| first < end && wanted.contains(&it.start))
                .count();
        }
        if from <= total && first < end { first..end } else { 0..0 }
    }
}

/// When each group was made. A backlog comes all at once, so its arrival would miss most of its dates.
fn dates(groups: &[Group]) -> Vec<Range<Instant>> {
    let spans = prompt_spans(groups);
    let date = |(nth, group): (usize, &Group)| {
        let next = groups.get(nth + 1).filter(|it| group.runs_into(it));
        let start = spans[nth].start;
        start..next.map_or(start + group.length, |_| spans[nth + 1].start)
    };
    groups.iter().enumerate().map(date).collect()
}

fn parse_start(text: &str) -> Result<Start, &'static str> {
    (parse_date(text).map(Start::At).or(parse_span(text).map(Start::After)))
        .ok_or("write how far in, such as 45m or 1:02:30, or a time such as 2027-01-09T15:00:00Z")
}

/// In UTC, unless it ends in an offset such as `+01:00`, which humantime refuses or ignores.
pub fn parse_date(text: &str) -> Option<Instant> {
    let (local, zone) = text.split_at_checked(text.len().checked_sub("+01:00".len())?)?;
    let offset = |zone: &str| parse_span(&format!("{zone}:00")).filter(|_| zone.contains(':'));
    let (local, start) = match zone.split_at_checked(1)? {
        ("+", zone) => (local, Instant::ZERO - offset(zone)?),
        ("-", zone) => (local, Instant::ZERO + offset(zone)?),
        _ => (text, Instant::ZERO),
    };
    Some(
        start + delta(humantime::parse_rfc3339_weak(local).ok()?.duration_since(UNIX_EPOCH).ok()?)?,
    )
}

fn parse_length(text: &str) -> Result<TimeDelta, &'static str> {
    (parse_span(text).filter(|&it| it > ROUNDING))
        .ok_or("write a length, such as 90s, 45m or 1:30:00")
}

/// `90`, `1:30` or `1m30s`.
fn parse_span(text: &str) -> Option<TimeDelta> {
    let add = |sum: f64, field: &str| {
        Some(sum * 60.0 + field.parse().ok().filter(|it: &f64| it.is_sign_positive())?)
    };
    delta(match text.splitn(3, ':').try_fold(0.0, add) {
        Some(seconds) => Duration::try_from_secs_f64(seconds).ok()?,
        None => crate::quantity::parse_length(text).ok()?,
    })
}

fn delta(span: Duration) -> Option<TimeDelta> {
    (span <= LONGEST).then(|| TimeDelta::micros(span.as_micros() as i64))
}

#[cfg(test)]
mod tests {
    use super::super::join::tests::{take, with_encoders_timestamps};
    use super::*;

    #[test]
    fn a_clip_within_a_gap_is_refused_and_one_by_an_unsure_date_is_warned_of() {
        let groups = [take(0, 0..6, 0, |it| it), take(0, 12..20, 0, |it| it)].concat();
        let mut files = [with_encoders_timestamps(groups)];
        let clip = |from| Window { from: Some(from), length: Some(TimeDelta::secs(4)) };
        let first_of = |from_s| {
            let chosen = clip(Start::After(TimeDelta::secs(from_s))).select(&files);
            chosen.ok().map(|it| it[0][0].id.nth)
        };
        assert_eq!([10, 14, 22].map(first_of), [Some(5), None, Some(12)]);

        let by_date = clip(Start::At(files[0][0].start));
        assert_eq!(by_date.doubt(&files), None);
        files[0][5].is_undated = true;
        assert!(by_date.doubt(&files).is_some());
    }

    #[test]
    fn a_clip_by_date_finds_what_came_in_a_backlog_even_if_that_goes_back() {
        for first in [4, 8] {
            let mut backup = take(0, first..30, 0, |it| it + 100);
            let (zero, late) = (take(0, 0..1, 0, |it| it)[0].start, (14 - first) as usize);
            let came = backup[late].start;
            backup[..late].iter_mut().for_each(|it| (it.start, it.end) = (came, came));
            let files = [[take(0, 0..6, 0, |it| it), backup].concat()];
            let clip = |from_s, for_s| {
                let from = Some(Start::At(zero + TimeDelta::secs(from_s)));
                let chosen = Window { from, length: Some(TimeDelta::secs(for_s)) }.select(&files);
                Vec::from_iter(chosen.unwrap()[0].iter().map(|it| it.id.nth))
            };
            assert_eq!(clip(19, 3), [9, 10]);
            assert!(clip(9, 10).contains(&9));
        }
    }

    #[test]
    fn times_are_read_as_people_write_them() {
        for text in ["90", "90s", "1:30", "0:01:30.0", "1m30s"] {
            assert_eq!(parse_start(text), Ok(Start::After(TimeDelta::secs(90))), "{text}");
        }
        let noon = Start::At(Instant::ZERO + TimeDelta::secs(43_200));
        for time in ["T12:00:00Z", " 12:00:00", "T13:00:00.0+01:00", "T06:30:00-05:30"] {
            assert_eq!(parse_start(&format!("1970-01-01{time}")), Ok(noon), "{time}");
        }
        for text in ["", "-5", "1:-5", "NaN", "inf", "1e30", "1:2:3:4", "half time"] {
            assert!(parse_start(text).is_err() && parse_length(text).is_err(), "{text}");
        }
        assert!(parse_length("0").is_err());
    }
}
