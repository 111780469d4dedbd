//! Keeping out of the swarm, for a viewer whose owner allows no peers. See journal 184.

use super::Subscription;
use crate::viewer::discovery::join::JoinEvent;
use crate::viewer::host::Host;
use crate::viewer::parents::selection::Need;
use crate::wire::RequestHeader;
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
        let header =
            RequestHeader { distance: host.clock.rtt().as_4ms(), no_peers: true, ..self.header() };
        let registration = &mut self.mesh.registration;
        if host.trackers.may_call_origin() {
            registration.withdraw(now, &mut host.trackers, header, net);
            registration.announce(now, &mut host.trackers, header, 0, net);
        } else {
            // Until it has a pass, this asks an origin for that and for nothing else.
            registration.ask(
                now,
                &mut host.trackers,
                Need { parents: 0, urgent: false },
                header,
                net,
            );
        }
    }
}
