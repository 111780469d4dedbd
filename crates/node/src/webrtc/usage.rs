//! What one stream uses of a port and a cap that it shares with others.

use swarmcast_proto::connection::unconnected_payload;
use swarmcast_proto::wire::TrackerMessage;

use crate::Egress;

#[derive(Default)]
pub(super) struct Usage {
    /// Requests from viewers since they were last taken.
    pub calls: u32,
    /// Its part of the bytes that no stream's socket sent, which are mostly TCP.
    pub common_share: f64,
    /// Of the cap that has been used, which includes room that was kept free.
    pub used: Split,
    /// Of what has really been sent.
    pub sent: Split,
}

impl Usage {
    /// The IP bytes that count as this stream's: those of the cap that it has used, and those sent.
    pub fn update(&mut self, egress: &Egress, datagrams: (u64, u64)) -> (u64, u64) {
        (
            self.used.own(egress.used(), datagrams, self.common_share),
            self.sent.own(egress.sent_unmarked(), datagrams, self.common_share),
        )
    }
}

/// How many common bytes there have been, and how many of them are one stream's.
#[derive(Default)]
pub(super) struct Split {
    pub common: u64,
    own_common: f64,
}

impl Split {
    fn own(&mut self, total: u64, (own, of_all_streams): (u64, u64), share: f64) -> u64 {
        let common = total.saturating_sub(of_all_streams).max(self.common);
        self.own_common += (common - self.common) as f64 * share;
        self.common = common;
        own + self.own_common as u64
    }
}

/// Whether `datagram` shows that somebody wants the stream. The other origin's heartbeats and copies do not.
pub(super) fn is_call(datagram: &[u8]) -> bool {
    let message = unconnected_payload(datagram).and_then(TrackerMessage::parse);
    message.is_some_and(|it| !matches!(it, TrackerMessage::Heartbeat(_) | TrackerMessage::Copy(_)))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Earmark, clock};

    #[test]
    fn what_is_sent_to_another_streams_encoder_is_not_a_streams_own() {
        let (egress, others) = (Egress::new(None), Earmark::default());
        egress.charge_essential(clock::now(), 100);
        egress.earmarked(&others).charge_essential(clock::now(), 900);
        let mut usage = Usage { common_share: 1.0, ..Usage::default() };
        assert_eq!((usage.update(&egress, (0, 0)), others.take()), ((1_000, 100), 900));
    }
}
