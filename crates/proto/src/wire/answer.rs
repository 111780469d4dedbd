//! A tracker's verdict on a viewer, and the suppliers that it names.

use super::bytes::{Message, Reader, bit};
use super::fields::{read_contact, write_contact};
use crate::{Contact, LinkKey, Span};

/// A tracker's decision.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Verdict {
    /// The advert is noted.
    Noted,
    /// Lease from these suppliers.
    Admitted,
    /// Wait about this many seconds, or an unknown time if 0. A supplier named is only to probe.
    Queued(u8),
    /// There is no room and none in sight.
    Full,
    /// Upload has run short: stop watching, and queue again.
    Shed,
}

/// A tracker's reply.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Answer {
    /// The viewer's token.
    pub token: u64,
    /// The decision.
    pub verdict: Verdict,
    /// When to advertise, or to ask, again.
    pub again_in: Span,
    /// The origin's key, if the viewer should dial it.
    pub origin: Option<LinkKey>,
    /// At most [`Answer::MAX_SUPPLIERS`] viewers with room.
    pub suppliers: Vec<Contact>,
    /// The first this many of them, below 16, are the broadcaster's relays.
    pub relays: u8,
}

impl Answer {
    /// The most suppliers in one answer.
    pub const MAX_SUPPLIERS: usize = 16;

    pub(super) fn read(from: &mut Reader) -> Option<Self> {
        let flags = from.u8()?;
        Some(Self {
            verdict: match flags & 7 {
                0 => Verdict::Noted,
                1 => Verdict::Admitted,
                2 => Verdict::Queued(from.u8()?),
                3 => Verdict::Full,
                4 => Verdict::Shed,
                _ => return None,
            },
            token: from.uint::<8>()?,
            again_in: Span::millis(i64::from(from.u16()?)),
            origin: if bit(flags, 3) { Some(LinkKey(from.array()?)) } else { None },
            relays: flags >> 4,
            suppliers: from.list(read_contact).filter(|all| all.len() <= Self::MAX_SUPPLIERS)?,
        })
    }

    pub(super) fn write(&self, to: &mut Message) {
        let flags = u8::from(self.origin.is_some()) << 3 | self.relays << 4;
        match self.verdict {
            Verdict::Noted => to.u8(flags),
            Verdict::Admitted => to.u8(flags | 1),
            Verdict::Queued(seconds) => to.u8(flags | 2).u8(seconds),
            Verdict::Full => to.u8(flags | 3),
            Verdict::Shed => to.u8(flags | 4),
        }
        .uint::<8>(self.token)
        .u16(self.again_in.as_millis().clamp(0, u16::MAX.into()) as u16);
        if let Some(key) = self.origin {
            to.bytes(&key.0);
        }
        self.suppliers.iter().for_each(|contact| write_contact(contact, to));
    }
}
