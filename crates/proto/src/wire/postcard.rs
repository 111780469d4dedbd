//! Datagrams between viewers and trackers, and the origin's signed time.

use std::net::SocketAddr;

use super::bytes::{Message, Reader, bit};
use super::fields::{Nat, read_contact, write_contact};
use super::pass::{Denial, Pass, Redemption, Shown};
use super::sample::Sample;
use crate::{Contact, Epoch, LinkKey, Signature, Span, StreamKey};

/// What a viewer says of itself whenever it writes to a tracker.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Caller {
    /// The tracker's proof that the viewer receives at its address.
    pub cookie: u64,
    /// The viewer's secret, which every reply must repeat.
    pub token: u64,
    /// Its NAT.
    pub nat: Nat,
    /// Its round trip to the origin, in units of 4 ms. Viewers alike in this tend to be near.
    pub distance: u8,
    /// Its uplink in lanes, if it has been measured.
    pub strength: Option<u16>,
    /// Seconds since it was admitted or, if it has not been, since it first asked.
    pub age_s: u16,
    /// It has been admitted.
    pub admitted: bool,
    /// The origin already supplies it.
    pub fed_by_origin: bool,
    /// It is falling behind the stream.
    pub starving: bool,
    /// For the dashboard. Only the origin is told anything.
    pub sample: Sample,
}

/// A viewer's offer of upload.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Advert {
    /// The key that it answers dials with.
    pub key: LinkKey,
    /// Lanes that it can still lease.
    pub room: u16,
}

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

impl Caller {
    fn read(from: &mut Reader) -> Option<Self> {
        let flags = from.u8()?;
        Some(Self {
            nat: Nat::from_bits(flags)?,
            admitted: bit(flags, 2),
            fed_by_origin: bit(flags, 3),
            starving: bit(flags, 4),
            cookie: from.uint::<8>()?,
            token: from.uint::<8>()?,
            distance: from.u8()?,
            strength: Some(from.u16()?).filter(|_| bit(flags, 5)),
            age_s: from.u16()?,
            sample: Sample::read(from)?,
        })
    }

    fn write<'m>(&self, to: &'m mut Message) -> &'m mut Message {
        let flags = [self.admitted, self.fed_by_origin, self.starving, self.strength.is_some()];
        to.u8(flags.iter().rev().fold(0, |bits, &flag| bits << 1 | u8::from(flag)) << 2
            | self.nat as u8)
            .uint::<8>(self.cookie)
            .uint::<8>(self.token)
            .u8(self.distance)
            .u16(self.strength.unwrap_or(0))
            .u16(self.age_s);
        self.sample.write(to)
    }
}

impl Answer {
    fn read(from: &mut Reader) -> Option<Self> {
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

    fn write(&self, to: &mut Message) {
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
