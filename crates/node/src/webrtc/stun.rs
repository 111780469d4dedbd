//! Answering STUN: telling a tab its public address, and passing its connectivity checks.

use std::net::{IpAddr, SocketAddr};

use bytecodec::{DecodeExt, EncodeExt};
use stun_codec::rfc5389::attributes::{Fingerprint, MessageIntegrity, Username, XorMappedAddress};
use stun_codec::rfc5389::{Attribute, methods};
use stun_codec::{Message, MessageClass, MessageDecoder, MessageEncoder};

const HEADER_BYTES: usize = 20;
/// A binding request with no attributes, as far as its transaction id.
const BARE_REQUEST: [u8; 8] = [0, 1, 0, 0, 0x21, 0x12, 0xa4, 0x42];
/// The limit of RFC 8489, section 6.1, for a path of unknown MTU. Browsers send about 100 bytes.
const MAX_MESSAGE_BYTES: usize = 548;
/// Browsers send up to eight.
const MAX_ATTRIBUTES: usize = 16;

/// Whether `message` is short, has few attributes and repeats none.
///
/// `stun_codec` encodes the whole message again for each MESSAGE-INTEGRITY and FINGERPRINT that it
/// decodes, so its work grows faster than the square of their number.
fn is_cheap_to_decode(message: &[u8]) -> bool {
    if message.len() > MAX_MESSAGE_BYTES {
        return false;
    }
    let mut rest = message.get(HEADER_BYTES..).unwrap_or_default();
    let mut seen = Vec::new();
    while let Some(&[kind @ .., high, low]) = rest.first_chunk::<4>() {
        if seen.len() == MAX_ATTRIBUTES || seen.contains(&kind) {
            return false;
        }
        seen.push(kind);
        let padded_len = usize::from(u16::from_be_bytes([high, low])).next_multiple_of(4);
        rest = rest.get(4 + padded_len..).unwrap_or_default();
    }
    true
}

/// The reply that tells a browser that its `request` came `from` there.
pub(super) fn address_reply(request: &[u8], from: SocketAddr) -> Option<Vec<u8>> {
    // A crowd needs 100,000 of these a second, and the library allocates several times for each.
    let mask = request.get(4..HEADER_BYTES)?;
    let (mut attribute, mut len) = ([0; 24], 24);
    attribute[..6].copy_from_slice(&[0, 0x20, 0, 20, 0, 2]);
    match from.ip().to_canonical() {
        IpAddr::V4(ip) => {
            (attribute[3], attribute[5], len) = (8, 1, 12);
            attribute[8..len].copy_from_slice(&ip.octets());
        }
        IpAddr::V6(ip) => attribute[8..].copy_from_slice(&ip.octets()),
    }
    attribute[6..8].copy_from_slice(&(from.port() ^ 0x2112).to_be_bytes());
    attribute[8..].iter_mut().zip(mask).for_each(|(byte, mask)| *byte ^= mask);
    success(request, &attribute[..len])
}

/// A reply on which the transaction fails, since it has an attribute that must be understood and
/// means nothing (RFC 8489, section 6.3.3). Chromium asks no more from that port. See journal 1172.
pub(super) fn last_reply(request: &[u8]) -> Option<Vec<u8>> {
    success(request, &[0x7f, 0xff, 0, 0])
}

/// A success response with one `attribute`, if `request` is a binding request.
fn success(request: &[u8], attribute: &[u8]) -> Option<Vec<u8>> {
    let is_bare = request.len() == HEADER_BYTES && request.starts_with(&BARE_REQUEST);
    (is_bare || Binding::parse(request).is_some())
        .then(|| [&[1, 1, 0, attribute.len() as u8], &request[4..HEADER_BYTES], attribute].concat())
}

/// A binding request.
pub(super) struct Binding(Message<Attribute>);

impl Binding {
    pub fn parse(datagram: &[u8]) -> Option<Self> {
        if !is_cheap_to_decode(datagram) {
            return None;
        }
        let message = MessageDecoder::<Attribute>::new().decode_from_bytes(datagram).ok()?.ok()?;
        (message.class() == MessageClass::Request && message.method() == methods::BINDING)
            .then_some(Self(message))
    }

    /// Our user name fragment, if this is a connectivity check.
    pub fn ufrag(&self) -> Option<&str> {
        Some(self.0.get_attribute::<Username>()?.name().split_once(':')?.0)
    }

    pub fn is_signed_with(&self, password: &str) -> bool {
        (self.0.get_attribute::<MessageIntegrity>())
            .is_some_and(|integrity| integrity.check_short_term_credential(password).is_ok())
    }

    /// The length of a [reply](Self::reply) that has no password.
    pub fn unsigned_reply_len(from: SocketAddr) -> usize {
        HEADER_BYTES + if from.ip().to_canonical().is_ipv4() { 12 } else { 24 }
    }

    /// The reply to a request that came `from` there.
    pub fn reply(&self, from: SocketAddr, password: Option<&str>) -> Option<Vec<u8>> {
        let mut reply: Message<Attribute> =
            Message::new(MessageClass::SuccessResponse, methods::BINDING, self.0.transaction_id());
        reply.add_attribute(XorMappedAddress::new((from.ip().to_canonical(), from.port()).into()));
        if let Some(password) = password {
            reply
                .add_attribute(MessageIntegrity::new_short_term_credential(&reply, password).ok()?);
            reply.add_attribute(Fingerprint::new(&reply).ok()?);
        }
        MessageEncoder::new().encode_into_bytes(reply).ok()
    }
}

#[cfg(test)]
mod tests {
    use stun_codec::TransactionId;

    use super::*;

    fn request_with_fingerprints(count: usize) -> Vec<u8> {
        let id = TransactionId::new([1; 12]);
        let mut request = Message::<Attribute>::new(MessageClass::Request, methods::BINDING, id);
        for _ in 0..count {
            request.add_attribute(Fingerprint::new(&request).unwrap());
        }
        MessageEncoder::new().encode_into_bytes(request).unwrap()
    }

    #[test]
    fn a_reply_is_as_long_as_was_paid_for() {
        let request = Binding::parse(&request_with_fingerprints(1)).unwrap();
        for from in ["64.0.0.1:1", "[2001:db8::1]:1"].map(|it| it.parse().unwrap()) {
            assert_eq!(request.reply(from, None).unwrap().len(), Binding::unsigned_reply_len(from));
            for bytes in [0, 1].map(request_with_fingerprints) {
                assert_eq!(address_reply(&bytes, from), request.reply(from, None));
                assert_eq!(address_reply(&bytes[1..], from), None);
            }
        }
    }

    #[test]
    fn a_request_that_repeats_a_costly_attribute_is_not_decoded() {
        assert!(Binding::parse(&request_with_fingerprints(1)).is_some());
        assert!(Binding::parse(&request_with_fingerprints(2)).is_none());
    }
}
