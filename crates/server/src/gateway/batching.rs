//! When a browser's socket is next read and written. See journal 1340.
//!
//! A segment costs a server the same whether it holds one message or a dozen, and segments are most
//! of what a join costs. So a busy thread lets what is for one socket gather, and writes it at once.

use std::time::Duration;

use tokio::time::Instant;

/// A browser makes a dozen offers or answers in twice this time. Reads are cheaper than writes.
const READ_PAUSE: Duration = Duration::from_millis(60);

/// How soon a datagram is to be written, least urgent first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Urgency {
    /// An offer, or an answer that others are to follow.
    Signal,
    /// One of the tracker's, which answers a newcomer with several.
    Reply,
    /// The last answer that the browser awaits, or one that half fills its mailbox.
    Immediate,
}

impl Urgency {
    /// On a thread that is fully busy.
    fn longest_wait(self) -> Duration {
        Duration::from_millis(match self {
            Self::Signal => 200,
            Self::Reply => 25,
            Self::Immediate => 0,
        })
    }
}

/// One socket's. Each `need` is its thread's need for batching, from 0 to 1.
pub(super) struct Batching {
    may_ask_for_bundles: bool,
    has_bundles: bool,
    next_read: Option<Instant>,
    next_write: Option<Instant>,
}

impl Batching {
    pub fn new(is_page: bool) -> Self {
        Self { may_ask_for_bundles: is_page, has_bundles: false, next_read: None, next_write: None }
    }

    /// The message that has the page gather its own signals, if that is to go with this write.
    pub fn ask_for_bundles(&mut self, need: f64) -> Option<String> {
        let request = self.may_ask_for_bundles.then(|| super::bundle::request(need))??;
        (self.may_ask_for_bundles, self.has_bundles) = (false, true);
        Some(request)
    }

    /// A signal has gone one way or the other, so the browser is about to send more.
    pub fn on_signal(&mut self, now: Instant, need: f64) {
        self.next_read = (!self.has_bundles).then(|| now + READ_PAUSE.mul_f64(need));
    }

    pub fn may_read(&mut self, now: Instant) -> bool {
        self.next_read.take_if(|it| *it <= now);
        self.next_read.is_none()
    }

    /// Whether to write all that waits, of which the most urgent has this `urgency`.
    pub fn must_write(&mut self, now: Instant, urgency: Urgency, need: f64) -> bool {
        let latest = now + urgency.longest_wait().mul_f64(need);
        self.next_write = Some(self.next_write.map_or(latest, |it| it.min(latest)));
        self.next_write.take_if(|it| *it <= now).is_some()
    }

    /// When to ask again, if anything waits. A pause needs a timer only if there `is_input`.
    pub fn next_timer(&self, is_input: bool) -> Option<Instant> {
        self.next_read.filter(|_| is_input).into_iter().chain(self.next_write).min()
    }
}

#[cfg(test)]
mod tests {
    use super::Urgency::*;
    use super::*;

    /// The milliseconds at which writes follow from datagrams that come at these.
    fn writes(need: f64, arrivals: &[(u64, Urgency)]) -> Vec<u64> {
        let (mut batching, began, mut waiting) = (Batching::new(true), Instant::now(), None);
        let is_written = |ms: &u64| {
            waiting = waiting.max(arrivals.iter().find(|it| it.0 == *ms).map(|it| it.1));
            let now = began + Duration::from_millis(*ms);
            waiting.take_if(|it| batching.must_write(now, *it, need)).is_some()
        };
        (0..1_000).filter(is_written).collect()
    }

    #[test]
    fn a_busy_thread_writes_a_dozen_offers_at_once_and_an_idle_one_delays_none() {
        let offers = Vec::from_iter((0..12).map(|nth| (15 * nth, Signal)));
        assert_eq!(writes(1.0, &offers), [200]);
        assert_eq!(writes(0.0, &offers), Vec::from_iter(offers.iter().map(|it| it.0)));
    }

    #[test]
    fn signals_leave_with_whatever_is_more_urgent_and_never_hold_it_up() {
        assert_eq!(writes(1.0, &[(0, Signal), (90, Immediate)]), [90]);
        assert_eq!(writes(1.0, &[(0, Signal), (90, Reply), (100, Signal)]), [115]);
    }
}
