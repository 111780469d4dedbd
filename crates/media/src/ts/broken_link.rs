//! Tells a decoder of H.265 that the keyframe of an open group follows a gap. See journal 3106.

use super::packet::H265_STREAM;
use super::{PACKET_BYTES, Packet, leading_stream};

/// The types of unit of such a keyframe's slices, if the pictures before it are there, and if not.
const CLEAN_RANDOM_ACCESS: u8 = 21;
const BROKEN_LINK_ACCESS: u8 = 16;

/// Follows one keyframe.
pub(crate) struct BrokenLink {
    pid: u16,
    /// The last three bytes, since a start code may lie in two packets.
    last: [u8; 3],
    has_slice: bool,
}

impl BrokenLink {
    /// If the keyframe that these `packets` begin is H.265.
    pub fn at(packets: &[u8]) -> Option<Self> {
        let (codec, pid) = leading_stream(packets)?;
        (codec == H265_STREAM).then_some(Self { pid, last: [0xff; 3], has_slice: false })
    }

    /// Rewrites whole packets. Returns whether the keyframe has ended.
    pub fn apply(&mut self, packets: &mut [u8]) -> bool {
        for bytes in packets.as_chunks_mut().0.iter_mut().filter(|it| Packet(it).pid() == self.pid)
        {
            let packet = Packet(bytes);
            if self.has_slice && packet.dts_and_pts().is_some() {
                return true;
            }
            let header = packet.payload().get(8).filter(|_| packet.starts_pes());
            let start =
                PACKET_BYTES - packet.payload().len() + header.map_or(0, |&it| 9 + usize::from(it));
            for byte in bytes.iter_mut().skip(start) {
                match *byte >> 1 {
                    _ if self.last != [0, 0, 1] => {}
                    CLEAN_RANDOM_ACCESS => {
                        (*byte, self.has_slice) = (BROKEN_LINK_ACCESS << 1 | *byte & 1, true)
                    }
                    ..32 => return true,
                    _ => {}
                }
                self.last = [self.last[1], self.last[2], *byte];
            }
        }
        false
    }
}
