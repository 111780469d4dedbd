//! Other kernels do not say what they send, so there only what we write is counted.

use std::io;

use socket2::{SockRef, Socket};

use super::flood::Sampling;
use super::info::TcpInfo;
use super::rules::ListenerRules;

pub fn tune(_: SockRef) -> io::Result<()> {
    Ok(())
}

pub fn tcp_info(_: SockRef) -> Option<TcpInfo> {
    None
}

pub fn dropped_segments(_: SockRef) -> Option<u32> {
    None
}

pub fn unaccepted(_: SockRef) -> usize {
    0
}

pub fn set_filter(_: SockRef, _: &ListenerRules) -> bool {
    false
}

pub fn drop_everything(_: &SockRef) -> bool {
    false
}

pub fn drop_unsigned(_: &SockRef, _: bool) -> bool {
    false
}

pub fn drop_routed(_: &SockRef, _: bool) {}

pub fn drop_fins(_: &SockRef) -> bool {
    false
}

pub fn open_sink(_: &SockRef) -> Option<Socket> {
    None
}

pub fn steer(_: &SockRef, _: Option<&ListenerRules>, _: Option<&Sampling>) -> io::Result<()> {
    Err(io::ErrorKind::Unsupported.into())
}

pub fn take_backlog(_: SockRef, _: bool) {}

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

pub struct SegmentCounter;

impl SegmentCounter {
    pub fn open() -> Option<Self> {
        None
    }

    pub fn read(&mut self) -> Option<usize> {
        None
    }
}
