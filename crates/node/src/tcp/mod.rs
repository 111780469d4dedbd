//! A TCP listener that keeps all that leaves its port within a node's cap. See journal 71.
//!
//! What we write is paid for first. What the kernel sends by itself is measured every tick and paid
//! for then; room is reserved for the bytes that it may resend, and a socket filter limits how many
//! SYNs it gets to answer.

mod filter;
mod flood;
mod guard;
mod limits;
#[cfg_attr(target_os = "linux", path = "linux.rs")]
#[cfg_attr(not(target_os = "linux"), path = "portable.rs")]
mod os;
mod outgoing;
mod stream;
#[cfg(test)]
mod tests;

use std::collections::VecDeque;
use std::net::IpAddr;
use std::pin::pin;
use std::sync::{Arc, Weak};
use std::time::Duration;
use std::{io, thread};

use futures_util::future::{Either, select};
use parking_lot::Mutex;
use socket2::SockRef;
use swarmcast_proto::{Instant, IpPrefix, Rate, TimeDelta};
use tokio::net::TcpListener;
use tokio::runtime::Builder;
use tokio::sync::Semaphore;
use tokio::task::AbortHandle;
use tokio::time::sleep;

pub(crate) use self::filter::ListenerFilters;
pub use self::guard::ListenerGuard;
use self::limits::PrefixLimit;
pub use self::limits::affordable_connections;
pub(crate) use self::outgoing::connect;
pub use self::stream::Connection;
use crate::egress::{Account, Class};
use crate::{Egress, clock};

/// IPv6 and TCP headers, with timestamps.
const HEADER_BYTES: usize = 72;
/// A flood is answered for up to this long before it is noticed.
const TICK: Duration = Duration::from_millis(10);
/// Bounds a tick's work. With more connections, they take turns.
const CONNECTIONS_PER_TICK: usize = 2_048;
/// Unacknowledged bytes are limited to what the strangers' budget allows in this round trip.
const WINDOW: TimeDelta = TimeDelta::millis(250);
/// Half-open connections are not counted until they time out, so their SYN-ACKs may take only this
/// share of a second's cap. Beyond them the kernel uses SYN cookies, which are counted.
const BACKLOG_SHARE: f64 = 0.01;
const BACKLOG: (usize, usize) = (128, 4_096);
/// Bounds the memory that one prefix can hold, whatever the cap.
const MAX_CONNECTIONS_PER_PREFIX: usize = 4_096;
/// For the peer to acknowledge the last bytes.
const CLOSE_TIMEOUT: Duration = Duration::from_secs(30);
/// One thread can do the TLS handshakes that this much pays for.
const CAP_PER_THREAD: Rate = Rate::kbps(150_000);
const RECEIVE_BUFFER_BYTES: usize = 16 << 10;

/// What a listener and its connections have in common.
struct Shared {
    egress: Egress,
    max_connections: usize,
    held: Mutex<Held>,
}

#[derive(Default)]
struct Held {
    connections: PrefixLimit,
    unacked: PrefixLimit,
    /// Since the last tick: who connected while over their share, and how many we reset.
    offenders: Vec<IpAddr>,
    resets: usize,
}

impl Shared {
    fn has_window(&self, class: Class, prefix: Option<IpPrefix>) -> bool {
        let bytes = |rate: Rate| rate.bytes_in(WINDOW) as usize;
        let Some(window) = self.egress.stranger_budget().map(bytes) else { return true };
        // However much strangers leave unacknowledged, the edge has room for its allowance.
        let own = if class == Class::Edge { bytes(self.egress.edge_allowance()) } else { 0 };
        let unacked = &self.held.lock().unacked;
        unacked.has_room(prefix, window)
            || (unacked.held_by(prefix) < own && unacked.total() < window + own)
    }

    fn may_connect(&self, prefix: Option<IpPrefix>) -> bool {
        let connections = &self.held.lock().connections;
        connections.has_room(prefix, self.max_connections)
            && connections.held_by(prefix) < MAX_CONNECTIONS_PER_PREFIX
    }

    fn is_over_share(&self, now: Instant, prefix: Option<IpPrefix>) -> bool {
        let account = Account { class: Class::Signalling, prefix };
        prefix.is_some() && (!self.may_connect(prefix) || self.egress.is_over_share(now, account))
    }
}

struct Listener {
    socket: TcpListener,
    shared: Arc<Shared>,
    /// The open connections, next to be measured first, each with the task that serves it.
    open: Mutex<VecDeque<(Weak<Connection>, AbortHandle)>>,
}

/// Runs `handle` for each connection, on a thread called `name`, until the process ends.
pub fn serve<F: Future + Send + 'static>(
    name: &str,
    listener: std::net::TcpListener,
    egress: Egress,
    max_connections: usize,
    handle: impl Fn(Arc<Connection>) -> F + Send + Sync + 'static,
) -> io::Result<()> {
    configure((&listener).into(), &egress)?;
    let threads = egress.cap().map_or(1.0, |cap| cap.ratio(CAP_PER_THREAD)) as usize;
    let threads =
        threads.min(thread::available_parallelism().map_or(1, |cores| cores.get() * 3 / 4));
    let mut builder = match threads {
        ..2 => Builder::new_current_thread(),
        _ => Builder::new_multi_thread(),
    };
    let runtime = builder.worker_threads(threads.max(1)).thread_name(name).enable_all().build()?;
    let listener = Arc::new(Listener {
        socket: runtime.block_on(async { TcpListener::from_std(listener) })?,
        shared: Arc::new(Shared { egress, max_connections, held: Mutex::default() }),
        open: Mutex::default(),
    });
    if listener.shared.egress.cap().is_some() {
        let index = listener.shared.egress.filters().add((&listener.socket).into())?;
        runtime.spawn(listener.clone().keep_to_cap(index));
    }
    let accept = move || runtime.block_on(listener.accept(handle));
    thread::Builder::new().name(name.into()).spawn(accept).map(drop)
}

fn set_backlog(listener: &SockRef, egress: &Egress) -> io::Result<()> {
    let bytes = egress.cap().map_or(u64::MAX, |it| it.scaled(BACKLOG_SHARE).as_bytes_per_sec());
    listener.listen((bytes as usize / HEADER_BYTES).clamp(BACKLOG.0, BACKLOG.1) as i32)
}

/// Connections inherit these options.
fn configure(listener: SockRef, egress: &Egress) -> io::Result<()> {
    set_backlog(&listener, egress)?;
    listener.set_nonblocking(true)?;
    listener.set_tcp_nodelay(true)?;
    listener.set_recv_buffer_size(RECEIVE_BUFFER_BYTES)?;
    // Dropping a socket resets it, so that the kernel sends nothing more for it.
    listener.set_linger(Some(Duration::ZERO))?;
    os::tune(listener)
}

impl Listener {
    async fn accept<F: Future + Send + 'static>(&self, handle: impl Fn(Arc<Connection>) -> F) {
        // Those beyond the limit wait in the kernel's queue, where they cost no descriptor.
        let permits = Arc::new(Semaphore::new(self.shared.max_connections));
        let is_capped = self.shared.egress.cap().is_some();
        while let Ok(permit) = permits.clone().acquire_owned().await {
            let Ok((stream, peer)) = self.socket.accept().await else {
                // Out of descriptors, most likely; that passes.
                sleep(TICK).await;
                continue;
            };
            os::clear_filter((&stream).into());
            let prefix = IpPrefix::of(peer);
            let may_connect = self.shared.may_connect(prefix);
            if is_capped && self.shared.is_over_share(clock::now(), prefix) {
                self.shared.held.lock().offenders.push(peer.ip());
            }
            let connection = Arc::new(Connection::new(stream, peer, self.shared.clone()));
            if !may_connect {
                continue;
            }
            let (weak, work) = (Arc::downgrade(&connection), handle(connection.clone()));
            let work = Box::pin(work);
            let task = tokio::spawn(async move {
                // What goes wrong with one stranger's connection concerns nobody else.
                let is_done =
                    matches!(select(work, pin!(connection.expired())).await, Either::Left(_));
                if is_done {
                    select(pin!(connection.close()), pin!(sleep(CLOSE_TIMEOUT))).await;
                }
                drop(permit);
            });
            if is_capped {
                self.open.lock().push_back((weak, task.abort_handle()));
            }
        }
    }

    async fn keep_to_cap(self: Arc<Self>, filter_index: usize) {
        let Shared { egress, held, .. } = &*self.shared;
        let (mut recent_unacked, mut reserved) = (VecDeque::new(), 0);
        let mut last_tick = clock::now();
        loop {
            sleep(TICK).await;
            let now = clock::now();
            self.settle_connections(now);
            egress.filters().tick(now, filter_index, &self.shared);

            // Bytes that left late share a sliding second with those sent up to a second after.
            recent_unacked.retain(|&(at, _)| now - at < TimeDelta::secs(1));
            recent_unacked.push_back((now, held.lock().unacked.total()));
            let peak = recent_unacked.iter().map(|&(_, bytes)| bytes).max().unwrap_or(0);
            egress.reserve(now, std::mem::replace(&mut reserved, peak), peak);
            let elapsed = now - std::mem::replace(&mut last_tick, now);
            egress.count_reserved((peak as f64 * elapsed.as_secs_f64().min(1.0)) as usize);
        }
    }

    fn settle_connections(&self, now: Instant) {
        let mut open = self.open.lock();
        for _ in 0..open.len().min(CONNECTIONS_PER_TICK) {
            let Some((connection, task)) = open.pop_front() else { break };
            match connection.upgrade().map(|it| it.settle(now)) {
                Some(true) => open.push_back((connection, task)),
                Some(false) => task.abort(),
                None => {}
            }
        }
    }
}
