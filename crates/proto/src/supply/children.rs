//! The viewers that a node supplies, and the lanes that it has leased to them.

use super::ledger::{EXTRA_OVERLOAD, GIVE_WAY_LOAD, Ledger};
use crate::bucket::Bucket;
use crate::range::{LEAST_SHARE, Range};
use crate::tuning::{
    MAX_LANES, OVERLOAD, PULL_BURST, PULL_LANES, PULL_SHARE, STRONG, VIEWER_LOAD, WARY_PULL_SHARE,
};
use crate::wire::{Report, Wants};
use crate::{Instant, Lanes, LinkId};

/// An address range's fair share is a child for every this many lanes of the uplink.
const LANES_A_FAIR_CHILD: usize = 64;
/// A relay's share of an uplink is that of this many strong viewers.
const RELAY_WEIGHT: u32 = 6;

/// How a child stands, given how many of its address range came before it.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Welcome {
    Fair,
    /// It is one of the broadcaster's relays, on which thousands may depend.
    Relay,
    /// It gets only what others leave: enough for a crowd behind a carrier's NAT, and no use for
    /// squeezing anyone out.
    Extra,
    /// It is about to be dismissed.
    Excess,
}

pub(super) struct Child {
    pub link: LinkId,
    /// Where it dialled from. Moving does not free a place there.
    pub range: Option<Range>,
    pub welcome: Welcome,
    /// The lanes granted.
    pub lanes: Lanes,
    pub epoch: u8,
    pub wants: Wants,
    pub wary: bool,
    pub newcomer: bool,
    /// It can reach few other suppliers.
    pub cornered: bool,
    pub strength: u16,
    /// When it will have been silent for too long to be pushed to.
    pub quiet_at: Instant,
    /// When it was last sent anything.
    pub spoke: Instant,
    /// Until then it is taken to be in arrears, for having pulled something overdue.
    pub in_arrears_until: Instant,
    /// Messages sent to it.
    pub counter: u8,
    /// Replies to its reports since the last upkeep.
    pub replies: u8,
    /// Packets that it may still pull, and other favours priced in packets.
    pub allowance: Bucket,
}

impl Child {
    /// What its share of the uplink is in proportion to.
    pub fn weight(&self, of_origin: bool) -> u32 {
        (if of_origin { u32::from(self.strength) + 8 } else { u32::from(STRONG) })
            * if self.welcome == Welcome::Relay { RELAY_WEIGHT } else { 1 }
    }

    /// It goes on asking when it has been told that it can have no more.
    pub fn is_greedy(&self) -> bool {
        self.allowance.level() < -PULL_BURST
    }

    /// Whether it wants to hear of a generation unasked.
    #[inline]
    pub fn awaits(&self, now: Instant, epoch: u8, seq: u32) -> bool {
        self.epoch == epoch && self.wants.contains(seq) && now < self.quiet_at
    }
}

/// Children by link. A child keeps its place, so that a push can go round them a few at a time.
pub(super) struct Children {
    pub slots: Vec<Option<Child>>,
    pub ledger: Ledger,
    /// One address range may have a child for every this many lanes of the uplink.
    lanes_a_range: usize,
}

impl Children {
    pub fn new(lanes_a_range: usize) -> Self {
        Self { slots: Vec::new(), ledger: Ledger::default(), lanes_a_range }
    }

    #[inline]
    pub fn get_mut(&mut self, link: LinkId) -> Option<&mut Child> {
        self.slots.get_mut(usize::from(link.0))?.as_mut()
    }

    pub fn iter(&self) -> impl Iterator<Item = &Child> {
        self.slots.iter().flatten()
    }

    /// The links of the children that pass `test`.
    pub fn select(&self, test: impl Fn(&Child) -> bool) -> Vec<LinkId> {
        self.iter().filter(|child| test(child)).map(|child| child.link).collect()
    }

    pub fn add(&mut self, now: Instant, link: LinkId, range: Option<Range>) {
        let index = usize::from(link.0);
        if index >= self.slots.len() {
            self.slots.resize_with(index + 1, || None);
        }
        // The origin keeps silent links for longer, but not their places in a range.
        let grace = self.ledger.cadence.grace(false);
        let counts = |it: &Child| it.welcome != Welcome::Excess && now <= it.quiet_at + grace;
        let kin = |it: &&Child| range.is_some() && it.range == range && counts(it);
        let share = |lanes| LEAST_SHARE.max(self.ledger.capacity as usize / lanes);
        let welcome = match self.iter().filter(kin).count() {
            kin if kin < share(LANES_A_FAIR_CHILD) => Welcome::Fair,
            kin if kin < share(self.lanes_a_range) => Welcome::Extra,
            _ => Welcome::Excess,
        };
        self.ledger.children += 1;
        self.slots[index] = Some(Child {
            link,
            range,
            welcome,
            lanes: Lanes::NONE,
            epoch: 0,
            wants: Wants::default(),
            wary: false,
            newcomer: true,
            cornered: false,
            strength: STRONG,
            quiet_at: now + self.ledger.cadence.quiet(),
            spoke: now,
            in_arrears_until: now,
            counter: 0,
            replies: 0,
            allowance: Bucket::new(PULL_BURST, now),
        });
    }

    /// A child has shown a relay's pass. The broadcaster's relays may well share a range.
    pub fn promote(&mut self, link: LinkId) {
        if let Some(child) = self.get_mut(link) {
            (child.welcome, child.range) = (Welcome::Relay, None);
        }
    }

    pub fn remove(&mut self, link: LinkId) {
        if let Some(mut child) = self.slots.get_mut(usize::from(link.0)).and_then(Option::take) {
            self.ledger.lease(&mut child, Lanes::NONE);
            self.ledger.children -= 1;
        }
    }

    /// Takes in a child's report. Returns whether it asked for other lanes than it had.
    pub fn update(&mut self, link: LinkId, report: &Report) -> bool {
        let Some(Some(child)) = self.slots.get_mut(usize::from(link.0)) else { return false };
        child.epoch = report.epoch;
        child.wants = report.wants;
        child.wary = report.wary;
        child.newcomer = report.newcomer;
        child.cornered = report.cornered;
        child.strength = if child.is_greedy() { 0 } else { report.strength.min(STRONG) };
        let changed = child.lanes != report.lanes;
        if changed {
            let limit = self.ledger.limit(child);
            self.ledger.lease(child, report.lanes.lowest(limit));
        }
        changed
    }

    /// Tops up what each child may pull, more so where nothing is pushed, as when we are `wary`.
    /// Returns how many lanes are pushed on.
    pub fn refill(&mut self, now: Instant, stream_pps: f32, wary: bool) -> f32 {
        let (of_origin, mut pushed) = (self.ledger.of_origin, 0.0);
        for child in self.slots.iter_mut().flatten() {
            let lanes = f32::from(child.lanes.count());
            let pulls_only = wary || (child.wary && !of_origin);
            let share = if pulls_only || of_origin { WARY_PULL_SHARE } else { PULL_SHARE };
            child.allowance.fill(now, stream_pps * (PULL_LANES + lanes * share) / 32.0, PULL_BURST);
            child.replies = 0;
            pushed += if pulls_only { 0.0 } else { lanes };
        }
        pushed
    }

    /// Takes from newcomers what current viewers have claimed. Returns those that lost some.
    fn settle_claims(&mut self) -> Vec<LinkId> {
        let (ledger, mut trimmed) = (&mut self.ledger, Vec::new());
        let (among_tabs, ceiling) = (ledger.among_tabs, (ledger.capacity * GIVE_WAY_LOAD) as u32);
        ledger.claimable = 0;
        for child in self.slots.iter_mut().flatten().filter(|it| among_tabs && it.newcomer) {
            let held = u32::from(child.lanes.count());
            let kept = held.saturating_sub(ledger.leased.saturating_sub(ceiling));
            if kept < held {
                ledger.lease(child, child.lanes.lowest(kept as u8));
                trimmed.push(child.link);
            }
            ledger.claimable += kept;
        }
        trimmed
    }

    /// Takes lanes back from the silent, and then the largest leases first, until the uplink can carry the rest.
    /// Returns the children that lost some.
    pub fn trim(&mut self, now: Instant) -> Vec<LinkId> {
        self.ledger.any_cornered =
            !self.ledger.of_origin && self.iter().any(|child| child.cornered);
        let heard = self.iter().filter(|child| now < child.quiet_at);
        self.ledger.weight = heard.map(|child| child.weight(self.ledger.of_origin)).sum();
        let mut trimmed = self.settle_claims();
        let ledger = &mut self.ledger;
        for child in self.slots.iter_mut().flatten().filter(|it| it.lanes != Lanes::NONE) {
            let extra = child.welcome == Welcome::Extra && ledger.load() > EXTRA_OVERLOAD;
            if extra || now >= child.quiet_at {
                ledger.lease(child, Lanes::NONE);
                trimmed.push(child.link);
            }
        }
        let allowed = if ledger.load() > OVERLOAD {
            (ledger.capacity * VIEWER_LOAD) as u32
        } else {
            u32::MAX
        };
        for ceiling in (0..=MAX_LANES).rev() {
            for child in self.slots.iter_mut().flatten() {
                let fair = ledger.fair_share(child);
                let kept = if ledger.leased > allowed { fair.min(ceiling) } else { fair };
                if child.lanes.count() > kept {
                    ledger.lease(child, child.lanes.lowest(kept));
                    trimmed.push(child.link);
                }
            }
            if ledger.leased <= allowed {
                break;
            }
        }
        trimmed.sort_unstable();
        trimmed.dedup();
        trimmed
    }
}
