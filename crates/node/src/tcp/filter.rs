//! Which segments may reach a node's listeners. The kernel answers each before we can ask the budget.

use std::io;
use std::net::IpAddr;
use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use socket2::{SockRef, Socket};
use swarmcast_proto::{Instant, IpPrefix, TimeDelta};

use super::diversion::Diversion;
use super::flood::FloodControl;
use super::gauge::{Attribution, Gauge};
use super::half_open::HalfOpenMeter;
use super::handshakes::HandshakeMeter;
use super::os::{self, HostCounters};
use super::rules::ListenerRules;
use super::shared::Shared;
use super::syn_shedder::SynShedder;
use super::units::{HEADER_BYTES, TICK};
use crate::Egress;
use crate::admission::AddressBits;
use crate::egress::{Account, Class};

/// A filter must fit the 20 KiB that older kernels allow a socket's options.
const MAX_BLOCKED: usize = 24;

/// The filters of each node in this process that has a listener, by the cap that they keep.
static NODES: Mutex<Vec<(Egress, Weak<Mutex<ListenerFilters>>)>> = Mutex::new(Vec::new());

/// One listener's place among its node's filters.
pub(super) struct ListenerFilter {
    all: Arc<Mutex<ListenerFilters>>,
    index: usize,
}

impl ListenerFilter {
    pub fn new(listener: SockRef, backlog: usize, egress: &Egress) -> io::Result<Self> {
        let mut nodes = NODES.lock();
        nodes.retain(|(_, filters)| filters.strong_count() > 0);
        let ours = nodes.iter().find(|(other, _)| other.is_same(egress));
        let all = ours.and_then(|(_, filters)| filters.upgrade()).unwrap_or_else(|| {
            let filters = Arc::new(Mutex::new(ListenerFilters::new()));
            nodes.push((egress.clone(), Arc::downgrade(&filters)));
            filters
        });
        let index = all.lock().add(listener, backlog)?;
        Ok(Self { all, index })
    }

    pub fn tick(&self, now: Instant, shared: &Shared) {
        self.all.lock().tick(now, self.index, shared);
    }
}

/// All of a node's listeners share one, because the kernel counts their replies together.
struct ListenerFilters {
    counters: Option<HostCounters>,
    flood: FloodControl,
    attribution: Attribution,
    /// Since the counters were last read. These are paid for already.
    own_resets: usize,
    accepted: usize,
    handshakes: HandshakeMeter,
    next_tick: Instant,
    listeners: Vec<Filtered>,
}

struct Filtered {
    socket: Socket,
    /// An address from each prefix that is over its share, and may open no connections for now.
    blocked: Vec<IpAddr>,
    half_open: HalfOpenMeter,
    syns: SynShedder,
    shedding: Option<(f64, AddressBits)>,
    /// The kernel's count, when it was last read.
    drops: u32,
    attached: ListenerRules,
    wants_gauge: bool,
    gauge: Option<Gauge>,
    /// Only once the kernel has refused it a filter.
    diversion: Option<Diversion>,
}

impl Filtered {
    fn enforce(&mut self, rules: ListenerRules, wants_gauge: bool) {
        let has_changed = std::mem::replace(&mut self.wants_gauge, wants_gauge) != wants_gauge;
        if rules == self.attached && !has_changed {
            return;
        }
        let socket = SockRef::from(&self.socket);
        if self.diversion.is_none() && !os::set_filter((&self.socket).into(), &rules) {
            // A filter that was too large for the kernel leaves the last one in place.
            os::clear_filter((&self.socket).into());
            self.gauge = None;
            self.diversion = Diversion::open(&socket);
        }
        self.gauge =
            wants_gauge.then(|| self.gauge.take().or_else(|| Gauge::open(&socket))).flatten();
        let diverted = self.diversion.as_ref().map(|_| &rules);
        let gauged = self.gauge.as_ref().map(|_| &rules.sampling);
        if (diverted.is_some() || gauged.is_some()) && os::steer(&socket, diverted, gauged).is_err()
        {
            // The kernel would give the sinks an equal share of callers.
            self.diversion.iter_mut().for_each(|it| it.set_shut(&socket, false));
            (self.gauge, self.diversion) = (None, None);
        }
        self.attached = rules;
    }

    /// How many segments it has dropped since the last call.
    fn take_drops(&mut self) -> usize {
        let Some(total) = os::dropped_segments((&self.socket).into()) else { return 0 };
        total.wrapping_sub(std::mem::replace(&mut self.drops, total)) as usize
    }
}

impl ListenerFilters {
    fn new() -> Self {
        let (flood, next_tick) = (FloodControl::new(), Instant::LONG_AGO);
        let (attribution, own_resets, accepted, handshakes, listeners) = Default::default();
        Self {
            counters: None,
            flood,
            attribution,
            own_resets,
            accepted,
            handshakes,
            next_tick,
            listeners,
        }
    }

    /// Returns the listener's index.
    fn add(&mut self, listener: SockRef, backlog: usize) -> io::Result<usize> {
        self.counters = self.counters.take().or_else(HostCounters::open);
        self.listeners.push(Filtered {
            socket: listener.try_clone()?,
            blocked: Vec::new(),
            half_open: HalfOpenMeter::new(backlog),
            syns: SynShedder::new(backlog),
            shedding: None,
            drops: 0,
            attached: ListenerRules::default(),
            wants_gauge: false,
            gauge: None,
            diversion: None,
        });
        Ok(self.listeners.len() - 1)
    }

    /// Each listener calls this once a tick.
    fn tick(&mut self, now: Instant, index: usize, shared: &Shared) {
        let offenders = {
            let mut held = shared.held.lock();
            self.own_resets += std::mem::take(&mut held.resets);
            self.accepted += std::mem::take(&mut held.accepted);
            std::mem::take(&mut held.offenders)
        };
        let Filtered { socket, blocked, syns, shedding, .. } = &mut self.listeners[index];
        syns.tick(os::unaccepted((&*socket).into()));
        *shedding = syns.pass_share().map(|share| (share, shared.admission.fetchers()));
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
        for listener in &mut self.listeners {
            let rules = ListenerRules {
                sampling: self.flood.sampling,
                blocked: listener.blocked.clone(),
                only_handshakes: listener.half_open.takes_only_handshakes(),
                shedding: listener.shedding,
            };
            listener.enforce(rules, self.attribution.wants_gauges());
        }
    }

    fn pay_for_replies(&mut self, now: Instant, Shared { egress, .. }: &Shared) {
        let replies = self.counters.as_mut().map_or(0, HostCounters::take_unconnected_replies);
        let replies = replies.saturating_sub(std::mem::take(&mut self.own_resets));
        let passed = self
            .listeners
            .iter_mut()
            .map(|it| Some(it.gauge.as_mut()?.take_passed(it.attached.sampling)))
            .sum();
        let had_gauges = self.attribution.wants_gauges();
        let replies = self.attribution.own_replies(replies, passed, self.flood.sampling);
        let account = Account::anonymous(Class::Unconnected);
        egress.charge(now, account, replies * HEADER_BYTES);
        let (accepted, budget) = (std::mem::take(&mut self.accepted), egress.stranger_budget());
        let is_in_debt = egress.is_in_debt(now, account);
        let handshakes =
            self.handshakes.on_accepted(now, accepted, budget.unwrap_or_default(), is_in_debt);
        let is_overdrawn = egress.is_overdrawn(now, account) || self.handshakes.is_overdrawn();
        self.flood.note_handshakes(handshakes, self.handshakes.is_overdrawn());
        self.flood.tick(replies + handshakes, is_overdrawn);

        let mut dropped = 0;
        for listener in &mut self.listeners {
            let drops = listener.take_drops();
            dropped += drops;
            // This is only an upper bound, so it is kept out of the account that steers the sampling.
            let mut most = listener.half_open.on_drops(now, drops);
            if let Some(diversion) = &mut listener.diversion {
                dropped += diversion.take_drops();
                most = if diversion.is_shut() { 0 } else { drops };
            }
            egress.charge(now, Account::anonymous(Class::Signalling), most * HEADER_BYTES);
            if let Some(diversion) = &mut listener.diversion {
                let is_flooded =
                    diversion.is_shut() || (most > 0 && listener.half_open.takes_only_handshakes());
                diversion.set_shut(
                    &(&listener.socket).into(),
                    is_flooded && egress.is_in_debt(now, account),
                );
            }
        }
        if self.attribution.wants_gauges() && !had_gauges {
            self.flood.recalibrate(dropped);
        }
    }
}
