//! The tracker: tells viewers who has upload to spare.

use std::net::SocketAddr;

use crate::{Instant, LinkId, Net, Rate, Role, StreamKey};

/// What a tracker is told.
#[derive(Clone, Debug)]
pub struct TrackerConfig {
    /// The stream that it serves.
    pub stream: StreamKey,
    /// The most IP bytes that it should send in a second.
    pub budget: Rate,
    /// Fresh randomness.
    pub seed: [u8; 32],
}

/// A snapshot of a tracker.
#[derive(Clone, Copy, Debug, Default)]
pub struct TrackerStats {
    /// Viewers whose adverts it holds.
    pub adverts: usize,
    /// Requests for suppliers that it has answered.
    pub answered: u64,
}

/// Soft state only: it shares nothing, and starts empty.
pub struct Tracker;

impl Tracker {
    /// An empty tracker.
    pub fn new(_config: TrackerConfig, _now: Instant) -> Self {
        todo!()
    }

    /// A snapshot.
    pub fn stats(&self) -> TrackerStats {
        todo!()
    }
}

impl Role for Tracker {
    fn would_answer(&self, _: SocketAddr) -> bool {
        todo!()
    }
    fn on_answered(&mut self, _: Instant, _: LinkId, _: &mut impl Net) {}
    fn on_dialled(&mut self, _: Instant, _: LinkId, _: SocketAddr, _: &mut impl Net) {}
    fn on_closed(&mut self, _: Instant, _: LinkId, _: &mut impl Net) {}
    fn on_message(&mut self, _: Instant, _: LinkId, _: &[u8], _: &mut impl Net) {}
    fn on_postcard(&mut self, _: Instant, _: SocketAddr, _: &[u8], _: &mut impl Net) {}
    fn on_timer(&mut self, _: Instant, _: &mut impl Net) {}
    fn next_timer(&self) -> Instant {
        todo!()
    }
}
