//! Datagrams between viewers and trackers, and the origin's signed time.

use std::net::SocketAddr;

use super::bytes::{Message, Reader};
use super::credential::{Credential, CredentialProof, CredentialRequest, Denial};
use super::peer_response::PeerResponse;
use super::request_header::RequestHeader;
use crate::{Epoch, PeerKey, Signature, StreamKey, TimeDelta};

/// A viewer's offer of upload.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Announcement {
    /// The key that it answers dials with.
    pub key: PeerKey,
    /// Lanes that it can still lease.
    pub room: u16,
}

/// The origin's word that its clock read `time` after it had seen each of `nonces`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct SignedTime {
    /// Its current epoch.
    pub epoch: Epoch,
    /// The time on the clock that dates its generations.
    pub time: TimeDelta,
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

/// A datagram outside any connection.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum TrackerMessage {
    /// Viewer to origin: sign your time with this nonce.
    TimeRequest {
        /// Fresh randomness, for the origin to sign.
        nonce: u64,
        /// The origin's cookie, if the viewer has one. It counts when replies are rationed.
        cookie: u64,
    },
    /// The reply.
    TimeResponse(SignedTime),
    /// Viewer to tracker: name this many parents.
    PeerRequest(RequestHeader, u8),
    /// Viewer to tracker: count me in.
    Announce(RequestHeader, Announcement),
    /// Tracker to viewer: say that again with this cookie.
    Cookie {
        /// The viewer's token.
        token: u64,
        /// The cookie.
        cookie: u64,
        /// Where the viewer's tracker message came from.
        reflexive_address: SocketAddr,
    },
    /// Tracker to viewer.
    PeerResponse(PeerResponse),
    /// Tracker to a viewer behind a NAT: these viewers are about to dial you.
    PunchRequest {
        /// The token of the viewer behind the NAT.
        token: u64,
        /// At most [`TrackerMessage::MAX_PUNCH_TARGETS`] that will dial.
        viewers: Vec<SocketAddr>,
    },
    /// Viewer to origin: give me a pass for this ticket.
    CredentialRequest(RequestHeader, Box<CredentialRequest>),
    /// The reply, after the viewer's token.
    Credential(u64, Box<Credential>),
    /// Tracker to viewer, after the viewer's token: you get nothing, and this is why.
    Denied(u64, Denial),
    /// Viewer to tracker: here is my pass, with a [`Self::PeerRequest`] or a [`Self::Announce`].
    WithCredential(Box<CredentialProof>, Box<Self>),
}

// The kinds.
const TIME_REQUEST: u8 = 0;
const TIME_RESPONSE: u8 = 1;
const PEER_REQUEST: u8 = 2;
const ANNOUNCE: u8 = 3;
const COOKIE: u8 = 4;
const PEER_RESPONSE: u8 = 5;
const PUNCH_REQUEST: u8 = 6;
const CREDENTIAL_REQUEST: u8 = 16;
const CREDENTIAL: u8 = 17;
const DENIED: u8 = 18;
const WITH_CREDENTIAL: u8 = 19;

/// Makes a request for the time over a third as long as the longest reply.
const TIME_PADDING: usize = 32;

impl TrackerMessage {
    /// The most viewers in one introduction.
    pub const MAX_PUNCH_TARGETS: usize = 8;

    /// Parses a tracker message.
    pub fn parse(payload: &[u8]) -> Option<Self> {
        let from = &mut Reader(payload);
        Some(match from.u8()? {
            TIME_REQUEST => Self::TimeRequest {
                nonce: from.uint::<8>()?,
                cookie: from.uint::<8>().filter(|_| from.0.len() >= TIME_PADDING)?,
            },
            TIME_RESPONSE => Self::TimeResponse(SignedTime {
                signature: from.array()?,
                epoch: Epoch::read(from)?,
                time: TimeDelta::micros(from.uint::<6>()? as i64),
                nonces: from
                    .list(Reader::uint::<8>)
                    .filter(|all| all.len() <= SignedTime::MAX_NONCES)?,
            }),
            PEER_REQUEST => Self::PeerRequest(RequestHeader::read(from)?, from.u8()?),
            ANNOUNCE => Self::Announce(
                RequestHeader::read(from)?,
                Announcement { key: PeerKey(from.array()?), room: from.u16()? },
            ),
            COOKIE => Self::Cookie {
                token: from.uint::<8>()?,
                cookie: from.uint::<8>()?,
                reflexive_address: from.address()?,
            },
            PEER_RESPONSE => Self::PeerResponse(PeerResponse::read(from)?),
            PUNCH_REQUEST => Self::PunchRequest {
                token: from.uint::<8>()?,
                viewers: from
                    .list(Reader::address)
                    .filter(|all| all.len() <= Self::MAX_PUNCH_TARGETS)?,
            },
            CREDENTIAL_REQUEST => Self::CredentialRequest(
                RequestHeader::read(from)?,
                Box::new(CredentialRequest::read(from)?),
            ),
            CREDENTIAL => Self::Credential(from.uint::<8>()?, Box::new(Credential::read(from)?)),
            DENIED => Self::Denied(from.uint::<8>()?, Denial::read(from)?),
            WITH_CREDENTIAL => {
                let shown = CredentialProof::read(from)?;
                from.0.first().filter(|kind| matches!(**kind, PEER_REQUEST | ANNOUNCE))?;
                Self::WithCredential(shown, Box::new(Self::parse(from.0)?))
            }
            _ => return None,
        })
    }

    /// Writes the tracker message.
    pub fn write(&self) -> Message {
        let mut message = Message::default();
        self.write_to(&mut message);
        message
    }

    /// As [`Self::write`], without the copy that returning a message costs.
    pub(crate) fn write_to(&self, to: &mut Message) {
        match self {
            Self::TimeRequest { nonce, cookie } => {
                _ = to.u8(TIME_REQUEST).uint::<8>(*nonce).uint::<8>(*cookie).extend(TIME_PADDING)
            }
            Self::TimeResponse(time) => {
                time.write_fields(to.u8(TIME_RESPONSE).bytes(&time.signature))
            }
            Self::PeerRequest(header, count) => _ = header.write(to.u8(PEER_REQUEST)).u8(*count),
            Self::Announce(header, announcement) => {
                _ = header.write(to.u8(ANNOUNCE)).bytes(&announcement.key.0).u16(announcement.room)
            }
            Self::Cookie { token, cookie, reflexive_address } => {
                _ = to.u8(COOKIE).uint::<8>(*token).uint::<8>(*cookie).address(*reflexive_address)
            }
            Self::PeerResponse(answer) => answer.write(to.u8(PEER_RESPONSE)),
            Self::PunchRequest { token, viewers } => {
                to.u8(PUNCH_REQUEST).uint::<8>(*token);
                viewers.iter().for_each(|&viewer| _ = to.address(viewer));
            }
            Self::CredentialRequest(header, credential_request) => {
                credential_request.write(header.write(to.u8(CREDENTIAL_REQUEST)))
            }
            Self::Credential(token, pass) => _ = pass.write(to.u8(CREDENTIAL).uint::<8>(*token)),
            Self::Denied(token, why) => _ = to.u8(DENIED).uint::<8>(*token).u8(*why as u8),
            Self::WithCredential(shown, inner) => {
                inner.write_to(shown.write(to.u8(WITH_CREDENTIAL)))
            }
        }
    }
}
