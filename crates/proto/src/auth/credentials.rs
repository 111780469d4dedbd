//! A viewer's side of authorisation: its ticket, the pass that the origin gives for it, and the key
//! with which it proves that the pass is its own.

use super::{CredentialVerifier, PeerAuthorizer};
use crate::wire::{Challenge, Credential, CredentialProof, CredentialRequest};
use crate::{Instant, PeerKey, SigningKey, StreamKey, Ticket, TimeDelta};

/// How often a relay proves to its children that it is one.
const RELAY_PROOF_INTERVAL: TimeDelta = TimeDelta::secs(1);

#[derive(Clone)]
pub(crate) struct Credentials {
    ticket: Ticket,
    key: SigningKey,
    pass: Option<Credential>,
    /// Its clock is set from the pass's time of issue, so the viewer's own wall clock plays no
    /// part.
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

    /// Keeps a pass, if we have none yet and the origin signed it for our key. Returns whether it
    /// was kept.
    pub fn take(&mut self, now: Instant, pass: Credential) -> bool {
        let ours = self.pass.is_none()
            && pass.holder == self.key.stream().0
            && self.verifier.is_genuine(&pass);
        if ours {
            (self.verifier.wall_clock, self.pass) = ((pass.issued_s, now), Some(pass));
        }
        ours
    }

    /// Follows the origin's signed wall clock, which may have been corrected since it issued the
    /// pass. The `authorizer` that checks our children's passes follows it too.
    pub fn set_wall_clock(
        &mut self,
        now: Instant,
        unix_s: u64,
        authorizer: Option<&mut PeerAuthorizer>,
    ) {
        self.verifier.wall_clock = (unix_s, now);
        authorizer.into_iter().for_each(|authorizer| authorizer.verifier = self.verifier);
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

    /// Whether the pass has expired and we need one: to watch a paid stream, or to act as a relay.
    pub fn has_expired(&self, now: Instant) -> bool {
        let needed = self.pass.as_ref().filter(|pass| pass.paid || pass.relay);
        needed.is_some_and(|pass| pass.expires_s <= self.verifier.unix_s(now))
    }

    /// A proof of our pass for the tracker that gave us `cookie`, if the stream is paid for or we
    /// are a relay.
    pub fn show_tracker(&self, cookie: u64) -> Option<Box<CredentialProof>> {
        let pass = self.pass.as_ref().filter(|pass| pass.paid || pass.relay)?;
        Some(self.show(pass, Challenge::Tracker(cookie)))
    }

    /// A proof of our pass for the parent with this key, if it needs one.
    ///
    /// On a paid stream a parent sends nothing until it has accepted the pass, so we stop once it
    /// `has_spoken`. On a free stream only a relay shows a pass, and only to the origin. It never
    /// stops, because no reply shows that the pass has arrived.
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

    /// A proof of our pass for all our children, if we are a relay and one is due. `key` is our own
    /// connection key.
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
