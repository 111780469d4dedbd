//! A TCP connection that pays for each segment before writing it, and afterwards for whatever
//! else the kernel has sent: acknowledgements, retransmissions and window probes.

use std::io::{self, ErrorKind};
use std::net::{IpAddr, Shutdown, SocketAddr};
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::task::{Context, Poll, ready};
use std::time::Duration;

use parking_lot::Mutex;
use socket2::SockRef;
use swarmcast_proto::{Instant, IpPrefix, Rate, TimeDelta};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;
use tokio::sync::Notify;
use tokio::time::{Sleep, sleep};

use super::mute::Mute;
use super::os;
use super::shared::Shared;
use super::units::HEADER_BYTES;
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
    /// Tells its task that a lighter prefix needs its place.
    displaced: Arc<Notify>,
    shared: Arc<Shared>,
    counts: Mutex<Counts>,
    is_long_lived: AtomicBool,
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
    mute: Mute,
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
    pub(super) fn new(stream: TcpStream, peer: SocketAddr, shared: Arc<Shared>) -> Self {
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
            mute: Mute::default(),
        });
        let serial = NEXT_SERIAL.fetch_add(1, Ordering::Relaxed);
        let (displaced, is_long_lived) = Default::default();
        Self { stream, peer, serial, displaced, shared, counts, is_long_lived }
    }

    /// Counts it among its prefix's connections. What is returned tells when it has been displaced.
    pub(super) fn enter_table(&self) -> Arc<Notify> {
        let mut counts = self.counts.lock();
        counts.is_in_table = true;
        let mut held = self.shared.held.lock();
        held.connections.insert(counts.prefix, self.serial, self.displaced.clone());
        held.one_reply_each += self.bare_segment_bytes();
        self.displaced.clone()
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
            && self.shared.egress.allowance(Payee::Holders(Some(prefix))) > Rate::ZERO
        {
            self.shared.held.lock().connections.protect(prefix, self.serial);
        }
    }

    /// Its listener's.
    pub fn admission(&self) -> &Admission {
        &self.shared.admission
    }

    /// Says whose share it counts against from now on, in place of the peer's.
    pub fn set_caller(&self, caller: IpAddr) {
        let counts = &mut *self.counts.lock();
        self.reassign(counts, counts.class, IpPrefix::of((caller, 0).into()));
    }

    fn reassign(&self, counts: &mut Counts, class: Class, prefix: Option<IpPrefix>) {
        if counts.is_in_table && prefix != counts.prefix {
            let table = &mut self.shared.held.lock().connections;
            table.remove(counts.prefix, self.serial);
            table.insert(prefix, self.serial, self.displaced.clone());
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

    /// Mutes it at once, if its account has been silenced.
    pub(super) fn heed_silence(&self, now: Instant) {
        self.mute_if_silenced(now, &mut self.counts.lock());
    }

    fn mute_if_silenced(&self, now: Instant, counts: &mut Counts) {
        let payer = (&self.shared.egress, counts.account());
        counts.mute.heed_silence(now, (&self.stream).into(), payer);
    }

    /// Lifts the limit on its age, for a handler that has timeouts of its own.
    pub fn extend_life(&self) {
        self.is_long_lived.store(true, Ordering::Relaxed);
    }

    /// Completes when it has been open for too long.
    pub(super) async fn expired(&self) {
        sleep(MAX_CONNECTION_TIME).await;
        if self.is_long_lived.load(Ordering::Relaxed) {
            std::future::pending().await
        }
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

    /// Whether the kernel has nothing of ours to send or resend, and we have no filter to lift.
    /// All that can then leave is a bare header, in answer to the peer.
    pub(super) fn is_idle(&self) -> bool {
        let counts = self.counts.lock();
        counts.unacked == 0 && !counts.mute.is_muted()
    }

    #[cfg(all(test, target_os = "linux"))]
    pub(super) fn never_time_out(&self) {
        SockRef::from(&self.stream).set_tcp_user_timeout(None).unwrap();
    }

    /// The IP bytes that the peer has not acknowledged, if all were written before `time`.
    pub(super) fn unacked_since(&self, time: Instant) -> usize {
        let counts = self.counts.lock();
        if counts.last_write < time { counts.unacked } else { 0 }
    }

    /// Pays for what the kernel has sent unasked. Returns whether the connection may stay open.
    pub(super) fn settle(&self, now: Instant) -> bool {
        let (info, mut counts) = (os::tcp_info((&self.stream).into()), self.counts.lock());
        let mut unacked = 0;
        if let Some(info) = info {
            let sent = info.ip_bytes_sent();
            let (egress, account) = (&self.shared.egress, counts.account());
            let owed = sent.saturating_sub(counts.prepaid + counts.unasked);
            if owed > 0 {
                egress.charge(now, account, owed);
                counts.unasked += owed;
            }
            let socket = (&self.stream).into();
            counts.mute.update(now, socket, (egress, account), owed > 0, info.bare_segments);
            if !info.is_closed {
                unacked = counts.ip_bytes(counts.written.saturating_sub(info.bytes_acked));
            }
        }
        self.set_unacked(&mut counts, unacked);
        let is_due =
            |window| self.shared.held.lock().unacked.is_loan_due(now, counts.prefix, window);
        let is_stalled = unacked > 0 && now - counts.last_write > LOAN_TIME;
        counts.unasked <= counts.prepaid + UNASKED_ALLOWANCE_BYTES
            && !(is_stalled && self.shared.window().is_some_and(is_due))
    }

    fn set_unacked(&self, counts: &mut Counts, unacked: usize) {
        if unacked != counts.unacked {
            let payee = Payee::of(counts.account());
            self.shared.held.lock().unacked.update(counts.prefix, payee, counts.unacked, unacked);
            counts.unacked = unacked;
        }
    }

    /// Keeps the socket until the peer has everything. Once we let go, we could not count resends.
    pub(super) async fn close(&self) {
        self.counts.lock().mute.ignore_fin((&self.stream).into());
        let _ = SockRef::from(&self.stream).shutdown(Shutdown::Write);
        loop {
            self.settle(clock::now());
            let is_acknowledged = self.counts.lock().unacked == 0;
            if os::tcp_info((&self.stream).into()).is_some_and(|it| it.is_closed) {
                return;
            }
            sleep(LINGER).await;
            if is_acknowledged {
                return;
            }
        }
    }

    /// Writes a few segments if the budget and the kernel both allow. `None` means that the budget did not.
    fn try_write(&self, bytes: &[u8]) -> Option<io::Result<usize>> {
        let (now, Shared { egress, .. }) = (clock::now(), &*self.shared);
        let Counts { class, prefix, unacked, .. } = *self.counts.lock();
        let account = Account::of_prefix(class, prefix);
        let window = self.shared.window();
        let has_window =
            || window.is_none_or(|it| self.shared.has_room_in(it, now, prefix, Payee::of(account)));
        // Room that the peer has just made by acknowledging need not wait for the next tick.
        if unacked > 0 && !has_window() {
            self.settle(now);
        }
        if !has_window() {
            self.shared.held.lock().unacked.note_refusal(now, prefix);
            return None;
        }
        let mut counts = self.counts.lock();
        let most =
            SEGMENT_BYTES * (window.unwrap_or(0) / WINDOW_PER_SEGMENT).clamp(1, MOST_SEGMENTS);
        let segments = &bytes[..bytes.len().min(most / counts.mss * counts.mss)];
        let cost = counts.ip_bytes(segments.len());
        if !(egress.admit(now, account, cost) && egress.take(now, cost)) {
            return None;
        }
        (counts.prepaid, counts.last_write) = (counts.prepaid + cost, now);
        let written = self.stream.try_write(segments);
        if let Ok(len) = written {
            counts.written += len;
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
        self.stream.try_io(tokio::io::Interest::WRITABLE, || {
            let mut watched = [PollFd::new(&self.stream, PollFlags::OUT)];
            match poll(&mut watched, Some(&Timespec::default()))? {
                0 => Err(ErrorKind::WouldBlock.into()),
                _ => Ok(()),
            }
        })
    }
}

impl Drop for Connection {
    fn drop(&mut self) {
        let now = clock::now();
        self.settle(now);
        self.set_unacked(&mut self.counts.lock(), 0);
        let will_reset = os::tcp_info((&self.stream).into()).is_none_or(|it| !it.is_closed);
        let Counts { prefix, is_in_table, .. } = *self.counts.lock();
        if will_reset {
            let account = Account { class: Class::Signalling, prefix };
            self.shared.egress.charge(now, account, HEADER_BYTES);
        }
        let mut held = self.shared.held.lock();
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
            let (now, egress) = (clock::now(), &connection.shared.egress);
            if egress.is_over_share(now, account) {
                retry.start(&connection.shared);
                continue;
            }
            match connection.stream.try_read(buffer.initialize_unfilled()) {
                Err(error) if error.kind() == ErrorKind::WouldBlock => {}
                read => {
                    let len = read?;
                    buffer.advance(len);
                    egress.note_received(now, account, len);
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
                None => retry.start(&connection.shared),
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
