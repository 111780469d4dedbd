//! One of the threads that serve a port's connections. See journal 1170.
//!
//! Each has its own runtime, timers, meter and share of the cap, and a connection stays on the one
//! that it was given to.

use std::sync::Arc;
use std::{io, thread};

use swarmcast_proto::{Instant, TimeDelta};
use tokio::runtime::{Builder, Handle};
use tokio::sync::Notify;
use tokio::time::sleep;

use super::meter::ConnectionMeter;
use super::pace::{FEWEST_TO_PROBE, Pace};
use super::shared::{Shared, give_way};
use super::units::TICK;
use crate::{Egress, clock};

pub(super) struct Worker {
    pub shared: Arc<Shared>,
    /// This thread's handle on the cap.
    pub egress: Egress,
    pub meter: ConnectionMeter,
    pub pace: Pace,
    /// Without a cap, no connection is measured until it closes.
    pub is_capped: bool,
    has_connections: Notify,
}

impl Worker {
    pub fn new(shared: Arc<Shared>, egress: Egress) -> Arc<Self> {
        let (meter, pace, has_connections) = Default::default();
        let is_capped = egress.cap().is_some();
        Arc::new(Self { shared, egress, meter, pace, is_capped, has_connections })
    }

    /// One of so many `threads`. It runs until the process ends.
    pub fn start_thread(self: &Arc<Self>, name: &str, threads: usize) -> io::Result<Handle> {
        let [parking, unparking] = [self.clone(), self.clone()];
        let runtime = Builder::new_current_thread()
            .enable_all()
            // Half of its tasks are woken by other threads, and those would otherwise get one turn in 31.
            .global_queue_interval(2)
            .on_thread_park(move || parking.pace.on_park())
            .on_thread_unpark(move || unparking.pace.on_unpark())
            .build()?;
        let handle = runtime.handle().clone();
        let run = move || {
            give_way(threads);
            runtime.block_on(std::future::pending::<()>())
        };
        thread::Builder::new().name(name.into()).spawn(run).map(|_| handle)
    }

    /// It has been given a connection.
    pub fn wake(&self) {
        self.has_connections.notify_one();
    }

    /// Waits for the next tick, and returns its time.
    pub async fn next_tick(&self) -> Instant {
        self.pace.expect_tick(Some(clock::now() + TimeDelta::micros(TICK.as_micros() as i64)));
        sleep(TICK).await;
        let now = clock::now();
        self.pace.on_tick(now, self.shared.open_connections());
        now
    }

    pub async fn keep_ticking(self: Arc<Self>) {
        loop {
            let needs_ticks = self.is_capped || self.shared.open_connections() >= FEWEST_TO_PROBE;
            if self.meter.is_empty() || !needs_ticks {
                self.pace.expect_tick(None);
                self.has_connections.notified().await;
            }
            let now = self.next_tick().await;
            self.meter.tick(now, &self.egress);
        }
    }
}
