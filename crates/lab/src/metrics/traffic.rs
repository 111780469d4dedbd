//! What the links carried, other than the origin's.

use serde::{Deserialize, Serialize};
use swarmcast_proto::{Instant, TimeDelta};

use super::steps::second_of;
use crate::histogram::Histogram;

/// Packets sent by viewers, attackers and separate trackers. The origin's go in the ledger.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Traffic {
    pub(crate) ip_bytes: u64,
    /// The part that separate trackers, relays and the edge sent, in each second of the run.
    pub(crate) broadcaster_bytes: Vec<u64>,
    pub(crate) uplink_waits: Histogram,
    /// What the edge sent, by [`Self::EDGE_BIN`].
    pub(crate) edge_bytes: Vec<u64>,
    pub(crate) edge_requests: u64,
    /// Datagrams that a browser's data channel sent in two packets.
    pub(crate) split_datagrams: u64,
}

fn add_at(bins: &mut Vec<u64>, bin: usize, bytes: u64) {
    bins.resize(bins.len().max(bin + 1), 0);
    bins[bin] += bytes;
}

fn add_all(bins: &mut Vec<u64>, more: &[u64]) {
    more.iter().enumerate().for_each(|(bin, &bytes)| add_at(bins, bin, bytes));
}

impl Traffic {
    /// How finely the edge's bytes are dated.
    pub const EDGE_BIN: TimeDelta = TimeDelta::millis(10);

    /// The edge sent a packet. It is [sent](Self::sent) as well.
    pub fn edge_sent(&mut self, at: Instant, ip_bytes: u64) {
        let bin = (at.as_micros() / Self::EDGE_BIN.as_micros()) as usize;
        add_at(&mut self.edge_bytes, bin, ip_bytes);
    }

    /// What the edge sent in one second of the run.
    pub(crate) fn edge_bytes_in(&self, second: usize) -> u64 {
        let bins = (TimeDelta::secs(1).as_micros() / Self::EDGE_BIN.as_micros()) as usize;
        self.edge_bytes.chunks(bins).nth(second).map_or(0, |bytes| bytes.iter().sum())
    }

    /// A node sent a packet, whatever then became of it.
    #[inline]
    pub fn sent(&mut self, at: Instant, ip_bytes: u64, by_broadcaster: bool) {
        self.ip_bytes += ip_bytes;
        if by_broadcaster {
            add_at(&mut self.broadcaster_bytes, second_of(at) as usize, ip_bytes);
        }
    }

    /// A packet waited this long in the uplink queue of an honest or freeloading viewer.
    #[inline]
    pub fn waited(&mut self, wait: TimeDelta) {
        self.uplink_waits.record(wait);
    }

    /// Adds everything that `other` counted.
    pub fn merge(&mut self, other: &Self) {
        self.ip_bytes += other.ip_bytes;
        add_all(&mut self.broadcaster_bytes, &other.broadcaster_bytes);
        self.uplink_waits.merge(&other.uplink_waits);
        add_all(&mut self.edge_bytes, &other.edge_bytes);
        self.edge_requests += other.edge_requests;
        self.split_datagrams += other.split_datagrams;
    }
}
