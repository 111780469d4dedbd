//! Tells whether MPEG-TS that was cut by size has stopped within a picture. See journal 3666.

use super::{PACKET_BYTES, Packet, PesEnd};

/// Follows one stream.
#[derive(Default)]
pub struct LastPicture {
    pid: Option<u16>,
    end: PesEnd,
    /// From its first packet on.
    bytes: usize,
    /// The latest packet is not of it.
    is_followed: bool,
    /// Any picture before it could be seen to have ended, so this one should be too.
    shows_end: bool,
}

impl LastPicture {
    /// Takes whole packets.
    pub fn push(&mut self, packets: &[u8]) {
        for packet in packets.as_chunks().0.iter().map(Packet) {
            if packet.starts_video_frame() {
                self.shows_end =
                    self.pid.is_none() || self.is_followed || self.end.is_reached().is_some();
                (self.pid, self.bytes) = (Some(packet.pid()), 0);
            }
            self.bytes += PACKET_BYTES;
            self.is_followed = self.pid != Some(packet.pid()) || packet.payload().is_empty();
            if !self.is_followed {
                self.end.push(packet);
            }
        }
    }

    /// How many of the latest bytes are of it, or have come since it began.
    pub fn bytes(&self) -> usize {
        self.pid.map_or(0, |_| self.bytes)
    }

    /// Whether it is known to be whole, or there is none.
    pub fn has_ended(&self) -> bool {
        self.pid.is_none() || self.end.is_reached() == Some(true)
    }

    /// Whether it is cut short, if nothing more comes.
    pub fn is_unfinished(&self) -> bool {
        self.pid.is_some() && !self.is_followed && !self.end.is_reached().unwrap_or(!self.shows_end)
    }
}
