//! Tells whether the packets of one PID have stopped at the end of a PES packet, or within one.

use super::Packet;

/// A PES packet this long may be only as much of a picture as its length field can count.
const NEARLY_FULL_BYTES: usize = 0xff00;

/// Follows one PID.
#[derive(Default)]
pub struct PesEnd {
    /// With its header, if it says.
    length: Option<usize>,
    received: usize,
    was_stuffed: bool,
}

impl PesEnd {
    /// Takes each packet that has a payload.
    pub fn push(&mut self, packet: Packet<'_>) {
        if packet.starts_unit() {
            let field = packet.payload().get(4..6).map(|it| u16::from_be_bytes([it[0], it[1]]));
            self.length = field.filter(|&it| it > 0).map(|it| 6 + usize::from(it));
            self.received = 0;
        }
        self.received = self.received.saturating_add(packet.payload().len());
        self.was_stuffed = packet.is_stuffed();
    }

    /// `None` if there is no telling. With no length, one in 184 ends with no room left to stuff.
    pub fn is_reached(&self) -> Option<bool> {
        match self.length {
            Some(length) if self.received < length => Some(false),
            Some(length) => (length < NEARLY_FULL_BYTES).then_some(true),
            None => self.was_stuffed.then_some(true),
        }
    }
}
