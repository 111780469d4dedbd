//! Which STUN binding requests a tracker answers. See journal 43.
//!
//! A browser asks once for each connection, and then again every ten seconds for as long as that
//! lasts. In a crowd those keepalives would outnumber first requests several times over. Left
//! unanswered, they stop after half a minute, and the connection is none the worse.

use std::hash::{BuildHasher, RandomState};
use std::net::SocketAddr;

use rustc_hash::FxHashMap;
use swarmcast_proto::connection::ip_len;
use swarmcast_proto::webrtc::STUN_KEEPALIVE_SHARE;
use swarmcast_proto::{Instant, Rate, TimeDelta};

use super::stun::Binding;
use crate::Egress;
use crate::egress::{Account, Class};

/// Asking again this soon means that our answer was lost.
const GATHERING: TimeDelta = TimeDelta::secs(5);
/// A port is remembered for one to two of these after it last asked. Retries are at most 8 s apart.
const PERIOD: TimeDelta = TimeDelta::secs(12);
/// A flood shortens the period rather than fill the memory.
const MOST: usize = 1 << 21;

pub(super) struct StunServer {
    egress: Egress,
    /// What looks like a keepalive may be a port in new hands, so those are answered while they are few.
    keepalives: Egress,
    hasher: RandomState,
    /// When each port first asked.
    recent: FxHashMap<u64, Instant>,
    older: FxHashMap<u64, Instant>,
    period_ends: Instant,
}

impl StunServer {
    pub fn new(egress: Egress) -> Self {
        Self {
            keepalives: Egress::new(egress.cap().map(|cap| cap.scaled(STUN_KEEPALIVE_SHARE))),
            egress,
            hasher: RandomState::new(),
            recent: FxHashMap::default(),
            older: FxHashMap::default(),
            period_ends: Instant::LONG_AGO,
        }
    }

    /// Another, for a second socket, that shares this one's budgets.
    pub fn sibling(&self) -> Self {
        Self { keepalives: self.keepalives.clone(), ..Self::new(self.egress.clone()) }
    }

    pub fn set_cap(&self, cap: Rate) {
        self.keepalives.set_cap(cap.scaled(STUN_KEEPALIVE_SHARE));
    }

    /// The reply to a datagram that came `from` there, if it is a request and is to have one.
    pub fn reply(
        &mut self,
        now: Instant,
        from: SocketAddr,
        datagram: &[u8],
        is_welcome: impl FnOnce() -> bool,
    ) -> Option<Vec<u8>> {
        // Most go unanswered, and so need not be decoded.
        self.answers(now, from, ip_len(from, Binding::unsigned_reply_len(from)), is_welcome)
            .then(|| Binding::parse(datagram)?.reply(from, None))?
    }

    /// Whether to send a reply of `ip_len` bytes to a request that came `from` there.
    fn answers(
        &mut self,
        now: Instant,
        from: SocketAddr,
        ip_len: usize,
        is_welcome: impl FnOnce() -> bool,
    ) -> bool {
        if now >= self.period_ends || self.recent.len() == MOST {
            (self.older, self.period_ends) = (std::mem::take(&mut self.recent), now + PERIOD);
        }
        let port = self.hasher.hash_one(from);
        let first = self.recent.get(&port).or(self.older.get(&port)).copied().unwrap_or(now);
        let is_keepalive = now - first > GATHERING;
        let answers = (!is_keepalive || self.keepalives.take(now, ip_len))
            && is_welcome()
            && self.egress.admit(now, Account::new(Class::Stun, from), ip_len);
        // New ports are remembered only once answered, so the budget bounds the memory too.
        if answers || is_keepalive {
            self.recent.insert(port, first);
        }
        answers
    }
}

#[cfg(test)]
mod tests {
    use swarmcast_proto::Rate;

    use super::*;
    use crate::clock;

    #[test]
    fn new_connections_are_answered_however_many_old_ones_keep_asking() {
        const NEW_EACH_MS: u32 = 5;
        let mut stun_server = StunServer::new(Egress::new(Some(Rate::kbps(25_000))));
        let (began, mut answered) = (clock::now() + TimeDelta::secs(1), [0; 2]);
        for number in 0..60_000 * NEW_EACH_MS {
            let now = began + TimeDelta::millis((number / NEW_EACH_MS).into());
            for asker in (0..=number).rev().step_by(10_000 * NEW_EACH_MS as usize) {
                let from = (asker.to_be_bytes(), 1).into();
                answered[usize::from(asker != number)] +=
                    u32::from(stun_server.answers(now, from, 60, || true));
            }
        }
        assert_eq!(answered[0], 60_000 * NEW_EACH_MS);
        assert!((1..answered[0] / 10).contains(&answered[1]), "{answered:?}");
    }
}
