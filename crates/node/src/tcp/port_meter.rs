//! The tick at which a port finds what the kernel has sent, and keeps room for what it may send.

use std::collections::VecDeque;
use std::sync::Arc;

use swarmcast_proto::{Instant, Rate, TimeDelta};

use super::filter::ListenerFilter;
use super::os;
use super::shared::{Shared, WINDOW, window};
use super::unexplained::Unexplained;
use super::worker::Worker;
use crate::clock;

/// After the cap is lowered, stalled connections are reset for this long, if they hold too much.
const SHRINKING_TIME: TimeDelta = TimeDelta::millis(600);

pub(super) struct PortMeter {
    cap: Rate,
    filter: ListenerFilter,
    workers: Vec<Arc<Worker>>,
}

impl PortMeter {
    pub fn new(cap: Rate, filter: ListenerFilter, workers: Vec<Arc<Worker>>) -> Self {
        Self { cap, filter, workers }
    }

    /// It runs on the first worker, and is that worker's tick too.
    pub async fn keep_ticking(mut self) {
        let first = self.workers[0].clone();
        let Shared { egress, held, unacked, .. } = &*first.shared;
        let (mut recent_unacked, mut reserved, mut one_reply_each) = (VecDeque::new(), 0, 0);
        let (mut last_tick, mut lowered) = (clock::now(), Instant::LONG_AGO);
        let (mut segments, mut unexplained) = (os::SegmentCounter::open(), Unexplained::default());
        loop {
            let now = first.next_tick().await;
            // The cap can change on air.
            let new_cap = egress.cap().unwrap_or(self.cap);
            if new_cap < std::mem::replace(&mut self.cap, new_cap) {
                lowered = now;
            }
            let counter = segments.as_mut().filter(|_| first.shared.open_connections() > 0);
            let meters = self.workers.iter().map(|it| &it.meter);
            let fullness = unacked.total() as f64 / window(egress).unwrap_or(0).max(1) as f64;
            unexplained.steer(
                counter.and_then(os::SegmentCounter::read),
                self.cap,
                fullness,
                meters,
            );
            first.meter.tick(now, &first.egress);
            self.filter.tick(now, &first.shared);

            if now - lowered < SHRINKING_TIME {
                self.fit_window(now, &first.shared);
                // Any second in which those could have left began under the old cap.
                recent_unacked.clear();
            }
            // Bytes that left late share a sliding second with those sent up to a second after.
            recent_unacked.retain(|&(at, _)| now - at < TimeDelta::secs(1));
            recent_unacked.push_back((now, unacked.total()));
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
    fn fit_window(&self, now: Instant, shared: &Shared) {
        // The strangers' budget may not have followed yet.
        let most = self.cap.bytes_in(WINDOW) as usize;
        let (window, mut held) =
            (window(&shared.egress).unwrap_or(most).min(most), shared.unacked.total());
        for connection in self.workers.iter().flat_map(|it| it.meter.open_connections()) {
            let stalled = connection.unacked_since(now - WINDOW);
            if held > window && stalled > 0 {
                connection.abort();
                held = held.saturating_sub(stalled);
            }
        }
    }
}
