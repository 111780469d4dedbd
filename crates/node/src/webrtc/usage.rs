//! What one stream uses of a port and a cap that it shares with others.

use swarmcast_proto::connection::unconnected_payload;
use swarmcast_proto::wire::TrackerMessage;

#[derive(Default)]
pub(super) struct Usage {
    /// Requests from viewers since they were last taken.
    pub calls: u32,
    /// Its part of the bytes that no stream's socket sent, which are mostly TCP.
    pub common_share: f64,
    /// How many of those there have been, and how many of them are its own.
    pub common: u64,
    own_common: f64,
}

impl Usage {
    /// The IP bytes that count as this stream's, of the `total` under the cap.
    pub fn sent(&mut self, total: u64, (own, of_all_streams): (u64, u64)) -> u64 {
        let common = total.saturating_sub(of_all_streams).max(self.common);
        self.own_common += (common - self.common) as f64 * self.common_share;
        self.common = common;
        own + self.own_common as u64
    }
}

/// Whether `datagram` shows that somebody wants the stream. The other origin's heartbeats do not.
pub(super) fn is_call(datagram: &[u8]) -> bool {
    let message = unconnected_payload(datagram).and_then(TrackerMessage::parse);
    message.is_some_and(|it| !matches!(it, TrackerMessage::Heartbeat(_)))
}
