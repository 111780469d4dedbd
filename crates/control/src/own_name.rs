//! The addresses that browsers are given for a server that is known by name. A page cannot look a
//! name up, and the name may be pointed at this machine only after it has started.

use std::net::{Ipv4Addr, SocketAddr};
use std::sync::mpsc::{self, Receiver};
use std::thread;
use std::time::Duration;

use swarmcast_proto::IpPrefix;
use swarmcast_server::monitor::Warning;

use crate::address;

const LOOKUP_INTERVAL: Duration = Duration::from_secs(3);

pub struct OwnName {
    name: String,
    bound: SocketAddr,
    /// The latest answer. A lookup that fails changes nothing.
    found: Vec<SocketAddr>,
    answers: Receiver<Vec<SocketAddr>>,
}

impl OwnName {
    /// Looks `name` up now, and then again and again on a thread, since a resolver can stall.
    pub fn start(name: &str, bound: SocketAddr) -> Self {
        let (sender, answers) = mpsc::channel();
        let found = address::resolve(name, Some(bound)).unwrap_or_default();
        let own = Self { name: name.into(), bound, found, answers };
        if own.is_named() {
            let name = own.name.clone();
            thread::spawn(move || {
                loop {
                    thread::sleep(LOOKUP_INTERVAL);
                    let Ok(found) = address::resolve(&name, Some(bound)) else { continue };
                    let Ok(()) = sender.send(found) else { return };
                }
            });
        }
        own
    }

    /// Whether there is a new answer.
    pub fn poll(&mut self) -> bool {
        self.answers.try_iter().last().map(|found| self.found = found).is_some()
    }

    /// Whether viewers know this server by a public address.
    pub fn is_public(&self) -> bool {
        self.found.iter().any(|&address| IpPrefix::of(address).is_some())
    }

    /// One address in each version of IP. A link that has an address in it needs none. If the name
    /// leads nowhere beyond this machine, the machine's own address goes first.
    pub fn candidates(&self) -> Vec<SocketAddr> {
        let mut candidates = if self.is_named() { self.found.clone() } else { return Vec::new() };
        candidates.sort_by_key(|it| (it.is_ipv6(), it.ip().is_loopback()));
        candidates.dedup_by_key(|it| it.is_ipv6());
        if let Some(own) = self.stand_in().filter(|own| !candidates.contains(own)) {
            candidates.insert(0, own);
        }
        candidates
    }

    pub fn warning(&self) -> Option<Warning> {
        let is_rehearsal = self.name.starts_with("localhost:") || self.bound.ip().is_loopback();
        let own = self.stand_in().filter(|&own| !is_rehearsal && IpPrefix::of(own).is_none())?;
        let text = format!(
            "On this machine, {} stands for no address that browsers can reach, so they are given \
             {own}. Correct the name in DNS, or take it out of /etc/hosts.",
            self.name
        );
        Some(Warning { code: "name_not_found", text })
    }

    /// Debian's `/etc/hosts` gives a machine's own name as 127.0.1.1, whatever DNS says.
    fn stand_in(&self) -> Option<SocketAddr> {
        let is_useless = self.is_named() && self.found.iter().all(|it| it.ip().is_loopback());
        let mut bound = self.bound;
        // A socket on every IPv6 address has the IPv4 ones too, which more browsers can reach.
        if bound.ip().is_unspecified() {
            bound.set_ip(Ipv4Addr::UNSPECIFIED.into());
        }
        is_useless.then(|| address::reachable(bound))
    }

    fn is_named(&self) -> bool {
        self.name.parse::<SocketAddr>().is_err()
    }
}
