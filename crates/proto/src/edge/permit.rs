//! What a viewer shows the edge with each request, so that the edge can limit each lease. See journal 4801.
//!
//! It is ten characters that name the lease, and their signature in the form that nginx's `secure_link` checks.

use std::net::SocketAddr;

use base64::Engine;
use base64::engine::general_purpose::URL_SAFE_NO_PAD as BASE64;
use md5::{Digest, Md5};
use serde::{Deserialize, Serialize};

use crate::SigningKey;
use crate::wire::EdgeResponse;

const NAME_LEN: usize = 10;

/// A lease's name and signature. It prints as those, and has only letters, digits, `-` and `_`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Permit([u8; 32]);

impl Permit {
    /// The one in `response`, if that has one which is fit for a header.
    pub fn of(response: &EdgeResponse) -> Option<Self> {
        let is_fit = |it: &u8| it.is_ascii_alphanumeric() || matches!(it, b'-' | b'_');
        response.permit.filter(|text| text.iter().all(is_fit)).map(Self)
    }

    /// The value of the `Accept` header. That is in no cache's key, and a page may send it with no preflight.
    pub fn header(self) -> String {
        format!("*/*;lease={self}")
    }

    /// A page's scripts find it after the `address` that they are to fetch, as a fragment.
    pub fn append_to(permit: Option<Self>, address: &dyn std::fmt::Display) -> String {
        permit.map_or_else(|| address.to_string(), |it| format!("{address}#{}", it.header()))
    }
}

impl std::fmt::Display for Permit {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str(str::from_utf8(&self.0).unwrap_or_default())
    }
}

/// Signs permits. Origins, trackers and the edge all have it, and it opens no object.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct PermitKey([u8; 15]);

impl PermitKey {
    /// That of a server with this `key`.
    pub fn of(key: &SigningKey) -> Self {
        let secret = blake3::derive_key("swarmcast permits", &key.sign(b"permits"));
        Self(std::array::from_fn(|index| secret[index]))
    }

    /// As the edge is given it.
    pub fn text(self) -> String {
        BASE64.encode(self.0)
    }

    /// It is the same at every renewal and at every server, so neither gives a lease a fresh allowance.
    /// One that `is_fast` needs more than two requests a second, since the edge allows only small objects.
    pub fn issue(self, (address, number): (SocketAddr, u32), is_fast: bool) -> Permit {
        let holder = postcard::to_allocvec(&(self.0, address, number)).expect("it has no sequence");
        let hash = BASE64.encode(blake3::hash(&holder).as_bytes());
        let name = format!("{}{}", if is_fast { 'f' } else { 's' }, &hash[..NAME_LEN - 1]);
        let signature = BASE64.encode(Md5::digest(format!("{name} {}", self.text())));
        Permit((name + &signature).into_bytes().try_into().expect("an MD5 takes 22 characters"))
    }
}

impl From<Permit> for [u8; 32] {
    fn from(permit: Permit) -> Self {
        permit.0
    }
}
