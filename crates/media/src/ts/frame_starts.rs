//! Finds where frames begin in a few bytes of a stream, with no need for its tables.

use super::{PACKET_BYTES, Packet, SYNC};
use crate::MediaTime;

/// The first packet of a frame that has a timestamp.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct FrameStart {
    /// How many bytes come before it.
    pub place: usize,
    /// Of its stream.
    pub pid: u16,
    /// It is of a picture.
    pub is_video: bool,
    /// When it is decoded.
    pub time: MediaTime,
}

/// Those that are whole within `bytes`, which need not begin with a packet.
pub fn frame_starts(bytes: &[u8]) -> impl Iterator<Item = FrameStart> {
    let places = bytes.windows(PACKET_BYTES).enumerate().filter(|(_, it)| it[0] == SYNC);
    places.filter_map(|(place, bytes)| {
        let packet = Some(Packet(bytes.try_into().ok()?)).filter(|it| it.starts_pes())?;
        let time = MediaTime::from_ticks(packet.dts_and_pts()?.0);
        Some(FrameStart { place, pid: packet.pid(), is_video: packet.starts_video_frame(), time })
    })
}
