//! What a parent knows of one child.

use std::ops::Range;

use super::pulls::WHOLE;
use crate::prefix::IpPrefix;
use crate::token_bucket::TokenBucket;
use crate::tuning::STRONG;
use crate::wire::Wants;
use crate::{ConnectionId, Instant, Lanes};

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
