//! Answers the other origin's rounds from our folder.

use super::disk::{DiskTask, Rest};
use super::holdings::{Holdings, Horizon, Inventory};
use crate::{Instant, TimeDelta};

/// One request for a batch.
#[derive(Clone, Copy)]
struct Ask {
    came: Instant,
    /// The age that the oldest generation then had which goes live, and which the asker lacked.
    owed: TimeDelta,
}

pub(super) struct Supplier {
    /// What the other last said of its folder.
    pub theirs: Inventory,
    /// Until the disk is given that task.
    unread: Option<Ask>,
    /// The one whose task the disk has, unless that was on an earlier link.
    reading: Option<Option<Ask>>,
    /// Once it has stored the last batch that left nothing, it has all that we held at this time.
    emptied: Instant,
    /// It has all that we held at this time.
    pub whole_as_of: Instant,
    /// What the last batch left.
    pub rest: Option<Rest>,
    /// When it last asked with room for more.
    pub progressed: Instant,
}

impl Supplier {
    pub fn new() -> Self {
        Self {
            theirs: Inventory::default(),
            unread: None,
            reading: None,
            emptied: Instant::LONG_AGO,
            whole_as_of: Instant::LONG_AGO,
            rest: None,
            progressed: Instant::LONG_AGO,
        }
    }

    pub fn on_renewed(&mut self) {
        *self = Self { reading: self.reading.map(|_| None), ..Self::new() };
    }

    /// `owed_since` tells when we signed the oldest generation that goes live and that a folder wants.
    pub fn on_ask(
        &mut self,
        now: Instant,
        (changes, horizon, is_full): (Holdings, Horizon, bool),
        owed_since: impl FnOnce(&Inventory) -> Option<Instant>,
    ) {
        self.theirs.held.apply(changes);
        (self.theirs.horizon, self.theirs.is_full) = (horizon, is_full);
        self.unread = Some(Ask { came: now, owed: now - owed_since(&self.theirs).unwrap_or(now) });
        self.progressed = if is_full { self.progressed } else { now };
    }

    /// What goes `live` is left out, and batches have about `most_bytes`.
    pub fn poll_task(&mut self, live: &Holdings, most_bytes: usize) -> Option<DiskTask> {
        let ask = self.unread.take_if(|_| self.reading.is_none())?;
        self.reading = Some(Some(ask));
        let mut other = self.theirs.clone();
        other.held.merge(live);
        Some(DiskTask::Read { most_bytes: if other.is_full { 0 } else { most_bytes }, other })
    }

    /// If the batch is still awaited, returns how far the live lane was behind when it was asked for.
    pub fn on_read(&mut self, rest: Rest) -> Option<TimeDelta> {
        let Ask { came, owed } = self.reading.take().expect("a task was given")?;
        self.emptied = if rest == Rest::Nothing { came - owed } else { self.emptied };
        self.rest = Some(rest);
        Some(owed)
    }

    pub fn on_stored_there(&mut self, unsynced: TimeDelta) {
        if self.theirs.horizon != Horizon::NO_ROOM {
            self.whole_as_of = self.emptied - unsynced;
        }
    }
}
