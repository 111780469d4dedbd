//! Which segments may reach a listener. The kernel answers each before we can ask the budget.

use std::net::IpAddr;

use socket2::SockRef;
use swarmcast_proto::{Instant, IpPrefix};

use super::flood::{FloodControl, Sampling};
use super::os::{self, HostCounters};
use super::{HEADER_BYTES, Shared};
use crate::egress::{Account, Class};

/// A filter must fit the 20 KiB that older kernels allow a socket's options.
const MAX_BLOCKED: usize = 24;

pub(super) struct ListenerFilter {
    counters: Option<HostCounters>,
    flood: FloodControl,
    /// An address from each prefix that is over its share, and may open no connections for now.
    blocked: Vec<IpAddr>,
    attached: (Sampling, Vec<IpAddr>),
}

impl ListenerFilter {
    pub fn new() -> Self {
        let flood = FloodControl::new();
        let attached = (flood.sampling, Vec::new());
        Self { counters: HostCounters::open(), flood, blocked: Vec::new(), attached }
    }

    pub fn tick(&mut self, now: Instant, listener: SockRef, shared: &Shared) {
        let (offenders, own_resets) = {
            let mut held = shared.held.lock();
            (std::mem::take(&mut held.offenders), std::mem::take(&mut held.resets))
        };
        let prefix_of = |ip: IpAddr| IpPrefix::of((ip, 0).into());
        for ip in offenders {
            let is_new = self.blocked.iter().all(|&it| prefix_of(it) != prefix_of(ip));
            if is_new && self.blocked.len() < MAX_BLOCKED {
                self.blocked.push(ip);
            }
        }
        self.blocked.retain(|&ip| shared.is_over_share(now, prefix_of(ip)));

        let replies = self.counters.as_mut().map_or(0, HostCounters::take_unconnected_replies);
        // Our resets are paid for already. While nothing gets through, the rest are other ports'.
        let is_closed = self.flood.sampling.drops_everything();
        let replies = if is_closed { 0 } else { replies.saturating_sub(own_resets) };
        let account = Account::anonymous(Class::Unconnected);
        shared.egress.charge(now, account, replies * HEADER_BYTES);
        self.flood.tick(replies, shared.egress.is_overdrawn(now, account));

        let wanted = (self.flood.sampling, self.blocked.clone());
        if wanted != self.attached {
            os::set_filter(listener, wanted.0, &wanted.1);
            self.attached = wanted;
        }
    }
}
