//! Reads MPEG-TS just far enough to find its packets and the places where a player can start.
//! Only the [`Restamper`] alters a byte.

mod framer;
mod packet;
mod pcr;
mod random_access;
mod restamp;
#[cfg(test)]
pub(crate) mod samples;
#[cfg(test)]
mod tests;

use framer::Framer;
pub use packet::{PACKET_BYTES, PAT_PID, Packet};
pub use pcr::{PcrStep, PcrTracker};
use random_access::RandomAccessDetector;
pub use restamp::Restamper;

/// Whole packets, in the order in which they came.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Chunk {
    /// The packets.
    pub packets: Vec<u8>,
    /// They begin with the program tables, and a keyframe follows.
    pub keyframe: bool,
}

/// What had to be left out of the input.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Damage {
    /// Places where the run of packets broke.
    pub places: u64,
    /// Bytes that belonged to no whole packet.
    pub bytes: u64,
}

/// Why the input cannot be broadcast.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum TsError {
    /// It ended before its first byte.
    #[error("the input is empty; check the program that should be writing MPEG-TS to it")]
    Empty,
    /// No run of packets was found near its beginning.
    #[error("the input is not MPEG-TS; convert it with: ffmpeg -re -i INPUT -c copy -f mpegts -")]
    NotTs,
    /// It ended without a place to start.
    #[error(
        "the input ended with no program tables and keyframe for a player to start at; \
         remux it with: ffmpeg -re -i INPUT -c copy -f mpegts -"
    )]
    NoStart,
}

/// Turns bytes into [`Chunk`]s, in bounded memory whatever it is fed.
#[derive(Default)]
pub struct Reader {
    framer: Framer,
    random_access: RandomAccessDetector,
}

impl Reader {
    /// Takes any number of bytes, and returns the packets that are ready.
    pub fn push(&mut self, bytes: &[u8]) -> Result<Vec<Chunk>, TsError> {
        self.framer.push(bytes, |packet, place| self.random_access.push(packet, place))?;
        Ok(self.random_access.take())
    }

    /// The input has ended: returns the packets that were still held.
    pub fn finish(&mut self) -> Result<Vec<Chunk>, TsError> {
        self.framer.finish(|packet, place| self.random_access.push(packet, place))?;
        self.random_access.finish().ok_or(TsError::NoStart)
    }

    /// How many bytes into the input the first byte lies that may yet be returned.
    pub fn held_from(&self) -> u64 {
        self.random_access.held_from.unwrap_or(self.framer.passed)
    }

    /// The damage so far.
    pub fn damage(&self) -> Damage {
        self.framer.damage
    }
}
