//! Which of one thread's connections to ask the kernel about, and when. See journal 1171.
//!
//! One that has been read or written is measured a little later. The rest are measured only in a
//! *sweep*, which the port orders when the host has sent segments that nobody has paid for.

use std::collections::{BTreeMap, VecDeque};
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use swarmcast_proto::{Instant, TimeDelta};

use crate::Egress;

/// Bounds a tick's work. With more connections, they take turns.
const CONNECTIONS_PER_TICK: usize = 2_048;
/// So many of those that are queued are measured even in a sweep.
const LEAST_QUEUED_PER_TICK: usize = 256;

/// What a meter needs of a connection.
pub(super) trait Metered: Send + Sync {
    /// Pays for what the kernel has sent unasked, and resets a connection that may not stay open.
    fn settle(&self, now: Instant);

    /// The same, when its turn has come. It waits for another while the kernel has bytes of ours to
    /// send or resend, or we have a filter to lift.
    fn settle_in_turn(&self, now: Instant);

    /// Mutes it at once, if its account has been silenced.
    fn heed_silence(&self, now: Instant);

    /// The IP bytes that the peer has not acknowledged, if all were written before `time`.
    fn unacked_since(&self, time: Instant) -> usize;

    /// Resets it.
    fn abort(&self);
}

#[derive(Default)]
pub(super) struct ConnectionMeter {
    state: Mutex<State>,
    sweeps: AtomicU64,
}

#[derive(Default)]
struct State {
    /// By serial number.
    open: BTreeMap<u64, Weak<dyn Metered>>,
    /// Each with the time since which it has waited, longest first.
    queued: VecDeque<(Instant, Weak<dyn Metered>)>,
    /// How long those wait.
    patience: TimeDelta,
    /// The serial number at which sweeping goes on, and how many are still to be swept.
    next_swept: u64,
    unswept: usize,
    /// Segments that have been paid for since the port last asked.
    explained: usize,
    alarms: u64,
}

impl State {
    fn take_swept(&mut self) -> Vec<Weak<dyn Metered>> {
        self.unswept = self.unswept.min(self.open.len());
        let in_turn = self.open.range(self.next_swept..).chain(self.open.range(..self.next_swept));
        let mut swept = Vec::new();
        for (serial, connection) in in_turn.take(self.unswept.min(CONNECTIONS_PER_TICK)) {
            (self.next_swept, self.unswept) = (serial + 1, self.unswept - 1);
            swept.push(connection.clone());
        }
        swept
    }

    fn take_due(&mut self, now: Instant, most: usize) -> Vec<Weak<dyn Metered>> {
        let is_due = |(since, _): &&(Instant, _)| now - *since >= self.patience;
        let due = self.queued.iter().take(most).take_while(is_due).count();
        self.queued.drain(..due).map(|(_, connection)| connection).collect()
    }
}

impl ConnectionMeter {
    pub fn add(&self, serial: u64, connection: Weak<dyn Metered>) {
        let mut state = self.state.lock();
        state.open.insert(serial, connection);
        // It must not take an older one's place in a sweep that has begun.
        state.unswept += usize::from(state.unswept > 0);
    }

    pub fn remove(&self, serial: u64) {
        self.state.lock().open.remove(&serial);
    }

    pub fn is_empty(&self) -> bool {
        self.state.lock().open.is_empty()
    }

    pub fn open_connections(&self) -> Vec<Arc<dyn Metered>> {
        self.state.lock().open.values().filter_map(Weak::upgrade).collect()
    }

    pub fn queue(&self, now: Instant, connection: Weak<dyn Metered>) {
        self.state.lock().queued.push_back((now, connection));
    }

    /// How many have begun.
    pub fn sweeps(&self) -> u64 {
        self.sweeps.load(Relaxed)
    }

    /// So many `segments` have been paid for, all of which left after so many `sweeps` had begun.
    /// Those from before the latest have been written off, and would hide as many of a new flood.
    pub fn explain(&self, segments: usize, sweeps: u64) {
        let mut state = self.state.lock();
        state.explained += if sweeps == self.sweeps() { segments } else { 0 };
    }

    pub fn take_explained(&self) -> usize {
        std::mem::take(&mut self.state.lock().explained)
    }

    pub fn set_patience(&self, patience: TimeDelta) {
        self.state.lock().patience = patience;
    }

    pub fn begin_sweep(&self) {
        let mut state = self.state.lock();
        state.unswept = state.open.len();
        self.sweeps.fetch_add(1, Relaxed);
    }

    pub fn tick(&self, now: Instant, egress: &Egress) {
        let swept = self.state.lock().take_swept();
        swept.iter().filter_map(Weak::upgrade).for_each(|it| it.settle(now));
        let most = (CONNECTIONS_PER_TICK - swept.len()).max(LEAST_QUEUED_PER_TICK);
        let due = self.state.lock().take_due(now, most);
        due.iter().filter_map(Weak::upgrade).for_each(|it| it.settle_in_turn(now));
        // This reports what the thread has spent, too.
        let alarms = egress.alarms();
        if std::mem::replace(&mut self.state.lock().alarms, alarms) != alarms {
            self.open_connections().iter().for_each(|it| it.heed_silence(now));
        }
    }
}
