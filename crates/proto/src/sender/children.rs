//! The viewers that a node supplies, and the lanes that it has leased to them.

use std::ops::Range;

use super::allocator::{LaneAllocator, PriorityClass};
use super::pulls::WHOLE;
use crate::params::SenderParams;
use crate::prefix::{IpPrefix, LEAST_SHARE};
use crate::token_bucket::TokenBucket;
use crate::tuning::{MAX_LANES, STRONG};
use crate::wire::{ReceiverReport, Wants};
use crate::{ConnectionId, Instant, Lanes};

/// An IP prefix's fair share is a child for every this many lanes of the uplink.
const LANES_A_FAIR_CHILD: usize = 64;
/// A relay's share of an uplink is that of this many strong viewers.
const RELAY_WEIGHT: u32 = 6;

/// How a child stands, given how many of its IP prefix came before it.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Standing {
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
    pub conn: ConnectionId,
    /// Where it connected from. It still counts there if it moves.
    pub prefix: Option<IpPrefix>,
    pub standing: Standing,
    /// The lanes granted.
    pub lanes: Lanes,
    pub has_reported: bool,
    pub epoch: u8,
    pub wants: Wants,
    /// When what it wants last changed. One old generation may be pending while later ones complete.
    pub advanced: Instant,
    /// The latest run of generations that the origin has pushed to it.
    pub seeded: Range<u32>,
    pub verify_first: bool,
    pub newcomer: bool,
    /// It can reach few other parents.
    pub restricted: bool,
    /// It can reach no other parent, and gets a whole stream.
    pub is_dedicated: bool,
    pub upload_lanes: u16,
    /// When it connected.
    pub since: Instant,
    /// The lanes that it says it can get nowhere else, and those of them that the origin keeps for it.
    pub shortfall: u8,
    pub guaranteed: u8,
    /// It is a newcomer whose shortfall cannot be met.
    pub is_denied: bool,
    /// When it will have been silent for too long to be pushed to.
    pub quiet_at: Instant,
    /// When it was last sent anything.
    pub spoke: Instant,
    /// Until then it is offered the credit for late pulls, having made one.
    pub late_until: Instant,
    /// Messages sent to it.
    pub counter: u8,
    /// Those of them that its feedback has yet to account for.
    pub unreported: u8,
    /// Replies to its reports since the last tick.
    pub replies: u8,
    /// Packets that it may still pull, and other requests priced in packets.
    pub pull_tokens: TokenBucket,
}

impl Child {
    /// What its share of the uplink is in proportion to.
    pub fn weight(&self, of_origin: bool) -> u32 {
        (if of_origin { u32::from(self.upload_lanes) + 8 } else { u32::from(STRONG) })
            * if self.standing == Standing::Relay { RELAY_WEIGHT } else { 1 }
    }

    /// It goes on asking when it has been told that it can have no more.
    pub fn is_over_quota(&self) -> bool {
        self.pull_tokens.level() < -3.0 * WHOLE
    }

    /// Whether it wants to hear of a generation unasked.
    #[inline]
    pub fn awaits(&self, now: Instant, epoch: u8, seq: u32) -> bool {
        self.epoch == epoch && self.wants.contains(seq) && now < self.quiet_at
    }
}

/// Children by connection. A child keeps its slot, so that a push can go round them a few at a time.
pub(super) struct Children {
    pub slots: Vec<Option<Child>>,
    pub allocator: LaneAllocator,
    /// One IP prefix may have a child for every this many lanes of the uplink.
    lanes_per_prefix_child: usize,
}

impl Children {
    pub fn new(params: &'static SenderParams, lanes_per_prefix_child: usize) -> Self {
        Self { slots: Vec::new(), allocator: LaneAllocator::new(params), lanes_per_prefix_child }
    }

    #[inline]
    pub fn get_mut(&mut self, conn: ConnectionId) -> Option<&mut Child> {
        self.slots.get_mut(usize::from(conn.0))?.as_mut()
    }

    pub fn iter(&self) -> impl Iterator<Item = &Child> {
        self.slots.iter().flatten()
    }

    /// The connections of the children that pass `test`.
    pub fn select(&self, test: impl Fn(&Child) -> bool) -> Vec<ConnectionId> {
        self.iter().filter(|child| test(child)).map(|child| child.conn).collect()
    }

    pub fn add(&mut self, now: Instant, conn: ConnectionId, prefix: Option<IpPrefix>) {
        let index = usize::from(conn.0);
        if index >= self.slots.len() {
            self.slots.resize_with(index + 1, || None);
        }
        // The origin keeps silent connections for longer, but they stop counting against their prefix.
        let grace = self.allocator.timers.grace(false);
        let counts = |it: &Child| it.standing != Standing::Excess && now <= it.quiet_at + grace;
        let same_prefix = |it: &&Child| prefix.is_some() && it.prefix == prefix && counts(it);
        let share = |lanes| LEAST_SHARE.max(self.allocator.capacity as usize / lanes);
        let standing = match self.iter().filter(same_prefix).count() {
            same_prefix if same_prefix < share(LANES_A_FAIR_CHILD) => Standing::Fair,
            same_prefix if same_prefix < share(self.lanes_per_prefix_child) => Standing::Extra,
            _ => Standing::Excess,
        };
        self.allocator.children += 1;
        self.slots[index] = Some(Child {
            conn,
            prefix,
            standing,
            lanes: Lanes::NONE,
            has_reported: false,
            epoch: 0,
            wants: Wants::default(),
            advanced: Instant::LONG_AGO,
            seeded: 0..0,
            verify_first: false,
            newcomer: true,
            restricted: false,
            is_dedicated: false,
            upload_lanes: STRONG,
            since: now,
            shortfall: 0,
            guaranteed: 0,
            is_denied: false,
            quiet_at: now + self.allocator.timers.quiet(),
            spoke: now,
            late_until: now,
            counter: 0,
            unreported: 0,
            replies: 0,
            pull_tokens: TokenBucket::new(self.allocator.params.pull_burst, now),
        });
    }

    /// A child has shown a relay's pass. The broadcaster's relays may well share a prefix.
    pub fn promote(&mut self, conn: ConnectionId) {
        if let Some(child) = self.get_mut(conn) {
            (child.standing, child.prefix) = (Standing::Relay, None);
        }
    }

    pub fn remove(&mut self, conn: ConnectionId) {
        if let Some(mut child) = self.slots.get_mut(usize::from(conn.0)).and_then(Option::take) {
            self.allocator.lease(&mut child, Lanes::NONE);
            self.allocator.children -= 1;
        }
    }

    /// Takes in a child's report. Returns whether it asked for other lanes than it had.
    pub fn update(&mut self, now: Instant, conn: ConnectionId, report: &ReceiverReport) -> bool {
        let Some(Some(child)) = self.slots.get_mut(usize::from(conn.0)) else { return false };
        if child.has_reported && child.wants != report.wants {
            child.advanced = now;
        }
        child.has_reported = true;
        child.epoch = report.epoch;
        child.wants = report.wants;
        child.verify_first = report.verify_first;
        child.newcomer = report.newcomer;
        child.restricted = report.restricted;
        child.shortfall = report.shortfall.min(MAX_LANES);
        child.upload_lanes =
            if child.is_over_quota() { 0 } else { report.upload_lanes.min(STRONG) };
        let changed = child.lanes != report.lanes;
        if changed {
            let limit = self.allocator.limit(child);
            self.allocator.lease(child, report.lanes.lowest(limit));
        }
        changed
    }

    /// Tops up what each child may pull, more so where nothing is pushed, as when we are `verify_first`.
    /// Returns how many lanes are pushed on.
    pub fn refill(&mut self, now: Instant, stream_pps: f32, verify_first: bool) -> f32 {
        let (LaneAllocator { params, of_origin, .. }, mut pushed) = (self.allocator, 0.0);
        for child in self.slots.iter_mut().flatten() {
            let lanes = f32::from(child.lanes.count());
            let pulls_only = verify_first || (child.verify_first && !of_origin);
            let share =
                if pulls_only || of_origin { params.pull_only_share } else { params.pull_share };
            child.pull_tokens.fill(
                now,
                stream_pps * (params.pull_lanes + lanes * share) / 32.0,
                params.pull_burst,
            );
            child.replies = 0;
            pushed += if pulls_only { 0.0 } else { lanes };
        }
        pushed
    }

    /// Takes lanes back from the silent, from those above their share, and from each class that
    /// must give way. Returns the children that lost some.
    pub fn trim(&mut self, now: Instant) -> Vec<ConnectionId> {
        let of_origin = self.allocator.of_origin;
        let restricted = self.iter().filter(|it| it.restricted && !of_origin).count();
        self.allocator.restricted_share = restricted as f32 / self.allocator.children.max(1) as f32;
        let heard = || self.slots.iter().flatten().filter(|child| now < child.quiet_at);
        let sharing = heard().filter(|child| !child.is_dedicated);
        self.allocator.weight = sharing.map(|child| child.weight(of_origin)).sum();
        self.allocator.guaranteed = heard().map(|child| u32::from(child.guaranteed)).sum();

        let (allocator, mut trimmed) = (&mut self.allocator, Vec::new());
        let mut cut = |allocator: &mut LaneAllocator, child: &mut Child, kept: u8| {
            if child.lanes.count() > kept {
                allocator.lease(child, child.lanes.lowest(kept));
                trimmed.push(child.conn);
            }
        };
        for child in self.slots.iter_mut().flatten() {
            let kept = if now < child.quiet_at { allocator.fair_share(child) } else { 0 };
            cut(allocator, child, kept);
        }
        for class in PriorityClass::ALL {
            if !allocator.preempts(class) {
                continue;
            }
            let mut members: Vec<_> = self
                .slots
                .iter_mut()
                .flatten()
                .filter(|it| !it.is_dedicated && allocator.class_of(it) == class)
                .collect();
            let largest = members.iter().map(|it| it.lanes.count()).max().unwrap_or(0);
            for level in (0..largest).rev() {
                for child in &mut members {
                    if allocator.leased > allocator.lane_limit(class) {
                        cut(allocator, child, level.max(child.guaranteed));
                    }
                }
            }
        }
        trimmed.sort_unstable();
        trimmed.dedup();
        trimmed
    }
}
