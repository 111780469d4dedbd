//! Whether what the origin pushed got out, by its children's acknowledgements. See journal 94.
//!
//! A child acknowledges a generation by no longer wanting it. Until then it is in flight with the
//! children that it was pushed to, and it is lost when too few of those are left.

use swarmcast_codec::MAX_BLOCKS;

use super::Sender;
use super::child::Child;
use super::requests::REQUEST_COST;
use crate::wire::DownstreamBody;
use crate::{ConnectionId, Epoch, Instant, Lanes, Manifest, Net};

/// Fewer children than this may well be late together by chance.
const FEW: usize = 3;

impl Sender {
    /// A passive origin keeps its children, so that it can seed at once, but lets them book nothing.
    pub fn set_passive(&mut self, is_passive: bool) {
        self.children.allocator.is_passive = is_passive;
        if is_passive {
            self.scheduler.begin_epoch(Epoch::default());
        }
    }

    /// Says whether a passive origin's children may book lanes all the same.
    pub fn set_granting(&mut self, is_granting: bool) {
        self.children.allocator.is_passive = !is_granting;
    }

    /// The children that have not fallen silent.
    pub fn heard(&self, now: Instant) -> Vec<ConnectionId> {
        self.children.select(|it| now < it.quiet_at)
    }

    /// Asks its children for their newest manifest and keyframe. Each comes in a `StaleEpoch`, which is paid for here.
    /// A viewer of release 0.7 tells only the newest, and only if it follows a later term than one that it is `shown`.
    pub fn ask_for_newest(
        &mut self,
        now: Instant,
        shown: Option<(&Manifest, Epoch)>,
        net: &mut impl Net,
    ) {
        for conn in self.heard(now) {
            let Some(child) = self.children.get_mut(conn) else { continue };
            let shown =
                shown.filter(|(_, later)| child.epoch == later.tag()).map(|it| it.0.clone());
            child.pull_tokens.take(-REQUEST_COST * if shown.is_some() { 3.0 } else { 2.0 });
            for manifests in [Some(Vec::new()), shown.map(|it| vec![it])].into_iter().flatten() {
                self.say(now, conn, DownstreamBody::Manifests(manifests), net);
            }
        }
    }

    /// Notes which children a push of generation `seq` goes to.
    pub fn note_seeded(&mut self, now: Instant, seq: u32) {
        let epoch = self.scheduler.status().epoch;
        for child in self.children.slots.iter_mut().flatten() {
            let listens =
                child.epoch == epoch && child.lanes != Lanes::NONE && now < child.quiet_at;
            if listens && child.seeded.end == seq {
                child.seeded.end += 1;
            } else if listens && !child.seeded.contains(&seq) && child.wants.contains(seq) {
                child.seeded = seq..seq + 1;
            }
        }
    }

    fn lanes_of(&self, test: impl Fn(&Child) -> bool) -> u32 {
        self.children.iter().filter(|it| test(it)).map(|it| u32::from(it.lanes.count())).sum()
    }

    /// Whether the children that generation `seq` was pushed to still hold enough lanes to decode it.
    pub fn is_in_flight(&self, seq: u32) -> bool {
        self.lanes_of(|child| child.seeded.contains(&seq))
            > (self.booked() / 2).min(MAX_BLOCKS as u32)
    }

    /// Whether it is in flight, or acknowledged on most lanes.
    pub fn is_seeded(&self, now: Instant, seq: u32) -> bool {
        let epoch = self.scheduler.status().epoch;
        self.is_in_flight(seq)
            || 2 * self.lanes_of(|child| child.awaits(now, epoch, seq)) < self.booked()
    }

    /// One child is given three reports' time, since losses are common. That most of them miss the
    /// same report is no chance, so if those hold two thirds of the lanes they are given up at once.
    pub fn detect_correlated_failure(&mut self, now: Instant) {
        let timers = self.children.allocator.timers;
        let is_late = |child: &Child| {
            child.lanes != Lanes::NONE && now - (child.quiet_at - timers.quiet()) >= timers.late()
        };
        let late = || self.children.iter().filter(|child| is_late(child));
        let lanes: u32 = late().map(|child| u32::from(child.lanes.count())).sum();
        if late().count() >= FEW && 3 * lanes >= 2 * self.booked() {
            for child in self.children.slots.iter_mut().flatten().filter(|child| is_late(child)) {
                child.quiet_at = child.quiet_at.min(now);
            }
        }
    }
}
