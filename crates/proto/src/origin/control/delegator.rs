//! What the origin of a paid stream lends to its trackers, so that they can issue passes. See journal 1133.

use std::net::SocketAddr;

use super::message::PassTerms;
use crate::auth::KeeperGroup;
use crate::wire::Delegation;
use crate::{IssuerKey, SigningKey};

/// Delegations and the keepers' key are replaced this often, in seconds. A delegation lasts for one more such period.
const PERIOD_S: u64 = 300;

pub(super) struct Delegator {
    pub key: SigningKey,
    pub issuers: Vec<IssuerKey>,
    pub groups: Vec<crate::StreamKey>,
    /// It differs at every start.
    pub secret: [u8; 32],
}

/// What a tracker is known by among the keepers. It outlasts a restart.
pub(super) fn keeper_name(name: &str) -> u32 {
    let hash = blake3::hash(name.as_bytes());
    u32::from_be_bytes(*hash.as_bytes().first_chunk().expect("a hash has 32 bytes"))
}

impl Delegator {
    /// Its key also changes whenever one of the trackers' keys is `withdrawn`.
    pub fn group(
        &self,
        members: Vec<(u32, SocketAddr)>,
        withdrawn: &[u32],
        unix_s: u64,
    ) -> KeeperGroup {
        let mut hasher = blake3::Hasher::new_keyed(&self.secret);
        hasher.update(&(unix_s / PERIOD_S).to_be_bytes());
        withdrawn.iter().for_each(|id| _ = hasher.update(&id.to_be_bytes()));
        KeeperGroup { key: hasher.finalize().into(), members, own: None }
    }

    /// Signs a tracker's `delegation` afresh, if that is due.
    pub fn terms(
        &self,
        delegation: &mut Delegation,
        keepers: KeeperGroup,
        unix_s: u64,
    ) -> PassTerms {
        let expires_s = (unix_s / PERIOD_S + 2) * PERIOD_S;
        if delegation.expires_s != expires_s {
            *delegation = Delegation::sign(delegation.key, expires_s, &self.key);
        }
        let issuers = self.issuers.iter().map(|it| it.0).collect();
        PassTerms {
            delegation: *delegation,
            issuers,
            groups: self.groups.iter().map(|it| it.0).collect(),
            keepers,
        }
    }
}
