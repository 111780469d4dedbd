//! Which STUN binding requests a tracker answers. See journals 43 and 1172.
//!
//! A browser asks once for each connection, and then again every ten seconds for as long as that
//! lasts. In a crowd those keepalives would outnumber first requests several times over. So beyond
//! a few, each gets a reply that ends them, and the connection is none the worse.

use std::hash::{BuildHasher, RandomState};
use std::net::SocketAddr;

use rustc_hash::FxHashMap;
use swarmcast_proto::connection::ip_len;
use swarmcast_proto::webrtc::STUN_KEEPALIVE_SHARE;
use swarmcast_proto::{Instant, Rate, TimeDelta};

use super::stun::{Binding, address_reply, last_reply};
use crate::Egress;
use crate::egress::{Account, Class};

/// Asking again this soon means that our answer was lost.
const GATHERING: TimeDelta = TimeDelta::secs(5);
/// A port is remembered for one to two of these after it last asked. Retries are at most 8 s apart.
const PERIOD: TimeDelta = TimeDelta::secs(12);
/// A flood shortens the period rather than fill the memory.
const MOST: usize = 1 << 21;
/// About a thousand answers a second, which is all that they are worth in processor time.
const MOST_FOR_KEEPALIVES: Rate = Rate::kbps(500);

fn keepalive_budget(cap: Rate) -> Rate {
    cap.scaled(STUN_KEEPALIVE_SHARE).min(MOST_FOR_KEEPALIVES)
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Answer {
    Address,
    AskNoMore,
}

pub(super) struct StunServer {
    egress: Egress,
    /// What looks like a keepalive may be a port in new hands, so those are answered while they are few.
    keepalives: Egress,
    refused_keepalive: Instant,
    hasher: RandomState,
    /// When each port first asked.
    recent: FxHashMap<u64, Instant>,
    older: FxHashMap<u64, Instant>,
    most: usize,
    period_ends: Instant,
}

impl StunServer {
    pub fn new(egress: Egress) -> Self {
        Self {
            keepalives: Egress::new(egress.cap().map(keepalive_budget)),
            egress,
            refused_keepalive: Instant::LONG_AGO,
            hasher: RandomState::new(),
            recent: FxHashMap::default(),
            older: FxHashMap::default(),
            most: MOST,
            period_ends: Instant::LONG_AGO,
        }
    }

    /// One of so many others, each for a thread of its own, that share this one's budgets.
    pub fn sibling(&self, count: usize) -> Self {
        let egress = if count > 1 { self.egress.with_purse() } else { self.egress.clone() };
        Self { keepalives: self.keepalives.clone(), most: MOST / count, ..Self::new(egress) }
    }

    /// Call it after each batch of replies.
    pub fn report(&self, now: Instant) {
        self.egress.report(now);
    }

    pub fn set_cap(&self, cap: Rate) {
        self.keepalives.set_cap(keepalive_budget(cap));
    }

    /// The reply to a datagram that came `from` there, if it is a request and is to have one.
    /// It has been paid for.
    pub fn reply(
        &mut self,
        now: Instant,
        from: SocketAddr,
        datagram: &[u8],
        is_welcome: impl FnOnce() -> bool,
    ) -> Option<Vec<u8>> {
        // In a flood most go unanswered, and so need not be decoded.
        match self.answer(now, from, ip_len(from, Binding::unsigned_reply_len(from)), is_welcome)? {
            Answer::Address => address_reply(datagram, from),
            Answer::AskNoMore => last_reply(datagram),
        }
    }

    /// Which reply, of up to `ip_len` bytes, to send to a request that came `from` there.
    fn answer(
        &mut self,
        now: Instant,
        from: SocketAddr,
        ip_len: usize,
        is_welcome: impl FnOnce() -> bool,
    ) -> Option<Answer> {
        if now >= self.period_ends || self.recent.len() == self.most {
            (self.older, self.period_ends) = (std::mem::take(&mut self.recent), now + PERIOD);
        }
        let port = self.hasher.hash_one(from);
        let first = self.recent.get(&port).or(self.older.get(&port)).copied().unwrap_or(now);
        let is_keepalive = now - first > GATHERING;
        let answers = is_welcome() && self.egress.pay(now, Account::new(Class::Stun, from), ip_len);
        // New ports are remembered only once answered, so the budget bounds the memory too.
        if answers || is_keepalive {
            self.recent.insert(port, first);
        }
        let ends_them = answers && is_keepalive && !self.is_keepalive_affordable(now, ip_len);
        answers.then_some(if ends_them { Answer::AskNoMore } else { Answer::Address })
    }

    fn is_keepalive_affordable(&mut self, now: Instant, ip_len: usize) -> bool {
        // All threads share that budget, and it cannot refill within one batch.
        let is_affordable = now != self.refused_keepalive && self.keepalives.take(now, ip_len);
        if !is_affordable {
            self.refused_keepalive = now;
        }
        is_affordable
    }
}

#[cfg(test)]
mod tests {
    use swarmcast_proto::Rate;

    use super::*;
    use crate::clock;

    #[test]
    fn a_crowds_keepalives_are_ended_and_none_of_its_first_requests() {
        let mut server = StunServer::new(Egress::new(Some(Rate::kbps(25_000))));
        let began = clock::now() + TimeDelta::secs(1);
        let request = [&[0, 1, 0, 0, 0x21, 0x12, 0xa4, 0x42][..], &[7; 12]].concat();
        let mut ask = |after_s, port: u16| {
            let now = began + TimeDelta::secs(after_s) + TimeDelta::micros(200 * i64::from(port));
            server.reply(now, ([64, 0, 0, 1], port).into(), &request, || true).unwrap()
        };
        let addresses = Vec::from_iter((0..2_000).map(|port| ask(0, port)));
        let last = [&[1, 1, 0, 4], &request[4..], &[0x7f, 0xff, 0, 0]].concat();
        let ended = Vec::from_iter((0..2_000).filter(|&port| ask(10, port) == last));
        assert!(ended.len() > 1_800 && !addresses.contains(&last), "{}", ended.len());
    }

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
                    u32::from(stun_server.answer(now, from, 60, || true) == Some(Answer::Address));
            }
        }
        assert_eq!(answered[0], 60_000 * NEW_EACH_MS);
        assert!((1..answered[0] / 10).contains(&answered[1]), "{answered:?}");
    }
}
