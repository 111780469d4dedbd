//! Attackers that send corrupt data.

use std::net::SocketAddr;

use swarmcast_proto::wire::{
    CloseReason, CodedPacket, Downstream, DownstreamBody, Message, TrackerMessage, Upstream,
};
use swarmcast_proto::{ConnectionId, Instant, TimeDelta};

use super::tactic::{Fate, Tactic};
use crate::network::Rng;

const SLY_GOOD_BEHAVIOUR: TimeDelta = TimeDelta::secs(20);
const SLY_SHARE: f64 = 1.0 / 50.0;

/// Corrupts every payload and marks it verified. Its checksums lie too, which would blame the honest.
pub struct Polluter {
    rng: Rng,
}

impl Polluter {
    pub fn new(rng: Rng) -> Self {
        Self { rng }
    }
}

impl Tactic for Polluter {
    fn edit_postcard(&mut self, _: SocketAddr, postcard: &mut TrackerMessage) {
        accuse_nobody(postcard);
    }

    fn outgoing(&mut self, _: Instant, _: ConnectionId, message: &[u8]) -> Fate {
        let Some(mut down) = Downstream::parse(message) else { return Fate::Sent };
        match &mut down.body {
            DownstreamBody::Coded(coded) => {
                coded.header.verified = true;
                corrupted(&down, &mut self.rng)
            }
            DownstreamBody::Digest(_, digest) => {
                scramble(&mut digest.0, &mut self.rng);
                Fate::Replaced(down.write())
            }
            _ => Fate::Sent,
        }
    }
}

/// Earns trust, and then corrupts a few packets. It claims no more for them than is usual, so a
/// recoded one can be blamed on somebody upstream.
pub struct SlyPolluter {
    rng: Rng,
    turns_at: Instant,
    is_shunned: bool,
}

impl SlyPolluter {
    pub fn new(rng: Rng, now: Instant) -> Self {
        Self { rng, turns_at: now + SLY_GOOD_BEHAVIOUR, is_shunned: false }
    }
}

impl Tactic for SlyPolluter {
    fn edit_postcard(&mut self, _: SocketAddr, postcard: &mut TrackerMessage) {
        accuse_nobody(postcard);
    }

    fn incoming(&mut self, _: ConnectionId, message: &[u8]) -> Option<Message> {
        self.is_shunned |= Upstream::parse(message) == Some(Upstream::Close(CloseReason::Banned))
            || Downstream::parse(message)
                .is_some_and(|it| it.body == DownstreamBody::Close(CloseReason::Banned));
        None
    }

    fn outgoing(&mut self, now: Instant, _: ConnectionId, message: &[u8]) -> Fate {
        match Downstream::parse(message) {
            Some(down) if now >= self.turns_at && self.rng.chance(SLY_SHARE) => {
                corrupted(&down, &mut self.rng)
            }
            _ => Fate::Sent,
        }
    }

    fn is_exposed(&self) -> bool {
        self.is_shunned
    }
}

/// Earns trust, and then corrupts every packet that it does not mark verified, so that nothing can ever
/// be proved against it.
pub struct DeniablePolluter {
    rng: Rng,
    turns_at: Instant,
}

impl DeniablePolluter {
    pub fn new(rng: Rng, now: Instant) -> Self {
        Self { rng, turns_at: now + SLY_GOOD_BEHAVIOUR }
    }
}

impl Tactic for DeniablePolluter {
    fn edit_postcard(&mut self, _: SocketAddr, postcard: &mut TrackerMessage) {
        accuse_nobody(postcard);
    }

    fn outgoing(&mut self, now: Instant, _: ConnectionId, message: &[u8]) -> Fate {
        let is_deniable = |down: &Downstream| matches!(down.body, DownstreamBody::Coded(it) if !it.header.verified);
        match Downstream::parse(message).filter(is_deniable) {
            Some(down) if now >= self.turns_at => corrupted(&down, &mut self.rng),
            _ => Fate::Sent,
        }
    }
}

/// The viewer inside a polluter would bear witness against its accomplices.
fn accuse_nobody(postcard: &mut TrackerMessage) {
    if let TrackerMessage::Announce(_, announcement) = postcard {
        announcement.defaulter = None;
    }
}

fn corrupted(down: &Downstream<'_>, rng: &mut Rng) -> Fate {
    let DownstreamBody::Coded(coded) = down.body else { return Fate::Sent };
    let mut payload = coded.payload.to_vec();
    scramble(&mut payload, rng);
    let body = DownstreamBody::Coded(CodedPacket { payload: &payload, ..coded });
    Fate::Replaced(Downstream { status: down.status, body }.write())
}

/// Changes every byte. Fresh errors each time cannot be cancelled against one another.
fn scramble(bytes: &mut [u8], rng: &mut Rng) {
    for chunk in bytes.chunks_mut(8) {
        for (byte, error) in chunk.iter_mut().zip(rng.bytes::<8>()) {
            *byte ^= error.max(1);
        }
    }
}
