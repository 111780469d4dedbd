//! `--from` and `--for`.

use std::time::{Duration, UNIX_EPOCH};

use anyhow::{Result, ensure};
use swarmcast_media::{MediaTime, PictureTime};
use swarmcast_proto::{Instant, TimeDelta};

use super::index::Group;

/// Timestamps are rounded, so a keyframe that is this near to a time is taken to be at it.
const ROUNDING: TimeDelta = TimeDelta::millis(5);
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
            let own = self.select_in(groups, from);
            chosen.extend(Some(own).filter(|it| !it.is_empty()));
            if matches!((from, own), (Start::At(time), [first, ..]) if first.start <= time)
                && own.iter().all(|it| it.is_closed)
            {
                break;
            }
            total += starts(groups)[groups.len() - 1] + groups[groups.len() - 1].length;
        }
        let began = Duration::from_micros((files[0][0].start - Instant::ZERO).as_micros() as u64);
        ensure!(
            !chosen.is_empty(),
            "nothing was recorded then: there is {:.0} s of video, from {}; check --from and --for",
            total.as_secs_f64(),
            humantime::format_rfc3339_seconds(UNIX_EPOCH + began)
        );
        Ok(chosen)
    }

    fn select_in<'a>(&self, groups: &'a [Group], start: Start) -> &'a [Group] {
        let (starts, last) = (starts(groups), groups.len() - 1);
        let from = match start {
            Start::After(span) => span,
            Start::At(time) => {
                let nth = groups.iter().position(|it| it.end > time).unwrap_or(last);
                starts[nth] + (time - groups[nth].start)
            }
        };
        let (total, until) = (starts[last] + groups[last].length, self.length.map(|it| from + it));
        let first = starts.partition_point(|&it| it <= from + ROUNDING).saturating_sub(1);
        let first = match start {
            Start::At(time) => first.max(groups.iter().take_while(|it| it.end <= time).count()),
            _ => first,
        };
        let end = starts.partition_point(|&it| until.is_none_or(|until| it + ROUNDING < until));
        if from <= total && first < end { &groups[first..end] } else { &[] }
    }
}

/// How far into a whole export each group begins.
pub fn starts(groups: &[Group]) -> Vec<TimeDelta> {
    let has_pictures = groups.iter().any(|it| !it.is_lone_sound);
    let (mut starts, mut start, mut last) = (Vec::new(), TimeDelta::ZERO, None);
    // Sound with no picture is in a file of its own, and counts with the group after it.
    for (nth, group) in
        groups.iter().enumerate().filter(|(_, it)| !(has_pictures && it.is_lone_sound))
    {
        if let Some(last) = last.replace(group) {
            start += step(last, group).or(splice(last, group)).unwrap_or(last.length);
        }
        starts.resize(nth + 1, start);
    }
    starts.resize(groups.len(), start + last.map_or(TimeDelta::ZERO, |it| it.length));
    starts
}

/// From one keyframe to the next by their timestamps, unless those have jumped.
pub fn step(group: &Group, next: &Group) -> Option<TimeDelta> {
    let lead = group.lead_of(next);
    let due = MediaTime::from_ticks(next.due?.ticks() - lead.unwrap_or(0));
    let earlier = PictureTime { came: group.start, due: group.due? };
    // Input that came with no pacing has only its own length to go by.
    let arrivals = [Some(next.start), lead.map(|_| group.start + group.length)];
    let is_slide = lead.is_some() && group.frames == 1;
    let mut times = arrivals.into_iter().flatten().map(|came| PictureTime { came, due });
    (times.any(|it| it.follows_in_time(earlier, is_slide)))
        .then(|| TimeDelta::micros(due.ticks_after(earlier.due) * 100 / 9))
}

/// The same across the pause that MPEG-TS is given between two encoders.
fn splice(group: &Group, next: &Group) -> Option<TimeDelta> {
    let ticks = group.splice_due?.ticks_after(group.due?);
    (group.lead_of(next).is_none() && !group.has_jump)
        .then(|| TimeDelta::micros(ticks.max(0) * 100 / 9))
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
    use super::*;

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
