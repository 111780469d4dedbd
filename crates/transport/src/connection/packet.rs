//! The layout of every datagram. Integers are big-endian.

use std::net::{IpAddr, Ipv6Addr, SocketAddr};

use super::cipher::{HEADER_LEN, InitPayload, ResponsePayload, SealedInit, SealedResponse};
use super::egress::Egress;
pub(super) use crate::cookies::Cookie;
use crate::wire::Versions;
use crate::{CONNECTION_OVERHEAD, ConnectionId, MAX_MESSAGE, PeerKey};

// RFC 7983 leaves first bytes 4 to 15 free, so WebRTC can share our port.
const UNCONNECTED: u8 = 4;
const PUNCH: u8 = 5;
const INIT: u8 = 6;
const RETRY: u8 = 7;
const RESPONSE: u8 = 8;
const MESSAGE: u8 = 9;
const CLOSE: u8 = 10;
const PATH_CHALLENGE: u8 = 11;
const PATH_RESPONSE: u8 = 12;

/// Random bytes that an initiator sends to one address. A reply that echoes them proves that its
/// sender receives at that address.
pub(super) type Token = [u8; 8];

const INIT_LEN: usize = 1 + size_of::<(Token, Cookie, SealedInit)>();
pub(super) const RETRY_LEN: usize = 1 + size_of::<(Token, Cookie)>();
pub(super) const RESPONSE_LEN: usize = 1 + size_of::<(Token, SealedResponse)>();
const PUNCH_PADDING: [u8; 13] = [0; 13];
const PUNCH_LEN: usize = 1 + size_of::<PeerKey>() + PUNCH_PADDING.len();

/// The most bytes that an unproven address gets for each one that it sent.
const AMPLIFICATION: usize = 3;
/// How many Inits one punch allows in reply. A punch is padded so that this is two.
pub(super) const INITS_PER_PUNCH: u8 = (AMPLIFICATION * PUNCH_LEN / INIT_LEN) as u8;
const _: () = assert!(INITS_PER_PUNCH == 2 && RESPONSE_LEN <= AMPLIFICATION * INIT_LEN);

/// How many low bits of a packet's counter are sent.
pub(super) const COUNTER_BITS: u32 = 24;

pub(super) enum Packet<'a> {
    Sealed(Sealed<'a>),
    Unconnected(&'a [u8]),
    Handshake(Handshake<'a>),
}

/// A packet on a connection, not yet authenticated.
pub(super) struct Sealed<'a> {
    pub kind: Kind,
    pub conn: ConnectionId,
    pub short_counter: u32,
    pub header: &'a [u8],
    pub body: &'a mut [u8],
    pub tag: &'a [u8],
}

/// What a sealed packet holds.
#[derive(Clone, Copy, PartialEq, Eq)]
#[repr(u8)]
pub(super) enum Kind {
    Message = MESSAGE,
    Close = CLOSE,
    PathChallenge = PATH_CHALLENGE,
    PathResponse = PATH_RESPONSE,
}

#[derive(Clone, Copy)]
pub(super) enum Handshake<'a> {
    Punch(PeerKey),
    Init(Init<'a>),
    Retry(Token, Cookie),
    Response(Token, &'a SealedResponse),
}

#[derive(Clone, Copy)]
pub(super) struct Init<'a> {
    pub token: Token,
    pub cookie: Cookie,
    pub sealed: &'a SealedInit,
}

impl<'a> Packet<'a> {
    #[inline]
    pub fn parse(datagram: &'a mut [u8], tag_len: usize) -> Option<Self> {
        if datagram.len() > MAX_MESSAGE + CONNECTION_OVERHEAD {
            return None;
        }
        let kind = match *datagram.first()? {
            MESSAGE => Kind::Message,
            CLOSE => Kind::Close,
            PATH_CHALLENGE => Kind::PathChallenge,
            PATH_RESPONSE => Kind::PathResponse,
            UNCONNECTED => return Some(Self::Unconnected(&datagram[1..])),
            other => return Handshake::parse(other, &datagram[1..]).map(Self::Handshake),
        };
        let (header, rest) = datagram.split_first_chunk_mut::<HEADER_LEN>()?;
        let (body, tag) = rest.split_at_mut(rest.len().checked_sub(tag_len)?);
        let conn = ConnectionId(u16::from_be_bytes([header[1], header[2]]));
        let short_counter = u32::from_be_bytes([0, header[3], header[4], header[5]]);
        Some(Self::Sealed(Sealed { kind, conn, short_counter, header, body, tag }))
    }
}

impl<'a> Handshake<'a> {
    fn parse(kind: u8, rest: &'a [u8]) -> Option<Self> {
        if kind == PUNCH {
            let (key, padding) = rest.split_first_chunk()?;
            return (padding == PUNCH_PADDING).then_some(Self::Punch(PeerKey(*key)));
        }
        let (&token, rest) = rest.split_first_chunk()?;
        match kind {
            INIT => {
                let (&cookie, sealed) = rest.split_first_chunk()?;
                Some(Self::Init(Init { token, cookie, sealed: sealed.try_into().ok()? }))
            }
            RETRY => Some(Self::Retry(token, rest.try_into().ok()?)),
            RESPONSE => Some(Self::Response(token, rest.try_into().ok()?)),
            _ => None,
        }
    }

    pub fn send(self, to: SocketAddr, egress: &mut Egress) {
        match self {
            Self::Punch(key) => egress.send(to, [&[PUNCH], &key.0, &PUNCH_PADDING], 0),
            Self::Init(Init { token, cookie, sealed }) => {
                egress.send(to, [&[INIT], &token, &cookie, sealed], 0)
            }
            Self::Retry(token, cookie) => egress.send(to, [&[RETRY], &token, &cookie], 0),
            Self::Response(token, sealed) => egress.send(to, [&[RESPONSE], &token, sealed], 0),
        };
    }
}

/// Whether a datagram begins a handshake.
pub fn is_handshake_init(datagram: &[u8]) -> bool {
    datagram.first() == Some(&INIT)
}

/// Whether a datagram is a message on a connection.
pub fn is_message(datagram: &[u8]) -> bool {
    datagram.first() == Some(&MESSAGE)
}

/// The tracker message in a datagram, if it is one.
pub fn unconnected_payload(datagram: &[u8]) -> Option<&[u8]> {
    datagram.strip_prefix(&[UNCONNECTED])
}

/// The datagram that carries a tracker message.
pub fn unconnected_datagram(payload: &[u8]) -> Vec<u8> {
    [&[UNCONNECTED], payload].concat()
}

pub(super) fn send_unconnected(to: SocketAddr, payload: &[u8], egress: &mut Egress) {
    egress.send(to, [&[UNCONNECTED], payload], 0);
}

#[inline]
pub(super) fn header(kind: Kind, conn: ConnectionId, counter: u64) -> [u8; HEADER_LEN] {
    let [id_high, id_low] = conn.0.to_be_bytes();
    let [.., high, middle, low] = counter.to_be_bytes();
    [kind as u8, id_high, id_low, high, middle, low]
}

/// An address in 18 bytes, with IPv4 mapped into IPv6.
pub(super) fn address_bytes(address: SocketAddr) -> [u8; 18] {
    let ip = match address.ip() {
        IpAddr::V4(ip) => ip.to_ipv6_mapped(),
        IpAddr::V6(ip) => ip,
    };
    let mut bytes = [0; 18];
    bytes[..16].copy_from_slice(&ip.octets());
    bytes[16..].copy_from_slice(&address.port().to_be_bytes());
    bytes
}

/// What each end says of itself in the handshake.
#[derive(Clone, Copy)]
pub(super) struct Parameters {
    pub versions: Versions,
    /// The id that packets sent to this end must carry.
    pub conn: ConnectionId,
}

impl Parameters {
    pub fn to_init(self) -> InitPayload {
        let [high, low] = self.conn.0.to_be_bytes();
        [self.versions.oldest, self.versions.newest, high, low]
    }

    pub fn from_init([oldest, newest, high, low]: InitPayload) -> Self {
        let conn = ConnectionId(u16::from_be_bytes([high, low]));
        Self { versions: Versions { oldest, newest }, conn }
    }

    /// A responder adds the address that the handshake came from.
    pub fn to_response(self, reflexive_address: SocketAddr) -> ResponsePayload {
        let mut payload = ResponsePayload::default();
        let (parameters, address) = payload.split_at_mut(size_of::<InitPayload>());
        parameters.copy_from_slice(&self.to_init());
        address.copy_from_slice(&address_bytes(reflexive_address));
        payload
    }

    pub fn from_response(payload: ResponsePayload) -> (Self, SocketAddr) {
        let [oldest, newest, high, low, ip @ .., port_high, port_low] = payload;
        let port = u16::from_be_bytes([port_high, port_low]);
        let reflexive_address = SocketAddr::new(Ipv6Addr::from(ip).to_canonical(), port);
        (Self::from_init([oldest, newest, high, low]), reflexive_address)
    }
}
