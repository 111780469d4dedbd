//! A UDP socket that moves datagrams in batches.

use std::io::{self, ErrorKind, IoSliceMut};
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr, UdpSocket};
use std::os::fd::{AsFd, BorrowedFd};
use std::sync::Arc;
use std::task::{Wake, Waker};
use std::time::Duration;

use mio::{Events, Interest, Poll, Token};
use quinn_udp::{RecvMeta, UdpSocketState};
use swarmcast_proto::link::Transmit;

use crate::Socket;

/// Rides out a descheduled thread or a join storm. The kernel may grant less.
const KERNEL_BUFFER_BYTES: usize = 4 << 20;
/// Buffers filled by one system call.
const SLOTS: usize = 16;
/// The kernel may merge a run of datagrams into one buffer. Pages never written cost no memory.
const SLOT_BYTES: usize = 1 << 16;
/// Keeps a run of full datagrams within what one send may carry.
const LONGEST_RUN: usize = 48;

/// The real network.
pub struct Udp {
    socket: mio::net::UdpSocket,
    state: UdpSocketState,
    /// An IPv6 socket carries IPv4 too, under mapped addresses that nobody else may see.
    is_ipv6: bool,
    poll: Poll,
    events: Events,
    waker: Waker,
    /// Readiness is reported only when it changes, so a socket not read dry must not be waited on.
    maybe_readable: bool,
    slots: Vec<u8>,
    run: Run,
}

/// Datagrams for one address, all as long as the first but perhaps the last, to be sent at once.
struct Run {
    to: SocketAddr,
    stride: usize,
    bytes: Vec<u8>,
}

impl Run {
    fn can_take(&self, next: &Transmit<'_>, limit: usize) -> bool {
        next.to == self.to
            && next.datagram.len() <= self.stride
            && self.bytes.len().is_multiple_of(self.stride)
            && self.bytes.len() < limit * self.stride
    }
}

struct PollWaker(mio::Waker);

impl Wake for PollWaker {
    fn wake(self: Arc<Self>) {
        // A wake-up that fails only leaves the driver to its timeout.
        let _ = self.0.wake();
    }
}

impl Udp {
    /// Listens on `address`.
    pub fn bind(address: SocketAddr) -> io::Result<Self> {
        let mut socket = mio::net::UdpSocket::bind(address)?;
        let state = UdpSocketState::new((&socket).into())?;
        // Some systems refuse a size that Linux would trim. Their default will do.
        let _ = state.set_recv_buffer_size((&socket).into(), KERNEL_BUFFER_BYTES);
        let _ = state.set_send_buffer_size((&socket).into(), KERNEL_BUFFER_BYTES);
        let poll = Poll::new()?;
        poll.registry().register(&mut socket, Token(0), Interest::READABLE)?;
        let waker = Arc::new(PollWaker(mio::Waker::new(poll.registry(), Token(1))?)).into();
        Ok(Self {
            socket,
            state,
            is_ipv6: address.is_ipv6(),
            poll,
            events: Events::with_capacity(2),
            waker,
            maybe_readable: false,
            slots: vec![0; SLOTS * SLOT_BYTES],
            run: Run { to: address, stride: 0, bytes: Vec::new() },
        })
    }

    /// Where it listens.
    pub fn local_addr(&self) -> io::Result<SocketAddr> {
        self.socket.local_addr()
    }

    /// Lets another thread cut a [`Socket::wait`] short.
    pub fn waker(&self) -> Waker {
        self.waker.clone()
    }

    fn send_run(&mut self) {
        let Run { to, stride, bytes } = &mut self.run;
        if !bytes.is_empty() {
            let destination = match *to {
                SocketAddr::V4(to) if self.is_ipv6 => (to.ip().to_ipv6_mapped(), to.port()).into(),
                to => to,
            };
            let transmit = quinn_udp::Transmit {
                destination,
                ecn: None,
                contents: bytes,
                segment_size: (bytes.len() > *stride).then_some(*stride),
                src_ip: None,
            };
            // A full buffer or a missing route is packet loss, which the protocol repairs.
            let _ = self.state.try_send((&self.socket).into(), &transmit);
            bytes.clear();
        }
    }
}

impl Socket for Udp {
    fn wait(&mut self, timeout: Duration) -> io::Result<()> {
        if self.maybe_readable || timeout.is_zero() {
            return Ok(());
        }
        match self.poll.poll(&mut self.events, Some(timeout)) {
            Err(error) if error.kind() == ErrorKind::Interrupted => Ok(()),
            outcome => outcome,
        }
    }

    fn receive(&mut self, mut deliver: impl FnMut(SocketAddr, &mut [u8])) -> io::Result<()> {
        let (slots, _) = self.slots.as_chunks_mut::<SLOT_BYTES>();
        let slots: &mut [_; SLOTS] = slots.try_into().expect("allocated as SLOTS slots");
        let mut buffers = slots.each_mut().map(|slot| IoSliceMut::new(slot));
        let mut metas = [RecvMeta::default(); SLOTS];
        let outcome = self.state.recv((&self.socket).into(), &mut buffers, &mut metas);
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
        for (meta, buffer) in metas.iter().zip(&mut buffers).take(filled) {
            let mut from = meta.addr;
            from.set_ip(from.ip().to_canonical());
            for datagram in buffer[..meta.len].chunks_mut(meta.stride.max(1)) {
                deliver(from, datagram);
            }
        }
        Ok(())
    }

    fn send<'a>(&mut self, datagrams: impl Iterator<Item = Transmit<'a>>) {
        let limit = self.state.max_gso_segments().min(LONGEST_RUN);
        for next in datagrams {
            if self.run.bytes.is_empty() || !self.run.can_take(&next, limit) {
                self.send_run();
                (self.run.to, self.run.stride) = (next.to, next.datagram.len());
            }
            self.run.bytes.extend_from_slice(next.datagram);
        }
        self.send_run();
    }
}

impl AsFd for Udp {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.socket.as_fd()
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
mod tests {
    use super::*;

    const PATIENCE: Duration = Duration::from_secs(60);

    fn bound() -> Udp {
        Udp::bind((Ipv4Addr::LOCALHOST, 0).into()).unwrap()
    }

    #[test]
    fn batched_datagrams_keep_their_boundaries_order_and_addresses() {
        let (mut sender, mut receivers) = (bound(), [bound(), bound()]);
        let addresses = receivers.each_ref().map(|receiver| receiver.local_addr().unwrap());
        let lengths = [1252; 60].into_iter().chain([40, 40, 1252, 7, 1252, 1252, 1]).chain(1..40);
        let sent: Vec<_> =
            lengths.enumerate().map(|(i, len)| (i / 55 % 2, vec![i as u8; len])).collect();
        sender.send(sent.iter().map(|(to, datagram)| Transmit::new(addresses[*to], datagram)));

        for (index, receiver) in receivers.iter_mut().enumerate() {
            let expected: Vec<_> = sent.iter().filter(|s| s.0 == index).map(|s| &s.1[..]).collect();
            let (mut got, began) = (Vec::new(), std::time::Instant::now());
            while got.len() < expected.len() {
                receiver.wait(PATIENCE).unwrap();
                assert!(began.elapsed() < PATIENCE, "waited on a socket that was not empty");
                receiver.receive(|_, datagram| got.push(datagram.to_vec())).unwrap();
            }
            assert_eq!(got, expected);
        }
    }

    #[test]
    fn a_wake_up_sent_before_the_wait_is_not_lost() {
        let (mut socket, began) = (bound(), std::time::Instant::now());
        socket.waker().wake();
        socket.wait(PATIENCE).unwrap();
        assert!(began.elapsed() < PATIENCE);
    }
}
