//! The tick at which a listener pays for what the kernel has sent, and keeps room for what it may send.

use std::collections::VecDeque;
use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use swarmcast_proto::{Instant, Rate, TimeDelta};
use tokio::task::AbortHandle;
use tokio::time::sleep;

use super::filter::ListenerFilter;
use super::os;
use super::shared::{Shared, WINDOW};
use super::stream::Connection;
use super::units::{HEADER_BYTES, TICK};
use crate::clock;

/// Bounds a tick's work. With more connections, they take turns.
const CONNECTIONS_PER_TICK: usize = 2_048;
/// Idle connections together may have sent this share of a second's cap that is not yet paid for.
/// Asking the kernel about each of 2,000 at every tick would take a quarter of a core.
const UNMEASURED_SHARE: f64 = 0.001;
/// Above this cap, fewer than [`CONNECTIONS_PER_TICK`] may be measured in a tick, in proportion...
const LARGE_CAP: Rate = Rate::kbps(200_000);
/// ...as long as each has its turn by the time that headers worth this share of a second's cap have left.
const SWEEP_SHARE: f64 = 0.01;
/// After the cap is lowered, stalled connections are reset for this long, if they hold too much.
const SHRINKING_TIME: TimeDelta = TimeDelta::millis(600);

pub(super) struct ListenerMeter {
    shared: Arc<Shared>,
    /// The open connections, next to be measured first.
    open: Mutex<VecDeque<Open>>,
    /// Those accepted since the last tick. They wait apart, so that accepting never waits for a tick.
    new: Mutex<Vec<Open>>,
}

struct Open {
    connection: Weak<Connection>,
    /// The task that serves it.
    task: AbortHandle,
    /// The host's count of segments sent, from just before it was last measured.
    measured_at: Option<usize>,
}

/// How many of the `open` connections to measure in a tick in which they may have sent so many `segments`.
fn connections_due(open: usize, segments: Option<usize>, cap: Rate) -> usize {
    let sweep_bytes = cap.scaled(SWEEP_SHARE).as_bytes_per_sec().max(1) as f64;
    let share = segments.map_or(1.0, |count| count as f64 * HEADER_BYTES as f64 / sweep_bytes);
    let least = CONNECTIONS_PER_TICK as f64 * LARGE_CAP.ratio(cap);
    ((open as f64 * share).max(least) as usize).min(CONNECTIONS_PER_TICK)
}

impl ListenerMeter {
    pub fn new(shared: Arc<Shared>) -> Self {
        Self { shared, open: Mutex::default(), new: Mutex::default() }
    }

    /// The `task` that serves the `connection` is aborted if that draws too much.
    pub fn add(&self, connection: Weak<Connection>, task: AbortHandle) {
        self.new.lock().push(Open { connection, task, measured_at: None });
    }

    pub async fn keep_to_cap(self: Arc<Self>, mut cap: Rate, filter: ListenerFilter) {
        let Shared { egress, held, .. } = &*self.shared;
        let (mut recent_unacked, mut reserved) = (VecDeque::new(), 0);
        let (mut last_tick, mut segments) = (clock::now(), os::SegmentCounter::open());
        let (mut alarms, mut one_reply_each) = (0, 0);
        let (mut lowered, mut last_count) = (Instant::LONG_AGO, None);
        loop {
            sleep(TICK).await;
            let now = clock::now();
            // The cap can change on air.
            let new_cap = egress.cap().unwrap_or(cap);
            if new_cap < std::mem::replace(&mut cap, new_cap) {
                lowered = now;
            }
            let unmeasured =
                cap.scaled(UNMEASURED_SHARE).as_bytes_per_sec() as usize / HEADER_BYTES;
            let open = self.shared.open_connections();
            let count = segments.as_mut().filter(|_| open > 0).and_then(os::SegmentCounter::read);
            let refused = std::mem::take(&mut held.lock().refusal_segments);
            let sent = (count.zip(std::mem::replace(&mut last_count, count)))
                .map(|(count, last)| count.wrapping_sub(last).saturating_sub(refused));
            self.settle_connections(now, connections_due(open, sent, cap), count, unmeasured);
            if std::mem::replace(&mut alarms, egress.alarms()) != alarms {
                let open = self.open.lock();
                open.iter()
                    .filter_map(|it| it.connection.upgrade())
                    .for_each(|it| it.heed_silence(now));
            }
            filter.tick(now, &self.shared);

            if now - lowered < SHRINKING_TIME {
                self.fit_window(now, cap);
                // Any second in which those could have left began under the old cap.
                recent_unacked.clear();
            }
            // Bytes that left late share a sliding second with those sent up to a second after.
            recent_unacked.retain(|&(at, _)| now - at < TimeDelta::secs(1));
            recent_unacked.push_back((now, held.lock().unacked.total()));
            let peak = recent_unacked.iter().map(|&(_, bytes)| bytes).max().unwrap_or(0);
            egress.reserve(now, std::mem::replace(&mut reserved, peak), peak);
            let elapsed = now - std::mem::replace(&mut last_tick, now);
            let before = std::mem::replace(&mut one_reply_each, held.lock().one_reply_each);
            let kept_free = peak + egress.reserve_replies(now, before, one_reply_each);
            egress.count_reserved((kept_free as f64 * elapsed.as_secs_f64().min(1.0)) as usize);
        }
    }

    /// Resets stalled connections until what they hold fits a lowered cap's window. Room for them to
    /// resend all of it would leave none for the stream.
    fn fit_window(&self, now: Instant, cap: Rate) {
        // The strangers' budget may not have followed yet.
        let window = self.shared.window().unwrap_or(usize::MAX).min(cap.bytes_in(WINDOW) as usize);
        let mut held = self.shared.held.lock().unacked.total();
        for open in self.open.lock().iter() {
            let stalled = open.connection.upgrade().map_or(0, |it| it.unacked_since(now - WINDOW));
            if held > window && stalled > 0 {
                open.task.abort();
                held = held.saturating_sub(stalled);
            }
        }
    }

    /// An idle connection is passed over while the whole host has sent fewer than `unmeasured`
    /// segments since it was last measured. So all of them together have sent fewer than that unpaid.
    pub fn settle_connections(
        &self,
        now: Instant,
        most: usize,
        segments: Option<usize>,
        unmeasured: usize,
    ) {
        let mut open = self.open.lock();
        open.extend(self.new.lock().drain(..));
        for _ in 0..open.len().min(most) {
            let Some(next) = open.pop_front() else { break };
            let Some(connection) = next.connection.upgrade() else { continue };
            let since = segments.zip(next.measured_at).map(|(sent, then)| sent.wrapping_sub(then));
            if since.is_some_and(|sent| sent < unmeasured) && connection.is_idle() {
                open.push_back(next);
            } else if connection.settle(now) {
                open.push_back(Open { measured_at: segments, ..next });
            } else {
                next.task.abort();
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_large_cap_has_fewer_connections_measured_and_only_while_there_is_no_flood() {
        let due = |segments, mbit: u64| connections_due(20_000, segments, Rate::kbps(1_000 * mbit));
        assert_eq!(due(Some(500), 1_000), 576);
        let cautious = [due(Some(0), 200), due(Some(2_000), 1_000), due(None, 1_000)];
        assert_eq!(cautious, [CONNECTIONS_PER_TICK; 3]);
    }
}
