//! Says in words what a data folder holds, and where each run and session stops.

use std::ops::Range;
use std::time::{Duration, UNIX_EPOCH};

use crate::log::Finding;
use crate::log::input::{Content, Record, Session};
use swarmcast_proto::{GenerationNumber, Manifest};

use crate::quantity::megabytes;

/// The first and the last generation of each epoch, in any rendition and term.
#[derive(Default)]
pub struct Runs(Vec<(Manifest, Manifest)>);

impl Runs {
    pub fn push(&mut self, next: &Manifest) {
        match self.0.iter_mut().rfind(|it| it.0.id.epoch.run() == next.id.epoch.run()) {
            Some((first, _)) if next.time < first.time => *first = next.clone(),
            Some((_, last)) if (next.last, next.time) > (last.last, last.time) => {
                *last = next.clone()
            }
            Some(_) => {}
            None => self.0.push((next.clone(), next.clone())),
        }
    }

    /// Whether there is no more than one, and that goes on to the end of the broadcast.
    pub fn have_no_break(&self) -> bool {
        self.0.len() <= 1 && self.0.iter().all(|(_, last)| last.last)
    }

    /// Whether the last of them goes on to the end of the broadcast.
    pub fn reach_the_end(&self) -> bool {
        self.0.last().is_some_and(|(_, last)| last.last)
    }

    /// A sentence for each.
    pub fn describe(&self) -> impl Iterator<Item = String> {
        self.0.iter().map(|(first, last)| {
            let began = UNIX_EPOCH + Duration::from_secs(first.id.epoch.count);
            format!(
                "The run of {} has {:.0} s here, and {}.",
                humantime::format_rfc3339_seconds(began),
                (last.time - first.time).as_secs_f64(),
                match last.last {
                    true => "ends with the end of the broadcast",
                    false => "stops before the end of the broadcast",
                }
            )
        })
    }
}

/// What the saved input holds of each pipe, or of each encoder's connection.
#[derive(Default)]
pub struct Sessions(Vec<SavedSession>);

struct SavedSession {
    session: Session,
    times: Range<Duration>,
    bytes: u64,
    has_ended: bool,
}

impl Sessions {
    pub fn push(&mut self, record: &Record) {
        let &Record { session, time, .. } = record;
        let nth = self.0.iter().rposition(|it| it.session == session).unwrap_or_else(|| {
            self.0.push(SavedSession { session, times: time..time, bytes: 0, has_ended: false });
            self.0.len() - 1
        });
        let saved = &mut self.0[nth];
        saved.bytes += record.bytes().len() as u64;
        saved.has_ended = record.content == Content::End;
        if !saved.has_ended {
            saved.times.end = time;
        }
    }

    /// Whether there is no more than one, and that was saved to its end.
    pub fn have_no_break(&self) -> bool {
        self.0.len() <= 1 && self.0.iter().all(|it| it.has_ended)
    }

    /// A sentence for each.
    pub fn describe(&self) -> impl Iterator<Item = String> {
        self.0.iter().map(|SavedSession { session, times, bytes, has_ended }| {
            format!(
                "The {} of {} is saved ({}, which came in {:.0} s), {}.",
                if session.input < Session::OFF_AIR { "input" } else { "off-air video" },
                humantime::format_rfc3339_seconds(UNIX_EPOCH + times.start),
                megabytes(*bytes),
                times.end.saturating_sub(times.start).as_secs_f64(),
                if *has_ended { "up to its end" } else { "and had not ended by then" }
            )
        })
    }
}

/// The start of a sentence for a losing term's `count` generations.
pub fn loser(first: GenerationNumber, count: usize) -> String {
    format!("Another term has replaced {count} generations that were broadcast, from {first}")
}

/// A sentence for input that could not be saved at this time.
pub fn unsaved(time: Duration) -> String {
    let time = humantime::format_rfc3339_seconds(UNIX_EPOCH + time);
    format!("Input was NOT recorded from about {time}, as the disk was full or failing.")
}

/// A sentence for something that an origin has deleted from the log or from the saved input.
pub fn deletion(finding: &Finding, name: &str) -> Option<String> {
    let or_fills = if name == "log" { " or the disk fills" } else { "" };
    Some(match finding {
        Finding::BeginningGone => format!(
            "The beginning of the {name} has gone, as happens once it reaches --retain{or_fills}."
        ),
        Finding::Overtaken => {
            format!("The origin deleted part of the {name} for room before it could be read.")
        }
        Finding::Trimmed => format!("Part of the {name} was deleted as the disk filled."),
        _ => return None,
    })
}
