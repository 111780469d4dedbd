//! Answering STUN: telling a tab its public address, and passing its connectivity checks.

use std::net::SocketAddr;

use bytecodec::{DecodeExt, EncodeExt};
use stun_codec::rfc5389::attributes::{Fingerprint, MessageIntegrity, Username, XorMappedAddress};
use stun_codec::rfc5389::{Attribute, methods};
use stun_codec::{Message, MessageClass, MessageDecoder, MessageEncoder};

const HEADER_BYTES: usize = 20;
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
        }
    }

    #[test]
    fn a_request_that_repeats_a_costly_attribute_is_not_decoded() {
        assert!(Binding::parse(&request_with_fingerprints(1)).is_some());
        assert!(Binding::parse(&request_with_fingerprints(2)).is_none());
    }
}
