//! When a private address may pass between a browser and a peer on its LAN. See journal 201.
//!
//! Whoever passes a signal on can read it, and can lie about whom it is from. So a private address
//! goes only by way of a tracker, which has seen where both ends really are.

use std::net::{IpAddr, SocketAddr};

use super::signal::Signal;
use crate::connection::{unconnected_datagram, unconnected_payload};
use crate::prefix::{HomePrefixes, IpPrefix, is_public};
use crate::wire::{Candidate, Description, TrackerMessage};

/// Lower ports are where a router's or a printer's services listen.
const LOWEST_PORT: u16 = 1024;
/// A browser hides its private address behind a UUID, which has this many characters.
const UUID_LEN: usize = 36;

/// What a viewer knows of where it is.
#[derive(Clone, Debug, Default)]
pub struct LanPolicy {
    /// Where trackers have seen it.
    pub home: HomePrefixes,
    /// Its trackers, among them the origins.
    pub trackers: Vec<SocketAddr>,
}

impl LanPolicy {
    /// Whether `peer`, whose signals go `via` that node, is known to share our prefix.
    pub fn is_neighbour(&self, peer: SocketAddr, via: SocketAddr) -> bool {
        self.trackers.contains(&via) && self.home.contains(peer)
    }

    /// Whether a browser may send checks to a `candidate` of `peer`, which came `via` that node.
    /// A public one must also pass the [`CheckQuota`](super::CheckQuota).
    pub fn may_check(&self, candidate: &Candidate, peer: SocketAddr, via: SocketAddr) -> bool {
        let Ok(ip) = candidate.host.parse::<IpAddr>() else {
            return is_browsers_name(&candidate.host);
        };
        let address = SocketAddr::new(ip, candidate.port);
        // If trackers see us at a private address, the whole broadcast is on a private network.
        self.home.is_empty()
            || self.trackers.contains(&address)
            || is_public(address)
            || (is_on_a_lan(ip, candidate.port) && self.is_neighbour(peer, via))
    }
}

/// Removes from a `tab`'s card the public addresses that it is known not to have: those in another
/// prefix, in the version of IP that it called by. Returns whether there were any.
pub fn drop_foreign_candidates(card: &mut Description, tab: SocketAddr) -> bool {
    let (Some(home), count) = (IpPrefix::of(tab), card.candidates.len()) else { return false };
    card.candidates.retain(|it| {
        let prefix = it.host.parse::<IpAddr>().ok().and_then(|ip| IpPrefix::of((ip, 0).into()));
        prefix.is_none_or(|it| it == home || it.is_ipv4() != home.is_ipv4())
    });
    card.candidates.len() < count
}

/// Leaves in a `peer`'s card only what its `receiver` may check and could reach, since a page that has
/// no core yet checks them all.
pub fn drop_local_candidates(card: &mut Description, peer: SocketAddr, receiver: SocketAddr) {
    let [ours, theirs] = [receiver, peer].map(IpPrefix::of);
    let may_share_lan = ours == theirs || ours.is_none() || theirs.is_none();
    card.candidates.retain(|it| match it.host.parse::<IpAddr>() {
        Ok(ip) if ours.is_none() || is_public((ip, 0).into()) => true,
        Ok(ip) => ours == theirs && is_on_a_lan(ip, it.port),
        Err(_) => !it.is_address() || (may_share_lan && is_browsers_name(&it.host)),
    });
}

/// What a tracker sends in place of `datagram`, a signal or an introduction between two `ends` whose
/// real addresses it has seen. It has no private candidates, unless those two may be on one LAN.
///
/// The ends themselves know only each other's prefix, which a carrier's customers share.
pub fn hide_private_candidates(datagram: Vec<u8>, ends: [IpAddr; 2]) -> Vec<u8> {
    if let Some(mut signal) = Signal::parse(&datagram) {
        drop_private_candidates(&mut signal.description, ends);
        return signal.write();
    }
    let message = unconnected_payload(&datagram).and_then(TrackerMessage::parse);
    let Some(TrackerMessage::Introduction(mut introduction)) = message else { return datagram };
    drop_private_candidates(&mut introduction.theirs, ends);
    unconnected_datagram(&TrackerMessage::Introduction(introduction).write())
}

fn drop_private_candidates(description: &mut Description, ends: [IpAddr; 2]) {
    let is_apart = match ends.map(|it| it.to_canonical()) {
        [IpAddr::V6(one), IpAddr::V6(other)] => one.segments()[..4] != other.segments()[..4],
        [one, other] => one != other,
    };
    let is_public = |ip| is_public(SocketAddr::new(ip, 0));
    if is_apart && ends.into_iter().all(is_public) {
        description.candidates.retain(|it| it.host.parse().ok().is_none_or(is_public));
    }
}

fn is_browsers_name(host: &str) -> bool {
    let is_uuid = |name: &str| {
        name.len() == UUID_LEN && name.bytes().all(|it| it.is_ascii_hexdigit() || it == b'-')
    };
    host.strip_suffix(".local").is_some_and(is_uuid)
}

fn is_on_a_lan(ip: IpAddr, port: u16) -> bool {
    matches!(ip, IpAddr::V4(ip) if ip.is_private()) && port >= LOWEST_PORT
}

#[cfg(test)]
mod tests {
    use super::*;

    const TRACKER: &str = "64.0.1.1:7350";
    const COLLEAGUE: &str = "64.0.2.1:5001";
    const OUTSIDER: &str = "64.0.3.1:5000";

    /// Whether a browser that is seen at `ours` would check `host` and `port`.
    fn checks(ours: &str, (host, port): (&str, u16), peer: &str, via: &str) -> bool {
        let mut policy =
            LanPolicy { trackers: vec![TRACKER.parse().unwrap()], ..Default::default() };
        policy.home.note(ours.parse().unwrap());
        let candidate = Candidate { host: host.into(), port };
        policy.may_check(&candidate, peer.parse().unwrap(), via.parse().unwrap())
    }

    fn checks_in_office(candidate: (&str, u16), peer: &str, via: &str) -> bool {
        checks("64.0.2.1:5000", candidate, peer, via)
    }

    #[test]
    fn an_outsider_cannot_aim_a_browser_at_its_lan_even_in_a_colleagues_name() {
        let desk = ("192.168.1.7", 40_000);
        assert!(checks_in_office(desk, COLLEAGUE, TRACKER));
        assert!(!checks_in_office(desk, OUTSIDER, TRACKER));
        assert!(!checks_in_office(desk, COLLEAGUE, OUTSIDER));
        assert!(!checks_in_office(desk, COLLEAGUE, COLLEAGUE));
        assert!(checks_in_office(("64.0.3.1", 5000), OUTSIDER, OUTSIDER));
    }

    #[test]
    #[should_panic = "known issue"]
    fn another_customer_of_its_carriers_nat_cannot_aim_a_browser_at_its_lan() {
        let is_checked = checks_in_office(("192.168.1.1", 1_900), "64.0.2.1:6000", TRACKER);
        assert!(!is_checked, "known issue: it looks just like a colleague");
    }

    #[test]
    fn not_even_a_tracker_can_aim_a_browser_at_its_own_machine_a_service_or_a_group() {
        let hosts = ["127.0.0.1", "::1", "::ffff:10.0.0.1", "169.254.169.254", "224.0.0.251"];
        for host in hosts.into_iter().chain(["printer.local", "spy.example.org"]) {
            assert!(!checks_in_office((host, 40_000), COLLEAGUE, TRACKER), "{host}");
        }
        assert!(!checks_in_office(("192.168.1.1", 53), COLLEAGUE, TRACKER));
        let browser = ("1f4712db-ea17-4bcf-a596-105139dfd8bf.local", 40_000);
        assert!(checks_in_office(browser, COLLEAGUE, COLLEAGUE));
    }

    #[test]
    fn a_broadcast_on_a_private_network_uses_private_addresses() {
        assert!(checks("10.0.0.9:5000", ("10.0.0.7", 40_000), "10.0.0.7:40000", "10.0.0.8:1"));
    }
}
