//! How many tickets and passes a tracker checks, and whose. See journals 183 and 573.
//!
//! A signature costs a forger nothing to offer, and a tracker some time to check. So the more checks
//! a prefix has had lately, the more it must leave for others. Only checks that were wasted, on
//! something bad or something just seen, have a fixed limit: a crowd in one prefix wastes none.

use std::collections::{HashMap, HashSet};
use std::net::{IpAddr, Ipv6Addr, SocketAddr};

use crate::token_bucket::TokenBucket;
use crate::{Instant, IpPrefix, TimeDelta};

/// Checks in a second, at most: above the joins of the biggest storm that we rehearse, and less
/// than one core can do.
const CHECKS_PER_SEC: f32 = 6_000.0;
const BURST: f32 = CHECKS_PER_SEC / 20.0;
/// The most that one prefix may waste at once. Counts halve each second, so it may go on at half of this.
const WASTED_PER_PREFIX: f32 = 400.0;
/// Beyond that, only its hosts that have wasted none lately have a check, and only up to this.
const WASTED_BY_NEW_HOSTS: f32 = WASTED_PER_PREFIX * 2.0;
/// The heaviest prefixes leave this share of the burst to lighter ones.
const MOST_LEFT: f32 = 0.5;

/// For how long a tab's real address is remembered. A tab that is not answered asks again sooner.
const TAB_MEMORY: TimeDelta = TimeDelta::secs(10);

/// A prefix's recent checks.
#[derive(Clone, Copy, Default)]
struct Counts {
    all: f32,
    wasted: f32,
}

pub(super) struct CheckBudget {
    bucket: TokenBucket,
    recent: HashMap<IpPrefix, Counts>,
    /// The hosts that have wasted a check since the counts last halved.
    wasters: HashSet<IpAddr>,
    /// The real addresses of tabs in wasteful prefixes, and when each last called.
    tabs: HashMap<SocketAddr, (IpAddr, Instant)>,
    /// Hashes of what has been found good since the counts last halved.
    seen: HashSet<blake3::Hash>,
    halved_at: Instant,
}

impl CheckBudget {
    pub fn new(now: Instant) -> Self {
        let (recent, wasters, tabs, seen) = Default::default();
        Self { bucket: TokenBucket::new(BURST, now), recent, wasters, tabs, seen, halved_at: now }
    }

    /// `tab` has called from the real address `ip`.
    pub fn note_tab(&mut self, now: Instant, tab: SocketAddr, ip: IpAddr) {
        let counts = IpPrefix::of(tab).and_then(|it| self.recent.get(&it));
        if counts.is_some_and(|it| it.wasted >= WASTED_PER_PREFIX / 4.0) {
            self.tabs.insert(tab, (ip, now));
        }
    }

    /// What tells a caller from others in its prefix. One machine has a whole /64, and any number of
    /// stand-ins. Those whose real address is not known count as one, since their /64 is their prefix.
    fn host_of(&self, caller: SocketAddr) -> IpAddr {
        match self.tabs.get(&caller).map_or(caller.ip(), |&(ip, _)| ip).to_canonical() {
            IpAddr::V6(ip) => Ipv6Addr::from_bits(ip.to_bits() >> 64 << 64).into(),
            ip => ip,
        }
    }

    /// Pays for a check, if `from` may have one. It counts as wasted until [`Self::note_good`].
    pub fn take(&mut self, now: Instant, from: SocketAddr) -> Option<()> {
        if now - self.halved_at >= TimeDelta::secs(1) {
            self.halved_at = now;
            self.seen.clear();
            self.wasters.clear();
            self.tabs.retain(|_, &mut (_, called)| now - called < TAB_MEMORY);
            self.recent.retain(|_, counts| {
                *counts = Counts { all: counts.all / 2.0, wasted: counts.wasted / 2.0 };
                counts.all >= 1.0
            });
        }
        let prefix = IpPrefix::of(from);
        let had = prefix.and_then(|it| self.recent.get(&it).copied()).unwrap_or_default();
        let left = BURST * (had.all / WASTED_PER_PREFIX).min(MOST_LEFT);
        let has_room = self.bucket.fill(now, CHECKS_PER_SEC, BURST) >= left + 1.0;
        let is_over = had.wasted + 1.0 >= WASTED_PER_PREFIX;
        let is_new_host = || !self.wasters.contains(&self.host_of(from));
        let may_waste = !is_over || (had.wasted + 1.0 < WASTED_BY_NEW_HOSTS && is_new_host());
        (has_room && may_waste).then(|| {
            self.wasters.insert(self.host_of(from));
            self.bucket.take(1.0);
            let counts = Counts { all: had.all + 1.0, wasted: had.wasted + 1.0 };
            self.recent.extend(prefix.map(|it| (it, counts)));
        })
    }

    /// The last check found a good ticket, or the holder's key of a good pass.
    pub fn note_good(&mut self, from: SocketAddr, checked: &[u8]) {
        if self.seen.insert(blake3::hash(checked))
            && let Some(counts) = IpPrefix::of(from).and_then(|it| self.recent.get_mut(&it))
        {
            counts.wasted -= 1.0;
            self.wasters.remove(&self.host_of(from));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Callers in so many `prefixes` ask 100,000 times a second, and a newcomer every 10 ms.
    /// `ticket` gives what the callers show at each step, if it is good.
    /// Returns the checks that each side got in two seconds.
    fn checks_beside(prefixes: i64, ticket: impl Fn(i64) -> Option<i64>) -> (usize, usize) {
        let (mut budget, mut got) = (CheckBudget::new(Instant::ZERO), (0, 0));
        for step in 0..200_000 {
            let now = Instant::ZERO + TimeDelta::micros(10 * step);
            let caller = ([64, 0, (step % prefixes) as u8, 1], 1).into();
            if budget.take(now, caller).is_some() {
                got.0 += 1;
                ticket(step).inspect(|it| budget.note_good(caller, &it.to_be_bytes()));
            }
            if step % 1_000 == 999 {
                let newcomer = ([65, 0, (step / 1_000) as u8, 1], 1).into();
                got.1 += budget.take(now, newcomer).iter().count();
            }
        }
        got
    }

    #[test]
    fn forgers_get_only_the_checks_that_newcomers_leave() {
        assert!(matches!(checks_beside(1, |_| None), (..=600, 200)));
        let (forgers, newcomers) = checks_beside(250, |_| None);
        assert!(forgers > 11_000 && newcomers >= 198, "{forgers}, {newcomers}");
    }

    #[test]
    fn a_crowd_in_one_prefix_gets_all_the_checks_that_others_leave() {
        assert!(matches!(checks_beside(1, Some), (11_800.., 200)));
    }

    #[test]
    fn showing_one_good_ticket_over_and_over_is_as_wasteful_as_forging() {
        assert!(matches!(checks_beside(1, |_| Some(0)), (..=602, 200)));
    }

    /// How many of 200 buyers have their tickets checked, while a `forger` in their prefix sends
    /// 100,000 a second.
    fn buyers_checked_beside(forger: impl Fn(i64) -> SocketAddr) -> usize {
        let (mut budget, mut checked) = (CheckBudget::new(Instant::ZERO), 0);
        for step in 0..400_000 {
            let now = Instant::ZERO + TimeDelta::micros(10 * step);
            budget.take(now, forger(step));
            let buyer = ([64, 0, 1, 10 + (step / 2_000) as u8], 1).into();
            if step % 2_000 == 1_999 && budget.take(now, buyer).is_some() {
                budget.note_good(buyer, &step.to_be_bytes());
                checked += 1;
            }
        }
        checked
    }

    #[test]
    fn a_forger_does_not_use_up_the_checks_of_its_carriers_other_addresses() {
        let checked = buyers_checked_beside(|step| ([64, 0, 1, 1], step as u16).into());
        assert!(checked >= 195, "{checked}");
    }

    #[test]
    fn nor_does_a_forger_with_hundreds_of_websockets() {
        let tab = |step| crate::webrtc::tab_address(&u128::to_be_bytes(step), [64, 0, 1, 1].into());
        let tabs: Vec<_> = (0..999).map(tab).collect();
        let checked = buyers_checked_beside(|step| tabs[step as usize % tabs.len()]);
        assert!(checked >= 195, "{checked} of 200 were checked");
    }

    #[test]
    fn nor_does_it_keep_out_browsers_at_other_addresses() {
        let tab = |secret, ip| (crate::webrtc::tab_address(&u128::to_be_bytes(secret), ip), ip);
        let forgers = Vec::from_iter((0..999).map(|it| tab(it, [64, 0, 1, 1].into())));
        let (mut budget, mut checked) = (CheckBudget::new(Instant::ZERO), 0);
        for step in 0..400_000 {
            let now = Instant::ZERO + TimeDelta::micros(10 * step);
            let (forger, ip) = forgers[step as usize % forgers.len()];
            budget.take(now, forger);
            budget.note_tab(now, forger, ip);
            if step % 2_000 == 1_999 {
                // Its first request only fetches a cookie.
                let (buyer, ip) = tab(step as u128, [64, 0, 1, 10 + (step / 2_000) as u8].into());
                budget.note_tab(now, buyer, ip);
                checked += budget.take(now, buyer).iter().count();
                budget.note_good(buyer, &step.to_be_bytes());
            }
        }
        assert!(checked >= 195, "{checked} of 200 were checked");
    }

    #[test]
    #[should_panic = "known issue"]
    fn nor_does_a_forger_keep_out_a_buyer_at_its_own_address() {
        let (mut budget, now) = (CheckBudget::new(Instant::ZERO), Instant::ZERO);
        let [forger, buyer] = [1, 2].map(|port| ([64, 0, 1, 1], port).into());
        for step in 0..900 {
            budget.take(now + TimeDelta::millis(step), forger);
        }
        let is_checked = budget.take(now + TimeDelta::millis(900), buyer).is_some();
        assert!(is_checked, "known issue: nothing tells the two apart");
    }
}
