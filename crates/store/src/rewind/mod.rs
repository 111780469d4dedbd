//! Old video for viewers who rewind: leases on objects that are cut from the log. See `docs/spec/rewind.md`.
//!
//! It needs no running origin, since a replay outlasts the broadcast.

mod budget;
mod holds;
mod lease;
mod name;
mod partner;
mod plan;
mod players;
mod reply;
#[cfg(test)]
mod tests;
mod tickets;
mod watchers;

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};

use parking_lot::{Mutex, MutexGuard};
use swarmcast_node::Earmark;
use swarmcast_proto::{Instant, Manifest, Rate, SigningKey, TicketPolicy, TimeDelta};

pub use self::budget::LiveUse;
pub use self::budget::RewindBudget;
pub use self::name::KEY_PERIOD_S;
use self::name::{Namer, OldObject};
use self::partner::Partner;
pub use self::reply::{Paced, Refusal};
use self::tickets::TicketCounter;
pub use self::watchers::OldVideoAudience;
use self::watchers::Watchers;
use crate::log::{Archive, Past};
use crate::{Egress, clock};

/// An edge is taken to hold an object for this long after anyone was last sent there for it.
const CACHED_TIME: TimeDelta = TimeDelta::secs(1_800);

/// How to set up one stream's [`Rewind`].
pub struct RewindConfig {
    /// The stream's.
    pub key: SigningKey,
    /// The one from which an edge knows how objects' keys begin.
    pub server_key: SigningKey,
    /// Who may watch.
    pub tickets: TicketPolicy,
    /// Its video.
    pub archive: Archive,
    /// The server's.
    pub budget: RewindBudget,
    /// The server's.
    pub egress: Egress,
    /// The other origin's `HOST:PORT`, and the path to the stream there.
    pub partner: Option<(String, String)>,
    /// Viewers ask the other origin first.
    pub is_standby: bool,
}

/// Counts since the server started.
#[derive(Clone, Copy, Debug, Default)]
pub struct RewindStats {
    /// The bytes that viewers have been let fetch from the edge.
    pub edge_bytes: u64,
    /// And the objects.
    pub edge_requests: u64,
    /// The bytes that the origin has sent, to viewers or to the edge.
    pub sent_bytes: u64,
    /// The same, for all of the server's streams.
    pub all_sent_bytes: u64,
    /// Leases that there was no room for.
    pub refusals: u64,
    /// For how long all viewers together have watched, by an estimate.
    pub watched: TimeDelta,
}

/// One stream's old video. Clones share it.
#[derive(Clone)]
pub struct Rewind(Arc<Shared>);

struct Shared {
    key: SigningKey,
    namer: Namer,
    archive: Archive,
    budget: RewindBudget,
    egress: Egress,
    partner: Option<Partner>,
    is_standby: bool,
    is_active: AtomicBool,
    is_partner_active: AtomicBool,
    is_taken_down: AtomicBool,
    tickets: Mutex<TicketPolicy>,
    ticket_uses: Mutex<TicketCounter>,
    /// When each object was last leased on the edge.
    cached: Mutex<HashMap<OldObject, Instant>>,
    watchers: Mutex<Watchers>,
    edge_bytes: AtomicU64,
    edge_requests: AtomicU64,
    sent_bytes: AtomicU64,
    refusals: AtomicU64,
    earmark: Earmark,
}

impl Rewind {
    /// It reads nothing until it is first asked.
    pub fn new(config: RewindConfig) -> Self {
        let RewindConfig { key, server_key, tickets, archive, budget, egress, partner, is_standby } =
            config;
        let (is_active, is_partner_active, ticket_uses, cached) = Default::default();
        let [edge_bytes, edge_requests, sent_bytes, refusals] = Default::default();
        let earmark = Earmark::default();
        let egress = egress.earmarked(&earmark);
        Self(Arc::new(Shared {
            namer: Namer::new(&key, &server_key),
            partner: partner.map(|it| Partner::new(it, &key, budget.clone(), egress.clone())),
            tickets: tickets.into(),
            key,
            archive,
            budget,
            egress,
            is_standby,
            is_active,
            is_partner_active,
            is_taken_down: false.into(),
            ticket_uses,
            cached,
            watchers: Mutex::default(),
            edge_bytes,
            edge_requests,
            sent_bytes,
            refusals,
            earmark,
        }))
    }

    /// Its video.
    pub fn archive(&self) -> Archive {
        self.0.archive.clone()
    }

    /// What old video may take of the cap and of the edge's budget.
    pub fn budget(&self) -> &RewindBudget {
        &self.0.budget
    }

    /// Which tickets it accepts.
    pub fn tickets(&self) -> MutexGuard<'_, TicketPolicy> {
        self.0.tickets.lock()
    }

    /// The count of each ticket's uses.
    pub fn ticket_counter(&self) -> MutexGuard<'_, TicketCounter> {
        self.0.ticket_uses.lock()
    }

    /// Carries on from an `earlier` one of the same stream, so that no ticket gains addresses.
    pub fn take_ticket_count(&self, earlier: &Self) {
        self.ticket_counter().uses = std::mem::take(&mut earlier.ticket_counter().uses);
        self.ticket_counter().former_sellers = earlier.ticket_counter().former_sellers.clone();
    }

    /// Tickets that are in use stay good, whoever sold them.
    pub fn set_sellers(&self, sellers: &[swarmcast_proto::IssuerKey]) {
        let before = std::mem::replace(&mut self.tickets().issuers, sellers.into());
        let former = &mut self.ticket_counter().former_sellers;
        former.extend(before);
        former.retain(|it| !sellers.contains(it));
    }

    /// Says whether the stream is paid for.
    pub fn require_tickets(&self, is_required: bool) {
        self.tickets().required = is_required;
    }

    /// Gives viewers nothing more.
    pub fn take_down(&self) {
        self.0.is_taken_down.store(true, Relaxed);
    }

    /// Refuses a viewer's request if it has been [taken down](Self::take_down).
    pub fn check_offered(&self) -> Result<(), Refusal> {
        if self.0.is_taken_down.load(Relaxed) { Err(Refusal::NotHere) } else { Ok(()) }
    }

    /// Whether there is another origin.
    pub fn has_partner(&self) -> bool {
        self.0.partner.is_some()
    }

    /// Counts what its calls to the other origin cost.
    pub fn earmark(&self) -> &Earmark {
        &self.0.earmark
    }

    /// Who is watching. Call it about once a second.
    pub fn audience(&self) -> OldVideoAudience {
        self.0.watchers.lock().count(clock::now())
    }

    /// How it stands.
    pub fn stats(&self) -> RewindStats {
        RewindStats {
            edge_bytes: self.0.edge_bytes.load(Relaxed),
            edge_requests: self.0.edge_requests.load(Relaxed),
            sent_bytes: self.0.sent_bytes.load(Relaxed),
            all_sent_bytes: self.0.budget.sent_bytes(),
            refusals: self.0.refusals.load(Relaxed),
            watched: self.0.watchers.lock().watched,
        }
    }

    /// Says how the stream's running origin stands. Returns what live viewers may have of the edge's budget.
    pub fn note_live(
        &self,
        live: LiveUse,
        is_active: bool,
        is_partner_active: bool,
    ) -> Option<Rate> {
        self.0.is_active.store(is_active, Relaxed);
        self.0.is_partner_active.store(is_partner_active, Relaxed);
        self.0.partner.iter().for_each(Partner::keep_asking);
        self.0.budget.note_live(clock::now(), &self.0.key.stream(), live)
    }

    /// That origin runs no more.
    pub fn note_stop(&self) {
        self.0.is_active.store(false, Relaxed);
        self.0.is_partner_active.store(false, Relaxed);
        self.0.budget.note_stop(clock::now(), &self.0.key.stream());
        if let Some(cap) = self.0.egress.cap().filter(|_| self.0.budget.is_off_air()) {
            self.0.egress.set_stranger_budget(cap);
        }
    }

    /// Whether it knows what it has.
    pub fn is_ready(&self) -> bool {
        self.0.partner.iter().for_each(Partner::keep_asking);
        self.0.archive.is_loaded()
    }

    /// Whether the other origin may have video that has yet to be copied here.
    pub fn is_behind(&self) -> bool {
        self.0.archive.past() == Past::Behind
    }

    /// Whether `path` is one that a lease may have named.
    pub fn knows(&self, path: &str) -> bool {
        self.0.namer.object_at(path, clock::calendar_s()).is_some()
    }

    /// The object at `path`. It waits for the disk.
    pub fn object(&self, path: &str) -> Result<Paced, Refusal> {
        self.check_offered()?;
        let Shared { namer, archive, budget, .. } = &*self.0;
        let object @ OldObject { first, count, .. } =
            namer.object_at(path, clock::calendar_s()).ok_or(Refusal::NotHere)?;
        let entries = archive.index().entries(first, count).ok_or(Refusal::NotHere)?;
        let bytes = entries.iter().map(|it| u64::from(it.len)).sum();
        // The disk too is read no faster than this.
        let wait = budget.pace(clock::now(), bytes).ok_or(Refusal::Busy)?;
        let records = archive.read_records(first, count).map_err(|_| Refusal::NotHere)?;
        let last = records.last().and_then(|it| Manifest::of_record(it));
        if last.is_none_or(|it| OldObject::new(first, count, it.term()) != object) {
            return Err(Refusal::NotHere);
        }
        self.note_sent(bytes);
        Ok(Paced { body: records.concat(), wait })
    }

    /// Counts old video that has been sent.
    pub fn note_sent(&self, bytes: u64) {
        self.0.sent_bytes.fetch_add(bytes, Relaxed);
        self.0.budget.note_sent(bytes);
    }

    /// Answers the other origin's question of what has been granted here.
    pub fn tell_partner(&self, query: &str) -> Result<Vec<u8>, Refusal> {
        self.0.partner.as_ref().ok_or(Refusal::NotHere)?.answer(query)
    }
}
