//! A node on a clock of its own, woken as the real driver would wake it.

use std::net::SocketAddr;

use swarmcast_proto::connection::{Cipher, Node, NodeConfig, Outbox};
use swarmcast_proto::{Instant, Role, TimeDelta};

use super::event_log::EventLog;
use crate::network::Rng;
use crate::sim::program::{Outputs, Program};

/// The real driver sleeps in whole milliseconds, so a timer is up to this late.
const TICK_US: i64 = 1000;
const LONGEST_UPTIME: TimeDelta = TimeDelta::secs(30 * 24 * 3600);

/// A host's monotonic clock: the lab's, from a different zero.
#[derive(Clone, Copy, Debug)]
pub struct Clock {
    ahead: TimeDelta,
}

impl Clock {
    /// The core has no wall clock to get wrong, so `error` can only move this one's zero further.
    pub fn new(error: TimeDelta, rng: &mut Rng) -> Self {
        Self { ahead: error + LONGEST_UPTIME.scaled(rng.unit()) }
    }

    /// What it shows at `now` on the lab's clock.
    #[inline]
    pub fn read(self, now: Instant) -> Instant {
        now + self.ahead
    }
}

/// Takes and gives times on the lab's clock.
pub struct Clocked<R: Role, C: Cipher> {
    pub clock: Clock,
    pub node: Node<R, C>,
    pub log: EventLog,
}

impl<R: Role, C: Cipher> Clocked<R, C> {
    pub fn new(role: R, config: NodeConfig, clock: Clock, log: EventLog, now: Instant) -> Self {
        Self { clock, node: Node::new(role, config, clock.read(now)), log }
    }

    #[inline]
    pub fn receive(&mut self, now: Instant, from: SocketAddr, bytes: &mut [u8], out: &mut Outbox) {
        self.node.handle_datagram(self.clock.read(now), from, bytes, out);
    }

    /// Runs the timer if it is due, as the real driver does whenever it is awake, and says when
    /// to wake it next. `drain` follows each call into the role, and precedes the first.
    #[inline]
    pub fn settle(
        &mut self,
        now: Instant,
        out: &mut Outbox,
        mut drain: impl FnMut(&mut R),
    ) -> Instant {
        let own_now = self.clock.read(now);
        drain(self.node.role_mut());
        let mut due = self.node.next_timer();
        if due <= own_now {
            self.node.handle_timer(own_now, out);
            drain(self.node.role_mut());
            due = self.node.next_timer().max(own_now + TimeDelta::micros(1));
        }
        out.drain_diagnostics().for_each(|event| self.log.record(now, &event));
        let tick = (due.as_micros() + TICK_US - 1).div_euclid(TICK_US);
        Instant::from_micros(tick * TICK_US) - self.clock.ahead
    }
}

/// A role that has nothing to report, such as a tracker, is a program as it stands.
impl<R: Role, C: Cipher> Program for Clocked<R, C>
where
    Self: Send,
{
    fn on_datagram(
        &mut self,
        now: Instant,
        from: SocketAddr,
        datagram: &mut [u8],
        outputs: &mut Outputs<'_>,
    ) -> Instant {
        self.receive(now, from, datagram, outputs.outbox);
        self.on_timer(now, outputs)
    }

    fn on_timer(&mut self, now: Instant, outputs: &mut Outputs<'_>) -> Instant {
        self.settle(now, outputs.outbox, |_| {})
    }
}
