//! A listening socket's options.

use std::io;
use std::time::Duration;

use socket2::SockRef;

use super::os;
use super::units::HEADER_BYTES;
use crate::Egress;

/// Half-open connections are not counted until they time out, so their SYN-ACKs may take only this
/// share of a second's cap. Beyond them the kernel uses SYN cookies, which are counted.
const BACKLOG_SHARE: f64 = 0.01;
const BACKLOG: (usize, usize) = (128, 4_096);
const RECEIVE_BUFFER_BYTES: usize = 16 << 10;

/// Returns the backlog that it has chosen.
pub(super) fn set_backlog(listener: &SockRef, egress: &Egress) -> io::Result<usize> {
    let bytes = egress.cap().map_or(u64::MAX, |it| it.scaled(BACKLOG_SHARE).as_bytes_per_sec());
    let backlog = (bytes as usize / HEADER_BYTES).clamp(BACKLOG.0, BACKLOG.1);
    listener.listen(backlog as i32).map(|()| backlog)
}

/// Connections inherit these options.
pub(super) fn configure(listener: SockRef) -> io::Result<()> {
    listener.set_nonblocking(true)?;
    listener.set_tcp_nodelay(true)?;
    listener.set_recv_buffer_size(RECEIVE_BUFFER_BYTES)?;
    // Dropping a socket resets it, so that the kernel sends nothing more for it.
    listener.set_linger(Some(Duration::ZERO))?;
    os::tune(listener)
}
