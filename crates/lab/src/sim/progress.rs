//! Tells the user how far a run has come and how long it has to go.

use std::io::{self, IsTerminal, Write};
use std::time::{Duration, Instant as WallInstant};

use swarmcast_proto::Instant;

use super::engine::Snapshot;
use crate::network::World;

const TERMINAL_EVERY: Duration = Duration::from_millis(500);
const LOG_EVERY: Duration = Duration::from_secs(15);

/// A progress line on standard error, redrawn on a terminal and repeated seldom elsewhere.
pub struct Progress {
    /// For each second, the host-seconds simulated before it. Work goes by these, not by the clock:
    /// the minute before a crowd arrives costs next to nothing.
    work_before: Vec<f64>,
    is_terminal: bool,
    last: Option<(WallInstant, Instant, u64)>,
    is_drawn: bool,
}

impl Progress {
    pub fn new(world: &World) -> Self {
        let seconds = second_of(world.scenario.end()) + 1;
        let mut starting = vec![0.0; seconds + 1];
        for host in world.hosts() {
            starting[second_of(world.host(host).starts).min(seconds)] += 1.0;
        }
        let (mut running, mut work_before) = (0.0, vec![0.0]);
        for (second, starting) in starting[..seconds - 1].iter().enumerate() {
            running += starting;
            work_before.push(work_before[second] + running);
        }
        Self { work_before, is_terminal: io::stderr().is_terminal(), last: None, is_drawn: false }
    }

    pub fn show(&mut self, snapshot: &Snapshot) {
        let present = (WallInstant::now(), snapshot.now, snapshot.packets);
        let (shown, then, packets_then) = *self.last.get_or_insert(present);
        if shown.elapsed() < if self.is_terminal { TERMINAL_EVERY } else { LOG_EVERY } {
            return;
        }
        self.last = Some(present);
        let work_at = |at| self.work_before[second_of(at)];
        let (done, all) = (work_at(snapshot.now), self.work_before[self.work_before.len() - 1]);
        let wall_s = shown.elapsed().as_secs_f64();
        let left_s = (wall_s * (all - done) / (done - work_at(then))) as u64;
        let line = format!(
            "{} of {} s simulated, {:.0}% of the work, {:.1} million packets a second, {}:{:02} left",
            second_of(snapshot.now),
            self.work_before.len() - 1,
            100.0 * done / all,
            (snapshot.packets - packets_then) as f64 / wall_s / 1e6,
            left_s / 60,
            left_s % 60,
        );
        self.is_drawn = self.is_terminal;
        let (start, end) = if self.is_terminal { ("\r\x1b[K", "") } else { ("", "\n") };
        // A closed standard error is no reason to lose an hour's run.
        let _ = write!(io::stderr(), "{start}{line}{end}");
    }
}

impl Drop for Progress {
    fn drop(&mut self) {
        if self.is_drawn {
            let _ = write!(io::stderr(), "\r\x1b[K");
        }
    }
}

fn second_of(at: Instant) -> usize {
    (at.as_micros() / 1_000_000) as usize
}
