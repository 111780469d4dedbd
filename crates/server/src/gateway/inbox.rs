//! The datagrams from browsers that wait for the driver's thread. See journal 1083.
//!
//! That thread also sends the video, so it takes only a few in each turn. Viewers who are watching
//! have a queue apart from newcomers', so that a renewal waits for no crowd.

use std::collections::VecDeque;
use std::time::Duration;

use swarmcast_proto::{Instant, TimeDelta};

/// In each queue. More are dropped, as a full socket would.
const MAX_QUEUED: usize = 1 << 14;
/// From each queue in one turn, which is under a millisecond's work.
const BATCH: usize = 64;
/// While datagrams keep coming from busy threads, the driver looks this often, and is not woken for each.
const POLL_INTERVAL: Duration = Duration::from_millis(8);

#[derive(Clone, Copy)]
pub(super) enum Sender {
    Watching,
    Joining,
}

struct Waiting<T> {
    since: Instant,
    tab: T,
    datagram: Vec<u8>,
}

/// `T` says whom a datagram is from.
pub(super) struct Inbox<T> {
    /// By [`Sender`].
    queues: [VecDeque<Waiting<T>>; 2],
    /// The driver will look again soon by itself.
    is_polled: bool,
    /// A busy thread has pushed since the last batch.
    pub is_busy: bool,
}

impl<T> Default for Inbox<T> {
    fn default() -> Self {
        Self { queues: Default::default(), is_polled: false, is_busy: false }
    }
}

impl<T> Inbox<T> {
    fn is_empty(&self) -> bool {
        self.queues.iter().all(VecDeque::is_empty)
    }

    /// Whether the driver must be woken for the next datagram.
    pub fn must_wake(&self) -> bool {
        self.is_empty() && !self.is_polled
    }

    /// Returns whether there was room.
    pub fn push(&mut self, now: Instant, sender: Sender, tab: T, datagram: Vec<u8>) -> bool {
        let queue = &mut self.queues[sender as usize];
        let has_room = queue.len() < MAX_QUEUED;
        queue.extend(has_room.then_some(Waiting { since: now, tab, datagram }));
        has_room
    }

    pub fn take_batch(&mut self) -> Vec<(T, Vec<u8>)> {
        let heads = self.queues.iter_mut().flat_map(|it| it.drain(..it.len().min(BATCH)));
        let batch = Vec::from_iter(heads.map(|it| (it.tab, it.datagram)));
        self.is_polled = std::mem::take(&mut self.is_busy);
        batch
    }

    /// How soon the driver must take the next batch.
    pub fn longest_wait(&self) -> Duration {
        match (self.is_empty(), self.is_polled) {
            (false, _) => Duration::ZERO,
            (true, true) => POLL_INTERVAL,
            (true, false) => Duration::MAX,
        }
    }

    /// How long the oldest has waited. Waiting for the driver's next look shows no shortage.
    pub fn delay(&self, now: Instant) -> TimeDelta {
        let fronts = self.queues.iter().filter_map(VecDeque::front);
        let waited = now - fronts.map(|it| it.since).fold(now, Instant::min);
        let is_late = waited.as_millis() > 2 * POLL_INTERVAL.as_millis() as i64;
        if is_late || !self.is_polled { waited } else { TimeDelta::ZERO }
    }
}

#[cfg(test)]
mod tests {
    use std::net::SocketAddr;

    use super::*;

    const NOW: Instant = Instant::ZERO;

    fn tab(port: u16) -> SocketAddr {
        ([64, 0, 0, 1], port).into()
    }

    #[test]
    fn a_renewal_goes_ahead_of_a_crowd_that_has_filled_its_queue() {
        let mut inbox = Inbox::default();
        (0..2 * MAX_QUEUED).for_each(|_| _ = inbox.push(NOW, Sender::Joining, tab(1), vec![]));
        inbox.push(NOW, Sender::Watching, tab(2), vec![]);
        let batch = inbox.take_batch();
        assert_eq!((batch[0].0, batch.len()), (tab(2), 1 + BATCH));
        assert_eq!(inbox.delay(NOW + TimeDelta::secs(1)), TimeDelta::secs(1));
    }

    #[test]
    fn the_driver_is_either_woken_for_a_datagram_or_about_to_look() {
        let mut inbox = Inbox::default();
        for count in [1, 5, 1, 0, 200, 1, 0, 0, 0, 1] {
            let wait = inbox.longest_wait();
            let wakes = (0..count).filter(|_| {
                let must_wake = inbox.must_wake();
                inbox.push(NOW, Sender::Joining, tab(1), vec![]) && must_wake
            });
            assert_eq!(wakes.count(), usize::from(count > 0 && wait > POLL_INTERVAL));
            inbox.is_busy = count > 1;
            inbox.take_batch();
        }
        assert_eq!(inbox.longest_wait(), Duration::MAX);
    }
}
