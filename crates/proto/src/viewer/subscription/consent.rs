//! Keeping out of the swarm, for a viewer whose owner allows no peers. See journal 184.

use super::Subscription;
use crate::viewer::discovery::join::JoinEvent;
use crate::viewer::host::Host;
use crate::{Departure, Instant, Net};

impl Subscription {
    /// Leaves the swarm, or begins to join it, if the owner's choice has changed. Any lease goes on.
    pub(super) fn follow_consent(&mut self, now: Instant, host: &Host, net: &mut impl Net) {
        if std::mem::replace(&mut self.uses_peers, host.uses_peers) == host.uses_peers {
            return;
        }
        if host.uses_peers {
            self.mesh.join.handle(now, JoinEvent::Withdrew);
        } else {
            self.leave(now, Departure::NoConsent, now, net);
            self.mesh.registration.on_consent_withdrawn(now, &host.trackers);
        }
        self.mesh.registration.qoe.end_wait(now);
        self.mesh.registration.call_origin_soon(&host.trackers);
    }

    /// Takes the place of discovery. The origin's answer says which renditions there are.
    pub(super) fn report_to_origin(&mut self, now: Instant, host: &mut Host, net: &mut impl Net) {
        let header = self.header();
        self.mesh.registration.report(now, host, header, net);
    }
}
