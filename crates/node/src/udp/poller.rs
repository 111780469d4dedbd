//! Waiting for a socket, in a way that another thread can cut short.

use std::io::{self, ErrorKind};
use std::net::UdpSocket;
use std::sync::Arc;
use std::task::{Wake, Waker};
use std::time::Duration;

use mio::{Events, Interest, Poll, Token};

pub(super) struct Poller {
    poll: Poll,
    events: Events,
    socket: Option<mio::net::UdpSocket>,
    waker: Waker,
}

struct PollWaker(mio::Waker);

impl Poller {
    /// `socket` must be non-blocking. With none, it waits only for the waker.
    pub fn new(socket: Option<&UdpSocket>) -> io::Result<Self> {
        let poll = Poll::new()?;
        let waker = Arc::new(PollWaker(mio::Waker::new(poll.registry(), Token(0))?)).into();
        let socket =
            socket.map(UdpSocket::try_clone).transpose()?.map(mio::net::UdpSocket::from_std);
        Ok(Self { poll, events: Events::with_capacity(2), socket, waker })
    }

    pub fn waker(&self) -> Waker {
        self.waker.clone()
    }

    /// Returns once the socket can be read, the waker has been woken or `timeout` has passed.
    pub fn wait(&mut self, timeout: Duration) -> io::Result<()> {
        // Whole milliseconds let timers that fall due close together share a wake-up.
        let timeout = Duration::from_millis(timeout.as_nanos().div_ceil(1_000_000) as u64);
        // It is registered only while we wait, because `epoll` takes a lock for every datagram that
        // a registered socket sends or receives (journal 32).
        if let Some(socket) = &mut self.socket {
            self.poll.registry().register(socket, Token(1), Interest::READABLE)?;
        }
        let outcome = self.poll.poll(&mut self.events, Some(timeout));
        if let Some(socket) = &mut self.socket {
            self.poll.registry().deregister(socket)?;
        }
        outcome.or_else(|error| match error.kind() {
            ErrorKind::Interrupted => Ok(()),
            _ => Err(error),
        })
    }
}

impl Wake for PollWaker {
    fn wake(self: Arc<Self>) {
        // No wait is so long that a lost wake-up would be worse than a delay.
        let _ = self.0.wake();
    }
}
