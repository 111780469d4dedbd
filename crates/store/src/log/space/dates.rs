//! When the video in a segment came, by its own records. A copy of a folder has other files' dates.

use std::collections::BTreeMap;
use std::fs::File;
use std::time::Duration;

use super::listing::Segment;
use crate::log::disk::Folder;
use crate::log::heads::first_keyframes_date;

/// The dates of the log's segments, since 1970. They may be up to a second early.
#[derive(Default)]
pub struct LogDates(BTreeMap<Segment, Option<Duration>>);

impl LogDates {
    /// That of the first keyframe in these `segments` of the `log`.
    pub fn first_in(&mut self, log: &Folder, segments: &[Segment]) -> Option<Duration> {
        segments.iter().find_map(|&segment| self.of(log, segment))
    }

    /// Those of the log's `segments` that have any of its last `window`.
    pub fn within<'a>(
        &mut self,
        log: &Folder,
        segments: &'a [Segment],
        window: Duration,
    ) -> &'a [Segment] {
        let mut newest = None;
        let begins_before = |&segment: &Segment| {
            self.of(log, segment).is_some_and(|date| date + window <= *newest.get_or_insert(date))
        };
        &segments[segments.iter().rposition(begins_before).unwrap_or(0)..]
    }

    /// Forgets all but these.
    pub fn keep_only(&mut self, segments: &[Segment]) {
        self.0.retain(|segment, _| segments.binary_search(segment).is_ok());
    }

    fn of(&mut self, log: &Folder, segment: Segment) -> Option<Duration> {
        if !self.0.contains_key(&segment) {
            let file = File::open(log.path_of(segment.0)).ok()?;
            return *self.0.entry(segment).or_insert(first_keyframes_date(&file));
        }
        self.0[&segment]
    }
}
