//! The copy by itself, for a broadcast that is over.

use std::net::SocketAddr;

use super::Copier;
use crate::tuning::TICK;
use crate::wire::TrackerMessage;
use crate::{ConnectionId, Instant, Net, Rate, Role};

/// A role that only levels its folder with the other origin's.
pub struct CatchUp {
    /// For its disk.
    pub copier: Copier,
    /// Where the other origin listens.
    pub partner: SocketAddr,
    /// What it may send at.
    pub share: Rate,
    next_tick: Instant,
}

impl CatchUp {
    /// It has no share of the cap yet.
    pub fn new(copier: Copier, partner: SocketAddr) -> Self {
        Self { copier, partner, share: Rate::ZERO, next_tick: Instant::LONG_AGO }
    }

    /// It has no feed and writes no log, so whatever comes live is backfilled.
    fn take_live(&mut self, now: Instant) {
        self.copier.seek_live(now, |_| None);
        self.copier.offer_live(|_| false);
    }
}

impl Role for CatchUp {
    fn should_accept(&self, _: SocketAddr) -> bool {
        false
    }

    fn on_accepted(&mut self, _: Instant, _: ConnectionId, _: &mut impl Net) {}

    fn on_connected(&mut self, _: Instant, _: ConnectionId, _: SocketAddr, _: &mut impl Net) {}

    fn on_closed(&mut self, _: Instant, _: ConnectionId, _: &mut impl Net) {}

    fn on_message(&mut self, _: Instant, _: ConnectionId, _: &[u8], _: &mut impl Net) {}

    fn on_unconnected(&mut self, now: Instant, _: SocketAddr, payload: &[u8], _: &mut impl Net) {
        if let Some(TrackerMessage::Copy(packet)) = TrackerMessage::parse(payload) {
            self.copier.on_packet(now, packet);
            self.take_live(now);
        }
    }

    fn on_shut_down(&mut self, now: Instant, net: &mut impl Net) {
        self.copier.on_shut_down(now, self.partner, net);
    }

    fn on_timer(&mut self, now: Instant, net: &mut impl Net) {
        if now >= self.next_tick {
            self.next_tick = now + TICK;
            let demand = self.copier.demand(now, &[]);
            self.copier.set_share(now, demand, self.share);
        }
        self.take_live(now);
        self.copier.on_timer(now, self.partner, net);
    }

    fn next_timer(&self) -> Instant {
        self.next_tick.min(self.copier.next_timer())
    }
}
