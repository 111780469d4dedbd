//! The origin exchanges tickets for passes.

use std::collections::HashMap;
use std::net::IpAddr;

use super::first_seen::FirstSeen;
use super::{CredentialVerifier, HolderKey, TicketPolicy, seal};
use crate::wire::{Credential, CredentialRequest, Denial, SealedRequest, SignedExtensions};
use crate::{Instant, SigningKey, StreamKey};

/// A ticket works from this many networks: enough for one person's home and phone, and too few for
/// a ticket that has been published.
pub(super) const NETWORKS_PER_TICKET: usize = 5;
/// The most tickets whose use is tracked. Once the table is full, sharing is no longer detected.
const MAX_TICKETS: usize = 1 << 21;

struct Uses {
    expires_s: u64,
    networks: Vec<Use>,
}

struct Use {
    network: u64,
    /// How the key of the last holder there begins.
    holder: [u8; 8],
}

pub(crate) struct CredentialIssuer {
    key: SigningKey,
    pub policy: TicketPolicy,
    /// Where each ticket has been used, by its hash.
    uses: HashMap<[u8; 16], Uses>,
    first_seen: FirstSeen,
}

/// An IPv4 address, or the /64 within which an IPv6 host picks addresses at will.
pub(super) fn network_of(ip: IpAddr) -> u64 {
    match ip.to_canonical() {
        IpAddr::V4(ip) => ip.to_bits().into(),
        IpAddr::V6(ip) => (ip.to_bits() >> 64) as u64,
    }
}

impl CredentialIssuer {
    pub fn new(key: SigningKey, policy: TicketPolicy) -> Self {
        Self { key, policy, uses: HashMap::new(), first_seen: FirstSeen::default() }
    }

    /// Notes a sealed request in the name of `holder`, whether or not its address is proved.
    /// Returns the holder's home network.
    pub fn note_caller(&mut self, holder: &[u8; 32], from: IpAddr) -> u64 {
        let network = network_of(from);
        if self.policy.required { self.first_seen.note(holder, network) } else { network }
    }

    /// Checks a ticket and signs a pass for it. The viewer must already have proved that it is at
    /// `from`. It has a `key` if its request was sealed.
    pub(super) fn exchange(
        &mut self,
        now: Instant,
        from: IpAddr,
        CredentialRequest { holder, ticket }: &CredentialRequest,
        key: Option<HolderKey>,
        verifier: &CredentialVerifier,
    ) -> Result<Credential, Denial> {
        let (stream, issued_s) = (&verifier.stream, verifier.unix_s(now));
        let claims = ticket.check(stream, &self.policy.issuers, issued_s)?;
        let hash = blake3::hash(ticket.as_str().as_bytes());
        let id: [u8; 16] = *hash.as_bytes().first_chunk().expect("a hash has 32 bytes");
        let home = if key.is_some() { self.note_caller(holder, from) } else { network_of(from) };
        let mut extensions = SignedExtensions::default();
        if self.policy.required {
            let home_tag = key.map(|it| it.home_tag(home));
            let sealed = home_tag.as_ref().map(|it| (Credential::SEALED_TAG, &it[..]));
            for (tag, value) in [(Credential::TICKET_ID_TAG, &id[..8])].into_iter().chain(sealed) {
                extensions = extensions.with(tag, value).expect("they are short");
            }
        }
        if !claims.relay && self.policy.required && self.uses.len() < MAX_TICKETS {
            let unused = Uses { expires_s: claims.expires_s, networks: Vec::new() };
            self.uses.entry(id).or_insert(unused).add(home, holder)?;
        }
        let mut pass = Credential {
            holder: *holder,
            issued_s,
            expires_s: claims.expires_s,
            relay: claims.relay,
            paid: self.policy.required,
            extensions,
            signature: [0; 64],
        };
        pass.signature = self.key.sign(&pass.signed_bytes(stream));
        Ok(pass)
    }

    /// The request, if its holder sealed it to our key with this `cookie`.
    pub(super) fn open(&self, sealed: &SealedRequest, cookie: u64) -> Option<CredentialRequest> {
        seal::open(sealed, &self.key, cookie)
    }

    pub(super) fn key_with(&self, holder: &[u8; 32]) -> Option<HolderKey> {
        HolderKey::agree(&self.key, &StreamKey(*holder), holder)
    }

    pub(super) fn forget_expired(&mut self, unix_s: u64) {
        self.uses.retain(|_, uses| uses.expires_s > unix_s);
    }
}

impl Uses {
    /// A holder counts once, wherever its requests come from. Where its pass is shown is counted apart, and a
    /// listener can have it seal the ticket for any number of the listener's addresses. See journal 322.
    fn add(&mut self, network: u64, holder: &[u8; 32]) -> Result<(), Denial> {
        let holder = *holder.first_chunk().expect("a key has 32 bytes");
        if self.networks.iter().any(|it| it.holder == holder) {
            return Ok(());
        }
        self.networks.retain(|it| it.network != network);
        if self.networks.len() == NETWORKS_PER_TICKET {
            return Err(Denial::Shared);
        }
        self.networks.push(Use { network, holder });
        Ok(())
    }
}
