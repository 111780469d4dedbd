//! Offers and answers, cut down from SDP to the few fields that differ between connections.

use std::net::SocketAddr;

use swarmcast_wire::format::{Message, Reader};

pub use crate::wire::{Candidate, Description};

/// The last first byte that RFC 7983 leaves free.
pub(super) const SIGNAL: u8 = 15;

/// How a signal travels on this hop.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Leg {
    /// It is for whoever receives it.
    Direct,
    /// Pass it on.
    To(SocketAddr),
    /// It has been passed on.
    From(SocketAddr),
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) struct Signal {
    pub leg: Leg,
    pub is_answer: bool,
    /// The [`Description::id`] of the offer.
    pub session: u64,
    pub description: Description,
}

/// Whether a datagram is for the [`Signalling`](super::Signalling) rather than the node.
pub fn is_signal(datagram: &[u8]) -> bool {
    datagram.first() == Some(&SIGNAL)
}

/// Which half of a call a signal is, with the call's session.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SignalKind {
    /// The caller's.
    Offer(u64),
    /// The reply to that.
    Answer(u64),
}

impl SignalKind {
    /// `None` for any other datagram.
    pub fn of(datagram: &[u8]) -> Option<Self> {
        Some(Signal::parse(datagram)?.kind())
    }
}

impl Signal {
    pub fn kind(&self) -> SignalKind {
        if self.is_answer {
            SignalKind::Answer(self.session)
        } else {
            SignalKind::Offer(self.session)
        }
    }

    pub fn parse(datagram: &[u8]) -> Option<Self> {
        let from = &mut Reader::new(datagram.strip_prefix(&[SIGNAL])?);
        let flags = from.u8()?;
        let leg = match flags >> 1 {
            0 => Leg::Direct,
            1 => Leg::To(from.field()?),
            2 => Leg::From(from.field()?),
            _ => return None,
        };
        let session = from.field()?;
        let description = Description {
            fingerprint: from.array()?,
            ufrag: from.field()?,
            password: from.field()?,
            candidates: from.list(Reader::field)?,
        };
        description.is_valid().then_some(Self {
            leg,
            is_answer: flags & 1 == 1,
            session,
            description,
        })
    }

    pub fn write(&self) -> Vec<u8> {
        let mut message = Message::default();
        let (to, answer) = (message.u8(SIGNAL), u8::from(self.is_answer));
        match self.leg {
            Leg::Direct => to.u8(answer),
            Leg::To(peer) => to.u8(2 | answer).field(&peer),
            Leg::From(peer) => to.u8(4 | answer).field(&peer),
        };
        let Description { ufrag, password, fingerprint, candidates } = &self.description;
        to.field(&self.session).bytes(fingerprint).field(ufrag).field(password);
        candidates.iter().for_each(|it| _ = to.field(it));
        message.to_vec()
    }
}
