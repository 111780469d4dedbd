//! Datagrams between viewers and trackers, and the origin's signed time.

use std::net::SocketAddr;

use super::answer::Answer;
use super::bytes::{Message, Reader};
use super::caller::Caller;
use super::pass::{Denial, Pass, Redemption, Shown};
use crate::{Epoch, LinkKey, Signature, Span, StreamKey};

/// A viewer's offer of upload.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Advert {
    /// The key that it answers dials with.
    pub key: LinkKey,
    /// Lanes that it can still lease.
    pub room: u16,
}

/// The origin's word that its clock read `time` after it had seen each of `nonces`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct SignedTime {
    /// Its current epoch.
    pub epoch: Epoch,
    /// The time on the clock that dates its generations.
    pub time: Span,
    /// At most [`SignedTime::MAX_NONCES`], so that one signature serves several viewers.
    pub nonces: Vec<u64>,
    /// Over [`SignedTime::signed_bytes`].
    pub signature: Signature,
}

impl SignedTime {
    /// The most nonces under one signature.
    pub const MAX_NONCES: usize = 8;

    /// The bytes that the signature covers.
    pub fn signed_bytes(&self, stream: &StreamKey) -> Message {
        let mut to = Message::default();
        self.write_fields(to.bytes(b"swarmcast time").bytes(&stream.0));
        to
    }

    fn write_fields(&self, to: &mut Message) {
        self.epoch.write(to).uint::<6>(self.time.as_micros() as u64);
        self.nonces.iter().for_each(|&nonce| _ = to.uint::<8>(nonce));
    }
}

/// A datagram outside any link.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Postcard {
    /// Viewer to origin: sign your time with this nonce.
    AskTime {
        /// Fresh randomness, for the origin to sign.
        nonce: u64,
        /// The origin's cookie, if the viewer has one. It counts when replies are rationed.
        cookie: u64,
    },
    /// The reply.
    Time(SignedTime),
    /// Viewer to tracker: name this many suppliers.
    Ask(Caller, u8),
    /// Viewer to tracker: count me in.
    Advertise(Caller, Advert),
    /// Tracker to viewer: say that again with this cookie.
    Cookie {
        /// The viewer's token.
        token: u64,
        /// The cookie.
        cookie: u64,
        /// Where the viewer's postcard came from.
        seen_as: SocketAddr,
    },
    /// Tracker to viewer.
    Answer(Answer),
    /// Tracker to a viewer behind a NAT: these viewers are about to dial you.
    Introduce {
        /// The token of the viewer behind the NAT.
        token: u64,
        /// At most [`Postcard::MAX_INTRODUCED`] that will dial.
        viewers: Vec<SocketAddr>,
    },
    /// Viewer to origin: give me a pass for this ticket.
    Redeem(Caller, Box<Redemption>),
    /// The reply, after the viewer's token.
    Pass(u64, Box<Pass>),
    /// Tracker to viewer, after the viewer's token: you get nothing, and this is why.
    Denied(u64, Denial),
    /// Viewer to tracker: here is my pass, with a [`Self::Ask`] or a [`Self::Advertise`].
    Show(Box<Shown>, Box<Self>),
}

// The kinds.
const ASK_TIME: u8 = 0;
const TIME: u8 = 1;
const ASK: u8 = 2;
const ADVERTISE: u8 = 3;
const COOKIE: u8 = 4;
const ANSWER: u8 = 5;
const INTRODUCE: u8 = 6;
const REDEEM: u8 = 16;
const PASS: u8 = 17;
const DENIED: u8 = 18;
const SHOW: u8 = 19;

/// Makes a request for the time over a third as long as the longest reply.
const TIME_PADDING: usize = 32;

impl Postcard {
    /// The most viewers in one introduction.
    pub const MAX_INTRODUCED: usize = 8;

    /// Parses a postcard.
    pub fn parse(postcard: &[u8]) -> Option<Self> {
        let from = &mut Reader(postcard);
        Some(match from.u8()? {
            ASK_TIME => Self::AskTime {
                nonce: from.uint::<8>()?,
                cookie: from.uint::<8>().filter(|_| from.0.len() >= TIME_PADDING)?,
            },
            TIME => Self::Time(SignedTime {
                signature: from.array()?,
                epoch: Epoch::read(from)?,
                time: Span::micros(from.uint::<6>()? as i64),
                nonces: from
                    .list(Reader::uint::<8>)
                    .filter(|all| all.len() <= SignedTime::MAX_NONCES)?,
            }),
            ASK => Self::Ask(Caller::read(from)?, from.u8()?),
            ADVERTISE => Self::Advertise(
                Caller::read(from)?,
                Advert { key: LinkKey(from.array()?), room: from.u16()? },
            ),
            COOKIE => Self::Cookie {
                token: from.uint::<8>()?,
                cookie: from.uint::<8>()?,
                seen_as: from.address()?,
            },
            ANSWER => Self::Answer(Answer::read(from)?),
            INTRODUCE => Self::Introduce {
                token: from.uint::<8>()?,
                viewers: from
                    .list(Reader::address)
                    .filter(|all| all.len() <= Self::MAX_INTRODUCED)?,
            },
            REDEEM => Self::Redeem(Caller::read(from)?, Box::new(Redemption::read(from)?)),
            PASS => Self::Pass(from.uint::<8>()?, Box::new(Pass::read(from)?)),
            DENIED => Self::Denied(from.uint::<8>()?, Denial::read(from)?),
            SHOW => {
                let shown = Shown::read(from)?;
                from.0.first().filter(|kind| matches!(**kind, ASK | ADVERTISE))?;
                Self::Show(shown, Box::new(Self::parse(from.0)?))
            }
            _ => return None,
        })
    }

    /// Writes the postcard.
    pub fn write(&self) -> Message {
        let mut message = Message::default();
        self.write_to(&mut message);
        message
    }

    /// As [`Self::write`], without the copy that returning a message costs.
    pub(crate) fn write_to(&self, to: &mut Message) {
        match self {
            Self::AskTime { nonce, cookie } => {
                _ = to.u8(ASK_TIME).uint::<8>(*nonce).uint::<8>(*cookie).extend(TIME_PADDING)
            }
            Self::Time(time) => time.write_fields(to.u8(TIME).bytes(&time.signature)),
            Self::Ask(caller, count) => _ = caller.write(to.u8(ASK)).u8(*count),
            Self::Advertise(caller, advert) => {
                _ = caller.write(to.u8(ADVERTISE)).bytes(&advert.key.0).u16(advert.room)
            }
            Self::Cookie { token, cookie, seen_as } => {
                _ = to.u8(COOKIE).uint::<8>(*token).uint::<8>(*cookie).address(*seen_as)
            }
            Self::Answer(answer) => answer.write(to.u8(ANSWER)),
            Self::Introduce { token, viewers } => {
                to.u8(INTRODUCE).uint::<8>(*token);
                viewers.iter().for_each(|&viewer| _ = to.address(viewer));
            }
            Self::Redeem(caller, redemption) => redemption.write(caller.write(to.u8(REDEEM))),
            Self::Pass(token, pass) => _ = pass.write(to.u8(PASS).uint::<8>(*token)),
            Self::Denied(token, why) => _ = to.u8(DENIED).uint::<8>(*token).u8(*why as u8),
            Self::Show(shown, inner) => inner.write_to(shown.write(to.u8(SHOW))),
        }
    }
}
