//! The parent's side of the handshake, and the limits on the time, memory and bytes that unproven
//! addresses can cost it. Under load it asks for a cookie before any costly cryptography, as
//! WireGuard does.

use std::collections::{BTreeMap, VecDeque};
use std::net::SocketAddr;

use super::cipher::{Cipher, SealedResponse};
use super::egress::Egress;
use super::outbox::ip_len;
use super::packet::{Handshake, Init, Parameters, RESPONSE_LEN, RETRY_LEN, Token};
use super::secrets::{Purpose, Secrets};
use super::shared_bucket::SharedBucket;
use super::table::{Connection, Slot, Table};
use crate::wire::Versions;
use crate::{ConnectionId, Instant, Rate, TimeDelta, UDP_OVERHEAD};

/// How long a connection may stay half open: enough for a whole handshake, and then for a few tries
/// at the first message.
const HALF_OPEN_LIFE: TimeDelta = TimeDelta::secs(5);
/// The most handshakes a second, and the most kept half open. See `journal/02-links.md`.
const MAX_HANDSHAKES: usize = 2_048;
/// The share of a cap for new responses, and the same again for retries and repeated responses.
const CAP_SHARE: f64 = 0.04;
/// However small the cap, a few viewers a second can connect.
const LEAST_BUDGET: Rate = Rate::kbps(8);
/// Without a cap, retries and repeated responses must still leave room on a weak uplink.
const UNCAPPED_BUDGET: Rate = Rate::kbps(200);

/// Identifies an Init. The address is included so that a response, which proves the address that it
/// was sent to, is never repeated to another.
type AttemptId = (SocketAddr, Token);

struct Recent {
    attempt: AttemptId,
    expires: Instant,
    /// The connection, while it is half open.
    unproven: Option<ConnectionId>,
}

pub(super) struct Responder {
    versions: Versions,
    /// The responses sent lately, to repeat if an Init is repeated.
    responses: BTreeMap<AttemptId, SealedResponse>,
    /// The keys of `responses`, oldest first.
    recent: VecDeque<Recent>,
    /// The most handshakes that are remembered, and that are answered in a second.
    limit: usize,
    /// New handshakes. Once it is half empty, only an Init with a valid cookie may take from it.
    handshakes: SharedBucket,
    /// Bytes for Retries and repeated responses.
    cheap_bytes: SharedBucket,
}

impl Responder {
    pub fn new(versions: Versions, max_connections: usize, cap: Option<Rate>) -> Self {
        let limit = max_connections.div_ceil(4).clamp(1, MAX_HANDSHAKES);
        let (handshakes, cheap_bytes) = Self::budgets(limit, cap);
        Self {
            versions,
            responses: BTreeMap::new(),
            recent: VecDeque::new(),
            limit,
            handshakes,
            cheap_bytes,
        }
    }

    pub fn set_cap(&mut self, cap: Rate) {
        (self.handshakes, self.cheap_bytes) = Self::budgets(self.limit, Some(cap));
    }

    fn budgets(limit: usize, cap: Option<Rate>) -> (SharedBucket, SharedBucket) {
        let budget = cap.map(|cap| cap.scaled(CAP_SHARE).max(LEAST_BUDGET).as_bytes_per_sec());
        let affordable =
            budget.map_or(u64::MAX, |bytes| bytes / (UDP_OVERHEAD + RESPONSE_LEN) as u64);
        let cheap_bytes = budget.unwrap_or(UNCAPPED_BUDGET.as_bytes_per_sec());
        (SharedBucket::full(affordable.min(limit as u64)), SharedBucket::full(cheap_bytes))
    }

    /// Returns whether an Init should go on to [`Self::answer`]. If not, it has been dropped, or
    /// answered cheaply with a Retry or with the response that it had before.
    pub fn admit(
        &mut self,
        from: SocketAddr,
        init: Init,
        secrets: &Secrets,
        egress: &mut Egress,
    ) -> bool {
        let (now, purpose) = (egress.now, Purpose::Init(init.token));
        if let Some(answer) = self.responses.get(&(from, init.token)) {
            if self.cheap_bytes.take(now, from, ip_len(from, RESPONSE_LEN)) {
                Handshake::Response(init.token, answer).send(from, egress);
            }
            return false;
        }
        if self.handshakes.is_over_half_full(now) || secrets.proves(now, from, purpose, init.cookie)
        {
            return self.handshakes.take(now, from, 1);
        }
        if self.cheap_bytes.take(now, from, ip_len(from, RETRY_LEN)) {
            Handshake::Retry(init.token, secrets.cookie(now, from, purpose)).send(from, egress);
        }
        false
    }

    /// Does the costly part of the handshake, sends the response, and leaves a half-open connection
    /// in `table`.
    pub fn answer<C: Cipher>(
        &mut self,
        from: SocketAddr,
        init: Init,
        cipher: &C,
        entropy: [u8; 32],
        table: &mut Table<C>,
        egress: &mut Egress,
    ) {
        let Some(id) = table.hold(from) else { return };
        let payload = Parameters { versions: self.versions, conn: id }.to_response(from);
        let Some((session, remote, answer)) = cipher.answer(entropy, init.sealed, payload) else {
            return table.release(id);
        };
        let remote = Parameters::from_init(remote);
        // An initiator of another version gets the response too, which tells it why it has failed.
        let unproven = self.versions.negotiate(remote.versions).is_ok().then_some(id);
        match unproven {
            Some(_) => {
                table.set(id, Slot::Keyed(Connection::new(session, from, remote.conn, false)))
            }
            None => table.release(id),
        }
        if self.recent.len() == self.limit {
            self.forget_oldest(table);
        }
        let (attempt, expires) = ((from, init.token), egress.now + HALF_OPEN_LIFE);
        self.responses.insert(attempt, answer);
        self.recent.push_back(Recent { attempt, expires, unproven });
        Handshake::Response(init.token, &answer).send(from, egress);
    }

    /// Notes that a connection is no longer half open, so that expiry will not release its id.
    pub fn settle(&mut self, id: ConnectionId) {
        if let Some(recent) = self.recent.iter_mut().rfind(|recent| recent.unproven == Some(id)) {
            recent.unproven = None;
        }
    }

    pub fn expire<C: Cipher>(&mut self, now: Instant, table: &mut Table<C>) {
        while self.recent.front().is_some_and(|oldest| oldest.expires <= now) {
            self.forget_oldest(table);
        }
        if self.recent.is_empty() {
            (self.responses, self.recent) = Default::default();
        }
    }

    pub fn next_timer(&self) -> Instant {
        self.recent.front().map_or(Instant::NEVER, |oldest| oldest.expires)
    }

    fn forget_oldest<C: Cipher>(&mut self, table: &mut Table<C>) {
        let Some(oldest) = self.recent.pop_front() else { return };
        self.responses.remove(&oldest.attempt);
        if let Some(id) = oldest.unproven {
            table.release(id);
        }
    }
}
