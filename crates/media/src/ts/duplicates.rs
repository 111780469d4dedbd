//! Notices packets that have come twice. A muxer may repeat one (ISO/IEC 13818-1, 2.4.3.3), and a
//! network a whole datagram of them.

use std::collections::BTreeMap;
use std::hash::{DefaultHasher, Hasher};

use super::packet::Packet;

/// A continuity counter has this many values.
const CYCLE: usize = 16;

/// Follows each PID that carries frames. Tables are the same each time, and do no harm twice.
#[derive(Default)]
pub(super) struct Duplicates(BTreeMap<u16, Stream>);

#[derive(Default)]
struct Stream {
    counter: usize,
    /// By counter, a hash of each payload since the counter last skipped.
    hashes: [Option<u64>; CYCLE],
    /// Its muxer has been seen to count. Some never do, and their filler would pass for duplicates.
    counts: bool,
}

impl Duplicates {
    /// Takes each packet in turn.
    pub fn has_had(&mut self, packet: Packet<'_>) -> bool {
        let (counter, payload) = (usize::from(packet.0[3]) % CYCLE, packet.payload());
        if packet.starts_pes() {
            self.0.entry(packet.pid()).or_insert(Stream { counter, ..Stream::default() });
        }
        let Some(stream) = self.0.get_mut(&packet.pid()).filter(|_| !payload.is_empty()) else {
            return false;
        };
        let mut hasher = DefaultHasher::new();
        hasher.write(payload);
        let hash = Some(hasher.finish());
        if counter == (stream.counter + 1) % CYCLE {
            stream.counts = true;
        } else if stream.counts && stream.hashes[counter] == hash {
            return true;
        } else {
            *stream = Stream::default();
        }
        (stream.counter, stream.hashes[counter]) = (counter, hash);
        false
    }
}
