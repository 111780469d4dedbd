//! What a separate tracker shows to an origin, to prove that it is the broadcaster's.

use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

use crate::SigningKey;

const FIRST_WORD: &str = "swarmcast-tracker-key";

/// The public part of a [`TrackerKey`]. An origin derives the secret from it, and so keeps no list.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(super) struct KeyClaims {
    /// Zero for a key that an origin has sent to an address given as `--tracker`.
    pub id: u32,
    pub expires_s: u64,
    /// The name that its holder may be listed under. A leading `*` stands for anything.
    pub names: String,
}

impl KeyClaims {
    pub fn allows(&self, name: &str) -> bool {
        self.names.strip_prefix('*').map_or(self.names == name, |end| name.ends_with(end))
    }

    pub fn key(self, master: &[u8; 32]) -> TrackerKey {
        let mut hasher = blake3::Hasher::new_keyed(master);
        hasher.update(&self.id.to_be_bytes()).update(&self.expires_s.to_be_bytes());
        TrackerKey { secret: hasher.update(self.names.as_bytes()).finalize().into(), claims: self }
    }
}

/// A secret that lets a machine act as one of a stream's trackers. It can sign nothing.
#[derive(Clone, Serialize, Deserialize)]
pub struct TrackerKey {
    pub(super) claims: KeyClaims,
    secret: [u8; 32],
}

/// A signature is deterministic and secret, so both origins derive the same.
pub(super) fn master_of(key: &SigningKey) -> [u8; 32] {
    blake3::derive_key("swarmcast tracker keys", &key.sign(b"tracker keys"))
}

impl TrackerKey {
    /// A key for trackers called `names`, which is a `HOST:PORT` that may begin with `*`. It can be
    /// withdrawn by its `id`, and expires at `expires_s` Unix seconds.
    pub fn mint(stream: &SigningKey, names: &str, id: u32, expires_s: u64) -> Self {
        KeyClaims { id: id.max(1), expires_s, names: names.into() }.key(&master_of(stream))
    }

    /// What it is withdrawn by.
    pub fn id(&self) -> u32 {
        self.claims.id
    }

    /// The one name that it is for, unless it is for many.
    pub fn name(&self) -> Option<&str> {
        Some(&*self.claims.names).filter(|it| !it.starts_with('*'))
    }

    /// Proves the key to whoever can derive it. Hashes compare in constant time.
    pub(super) fn proof(&self, nonce: u64) -> blake3::Hash {
        blake3::keyed_hash(&self.secret, &nonce.to_be_bytes())
    }
}

impl fmt::Display for TrackerKey {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (KeyClaims { id, expires_s, names }, secret) = (&self.claims, self.secret);
        write!(f, "{FIRST_WORD} {id:08x} {expires_s} {names} {}", blake3::Hash::from(secret))
    }
}

/// Some text is not a [`TrackerKey`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct MalformedTrackerKey;

impl FromStr for TrackerKey {
    type Err = MalformedTrackerKey;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let parse = || {
            let [FIRST_WORD, id, expires_s, names, secret] =
                Vec::from_iter(text.split_whitespace())[..]
            else {
                return None;
            };
            let (id, expires_s) = (u32::from_str_radix(id, 16).ok()?, expires_s.parse().ok()?);
            let secret = blake3::Hash::from_hex(secret).ok()?.into();
            (names.len() <= u8::MAX.into())
                .then(|| Self { claims: KeyClaims { id, expires_s, names: names.into() }, secret })
        };
        parse().ok_or(MalformedTrackerKey)
    }
}
