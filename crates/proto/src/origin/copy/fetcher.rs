//! Fills our folder from the other origin's, in rounds: say what it holds, take a batch, and store that.
//!
//! Each round begins from what the disk says is durable. So nothing has to be remembered across a
//! failure of either origin, and a batch that is lost is merely asked for again.

use super::appended::Appended;
use super::disk::{DiskTask, Item, Rest};
use super::holdings::{Holdings, Inventory, Track};
use super::message::Message;
use crate::{Instant, TimeDelta};

/// The pause after a round that left nothing. Input is saved all the time, and each round costs a sync.
const PAUSE: TimeDelta = TimeDelta::millis(500);
const LONGEST_UNSTORED: TimeDelta = TimeDelta::secs(2);
/// What waits for a disk that has hung is dropped beyond this, and fetched again later.
const MOST_UNSTORED_BYTES: usize = 16 << 20;

/// A round whose batch has come.
#[derive(Clone, Copy)]
struct Round {
    asked: Instant,
    rest: Rest,
    /// How far the other's live lane was behind.
    owed: TimeDelta,
}

enum Step {
    /// Until this time.
    Pausing(Instant),
    /// The disk has yet to be given its task, or to finish it.
    Storing { after: Option<Round>, has_begun: bool },
    /// We asked at this time.
    Receiving(Instant),
}

pub(super) struct Fetcher {
    step: Step,
    unstored: Vec<Item>,
    unstored_bytes: usize,
    /// When those are stored even if their batch has not ended, since the other origin may have died.
    store_by: Instant,
    is_disk_busy: bool,
    /// The disk's task has records in it.
    is_writing: bool,
    /// Something of this round has been dropped, so the round proves nothing.
    has_dropped: bool,
    /// What the other end has been told that we hold.
    pub told: Holdings,
    /// Whether we had all of the other's log, when that was last known.
    pub has_whole_log: Option<bool>,
    pub has_room: bool,
    /// We have all that the other held at this time.
    pub whole_as_of: Instant,
    /// When the other last sent any of a batch, while we had room.
    pub progressed: Instant,
}

impl Fetcher {
    pub fn new() -> Self {
        Self {
            step: Step::Storing { after: None, has_begun: false },
            unstored: Vec::new(),
            unstored_bytes: 0,
            store_by: Instant::NEVER,
            is_disk_busy: false,
            is_writing: false,
            has_dropped: false,
            told: Holdings::default(),
            has_whole_log: None,
            has_room: true,
            whole_as_of: Instant::LONG_AGO,
            progressed: Instant::LONG_AGO,
        }
    }

    /// The other end is new, and knows nothing of the round that is under way.
    pub fn on_renewed(&mut self) {
        (self.told, self.whole_as_of) = (Holdings::default(), Instant::LONG_AGO);
        self.step = Step::Storing { after: None, has_begun: false };
    }

    pub fn take(&mut self, now: Instant, item: Item) {
        // A session's records must be stored in order, so none may follow one that is dropped.
        let is_input = matches!(item.label().track, Track::Session { .. });
        if self.unstored_bytes > MOST_UNSTORED_BYTES || (is_input && self.has_dropped) {
            self.has_dropped = true;
        } else {
            self.unstored_bytes += item.size();
            self.unstored.push(item);
            self.store_by = self.store_by.min(now + LONGEST_UNSTORED);
        }
    }

    pub fn on_done(&mut self, rest: Rest, owed: TimeDelta) {
        let Step::Receiving(asked) = self.step else { return };
        let rest = if self.has_dropped { Rest::Log } else { rest };
        if rest == Rest::Log {
            self.has_whole_log = Some(false);
        }
        self.step = Step::Storing { after: Some(Round { asked, rest, owed }), has_begun: false };
    }

    pub fn poll_task(&mut self, now: Instant) -> Option<DiskTask> {
        match &mut self.step {
            _ if self.is_disk_busy => return None,
            Step::Storing { has_begun, .. } => *has_begun = true,
            _ if now < self.store_by => return None,
            _ => {}
        }
        (self.is_disk_busy, self.unstored_bytes, self.store_by) = (true, 0, Instant::NEVER);
        self.is_writing = !self.unstored.is_empty();
        Some(DiskTask::Store(std::mem::take(&mut self.unstored)))
    }

    /// Returns what to tell the other end, if there `is_link` to one. The `folder` counts what has come live and is
    /// on its way to our log, of which the oldest has been `unsynced_since` then.
    pub fn on_stored(
        &mut self,
        now: Instant,
        (folder, unsynced_since): (Inventory, Option<Instant>),
        is_link: bool,
    ) -> Option<Message> {
        assert!(std::mem::take(&mut self.is_disk_busy), "no task was given");
        self.has_room = !folder.is_full;
        self.has_dropped |= folder.is_full && self.is_writing;
        let Step::Storing { after, has_begun: true } = self.step else { return None };
        let after = after.filter(|_| !self.has_dropped);
        if after.is_some_and(|it| it.rest != Rest::Log) {
            self.has_whole_log = Some(true);
        }
        self.step = Step::Pausing(now + PAUSE);
        if let Some(Round { asked, rest: Rest::Nothing, owed }) = after {
            let unsynced = asked - unsynced_since.unwrap_or(asked).min(asked);
            self.whole_as_of = asked - owed - unsynced;
            return Some(Message::Stored { unsynced_us: Appended(Some(unsynced.as_micros())) });
        }
        let is_futile = folder.is_full && after.is_some();
        (is_link && !is_futile).then(|| {
            let changes = folder.held.changes_since(&self.told);
            (self.told, self.step, self.has_dropped) = (folder.held, Step::Receiving(now), false);
            Message::Ask {
                changes,
                horizon: folder.horizon,
                is_full: Appended(Some(folder.is_full)),
            }
        })
    }

    pub fn on_timer(&mut self, now: Instant) {
        if now >= self.next_timer() {
            self.step = Step::Storing { after: None, has_begun: false };
        }
    }

    pub fn next_timer(&self) -> Instant {
        if let Step::Pausing(until) = self.step { until } else { Instant::NEVER }
    }
}
