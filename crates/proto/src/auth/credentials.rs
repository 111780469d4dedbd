//! A viewer's side of authorisation: its ticket, the pass that the origin gives for it, and the key
//! with which it proves that the pass is its own.
//!
//! Whether the stream is paid for can change when the origin restarts. Its signed time says which,
//! and a pass that was given on other terms is replaced. See journal 314.

use std::cell::Cell;

use super::{CredentialVerifier, HolderKey, seal, ticket_id};
use crate::wire::{
    Challenge, Credential, CredentialProof, Delegation, Message, RequestHeader, SealedReply,
    SignedTime, TrackerMessage, pass_fields,
};
use crate::{Instant, PeerKey, SigningKey, StreamKey, Ticket, TimeDelta};

/// How often a relay proves to its children that it is one.
const RELAY_PROOF_INTERVAL: TimeDelta = TimeDelta::secs(1);
/// The least time between new keys. Each takes one of the ticket's networks, which the origin frees twice as often.
const NEW_KEY_INTERVAL: TimeDelta = TimeDelta::secs(600);
/// The least time between requests for a new key's pass, since anyone on the path can prompt them.
const NEW_PASS_PAUSE: TimeDelta = TimeDelta::millis(250);
/// A pass that a tracker signed is replaced this many seconds before it lapses, and up to 17 minutes
/// more, so that a crowd that came together does not call together.
const RENEWAL_MARGIN_S: u64 = 300;
/// For this long, every report shows our parents the pass for a new ticket.
const NEW_PASS_SHOWING: TimeDelta = TimeDelta::secs(1);
/// A viewer deals with no more trackers than this at once. A relay may deal with all.
const MOST_DELEGATES: usize = 40;

/// A separate tracker's key, which stands in for the stream's wherever we use that tracker's cookie.
#[derive(Clone)]
struct Delegate {
    cookie: u64,
    delegation: Delegation,
    holder_key: Option<HolderKey>,
}

/// A key that is to replace ours, so that the network which we are on now becomes our home. See journal 807.
#[derive(Clone)]
struct NextKey {
    secret: [u8; 32],
    /// When its pass may next be asked for.
    due: Instant,
}

/// What one of our keys shares with one server's.
#[derive(Clone, Copy)]
struct Agreement {
    between: [StreamKey; 2],
    holder_key: HolderKey,
    ticket_key: [u8; 32],
}

impl Agreement {
    /// `None` if `server` is no public key at all.
    fn new(key: &SigningKey, server: StreamKey) -> Option<Self> {
        let (holder_key, ticket_key) =
            HolderKey::agree_with_ticket_key(key, &server, &key.stream().0)?;
        Some(Self { between: [key.stream(), server], holder_key, ticket_key })
    }
}

#[derive(Clone)]
pub(crate) struct Credentials {
    /// The latest. It is the costliest step of a join, whose request is made several times.
    agreement: Cell<Option<Agreement>>,
    ticket: Ticket,
    /// How many we have had before it.
    renewals: u16,
    /// Its id, if it has replaced another.
    new_ticket: Option<[u8; 8]>,
    /// While this is set, parents are shown the pass that came then.
    new_pass_at: Option<Instant>,
    key: SigningKey,
    holder_key: Option<HolderKey>,
    /// The newest first.
    delegates: Vec<Delegate>,
    next_key: NextKey,
    /// Our pass will soon lapse, though our ticket will not, or it is for an earlier ticket.
    is_renewing: bool,
    pass: Option<Credential>,
    /// Whether the stream is paid for, by the last word that the origin signed.
    is_paid: Option<bool>,
    /// The origin has refused our ticket, but its stream is free.
    goes_without: bool,
    /// Its clock is set from the pass's time of issue, so the viewer's own wall clock plays no
    /// part.
    verifier: CredentialVerifier,
    next_relay_proof: Instant,
}

impl NextKey {
    fn after(secret: &[u8; 32], due: Instant) -> Self {
        Self { secret: blake3::derive_key("swarmcast next holder", secret), due }
    }
}

impl Credentials {
    pub fn new(ticket: Ticket, stream: StreamKey, secret: &[u8; 32]) -> Self {
        let verifier = CredentialVerifier { stream, wall_clock: (0, Instant::ZERO) };
        let key = SigningKey::from_bytes(secret);
        let agreement = Agreement::new(&key, stream);
        let next_relay_proof = Instant::LONG_AGO;
        let (pass, is_paid, goes_without) = Default::default();
        Self {
            ticket,
            renewals: 0,
            new_ticket: None,
            new_pass_at: None,
            key,
            holder_key: agreement.map(|it| it.holder_key),
            agreement: agreement.into(),
            delegates: Vec::new(),
            is_renewing: false,
            next_key: NextKey::after(secret, Instant::LONG_AGO),
            pass,
            is_paid,
            goes_without,
            verifier,
            next_relay_proof,
        }
    }

    /// Our pass serves until we have one for this `ticket`.
    pub fn renew(&mut self, ticket: Ticket) {
        self.renewals = self.renewals.wrapping_add(1);
        (self.new_ticket, self.ticket) = (Some(ticket_id(&ticket)), ticket);
    }

    fn is_for_earlier_ticket(&self, pass: &Credential) -> bool {
        let ids = self.new_ticket.zip(pass.extensions.value(pass_fields::TICKET_ID));
        ids.is_some_and(|(ours, its)| ours != its)
    }

    /// Whether we have yet to get a pass on the stream's present terms.
    pub fn wants_pass(&self) -> bool {
        !self.goes_without
            && self
                .pass
                .as_ref()
                .is_none_or(|pass| Some(pass.paid) != self.is_paid || self.is_renewing)
    }

    /// What to send to the origin whose cookie is in `header`, while we want a pass.
    pub fn request(&self, header: RequestHeader) -> Option<TrackerMessage> {
        self.wants_pass().then(|| self.sealed_request(&self.key, header))?
    }

    /// Takes the key of the tracker that gave us `cookie`. Returns whether it is news.
    pub fn on_delegation(&mut self, now: Instant, cookie: u64, delegation: Delegation) -> bool {
        let known = self.delegates.iter().find(|it| it.delegation == delegation);
        let is_news = self.delegate(cookie).is_none_or(|it| it.delegation != delegation)
            && self.verifier.unix_s(now) < delegation.expires_s
            && (known.is_some() || delegation.is_signed_by(&self.verifier.stream));
        if is_news {
            let holder_key =
                known.map_or_else(|| self.key_with(delegation.key), |it| it.holder_key);
            self.delegates.truncate(MOST_DELEGATES - 1);
            self.delegates.insert(0, Delegate { cookie, delegation, holder_key });
        }
        is_news
    }

    fn delegate(&self, cookie: u64) -> Option<&Delegate> {
        self.delegates.iter().find(|it| it.cookie == cookie)
    }

    fn key_with(&self, server: [u8; 32]) -> Option<HolderKey> {
        self.agree(&self.key, StreamKey(server)).map(|it| it.holder_key)
    }

    fn agree(&self, key: &SigningKey, server: StreamKey) -> Option<Agreement> {
        let known = self.agreement.get().filter(|it| it.between == [key.stream(), server]);
        self.agreement.set(known.or_else(|| Agreement::new(key, server)));
        self.agreement.get()
    }

    /// Whether we must have the signed time before we ask the server that gave us `cookie` for a
    /// pass. Without the date, a delegation that was stolen long ago would seem good.
    pub fn awaits_time(&self, cookie: u64) -> bool {
        self.is_paid.is_none() && self.delegate(cookie).is_some()
    }

    /// Forgets delegations that have expired. Returns whether it has just become time to renew our pass.
    pub fn tick(&mut self, now: Instant) -> bool {
        let unix_s = self.verifier.unix_s(now);
        self.delegates.retain(|it| unix_s < it.delegation.expires_s);
        self.new_pass_at.take_if(|at| now - *at > NEW_PASS_SHOWING);
        let is_due = |pass: &Credential| {
            let margin_s = RENEWAL_MARGIN_S + 4 * u64::from(pass.holder[0]);
            pass.lapses_s() < pass.expires_s.min(unix_s + margin_s)
                || self.is_for_earlier_ticket(pass)
        };
        let is_new = !self.is_renewing && self.pass_in_use().is_some_and(is_due);
        self.is_renewing |= is_new;
        is_new
    }

    /// What to send to an origin that seems to have refused our pass at this network, if it is time to.
    /// The refusal may be forged, so we keep our pass until we have the new one.
    pub fn request_new_home(
        &mut self,
        now: Instant,
        header: RequestHeader,
    ) -> Option<TrackerMessage> {
        self.mac_key(header.cookie).filter(|_| now >= self.next_key.due)?;
        self.next_key.due = now + NEW_PASS_PAUSE;
        self.sealed_request(&SigningKey::from_bytes(&self.next_key.secret), header)
    }

    fn sealed_request(&self, key: &SigningKey, header: RequestHeader) -> Option<TrackerMessage> {
        let delegate = self.delegate(header.cookie).filter(|_| self.is_paid());
        let server = delegate.map_or(self.verifier.stream, |it| StreamKey(it.delegation.key));
        let sealed = seal::seal_with(
            &self.ticket,
            self.renewals,
            key.stream().0,
            &self.agree(key, server)?.ticket_key,
            header.cookie,
        );
        // That is of no use here, and the longest ticket needs the room for its tag.
        let header = RequestHeader { ipv6_address: None, ..header };
        Some(TrackerMessage::SealedRequest(header, Box::new(sealed)))
    }

    /// Keeps a pass, if we want one and the origin signed it for our key. Returns whether it was kept.
    pub fn take(&mut self, now: Instant, pass: Credential) -> bool {
        if self.pass.is_some() && pass.holder != self.key.stream().0 {
            return self.take_for_next_key(now, pass);
        }
        let is_for_new_ticket = !self.is_for_earlier_ticket(&pass)
            && self.pass.as_ref().is_some_and(|it| self.is_for_earlier_ticket(it));
        // An earlier pass of ours can be replayed, so only the first may say what the terms are.
        let ours = self.wants_pass()
            && (self.pass.is_none() || Some(pass.paid) == self.is_paid)
            && pass.holder == self.key.stream().0
            && (!self.is_renewing
                || is_for_new_ticket
                || self.pass.as_ref().is_none_or(|it| it.lapses_s() < pass.lapses_s()))
            && self.verifier.is_genuine(&pass);
        if ours {
            // Only an origin's word counts for the date and the terms.
            if !pass.extensions.has(pass_fields::DELEGATION) {
                (self.verifier.wall_clock, self.is_paid) = ((pass.issued_s, now), Some(pass.paid));
            }
            (self.pass, self.is_renewing) = (Some(pass), false);
            self.new_pass_at = is_for_new_ticket.then_some(now);
        }
        ours
    }

    fn take_for_next_key(&mut self, now: Instant, pass: Credential) -> bool {
        let key = SigningKey::from_bytes(&self.next_key.secret);
        let ours =
            pass.holder == key.stream().0 && pass.is_sealed() && self.verifier.is_genuine(&pass);
        if ours {
            self.next_key = NextKey::after(&self.next_key.secret, now + NEW_KEY_INTERVAL);
            (self.key, self.pass, self.is_renewing) = (key, Some(pass), false);
            self.holder_key = self.key_with(self.verifier.stream.0);
            for index in 0..self.delegates.len() {
                self.delegates[index].holder_key =
                    self.key_with(self.delegates[index].delegation.key);
            }
        }
        ours
    }

    /// Follows a fresh signed time. It has the origin's wall clock if, and only if, the stream is paid for.
    pub fn on_time(&mut self, now: Instant, time: &SignedTime) {
        self.on_date(now, time.wall_clock());
    }

    pub(super) fn on_date(&mut self, now: Instant, wall_clock: Option<u64>) {
        self.is_paid = Some(wall_clock.is_some());
        if let Some(unix_s) = wall_clock {
            (self.verifier.wall_clock, self.goes_without) = ((unix_s, now), false);
            self.delegates.retain(|it| unix_s < it.delegation.expires_s);
        }
    }

    /// Our ticket has been refused. Returns whether we can watch all the same, since the stream is free.
    pub fn go_without(&mut self) -> bool {
        self.goes_without = self.is_paid == Some(false);
        self.pass.take_if(|_| self.goes_without);
        self.goes_without
    }

    pub fn is_relay(&self) -> bool {
        self.pass.as_ref().is_some_and(|pass| pass.relay)
    }

    /// What checks our own children's passes, if the stream is paid for.
    pub fn verifier(&self) -> Option<CredentialVerifier> {
        self.is_paid().then_some(self.verifier)
    }

    fn is_paid(&self) -> bool {
        self.is_paid == Some(true)
    }

    /// The pass, if it serves a purpose: to watch a paid stream, or to act as a relay.
    fn pass_in_use(&self) -> Option<&Credential> {
        self.pass.as_ref().filter(|pass| if self.is_paid() { pass.paid } else { pass.relay })
    }

    /// Whether the pass has expired and we need one. A pass for an earlier ticket says nothing of ours.
    pub fn has_expired(&self, now: Instant) -> bool {
        let pass = self.pass_in_use().filter(|pass| !self.is_for_earlier_ticket(pass));
        pass.is_some_and(|pass| pass.expires_s <= self.verifier.unix_s(now))
    }

    /// What adds a MAC to our requests to the server that gave us `cookie`, if our pass calls for one.
    pub fn mac_key(&self, cookie: u64) -> Option<HolderKey> {
        let key = self.delegate(cookie).map_or(self.holder_key, |it| it.holder_key);
        key.filter(|_| self.pass_in_use().is_some_and(Credential::is_sealed))
    }

    pub fn open(&self, sealed: &SealedReply) -> Option<TrackerMessage> {
        let keys = self.delegates.iter().map(|it| it.holder_key).chain([self.holder_key]);
        keys.flatten().find_map(|key| key.open(sealed))
    }

    /// Whether an origin would have sealed `reply`, so that it is forged or out of date.
    pub fn expects_sealed(&self, reply: &TrackerMessage) -> bool {
        match reply {
            TrackerMessage::Denied(..) => true,
            TrackerMessage::PeerResponse(_) | TrackerMessage::EdgeResponse(_) => {
                self.wants_pass() || (self.is_paid() && self.mac_key(0).is_some())
            }
            _ => false,
        }
    }

    /// A proof of our pass for the origin that gave us `cookie`, if the stream is paid for or we
    /// are a relay.
    pub fn show_tracker(&self, cookie: u64) -> Option<Box<CredentialProof>> {
        Some(self.show(self.pass_in_use()?, Challenge::Tracker(cookie)))
    }

    /// The same for a separate tracker.
    pub fn show_separate_tracker(&self, cookie: u64) -> Option<Box<CredentialProof>> {
        Some(self.show(self.pass_in_use()?, Challenge::SeparateTracker(cookie)))
    }

    /// A `request` for the server that gave us `cookie`, with our pass and a MAC if it needs those.
    pub fn write(&self, request: TrackerMessage, cookie: u64, is_separate: bool) -> Message {
        let shown = match request {
            TrackerMessage::SealedRequest(..) => None,
            _ if is_separate => self.show_separate_tracker(cookie),
            _ => self.show_tracker(cookie),
        };
        let Some(shown) = shown else { return request.write() };
        let mut payload = TrackerMessage::WithCredential(shown, Box::new(request)).write();
        self.mac_key(cookie).inspect(|key| key.add_mac(&mut payload));
        payload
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
        let is_due =
            if self.is_paid() { !has_spoken || self.new_pass_at.is_some() } else { is_origin };
        Some(self.show(self.pass_in_use().filter(|_| is_due)?, Challenge::Parent(key)))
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
