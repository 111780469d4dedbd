//! Asking parents for the origin's time, for ourselves and for our children. See journal 1111.
//!
//! Requests go to the parent nearest the origin, and are gathered into a Merkle tree at each step.
//! Only the first asker repeats one, with a new nonce. A parent can lose or delay an answer, which
//! makes video seem older, and can do nothing else.

use super::host::clock_sync::lot;
use super::parents::parent::Parent;
use super::parents::{ParentId, Parents};
use crate::time_batcher::{BatchTiming, TimeBatcher};
use crate::wire::{NoncePath, TimeNonce, Upstream};
use crate::{ConnectionId, Epoch, Instant, Net, TimeDelta};

const TIMING: BatchTiming =
    BatchTiming { gather: TimeDelta::millis(5), spacing: TimeDelta::millis(60) };
/// No way to the origin is longer. This ends requests and depths that go round in a circle.
const MAX_HOPS: u8 = 16;
/// A parent that has answered nothing this long after being asked is passed over...
const OVERDUE: TimeDelta = TimeDelta::secs(1);
/// ...until this long after.
const FORGIVEN: TimeDelta = TimeDelta::secs(10);

pub(super) struct TimeRelay {
    batcher: TimeBatcher<ConnectionId>,
    /// The fewest hops of any request in the next batch, so that no child can make others' expire.
    hops: u8,
}

/// A parent's depth, if it is heard and follows `epoch`.
fn depth_of(parent: &Parent, now: Instant, epoch: Epoch) -> Option<u8> {
    parent.depth.filter(|&it| it < MAX_HOPS && parent.epoch_shown == epoch && parent.is_live(now))
}

/// Our own [depth](crate::wire::Status::depth).
pub(super) fn depth(parents: &Parents, now: Instant, epoch: Epoch) -> Option<u8> {
    Some(parents.iter().filter_map(|(_, it)| depth_of(it, now, epoch)).min()? + 1)
}

/// One of the parents with the lowest `rank`, drawn by `nonce`.
fn choose(
    parents: &Parents,
    nonce: TimeNonce,
    rank: &dyn Fn(&Parent) -> Option<u8>,
) -> Option<ParentId> {
    let lowest = parents.iter().filter_map(|(_, it)| rank(it)).min()?;
    let best = parents.select(|it| rank(it) == Some(lowest));
    best.iter().nth((lot(nonce) * best.len() as f64) as usize)
}

fn nearest(parents: &Parents, now: Instant, epoch: Epoch, nonce: TimeNonce) -> Option<ParentId> {
    choose(parents, nonce, &|parent| {
        let is_overdue = (OVERDUE..FORGIVEN).contains(&(now - parent.asked_time));
        Some(depth_of(parent, now, epoch)? + if is_overdue { MAX_HOPS } else { 0 })
    })
}

fn send(
    parents: &mut Parents,
    now: Instant,
    to: Option<ParentId>,
    request: Upstream,
    net: &mut impl Net,
) {
    if let Some(parent) = to.and_then(|id| parents.get_mut(id)) {
        if now - parent.asked_time >= FORGIVEN {
            parent.asked_time = now;
        }
        net.send(parent.conn(), &request.write());
    }
}

/// Sends our own `nonce` to the nearest parent, and to any one, since a depth may be a lie.
pub(super) fn ask(
    parents: &mut Parents,
    now: Instant,
    epoch: Epoch,
    nonce: TimeNonce,
    net: &mut impl Net,
) {
    let first = nearest(parents, now, epoch, nonce);
    let second = choose(parents, nonce, &|it| depth_of(it, now, epoch).map(|_| 0));
    for to in [first, second.filter(|_| second != first)] {
        send(parents, now, to, Upstream::TimeRequest(nonce, 0), net);
    }
}

impl TimeRelay {
    pub fn new() -> Self {
        Self { batcher: TimeBatcher::new(TIMING), hops: MAX_HOPS }
    }

    /// Takes a child's request.
    pub fn on_request(&mut self, now: Instant, child: ConnectionId, nonce: TimeNonce, hops: u8) {
        if hops < MAX_HOPS {
            self.hops = self.hops.min(hops);
            self.batcher.ask(now, child, nonce);
        }
    }

    /// When [`Self::pass_up`] must be called.
    #[inline]
    pub fn due(&self) -> Instant {
        self.batcher.due()
    }

    /// Sends on the batch that is due.
    #[cold]
    pub fn pass_up(
        &mut self,
        now: Instant,
        parents: &mut Parents,
        epoch: Epoch,
        net: &mut impl Net,
    ) {
        let hops = std::mem::replace(&mut self.hops, MAX_HOPS) + 1;
        while let Some(root) = self.batcher.poll(now) {
            let to = nearest(parents, now, epoch, root);
            send(parents, now, to, Upstream::TimeRequest(root, hops), net);
        }
    }

    /// The children that a parent's answer with this `path` is for, and the path of each.
    pub fn answer(&mut self, path: &NoncePath) -> Vec<(ConnectionId, NoncePath)> {
        self.batcher.answer(path)
    }
}
