//! Sending callers to the server that should have them. See journal 1151.

use super::Tracker;
use super::request::Request;
use crate::TimeDelta;
use crate::wire::{AdmissionDecision, PeerResponse, RequestHeader, TrackerList, TrackerMessage};

/// Up to this many viewers all announce to the passive origin too, so that it takes over knowing them.
const MOST_AT_STANDBY: u32 = 1_000;
/// A passive origin remembers for this long that most viewers do not call it.
const PARTIAL_VIEW_TIME: TimeDelta = TimeDelta::secs(30);
/// A takeover is over by then, if one has begun.
const TAKEOVER_RETRY: TimeDelta = TimeDelta::millis(500);

impl Tracker {
    /// Takes the origin's latest list of trackers.
    pub(crate) fn set_list(&mut self, list: Option<&TrackerList>) {
        if self.list.as_ref() != list {
            self.list = list.cloned();
        }
    }

    /// What a newcomer gets in place of an answer, if it chose this tracker by an older list or by none.
    pub(super) fn list_for(&self, header: &RequestHeader) -> Option<TrackerMessage> {
        let is_news = |list: &&TrackerList| list.version > header.list && !list.trackers.is_empty();
        let list = self.list.as_ref().filter(|it| !header.admitted && is_news(it))?;
        Some(TrackerMessage::Trackers(header.token, Box::new(list.clone())))
    }

    pub(super) fn has_crowd(&self) -> bool {
        let viewers = self.handlers.iter().map(|it| it.table.prefix_totals().all().viewers);
        viewers.sum::<u32>() > MOST_AT_STANDBY
    }

    /// A passive origin that hears only from the strongest few would find room where there is none,
    /// so it lets nobody in.
    pub(super) fn defer_to_active(
        &mut self,
        request: &Request,
        payload: &TrackerMessage,
    ) -> Option<PeerResponse> {
        if request.header.is_one_of_few {
            self.partial_view_ends = request.now + PARTIAL_VIEW_TIME;
        }
        let is_newcomer =
            !request.header.admitted && matches!(payload, TrackerMessage::PeerRequest(..));
        (is_newcomer && self.is_passive && request.now < self.partial_view_ends)
            .then(|| request.answer(AdmissionDecision::Queued(0), TAKEOVER_RETRY))
    }
}
