//! How busy one thread is, and how it saves work when it is. See journal 1170.
//!
//! Waking a thread costs more than the message that it is woken for, and a segment costs the same
//! whether it has one message or ten. So a thread that serves a crowd works in rounds, and the
//! busier it is, the longer its connections gather what they write.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::thread;

use parking_lot::Mutex;
use swarmcast_proto::{Instant, TimeDelta};

use crate::clock;

/// Fewer connections cannot overload a port, and watching its delay on every tick takes 2% of a core.
pub(super) const FEWEST_TO_PROBE: usize = 16;
/// With fewer connections than this on a port, nothing is delayed in order to save work.
pub(super) const CROWD: usize = 256;
/// In a crowd, a thread wakes no more often than this.
const ROUND: TimeDelta = TimeDelta::millis(4);
/// Batching begins when a thread is busy for the first share of its time, and is full at the second.
const BUSY: (f64, f64) = (0.08, 0.3);
/// That share is a mean over about this long.
const SMOOTHING: TimeDelta = TimeDelta::millis(500);

#[derive(Default)]
pub(super) struct Pace {
    times: Mutex<Times>,
    /// The bits of an `f64`.
    need_for_batching: AtomicU64,
}

#[derive(Default)]
struct Times {
    is_crowded: bool,
    parked: Instant,
    woke: Instant,
    /// Since the last tick.
    idle: TimeDelta,
    ticked: Instant,
    busy_share: f64,
    /// When the next tick is due, unless the thread has nothing to serve.
    due: Option<Instant>,
    /// How late the last one was.
    lateness: TimeDelta,
}

impl Pace {
    /// The thread has run out of work. Nothing that arrives wakes it before its next round.
    pub fn on_park(&self) {
        let mut times = self.times.lock();
        times.parked = clock::now();
        let next_round = times.is_crowded.then_some(times.woke + ROUND);
        drop(times);
        next_round.into_iter().for_each(|it| thread::sleep(clock::until(it)));
    }

    pub fn on_unpark(&self) {
        let (now, times) = (clock::now(), &mut *self.times.lock());
        times.idle += now - times.parked;
        times.woke = now;
    }

    /// The thread's next tick should run at `due`, or it will have none for now.
    pub fn expect_tick(&self, due: Option<Instant>) {
        self.times.lock().due = due;
    }

    pub fn on_tick(&self, now: Instant, open_connections: usize) {
        let times = &mut *self.times.lock();
        let elapsed = (now - std::mem::replace(&mut times.ticked, now)).as_secs_f64();
        let busy = elapsed - std::mem::take(&mut times.idle).as_secs_f64();
        let memory = SMOOTHING.as_secs_f64();
        times.busy_share =
            (times.busy_share * memory + busy.clamp(0.0, memory)) / (memory + elapsed);
        times.lateness = now - times.due.unwrap_or(now);
        times.is_crowded = open_connections >= CROWD;
        let need = ((times.busy_share - BUSY.0) / (BUSY.1 - BUSY.0)).clamp(0.0, 1.0);
        self.need_for_batching.store(if times.is_crowded { need.to_bits() } else { 0 }, Relaxed);
    }

    /// How long work waits for the thread. A tick that has yet to run counts with its wait so far.
    pub fn delay(&self, now: Instant) -> TimeDelta {
        let times = self.times.lock();
        let lateness = times.due.map(|due| (now - due).max(times.lateness));
        // Waiting for a round, or for a timer's next millisecond, shows no shortage.
        (lateness.unwrap_or_default() - ROUND - TimeDelta::millis(1)).max(TimeDelta::ZERO)
    }

    /// The share of its time for which the thread is idle.
    pub fn slack(&self) -> f64 {
        1.0 - self.times.lock().busy_share
    }

    pub fn need_for_batching(&self) -> f64 {
        f64::from_bits(self.need_for_batching.load(Relaxed))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn need_after(busy_percent: i64, connections: usize) -> f64 {
        let pace = Pace::default();
        for tick in 1..1_000 {
            pace.times.lock().idle = TimeDelta::micros(100 * (100 - busy_percent));
            pace.on_tick(Instant::ZERO + TimeDelta::millis(10 * tick), connections);
        }
        pace.need_for_batching()
    }

    #[test]
    fn only_a_busy_thread_with_a_crowd_delays_anything() {
        assert_eq!([need_after(5, CROWD), need_after(90, CROWD - 1)], [0.0; 2]);
        assert!((0.2..0.8).contains(&need_after(20, CROWD)));
        assert_eq!(need_after(90, CROWD), 1.0);
    }
}
