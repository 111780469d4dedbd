//! Which segments may reach a node's listeners. The kernel answers each before we can ask the budget.

use std::io;
use std::net::IpAddr;

use socket2::{SockRef, Socket};
use swarmcast_proto::{Instant, IpPrefix, TimeDelta};

use super::flood::{FloodControl, Sampling};
use super::half_open::HalfOpenMeter;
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
    half_open: HalfOpenMeter,
    /// The kernel's count, when it was last read.
    drops: u32,
    attached: ListenerRules,
}

/// What a listener's socket filter does.
#[derive(Clone, PartialEq)]
pub(super) struct ListenerRules {
    pub sampling: Sampling,
    /// SYNs from these addresses' prefixes are dropped.
    pub blocked: Vec<IpAddr>,
    /// Data is stripped from every segment, and FINs are dropped.
    pub only_handshakes: bool,
}

impl Default for ListenerRules {
    fn default() -> Self {
        Self { sampling: FloodControl::new().sampling, blocked: Vec::new(), only_handshakes: false }
    }
}

impl Filtered {
    /// At most how many segments the kernel has sent to half-open connections since the last call.
    fn take_half_open_replies(&mut self, now: Instant) -> usize {
        let Some(total) = os::dropped_segments((&self.socket).into()) else { return 0 };
        let drops = total.wrapping_sub(std::mem::replace(&mut self.drops, total));
        self.half_open.on_drops(now, drops as usize)
    }
}

impl ListenerFilters {
    pub fn new() -> Self {
        let (flood, next_tick) = (FloodControl::new(), Instant::LONG_AGO);
        Self { counters: None, flood, own_resets: 0, next_tick, listeners: Vec::new() }
    }

    /// Returns the listener's index.
    pub(super) fn add(&mut self, listener: SockRef, backlog: usize) -> io::Result<usize> {
        self.counters = self.counters.take().or_else(HostCounters::open);
        self.listeners.push(Filtered {
            socket: listener.try_clone()?,
            blocked: Vec::new(),
            half_open: HalfOpenMeter::new(backlog),
            drops: 0,
            attached: ListenerRules::default(),
        });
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
        for Filtered { socket, blocked, half_open, attached, .. } in &mut self.listeners {
            let rules = ListenerRules {
                sampling: self.flood.sampling,
                blocked: blocked.clone(),
                only_handshakes: half_open.takes_only_handshakes(),
            };
            if rules != *attached {
                os::set_filter((&*socket).into(), &rules);
                *attached = rules;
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

        // This is only an upper bound, so it is kept out of the account that steers the sampling.
        let most: usize = self.listeners.iter_mut().map(|it| it.take_half_open_replies(now)).sum();
        egress.charge(now, Account::anonymous(Class::Signalling), most * HEADER_BYTES);
    }
}
