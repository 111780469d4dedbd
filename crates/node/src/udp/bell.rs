//! Waiting for a socket, in a way that another thread can cut short.
//!
//! This is `poll`, which watches only while it waits. `epoll` would go on watching a busy socket,
//! and take a lock for every datagram in or out.

use std::io;
use std::net::UdpSocket;
use std::os::unix::net::UnixDatagram;
use std::sync::Arc;
use std::task::Wake;
use std::time::Duration;

use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::io::Errno;

pub(super) struct Bell {
    button: UnixDatagram,
    chime: UnixDatagram,
}

impl Bell {
    pub fn new() -> io::Result<Self> {
        let (button, chime) = UnixDatagram::pair()?;
        button.set_nonblocking(true)?;
        chime.set_nonblocking(true)?;
        Ok(Self { button, chime })
    }

    /// Returns once `socket` can be read, the bell has been rung or `timeout` has passed.
    pub fn wait(&self, socket: &UdpSocket, timeout: Duration) -> io::Result<()> {
        // Whole milliseconds let timers that fall due close together share a wake-up.
        let timeout = Duration::from_millis(timeout.as_nanos().div_ceil(1_000_000) as u64);
        let mut watched =
            [PollFd::new(socket, PollFlags::IN), PollFd::new(&self.chime, PollFlags::IN)];
        match poll(&mut watched, Timespec::try_from(timeout).ok().as_ref()) {
            Ok(_) | Err(Errno::INTR) => {}
            Err(error) => return Err(error.into()),
        }
        while !watched[1].revents().is_empty() && self.chime.recv(&mut [0]).is_ok() {}
        Ok(())
    }
}

impl Wake for Bell {
    fn wake(self: Arc<Self>) {
        // It fails when it is full of rings that have yet to be heard.
        let _ = self.button.send(&[0]);
    }
}
