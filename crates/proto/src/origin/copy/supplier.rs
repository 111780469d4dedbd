//! Answers the other origin's rounds from our folder.

use super::disk::{DiskTask, Rest};
use super::holdings::{Holdings, Horizon, Inventory};
use crate::Instant;

pub(super) struct Supplier {
    /// What the other last said of its folder.
    theirs: Inventory,
    /// When it asked, until the disk is given that task.
    unread: Option<Instant>,
    /// When the task that the disk has was asked for, unless that was on an earlier link.
    reading: Option<Option<Instant>>,
    /// When it asked for the last batch that left nothing.
    emptied: Instant,
    /// It has all that we held at this time, and that it has room for.
    pub whole_as_of: Instant,
}

impl Supplier {
    pub fn new() -> Self {
        let (emptied, whole_as_of) = (Instant::LONG_AGO, Instant::LONG_AGO);
        Self { theirs: Inventory::default(), unread: None, reading: None, emptied, whole_as_of }
    }

    pub fn on_renewed(&mut self) {
        *self = Self { reading: self.reading.map(|_| None), ..Self::new() };
    }

    pub fn on_ask(&mut self, now: Instant, changes: Holdings, horizon: Horizon) {
        self.theirs.held.apply(changes);
        (self.theirs.horizon, self.unread) = (horizon, Some(now));
    }

    /// What goes `live` is left out, and batches have about `most_bytes`.
    pub fn poll_task(&mut self, live: &Holdings, most_bytes: usize) -> Option<DiskTask> {
        let asked = self.unread.take_if(|_| self.reading.is_none())?;
        self.reading = Some(Some(asked));
        let mut other = self.theirs.clone();
        other.held.merge(live);
        Some(DiskTask::Read { other, most_bytes })
    }

    /// Returns whether the batch is still awaited.
    pub fn on_read(&mut self, rest: Rest) -> bool {
        let asked = self.reading.take().expect("a task was given");
        self.emptied = asked.filter(|_| rest == Rest::Nothing).unwrap_or(self.emptied);
        asked.is_some()
    }

    pub fn on_stored_there(&mut self) {
        self.whole_as_of = self.emptied;
    }
}
