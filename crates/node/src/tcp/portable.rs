//! Other kernels do not say what they send, so there only what we write is counted.

use std::io;
use std::net::IpAddr;

use socket2::SockRef;

use super::flood::Sampling;
use super::stream::TcpInfo;

pub fn tune(_: SockRef) -> io::Result<()> {
    Ok(())
}

pub fn tcp_info(_: SockRef) -> Option<TcpInfo> {
    None
}

pub fn set_filter(_: SockRef, _: Sampling, _blocked: &[IpAddr]) {}

pub fn clear_filter(_: SockRef) {}

pub struct HostCounters;

impl HostCounters {
    pub fn open() -> Option<Self> {
        None
    }

    pub fn take_unconnected_replies(&mut self) -> usize {
        0
    }
}
