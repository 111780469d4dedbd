//! Sorts sessions that do not follow one another in their folder: those of encoders that were off air at
//! once, and copies, which are stored in whatever order they were fetched. See journals 3770 and 6110.

use std::collections::BTreeSet;
use std::ops::Range;
use std::path::Path;
use std::time::Duration;

use crate::log::Finding;
use crate::log::input::{Content, InputFinding, Record, Session, replay_input, replay_reserves};
use anyhow::Result;

/// The ids of sessions that follow one another, and so can be read in one pass.
pub type Lane = BTreeSet<u64>;

/// Shows `visit` the records of the reserves of that `input`, which has 128 added, and any damage in
/// their own folder. Release 0.6 saved them among the input.
pub fn replay_off_air(
    data: &Path,
    input: u8,
    mut visit: impl FnMut(InputFinding) -> Result<()>,
) -> Result<()> {
    let is_wanted =
        |it: &InputFinding| matches!(it, InputFinding::Intact(it) if it.session.input == input);
    replay_input(data, |it| if is_wanted(&it) { visit(it) } else { Ok(()) })?;
    replay_reserves(data, |it| {
        let is_damage = matches!(it, InputFinding::Other(Finding::Flawed { .. }));
        if is_wanted(&it) || is_damage { visit(it) } else { Ok(()) }
    })
}

/// Shows `visit` the saved input, less the sessions of that `input` which are in another than this `lane`.
pub fn replay_lane(
    data: &Path,
    input: u8,
    lane: Option<&Lane>,
    mut visit: impl FnMut(InputFinding) -> Result<()>,
) -> Result<()> {
    let Some(lane) = lane else { return replay_input(data, visit) };
    // A note of the run is copied with the record after it.
    let mut run = None;
    replay_input(data, |finding| match &finding {
        InputFinding::SentAs(_) => Ok(_ = run.replace(finding)),
        InputFinding::Intact(Record { session, .. })
            if session.input == input && !lane.contains(&session.id) =>
        {
            Ok(_ = run.take())
        }
        _ => run.take().into_iter().chain([finding]).try_for_each(&mut visit),
    })
}

/// The lanes of the reserves of that `input`.
pub fn lanes(data: &Path, input: u8) -> Result<Vec<Lane>> {
    let mut layout = Layout::default();
    replay_off_air(data, input, |finding| {
        if let InputFinding::Intact(record) = finding {
            layout.push(&record);
        }
        Ok(())
    })?;
    Ok(layout.lanes(input))
}

/// Where each session lies among a folder's records, in the order of their first.
#[derive(Default)]
pub struct Layout {
    extents: Vec<Extent>,
    count: u64,
}

struct Extent {
    session: Session,
    /// From its first record to its last that has bytes, by their places and by their dates.
    places: Range<u64>,
    times: Range<Duration>,
    /// The place of the record that ends it.
    ended: Option<u64>,
}

impl Layout {
    pub fn push(&mut self, record: &Record) {
        let (&Record { session, time, .. }, place) = (record, self.count);
        self.count += 1;
        let nth = self.extents.iter().rposition(|it| it.session == session).unwrap_or_else(|| {
            let (places, times) = (place..place, time..time);
            self.extents.push(Extent { session, places, times, ended: None });
            self.extents.len() - 1
        });
        let extent = &mut self.extents[nth];
        match record.content {
            Content::Bytes { .. } => (extent.places.end, extent.times.end) = (place, time),
            Content::End => extent.ended = Some(place),
            Content::Unsaved => {}
        }
    }

    /// Each session of that `input` takes the first lane that is free, so it keeps its lane as the folder grows.
    pub fn lanes(&self, input: u8) -> Vec<Lane> {
        let mut lanes = Vec::<(Lane, &Extent)>::new();
        for next in self.extents.iter().filter(|it| it.session.input == input) {
            match lanes.iter_mut().find(|(_, last)| last.may_precede(next)) {
                Some((lane, last)) => {
                    lane.insert(next.session.id);
                    *last = next;
                }
                None => lanes.push((Lane::from([next.session.id]), next)),
            }
        }
        lanes.into_iter().map(|(lane, _)| lane).collect()
    }
}

impl Extent {
    fn may_precede(&self, next: &Self) -> bool {
        // One encoder is on air at a time, but a reserve that has paused may go on beside the next.
        let is_over = self.session.input < Session::OFF_AIR
            || self.session.log_segment != next.session.log_segment
            || self.ended.is_some_and(|it| it < next.places.start);
        is_over && self.places.end < next.places.start && self.times.start <= next.times.end
    }
}
