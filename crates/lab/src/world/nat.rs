//! Address translation: what a home router or a carrier lets through.

use std::net::SocketAddrV4;

use rustc_hash::FxHashMap;
use swarmcast_proto::{Instant, TimeDelta};

use super::Dice;

const IDLE_LIMIT: TimeDelta = TimeDelta::secs(30);

/// A port from the range that programs and NATs choose from.
pub fn any_port(dice: &mut Dice) -> u16 {
    1024 + dice.below(usize::from(u16::MAX) - 1024) as u16
}

/// The translations for one socket behind a NAT.
#[derive(Clone, Debug)]
pub struct Mappings {
    symmetric: bool,
    /// By the remote address and port.
    flows: FxHashMap<SocketAddrV4, Mapping>,
    /// The one mapping that all the flows of a cone NAT share.
    shared: Mapping,
    sweep_at: Instant,
    dice: Dice,
}

#[derive(Clone, Copy, Debug)]
struct Mapping {
    port: u16,
    used: Instant,
}

impl Mapping {
    const UNUSED: Self = Self { port: 0, used: Instant::LONG_AGO };

    fn is_live(&self, now: Instant) -> bool {
        now - self.used <= IDLE_LIMIT
    }
}

impl Mappings {
    /// A NAT with one outside port, or one for each destination if it is `symmetric`.
    pub fn new(symmetric: bool, dice: Dice) -> Self {
        let (flows, shared) = (FxHashMap::default(), Mapping::UNUSED);
        Self { symmetric, flows, shared, sweep_at: Instant::ZERO, dice }
    }

    /// Translates a packet on its way out, and returns the port that it seems to come from.
    pub fn outbound(&mut self, now: Instant, to: SocketAddrV4) -> u16 {
        if now >= self.sweep_at {
            self.flows.retain(|_, flow| flow.is_live(now));
            self.sweep_at = now + IDLE_LIMIT;
        }
        let flow = self.flows.entry(to).or_insert(Mapping::UNUSED);
        let known = if self.symmetric { *flow } else { self.shared };
        let port = if known.is_live(now) { known.port } else { any_port(&mut self.dice) };
        *flow = Mapping { port, used: now };
        self.shared = *flow;
        port
    }

    /// Whether a packet from outside gets in.
    pub fn inbound(&mut self, now: Instant, from: SocketAddrV4, port: u16) -> bool {
        match self.flows.get_mut(&from) {
            Some(flow) if flow.port == port && flow.is_live(now) => {
                flow.used = now;
                self.shared = *flow;
                true
            }
            _ => false,
        }
    }
}

#[cfg(test)]
mod tests {
    use std::net::Ipv4Addr;

    use super::*;
    use crate::world::Purpose;

    const ANN: SocketAddrV4 = SocketAddrV4::new(Ipv4Addr::new(64, 0, 0, 1), 5000);
    const ANN_AGAIN: SocketAddrV4 = SocketAddrV4::new(Ipv4Addr::new(64, 0, 0, 1), 5001);

    fn nat(symmetric: bool) -> Mappings {
        Mappings::new(symmetric, Dice::new(1, Purpose::Ports, 0))
    }

    fn at_s(secs: i64) -> Instant {
        Instant::ZERO + TimeDelta::secs(secs)
    }

    #[test]
    fn a_cone_keeps_one_port_and_admits_only_those_it_has_sent_to() {
        let mut nat = nat(false);
        let port = nat.outbound(at_s(0), ANN);
        assert!(nat.inbound(at_s(1), ANN, port));
        assert!(!nat.inbound(at_s(1), ANN_AGAIN, port));
        assert_eq!(nat.outbound(at_s(2), ANN_AGAIN), port);
        assert!(nat.inbound(at_s(3), ANN_AGAIN, port));
    }

    #[test]
    fn a_symmetric_nat_cannot_be_reached_on_the_port_that_another_saw() {
        let mut nat = nat(true);
        let (first, second) = (nat.outbound(at_s(0), ANN), nat.outbound(at_s(0), ANN_AGAIN));
        assert!(!nat.inbound(at_s(1), ANN_AGAIN, first));
        assert!(nat.inbound(at_s(1), ANN_AGAIN, second));
    }

    #[test]
    fn a_mapping_lasts_while_used_and_expires_after_thirty_idle_seconds() {
        for mut nat in [nat(false), nat(true)] {
            let port = nat.outbound(at_s(0), ANN);
            assert!(nat.inbound(at_s(29), ANN, port) && nat.inbound(at_s(58), ANN, port));
            assert!(!nat.inbound(at_s(89), ANN, port));
            assert_ne!(nat.outbound(at_s(89), ANN), port);
        }
    }
}
