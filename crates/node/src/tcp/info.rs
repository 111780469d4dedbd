//! What the kernel says of a connection.

use swarmcast_proto::TimeDelta;

use super::units::HEADER_BYTES;

/// Byte counts are of payload.
pub(super) struct TcpInfo {
    pub is_closed: bool,
    pub mss: usize,
    pub min_rtt: TimeDelta,
    pub bytes_acked: usize,
    /// These two include retransmissions.
    pub segments_sent: usize,
    pub bytes_sent: usize,
    /// Those of the segments that had no data.
    pub bare_segments: usize,
}

impl TcpInfo {
    pub fn ip_bytes_sent(&self) -> usize {
        self.bytes_sent + self.segments_sent * HEADER_BYTES
    }
}
