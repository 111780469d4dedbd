//! What the links carried, other than the origin's.

use serde::{Deserialize, Serialize};
use swarmcast_proto::TimeDelta;

use crate::histogram::Histogram;

/// Packets sent by viewers, attackers and separate trackers. The origin's go in the ledger.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Traffic {
    pub(crate) ip_bytes: u64,
    /// The part that separate trackers and relays sent.
    pub(crate) broadcaster_ip_bytes: u64,
    pub(crate) uplink_waits: Histogram,
}

impl Traffic {
    /// A node sent a packet, whatever then became of it.
    #[inline]
    pub fn sent(&mut self, ip_bytes: u64, by_broadcaster: bool) {
        self.ip_bytes += ip_bytes;
        self.broadcaster_ip_bytes += if by_broadcaster { ip_bytes } else { 0 };
    }

    /// A packet waited this long in the uplink queue of an honest or freeloading viewer.
    #[inline]
    pub fn waited(&mut self, wait: TimeDelta) {
        self.uplink_waits.record(wait);
    }

    /// Adds everything that `other` counted.
    pub fn merge(&mut self, other: &Self) {
        self.ip_bytes += other.ip_bytes;
        self.broadcaster_ip_bytes += other.broadcaster_ip_bytes;
        self.uplink_waits.merge(&other.uplink_waits);
    }
}
