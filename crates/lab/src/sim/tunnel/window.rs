//! A browser's SCTP sender: a Reno window over messages that are never sent twice.
//!
//! It is told what became of each packet as it is sent, and works out when an acknowledgement
//! would have said so. Journal 6400 sets it beside Chromium's.

use std::collections::VecDeque;

use swarmcast_proto::{Instant, TimeDelta};

const MTU: usize = 1_191;
const INITIAL_WINDOW: usize = 10 * MTU;
const LEAST_THRESHOLD: usize = 4 * MTU;
/// A loss shows once this many later packets have been acknowledged.
const REORDERING: u8 = 3;
/// With no acknowledgement for this long beyond a round trip, all is taken for lost.
const LEAST_TIMEOUT: TimeDelta = TimeDelta::millis(400);
const TIMEOUT_MARGIN: TimeDelta = TimeDelta::millis(220);
/// Acknowledgements are delayed and lost as well, which is fitted as a round trip this much longer.
const ACK_SLOWNESS: f64 = 1.3;
/// The page drops new datagrams while the oldest has waited this long.
const LONGEST_WAIT: TimeDelta = TimeDelta::millis(250);

struct Unacked {
    len: usize,
    sent: Instant,
    /// When the sender hears that it arrived, if it did.
    acked: Option<Instant>,
    passed_over: u8,
}

pub struct Window<T> {
    queue: VecDeque<(Instant, usize, T)>,
    unacked: Vec<Unacked>,
    in_flight: usize,
    size: usize,
    threshold: usize,
    /// Losses among packets sent before this have been answered already.
    recovering_until: Instant,
    /// When the timeout was last restarted.
    progress: Instant,
    round_trip: TimeDelta,
    /// How long the latest acknowledgement waited in the other end's uplink.
    pub ack_queue: TimeDelta,
}

impl<T> Window<T> {
    pub fn new() -> Self {
        Self {
            queue: VecDeque::new(),
            unacked: Vec::new(),
            in_flight: 0,
            size: INITIAL_WINDOW,
            threshold: usize::MAX,
            recovering_until: Instant::LONG_AGO,
            progress: Instant::LONG_AGO,
            round_trip: TimeDelta::ZERO,
            ack_queue: TimeDelta::ZERO,
        }
    }

    pub fn push(&mut self, now: Instant, len: usize, message: T) {
        if self.queue.front().is_none_or(|(since, ..)| now - *since < LONGEST_WAIT) {
            self.queue.push_back((now, len, message));
        }
    }

    /// Sends what the window allows. `send` says when each message will be acknowledged, if ever.
    pub fn pump(&mut self, now: Instant, mut send: impl FnMut(T) -> Option<Instant>) {
        while let Some(due) = self.next_event().filter(|&due| due <= now) {
            match self.unacked.iter().position(|packet| packet.acked == Some(due)) {
                Some(index) => self.on_ack(due, index),
                None => self.on_timeout(),
            }
        }
        while self.in_flight < self.size
            && let Some((_, len, message)) = self.queue.pop_front()
        {
            if self.unacked.is_empty() {
                self.progress = now;
            }
            self.in_flight += len;
            let acked = send(message)
                .map(|acked| now + (acked - now).scaled(ACK_SLOWNESS) + self.ack_queue);
            self.unacked.push(Unacked { len, sent: now, acked, passed_over: 0 });
        }
    }

    /// When a waiting message may be able to go.
    pub fn next_timer(&self) -> Instant {
        self.queue.front().and_then(|_| self.next_event()).unwrap_or(Instant::NEVER)
    }

    fn timeout(&self) -> Instant {
        self.progress + LEAST_TIMEOUT.max(self.round_trip + TIMEOUT_MARGIN)
    }

    fn next_event(&self) -> Option<Instant> {
        let timeout = self.timeout();
        self.unacked.iter().map(|packet| packet.acked.unwrap_or(timeout).min(timeout)).min()
    }

    fn on_ack(&mut self, now: Instant, index: usize) {
        let was_full = self.in_flight + MTU >= self.size;
        let acked = self.unacked.remove(index);
        self.in_flight -= acked.len;
        self.round_trip = now - acked.sent;
        if index == 0 {
            self.progress = now;
        }
        if was_full && acked.sent >= self.recovering_until {
            let slow_start = self.size <= self.threshold;
            self.size += if slow_start { acked.len } else { acked.len * MTU / self.size };
        }
        self.unacked[..index].iter_mut().for_each(|earlier| earlier.passed_over += 1);
        // Only the other end's passing a gap restarts the timer, and telling it to takes a round trip.
        let gap_shows = self.unacked.first().is_some_and(|it| it.passed_over >= REORDERING);
        if gap_shows && now + self.round_trip > self.timeout() {
            return self.on_timeout();
        }
        for lost in self.unacked.extract_if(.., |packet| packet.passed_over >= REORDERING) {
            (self.in_flight, self.progress) = (self.in_flight - lost.len, now);
            if lost.sent >= self.recovering_until {
                self.threshold = (self.size / 2).max(LEAST_THRESHOLD);
                (self.size, self.recovering_until) = (self.threshold, now);
            }
        }
    }

    fn on_timeout(&mut self) {
        self.threshold = (self.size / 2).max(LEAST_THRESHOLD);
        (self.size, self.in_flight) = (MTU, 0);
        self.unacked.clear();
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::network::{Rng, RngStream};

    /// The kbit/s that arrive at 5% loss, of `burst` full datagrams offered every 150 ms.
    fn goodput_kbps(round_trip_ms: i64, burst: usize) -> f64 {
        const SECONDS: i64 = 300;
        let (mut window, mut rng, mut arrived) =
            (Window::new(), Rng::new(1, RngStream::Path, 0), 0);
        for millis in 0..SECONDS * 1_000 {
            let now = Instant::ZERO + TimeDelta::millis(millis);
            for _ in (0..burst).filter(|_| millis % 150 == 0) {
                window.push(now, 1_136, ());
            }
            window.pump(now, |()| {
                let acked = (!rng.chance(0.05)).then(|| now + TimeDelta::millis(round_trip_ms));
                acked.inspect(|_| arrived += 1_136)
            });
        }
        f64::from(arrived) * 8e-3 / SECONDS as f64
    }

    #[test]
    fn the_window_carries_what_chromium_was_measured_to() {
        let measured = [(30, [172, 343, 1_223]), (100, [167, 332, 413]), (200, [140, 209, 219])];
        let mut worst: f64 = 0.0;
        for (round_trip_ms, kbps) in measured {
            for (burst, kbps) in [3, 6, 40].into_iter().zip(kbps) {
                let modelled = goodput_kbps(round_trip_ms, burst);
                println!("{round_trip_ms} ms, {burst} at a time: {modelled:.0} against {kbps}");
                worst = worst.max((modelled / f64::from(kbps) - 1.0).abs());
            }
        }
        assert!(worst < 0.2, "out by {worst:.2}");
    }
}
