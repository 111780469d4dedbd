//! Gives out the segments in the saved input of an origin that followed HLS, as their timeline has them.

use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use swarmcast_proto::{Instant, TimeDelta};

use super::jumps::JumpKind;
use super::label::{EntryFramer, Label};
use super::reader::WholeObject;
use super::timeline::Timeline;

/// A session that begins later than this is of another broadcast.
const MAX_PAUSE: Duration = Duration::from_secs(300);

/// Follows one rendition's saved bytes. It holds only the entries that were saved before their turn.
pub(super) struct SavedObjects {
    timeline: Rc<Timeline>,
    framer: EntryFramer,
    /// The last label that was read.
    newest: Label,
    /// How many of the timeline's entries have been read or passed, in the order in which they were saved.
    reached: usize,
    /// The steps that have not been given out or passed begin here.
    next_step: usize,
    /// By that order. Those that the timeline wants have no bytes until they are read.
    wanted: BTreeMap<usize, Option<Vec<u8>>>,
    /// For each track, whether the last that was given out ended its segment.
    ends: BTreeMap<u8, bool>,
}

impl SavedObjects {
    /// For the session that begins with the label `first`.
    pub fn new(timeline: Rc<Timeline>, first: &Label) -> Self {
        let wanted = timeline.steps.iter().map(|it| (it.entry.nth, None)).collect();
        let (framer, reached, next_step, ends) = Default::default();
        Self { timeline, framer, newest: *first, reached, next_step, wanted, ends }
    }

    /// Whether the session that begins with the label `first` can go on where ours stopped.
    pub fn resume(&mut self, first: &Label) -> bool {
        self.framer.cut();
        let last = &self.newest;
        let is_alike = last.track != first.track || (last.map == 0) == (first.map == 0);
        is_alike && last.tracks == first.tracks && first.date < last.date + MAX_PAUSE
    }

    pub fn push(&mut self, bytes: &[u8]) -> Vec<WholeObject> {
        self.framer.push(bytes, |label, _, bytes| {
            self.newest = Label { date: label.date.max(self.newest.date), ..label };
            let Some(&nth) = self.timeline.order.get(&label) else { return };
            self.reached = self.reached.max(nth + 1);
            self.wanted.entry(nth).and_modify(|it| *it = Some(bytes.into()));
        });
        self.take_ready()
    }

    /// Returns those that were still waiting for others.
    pub fn finish(&mut self) -> Vec<WholeObject> {
        self.reached = usize::MAX;
        self.take_ready()
    }

    /// Whether every track has stopped at the end of a segment. A part may end within a picture.
    pub fn is_between_segments(&self) -> bool {
        self.ends.values().all(|&it| it)
    }

    pub fn holes(&self) -> Vec<Instant> {
        let holes = self.timeline.jumps.iter().filter(|it| it.kind != JumpKind::Splice);
        holes.map(|it| time_of(it.date)).collect()
    }

    fn take_ready(&mut self) -> Vec<WholeObject> {
        let mut ready = Vec::new();
        while let Some(step) = self.timeline.steps.get(self.next_step)
            && step.entry.nth < self.reached
        {
            self.next_step += 1;
            // Another take has it, or it has been deleted since the timeline was made.
            let Some(bytes) = self.wanted.remove(&step.entry.nth).flatten() else { continue };
            self.ends.insert(step.entry.label.track, step.ends_segment);
            let (came, init) = (time_of(step.date), step.entry.init.to_vec());
            ready.push(WholeObject { came, bytes, init });
        }
        ready
    }
}

fn time_of(date: Duration) -> Instant {
    Instant::ZERO + TimeDelta::micros(date.as_micros() as i64)
}
