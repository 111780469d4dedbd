//! A tracker checks a caller's pass once, and then remembers it by the caller's address.

use std::collections::HashMap;
use std::net::SocketAddr;

use super::check_budget::CheckBudget;
use super::{CredentialIssuer, CredentialVerifier};
use crate::wire::{
    Challenge, Credential, CredentialProof, CredentialRequest, Denial, SealedRequest,
};
use crate::{Instant, TimeDelta};

/// The most callers remembered. Once the table is full, a new pass is checked each time that it is
/// shown.
const MAX_AUTHORIZED: usize = 1 << 20;
/// How long a silent caller is remembered. It is longer than any interval between a viewer's
/// requests.
const MEMORY: TimeDelta = TimeDelta::secs(90);

struct Authorized {
    holder: [u8; 32],
    expires_s: u64,
    relay: bool,
    seen: Instant,
}

pub(crate) struct TrackerAuthorizer {
    pub verifier: CredentialVerifier,
    paid: bool,
    /// Only the origin's tracker has one.
    pub issuer: Option<CredentialIssuer>,
    authorized: HashMap<SocketAddr, Authorized>,
    checks: CheckBudget,
    next_sweep: Instant,
}

impl TrackerAuthorizer {
    pub fn new(verifier: CredentialVerifier, paid: bool, now: Instant) -> Self {
        let (authorized, checks) = (HashMap::new(), CheckBudget::new(now));
        Self { verifier, paid, issuer: None, authorized, checks, next_sweep: now + MEMORY }
    }

    pub fn is_paid(&self) -> bool {
        self.paid
    }

    /// A pass that was accepted on other terms must be checked again.
    pub fn set_paid(&mut self, paid: bool) {
        if std::mem::replace(&mut self.paid, paid) != paid {
            self.authorized.clear();
        }
    }

    /// Pays for checking some other signature from a caller that has proved its address, if the
    /// budget has room.
    pub fn may_check(&mut self, now: Instant, from: SocketAddr) -> bool {
        self.checks.take(now, from).is_some()
    }

    /// Checks a caller that has proved its address with `cookie`. `Ok` means that it may be
    /// answered, and says whether it is a relay. `None` means that the budget for checks is spent,
    /// and the caller will ask again.
    pub fn admit(
        &mut self,
        now: Instant,
        from: SocketAddr,
        cookie: u64,
        shown: Option<&CredentialProof>,
    ) -> Option<Result<bool, Denial>> {
        let unproven = |why| if self.paid { Err(why) } else { Ok(false) };
        // The holder of a pass from when the stream was free would serve anyone.
        let shown = shown.filter(|it| it.pass.paid || !self.paid);
        let Some(shown) = shown else { return Some(unproven(Denial::Missing)) };
        if let Some(peer) = self.authorized.get_mut(&from)
            && peer.holder == shown.pass.holder
            && peer.expires_s > self.verifier.unix_s(now)
        {
            peer.seen = now;
            return Some(Ok(peer.relay));
        }
        self.checks.take(now, from)?;
        // Release 0.3 shows a pass to a separate tracker as it does to an origin.
        let challenges = [Challenge::SeparateTracker(cookie), Challenge::Tracker(cookie)];
        let challenges = &challenges[usize::from(self.issuer.is_some())..];
        if let Err(why) = self.verifier.inspect_any(now, shown, challenges) {
            return Some(unproven(why));
        }
        self.checks.note_good(from, &shown.pass.holder);
        self.remember(now, from, &shown.pass);
        Some(Ok(shown.pass.relay))
    }

    pub fn is_authorized(&self, caller: SocketAddr) -> bool {
        !self.paid || self.authorized.contains_key(&caller)
    }

    /// A pass for a ticket. `None` if we are too busy, or are not the origin.
    pub fn exchange(
        &mut self,
        now: Instant,
        from: SocketAddr,
        credential_request: &CredentialRequest,
    ) -> Option<Result<Credential, Denial>> {
        self.issuer.as_ref()?;
        self.checks.take(now, from)?;
        self.issue(now, from, credential_request)
    }

    /// The same for a ticket that is sealed with the caller's `cookie`. `None` too if it does not open.
    pub fn exchange_sealed(
        &mut self,
        now: Instant,
        from: SocketAddr,
        cookie: u64,
        sealed: &SealedRequest,
    ) -> Option<Result<Credential, Denial>> {
        let issuer = self.issuer.as_ref()?;
        self.checks.take(now, from)?;
        let credential_request = issuer.open(sealed, cookie)?;
        self.issue(now, from, &credential_request)
    }

    fn issue(
        &mut self,
        now: Instant,
        from: SocketAddr,
        credential_request: &CredentialRequest,
    ) -> Option<Result<Credential, Denial>> {
        let issuer = self.issuer.as_mut()?;
        let outcome = issuer.exchange(now, from.ip(), credential_request, &self.verifier);
        Some(outcome.inspect(|pass| {
            self.checks.note_good(from, credential_request.ticket.as_str().as_bytes());
            self.remember(now, from, pass);
        }))
    }

    fn remember(&mut self, now: Instant, from: SocketAddr, pass: &Credential) {
        if self.authorized.len() < MAX_AUTHORIZED {
            let Credential { holder, expires_s, relay, .. } = *pass;
            self.authorized.insert(from, Authorized { holder, expires_s, relay, seen: now });
        }
    }

    pub fn tick(&mut self, now: Instant) {
        if now >= self.next_sweep {
            self.next_sweep = now + MEMORY;
            self.authorized.retain(|_, peer| now - peer.seen < MEMORY);
            if let Some(issuer) = &mut self.issuer {
                issuer.forget_expired(self.verifier.unix_s(now));
            }
        }
    }
}
