//! Telling those who get no video that the broadcast has ended. See journals 348 and 354.

use std::collections::BTreeMap;
use std::net::SocketAddr;

use crate::wire::{AdmissionDecision, EdgeDecision, RequestHeader, TrackerMessage};
use crate::{Instant, Manifest, TimeDelta};

/// One who has been refused a lease is heard from again within this long, whatever it was told.
const LEASE_SILENCE: TimeDelta = TimeDelta::secs(10);
/// No viewer waits longer than this, whatever it was told.
const LONGEST_WAIT: TimeDelta = TimeDelta::secs(60);
/// Time for a request that is lost once, and for learning the time.
const MARGIN: TimeDelta = TimeDelta::secs(3);

/// A viewer that waits takes turns among up to this many servers: two origins and two trackers.
const MOST_SERVERS: i64 = 4;
/// No more than this many are told unasked. The rest hear when they next call.
const MOST_WAITERS: usize = 2_048;
/// So are this many of those who were let in. One may have left since, or be stalled, and would call too late.
const MOST_MEMBERS: usize = 256;
/// Each is told this often, against loss.
const NOTICES: u8 = 3;
/// That comes to about 300 kbit/s.
const NOTICES_PER_TICK: usize = 20;

/// One who has lately been answered.
struct Waiter {
    was_turned_away: bool,
    token: u64,
    rendition: u8,
    /// By then it will have called again, if it is still there.
    expires: Instant,
    told: u8,
}

pub(crate) struct Ending {
    /// The last manifest of each rendition, once the origin has published them.
    pub manifests: Vec<Manifest>,
    /// By then, all who were turned away before the end will have asked again.
    all_told: Instant,
    waiters: BTreeMap<SocketAddr, Waiter>,
    next_sweep: Instant,
}

impl Ending {
    pub fn new() -> Self {
        let (all_told, next_sweep) = (Instant::LONG_AGO, Instant::LONG_AGO);
        Self { manifests: Vec::new(), all_told, waiters: BTreeMap::new(), next_sweep }
    }

    /// Whether all who were turned away before the end have had their chance to hear of it.
    pub fn has_told_all(&self, now: Instant) -> bool {
        let is_owed = |it: &Waiter| it.was_turned_away || !self.manifests.is_empty();
        now >= self.all_told && !self.waiters.values().any(is_owed)
    }

    /// Notes a `reply` that is being sent. Nobody who comes after the end can keep the origin waiting.
    pub fn on_reply(
        &mut self,
        now: Instant,
        (to, asked): (SocketAddr, &RequestHeader),
        reply: &TrackerMessage,
    ) {
        use AdmissionDecision::{Full, NoPath, Queued, Shed};
        let wait = match reply {
            _ if !self.manifests.is_empty() => return,
            TrackerMessage::PeerResponse(it)
                if matches!(it.decision, Queued(_) | Full | NoPath | Shed) =>
            {
                Some(it.retry_after.min(LONGEST_WAIT))
            }
            TrackerMessage::EdgeResponse(it) if it.decision == EdgeDecision::Full => {
                Some(LEASE_SILENCE)
            }
            TrackerMessage::PeerResponse(_) | TrackerMessage::EdgeResponse(_) => None,
            _ => return,
        };
        let (most, expires) = match wait {
            Some(wait) => {
                self.all_told = self.all_told.max(now + wait + MARGIN);
                (MOST_WAITERS + MOST_MEMBERS, now + (wait + MARGIN) * MOST_SERVERS)
            }
            None => (MOST_MEMBERS, now + LONGEST_WAIT * 2),
        };
        self.sweep(now);
        if self.waiters.len() < most || self.waiters.contains_key(&to) {
            let RequestHeader { token, rendition, .. } = *asked;
            // One that is queued for the swarm may be answered about a lease too.
            let last = self.waiters.get(&to);
            let was_turned_away =
                wait.is_some() || last.is_some_and(|it| it.was_turned_away && now < self.all_told);
            let expires = last.map_or(expires, |it| expires.max(it.expires));
            self.waiters.insert(to, Waiter { was_turned_away, token, rendition, expires, told: 0 });
        }
    }

    fn sweep(&mut self, now: Instant) {
        if now >= self.next_sweep {
            self.next_sweep = now + MARGIN;
            self.waiters.retain(|_, it| now < it.expires);
        }
    }

    /// What to send unasked in this tick. A viewer's next call may be a minute away, and go elsewhere.
    pub fn poll_notices(&mut self, now: Instant) -> Vec<(SocketAddr, TrackerMessage)> {
        self.sweep(now);
        if self.manifests.is_empty() {
            return Vec::new();
        }
        let round = self.waiters.values().map(|it| it.told).min();
        let due = self.waiters.iter_mut().filter(|(_, it)| Some(it.told) == round);
        let due = Vec::from_iter(due.take(NOTICES_PER_TICK).map(|(&to, it)| {
            it.told += 1;
            (to, it.token, it.rendition)
        }));
        self.waiters.retain(|_, it| it.told < NOTICES);
        let notice = |(to, token, rendition)| Some((to, self.news(token, rendition)?));
        due.into_iter().filter_map(notice).collect()
    }

    /// The news for a viewer of `rendition`, if there is any.
    pub fn news(&self, token: u64, rendition: u8) -> Option<TrackerMessage> {
        let own = self.manifests.iter().find(|it| it.id.epoch.rendition == rendition);
        let manifest = own.or(self.manifests.first())?;
        Some(TrackerMessage::Ended(token, Box::new(manifest.clone())))
    }
}
