//! Answering STUN: telling a tab its public address, and passing its connectivity checks.

use std::net::SocketAddr;

use bytecodec::{DecodeExt, EncodeExt};
use stun_codec::rfc5389::attributes::{Fingerprint, MessageIntegrity, Username, XorMappedAddress};
use stun_codec::rfc5389::{Attribute, methods};
use stun_codec::{Message, MessageClass, MessageDecoder, MessageEncoder};

/// A binding request.
pub(super) struct Binding(Message<Attribute>);

impl Binding {
    pub fn parse(datagram: &[u8]) -> Option<Self> {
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
