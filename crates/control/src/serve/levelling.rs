//! How one match's folder stands beside the other server's, and the thread that copies it once it is over.
//!
//! What the copy has shown holds only until either server records more, or the other starts again, perhaps
//! with another disk. See journal 7102.

use std::sync::Arc;

use anyhow::{Context, Result};
use parking_lot::Mutex;
use swarmcast_node::clock;
use swarmcast_proto::{Instant, TimeDelta};
use swarmcast_server::CopyStatus;
use swarmcast_store::log::{Outlasting, Past};

use super::catalogue::StreamId;
use super::host::{Host, Running};
use super::worker::{Order, Report};

/// A copy goes on for this long after it was last wanted, so that both servers learn that it is done.
const LINGER: TimeDelta = TimeDelta::secs(2);
/// Dates are signed only to within this long.
const BILLING_SLACK: TimeDelta = TimeDelta::secs(3);
/// The other server's last bill comes within this long of a match's end.
const LAST_BILL_TIME: TimeDelta = TimeDelta::secs(3);

/// When either server last had video, by the bill, in Unix seconds.
pub type LastOnAir = Option<u64>;

#[derive(Default)]
pub struct Levelling {
    thread: Option<Running>,
    /// When either server last wanted the thread.
    wanted: Option<Instant>,
    /// The two folders have been level with the bill standing so.
    level_at: Option<LastOnAir>,
    /// The copy has found this folder to have all of the other's log, with the bill standing so.
    whole_at: Option<LastOnAir>,
    /// The last that the copy said after comparing the two.
    found: CopyStatus,
    /// It has had a turn in vain since it was last level.
    is_stuck: bool,
    /// When this server saw the match end, unless the folders have been level since.
    ended: Option<Instant>,
}

impl Levelling {
    pub fn is_level(&self) -> bool {
        self.level_at.is_some()
    }

    pub fn has_thread(&self) -> bool {
        self.thread.is_some()
    }

    pub fn take_thread(&mut self) -> Option<Running> {
        self.thread.take()
    }

    pub fn want(&mut self) {
        self.wanted = Some(clock::now());
    }

    pub fn on_end(&mut self) {
        self.ended = Some(clock::now());
    }

    /// This server may have recorded more.
    pub fn doubt(&mut self) {
        (self.level_at, self.whole_at) = (None, None);
    }

    /// The other server has started again.
    pub fn forget(&mut self) {
        *self = Self { thread: self.thread.take(), ..Self::default() };
    }

    /// Takes what the `copy` says now. With `is_resting`, its last turn was in vain.
    pub fn update(&mut self, copy: CopyStatus, last_on_air: LastOnAir, is_resting: bool) {
        self.level_at.take_if(|it| *it != last_on_air);
        self.whole_at.take_if(|it| *it != last_on_air);
        if copy.is_linked {
            self.level_at = copy.is_level.then_some(last_on_air);
        }
        if let Some(lacks_log) = copy.lacks_log.filter(|_| copy.is_linked) {
            self.found = copy;
            self.whole_at = (!lacks_log).then_some(last_on_air);
        }
        self.ended.take_if(|_| self.level_at.is_some());
        self.is_stuck = !self.is_level() && !copy.is_levelling && (self.is_stuck || is_resting);
    }

    /// Why the folders do not become level, if they do not.
    pub fn obstacle(&self) -> Option<&'static str> {
        let lacks_room = self.found.lacks_room || self.found.other_lacks_room;
        let found = CopyStatus { is_linked: false, ..self.found };
        (!self.is_level() && (self.is_stuck || lacks_room)).then(|| found.obstacle())
    }

    /// Whether this server may answer for the past, if the copy has shown that.
    pub fn past(&self, hears_partner: bool) -> Option<Past> {
        Some(match self.found.lacks_log? {
            false => Past::Whole,
            true if hears_partner && self.found.has_lesser_log => Past::Behind,
            true => Past::Short,
        })
    }

    /// What a match that is over must reach to, given the signed date of the `other` server's newest video.
    /// The copy may have been parted.
    pub fn outlasting(&self, other: Option<u64>, hears_partner: bool) -> Option<Outlasting> {
        let is_bill_due =
            hears_partner && self.ended.is_some_and(|it| clock::now() - it < LAST_BILL_TIME);
        let until_s = if is_bill_due { clock::wall().as_secs() } else { other? };
        let until = TimeDelta::secs(until_s.min(u32::MAX.into()) as i64) - BILLING_SLACK;
        let past = if hears_partner { Past::Behind } else { Past::Short };
        // If the copy has compared the two logs, it knows better.
        let is_compared = self.whole_at.is_some() || self.past(hears_partner) == Some(Past::Short);
        (!is_compared).then_some(Outlasting { until, past, is_billed: !is_bill_due })
    }

    /// Collects a thread that has ended, and has one run while it is wanted and `may_run`.
    pub fn tend(
        &mut self,
        (host, id): (&Host, &StreamId),
        report: &Arc<Mutex<Report>>,
        may_run: bool,
    ) -> Result<()> {
        let is_wanted = may_run && self.wanted.is_some_and(|it| clock::now() - it < LINGER);
        let outcome = match self.thread.take_if(|it| it.is_finished()) {
            Some(thread) => {
                report.lock().copy = CopyStatus::default();
                thread.join()
            }
            None if is_wanted && !self.has_thread() => {
                host.start_catch_up(id, report.clone()).map(|it| self.thread = Some(it))
            }
            None => {
                self.thread.iter().filter(|_| !is_wanted).for_each(|it| it.order(Order::Stop));
                Ok(())
            }
        };
        outcome.context("its folder cannot be copied")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn linked(is_level: bool, lacks_log: bool) -> CopyStatus {
        let (has_lesser_log, lacks_log) = (lacks_log, Some(lacks_log));
        CopyStatus { is_linked: true, is_level, lacks_log, has_lesser_log, ..CopyStatus::default() }
    }

    #[test]
    fn a_match_is_level_only_until_more_is_recorded_or_the_other_server_starts_again() {
        let mut it = Levelling::default();
        it.update(linked(true, false), Some(100), false);
        it.update(CopyStatus::default(), Some(100), false);
        assert!(it.is_level());
        it.update(CopyStatus::default(), Some(160), false);
        assert!(!it.is_level());
        let until = TimeDelta::secs(157);
        assert_eq!(
            it.outlasting(Some(160), true),
            Some(Outlasting { until, past: Past::Behind, is_billed: true })
        );
        it.update(linked(true, false), Some(160), false);
        it.forget();
        assert!(!it.is_level());
    }

    #[test]
    fn a_full_disk_warns_and_leaves_the_replay_to_the_other_server_between_its_turns() {
        let mut it = Levelling::default();
        it.update(CopyStatus { lacks_room: true, ..linked(false, true) }, Some(100), false);
        it.update(CopyStatus::default(), Some(100), true);
        assert!(!it.is_level() && it.obstacle().is_some_and(|why| why.contains("--data")));
        assert_eq!(
            [true, false].map(|hears| it.past(hears)),
            [Past::Behind, Past::Short].map(Some)
        );
        it.update(linked(true, false), Some(100), false);
        assert_eq!((it.obstacle(), it.past(true)), (None, Some(Past::Whole)));
    }
}
