//! A UDP socket that moves datagrams in batches.

mod arrival;
mod batch;
mod poller;
mod send_thread;
mod shared;
mod source;
#[cfg(target_os = "linux")]
mod steering;

use std::cell::Cell;
use std::io::{self, ErrorKind, IoSliceMut};
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr, UdpSocket};
#[cfg(unix)]
use std::os::fd::{AsFd, BorrowedFd};
use std::sync::Arc;
use std::task::Waker;
use std::time::Duration;

use quinn_udp::{RecvMeta, UdpSocketState};
use socket2::{Domain, Type};
use swarmcast_proto::connection::Transmit;
use swarmcast_proto::{Rate, TimeDelta};

pub use self::arrival::ArrivalClock;
use self::batch::{Batch, FULL_BYTES, Port};
use self::poller::Poller;
use self::send_thread::{HELD_BYTES, SendThread};
pub(crate) use self::shared::Addressee;
use self::shared::{Arrival, Share, Streams};
use self::source::SourceAddresses;
use crate::{Socket, StreamTag, clock};

/// Rides out a descheduled thread or a join storm. The kernel may grant less.
const KERNEL_BUFFER_BYTES: usize = 4 << 20;
/// Buffers filled by one system call.
const SLOTS: usize = 32;
/// The kernel may merge a run of datagrams into one buffer. Pages never written cost no memory.
const SLOT_BYTES: usize = 1 << 16;
/// From this cap up, one slow core cannot both make the datagrams and send them.
const TWO_THREADS: Rate = Rate::kbps(500_000);

/// Documentation addresses, which follow the default route. Nothing is sent to them.
pub const FAR_AWAY: [IpAddr; 2] = [
    IpAddr::V4(Ipv4Addr::new(203, 0, 113, 1)),
    IpAddr::V6(Ipv6Addr::new(0x2001, 0xdb8, 0, 0, 0, 0, 0, 1)),
];

thread_local! {
    // All of a thread's sockets use the same memory, which so stays in its cache.
    static BATCH: Cell<Batch> = Cell::default();
    static SLOT_MEMORY: Cell<Vec<u8>> = const { Cell::new(Vec::new()) };
}

/// The real network.
pub struct Udp {
    port: Arc<Port>,
    /// An IPv6 socket carries IPv4 too, under mapped addresses that nobody else may see.
    is_ipv6: bool,
    poller: Poller,
    /// The last read filled every slot, so there is no call to wait.
    maybe_readable: bool,
    send_thread: Option<SendThread>,
    sources: Option<SourceAddresses>,
    arrivals: Option<ArrivalClock>,
    /// Those that it reads the port for.
    streams: Streams,
    /// With this, another reads the port for it.
    share: Option<Share>,
}

impl Udp {
    /// Listens on `address`.
    pub fn bind(address: SocketAddr) -> io::Result<Self> {
        let socket = socket2::Socket::new(Domain::for_address(address), Type::DGRAM, None)?;
        // Systems differ in whether an IPv6 socket carries IPv4 too, and a few cannot.
        let _ = address.is_ipv6().then(|| socket.set_only_v6(false));
        socket.bind(&address.into())?;
        Self::of_bound(socket, address.is_ipv6())
    }

    /// So many more sockets on the same port, among which the kernel divides browsers' requests for
    /// their own address from now on. Each has a buffer of its own, so those crowd nothing else out.
    #[cfg(target_os = "linux")]
    pub(crate) fn split_off_stun(&self, count: usize) -> io::Result<Vec<Self>> {
        let wrap = |socket| {
            let mut other = Self::of_bound(socket, self.is_ipv6)?;
            if self.sources.is_some() {
                other.answer_from_called_address()?;
            }
            Ok(other)
        };
        steering::open_for_stun((&self.port.socket).into(), count)?.into_iter().map(wrap).collect()
    }

    /// Other kernels cannot choose a socket by what a datagram holds.
    #[cfg(not(target_os = "linux"))]
    pub(crate) fn split_off_stun(&self, _: usize) -> io::Result<Vec<Self>> {
        Err(ErrorKind::Unsupported.into())
    }

    fn of_bound(socket: socket2::Socket, is_ipv6: bool) -> io::Result<Self> {
        socket.set_nonblocking(true)?;
        // Some systems refuse a size that Linux would trim. Their default will do.
        let _ = socket.set_recv_buffer_size(KERNEL_BUFFER_BYTES);
        let _ = socket.set_send_buffer_size(KERNEL_BUFFER_BYTES);
        let socket = UdpSocket::from(socket);
        let state = UdpSocketState::new((&socket).into())
            .inspect_err(|error| tracing::debug!("Sending datagrams one by one: {error}"))
            .ok();
        #[cfg(any(target_os = "linux", target_os = "android"))]
        request_destinations(&socket, false);
        #[cfg(any(target_os = "linux", target_os = "android"))]
        let_routers_fragment(&socket);
        Ok(Self::on(Poller::new(Some(&socket))?, Arc::new(Port { socket, state }), is_ipv6))
    }

    fn on(poller: Poller, port: Arc<Port>, is_ipv6: bool) -> Self {
        Self {
            poller,
            port,
            is_ipv6,
            maybe_readable: false,
            send_thread: None,
            sources: None,
            arrivals: None,
            streams: Streams::default(),
            share: None,
        }
    }

    /// Another that sends on the same port, and receives what [`Self::dispatch`] finds for `tag`.
    pub(crate) fn share(&self, tag: StreamTag) -> io::Result<Self> {
        let mut other = self.twin(Poller::new(None)?)?;
        other.share = Some(self.streams.join(tag, other.waker())?);
        Ok(other)
    }

    /// Reads a batch, and hands each datagram to its `addressee`.
    pub(crate) fn dispatch(&mut self, addressee: fn(&[u8]) -> Option<Addressee>) -> io::Result<()> {
        let mut batch = Vec::new();
        self.receive(|from, datagram| {
            batch.extend(addressee(datagram).map(|to| (to, from, datagram.to_vec())));
        })?;
        for (to, from, datagram) in batch {
            let called = self.sources.as_ref().and_then(|it| it.source_for(from));
            self.streams.deliver(to, Arrival { from, called, datagram });
        }
        Ok(())
    }

    /// Another that can [dispatch](Self::dispatch) in this one's place.
    pub(crate) fn reader(&self) -> io::Result<Self> {
        let reader = self.twin(Poller::new(Some(&self.port.socket))?)?;
        Ok(Self { streams: self.streams.clone(), ..reader })
    }

    fn twin(&self, poller: Poller) -> io::Result<Self> {
        let mut twin = Self::on(poller, self.port.clone(), self.is_ipv6);
        if self.sources.is_some() {
            twin.answer_from_called_address()?;
        }
        Ok(twin)
    }

    /// Where it listens.
    pub fn local_addr(&self) -> io::Result<SocketAddr> {
        self.port.socket.local_addr()
    }

    /// Lets another thread cut a [`Socket::wait`] short.
    pub fn waker(&self) -> Waker {
        self.poller.waker()
    }

    /// Sends from a second thread, if `cap` is high enough to need one. Returns the cap to keep
    /// from now on: what that thread holds may leave a second late, so it is set aside.
    pub fn prepare_for(&mut self, cap: Rate) -> io::Result<Rate> {
        if cap < TWO_THREADS || self.share.is_some() {
            self.send_thread = None;
            return Ok(cap);
        }
        if self.send_thread.is_none() {
            self.send_thread = Some(SendThread::start(Arc::clone(&self.port))?);
        }
        Ok(Rate::bytes_per_sec(cap.as_bytes_per_sec() - HELD_BYTES as u64))
    }

    /// If it listens on every address, answers each peer from the one that the peer sent to.
    /// This is for servers. A viewer that changes networks must not cling to its old address.
    pub fn answer_from_called_address(&mut self) -> io::Result<()> {
        if self.local_addr()?.ip().is_unspecified() {
            #[cfg(any(target_os = "linux", target_os = "android"))]
            request_destinations(&self.port.socket, true);
            let defaults = FAR_AWAY.iter().filter_map(|&ip| local_ip_towards((ip, 1).into()).ok());
            self.sources = Some(SourceAddresses::new(defaults.collect()));
        }
        Ok(())
    }

    /// From now on it tells when each datagram arrived, if the kernel tells it. This is for viewers,
    /// and cannot be combined with [`Self::answer_from_called_address`].
    pub fn arrival_clock(&mut self) -> Option<ArrivalClock> {
        let is_stamped = self.sources.is_none()
            && self.port.state.is_some()
            && request_timestamps(&self.port.socket);
        is_stamped.then(|| self.arrivals.get_or_insert_default().clone())
    }

    /// Whether the last [`Socket::receive`] may have left datagrams behind.
    pub fn may_have_more(&self) -> bool {
        self.maybe_readable
    }

    fn flush(&self, batch: &mut Batch) {
        match &self.send_thread {
            _ if batch.ip_bytes() == 0 => {}
            Some(send_thread) => send_thread.take(batch),
            None => batch.send(&self.port),
        }
    }

    fn receive_into(
        &mut self,
        slots: &mut [[u8; SLOT_BYTES]; SLOTS],
        mut deliver: impl FnMut(SocketAddr, &mut [u8]),
    ) -> io::Result<()> {
        let mut buffers = slots.each_mut().map(|slot| IoSliceMut::new(slot));
        let mut metas = [RecvMeta::default(); SLOTS];
        let outcome = self.port.receive(&mut buffers, &mut metas);
        let filled = match outcome {
            Ok(filled) => filled,
            Err(error) if error.kind() == ErrorKind::WouldBlock => 0,
            Err(error) if is_passing(&error) => {
                self.maybe_readable = true;
                return Ok(());
            }
            Err(error) => return Err(error),
        };
        self.maybe_readable = filled >= SLOTS.min(quinn_udp::BATCH_SIZE);
        let now = clock::now();
        let arrivals = self.arrivals.as_ref().map(|arrivals| (arrivals, clock::wall()));
        for (meta, buffer) in metas.iter().zip(&mut buffers).take(filled) {
            let mut from = meta.addr;
            from.set_ip(from.ip().to_canonical());
            if let Some((sources, local)) = self.sources.as_mut().zip(meta.dst_ip) {
                sources.on_received(now, from, local.to_canonical());
            }
            if let Some((arrivals, wall)) = arrivals {
                let age = wall.saturating_sub(meta.timestamp.unwrap_or(wall));
                arrivals.set(now - TimeDelta::micros(age.as_micros() as i64));
            }
            for datagram in buffer[..meta.len].chunks_mut(meta.stride.max(1)) {
                deliver(from, datagram);
            }
        }
        Ok(())
    }
}

/// `quinn-udp` forbids fragments, since QUIC can shorten its packets. Ours are as long as their generation's blocks.
/// Routers do the cutting, so no ICMP is needed or believed, and what leaves here is what the cap has counted.
#[cfg(any(target_os = "linux", target_os = "android"))]
fn let_routers_fragment(socket: &UdpSocket) {
    use rustix::net::sockopt::{Ipv4PathMtuDiscovery, set_ip_mtu_discover};
    let _ = set_ip_mtu_discover(socket, Ipv4PathMtuDiscovery::OMIT);
}

/// `quinn-udp` asks for each datagram's destination, congestion mark and timestamp. We never read the
/// mark, and its buffer has no room for both of the others on a socket that carries both versions of IP.
#[cfg(any(target_os = "linux", target_os = "android"))]
fn request_destinations(socket: &UdpSocket, wanted: bool) {
    use nix::sys::socket::{setsockopt, sockopt};
    // Each family refuses some of these.
    let _ = setsockopt(socket, sockopt::Ipv4PacketInfo, &wanted);
    let _ = setsockopt(socket, sockopt::IpRecvTos, &false);
    let _ = setsockopt(socket, sockopt::Ipv6RecvPacketInfo, &wanted);
    let _ = setsockopt(socket, sockopt::Ipv6RecvTClass, &false);
    let _ = setsockopt(socket, sockopt::ReceiveTimestampns, &false);
}

#[cfg(any(target_os = "linux", target_os = "android"))]
fn request_timestamps(socket: &UdpSocket) -> bool {
    use nix::sys::socket::{setsockopt, sockopt};
    setsockopt(socket, sockopt::ReceiveTimestampns, &true).is_ok()
}

/// `quinn-udp` reads them only on Linux.
#[cfg(not(any(target_os = "linux", target_os = "android")))]
fn request_timestamps(_: &UdpSocket) -> bool {
    false
}

impl Socket for Udp {
    fn wait(&mut self, timeout: Duration) -> io::Result<()> {
        if self.maybe_readable || timeout.is_zero() {
            return Ok(());
        }
        self.poller.wait(timeout)
    }

    fn sent_on_shared_port(&self) -> (u64, u64) {
        self.share.as_ref().map(Share::sent).unwrap_or_default()
    }

    fn claim_path(&self, browser: SocketAddr) {
        self.share.iter().for_each(|share| share.claim_path(browser));
    }

    fn receive(&mut self, mut deliver: impl FnMut(SocketAddr, &mut [u8])) -> io::Result<()> {
        if let Some(batch) = self.share.as_ref().map(Share::take_batch) {
            self.maybe_readable = batch.len() == shared::BATCH;
            for Arrival { from, called, mut datagram } in batch {
                if let Some((sources, local)) = self.sources.as_mut().zip(called) {
                    sources.on_received(clock::now(), from, local);
                }
                deliver(from, &mut datagram);
            }
            return Ok(());
        }
        let mut memory = SLOT_MEMORY.take();
        if memory.is_empty() {
            memory = vec![0; SLOTS * SLOT_BYTES];
        }
        let slots = memory.as_chunks_mut().0.try_into().expect("allocated as SLOTS slots");
        let outcome = self.receive_into(slots, deliver);
        SLOT_MEMORY.set(memory);
        outcome
    }

    fn send<'a>(&mut self, datagrams: impl Iterator<Item = Transmit<'a>>) {
        let mut batch = BATCH.take();
        for transmit @ Transmit { to, datagram, .. } in datagrams {
            self.share.iter_mut().for_each(|share| share.count(transmit));
            let from = self.sources.as_ref().and_then(|sources| sources.source_for(to));
            let to = match to {
                SocketAddr::V4(to) if self.is_ipv6 => (to.ip().to_ipv6_mapped(), to.port()).into(),
                to => to,
            };
            batch.push(&self.port, from, to, datagram);
            if batch.ip_bytes() >= FULL_BYTES {
                self.flush(&mut batch);
            }
        }
        self.flush(&mut batch);
        BATCH.set(batch);
    }
}

#[cfg(unix)]
impl AsFd for Udp {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.port.socket.as_fd()
    }
}

/// Errors that an ICMP message can cause, and so any stranger.
fn is_passing(error: &io::Error) -> bool {
    use ErrorKind::{ConnectionRefused, ConnectionReset, HostUnreachable, NetworkUnreachable};
    matches!(
        error.kind(),
        ConnectionRefused | ConnectionReset | HostUnreachable | NetworkUnreachable
    )
}

/// The address to bind for any port, on every interface, in the family of `remote`.
pub fn any_port_like(remote: SocketAddr) -> SocketAddr {
    match remote {
        SocketAddr::V4(_) => (Ipv4Addr::UNSPECIFIED, 0).into(),
        SocketAddr::V6(_) => (Ipv6Addr::UNSPECIFIED, 0).into(),
    }
}

/// This host's own address on the route to `remote`. Nothing is sent to find it.
pub fn local_ip_towards(remote: SocketAddr) -> io::Result<IpAddr> {
    let probe = UdpSocket::bind(any_port_like(remote))?;
    probe.connect(remote)?;
    Ok(probe.local_addr()?.ip())
}

#[cfg(test)]
mod tests;
