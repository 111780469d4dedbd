//! The viewers that a node supplies, and the lanes that it has leased to them.

use crate::bucket::Bucket;
use crate::range::{LEAST_SHARE, Range};
use crate::tuning::{
    LANES, NEWCOMER_LOAD, OVERLOAD, PULL_BURST, QUIET, STRONG, THIN_LEASE, VIEWER_LOAD,
};
use crate::wire::{Report, Wants};
use crate::{Instant, Lanes, LinkId};

/// An address range's fair share is a child for every this many lanes of the uplink.
const LANES_A_FAIR_CHILD: usize = 64;
/// Extra children may lease up to the first share of the uplink, and lose their lanes above the
/// second. Both leave room for newcomers.
const EXTRA_LOAD: (f32, f32) = (NEWCOMER_LOAD - 0.08, NEWCOMER_LOAD - 0.04);

/// How a child stands, given how many of its address range came before it.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Welcome {
    Fair,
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
    pub strength: u16,
    pub heard: Instant,
    pub spoke: Instant,
    /// Messages sent to it.
    pub counter: u8,
    /// Replies to its reports since the last upkeep.
    pub replies: u8,
    /// Packets that it may still pull, and other favours priced in packets.
    pub allowance: Bucket,
}

impl Child {
    /// Whether it wants to hear of a generation unasked.
    #[inline]
    pub fn awaits(&self, now: Instant, epoch: u8, seq: u32) -> bool {
        self.epoch == epoch && self.wants.contains(seq) && now - self.heard < QUIET
    }
}

/// How much of an uplink is leased, and to how many.
#[derive(Clone, Copy, Default)]
pub(super) struct Ledger {
    /// The uplink, in lanes.
    pub capacity: f32,
    pub leased: u32,
    pub children: u32,
}

impl Ledger {
    /// Lanes left below `load`.
    #[inline]
    pub fn room(&self, load: f32) -> u32 {
        ((self.capacity * load) as u32).saturating_sub(self.leased)
    }

    pub fn load(&self) -> f32 {
        self.leased as f32 / self.capacity.max(1.0)
    }

    /// No child keeps more than an equal share, unless that is thin anyway.
    #[inline]
    fn fair_share(&self) -> u8 {
        ((self.capacity * VIEWER_LOAD / self.children.max(1) as f32) as u8).clamp(THIN_LEASE, LANES)
    }

    /// The most lanes that `child` may hold.
    #[inline]
    pub fn limit(&self, child: &Child) -> u8 {
        let room = self.room(match child.welcome {
            Welcome::Fair if child.newcomer => NEWCOMER_LOAD,
            Welcome::Fair => VIEWER_LOAD,
            Welcome::Extra | Welcome::Excess => EXTRA_LOAD.0,
        });
        (u32::from(child.lanes.count()) + room).min(self.fair_share().into()) as u8
    }

    fn lease(&mut self, child: &mut Child, lanes: Lanes) {
        self.leased = self.leased - u32::from(child.lanes.count()) + u32::from(lanes.count());
        child.lanes = lanes;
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
        let kin =
            |it: &&Child| range.is_some() && it.range == range && it.welcome != Welcome::Excess;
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
            strength: STRONG,
            heard: now,
            spoke: now,
            counter: 0,
            replies: 0,
            allowance: Bucket::new(PULL_BURST, now),
        });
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
        child.strength = report.strength.min(STRONG);
        let changed = child.lanes != report.lanes;
        if changed {
            let limit = self.ledger.limit(child);
            self.ledger.lease(child, report.lanes.lowest(limit));
        }
        changed
    }

    /// Takes lanes back, the largest leases first, until the uplink can carry the rest.
    /// Returns the children that lost some.
    pub fn trim(&mut self) -> Vec<LinkId> {
        let (ledger, mut trimmed) = (&mut self.ledger, Vec::new());
        for child in self.slots.iter_mut().flatten().filter(|it| it.welcome == Welcome::Extra) {
            if ledger.load() > EXTRA_LOAD.1 && child.lanes != Lanes::NONE {
                ledger.lease(child, Lanes::NONE);
                trimmed.push(child.link);
            }
        }
        let allowed = if ledger.load() > OVERLOAD {
            (ledger.capacity * VIEWER_LOAD) as u32
        } else {
            u32::MAX
        };
        let (mut ceiling, mut fair) = (ledger.fair_share(), true);
        loop {
            for child in self.slots.iter_mut().flatten() {
                if child.lanes.count() > ceiling && (fair || ledger.leased > allowed) {
                    ledger.lease(child, child.lanes.lowest(ceiling));
                    trimmed.push(child.link);
                }
            }
            if ledger.leased <= allowed {
                trimmed.sort_unstable();
                trimmed.dedup();
                return trimmed;
            }
            (ceiling, fair) = (ceiling - 1, false);
        }
    }
}
