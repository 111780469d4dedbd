//! Accepting connections, on a thread that does nothing else, and dealing them out to the workers.
//!
//! In a rush most callers are refused. That must keep up however busy the other threads are, or the
//! kernel's queue would overflow, and drop viewers' calls along with newcomers'.

use std::io::{self, ErrorKind};
use std::net::{IpAddr, SocketAddr, TcpListener, TcpStream};
use std::pin::pin;
use std::sync::Arc;
use std::thread;
use std::time::Duration;

use futures_util::future::{Either, select};
use rustix::event::{PollFd, PollFlags, poll};
use swarmcast_proto::{Instant, TimeDelta};
use tokio::runtime::Handle;
use tokio::time::sleep;

use super::filter::ListenerFilter;
use super::meter::Metered;
use super::options::{configure, set_backlog};
use super::os;
use super::pace::{CROWD, FEWEST_TO_PROBE};
use super::port_meter::PortMeter;
use super::shared::{Shared, thread_count};
use super::stream::Connection;
use super::units::{HEADER_BYTES, TICK};
use super::worker::Worker;
use crate::egress::{Account, Class};
use crate::{Admission, Egress, clock};

/// For the peer to acknowledge the last bytes.
const CLOSE_TIMEOUT: Duration = Duration::from_secs(30);
/// In a rush, callers are accepted this often, to save a wake-up for each.
const BATCH_TIME: Duration = Duration::from_millis(5);
const PROBE_INTERVAL: TimeDelta = TimeDelta::millis(10);
/// With hardly any connections, nothing needs measuring.
const IDLE_WAIT: Duration = Duration::from_secs(1);

/// Runs `handle` for each connection, on threads called `name`, until the process ends.
pub fn serve<F: Future + Send + 'static>(
    name: &str,
    socket: TcpListener,
    egress: Egress,
    max_connections: usize,
    handle: impl Fn(Arc<Connection>) -> F + Send + 'static,
) -> io::Result<()> {
    serve_callers(name, socket, egress, max_connections, |peer| peer, handle).map(drop)
}

/// As [`serve`], where `caller_of` says whose share a connection from a peer counts against.
/// It returns the listener's admission control.
pub fn serve_callers<F: Future + Send + 'static>(
    name: &str,
    socket: TcpListener,
    egress: Egress,
    max_connections: usize,
    caller_of: impl Fn(IpAddr) -> IpAddr + Send + 'static,
    handle: impl Fn(Arc<Connection>) -> F + Send + 'static,
) -> io::Result<Admission> {
    let backlog = set_backlog(&(&socket).into(), &egress)?;
    configure((&socket).into())?;
    let (shared, count) =
        (Arc::new(Shared::new(egress.clone(), max_connections)), thread_count(&egress));
    let start = |_| {
        let worker = Worker::new(
            shared.clone(),
            if count > 1 { egress.with_purse() } else { egress.clone() },
        );
        worker.start_thread(name, count).map(|runtime| (worker, runtime))
    };
    let (workers, runtimes): (Vec<_>, Vec<_>) = (0..count).map(start).collect::<io::Result<_>>()?;
    let mut port_meter = match egress.cap() {
        Some(cap) => {
            let filter = ListenerFilter::new((&socket).into(), backlog, &egress)?;
            Some(PortMeter::new(cap, filter, workers.clone()))
        }
        None => None,
    };
    for (worker, runtime) in workers.iter().zip(&runtimes) {
        match port_meter.take() {
            Some(port_meter) => runtime.spawn(port_meter.keep_ticking()),
            None => runtime.spawn(worker.clone().keep_ticking()),
        };
    }
    let admission = shared.admission.clone();
    let egress = if count > 1 { egress.with_purse() } else { egress };
    let listener = Listener { socket, egress, shared, workers, runtimes };
    thread::Builder::new()
        .name(name.into())
        .spawn(move || listener.run(caller_of, handle))
        .map(|_| admission)
}

struct Listener {
    socket: TcpListener,
    /// This thread's handle on the cap.
    egress: Egress,
    shared: Arc<Shared>,
    workers: Vec<Arc<Worker>>,
    /// Each worker's.
    runtimes: Vec<Handle>,
}

impl Listener {
    fn run<F: Future + Send + 'static>(
        &self,
        caller_of: impl Fn(IpAddr) -> IpAddr,
        handle: impl Fn(Arc<Connection>) -> F,
    ) {
        let (mut probed, mut turn, mut batch) = (Instant::LONG_AGO, 0, 0);
        loop {
            self.runtimes[0].block_on(self.shared.wait_for_room());
            let now = clock::now();
            if now >= probed + PROBE_INTERVAL {
                probed = now;
                let longest = self.workers.iter().map(|it| it.pace.delay(now)).max();
                self.shared.admission.note_delay(longest.unwrap_or_default());
                let slacks = self.workers.iter().map(|it| it.pace.slack());
                self.shared.admission.set_slack(slacks.fold(1.0, f64::min));
                self.shared.admission.tick(now);
            }
            match self.socket.accept() {
                Ok((stream, peer)) => {
                    batch += 1;
                    let caller = caller_of(peer.ip());
                    // Otherwise dropping it resets it, before a byte has been read.
                    if self.judge(&stream, peer, caller) {
                        turn = (turn + 1) % self.workers.len();
                        let _ = self.start(turn, (stream, peer), caller, &handle);
                    }
                }
                Err(error) if error.kind() == ErrorKind::WouldBlock => {
                    self.egress.report(now);
                    self.wait(std::mem::take(&mut batch));
                }
                // Out of descriptors, most likely; that passes.
                Err(_) => thread::sleep(TICK),
            }
        }
    }

    /// After a `batch` of so many callers.
    fn wait(&self, batch: usize) {
        let open = self.shared.open_connections();
        if batch > 0 && (open >= CROWD || self.shared.admission.is_shedding(clock::now())) {
            return thread::sleep(BATCH_TIME);
        }
        let is_idle = open < FEWEST_TO_PROBE;
        let timeout = if is_idle { IDLE_WAIT } else { TICK };
        let mut watched = [PollFd::new(&self.socket, PollFlags::IN)];
        let _ = poll(&mut watched, timeout.try_into().ok().as_ref());
    }

    /// Pays for a new connection's handshake, and for its reset unless it is to be served.
    fn judge(&self, stream: &TcpStream, peer: SocketAddr, caller: IpAddr) -> bool {
        let (now, account) = (clock::now(), Account::new(Class::Signalling, (caller, 0).into()));
        let is_offender = self.workers[0].is_capped
            && self.shared.is_over_share_by(&self.egress, now, account.prefix);
        let is_admitted = self.shared.admits(now, caller);
        let refusal = match is_admitted {
            true => 0,
            false => HEADER_BYTES + os::tcp_info(stream.into()).map_or(0, |it| it.ip_bytes_sent()),
        };
        self.egress.charge(now, account, HEADER_BYTES + refusal);
        let meter = &self.workers[0].meter;
        meter.explain(1 + refusal / HEADER_BYTES, meter.sweeps());
        let mut held = self.shared.held.lock();
        held.accepted += 1;
        held.resets += usize::from(!is_admitted);
        held.offenders.extend(is_offender.then_some(peer.ip()));
        is_admitted
    }

    fn start<F: Future + Send + 'static>(
        &self,
        worker: usize,
        (stream, peer): (TcpStream, SocketAddr),
        caller: IpAddr,
        handle: impl Fn(Arc<Connection>) -> F,
    ) -> io::Result<()> {
        let (worker, runtime) = (&self.workers[worker], &self.runtimes[worker]);
        let permit = runtime.block_on(self.shared.permit());
        os::clear_filter((&stream).into());
        stream.set_nonblocking(true)?;
        let _context = runtime.enter();
        let connection = Connection::new(stream.try_into()?, peer, worker.clone());
        worker.wake();
        connection.set_caller(caller);
        let (closer, work) = (connection.closer.clone(), Box::pin(handle(connection.clone())));
        connection.enter_table();
        connection.heed_silence(clock::now());
        let task = runtime.spawn(async move {
            // What goes wrong with one stranger's connection concerns nobody else.
            let is_done = matches!(select(work, pin!(connection.expired())).await, Either::Left(_));
            if is_done {
                select(pin!(connection.close()), pin!(sleep(CLOSE_TIMEOUT))).await;
            }
            drop((connection, permit));
        });
        closer.set_task(task.abort_handle());
        Ok(())
    }
}
