//! A tracker checks a caller's pass once, and then remembers it by the caller's address.

use std::collections::HashMap;
use std::net::SocketAddr;

use super::{CredentialIssuer, CredentialVerifier};
use crate::token_bucket::TokenBucket;
use crate::wire::{Challenge, Credential, CredentialProof, CredentialRequest, Denial};
use crate::{Instant, IpPrefix, TimeDelta};

/// The most tickets and passes checked in a second. It is above the rate of joins in our largest
/// scenario, and below what one core can verify.
const CHECKS_PER_SEC: f32 = 6_000.0;
/// The most checks for one prefix in a burst. A prefix's count halves each second, so it can
/// sustain half this many a second.
const CHECKS_PER_PREFIX: f32 = 400.0;
const CHECK_BURST: f32 = CHECKS_PER_SEC / 20.0;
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
    verifier: CredentialVerifier,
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
        let Some(shown) = shown else { return Some(unproven(Denial::Missing)) };
        if let Some(peer) = self.authorized.get_mut(&from)
            && peer.holder == shown.pass.holder
            && peer.expires_s > self.verifier.unix_s(now)
        {
            peer.seen = now;
            return Some(Ok(peer.relay));
        }
        self.checks.take(now, from)?;
        if let Err(why) = self.verifier.inspect(now, shown, Challenge::Tracker(cookie)) {
            return Some(unproven(why));
        }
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
        let issuer = self.issuer.as_mut()?;
        self.checks.take(now, from)?;
        let outcome = issuer.exchange(now, from.ip(), credential_request, &self.verifier);
        Some(outcome.inspect(|pass| self.remember(now, from, pass)))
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

/// Rations signature checks, which are costly for us and free for a forger to ask for. The more
/// checks a prefix has had lately, the more tokens must be left in the bucket for it to get
/// another.
struct CheckBudget {
    bucket: TokenBucket,
    recent: HashMap<IpPrefix, f32>,
    since: Instant,
}

impl CheckBudget {
    fn new(now: Instant) -> Self {
        Self { bucket: TokenBucket::new(CHECK_BURST, now), recent: HashMap::new(), since: now }
    }

    fn take(&mut self, now: Instant, from: SocketAddr) -> Option<()> {
        if now - self.since >= TimeDelta::secs(1) {
            self.since = now;
            self.recent.values_mut().for_each(|count| *count /= 2.0);
            self.recent.retain(|_, count| *count >= 1.0);
        }
        let prefix = IpPrefix::of(from);
        let had = prefix.and_then(|prefix| self.recent.get(&prefix).copied()).unwrap_or(0.0);
        let reserved = CHECK_BURST * had / CHECKS_PER_PREFIX;
        (self.bucket.fill(now, CHECKS_PER_SEC, CHECK_BURST) >= reserved + 1.0).then(|| {
            self.bucket.take(1.0);
            self.recent.extend(prefix.map(|prefix| (prefix, had + 1.0)));
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Forgers in so many `prefixes` ask 100,000 times a second, and a newcomer every 10 ms.
    /// Returns the checks that each side got in two seconds.
    fn checks_beside(prefixes: i64) -> (usize, usize) {
        let (mut budget, mut got) = (CheckBudget::new(Instant::ZERO), (0, 0));
        for step in 0..200_000 {
            let now = Instant::ZERO + TimeDelta::micros(10 * step);
            let forger = ([64, 0, (step % prefixes) as u8, 1], 1).into();
            got.0 += budget.take(now, forger).iter().count();
            if step % 1_000 == 999 {
                let newcomer = ([65, 0, (step / 1_000) as u8, 1], 1).into();
                got.1 += budget.take(now, newcomer).iter().count();
            }
        }
        got
    }

    #[test]
    fn forgers_get_only_the_checks_that_newcomers_leave() {
        assert!(matches!(checks_beside(1), (..=600, 200)));
        let (forgers, newcomers) = checks_beside(250);
        assert!(forgers > 11_000 && newcomers >= 198, "{forgers}, {newcomers}");
    }
}
