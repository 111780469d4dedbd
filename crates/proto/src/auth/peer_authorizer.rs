//! A parent checks the pass of whoever connects. On a paid stream nobody is a child until then.

use std::collections::VecDeque;

use super::CredentialVerifier;
use crate::wire::{Challenge, CredentialProof, Denial};
use crate::{ConnectionId, Instant, Net, TimeDelta};

/// How long a new connection has to show a pass. Every report carries it until then, so this allows
/// for several losses in a row.
const PATIENCE: TimeDelta = TimeDelta::secs(2);
/// The most connections that may be waiting to show a pass, so that those with none cannot take
/// them all.
const MAX_WAITING: usize = 64;

#[derive(Clone, Copy)]
struct Authorized {
    expires_s: u64,
    relay: bool,
}

pub(crate) struct PeerAuthorizer {
    pub verifier: CredentialVerifier,
    paid: bool,
    /// Connections that have shown no pass yet, oldest first, each with when it was accepted.
    waiting: VecDeque<(ConnectionId, Instant)>,
    /// By connection.
    authorized: Vec<Option<Authorized>>,
    /// A pass has been refused as expired. Honest viewers show none that is, so our date may be wrong.
    pub doubts_date: bool,
}

impl PeerAuthorizer {
    pub fn new(verifier: CredentialVerifier, paid: bool) -> Self {
        Self {
            verifier,
            paid,
            waiting: VecDeque::new(),
            authorized: Vec::new(),
            doubts_date: false,
        }
    }

    /// Notes a new connection. Returns whether it must show a pass before it becomes a child.
    pub fn holds(&mut self, now: Instant, conn: ConnectionId) -> bool {
        self.waiting.extend(self.paid.then_some((conn, now)));
        self.paid
    }

    /// Checks a pass, unless this connection has shown one that lasts as long. Returns whether it is good.
    pub fn check(
        &mut self,
        now: Instant,
        conn: ConnectionId,
        shown: &CredentialProof,
        net: &impl Net,
    ) -> bool {
        if self.pass_of(conn).is_none_or(|it| it.expires_s < shown.pass.expires_s) {
            // The holder of a pass from when the stream was free would serve anyone.
            if self.paid && !shown.pass.paid {
                return false;
            }
            if let Err(why) = self.verifier.inspect(now, shown, Challenge::Parent(net.key())) {
                self.doubts_date |= why == Denial::Expired;
                return false;
            }
            self.forget(conn);
            let peer = Authorized { expires_s: shown.pass.expires_s, relay: shown.pass.relay };
            let index = usize::from(conn.0);
            self.authorized.resize(self.authorized.len().max(index + 1), None);
            self.authorized[index] = Some(peer);
        }
        true
    }

    fn pass_of(&self, conn: ConnectionId) -> Option<Authorized> {
        *self.authorized.get(usize::from(conn.0))?
    }

    pub fn is_waiting(&self, conn: ConnectionId) -> bool {
        self.waiting.iter().any(|&(waiting, _)| waiting == conn)
    }

    /// The connections that have yet to show a pass.
    pub fn waiting(&self) -> impl Iterator<Item = ConnectionId> {
        self.waiting.iter().map(|&(conn, _)| conn)
    }

    pub fn is_relay(&self, conn: ConnectionId) -> bool {
        self.pass_of(conn).is_some_and(|peer| peer.relay)
    }

    pub fn forget(&mut self, conn: ConnectionId) {
        self.waiting.retain(|&(waiting, _)| waiting != conn);
        self.authorized.get_mut(usize::from(conn.0)).map(Option::take);
    }

    /// The connections to close: those that have waited too long, and those whose pass has run out.
    pub fn to_close(&self, now: Instant) -> Vec<ConnectionId> {
        let excess = self.waiting.len().saturating_sub(MAX_WAITING);
        let idle = (self.waiting.iter().enumerate())
            .take_while(|&(index, &(_, since))| index < excess || now - since > PATIENCE)
            .map(|(_, &(conn, _))| conn);
        let unix_s = self.verifier.unix_s(now);
        let all = (0..self.authorized.len()).map(|index| ConnectionId(index as u16));
        let has_expired = |&conn: &_| self.pass_of(conn).is_some_and(|it| it.expires_s <= unix_s);
        idle.chain(all.filter(has_expired)).collect()
    }
}
