//! A tracker checks a caller's pass once, and then remembers it by the caller's address.

use std::collections::HashMap;
use std::net::{IpAddr, SocketAddr};

use super::check_budget::CheckBudget;
use super::issuer::{MEMORY, beginning_of, network_of};
use super::whereabouts::{Place, Whereabouts};
use super::{CredentialIssuer, CredentialVerifier, HolderKey};
use crate::wire::{Challenge, Credential, CredentialProof, Denial, SealedRequest, pass_fields};
use crate::{Instant, TimeDelta};

/// The most callers remembered. Once the table is full, a new pass is checked each time that it is
/// shown.
const MAX_AUTHORIZED: usize = 1 << 20;

#[derive(Clone, Copy)]
struct Authorized {
    /// How the signature of its pass begins.
    pass_id: [u8; 32],
    ticket_id: [u8; 8],
    /// How its holder's key begins.
    holder: [u8; 8],
    /// At an origin, if its pass is sealed.
    key: Option<HolderKey>,
    /// Its pass names this caller's network as its holder's home.
    is_home: bool,
    expires_s: u64,
    relay: bool,
    seen: Instant,
}

impl Authorized {
    fn new(now: Instant, from: SocketAddr, pass: &Credential, key: Option<HolderKey>) -> Self {
        let (key, Credential { expires_s, relay, .. }) = (key.filter(|_| pass.is_sealed()), pass);
        let here = key.map(|it| it.home_tag(network_of(from.ip())));
        Self {
            is_home: here.is_some_and(|it| pass.extensions.value(pass_fields::HOME) == Some(it)),
            pass_id: id_of(pass),
            ticket_id: pass.ticket_id(),
            holder: beginning_of(&pass.holder),
            key,
            expires_s: *expires_s,
            relay: *relay,
            seen: now,
        }
    }
}

fn id_of(pass: &Credential) -> [u8; 32] {
    *pass.signature.first_chunk().expect("a signature has 64 bytes")
}

pub(crate) struct TrackerAuthorizer {
    pub verifier: CredentialVerifier,
    paid: bool,
    /// Only the origin's tracker has one.
    pub issuer: Option<CredentialIssuer>,
    authorized: HashMap<SocketAddr, Authorized>,
    /// The caller that is being answered, and its key if its request was made with that.
    caller: Option<(SocketAddr, Option<HolderKey>)>,
    whereabouts: Whereabouts,
    checks: CheckBudget,
    next_sweep: Instant,
}

impl TrackerAuthorizer {
    pub fn new(verifier: CredentialVerifier, paid: bool, now: Instant) -> Self {
        let (authorized, checks) = (HashMap::new(), CheckBudget::new(now));
        Self {
            verifier,
            paid,
            issuer: None,
            authorized,
            caller: None,
            whereabouts: Whereabouts::default(),
            checks,
            next_sweep: now + MEMORY,
        }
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

    /// `tab` has called from the real address `ip`.
    pub fn note_tab(&mut self, now: Instant, tab: SocketAddr, ip: IpAddr) {
        self.checks.note_tab(now, tab, ip);
    }

    /// Checks a caller that has proved its address with `cookie`, in this `request`. `Ok` means that it may be
    /// answered, and says whether it is a relay. `None` means that the budget for checks is spent,
    /// and the caller will ask again.
    pub fn admit(
        &mut self,
        now: Instant,
        from: SocketAddr,
        cookie: u64,
        shown: Option<&CredentialProof>,
        request: &[u8],
    ) -> Option<Result<bool, Denial>> {
        self.caller = Some((from, None));
        // The holder of a pass from when the stream was free would serve anyone.
        let checked = match shown.filter(|it| it.pass.paid || !self.paid) {
            Some(shown) => self.check(now, from, cookie, shown)?,
            None => Err(Denial::Missing),
        };
        let may_use = |peer: Authorized| match peer.key {
            Some(key) if !key.has_made(request) => Err(Denial::Invalid),
            _ if peer.relay || !self.paid => Ok(peer),
            _ => {
                // A listener could draw this refusal at any other address, and pass it on.
                self.caller = Some((from, peer.key.filter(|_| peer.is_home)));
                let place = Place {
                    network: network_of(from.ip()),
                    seen: now,
                    pass: *peer.pass_id.first_chunk().expect("it has 32 bytes"),
                    home_seen: if peer.is_home { now } else { Instant::LONG_AGO },
                };
                self.whereabouts.note(peer.ticket_id, place, now - MEMORY).map(|()| peer)
            }
        };
        Some(match checked.and_then(may_use) {
            Ok(peer) => {
                self.caller = Some((from, peer.key));
                self.remember(from, Authorized { seen: now, ..peer });
                if let Some(issuer) = &mut self.issuer {
                    let home = peer.is_home.then(|| network_of(from.ip()));
                    issuer.note_use(now, peer.ticket_id, peer.holder, home);
                }
                Ok(peer.relay)
            }
            Err(why) if self.paid => Err(why),
            Err(_) => {
                self.authorized.remove(&from);
                Ok(false)
            }
        })
    }

    /// Checks a pass and its proof, unless that has been done for this address.
    fn check(
        &mut self,
        now: Instant,
        from: SocketAddr,
        cookie: u64,
        shown: &CredentialProof,
    ) -> Option<Result<Authorized, Denial>> {
        if let Some(&peer) = self.authorized.get(&from)
            && peer.pass_id == id_of(&shown.pass)
            && peer.expires_s > self.verifier.unix_s(now)
        {
            return Some(Ok(peer));
        }
        self.checks.take(now, from)?;
        let challenge = match self.issuer {
            Some(_) => Challenge::Tracker(cookie),
            None => Challenge::SeparateTracker(cookie),
        };
        Some(self.verifier.inspect(now, shown, challenge).map(|()| {
            self.checks.note_good(from, &shown.pass.holder);
            let issuer = self.issuer.as_ref().filter(|_| shown.pass.is_sealed());
            Authorized::new(
                now,
                from,
                &shown.pass,
                issuer.and_then(|it| it.key_with(&shown.pass.holder)),
            )
        }))
    }

    /// For how long the pass of a caller is still good, on a paid stream.
    pub fn time_left(&self, now: Instant, caller: SocketAddr) -> Option<TimeDelta> {
        let expires_s = self.authorized.get(&caller).filter(|_| self.paid)?.expires_s;
        let left_s = expires_s.saturating_sub(self.verifier.unix_s(now));
        Some(TimeDelta::secs(left_s.min(u32::MAX.into()) as i64))
    }

    /// What seals a message to this address, if anything is to.
    pub fn key_for(&self, to: SocketAddr) -> Option<HolderKey> {
        match self.caller {
            Some((caller, key)) if caller == to => key,
            _ => self.authorized.get(&to)?.key,
        }
    }

    pub fn is_authorized(&self, caller: SocketAddr) -> bool {
        !self.paid || self.authorized.contains_key(&caller)
    }

    /// A pass for a ticket that is sealed with the caller's `cookie`. `None` if it does not open,
    /// or we are too busy, or are not the origin.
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
        let key = issuer.key_with(&sealed.holder)?;
        let issuer = self.issuer.as_mut()?;
        self.caller = Some((from, Some(key)));
        let outcome = issuer.exchange(now, from.ip(), &credential_request, key, &self.verifier);
        Some(outcome.inspect(|pass| {
            self.checks.note_good(from, credential_request.ticket.as_str().as_bytes());
            self.remember(from, Authorized::new(now, from, pass, Some(key)));
        }))
    }

    fn remember(&mut self, from: SocketAddr, peer: Authorized) {
        if self.authorized.len() < MAX_AUTHORIZED || self.authorized.contains_key(&from) {
            self.authorized.insert(from, peer);
        }
    }

    pub fn tick(&mut self, now: Instant) {
        if now >= self.next_sweep {
            self.next_sweep = now + MEMORY;
            self.authorized.retain(|_, peer| now - peer.seen < MEMORY);
            self.whereabouts.forget_before(now - MEMORY);
            if let Some(issuer) = &mut self.issuer {
                issuer.forget_expired(self.verifier.unix_s(now));
            }
        }
    }
}
