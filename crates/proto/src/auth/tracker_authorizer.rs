//! A tracker checks a caller's pass once, and then remembers it by the caller's address.

use std::collections::HashMap;
use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;

use super::check_budget::CheckBudget;
use super::early_checks::EarlyChecks;
use super::holders::Holders;
use super::issuer::beginning_of;
use super::keeper_link::Note;
use super::keepers::{KeeperGroup, Keepers, Waiter};
use super::network::network_of;
use super::sighting::{Act, Sighting, TicketUse};
use super::ticket_uses::MEMORY;
use super::whereabouts::{Place, Whereabouts};
use super::{CredentialIssuer, CredentialVerifier, HolderKey, TicketChecker};
use crate::wire::{
    Challenge, Credential, CredentialProof, Denial, Message, SealedRequest, pass_fields,
};
use crate::{Instant, Net, Preparer, Ticket, TimeDelta};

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
    /// If its pass is sealed.
    key: Option<HolderKey>,
    /// Its pass names this caller's network as its holder's home.
    is_home: bool,
    expires_s: u64,
    /// See [`Credential::lapses_s`].
    lapses_s: u64,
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
            lapses_s: pass.lapses_s(),
            relay: *relay,
            seen: now,
        }
    }
}

fn id_of(pass: &Credential) -> [u8; 32] {
    *pass.signature.first_chunk().expect("a signature has 64 bytes")
}

/// An HLS player's ticket, which has been found good.
#[derive(Clone, Copy)]
pub(crate) struct CheckedTicket {
    hash: blake3::Hash,
    pub used: TicketUse,
    /// How long it had left when it was last shown.
    pub left: TimeDelta,
}

pub(crate) struct TrackerAuthorizer {
    pub verifier: CredentialVerifier,
    paid: bool,
    pub is_separate: bool,
    /// A separate tracker has one only on a paid stream.
    pub issuer: Option<CredentialIssuer>,
    authorized: HashMap<SocketAddr, Authorized>,
    /// The caller that is being answered, and its key if its request was made with that.
    caller: Option<(SocketAddr, Option<HolderKey>)>,
    holders: Holders,
    whereabouts: Whereabouts,
    keepers: Keepers,
    checks: CheckBudget,
    early_checks: EarlyChecks,
    next_sweep: Instant,
}

impl TrackerAuthorizer {
    pub fn new(verifier: CredentialVerifier, paid: bool, now: Instant) -> Self {
        let (authorized, checks) = (HashMap::new(), CheckBudget::new(now));
        Self {
            verifier,
            paid,
            is_separate: false,
            issuer: None,
            keepers: Keepers::new(),
            authorized,
            caller: None,
            holders: Holders::default(),
            whereabouts: Whereabouts::default(),
            checks,
            early_checks: EarlyChecks::default(),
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

    /// Opens tickets on other threads.
    pub fn preparer(&self) -> Preparer {
        let early_checks = self.early_checks.clone();
        Arc::new(move |datagram| early_checks.prepare(datagram))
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
        self.keepers.end_request();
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
                let pass = *peer.pass_id.first_chunk().expect("it has 32 bytes");
                let Authorized { ticket_id: ticket, holder, is_home, .. } = peer;
                let (network, act) = (network_of(from.ip()), Act::Show { pass, is_home });
                // We gave it the pass at its home, for which the keepers have been asked already.
                let waiter = (!is_home).then_some(Waiter { address: from, key: None });
                self.count_everywhere(now, Sighting { ticket, network, holder, act }, waiter)
                    .map(|()| peer)
            }
        };
        Some(match checked.and_then(may_use) {
            Ok(peer) => {
                self.caller = Some((from, peer.key));
                self.remember(from, Authorized { seen: now, ..peer });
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
            && peer.lapses_s > self.verifier.unix_s(now)
        {
            return Some(Ok(peer));
        }
        self.checks.take(now, from)?;
        let challenge = match self.is_separate {
            true => Challenge::SeparateTracker(cookie),
            false => Challenge::Tracker(cookie),
        };
        Some(self.verifier.inspect(now, shown, challenge).map(|()| {
            self.checks.note_good(from, &shown.pass.holder);
            let issuer = self.issuer.as_ref().filter(|_| shown.pass.is_sealed());
            Authorized::new(
                now,
                from,
                &shown.pass,
                issuer.and_then(|it| it.checker.key_with(&shown.pass.holder)),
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
    /// or we are too busy, or may not sign such a pass.
    pub fn exchange_sealed(
        &mut self,
        now: Instant,
        from: SocketAddr,
        cookie: u64,
        sealed: &SealedRequest,
    ) -> Option<Result<Credential, Denial>> {
        self.keepers.end_request();
        let (stream, issuer) = (self.verifier.stream, self.issuer.as_mut()?);
        let terms = (&stream, self.verifier.unix_s(now));
        self.checks.take(now, from)?;
        let mut opened = self.early_checks.open(&issuer.checker, (sealed, cookie), terms)?;
        let holding = (opened.id, beginning_of(&sealed.holder));
        if opened.claims == Err(Denial::Invalid) {
            opened.claims = self.holders.claims(holding, self.verifier.unix_s(now));
        }
        let home = issuer.note_caller(&sealed.holder, from.ip());
        self.caller = Some((from, Some(opened.key)));
        let pass = match issuer.checker.sign(&opened, (sealed.holder, home), terms) {
            Ok(pass) if pass.relay && self.is_separate => return None,
            Ok(pass) => pass,
            Err(why) => return Some(Err(why)),
        };
        if pass.paid && !pass.relay {
            let (holder, act) =
                (beginning_of(&pass.holder), Act::Exchange { expires_s: pass.expires_s });
            let sighting = Sighting { ticket: opened.id, network: home, holder, act };
            let waiter = Waiter { address: from, key: Some(opened.key) };
            if let Err(why) = self.count_everywhere(now, sighting, Some(waiter)) {
                return Some(Err(why));
            }
            self.holders.note(holding, pass.expires_s);
        }
        self.checks.note_good(from, &opened.id);
        self.remember(from, Authorized::new(now, from, &pass, Some(opened.key)));
        Some(Ok(pass))
    }

    /// Checks the ticket of an HLS player, unless it is the one that is `known`.
    /// There is none to return on a free stream. `None` means that it cannot be checked now.
    pub fn check_player(
        &mut self,
        now: Instant,
        from: IpAddr,
        shown: Option<&Ticket>,
        known: Option<CheckedTicket>,
    ) -> Option<Result<Option<CheckedTicket>, Denial>> {
        let Some(shown) = shown.filter(|_| self.paid) else {
            return Some(if self.paid { Err(Denial::Missing) } else { Ok(None) });
        };
        let (hash, unix_s) = (blake3::hash(shown.as_str().as_bytes()), self.verifier.unix_s(now));
        let expiry = match known.filter(|it| it.hash == hash) {
            Some(known) => {
                Some(known.used.expires_s).filter(|&it| it > unix_s).ok_or(Denial::Expired)
            }
            None => {
                self.checks.take(now, (from, 0).into())?;
                let claims = self.issuer.as_ref()?.checker.policy.check(
                    shown,
                    &self.verifier.stream,
                    unix_s,
                );
                claims
                    .map(|it| it.expires_s)
                    .inspect(|_| self.checks.note_good((from, 0).into(), hash.as_bytes()))
            }
        };
        Some(expiry.map(|expires_s| {
            let left = TimeDelta::secs((expires_s - unix_s).min(u32::MAX.into()) as i64);
            Some(CheckedTicket { hash, used: TicketUse::new(shown, expires_s, from), left })
        }))
    }

    /// Counts a ticket that is shown over HTTP. `None` means that its keepers have yet to answer.
    ///
    /// The first keeper counts it before anyone else, so that all allow the same five. See journal 1909.
    pub fn count_use(&mut self, now: Instant, used: TicketUse) -> Option<Result<(), Denial>> {
        let [exchange, show] = used.sightings();
        let goes_first = self.keepers.is_first(exchange.ticket);
        if self.keepers.has_refused(now, &exchange)
            || (goes_first && self.count(now, exchange).is_err())
        {
            return Some(Err(Denial::Shared));
        }
        self.keepers.ask_in_turn(now, exchange).then(|| {
            self.count(now, exchange)?;
            self.count_everywhere(now, show, None)
        })
    }

    /// Counts a use of a ticket here, and then has its keepers count it.
    fn count_everywhere(
        &mut self,
        now: Instant,
        sighting: Sighting,
        waiter: Option<Waiter>,
    ) -> Result<(), Denial> {
        if self.keepers.has_refused(now, &sighting) {
            return Err(Denial::Shared);
        }
        self.count(now, sighting).map(|()| self.keepers.ask(now, sighting, waiter))
    }

    fn count(&mut self, now: Instant, sighting: Sighting) -> Result<(), Denial> {
        let Sighting { ticket, network, holder, act } = sighting;
        match (act, &mut self.issuer) {
            (Act::Exchange { .. }, None) => Ok(()),
            (Act::Exchange { expires_s }, Some(issuer)) => {
                issuer.uses.note_exchange(now, (ticket, expires_s), holder, network)
            }
            (Act::Show { pass, is_home }, issuer) => {
                let home_seen = if is_home { now } else { Instant::LONG_AGO };
                let place = Place { network, seen: now, pass, home_seen };
                self.whereabouts.note(ticket, place, now - MEMORY)?;
                let home = is_home.then_some(network);
                issuer.iter_mut().for_each(|it| it.uses.note_use(now, ticket, holder, home));
                Ok(())
            }
        }
    }

    /// Lets a separate tracker issue passes, or stops it. Its counts outlast a new delegation.
    pub fn set_checker(&mut self, checker: Option<TicketChecker>) {
        let Some(checker) = checker else { return self.issuer = None };
        let new = || CredentialIssuer::new(checker.key.clone(), checker.policy.clone());
        let issuer = self.issuer.get_or_insert_with(new);
        issuer.checker = checker;
    }

    /// See [`Keepers::set_group`].
    pub fn set_keepers(&mut self, now: Instant, group: KeeperGroup, random: u32) {
        self.keepers.set_group(now, group, random);
    }

    /// Has questions under the other origin's `key` answered too.
    pub fn set_other_keepers_key(&mut self, key: Option<[u8; 32]>) {
        self.keepers.link.other_key = key;
    }

    /// See [`Keepers::holds`].
    pub fn holds(&mut self, to: SocketAddr, reply: &Message, token: u64) -> bool {
        self.keepers.holds(to, reply, token)
    }

    /// Whether the request that is being served, which is this `caller`'s, may yet be denied by another tracker.
    pub fn awaits_keeper(&self, caller: SocketAddr) -> bool {
        self.keepers.is_awaited_by(caller)
    }

    /// Takes another tracker's questions and answers.
    pub fn on_ticket_uses(
        &mut self,
        now: Instant,
        from: SocketAddr,
        (nonce, sealed): ([u8; 12], &[u8]),
        net: &mut impl Net,
    ) {
        let opened = self.keepers.link.open((now, self.verifier.unix_s(now)), nonce, sealed);
        let Some((notes, key)) = opened else { return };
        for note in notes {
            match note {
                Note::Ask(id, sighting) => {
                    let is_allowed = self.count(now, sighting).is_ok();
                    self.keepers.answer(now, (from, key), id, is_allowed);
                }
                Note::Answer { keeper, id, is_allowed } => {
                    self.keepers
                        .on_answer(now, (keeper, id), is_allowed, net)
                        .inspect(|it| self.uncount(it));
                }
            }
        }
    }

    /// A network that the keepers refuse must not take the place here of one that they allow.
    fn uncount(&mut self, &Sighting { ticket, network, act, .. }: &Sighting) {
        match act {
            Act::Exchange { .. } => {
                self.issuer.iter_mut().for_each(|it| it.uses.forget(ticket, network))
            }
            Act::Show { .. } => self.whereabouts.forget(ticket, network),
        }
    }

    /// When [`Self::on_timer`] must be called, if that is before the next tick.
    pub fn next_timer(&self) -> Instant {
        self.keepers.link.due()
    }

    pub fn on_timer(&mut self, now: Instant, net: &mut impl Net) {
        self.keepers.on_timer(now, self.verifier.unix_s(now), net);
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
            self.holders.forget_expired(self.verifier.unix_s(now));
            self.whereabouts.forget_before(now - MEMORY);
            if let Some(issuer) = &mut self.issuer {
                issuer.uses.forget_expired(self.verifier.unix_s(now));
            }
        }
    }
}
