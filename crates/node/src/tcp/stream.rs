//! A TCP connection that pays for each segment before writing it, and afterwards for whatever
//! else the kernel has sent: acknowledgements, retransmissions and window probes.

use std::io::{self, ErrorKind, Read};
use std::net::{IpAddr, Shutdown, SocketAddr};
use std::pin::{Pin, pin};
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, Weak};
use std::task::{Context, Poll, ready};
use std::time::Duration;

use parking_lot::Mutex;
use socket2::SockRef;
use swarmcast_proto::{Instant, IpPrefix, Rate, TimeDelta};
use tokio::io::{AsyncRead, AsyncWrite, Interest, ReadBuf};
use tokio::net::TcpStream;
use tokio::time::{Sleep, sleep};

use super::meter::Metered;
use super::mute::Mute;
use super::os;
use super::shared::{Closer, Shared, window};
use super::units::HEADER_BYTES;
use super::worker::Worker;
use crate::egress::{Account, Class, Payee};
use crate::{Admission, clock};

/// Headers are paid for as if no segment were longer than this.
const SEGMENT_BYTES: usize = 1_200;
/// One write is at most this many segments, and at most one for each so many bytes of the window.
/// A small cap is thus shared out finely, and a large one is spared most of its system calls.
const MOST_SEGMENTS: usize = 8;
const WINDOW_PER_SEGMENT: usize = 2 << 20;
/// The kernel may send this much unasked, plus as much again as we have written. A lossy path
/// needs far less, so beyond that the peer is provoking it.
const UNASKED_ALLOWANCE_BYTES: usize = 3_000;
/// The budget is asked again after this long, and then after twice as long each time.
const FIRST_RETRY: Duration = Duration::from_millis(2);
/// The longest wait grows by this much for each open connection, within the bounds below. So
/// however many are waiting, asking costs about the same processor time.
const RETRY_PER_CONNECTION: Duration = Duration::from_micros(125);
const LONGEST_RETRY: (Duration, Duration) = (Duration::from_millis(128), Duration::from_secs(1));
/// Once all is acknowledged, the peer has this long to read it, before it is reset.
const LINGER: Duration = Duration::from_millis(250);
const ACKNOWLEDGEMENT_POLL: Duration = Duration::from_millis(100);
/// Borrowed room in the window that others want is taken back, by a reset, once it has been held this long.
const LOAN_TIME: TimeDelta = TimeDelta::secs(1);

const MAX_CONNECTION_TIME: Duration = Duration::from_secs(120);

static NEXT_SERIAL: AtomicU64 = AtomicU64::new(0);

/// One accepted connection.
pub struct Connection {
    stream: TcpStream,
    /// Who connected.
    pub peer: SocketAddr,
    serial: u64,
    this: Weak<Self>,
    pub(super) closer: Closer,
    /// The thread that serves it.
    worker: Arc<Worker>,
    counts: Mutex<Counts>,
    is_long_lived: AtomicBool,
    is_reset: AtomicBool,
}

/// In IP bytes, but for `written`.
struct Counts {
    class: Class,
    /// The caller's, which behind a proxy is not the peer's.
    prefix: Option<IpPrefix>,
    is_in_table: bool,
    /// The kernel takes more than it can send at once.
    takes_backlog: bool,
    last_write: Instant,
    mss: usize,
    written: usize,
    prepaid: usize,
    /// What the kernel has sent beyond `prepaid`.
    unasked: usize,
    /// What the kernel holds, and may send or resend at any moment.
    unacked: usize,
    /// How many segments all that has been paid for.
    segments: usize,
    mute: Mute,
    /// It waits in its thread's meter to be measured.
    is_queued: bool,
    /// When it was last measured, and how many sweeps had begun by then.
    measured: (Instant, u64),
}

impl Counts {
    fn account(&self) -> Account {
        Account::of_prefix(self.class, self.prefix)
    }

    fn ip_bytes(&self, payload: usize) -> usize {
        payload + payload.div_ceil(self.mss) * HEADER_BYTES
    }
}

impl Connection {
    pub(super) fn new(stream: TcpStream, peer: SocketAddr, worker: Arc<Worker>) -> Arc<Self> {
        let mss = os::tcp_info((&stream).into()).map_or(SEGMENT_BYTES, |it| it.mss);
        let counts = Mutex::new(Counts {
            class: Class::Signalling,
            prefix: IpPrefix::of(peer),
            is_in_table: false,
            takes_backlog: false,
            last_write: Instant::LONG_AGO,
            mss: mss.clamp(1, SEGMENT_BYTES),
            written: 0,
            prepaid: 0,
            unasked: 0,
            unacked: 0,
            segments: 0,
            mute: Mute::default(),
            is_queued: false,
            measured: (Instant::LONG_AGO, worker.meter.sweeps()),
        });
        let serial = NEXT_SERIAL.fetch_add(1, Ordering::Relaxed);
        let (closer, is_long_lived, is_reset) = Default::default();
        Arc::new_cyclic(|this: &Weak<Self>| {
            worker.meter.add(serial, this.clone());
            Self {
                stream,
                peer,
                serial,
                this: this.clone(),
                closer,
                worker,
                counts,
                is_long_lived,
                is_reset,
            }
        })
    }

    fn shared(&self) -> &Shared {
        &self.worker.shared
    }

    /// Counts it among its prefix's connections.
    pub(super) fn enter_table(&self) {
        let mut counts = self.counts.lock();
        counts.is_in_table = true;
        let mut held = self.shared().held.lock();
        held.connections.insert(counts.prefix, self.serial, self.closer.clone());
        held.one_reply_each += self.bare_segment_bytes();
    }

    /// Has it measured soon, since the kernel may have sent something for it, or be about to.
    fn queue(&self, now: Instant, counts: &mut Counts) {
        let is_metered = counts.is_in_table && self.worker.is_capped;
        if is_metered && !std::mem::replace(&mut counts.is_queued, true) {
            self.worker.meter.queue(now, self.this.clone());
        }
    }

    fn bare_segment_bytes(&self) -> usize {
        // IPv4's header is shorter by this much.
        HEADER_BYTES - if self.peer.ip().to_canonical().is_ipv4() { 20 } else { 0 }
    }

    /// Says what is written from now on.
    pub fn set_class(&self, class: Class) {
        let counts = &mut *self.counts.lock();
        if class == counts.class {
            return;
        }
        self.reassign(counts, class, counts.prefix);
        // In a rush, video would otherwise wait for a thread after each write. See journal 1084.
        let takes_backlog = matches!(class, Class::Leased | Class::Edge)
            && self.admission().is_shedding(clock::now());
        if std::mem::replace(&mut counts.takes_backlog, takes_backlog) != takes_backlog {
            os::take_backlog((&self.stream).into(), takes_backlog);
        }
        if let (Class::Leased, Some(prefix)) = (class, counts.prefix)
            && self.worker.egress.allowance(Payee::Holders(Some(prefix))) > Rate::ZERO
        {
            self.shared().held.lock().connections.protect(prefix, self.serial);
        }
    }

    /// Its listener's.
    pub fn admission(&self) -> &Admission {
        &self.shared().admission
    }

    /// Says whose share it counts against from now on, in place of the peer's.
    pub fn set_caller(&self, caller: IpAddr) {
        let counts = &mut *self.counts.lock();
        self.reassign(counts, counts.class, IpPrefix::of((caller, 0).into()));
    }

    fn reassign(&self, counts: &mut Counts, class: Class, prefix: Option<IpPrefix>) {
        if counts.is_in_table && prefix != counts.prefix {
            let table = &mut self.shared().held.lock().connections;
            table.remove(counts.prefix, self.serial);
            table.insert(prefix, self.serial, self.closer.clone());
        }
        let unacked = counts.unacked;
        self.set_unacked(counts, 0);
        let has_moved = (counts.class, counts.prefix) != (class, prefix);
        (counts.class, counts.prefix) = (class, prefix);
        self.set_unacked(counts, unacked);
        if has_moved && counts.is_in_table {
            self.mute_if_silenced(clock::now(), counts);
        }
    }

    fn mute_if_silenced(&self, now: Instant, counts: &mut Counts) {
        let payer = (&self.worker.egress, counts.account());
        counts.mute.heed_silence(now, (&self.stream).into(), payer);
        if counts.mute.is_muted() {
            self.queue(now, counts);
        }
    }

    /// Lifts the limit on its age, for a handler that has timeouts of its own.
    pub fn extend_life(&self) {
        self.is_long_lived.store(true, Ordering::Relaxed);
    }

    /// Completes when it has been open for too long.
    pub(super) async fn expired(&self) {
        let mut timer = pin!(sleep(MAX_CONNECTION_TIME));
        std::future::poll_fn(|context| match self.is_long_lived.load(Ordering::Relaxed) {
            true => Poll::Pending,
            false => timer.as_mut().poll(context),
        })
        .await
    }

    /// From 0 to 1, how much its thread needs small writes to be gathered into fewer.
    pub fn need_for_batching(&self) -> f64 {
        self.worker.pace.need_for_batching()
    }

    /// The least round trip so far, where the kernel tells it.
    pub fn min_rtt(&self) -> Option<TimeDelta> {
        os::tcp_info((&self.stream).into()).map(|it| it.min_rtt)
    }

    /// Waits for the first byte, and leaves it unread.
    pub async fn peek(&self) -> io::Result<u8> {
        let mut first = [0];
        self.stream.peek(&mut first).await?;
        Ok(first[0])
    }

    /// For reading and writing.
    pub fn stream(self: &Arc<Self>) -> MeteredStream {
        MeteredStream { connection: self.clone(), retry: Default::default() }
    }

    #[cfg(all(test, target_os = "linux"))]
    pub(super) fn never_time_out(&self) {
        SockRef::from(&self.stream).set_tcp_user_timeout(None).unwrap();
    }

    /// Returns whether the kernel is known to have closed it.
    fn measure(&self, now: Instant, counts: &mut Counts) -> bool {
        let Worker { egress, meter, .. } = &*self.worker;
        let (_, sweeps) = std::mem::replace(&mut counts.measured, (now, meter.sweeps()));
        let Some(info) = os::tcp_info((&self.stream).into()) else {
            self.set_unacked(counts, 0);
            return false;
        };
        let account = counts.account();
        let owed = info.ip_bytes_sent().saturating_sub(counts.prepaid + counts.unasked);
        if owed > 0 {
            egress.charge(now, account, owed);
            counts.unasked += owed;
        }
        meter.explain(info.segments_sent.saturating_sub(counts.segments), sweeps);
        counts.segments = counts.segments.max(info.segments_sent);
        let socket = (&self.stream).into();
        counts.mute.update(now, socket, (egress, account), owed > 0, info.bare_segments);
        if counts.mute.is_muted() {
            self.queue(now, counts);
        }
        let unacked = counts.ip_bytes(counts.written.saturating_sub(info.bytes_acked));
        self.set_unacked(counts, if info.is_closed { 0 } else { unacked });
        info.is_closed
    }

    fn set_unacked(&self, counts: &mut Counts, unacked: usize) {
        if unacked != counts.unacked {
            let payee = Payee::of(counts.account());
            self.shared().unacked.update(counts.prefix, payee, counts.unacked, unacked);
            counts.unacked = unacked;
        }
    }

    /// Ends it with a reset as soon as its handler returns. That is for a peer that has
    /// said that it will read no more, and takes a tenth of the work of closing with care.
    pub fn reset(&self) {
        self.is_reset.store(true, Ordering::Relaxed);
    }

    fn is_acknowledged(&self) -> bool {
        let counts = &mut *self.counts.lock();
        self.measure(clock::now(), counts);
        counts.unacked == 0
    }

    /// Keeps the socket until the peer has everything. Once we let go, we could not count resends.
    pub(super) async fn close(&self) {
        if self.is_reset.load(Ordering::Relaxed) {
            return;
        }
        if !self.counts.lock().mute.ignore_fin((&self.stream).into()) {
            while !self.is_acknowledged() {
                sleep(ACKNOWLEDGEMENT_POLL).await;
            }
            self.counts.lock().mute.ignore_everything((&self.stream).into());
        }
        let _ = SockRef::from(&self.stream).shutdown(Shutdown::Write);
        loop {
            if self.measure(clock::now(), &mut self.counts.lock()) {
                return;
            }
            let is_acknowledged = self.counts.lock().unacked == 0;
            sleep(LINGER).await;
            if is_acknowledged {
                return;
            }
        }
    }

    /// A short read has emptied the socket. Tokio would learn that only from another that fails.
    fn try_read(&self, buffer: &mut [u8]) -> io::Result<usize> {
        if !cfg!(target_os = "linux") {
            return self.stream.try_read(buffer);
        }
        let mut short = None;
        let read = self.stream.try_io(Interest::READABLE, || {
            let len = (&*SockRef::from(&self.stream)).read(buffer)?;
            short = (1..buffer.len()).contains(&len).then_some(len);
            short.map_or(Ok(len), |_| Err(ErrorKind::WouldBlock.into()))
        });
        short.map_or(read, Ok)
    }

    /// Writes a few segments if the budget and the kernel both allow. `None` means that the budget did not.
    fn try_write(&self, bytes: &[u8]) -> Option<io::Result<usize>> {
        let (now, egress) = (clock::now(), &self.worker.egress);
        let Counts { class, prefix, unacked, .. } = *self.counts.lock();
        let account = Account::of_prefix(class, prefix);
        let window = window(egress);
        let has_window = || {
            window.is_none_or(|it| self.shared().has_room_in(it, now, prefix, Payee::of(account)))
        };
        // Room that the peer has just made by acknowledging need not wait for the next tick.
        if unacked > 0 && !has_window() {
            self.settle(now);
        }
        if !has_window() {
            self.shared().unacked.note_refusal(now, prefix);
            return None;
        }
        let mut counts = self.counts.lock();
        let most =
            SEGMENT_BYTES * (window.unwrap_or(0) / WINDOW_PER_SEGMENT).clamp(1, MOST_SEGMENTS);
        let segments = &bytes[..bytes.len().min(most / counts.mss * counts.mss)];
        let cost = counts.ip_bytes(segments.len());
        if !egress.pay(now, account, cost) {
            return None;
        }
        (counts.prepaid, counts.last_write) = (counts.prepaid + cost, now);
        let written = self.stream.try_write(segments);
        if let Ok(len) = written {
            let count = len.div_ceil(counts.mss);
            (counts.written, counts.segments) = (counts.written + len, counts.segments + count);
            self.worker.meter.explain(count, self.worker.meter.sweeps());
            self.queue(now, &mut counts);
            let unacked = counts.unacked + counts.ip_bytes(len);
            self.set_unacked(&mut counts, unacked);
        }
        Some(written)
    }

    /// Whether the kernel has sent all that it was given. Tokio learns otherwise only from a
    /// write that fails, and that would have been paid for.
    fn check_writable(&self) -> io::Result<()> {
        use rustix::event::{PollFd, PollFlags, Timespec, poll};
        if self.counts.lock().unacked == 0 && cfg!(target_os = "linux") {
            return Ok(());
        }
        self.stream.try_io(Interest::WRITABLE, || {
            let mut watched = [PollFd::new(&self.stream, PollFlags::OUT)];
            match poll(&mut watched, Some(&Timespec::default()))? {
                0 => Err(ErrorKind::WouldBlock.into()),
                _ => Ok(()),
            }
        })
    }
}

impl Metered for Connection {
    fn settle(&self, now: Instant) {
        let counts = &mut *self.counts.lock();
        if counts.measured.0 == now {
            return;
        }
        self.measure(now, counts);
        let is_due = |window| self.shared().unacked.is_loan_due(now, counts.prefix, window);
        let is_stalled = counts.unacked > 0 && now - counts.last_write > LOAN_TIME;
        if counts.unasked > counts.prepaid + UNASKED_ALLOWANCE_BYTES
            || (is_stalled && window(&self.worker.egress).is_some_and(is_due))
        {
            self.closer.reset();
        }
    }

    fn settle_in_turn(&self, now: Instant) {
        self.settle(now);
        let counts = &mut *self.counts.lock();
        counts.is_queued = false;
        if counts.unacked > 0 || counts.mute.is_muted() {
            self.queue(now, counts);
        }
    }

    fn heed_silence(&self, now: Instant) {
        self.mute_if_silenced(now, &mut self.counts.lock());
    }

    fn unacked_since(&self, time: Instant) -> usize {
        let counts = self.counts.lock();
        if counts.last_write < time { counts.unacked } else { 0 }
    }

    fn abort(&self) {
        self.closer.reset();
    }
}

impl Drop for Connection {
    fn drop(&mut self) {
        let now = clock::now();
        let counts = &mut *self.counts.lock();
        let will_reset = !self.measure(now, counts);
        self.set_unacked(counts, 0);
        let (prefix, is_in_table, meter) = (counts.prefix, counts.is_in_table, &self.worker.meter);
        meter.remove(self.serial);
        meter.explain(will_reset.into(), meter.sweeps());
        if will_reset {
            let account = Account { class: Class::Signalling, prefix };
            self.worker.egress.charge(now, account, HEADER_BYTES);
        }
        let mut held = self.shared().held.lock();
        held.connections.remove(prefix, self.serial);
        held.one_reply_each -= if is_in_table { self.bare_segment_bytes() } else { 0 };
        held.resets += usize::from(will_reset);
    }
}

/// Exponential back-off while the budget says no.
#[derive(Default)]
struct Backoff {
    delay: Duration,
    timer: Option<Pin<Box<Sleep>>>,
}

impl Backoff {
    fn start(&mut self, shared: &Shared) {
        let longest = RETRY_PER_CONNECTION * shared.open_connections() as u32;
        let longest = longest.clamp(LONGEST_RETRY.0, LONGEST_RETRY.1);
        self.delay = (self.delay * 2).clamp(FIRST_RETRY, longest);
        self.timer = Some(Box::pin(sleep(self.delay)));
    }

    fn poll(&mut self, context: &mut Context<'_>) -> Poll<()> {
        self.timer.as_mut().map_or(Poll::Ready(()), |timer| timer.as_mut().poll(context))
    }
}

/// A [`Connection`]'s bytes, read and written no faster than its prefix's share allows.
pub struct MeteredStream {
    connection: Arc<Connection>,
    /// For reads and for writes.
    retry: [Backoff; 2],
}

impl AsyncRead for MeteredStream {
    fn poll_read(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let Self { connection, retry: [retry, _] } = self.get_mut();
        let Counts { class, prefix, .. } = *connection.counts.lock();
        let account = Account { class, prefix };
        loop {
            ready!(retry.poll(context));
            ready!(connection.stream.poll_read_ready(context))?;
            let (now, egress) = (clock::now(), &connection.worker.egress);
            if egress.is_over_share(now, account) {
                retry.start(connection.shared());
                continue;
            }
            match connection.try_read(buffer.initialize_unfilled()) {
                Err(error) if error.kind() == ErrorKind::WouldBlock => {}
                read => {
                    let len = read?;
                    buffer.advance(len);
                    egress.note_received(now, account, len);
                    connection.queue(now, &mut connection.counts.lock());
                    *retry = Backoff::default();
                    return Poll::Ready(Ok(()));
                }
            }
        }
    }
}

impl AsyncWrite for MeteredStream {
    fn poll_write(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        let Self { connection, retry: [_, retry] } = self.get_mut();
        loop {
            ready!(retry.poll(context));
            ready!(connection.stream.poll_write_ready(context))?;
            if connection.check_writable().is_err() {
                continue;
            }
            match connection.try_write(bytes) {
                None => retry.start(connection.shared()),
                Some(Err(error)) if error.kind() == ErrorKind::WouldBlock => {}
                Some(written) => {
                    *retry = Backoff::default();
                    return Poll::Ready(written);
                }
            }
        }
    }

    /// A response's head and body go in one segment, and the body is never copied whole.
    fn poll_write_vectored(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        parts: &[io::IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        if let [only] = parts {
            return self.poll_write(context, only);
        }
        let (mut segment, mut len) = ([0; MOST_SEGMENTS * SEGMENT_BYTES], 0);
        for part in parts {
            let taken = part.len().min(segment.len() - len);
            segment[len..][..taken].copy_from_slice(&part[..taken]);
            len += taken;
        }
        self.poll_write(context, &segment[..len])
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    /// The listener closes every connection once its handler has returned.
    fn poll_shutdown(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }
}
