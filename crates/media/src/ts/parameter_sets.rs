//! Keeps H.264's parameter sets for a decoder that begins at a keyframe which lacks them. See journal 633.

use super::{H264_STREAM, PACKET_BYTES, Packet, SYNC, program_tables};
use crate::h264;

/// The headers that come before a keyframe's first slice are shorter.
const MAX_OPENING_BYTES: usize = 4_096;
const PAYLOAD_BYTES: usize = PACKET_BYTES - 4;
/// Of a PES packet, up to and including the length of the rest of its header.
const FIXED_HEADER_BYTES: usize = 9;

#[derive(Default)]
pub(crate) struct ParameterSetKeeper {
    /// The start of a keyframe, while that is being read.
    opening: Option<Vec<u8>>,
    /// The latest, with their start codes.
    sets: Vec<u8>,
    /// Some keyframe has needed earlier pictures.
    pub has_intra_refresh: bool,
}

impl ParameterSetKeeper {
    /// Takes all packets in turn, with the type and the PID of the leading stream.
    /// Returns what a new decoder needs before them, if they begin with a `keyframe`.
    pub fn push(&mut self, packets: &[u8], keyframe: bool, leading: (u8, u16)) -> Option<Vec<u8>> {
        let all = packets.as_chunks().0.iter().map(Packet);
        let video = all.filter(|it| (H264_STREAM, it.pid()) == leading);
        let first = video.clone().find(|it| it.starts_pes()).filter(|_| keyframe);
        let start = first.and_then(|first| self.before(packets, first));
        self.opening = first.map(|_| Vec::new()).or(self.opening.take());
        for packet in video {
            let Some(opening) = &mut self.opening else { break };
            opening.extend(packet.payload());
            let units = h264::split_annex_b(opening);
            if units.iter().any(|it| h264::is_slice(it[0])) || opening.len() > MAX_OPENING_BYTES {
                self.has_intra_refresh |= h264::is_predicted(units.iter().copied());
                if h264::Config::from_units(&units).is_some() {
                    let sets = units
                        .iter()
                        .filter(|it| matches!(h264::unit_type(it), h264::SPS | h264::PPS));
                    self.sets = sets.flat_map(|it| [&[0, 0, 0, 1], *it].concat()).collect();
                }
                self.opening = None;
            }
        }
        keyframe.then(|| start.unwrap_or_default())
    }

    /// The tables, and the sets under the header of the keyframe's `first` packet, unless that has its own.
    fn before(&self, packets: &[u8], first: Packet<'_>) -> Option<Vec<u8>> {
        let pes = first.payload();
        let header_len = FIXED_HEADER_BYTES + usize::from(*pes.get(FIXED_HEADER_BYTES - 1)?);
        let (header, frame) = pes.split_at_checked(header_len)?;
        if self.sets.is_empty()
            || h264::split_annex_b(frame).iter().any(|it| h264::unit_type(it) == h264::SPS)
        {
            return None;
        }
        let mut out = program_tables(packets)?;
        // Its length is left open, and zeros may follow any unit.
        let mut unit = [&header[..4], &[0, 0], &header[6..], &self.sets].concat();
        unit.resize(unit.len().next_multiple_of(PAYLOAD_BYTES), 0);
        let ([pid_high, pid_low], count) = (first.pid().to_be_bytes(), unit.len() / PAYLOAD_BYTES);
        for (nth, payload) in unit.chunks(PAYLOAD_BYTES).enumerate() {
            let counter = first.0[3].wrapping_sub((count - nth) as u8) & 15;
            out.extend([SYNC, u8::from(nth == 0) << 6 | pid_high, pid_low, 0x10 | counter]);
            out.extend(payload);
        }
        Some(out)
    }
}
