//! Keeping a listener's rules where the kernel refuses it a filter. See journal 1173.
//!
//! Some kernels, such as Linux 7.3, let only a privileged process filter a TCP socket. Any process
//! may still choose which of its own listeners on a port gets a segment. So what a filter would have
//! dropped goes to a second listener, which answers nothing.

use socket2::{SockRef, Socket};

use super::os;

pub(super) struct Diversion {
    sink: Socket,
    /// The sink's count, when it was last read.
    drops: u32,
    is_shut: bool,
}

impl Diversion {
    /// It must be the port's second listener, and be [steered to](os::steer) at once.
    pub fn open(listener: &SockRef) -> Option<Self> {
        Some(Self { sink: os::open_sink(listener)?, drops: 0, is_shut: false })
    }

    /// How many segments have been diverted since the last call.
    pub fn take_drops(&mut self) -> usize {
        let total = os::dropped_segments((&self.sink).into()).unwrap_or(self.drops);
        total.wrapping_sub(std::mem::replace(&mut self.drops, total)) as usize
    }

    /// Whether the listener has answered nothing at all since the last tick.
    pub fn is_shut(&self) -> bool {
        self.is_shut
    }

    /// A segment for a half-open connection cannot be diverted, so only this stops a flood of those.
    pub fn set_shut(&mut self, listener: &SockRef, is_shut: bool) {
        if is_shut != self.is_shut && os::drop_unsigned(listener, is_shut) {
            self.is_shut = is_shut;
        }
    }
}
