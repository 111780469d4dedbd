//! Which segments may reach a listener. The kernel answers each before we can ask the budget.

use std::net::IpAddr;

use socket2::SockRef;
use swarmcast_proto::Instant;

use super::os::{self, HostCounters};
use super::{HEADER_BYTES, Shared};
use crate::egress::{Account, Class};

/// A filter must fit the 20 KiB that older kernels allow a socket's options.
const MAX_BLOCKED: usize = 24;
/// Low enough for a flood of 10 Gbit/s.
const MIN_PASS_SHARE: f64 = 1.0 / 4_096.0;
/// With each tick in which the budget holds. It halves when the budget is overdrawn.
const PASS_SHARE_GROWTH: f64 = 1.1;

pub(super) struct ListenerFilter {
    counters: Option<HostCounters>,
    /// The share of segments that get through, unless the filter is closed.
    pass_share: f64,
    is_closed: bool,
    /// An address from each prefix that may open no connections for now.
    blocked: Vec<IpAddr>,
    attached: (f64, Vec<IpAddr>),
}

impl ListenerFilter {
    pub fn new() -> Self {
        let (counters, attached) = (HostCounters::open(), (1.0, Vec::new()));
        Self { counters, pass_share: 1.0, is_closed: false, blocked: Vec::new(), attached }
    }

    pub fn tick(&mut self, now: Instant, listener: SockRef, shared: &Shared) {
        let (offenders, own_resets) = {
            let mut held = shared.held.lock();
            (std::mem::take(&mut held.offenders), std::mem::take(&mut held.resets))
        };
        self.limit_unconnected_replies(now, shared, own_resets);
        let prefix_of = |ip: IpAddr| Account::new(Class::Signalling, (ip, 0).into()).prefix;
        for ip in offenders {
            let is_new = self.blocked.iter().all(|&it| prefix_of(it) != prefix_of(ip));
            if is_new && self.blocked.len() < MAX_BLOCKED {
                self.blocked.push(ip);
            }
        }
        self.blocked.retain(|&ip| shared.is_over_share(now, prefix_of(ip)));

        let wanted = (if self.is_closed { 0.0 } else { self.pass_share }, self.blocked.clone());
        if wanted != self.attached {
            os::set_filter(listener, wanted.0, &wanted.1);
            self.attached = wanted;
        }
    }

    fn limit_unconnected_replies(&mut self, now: Instant, shared: &Shared, own_resets: usize) {
        let account = Account::anonymous(Class::Unconnected);
        let replies = self.counters.as_mut().map_or(0, HostCounters::take_unconnected_replies);
        let replies = replies.saturating_sub(own_resets);
        // While the filter is closed, what the host sends is from other ports.
        if !self.is_closed {
            shared.egress.charge(now, account, replies * HEADER_BYTES);
        }
        let was_closed = self.is_closed;
        self.is_closed = (was_closed || replies > 0) && shared.egress.is_overdrawn(now, account);
        self.pass_share = match (was_closed, self.is_closed) {
            (false, true) => (self.pass_share / 2.0).max(MIN_PASS_SHARE),
            (false, false) => (self.pass_share * PASS_SHARE_GROWTH).min(1.0),
            (true, _) => self.pass_share,
        };
    }
}
