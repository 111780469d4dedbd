//! Which public addresses a browser may send ICE checks to. See journal 282.
//!
//! A browser sends about 14 kB to candidates that never answer, and a peer can name anyone's.
//! So a candidate is taken on trust only if a tracker has seen the peer in its prefix. Honest peers
//! have others too: in the other version of IP, or passed on by a neighbour. Those are rationed,
//! and a call that succeeds gives its ration back.

use std::net::SocketAddr;

use super::{Candidate, Description, LanPolicy};
use crate::Instant;
use crate::prefix::{IpPrefix, Principal, is_public};
use crate::token_bucket::TokenBucket;

/// Someone who has a ration of candidates.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Party {
    /// The prefix that would get the checks.
    Target(IpPrefix),
    /// Whoever we have only the word of.
    Source(Principal),
}

impl Party {
    /// How many a second, and how many at once. A browser calls up to twelve parents together.
    fn ration(self) -> (f32, f32) {
        match self {
            Self::Target(_) => (0.125, 12.0),
            Self::Source(_) => (0.5, 24.0),
        }
    }
}

/// Whose description it is, and how it came.
#[derive(Clone, Copy)]
pub struct Call {
    /// Whom it is said to be from.
    pub peer: SocketAddr,
    /// Who passed it on.
    pub via: SocketAddr,
    /// Otherwise it answers an offer of ours.
    pub is_offer: bool,
}

/// One browser's rations. They are few, and maps would add kilobytes to the player's download.
#[derive(Default)]
pub struct CheckQuota {
    /// Those that are full are not kept.
    rations: Vec<(Party, TokenBucket)>,
    /// What has been taken for each peer whose call has not yet opened.
    taken: Vec<(SocketAddr, Party)>,
    /// Trackers see us in another prefix than our UDP comes from. They may be behind a proxy that
    /// hides every peer's.
    is_misplaced: bool,
}

fn public_address(candidate: &Candidate) -> Option<SocketAddr> {
    let address = SocketAddr::new(candidate.host.parse().ok()?, candidate.port);
    is_public(address).then_some(address)
}

impl CheckQuota {
    /// Our own end of a connection is ready.
    pub fn on_described(&mut self, policy: &LanPolicy, ours: &Description) {
        let mut addresses = ours.candidates.iter().filter_map(public_address).peekable();
        if addresses.peek().is_some() {
            self.is_misplaced = !addresses.any(|it| policy.home.contains(it));
        }
    }

    /// Removes the public `candidates` that the browser is not to check.
    pub fn vet(
        &mut self,
        now: Instant,
        policy: &LanPolicy,
        Call { peer, via, is_offer }: Call,
        candidates: &mut Vec<Candidate>,
    ) {
        self.rations.retain_mut(|(party, ration)| {
            let (per_sec, burst) = party.ration();
            ration.fill(now, per_sec, burst) < burst
        });
        if policy.trackers.contains(&peer) {
            return;
        }
        let (is_by_tracker, seen_in) = (policy.trackers.contains(&via), IpPrefix::of(peer));
        let source = Party::Source(Principal::of(if is_by_tracker { peer } else { via }));
        let mut has_version = [false; 2];
        candidates.retain(|candidate| {
            let Some(address) = public_address(candidate) else { return true };
            let Some(prefix) = IpPrefix::of(address) else { return true };
            if is_by_tracker && seen_in == Some(prefix) {
                return true;
            }
            // Anyone can send an offer, whereas we choose whom to call.
            let is_belied =
                seen_in.is_some_and(|it| it != prefix && it.is_ipv4() == prefix.is_ipv4());
            if is_belied && is_offer && !self.is_misplaced {
                return false;
            }
            let is_first = address == peer
                || !std::mem::replace(&mut has_version[usize::from(prefix.is_ipv4())], true);
            let parties = [source, Party::Target(prefix)];
            let parties = &parties[..if policy.home.contains(address) { 1 } else { 2 }];
            is_first && self.take(now, peer, parties)
        });
    }

    fn ration_of(&mut self, party: Party) -> Option<&mut TokenBucket> {
        self.rations.iter_mut().find(|(owner, _)| *owner == party).map(|(_, ration)| ration)
    }

    /// Takes one from the ration of each of the `parties`, or none.
    fn take(&mut self, now: Instant, peer: SocketAddr, parties: &[Party]) -> bool {
        if parties.iter().any(|&party| self.ration_of(party).is_some_and(|it| it.level() < 1.0)) {
            return false;
        }
        for &party in parties {
            match self.ration_of(party) {
                Some(ration) => ration.take(1.0),
                None => self.rations.push((party, TokenBucket::new(party.ration().1 - 1.0, now))),
            }
            self.taken.push((peer, party));
        }
        true
    }

    /// The channel to `peer` has opened.
    pub fn on_open(&mut self, peer: SocketAddr) {
        for (party, ration) in &mut self.rations {
            let count = self.taken.iter().filter(|&&it| it == (peer, *party)).count();
            ration.take(-(count as f32));
        }
        self.on_hang_up(peer);
    }

    /// The call with `peer` has ended.
    pub fn on_hang_up(&mut self, peer: SocketAddr) {
        self.taken.retain(|&(caller, _)| caller != peer);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::TimeDelta;
    use crate::webrtc::tab_address;

    const TRACKER: &str = "64.0.1.1:7350";
    const NEIGHBOUR: &str = "64.0.4.1:5000";
    const HOME: &str = "64.0.2.1";
    const CALLER: &str = "64.0.3.1";
    const BYSTANDER: &str = "64.0.9.9";
    const IPV6: &str = "2001:db8::1";

    #[derive(Default)]
    struct Browser {
        quota: CheckQuota,
        now: Instant,
    }

    fn policy() -> LanPolicy {
        let mut policy =
            LanPolicy { trackers: vec![TRACKER.parse().unwrap()], ..Default::default() };
        policy.home.note(tab(HOME));
        policy
    }

    fn tab(ip: &str) -> SocketAddr {
        tab_address(&[1; 16], ip.parse().unwrap())
    }

    fn candidates(hosts: &[&str]) -> Vec<Candidate> {
        hosts.iter().map(|&host| Candidate { host: host.into(), port: 5_000 }).collect()
    }

    impl Browser {
        /// How many of the `hosts` it would check.
        fn checks(&mut self, peer: SocketAddr, via: &str, is_offer: bool, hosts: &[&str]) -> usize {
            let (call, mut kept) =
                (Call { peer, via: via.parse().unwrap(), is_offer }, candidates(hosts));
            self.quota.vet(self.now, &policy(), call, &mut kept);
            kept.len()
        }
    }

    #[test]
    fn an_offer_cannot_name_another_prefix_than_its_sender_was_seen_in() {
        for via in [TRACKER, NEIGHBOUR] {
            let hosts = [BYSTANDER, "::ffff:64.0.9.9"];
            assert_eq!(Browser::default().checks(tab(CALLER), via, true, &hosts), 0);
        }
    }

    #[test]
    fn no_lie_aims_more_than_a_trickle_of_checks_at_a_bystander() {
        let lies = [
            (tab(IPV6), TRACKER, true),
            (tab(BYSTANDER), NEIGHBOUR, true),
            (tab(CALLER), TRACKER, false),
        ];
        let (mut browser, mut checked) = (Browser::default(), 0);
        for (peer, via, is_offer) in lies.into_iter().cycle().take(800) {
            browser.now += TimeDelta::millis(100);
            checked += browser.checks(peer, via, is_offer, &[BYSTANDER; 4]);
            browser.quota.on_hang_up(peer);
        }
        assert!(checked <= 12 + 80 / 8, "{checked} in 80 s");
        assert_eq!(browser.checks(tab(BYSTANDER), TRACKER, true, &[BYSTANDER]), 1);
    }

    #[test]
    #[should_panic = "known issue"]
    fn neither_a_neighbour_nor_a_caller_by_ipv6_can_have_a_bystander_checked() {
        let checked = [(tab(BYSTANDER), NEIGHBOUR), (tab(IPV6), TRACKER)]
            .map(|(peer, via)| Browser::default().checks(peer, via, true, &[BYSTANDER]));
        assert_eq!(
            checked,
            [0, 0],
            "known issue: nobody can vouch for these, so they are rationed"
        );
    }

    #[test]
    fn one_neighbour_cannot_aim_at_many_prefixes_either() {
        let mut browser = Browser::default();
        let hosts = (0..100).map(|number| format!("65.0.{number}.1"));
        let checked = hosts.map(|host| browser.checks(tab(&host), NEIGHBOUR, true, &[&host]));
        assert_eq!(checked.sum::<usize>(), 24);
    }

    #[test]
    fn a_storm_of_honest_calls_from_one_office_keeps_every_address_in_both_versions() {
        let mut browser = Browser::default();
        for (via, is_offer) in [(TRACKER, true), (NEIGHBOUR, true), (NEIGHBOUR, false)].repeat(50) {
            let hosts = [CALLER, IPV6, "1f4712db-ea17-4bcf-a596-105139dfd8bf.local"];
            let peers =
                Vec::from_iter((0..12).map(|it| tab_address(&[it; 16], CALLER.parse().unwrap())));
            assert!(peers.iter().all(|&peer| browser.checks(peer, via, is_offer, &hosts) == 3));
            peers.into_iter().for_each(|peer| browser.quota.on_open(peer));
        }
    }

    #[test]
    fn a_peer_behind_a_proxy_can_be_called_and_can_call_if_the_proxy_hides_us_too() {
        let (mut browser, proxy) = (Browser::default(), tab("65.0.0.1"));
        assert_eq!(browser.checks(proxy, TRACKER, false, &[CALLER]), 1);
        for (ours, checked) in [(HOME, 0), ("64.0.7.1", 1)] {
            let (ufrag, password, fingerprint) = Default::default();
            let ours =
                Description { ufrag, password, fingerprint, candidates: candidates(&[ours]) };
            browser.quota.on_described(&policy(), &ours);
            assert_eq!(browser.checks(proxy, TRACKER, true, &[CALLER]), checked);
        }
    }
}
