//! Measures how long a task waits for one of a runtime's threads.

use swarmcast_proto::{Instant, TimeDelta};
use tokio::sync::oneshot;

use crate::clock;

const INTERVAL: TimeDelta = TimeDelta::millis(10);

/// It must be used from outside those threads, within the runtime's context.
pub(super) struct DelayProbe {
    spawned: Instant,
    ran: oneshot::Receiver<Instant>,
    read: Instant,
}

impl DelayProbe {
    pub fn start() -> Self {
        let (now, (tell, ran)) = (clock::now(), oneshot::channel());
        tokio::spawn(async { tell.send(clock::now()) });
        Self { spawned: now, ran, read: now }
    }

    /// A reading, if one is due. A task that has yet to run counts with its wait so far.
    pub fn poll(&mut self) -> Option<TimeDelta> {
        let (now, spawned) = (clock::now(), self.spawned);
        if now < self.read + INTERVAL {
            return None;
        }
        self.read = now;
        let ran = self.ran.try_recv().inspect(|_| *self = Self::start());
        Some(ran.unwrap_or(now) - spawned)
    }
}
