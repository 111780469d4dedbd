//! Which segments may reach a node's listeners. The kernel answers each before we can ask the budget.

use std::io;
use std::net::IpAddr;

use socket2::{SockRef, Socket};
use swarmcast_proto::{Instant, IpPrefix, TimeDelta};

use super::flood::{FloodControl, Sampling};
use super::os::{self, HostCounters};
use super::{HEADER_BYTES, Shared, TICK};
use crate::egress::{Account, Class};

/// A filter must fit the 20 KiB that older kernels allow a socket's options.
const MAX_BLOCKED: usize = 24;

/// All of a node's listeners share one, because the kernel counts their replies together.
pub(crate) struct ListenerFilters {
    counters: Option<HostCounters>,
    flood: FloodControl,
    /// Since the counters were last read. These are paid for already.
    own_resets: usize,
    next_tick: Instant,
    listeners: Vec<Filtered>,
}

struct Filtered {
    socket: Socket,
    /// An address from each prefix that is over its share, and may open no connections for now.
    blocked: Vec<IpAddr>,
    attached: (Sampling, Vec<IpAddr>),
}

impl ListenerFilters {
    pub fn new() -> Self {
        let (flood, next_tick) = (FloodControl::new(), Instant::LONG_AGO);
        Self { counters: None, flood, own_resets: 0, next_tick, listeners: Vec::new() }
    }

    /// Returns the listener's index.
    pub(super) fn add(&mut self, listener: SockRef) -> io::Result<usize> {
        self.counters = self.counters.take().or_else(HostCounters::open);
        let attached = (FloodControl::new().sampling, Vec::new());
        self.listeners.push(Filtered { socket: listener.try_clone()?, blocked: vec![], attached });
        Ok(self.listeners.len() - 1)
    }

    /// Each listener calls this once a tick.
    pub(super) fn tick(&mut self, now: Instant, index: usize, shared: &Shared) {
        let offenders = {
            let mut held = shared.held.lock();
            self.own_resets += std::mem::take(&mut held.resets);
            std::mem::take(&mut held.offenders)
        };
        let blocked = &mut self.listeners[index].blocked;
        let prefix_of = |ip: IpAddr| IpPrefix::of((ip, 0).into());
        for ip in offenders {
            let is_new = blocked.iter().all(|&it| prefix_of(it) != prefix_of(ip));
            if is_new && blocked.len() < MAX_BLOCKED {
                blocked.push(ip);
            }
        }
        blocked.retain(|&ip| shared.is_over_share(now, prefix_of(ip)));

        if now >= self.next_tick {
            self.next_tick = now + TimeDelta::micros(TICK.as_micros() as i64);
            self.pay_for_replies(now, shared);
        }
        for Filtered { socket, blocked, attached } in &mut self.listeners {
            if (self.flood.sampling, &*blocked) != (attached.0, &attached.1) {
                os::set_filter((&*socket).into(), self.flood.sampling, blocked);
                *attached = (self.flood.sampling, blocked.clone());
            }
        }
    }

    fn pay_for_replies(&mut self, now: Instant, Shared { egress, .. }: &Shared) {
        let replies = self.counters.as_mut().map_or(0, HostCounters::take_unconnected_replies);
        let replies = replies.saturating_sub(std::mem::take(&mut self.own_resets));
        // While nothing gets through, they are other programs'.
        let replies = if self.flood.sampling.drops_everything() { 0 } else { replies };
        let account = Account::anonymous(Class::Unconnected);
        egress.charge(now, account, replies * HEADER_BYTES);
        self.flood.tick(replies, egress.is_overdrawn(now, account));
    }
}
