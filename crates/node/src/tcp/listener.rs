//! Accepting connections, on a thread that does nothing else.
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
use tokio::runtime::{Builder, Runtime};
use tokio::time::sleep;

use super::delay_probe::DelayProbe;
use super::filter::ListenerFilter;
use super::meter::ListenerMeter;
use super::options::{configure, set_backlog};
use super::os;
use super::shared::{Shared, thread_count};
use super::stream::Connection;
use super::units::{HEADER_BYTES, TICK};
use crate::egress::{Account, Class};
use crate::{Admission, Egress, clock};

/// For the peer to acknowledge the last bytes.
const CLOSE_TIMEOUT: Duration = Duration::from_secs(30);
/// In a rush, callers are accepted this often, to save a wake-up for each.
const BATCH_TIME: Duration = Duration::from_millis(2);
/// Fewer connections cannot overload the port, and probing its delay on every tick takes 2% of a core.
const FEWEST_TO_PROBE: usize = 16;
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
    let runtime = (Builder::new_multi_thread().worker_threads(thread_count(&egress)))
        .thread_name(name)
        .enable_all()
        .build()?;
    let (shared, mut meter) = (Arc::new(Shared::new(egress, max_connections)), None);
    if let Some(cap) = shared.egress.cap() {
        let filter = ListenerFilter::new((&socket).into(), backlog, &shared.egress)?;
        let meter = meter.insert(Arc::new(ListenerMeter::new(shared.clone())));
        runtime.spawn(meter.clone().keep_to_cap(cap, filter));
    }
    let admission = shared.admission.clone();
    let listener = Listener { socket, runtime, shared, meter };
    thread::Builder::new()
        .name(name.into())
        .spawn(move || listener.run(caller_of, handle))
        .map(|_| admission)
}

struct Listener {
    socket: TcpListener,
    runtime: Runtime,
    shared: Arc<Shared>,
    /// If there is a cap.
    meter: Option<Arc<ListenerMeter>>,
}

impl Listener {
    fn run<F: Future + Send + 'static>(
        &self,
        caller_of: impl Fn(IpAddr) -> IpAddr,
        handle: impl Fn(Arc<Connection>) -> F,
    ) {
        let (_context, mut probe) = (self.runtime.enter(), DelayProbe::start());
        loop {
            self.runtime.block_on(self.shared.wait_for_room());
            if let Some(delay) = probe.poll() {
                self.shared.admission.note_delay(delay);
                self.shared.admission.tick(clock::now());
            }
            match self.socket.accept() {
                Ok((stream, peer)) => {
                    let caller = caller_of(peer.ip());
                    // Otherwise dropping it resets it, before a byte has been read.
                    if self.judge(&stream, peer, caller) {
                        let _ = self.start(stream, peer, caller, &handle);
                    }
                }
                Err(error) if error.kind() == ErrorKind::WouldBlock => self.wait(),
                // Out of descriptors, most likely; that passes.
                Err(_) => thread::sleep(TICK),
            }
        }
    }

    fn wait(&self) {
        if self.shared.admission.is_shedding(clock::now()) {
            return thread::sleep(BATCH_TIME);
        }
        let is_idle = self.shared.open_connections() < FEWEST_TO_PROBE;
        let timeout = if is_idle { IDLE_WAIT } else { TICK };
        let mut watched = [PollFd::new(&self.socket, PollFlags::IN)];
        let _ = poll(&mut watched, timeout.try_into().ok().as_ref());
    }

    /// Pays for a new connection's handshake, and for its reset unless it is to be served.
    fn judge(&self, stream: &TcpStream, peer: SocketAddr, caller: IpAddr) -> bool {
        let (now, account) = (clock::now(), Account::new(Class::Signalling, (caller, 0).into()));
        let is_offender = self.meter.is_some() && self.shared.is_over_share(now, account.prefix);
        let is_admitted = self.shared.admits(now, caller);
        let refusal = match is_admitted {
            true => 0,
            false => HEADER_BYTES + os::tcp_info(stream.into()).map_or(0, |it| it.ip_bytes_sent()),
        };
        self.shared.egress.charge(now, account, HEADER_BYTES + refusal);
        let mut held = self.shared.held.lock();
        held.accepted += 1;
        held.resets += usize::from(!is_admitted);
        held.refusal_segments += refusal / HEADER_BYTES + usize::from(!is_admitted);
        held.offenders.extend(is_offender.then_some(peer.ip()));
        is_admitted
    }

    fn start<F: Future + Send + 'static>(
        &self,
        stream: TcpStream,
        peer: SocketAddr,
        caller: IpAddr,
        handle: impl Fn(Arc<Connection>) -> F,
    ) -> io::Result<()> {
        let permit = self.runtime.block_on(self.shared.permit());
        os::clear_filter((&stream).into());
        stream.set_nonblocking(true)?;
        let connection = Arc::new(Connection::new(stream.try_into()?, peer, self.shared.clone()));
        connection.set_caller(caller);
        let (weak, work) = (Arc::downgrade(&connection), Box::pin(handle(connection.clone())));
        let displaced = connection.enter_table();
        connection.heed_silence(clock::now());
        let task = tokio::spawn(async move {
            let live = async {
                // What goes wrong with one stranger's connection concerns nobody else.
                let is_done =
                    matches!(select(work, pin!(connection.expired())).await, Either::Left(_));
                if is_done {
                    select(pin!(connection.close()), pin!(sleep(CLOSE_TIMEOUT))).await;
                }
            };
            select(pin!(live), pin!(displaced.notified())).await;
            drop((connection, permit));
        });
        self.meter.iter().for_each(|meter| meter.add(weak.clone(), task.abort_handle()));
        Ok(())
    }
}
