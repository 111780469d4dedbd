//! Tickets and passes on the wire, as `docs/tickets.md` specifies them.

use super::bytes::{Message, Reader, bit};
use crate::{PeerKey, Signature, StreamKey, Ticket};

/// A ticket, offered to the origin in exchange for a [`Credential`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct CredentialRequest {
    /// An Ed25519 public key that the viewer has just made.
    pub holder: [u8; 32],
    /// The ticket.
    pub ticket: Ticket,
}

/// The origin's word that the holder of a key has a good ticket. It is of no use to anyone else.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Credential {
    /// That key.
    pub holder: [u8; 32],
    /// The origin's wall clock when it signed, in Unix seconds.
    pub issued_s: u64,
    /// When the ticket runs out, by that clock.
    pub expires_s: u64,
    /// The holder is one of the broadcaster's relays.
    pub relay: bool,
    /// The stream needs tickets, so the holder must ask its own children for passes.
    pub paid: bool,
    /// Over [`Credential::signed_bytes`].
    pub signature: Signature,
}

/// A pass, with its holder's signature on a [`Challenge`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct CredentialProof {
    /// The pass.
    pub pass: Credential,
    /// Over [`Challenge::signed_bytes`].
    pub proof: Signature,
}

/// Names whom a pass is shown to, or by, so that they cannot show it on.
#[derive(Clone, Copy, Debug)]
pub enum Challenge {
    /// The tracker that gave the holder's address this cookie.
    Tracker(u64),
    /// The parent with this key.
    Parent(PeerKey),
    /// Anyone, by the relay that has this key. It holds only on a link to that key.
    Relay(PeerKey),
}

/// What is wrong with a viewer's ticket. Each message says what to do.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Denial {
    /// It has none.
    #[error("this broadcast needs a ticket; ask the broadcaster for a link that has one")]
    Missing,
    /// It is damaged, forged, not good yet or for another stream.
    #[error("the ticket is not good for this broadcast; ask the broadcaster for another")]
    Invalid,
    /// It has run out.
    #[error("the ticket has expired; ask the broadcaster for another")]
    Expired,
    /// It has been used from too many networks.
    #[error("the ticket has been used in too many places; ask the broadcaster for another")]
    Shared,
}

impl CredentialRequest {
    pub(super) fn read(from: &mut Reader) -> Option<Self> {
        Some(Self { holder: from.array()?, ticket: str::from_utf8(from.0).ok()?.parse().ok()? })
    }

    pub(super) fn write(&self, to: &mut Message) {
        to.bytes(&self.holder).bytes(self.ticket.as_str().as_bytes());
    }
}

impl Credential {
    /// The bytes that the signature covers.
    pub fn signed_bytes(&self, stream: &StreamKey) -> Message {
        let mut to = Message::default();
        self.write_fields(to.bytes(b"swarmcast pass").bytes(&stream.0));
        to
    }

    fn write_fields<'m>(&self, to: &'m mut Message) -> &'m mut Message {
        to.u8(u8::from(self.relay) | u8::from(self.paid) << 1)
            .bytes(&self.holder)
            .uint::<8>(self.issued_s)
            .uint::<8>(self.expires_s)
    }

    pub(super) fn read(from: &mut Reader) -> Option<Self> {
        let flags = from.u8()?;
        Some(Self {
            relay: bit(flags, 0),
            paid: bit(flags, 1),
            holder: from.array()?,
            issued_s: from.uint::<8>()?,
            expires_s: from.uint::<8>()?,
            signature: from.array()?,
        })
    }

    pub(super) fn write<'m>(&self, to: &'m mut Message) -> &'m mut Message {
        self.write_fields(to).bytes(&self.signature)
    }
}

impl CredentialProof {
    pub(super) fn read(from: &mut Reader) -> Option<Box<Self>> {
        Some(Box::new(Self { pass: Credential::read(from)?, proof: from.array()? }))
    }

    pub(super) fn write<'m>(&self, to: &'m mut Message) -> &'m mut Message {
        self.pass.write(to).bytes(&self.proof)
    }
}

impl Challenge {
    /// The bytes that a holder signs.
    pub fn signed_bytes(self) -> Message {
        let mut to = Message::default();
        match self {
            Self::Tracker(cookie) => to.bytes(b"swarmcast shown to tracker").uint::<8>(cookie),
            Self::Parent(key) => to.bytes(b"swarmcast shown to supplier").bytes(&key.0),
            Self::Relay(key) => to.bytes(b"swarmcast shown by relay").bytes(&key.0),
        };
        to
    }
}

impl Denial {
    pub(super) fn read(from: &mut Reader) -> Option<Self> {
        let all = [Self::Missing, Self::Invalid, Self::Expired, Self::Shared];
        all.get(usize::from(from.u8()?)).copied()
    }
}
