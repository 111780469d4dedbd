//! One viewer's events, and the short account that is made of them.
//!
//! The account has a line for each milestone: a step of the join, a fault, the first steady picture
//! or a run of skips. The other events between two milestones are only counted.

use std::collections::BTreeMap;
use std::fmt;

use swarmcast_proto::diagnostics::Diagnostic;
use swarmcast_proto::{Instant, SkipReason, TimeDelta, ViewerStats};

use crate::metrics::SessionOutcome;
use crate::network::Change;

/// A longer account loses its middle.
const MOST_LINES: usize = 40;
/// The cause of a skip lies within about this long before it. Skips closer than this are one run.
const BEFORE_A_SKIP: TimeDelta = TimeDelta::secs(8);

enum Entry {
    /// The viewer's join state from now on.
    State(String),
    Fault(Change),
    SteadyPicture,
    Skip {
        reason: SkipReason,
        supply: String,
    },
    Other(Diagnostic),
}

/// What happened to one viewer, in order of time.
#[derive(Default)]
pub struct History {
    entries: Vec<(Instant, Entry)>,
    /// From asking until the steady picture or, failing that, the end of the session.
    waiting: std::ops::Range<Instant>,
}

impl History {
    pub fn on_diagnostic(&mut self, now: Instant, event: &Diagnostic) {
        let entry = match event {
            Diagnostic::JoinStateChanged { state } => Entry::State(variant_names(state)),
            // Most are stragglers on connections that have closed, and would drown the rest.
            _ if event.drop_reason().is_some_and(|(what, _)| what == "packet") => return,
            _ => Entry::Other(*event),
        };
        self.entries.push((now, entry));
    }

    pub fn on_fault(&mut self, now: Instant, change: Change) {
        self.entries.push((now, Entry::Fault(change)));
    }

    pub fn on_skip(&mut self, now: Instant, reason: SkipReason, stats: &ViewerStats) {
        let ViewerStats { rendition, parents, lanes_in, .. } = stats;
        let supply = format!("rendition {rendition}, {lanes_in} lanes from {parents} parents");
        self.entries.push((now, Entry::Skip { reason, supply }));
    }

    /// The session has ended.
    pub(super) fn close(&mut self, outcome: &SessionOutcome) {
        let picture = outcome.join.map(|wait| outcome.asked + wait);
        self.waiting = outcome.asked..picture.unwrap_or(outcome.ended);
        if let Some(picture) = picture {
            let place = self.entries.partition_point(|&(at, _)| at <= picture);
            self.entries.insert(place, (picture, Entry::SteadyPicture));
        }
    }

    fn while_waiting(&self) -> impl Iterator<Item = &(Instant, Entry)> {
        self.entries.iter().take_while(|(at, _)| *at < self.waiting.end)
    }

    /// How long it waited in each join state. The time for which a fault held it is left out.
    pub(super) fn wait_by_state(&self) -> BTreeMap<String, TimeDelta> {
        let mut by_state = BTreeMap::new();
        let (mut state, mut since, mut faults) = ("Requesting", self.waiting.start, 0);
        let end = (self.waiting.end, Entry::SteadyPicture);
        for (at, entry) in self.while_waiting().chain([&end]) {
            if faults == 0 && *at > since {
                *by_state.entry(state.to_owned()).or_default() += *at - since;
            }
            since = *at;
            match entry {
                Entry::State(next) => state = next,
                Entry::Fault(Change::Pause | Change::Cut | Change::Isolate) => faults += 1,
                Entry::Fault(Change::Resume | Change::Restore | Change::Rejoin) => faults -= 1,
                _ => {}
            }
        }
        by_state
    }

    pub(super) fn drops_while_waiting(&self) -> Tally {
        let drop = |(_, entry): &(Instant, Entry)| match entry {
            Entry::Other(event) => event.drop_reason().map(|_| label(event)),
            _ => None,
        };
        self.while_waiting().filter_map(drop).collect()
    }

    pub(super) fn skips(&self) -> Tally {
        let reason = |(_, entry): &(Instant, Entry)| match entry {
            Entry::Skip { reason, .. } => Some(variant_names(reason)),
            _ => None,
        };
        self.entries.iter().filter_map(reason).collect()
    }

    fn lines(&self) -> Vec<String> {
        let (mut lines, mut between) = (Vec::new(), Vec::new());
        let (mut state, mut last_skip) = ("", Instant::LONG_AGO);
        for &(at, ref entry) in &self.entries {
            let milestone = match entry {
                Entry::Other(event) => {
                    between.push((at, event));
                    continue;
                }
                Entry::State(next) if std::mem::replace(&mut state, next) == next => continue,
                Entry::State(next) => next.clone(),
                Entry::Fault(change) => format!("fault: {change:?}"),
                Entry::SteadyPicture => "a steady picture begins".to_owned(),
                Entry::Skip { reason, supply } => {
                    if at < std::mem::replace(&mut last_skip, at) + BEFORE_A_SKIP {
                        continue;
                    }
                    format!("skips begin: {reason:?}, with {supply}")
                }
            };
            // While it watches, only the recent past explains anything.
            between.retain(|&(then, _)| then < self.waiting.end || at - then <= BEFORE_A_SKIP);
            lines.extend(tally_line(&std::mem::take(&mut between)));
            lines.push(format!("{:9.2}  {milestone}", seconds(at)));
        }
        between.retain(|&(then, _)| then < self.waiting.end || then <= last_skip);
        lines.extend(tally_line(&between));
        lines
    }
}

impl fmt::Display for History {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let mut lines = self.lines();
        if lines.len() > MOST_LINES {
            let middle = MOST_LINES / 2..lines.len() - MOST_LINES / 2;
            let gap = format!("{:9}  ({} more lines)", "", middle.len());
            lines.splice(middle, [gap]);
        }
        lines.iter().try_for_each(|line| writeln!(f, "{line}"))
    }
}

fn tally_line(events: &[(Instant, &Diagnostic)]) -> Option<String> {
    let tally: Tally = events.iter().map(|(_, event)| label(event)).collect();
    (!events.is_empty()).then(|| format!("{:13}{tally}", ""))
}

/// An event's name, and its reason if it has one: `parent_dropped(timed_out)`.
fn label(event: &Diagnostic) -> String {
    let name = event.name();
    event.drop_reason().map_or(name.to_owned(), |(_, reason)| format!("{name}({reason})"))
}

/// The nested variants of an enum, without their data: `Refused/Full`, or `Queued`.
fn variant_names(value: &impl fmt::Debug) -> String {
    let text = format!("{value:?}");
    let words = text.split(|letter: char| !letter.is_alphanumeric());
    let is_variant = |word: &&str| {
        word.starts_with(char::is_uppercase) && !["Some", "None", "TimeDelta"].contains(word)
    };
    words.take_while(is_variant).collect::<Vec<_>>().join("/")
}

pub(super) fn seconds(at: Instant) -> f64 {
    (at - Instant::ZERO).as_secs_f64()
}

/// How often each of several things happened.
#[derive(Default)]
pub(super) struct Tally(BTreeMap<String, u64>);

impl Tally {
    pub fn merge(&mut self, other: &Self) {
        for (name, count) in &other.0 {
            *self.0.entry(name.clone()).or_default() += count;
        }
    }
}

impl FromIterator<String> for Tally {
    fn from_iter<I: IntoIterator<Item = String>>(names: I) -> Self {
        let mut tally = Self::default();
        names.into_iter().for_each(|name| *tally.0.entry(name).or_default() += 1);
        tally
    }
}

impl fmt::Display for Tally {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let each: Vec<_> = self.0.iter().map(|(name, count)| format!("{count} {name}")).collect();
        f.write_str(&if each.is_empty() { "none".to_owned() } else { each.join(", ") })
    }
}
