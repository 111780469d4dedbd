//! What a viewer shows the edge with each request, so that the edge can limit each lease. See journal 4801.
//!
//! It is ten characters that name the lease, and their signature in the form that nginx's `secure_link` checks.

use std::net::SocketAddr;

use base64::Engine;
use base64::engine::general_purpose::URL_SAFE_NO_PAD as BASE64;
use md5::block_api::compress;
use md5::{Digest, Md5};
use serde::{Deserialize, Serialize};

use crate::SigningKey;
use crate::wire::EdgeResponse;

const NAME_LEN: usize = 10;
/// A tracker's key is for this long, in seconds. nginx takes a period's number from the first five digits of the time.
const PERIOD_S: u64 = 100_000;
const BLOCK_LEN: usize = 64;
const MD5_START: [u32; 4] = [0x6745_2301, 0xefcd_ab89, 0x98ba_dcfe, 0x1032_5476];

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

/// Signs permits. It opens no object.
#[derive(Clone, Copy)]
pub enum PermitKey {
    /// An origin's, which the edge has too.
    Lasting {
        /// It signs the origin's own permits.
        key: [u8; 15],
        /// The trackers' keys follow from this.
        secret: [u8; 32],
    },
    /// A separate tracker's.
    Dated(DatedPermitKey),
}

/// MD5's state after a block that has a period's number and the secret. It signs in that period, and does not
/// give the secret away. nginx can check that, though it can derive no key. See journal 7608.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct DatedPermitKey {
    state: [u32; 4],
    is_odd: bool,
}

impl Default for PermitKey {
    fn default() -> Self {
        Self::Dated(DatedPermitKey::default())
    }
}

impl PermitKey {
    /// That of a server with this `key`.
    pub fn of(key: &SigningKey) -> Self {
        let derive = |context| blake3::derive_key(context, &key.sign(b"permits"));
        let lasting = derive("swarmcast permits");
        let key = std::array::from_fn(|index| lasting[index]);
        Self::Lasting { key, secret: derive("swarmcast dated permits") }
    }

    /// The key and the secret, as the edge is given them. The secret fills the block after a period's number.
    pub fn texts(self) -> Option<[String; 2]> {
        let Self::Lasting { key, secret } = self else { return None };
        Some([BASE64.encode(key), format!("{:-<58}", BASE64.encode(secret))])
    }

    /// What a tracker is given at `unix_s`. The edge accepts a period's permits in that one and the next, so
    /// they are issued half a period late, and the two clocks may differ by as much either way.
    pub fn dated(self, unix_s: u64) -> DatedPermitKey {
        if let Self::Dated(key) = self {
            return key;
        }
        let [_, secret] = self.texts().expect("it is an origin's");
        let period = unix_s.saturating_sub(PERIOD_S / 2) / PERIOD_S % 100_000;
        let block = format!("{period:05} {secret}").into_bytes();
        let mut state = MD5_START;
        compress(&mut state, &[block.try_into().expect("it fills a block")]);
        DatedPermitKey { state, is_odd: period % 2 == 1 }
    }

    /// It is the same at every renewal and at every tracker, so neither gives a lease a fresh allowance.
    /// One that `is_fast` needs more than two requests a second, since the edge allows only small objects.
    pub fn issue(self, (address, number): (SocketAddr, u32), is_fast: bool) -> Permit {
        let (holder, kinds) = match self {
            Self::Lasting { key, .. } => {
                (postcard::to_allocvec(&(key, address, number)), ['s', 'f'])
            }
            Self::Dated(key) => (
                postcard::to_allocvec(&(key, address, number)),
                if key.is_odd { ['u', 'h'] } else { ['t', 'g'] },
            ),
        };
        let hash = BASE64.encode(blake3::hash(&holder.expect("it has no sequence")).as_bytes());
        let name = format!("{}{}", kinds[usize::from(is_fast)], &hash[..NAME_LEN - 1]);
        let signature = match self {
            Self::Lasting { key, .. } => {
                BASE64.encode(Md5::digest(format!("{name} {}", BASE64.encode(key))))
            }
            Self::Dated(key) => BASE64.encode(key.sign(&name)),
        };
        Permit((name + &signature).into_bytes().try_into().expect("an MD5 takes 22 characters"))
    }
}

impl DatedPermitKey {
    /// The MD5 of its block and then `name`, with the padding of RFC 1321.
    fn sign(mut self, name: &str) -> Vec<u8> {
        let mut block = [0; BLOCK_LEN];
        block[..NAME_LEN].copy_from_slice(name.as_bytes());
        block[NAME_LEN] = 0x80;
        let bits = 8 * (BLOCK_LEN + NAME_LEN) as u64;
        block[BLOCK_LEN - size_of::<u64>()..].copy_from_slice(&bits.to_le_bytes());
        compress(&mut self.state, &[block]);
        self.state.map(u32::to_le_bytes).concat()
    }
}

impl From<Permit> for [u8; 32] {
    fn from(permit: Permit) -> Self {
        permit.0
    }
}
