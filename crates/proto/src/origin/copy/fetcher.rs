//! Fills our folder from the other origin's, in rounds: say what it holds, take a batch, and store that.
//!
//! Each round begins from what the disk says is durable. So nothing has to be remembered across a
//! failure of either origin, and a batch that is lost is merely asked for again.

use super::disk::{DiskTask, Item, Rest};
use super::holdings::{Holdings, Horizon, Inventory, Track};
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
    /// Something of this round has been dropped, so the round proves nothing.
    has_dropped: bool,
    /// What the other end has been told that we hold.
    told: Holdings,
    /// Whether we had all of the other's log, when that was last known.
    pub has_whole_log: Option<bool>,
    pub has_room: bool,
    /// We have all that the other held at this time, and that we have room for.
    pub whole_as_of: Instant,
}

impl Fetcher {
    pub fn new() -> Self {
        Self {
            step: Step::Storing { after: None, has_begun: false },
            unstored: Vec::new(),
            unstored_bytes: 0,
            store_by: Instant::NEVER,
            is_disk_busy: false,
            has_dropped: false,
            told: Holdings::default(),
            has_whole_log: None,
            has_room: true,
            whole_as_of: Instant::LONG_AGO,
        }
    }

    /// The other end is new, and knows nothing of the round that is under way.
    pub fn on_renewed(&mut self) {
        self.told = Holdings::default();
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

    pub fn on_done(&mut self, rest: Rest) {
        let Step::Receiving(asked) = self.step else { return };
        let rest = if self.has_dropped { Rest::Log } else { rest };
        if rest == Rest::Log {
            self.has_whole_log = Some(false);
        }
        self.step = Step::Storing { after: Some(Round { asked, rest }), has_begun: false };
    }

    pub fn poll_task(&mut self, now: Instant) -> Option<DiskTask> {
        match &mut self.step {
            _ if self.is_disk_busy => return None,
            Step::Storing { has_begun, .. } => *has_begun = true,
            _ if now < self.store_by => return None,
            _ => {}
        }
        (self.is_disk_busy, self.unstored_bytes, self.store_by) = (true, 0, Instant::NEVER);
        Some(DiskTask::Store(std::mem::take(&mut self.unstored)))
    }

    /// Returns what to tell the other end, if there `is_link` to one.
    pub fn on_stored(&mut self, now: Instant, folder: Inventory, is_link: bool) -> Option<Message> {
        assert!(std::mem::take(&mut self.is_disk_busy), "no task was given");
        self.has_room = folder.horizon != Horizon::NO_ROOM;
        let Step::Storing { after, has_begun: true } = self.step else {
            self.has_dropped |= !self.has_room;
            return None;
        };
        if after.is_some_and(|it| it.rest != Rest::Log) {
            // A disk with no room has asked for nothing, or failed to store it.
            self.has_whole_log = self.has_room.then_some(true);
        }
        self.step = Step::Pausing(now + PAUSE);
        if let Some(Round { asked, rest: Rest::Nothing }) = after {
            self.whole_as_of = asked;
            return Some(Message::Stored);
        }
        is_link.then(|| {
            let changes = folder.held.changes_since(&self.told);
            (self.told, self.step, self.has_dropped) = (folder.held, Step::Receiving(now), false);
            Message::Ask { changes, horizon: folder.horizon }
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
