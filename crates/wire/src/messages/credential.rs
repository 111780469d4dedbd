//! Tickets and passes on the wire, as `docs/spec/tickets.md` specifies them.

use crate::format::{Field, Message, Millis, Reader, SignedExtensions, wire_struct};
use crate::stream::delegation::Delegation;
use crate::stream::keys::signed_bytes;
use crate::stream::signed_fields::pass_fields as fields;
use crate::{PeerKey, Signature, StreamKey, Ticket, TimeDelta};

/// A ticket, offered in exchange for a [`Credential`]. It travels only as a [`SealedRequest`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct CredentialRequest {
    /// An Ed25519 public key that the viewer has just made.
    pub holder: [u8; 32],
    /// The ticket.
    pub ticket: Ticket,
}

wire_struct! {
    /// A ticket, offered in exchange for a pass, that only the origin can read.
    #[derive(Clone, Debug, PartialEq, Eq)]
    pub struct SealedRequest {
        /// An Ed25519 public key that the viewer has just made.
        pub holder: [u8; 32],
        /// The ticket.
        pub ticket: SealedTicket,
    }
}

/// An encrypted ticket, its tag, and any count of renewals.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct SealedTicket(pub Vec<u8>);

wire_struct! {
    /// A `PeerResponse`, `EdgeResponse` or `Denied` that only one holder can read, and only an origin can make.
    #[derive(Clone, Debug, PartialEq, Eq)]
    pub struct SealedReply {
        /// How soon the next request is expected, for whatever keeps a browser's socket open.
        pub next_request_after: TimeDelta as Millis,
        /// No request is expected after all, and the socket is needed only until then.
        pub is_last: bool,
        /// The nonce.
        pub nonce: [u8; 12],
        /// The reply.
        pub message: Ciphertext,
    }
}

/// An encrypted message, and its tag.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Ciphertext(pub Vec<u8>);

/// A length, then an encrypted message and its 16-byte tag.
impl Field<'_> for Ciphertext {
    fn read(from: &mut Reader) -> Option<Self> {
        from.sized().map(|it| Self(it.to_vec()))
    }

    fn write(&self, to: &mut Message) {
        to.sized(|to| _ = to.bytes(&self.0));
    }
}

wire_struct! {
    /// A pass: the origin's signed statement that the holder of a key has a valid ticket. It is of
    /// no use without that key.
    #[derive(Clone, Debug, PartialEq, Eq)]
    pub struct Credential {
        /// The holder is one of the broadcaster's relays.
        pub relay: bool,
        /// The stream needs tickets, so the holder must ask its own children for passes.
        pub paid: bool,
        /// Those of `pass_fields` that apply.
        pub extensions: SignedExtensions,
        /// The holder's Ed25519 public key.
        pub holder: [u8; 32],
        /// The origin's wall clock when it signed, in Unix seconds.
        pub issued_s: u64,
        /// When the ticket runs out, by that clock.
        pub expires_s: u64,
        /// Over [`Credential::signed_bytes`].
        pub signature: Signature,
    }
}

wire_struct! {
    /// A pass, with its holder's signature on a [`Challenge`].
    #[derive(Clone, Debug, PartialEq, Eq)]
    pub struct CredentialProof {
        /// The pass.
        pub pass: Credential,
        /// Over [`Challenge::signed_bytes`].
        pub proof: Signature,
    }
}

/// What the holder of a pass signs when it shows the pass. It names the other party, so whoever
/// sees the proof cannot replay it elsewhere.
#[derive(Clone, Copy, Debug)]
pub enum Challenge {
    /// The origin that gave the holder's address this cookie.
    Tracker(u64),
    /// The separate tracker that did. It could hand on an origin's cookie for its own address, so
    /// no origin accepts this.
    SeparateTracker(u64),
    /// The parent with this key.
    Parent(PeerKey),
    /// Any child of the relay that has this connection key. The proof is valid only on a connection
    /// to that key.
    Relay(PeerKey),
}

/// A length, then an encrypted ticket, its 16-byte tag, and any 2-byte count.
impl Field<'_> for SealedTicket {
    fn read(from: &mut Reader) -> Option<Self> {
        from.sized().filter(|it| it.len() <= Ticket::MAX_LEN + 18).map(|it| Self(it.to_vec()))
    }

    fn write(&self, to: &mut Message) {
        to.sized(|to| _ = to.bytes(&self.0));
    }
}

impl Credential {
    /// What passes for one ticket have in common. On a free stream each holder stands for itself.
    pub fn ticket_id(&self) -> [u8; 8] {
        let id = self.extensions.value(fields::TICKET_ID);
        id.or(self.holder.first_chunk().copied()).expect("a key has 32 bytes")
    }

    /// Whether its holder's requests to an origin have a MAC, and the replies are sealed.
    pub fn is_sealed(&self) -> bool {
        self.extensions.has(fields::HOME)
    }

    /// From when nobody will accept it: when its ticket runs out, or sooner if a tracker signed it.
    pub fn lapses_s(&self) -> u64 {
        let delegation = self.extensions.value(fields::DELEGATION);
        delegation.map_or(u64::MAX, |it| it.expires_s + Delegation::PASS_LIFE_S).min(self.expires_s)
    }

    /// The bytes that the signature covers.
    pub fn signed_bytes(&self, stream: &StreamKey) -> Message {
        signed_bytes(b"swarmcast credential", stream, self)
    }
}

impl Challenge {
    /// The bytes that a holder signs.
    pub fn signed_bytes(self) -> Message {
        let mut to = Message::default();
        match self {
            Self::Tracker(cookie) => {
                to.bytes(b"swarmcast shown to tracker").bytes(&cookie.to_be_bytes())
            }
            Self::SeparateTracker(cookie) => {
                to.bytes(b"swarmcast shown to separate tracker").bytes(&cookie.to_be_bytes())
            }
            Self::Parent(key) => to.bytes(b"swarmcast shown to supplier").bytes(&key.0),
            Self::Relay(key) => to.bytes(b"swarmcast shown by relay").bytes(&key.0),
        };
        to
    }
}
