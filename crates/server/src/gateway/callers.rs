//! Whose share a request counts against, when it may have come through a reverse proxy. See journal 181.

use std::net::{IpAddr, Ipv4Addr};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use hyper::HeaderMap;
use ipnet::IpNet;
use swarmcast_proto::IpPrefix;

/// Stands for all callers that cannot be told apart, so that they share one prefix's ration.
/// RFC 7600 sets it aside as a dummy address.
const UNKNOWN: IpAddr = IpAddr::V4(Ipv4Addr::new(192, 0, 0, 8));
/// Stands for a trusted proxy until it has said who is calling. It has no prefix, so one caller's
/// flood cannot get the whole proxy shut out.
const TRUSTED_PROXY: IpAddr = IpAddr::V4(Ipv4Addr::LOCALHOST);
/// The only header that is believed. Were there a choice, a caller could send the one that its
/// proxy passes on untouched.
const FORWARDED_FOR: &str = "x-forwarded-for";
const SIGNS_OF_A_PROXY: [&str; 4] = [FORWARDED_FOR, "forwarded", "x-real-ip", "via"];

/// What a gateway knows of the proxies in front of it.
#[derive(Clone, Debug, Default)]
pub struct Callers {
    /// The proxies whose `X-Forwarded-For` is believed.
    pub trusted_proxies: Vec<IpNet>,
    /// Viewers know this server by a public address. A connection from a private one is then
    /// likely to be a proxy's, even if it does not say so. It changes as the server's name does.
    pub is_public: Arc<AtomicBool>,
    /// A trusted proxy has asked for the edge, and named only one other caller. So the edge itself
    /// is among the trusted, and is not the last caller that they name. See journal 1902.
    pub is_edge_trusted: Arc<AtomicBool>,
}

impl Callers {
    /// Whom to count a connection from `peer` against, before any request has come on it.
    pub(super) fn of_connection(&self, peer: IpAddr) -> IpAddr {
        if self.is_trusted(peer) { TRUSTED_PROXY } else { self.ration(peer, false) }
    }

    /// Whom to count a request against.
    pub(super) fn of_request(&self, peer: IpAddr, headers: &HeaderMap) -> IpAddr {
        if !self.is_trusted(peer) {
            return self.ration(peer, SIGNS_OF_A_PROXY.iter().any(|it| headers.contains_key(*it)));
        }
        // Each proxy appends the address that called it. Whatever comes before the last one that
        // is not a trusted proxy's is only the caller's own word.
        let caller =
            hops(headers).rev().find(|hop| hop.is_none_or(|ip| !self.is_trusted(ip))).flatten();
        caller.map_or(UNKNOWN, |ip| self.ration(ip, false))
    }

    /// Whom the edge is asking for. Our own nginx `says_only` that, and a CDN adds it to the caller's own word.
    pub(super) fn behind_edge(&self, peer: IpAddr, headers: &HeaderMap, says_only: bool) -> IpAddr {
        let first = hops(headers).next();
        if says_only {
            return first.flatten().unwrap_or(peer);
        }
        let mut others =
            hops(headers).rev().filter(|hop| hop.is_none_or(|ip| !self.is_trusted(ip)));
        let (last, before) = (others.next(), others.next());
        if self.is_trusted(peer) && last.is_some() && before.is_none() {
            self.is_edge_trusted.store(true, Ordering::Relaxed);
        }
        let last_is_edge = self.is_trusted(peer) && !self.is_edge_trusted.load(Ordering::Relaxed);
        (if last_is_edge { before } else { last }).or(first).flatten().unwrap_or(peer)
    }

    pub(super) fn is_trusted(&self, ip: IpAddr) -> bool {
        self.trusted_proxies.iter().any(|network| network.contains(&ip.to_canonical()))
    }

    /// Private addresses are not rationed, so one that may hide the whole internet must not pass as such.
    fn ration(&self, ip: IpAddr, is_proxy: bool) -> IpAddr {
        let is_private = IpPrefix::of((ip, 0).into()).is_none();
        if is_private && (is_proxy || self.is_public.load(Ordering::Relaxed)) {
            UNKNOWN
        } else {
            ip
        }
    }
}

/// The addresses that a request says it has come by, in order.
fn hops(headers: &HeaderMap) -> impl DoubleEndedIterator<Item = Option<IpAddr>> {
    let lines = headers.get_all(FORWARDED_FOR).into_iter();
    let hops = lines.flat_map(|line| line.as_bytes().split(|&byte| byte == b','));
    hops.map(|hop| str::from_utf8(hop).ok()?.trim().parse().ok())
}

#[cfg(test)]
mod tests {
    use super::*;

    fn ip(text: &str) -> IpAddr {
        text.parse().unwrap()
    }

    fn caller(is_public: bool, peer: &str, lines: &[&str]) -> IpAddr {
        let trusted_proxies = ["127.0.0.1/32", "65.0.0.0/8"].map(|it| it.parse().unwrap()).into();
        let mut headers = HeaderMap::new();
        lines.iter().for_each(|line| _ = headers.append(FORWARDED_FOR, line.parse().unwrap()));
        Callers { trusted_proxies, is_public: Arc::new(is_public.into()), ..Callers::default() }
            .of_request(ip(peer), &headers)
    }

    #[test]
    fn a_trusted_proxy_is_believed_about_its_own_caller_and_no_further() {
        for lines in [&["64.0.0.1"][..], &["9.9.9.9, 64.0.0.1"], &["junk", "64.0.0.1,65.1.1.1"]] {
            for proxy in ["127.0.0.1", "::ffff:127.0.0.1", "65.2.2.2"] {
                assert_eq!(caller(true, proxy, lines), ip("64.0.0.1"), "{proxy} {lines:?}");
            }
        }
        assert_eq!(caller(true, "127.0.0.1", &["2001:db8::1"]), ip("2001:db8::1"));
    }

    #[test]
    fn a_player_is_known_whether_a_trusted_proxy_is_the_edge_or_behind_it() {
        // What comes after the player's address: nothing, a CDN, or a trusted cache.
        for rest in ["", ", 66.0.0.1", ", 65.0.0.2"] {
            let trusted_proxies = vec!["65.0.0.0/8".parse().unwrap()];
            let callers = Callers { trusted_proxies, ..Callers::default() };
            for own_word in ["", "9.9.9.9, ", "65.0.0.9, ", "junk, "] {
                let mut headers = HeaderMap::new();
                headers.insert(FORWARDED_FOR, format!("{own_word}64.0.0.1{rest}").parse().unwrap());
                let player = callers.behind_edge(ip("65.0.0.1"), &headers, false);
                assert_eq!(player, ip("64.0.0.1"), "{headers:?}");
            }
        }
    }

    #[test]
    fn nobody_else_is_believed() {
        assert_eq!(caller(true, "64.0.0.1", &["9.9.9.9"]), ip("64.0.0.1"));
    }

    #[test]
    fn callers_who_cannot_be_told_apart_share_one_prefix() {
        assert!(IpPrefix::of((UNKNOWN, 0).into()).is_some());
        for lines in [&[][..], &["9.9.9.9, unknown"], &["10.0.0.1"]] {
            assert_eq!(caller(true, "127.0.0.1", lines), UNKNOWN, "{lines:?}");
        }
        assert_eq!(caller(true, "10.0.0.1", &[]), UNKNOWN);
        assert_eq!(caller(false, "10.0.0.1", &["9.9.9.9"]), UNKNOWN);
    }

    #[test]
    fn a_broadcast_on_a_private_network_rations_none_of_its_own_hosts() {
        assert_eq!(caller(false, "10.0.0.1", &[]), ip("10.0.0.1"));
        assert_eq!(caller(false, "127.0.0.1", &["10.0.0.1"]), ip("10.0.0.1"));
    }
}
