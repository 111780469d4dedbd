//! Taking over from the other origin, and giving way to it. See journal 130.

use std::net::SocketAddr;

use super::Origin;
use crate::diagnostics::Diagnostic;
use crate::wire::TrackerMessage;
use crate::{Epoch, Instant, Net, TimeDelta};

/// The partner's last generations were still being cut and sent when it was last known to be broadcasting.
const TAKEOVER_OVERLAP: TimeDelta = TimeDelta::millis(150);

impl Origin {
    /// Whether it is the one that broadcasts. An origin with no partner always is.
    pub fn is_active(&self) -> bool {
        self.failover.as_ref().is_none_or(|it| it.is_active)
    }

    /// Whether its partner's heartbeats are arriving.
    pub fn hears_partner(&self, now: Instant) -> bool {
        self.failover.as_ref().is_some_and(|it| it.is_partner_alive(now))
    }

    /// Replaces the partner's address, for one that has moved.
    pub fn set_partner(&mut self, address: SocketAddr) {
        self.failover.iter_mut().for_each(|it| it.partner.address = address);
    }

    /// Sends heartbeats, and takes over if it is time to.
    pub(super) fn watch_partner(&mut self, now: Instant, net: &mut impl Net) {
        let Some(failover) = &mut self.failover else { return };
        let params = &self.config.params.failover;
        let has_input =
            now - self.ingested < params.input_timeout || self.signer.finished().is_some();
        let Some(heartbeat) = failover.poll_heartbeat(now, self.signer.epoch, has_input) else {
            return;
        };
        net.send_unconnected(
            failover.partner.address,
            &TrackerMessage::Heartbeat(heartbeat).write(),
        );

        let progress =
            self.seeders.iter().map(|it| it.sender.progress(now, now - params.progress_timeout));
        let (heard, advanced) = progress.fold((0, 0), |sum, it| (sum.0 + it.0, sum.1 + it.1));
        if let Some(since) = failover.takeover_from(now, 2 * advanced > heard)
            && self.signer.take_over(now, since - TAKEOVER_OVERLAP, failover.highest)
        {
            failover.is_active = true;
            self.seeders.iter_mut().for_each(|it| it.take_over(now, net));
        }
        if let Some(is_active) = failover.poll_change() {
            net.log(Diagnostic::OriginActive { is_active });
        }
    }

    /// A run after ours is being broadcast.
    pub(super) fn on_superseded(&mut self, now: Instant, later: Epoch) {
        let Some(failover) = &mut self.failover else { return self.signer.catch_up(later) };
        failover.highest = failover.highest.max(later);
        self.give_way(now);
    }

    pub(super) fn give_way(&mut self, now: Instant) {
        if let Some(failover) = self.failover.as_mut().filter(|it| it.is_active) {
            failover.give_way(now);
            self.signer.give_way();
            self.seeders.iter_mut().for_each(|it| it.give_way(self.config.max_delay));
        }
    }
}
