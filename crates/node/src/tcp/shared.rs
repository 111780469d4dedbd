//! The connections and the unacknowledged bytes that a listener shares out among its callers.

use std::net::IpAddr;
use std::sync::{Arc, OnceLock};
use std::thread;

use parking_lot::Mutex;
use swarmcast_proto::{Instant, IpPrefix, Rate, TimeDelta};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::task::AbortHandle;

use super::connection_table::ConnectionTable;
use super::window::Window;
use crate::egress::{Account, Class, Payee};
use crate::{Admission, Egress};

/// Unacknowledged bytes are limited to what the strangers' budget allows in this round trip.
pub(super) const WINDOW: TimeDelta = TimeDelta::millis(250);
/// One in this many connections is kept for addresses that have been served before.
const KEPT_FOR_KNOWN: usize = 32;
/// One thread can do the TLS handshakes that this much pays for.
const CAP_PER_THREAD: Rate = Rate::kbps(120_000);

/// How many threads serve a port's callers: one for each core, as far as the cap could keep them busy.
pub(crate) fn thread_count(egress: &Egress) -> usize {
    threads_on(thread::available_parallelism().map_or(1, usize::from), egress)
}

/// The same on a machine with so many `cores`.
pub(crate) fn threads_on(cores: usize, egress: &Egress) -> usize {
    let wanted = egress.cap().map_or(1.0, |cap| cap.ratio(CAP_PER_THREAD)) as usize;
    wanted.clamp(1, cores)
}

/// For one of so many `threads` that serve callers. In a rush those fill every core, and must not
/// keep the video, or the thread that refuses callers, waiting for one.
pub(crate) fn give_way(threads: usize) {
    // Elsewhere this would apply to the whole process.
    if threads > 1 && cfg!(target_os = "linux") {
        #[cfg(unix)]
        let _ = rustix::process::nice(5);
    }
}

/// How many bytes strangers may leave unacknowledged, if there is a cap.
pub(super) fn window(egress: &Egress) -> Option<usize> {
    egress.stranger_budget().map(|rate| rate.bytes_in(WINDOW) as usize)
}

/// What a listener and its connections have in common.
pub(super) struct Shared {
    pub egress: Egress,
    pub admission: Admission,
    max_connections: usize,
    /// One for each connection that may yet be opened.
    permits: Arc<Semaphore>,
    pub held: Mutex<Held>,
    pub unacked: Window,
}

/// Ends the task that serves a connection, and so resets that. Clones share it.
#[derive(Clone, Default)]
pub(super) struct Closer(Arc<OnceLock<AbortHandle>>);

impl Closer {
    pub fn set_task(&self, task: AbortHandle) {
        let _ = self.0.set(task);
    }

    pub fn reset(&self) {
        self.0.get().inspect(|task| task.abort());
    }
}

#[derive(Default)]
pub(super) struct Held {
    pub connections: ConnectionTable<Closer>,
    /// The IP bytes of one bare segment on each connection.
    pub one_reply_each: usize,
    /// Since the last tick: who connected while over their share, and how many we accepted and reset.
    pub offenders: Vec<IpAddr>,
    pub accepted: usize,
    pub resets: usize,
}

impl Shared {
    pub fn new(egress: Egress, max_connections: usize) -> Self {
        let permits = Semaphore::new(max_connections).into();
        let admission = Admission::new(thread_count(&egress));
        let (held, unacked) = Default::default();
        Self { egress, admission, max_connections, permits, held, unacked }
    }

    pub fn open_connections(&self) -> usize {
        self.max_connections - self.permits.available_permits()
    }

    /// How many more connections may be opened, and how many of those are kept for known callers.
    fn room(&self) -> (usize, usize) {
        let most = self.max_connections.min(super::descriptors::room_for_connections());
        (most.saturating_sub(self.open_connections()), most / KEPT_FOR_KNOWN)
    }

    pub fn has_room_in(
        &self,
        window: usize,
        now: Instant,
        prefix: Option<IpPrefix>,
        payee: Option<Payee>,
    ) -> bool {
        // However much strangers leave unacknowledged, there is room for an allowance.
        let own = |payee| self.egress.allowance(payee).bytes_in(WINDOW) as usize;
        self.unacked.has_room(now, prefix, window)
            || payee.is_some_and(|it| self.unacked.sent_to(it) < own(it))
    }

    pub fn is_over_share(&self, now: Instant, prefix: Option<IpPrefix>) -> bool {
        self.is_over_share_by(&self.egress, now, prefix)
    }

    /// The same, by one thread's handle on the cap.
    pub fn is_over_share_by(
        &self,
        egress: &Egress,
        now: Instant,
        prefix: Option<IpPrefix>,
    ) -> bool {
        let (free, kept) = self.room();
        let is_full = free <= kept;
        let has_too_many = {
            let connections = &self.held.lock().connections;
            connections.is_at_bound(prefix) || (is_full && connections.holds_most(prefix))
        };
        let account = Account { class: Class::Signalling, prefix };
        prefix.is_some() && (has_too_many || egress.is_over_share(now, account))
    }

    /// Waits until a caller could be given a connection. Until then callers wait in the kernel's
    /// queue, where they cost no descriptor.
    pub async fn wait_for_room(&self) {
        if !self.held.lock().connections.has_displaceable() {
            drop(self.permits.acquire().await);
        }
    }

    /// Whether to serve a new connection from `caller`. That may cost a heavier prefix one.
    pub fn admits(&self, now: Instant, caller: IpAddr) -> bool {
        let (prefix, (free, kept)) = (IpPrefix::of((caller, 0).into()), self.room());
        let is_newcomer = || prefix.is_some() && !self.admission.knows(caller);
        let is_full = free == 0 || (free <= kept && is_newcomer());
        let table = &mut self.held.lock().connections;
        let has_room =
            !table.is_at_bound(prefix) && (!is_full || table.displaced_for(prefix).is_some());
        if is_full && !has_room {
            self.admission.note_full(now);
        }
        let is_admitted = has_room && self.admission.admits_connection(now, caller);
        if is_admitted && is_full {
            table.displace_for(prefix).inspect(|displaced| displaced.reset());
        }
        is_admitted
    }

    /// For a caller that has been admitted. It waits if a displaced connection has yet to close.
    pub async fn permit(&self) -> OwnedSemaphorePermit {
        self.permits.clone().acquire_owned().await.expect("the semaphore is never closed")
    }
}
