//! What a parent knows of one child.

use std::ops::Range;

use super::pulls::WHOLE;
use crate::prefix::IpPrefix;
use crate::token_bucket::TokenBucket;
use crate::tuning::STRONG;
use crate::wire::Wants;
use crate::{ConnectionId, Instant, Lanes};

/// A relay's share of an uplink is that of this many viewers.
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
    /// The latest run of generations that the origin has pushed to it.
    pub seeded: Range<u32>,
    pub verify_first: bool,
    pub newcomer: bool,
    /// It can reach few other parents.
    pub restricted: bool,
    /// Its link adds bytes to each packet.
    pub has_framing: bool,
    pub upload_lanes: u16,
    /// When the origin last had a reason to send it anything.
    pub last_needed: Instant,
    /// The lanes that it says it can get nowhere else.
    pub shortfall: u8,
    /// At the origin, the lanes of that which it is given beyond its `seed_share`.
    pub top_up: u8,
    pub joined: Instant,
    /// When it last lacked less than nearly the whole stream, or else when it came.
    pub had_neighbours: Instant,
    /// At the origin, its share of the seeding.
    pub seed_share: u8,
    /// What that share is in proportion to. It is zero for a child with no slot.
    pub seed_weight: u16,
    /// Its own children have reported that it sends nothing, or nothing good.
    pub is_discredited: bool,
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
    /// What its share of a viewer's uplink is in proportion to.
    pub fn weight(&self) -> u32 {
        if self.standing == Standing::Relay { RELAY_WEIGHT } else { 1 }
    }

    /// The lanes that it keeps however full the origin is: its top-up, and a relay's seeding.
    pub fn guaranteed(&self) -> u8 {
        self.top_up + if self.is_able_relay() { self.seed_share } else { 0 }
    }

    /// Whether it is a relay whose uplink has not failed it.
    pub fn is_able_relay(&self) -> bool {
        self.standing == Standing::Relay && self.upload_lanes >= STRONG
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
