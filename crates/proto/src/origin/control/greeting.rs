//! What a tracker and an origin say in the clear, before there is a connection.

use serde::{Deserialize, Serialize};

use super::key::{KeyClaims, TrackerKey};
use crate::PeerKey;
use crate::wire::Ciphertext;

/// Raised whenever anything that crosses the control connection changes its layout.
pub(super) const CONTROL_VERSION: u8 = 9;

/// Why an origin will not have a tracker.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum TrackerRefusal {
    /// The two are of releases that cannot work together.
    Release,
    /// It has no key, and the origin has not been given its address.
    Unknown,
    /// It has no key, and the stream is paid for.
    NeedsKey,
    /// Its key is not this stream's.
    WrongKey,
    /// Its key is for another name.
    WrongName,
    /// Its key has expired.
    Expired,
    /// Its key has been withdrawn.
    Withdrawn,
    /// Another tracker is running under its name.
    NameTaken,
    /// The list of trackers is full.
    TooMany,
    /// The origin has yet to learn which keys are withdrawn.
    CatchingUp,
}

/// The body of a `TrackerHello`: the public part of a key, and its proof for the nonce.
pub(super) type Hello = Option<(KeyClaims, [u8; 32])>;

/// The body of a `TrackerWelcome`.
#[derive(Serialize, Deserialize)]
pub(super) enum Welcome {
    /// Anyone on the path could forge this, so a tracker only shows it to the operator.
    Refused(TrackerRefusal),
    /// Sent only to an address given as `--tracker`. Whoever receives there may say hello with this.
    Named(TrackerKey),
    /// The origin's connection key, signed with the stream's.
    Connect(#[serde(with = "crate::as_wire")] PeerKey, #[serde(with = "crate::as_wire")] [u8; 64]),
    /// The stream is paid for. That stops a tracker with no key from answering anyone, so it is signed.
    NeedsKey(#[serde(with = "crate::as_wire")] [u8; 64]),
}

/// What the signature in [`Welcome::NeedsKey`] covers, given the hello's `nonce`.
pub(super) fn needs_key_bytes(nonce: u64) -> Vec<u8> {
    [&b"swarmcast tracker needs a key"[..], &nonce.to_be_bytes()].concat()
}

/// What the signature in [`Welcome::Connect`] covers.
pub(super) fn signed_bytes(key: PeerKey) -> Vec<u8> {
    [&b"swarmcast origin's connection key"[..], &key.0].concat()
}

pub(super) fn body_of(value: &impl Serialize) -> Ciphertext {
    Ciphertext(postcard::to_allocvec(value).expect("every length is known"))
}
