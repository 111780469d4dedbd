//! Delay and loss for real packets, by way of TUN devices, since not every kernel has netem.
//!
//! The audits use a [`line`], and the browsers' tests a [`router`]. The rig's tunnel between
//! machines is made of the same parts.

mod delay_queue;
pub mod line;
pub mod router;
mod sliding_second;

use std::io;
use std::os::fd::AsRawFd;

use mio::unix::SourceFd;
use mio::{Interest, Poll, Token};
use tappers::{Interface, Tun};

pub(crate) use self::delay_queue::DelayQueue;
pub(crate) use self::sliding_second::SlidingSecond;

/// More than any packet on a device with the usual MTU.
pub(crate) const BUFFER_BYTES: usize = 2048;
/// So many packets are read from a device before those that are due get their turn.
const BATCH: usize = 64;

/// Makes a device that never blocks, and has `poll` watch it.
fn open(name: &str, poll: &Poll, token: Token) -> io::Result<Tun> {
    watch(create(name)?, poll, token)
}

fn create(name: &str) -> io::Result<Tun> {
    let mut device = Tun::new_named(Interface::new(name)?)?;
    device.set_nonblocking(true)?;
    Ok(device)
}

fn watch(device: Tun, poll: &Poll, token: Token) -> io::Result<Tun> {
    poll.registry().register(&mut SourceFd(&device.as_raw_fd()), token, Interest::READABLE)?;
    Ok(device)
}

/// The packets that wait in `device`. If there are [`BATCH`] of them, more may wait with no new event.
fn receive(device: &Tun) -> Vec<Vec<u8>> {
    let mut buffer = [0; BUFFER_BYTES];
    let next = || device.recv(&mut buffer).ok().map(|len| buffer[..len].to_vec());
    std::iter::from_fn(next).take(BATCH).collect()
}
