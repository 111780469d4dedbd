//! A native watcher, judged by its own list of what it played and skipped.

use std::fs;
use std::ops::Range;

use anyhow::{Context, Result};
use swarmcast_proto::{Instant, TimeDelta};

use super::events::{self, Event};
use super::stills::Stills;
use crate::process::Process;
use crate::storm::clip;
use crate::storm::record::WatcherRecord;
use crate::storm::schedule::sleep_until;
use crate::storm::stage::Stage;

/// The origin's default, which a storm keeps.
const MAX_DELAY_MS: i64 = 8_000;

pub fn run(stage: &Stage, options: [&str; 2]) -> Result<WatcherRecord> {
    let schedule = stage.schedule;
    let mut viewer = Process::start(stage.viewer()?.args(options))?;
    sleep_until(schedule.end);
    let text = fs::read_to_string(stage.scratch("events")).context("the viewer did not start")?;
    let storm = schedule.first_arrival..schedule.end;
    let mut record = judge(&events::parse(&text)?, &storm, |it| schedule.at_unix_ms(it.unix_ms));
    record.violations.crashed = viewer.has_ended().into();
    Ok(record)
}

fn judge(
    events: &[Event],
    storm: &Range<Instant>,
    time_of: impl Fn(&Event) -> Instant,
) -> WatcherRecord {
    let stills = Stills::during(storm, events.iter().filter(|it| it.is_play()).map(&time_of));
    let mut record = WatcherRecord {
        was_watching: stills.was_watching,
        missed: clip::generations_in(stills.unfinished),
        longest_still_s: stills.longest_s,
        ..WatcherRecord::default()
    };
    let made = |play: &Event| time_of(play) - TimeDelta::millis(play.delay_ms.unwrap_or(0));
    let mut last_play: Option<&Event> = None;
    for stretch in events.split_inclusive(Event::is_play) {
        let Some((play, skips)) = stretch.split_last().filter(|(it, _)| it.is_play()) else {
            break;
        };
        record.hashes.insert(play.generation.to_string(), play.hash.clone().unwrap_or_default());
        let is_counted = u64::from(storm.contains(&time_of(play)));
        record.played += is_counted;
        let Some(last) = last_play.replace(play) else { continue };
        let is_same_epoch = play.generation.epoch == last.generation.epoch
            || (play.epoch.is_some() && play.epoch == last.epoch);
        let rises = match is_same_epoch {
            true => play.generation.seq > last.generation.seq,
            false => play.generation > last.generation,
        };
        if !rises {
            record.violations.out_of_order += 1;
        } else if is_same_epoch {
            let gap = u64::from(play.generation.seq - last.generation.seq - 1);
            let is_told = skips.len() as u64 >= gap || skips.iter().any(|it| it.until.is_some());
            record.violations.unreported_skip += u64::from(!is_told);
            record.missed += is_counted * gap;
        } else {
            // Numbers do not say how much of the feed fell between two origins, but times do.
            let gap = clip::generations_in(made(play) - made(last)).saturating_sub(1);
            record.missed += is_counted * gap;
        }
    }
    let is_too_late = |it: &&Event| it.delay_ms > Some(MAX_DELAY_MS);
    record.violations.too_late = events.iter().filter(is_too_late).count() as u64;
    record
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::storm::record::Violations;

    /// Generation `seq` is dealt with at `seq` times 150 ms, and the storm takes in 10 to 109.
    fn judged(lines: impl IntoIterator<Item = (&'static str, i64, i64)>) -> WatcherRecord {
        let line = |(event, seq, delay_ms)| {
            let (generation, unix_ms) = (format!("1-a-{seq}"), seq * 150);
            let fields = serde_json::json!({
                "event": event, "generation": generation, "delay_ms": delay_ms, "unix_ms": unix_ms,
            });
            format!("{fields}\n")
        };
        let events = events::parse(&lines.into_iter().map(line).collect::<String>()).unwrap();
        let at = |ms| Instant::ZERO + TimeDelta::millis(ms);
        judge(&events, &(at(1_500)..at(16_500)), |it| at(it.unix_ms))
    }

    fn played(seq: i64) -> (&'static str, i64, i64) {
        ("played", seq, 900)
    }

    #[test]
    fn only_what_is_skipped_during_the_storm_is_missed() {
        let is_skipped = |seq| seq == 3 || (50..59).contains(&seq);
        let record =
            judged((0..120).map(|it| if is_skipped(it) { ("skipped", it, 0) } else { played(it) }));
        assert_eq!((record.played, record.missed, record.longest_still_s), (91, 9, 1.5));
        assert_eq!(record.violations, Violations::default());
    }

    #[test]
    fn a_viewer_that_freezes_for_good_misses_the_rest_though_it_reports_nothing() {
        let record = judged((0..60).map(played));
        assert_eq!((record.played, record.missed, record.longest_still_s), (50, 51, 7.65));
    }

    #[test]
    fn a_viewer_that_starts_after_the_crowd_was_not_watching() {
        let was_watching = |first| judged((first..120).map(played)).was_watching;
        assert_eq!([was_watching(9), was_watching(10)], [true, false]);
    }

    #[test]
    fn each_broken_promise_is_counted() {
        let record = judged([played(1), played(3), played(2), ("played", 3, 8_001)]);
        let expected =
            Violations { out_of_order: 1, too_late: 1, unreported_skip: 1, ..Default::default() };
        assert_eq!(record.violations, expected);
    }
}
