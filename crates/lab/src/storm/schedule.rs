//! When each thing happens. Every part works it out from the same start.

use std::thread;

use swarmcast_node::clock;
use swarmcast_proto::{Instant, TimeDelta};

use super::part::Server;
use super::plan::Load;

/// From the killing of one server to that of the next.
const KILL_GAP: TimeDelta = TimeDelta::secs(super::plan::KILL_GAP_S as i64);

/// Times on this machine's monotonic clock.
#[derive(Clone, Copy)]
pub struct Schedule {
    /// The servers start.
    pub start: Instant,
    /// The watchers start.
    pub watchers: Instant,
    /// The first scripted browser arrives, and measuring begins.
    pub first_arrival: Instant,
    pub half_time: Instant,
    pub last_arrival: Instant,
    /// The first server is killed, if the plan says so.
    pub kill: Instant,
    pub end: Instant,
    unix_epoch: Instant,
}

impl Schedule {
    pub fn new(start_unix_s: u32, load: &Load) -> Self {
        let secs = |seconds: u32| TimeDelta::secs(seconds.into());
        let unix_epoch = Instant::ZERO - clock::wall_lead().start;
        let start = unix_epoch + secs(start_unix_s);
        let first_arrival = start + secs(load.warm_up);
        let (half_time, last_arrival) =
            (first_arrival + secs(load.duration) / 2, first_arrival + secs(load.duration));
        Self {
            start,
            watchers: start + secs(1),
            first_arrival,
            half_time,
            last_arrival,
            kill: load.kill_at.map_or(half_time, |it| first_arrival + secs(it)),
            end: last_arrival + secs(load.tail),
            unix_epoch,
        }
    }

    /// Whether a part that starts now is in time for the crowd, and will not wait for long.
    pub fn is_ahead(&self) -> bool {
        (self.start - TimeDelta::secs(3_600)..self.first_arrival).contains(&clock::now())
    }

    /// Which servers are killed, and when.
    pub fn deaths(self, load: &Load) -> impl Iterator<Item = (Server, Instant)> {
        load.victims().zip(0..).map(move |(victim, nth)| (victim, self.kill + KILL_GAP * nth))
    }

    pub fn at_unix_ms(&self, unix_ms: i64) -> Instant {
        self.unix_epoch + TimeDelta::millis(unix_ms)
    }
}

pub fn sleep_until(moment: Instant) {
    thread::sleep(clock::until(moment));
}
