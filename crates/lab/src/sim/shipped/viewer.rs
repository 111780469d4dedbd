//! A viewer's process, and the record of what it puts out.

use std::net::SocketAddr;

use swarmcast_proto::connection::Cipher;
use swarmcast_proto::{Event, Instant, Rate, ViewerStats};

use super::clocked::Clocked;
use super::court::Court;
use crate::behaviour::Actor;
use crate::observation::ViewerObservation;
use crate::sim::program::{Carried, Outlet, Program};
use crate::tally::Life;
use crate::world::Change;

pub struct ViewerProgram<'w, C: Cipher> {
    pub viewer: Clocked<Actor, C>,
    pub life: Life,
    pub court: &'w Court<'w>,
}

impl<C: Cipher> ViewerProgram<'_, C> {
    fn observe(&mut self, now: Instant, seen: ViewerObservation, outlet: &mut Outlet<'_>) {
        self.life.observe(now, seen, outlet.ledger, outlet.tally);
    }

    fn read_intake(&mut self, now: Instant, outlet: &mut Outlet<'_>) {
        let counters = self.viewer.node.role().stats().counters;
        self.observe(now, ViewerObservation::ReceiveCounters(counters), outlet);
    }
}

impl<C: Cipher> Program for ViewerProgram<'_, C>
where
    Self: Send,
{
    fn on_datagram(
        &mut self,
        now: Instant,
        from: SocketAddr,
        datagram: &mut [u8],
        outlet: &mut Outlet<'_>,
    ) -> Instant {
        self.viewer.receive(now, from, datagram, outlet.outbox);
        self.on_timer(now, outlet)
    }

    #[inline]
    fn on_timer(&mut self, now: Instant, outlet: &mut Outlet<'_>) -> Instant {
        self.viewer.settle(now, outlet.outbox, |viewer| {
            while let Some(event) = viewer.poll_event() {
                if let Some(seen) = ViewerObservation::of(&event) {
                    self.life.observe(now, seen, outlet.ledger, outlet.tally);
                } else if let Event::Banned(address) = event {
                    self.court.on_shunned(address);
                }
            }
        })
    }

    fn on_change(&mut self, now: Instant, change: Change, outlet: &mut Outlet<'_>) {
        let seen = match change {
            Change::Pause => ViewerObservation::Paused,
            Change::Cut | Change::Isolate => ViewerObservation::Cut,
            Change::Resume | Change::Mend | Change::Reunite => ViewerObservation::Back,
            _ => return,
        };
        self.observe(now, seen, outlet);
    }

    fn on_carried(&mut self, _: Instant, carried: Carried) {
        self.viewer.node.charge(carried.overhead);
    }

    fn sample(&mut self, now: Instant, uplink: Rate, outlet: &mut Outlet<'_>) {
        let bytes_per_sec = uplink.as_bytes_per_sec();
        self.observe(now, ViewerObservation::Uplink { bytes_per_sec }, outlet);
        self.read_intake(now, outlet);
    }

    fn stats(&self) -> Option<ViewerStats> {
        Some(self.viewer.node.role().stats())
    }

    fn socket(&self) -> u8 {
        self.viewer.node.role().socket()
    }

    fn wants_new_identity(&self) -> bool {
        self.viewer.node.role().wants_new_identity()
    }

    fn end(mut self: Box<Self>, now: Instant, cause: Option<Change>, outlet: &mut Outlet<'_>) {
        if cause == Some(Change::Leave) {
            self.viewer.node.shut_down(self.viewer.clock.read(now), outlet.outbox);
        }
        self.read_intake(now, outlet);
        self.life.close(now, outlet.ledger, outlet.tally);
    }
}
