//! A viewer's ticket, and then its pass and the key that makes the pass its own.

use super::{CredentialVerifier, PeerAuthorizer};
use crate::wire::{Challenge, Credential, CredentialProof, CredentialRequest};
use crate::{Instant, PeerKey, SigningKey, StreamKey, Ticket, TimeDelta};

/// How often a relay tells its children what it is.
const RELAY_PROOF_INTERVAL: TimeDelta = TimeDelta::secs(1);

#[derive(Clone)]
pub(crate) struct Credentials {
    ticket: Ticket,
    key: SigningKey,
    pass: Option<Credential>,
    /// Its date is set by the pass, so the viewer's own wall clock plays no part.
    verifier: CredentialVerifier,
    next_relay_proof: Instant,
}

impl Credentials {
    pub fn new(ticket: Ticket, stream: StreamKey, secret: &[u8; 32]) -> Self {
        let verifier = CredentialVerifier { stream, wall_clock: (0, Instant::ZERO) };
        let key = SigningKey::from_bytes(secret);
        Self { ticket, key, pass: None, verifier, next_relay_proof: Instant::LONG_AGO }
    }

    /// What to send to the origin, until it has sent a pass.
    pub fn credential_request(&self) -> Option<CredentialRequest> {
        let holder = self.key.stream().0;
        self.pass.is_none().then(|| CredentialRequest { holder, ticket: self.ticket.clone() })
    }

    /// Keeps a pass, if it is the first and the origin made it for us.
    pub fn take(&mut self, now: Instant, pass: Credential) -> bool {
        let ours = self.pass.is_none()
            && pass.holder == self.key.stream().0
            && self.verifier.is_genuine(&pass);
        if ours {
            (self.verifier.wall_clock, self.pass) = ((pass.issued_s, now), Some(pass));
        }
        ours
    }

    pub fn is_relay(&self) -> bool {
        self.pass.as_ref().is_some_and(|pass| pass.relay)
    }

    /// What checks our own children's passes, if the stream is paid for.
    pub fn authorizer(&self) -> Option<PeerAuthorizer> {
        self.pass
            .as_ref()
            .filter(|pass| pass.paid)
            .map(|_| PeerAuthorizer::new(self.verifier, true))
    }

    /// Whether the pass has expired. A free stream can be watched on, whatever the pass says.
    pub fn has_expired(&self, now: Instant) -> bool {
        let needed = self.pass.as_ref().filter(|pass| pass.paid || pass.relay);
        needed.is_some_and(|pass| pass.expires_s <= self.verifier.unix_s(now))
    }

    /// The pass, for the tracker that gave us `cookie`, if it has a reason to look.
    pub fn show_tracker(&self, cookie: u64) -> Option<Box<CredentialProof>> {
        let pass = self.pass.as_ref().filter(|pass| pass.paid || pass.relay)?;
        Some(self.show(pass, Challenge::Tracker(cookie)))
    }

    /// The pass, for the parent with this key, if it has a reason to look. On a free stream the
    /// origin speaks whether it has seen a relay's pass or not, so the relay goes on showing it.
    pub fn show_parent(
        &self,
        key: PeerKey,
        is_origin: bool,
        has_spoken: bool,
    ) -> Option<Box<CredentialProof>> {
        let pass = self
            .pass
            .as_ref()
            .filter(|pass| if pass.paid { !has_spoken } else { pass.relay && is_origin })?;
        Some(self.show(pass, Challenge::Parent(key)))
    }

    /// The pass, for all our children, if we are a relay with this connection `key` and it is time to.
    pub fn show_children(&mut self, now: Instant, key: PeerKey) -> Option<Box<CredentialProof>> {
        let pass = self.pass.as_ref().filter(|pass| pass.relay && now >= self.next_relay_proof)?;
        self.next_relay_proof = now + RELAY_PROOF_INTERVAL;
        Some(self.show(pass, Challenge::Relay(key)))
    }

    fn show(&self, pass: &Credential, challenge: Challenge) -> Box<CredentialProof> {
        let proof = self.key.sign(&challenge.signed_bytes());
        Box::new(CredentialProof { pass: pass.clone(), proof })
    }
}
