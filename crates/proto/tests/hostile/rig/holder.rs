//! A modified viewer's dealings with an origin about its pass.

use swarmcast_proto::SigningKey;
use swarmcast_proto::connection::{TAG_LEN, aead};
use swarmcast_proto::wire::{SealedRequest, SealedTicket, TrackerMessage};

use super::key;

fn shared(holder: &SigningKey, context: &str) -> [u8; 32] {
    let material = [holder.agree(&key().stream()).unwrap(), holder.stream().0];
    blake3::derive_key(context, material.as_flattened())
}

fn hash(holder: &SigningKey, bytes: &[u8]) -> [u8; 32] {
    blake3::keyed_hash(&shared(holder, "swarmcast holder key"), bytes).into()
}

pub fn seal_ticket(holder: &SigningKey, ticket: &str, cookie: u64) -> SealedRequest {
    let nonce = *u128::from(cookie).to_be_bytes().last_chunk().unwrap();
    let mut bytes = ticket.as_bytes().to_vec();
    let tag = aead::seal(&shared(holder, "swarmcast sealed ticket"), nonce, &[], &mut bytes);
    bytes.extend(tag);
    SealedRequest { holder: holder.stream().0, ticket: SealedTicket(bytes) }
}

/// What to append to `request`.
pub fn mac_field(holder: &SigningKey, request: &TrackerMessage) -> Vec<u8> {
    let mac = hash(holder, &[&[0], &request.write()[..]].concat());
    [&TrackerMessage::MAC_HEADER, &mac[..8]].concat()
}

/// A reply that is not sealed is returned as it is.
pub fn open_reply(holder: &SigningKey, reply: TrackerMessage) -> TrackerMessage {
    let TrackerMessage::SealedReply(sealed) = reply else { return reply };
    let (bytes, &tag) = sealed.message.0.split_last_chunk::<TAG_LEN>().unwrap();
    let mut bytes = bytes.to_vec();
    assert!(aead::open(&hash(holder, &[2]), sealed.nonce, &[], &mut bytes, tag));
    TrackerMessage::parse(&bytes).unwrap()
}
