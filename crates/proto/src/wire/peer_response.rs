//! A tracker's verdict on a viewer, and the parents that it names.

use super::bytes::{Message, Reader, bit};
use super::fields::{read_contact, write_contact};
use crate::{PeerAddress, PeerKey, TimeDelta};

/// A tracker's decision.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum AdmissionDecision {
    /// The announcement is noted.
    AnnounceAck,
    /// Lease from these parents.
    Admitted,
    /// Wait about this many seconds, or an unknown time if 0. A parent named is only to probe.
    Queued(u8),
    /// There is no room and none in sight.
    Full,
    /// Upload has run short: stop watching, and queue again.
    Shed,
}

/// A tracker's reply.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct PeerResponse {
    /// The viewer's token.
    pub token: u64,
    /// The decision.
    pub decision: AdmissionDecision,
    /// When to announce, or to ask, again.
    pub retry_after: TimeDelta,
    /// The origin's key, if the viewer should dial it.
    pub origin: Option<PeerKey>,
    /// At most [`PeerResponse::MAX_PARENTS`] viewers with room.
    pub parents: Vec<PeerAddress>,
    /// The first this many of them, below 16, are the broadcaster's relays.
    pub relays: u8,
}

impl PeerResponse {
    /// The most parents in one answer.
    pub const MAX_PARENTS: usize = 16;

    pub(super) fn read(from: &mut Reader) -> Option<Self> {
        let flags = from.u8()?;
        Some(Self {
            decision: match flags & 7 {
                0 => AdmissionDecision::AnnounceAck,
                1 => AdmissionDecision::Admitted,
                2 => AdmissionDecision::Queued(from.u8()?),
                3 => AdmissionDecision::Full,
                4 => AdmissionDecision::Shed,
                _ => return None,
            },
            token: from.uint::<8>()?,
            retry_after: TimeDelta::millis(i64::from(from.u16()?)),
            origin: if bit(flags, 3) { Some(PeerKey(from.array()?)) } else { None },
            relays: flags >> 4,
            parents: from.list(read_contact).filter(|all| all.len() <= Self::MAX_PARENTS)?,
        })
    }

    pub(super) fn write(&self, to: &mut Message) {
        let flags = u8::from(self.origin.is_some()) << 3 | self.relays << 4;
        match self.decision {
            AdmissionDecision::AnnounceAck => to.u8(flags),
            AdmissionDecision::Admitted => to.u8(flags | 1),
            AdmissionDecision::Queued(seconds) => to.u8(flags | 2).u8(seconds),
            AdmissionDecision::Full => to.u8(flags | 3),
            AdmissionDecision::Shed => to.u8(flags | 4),
        }
        .uint::<8>(self.token)
        .u16(self.retry_after.as_millis().clamp(0, u16::MAX.into()) as u16);
        if let Some(key) = self.origin {
            to.bytes(&key.0);
        }
        self.parents.iter().for_each(|contact| write_contact(contact, to));
    }
}
