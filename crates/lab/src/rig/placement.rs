//! Which machine plays which host.

use std::collections::BTreeMap;
use std::fs;
use std::net::{SocketAddr, ToSocketAddrs};

use crate::network::{HostId, HostKind, World};

/// The machines of a run, in the order of their indices.
#[derive(Clone, Debug)]
pub struct Machines(Vec<Machine>);

#[derive(Clone, Debug)]
struct Machine {
    address: String,
    /// The regions and servers that it is kept for. With none, it takes what has no other machine.
    labels: Vec<String>,
}

impl Machines {
    /// Reads a file with a line for each machine, in which `#` starts a comment.
    pub fn read(path: &str) -> std::io::Result<Self> {
        fs::read_to_string(path).map(|text| Self::parse(&text))
    }

    fn parse(text: &str) -> Self {
        let machines = text.lines().filter_map(|line| {
            let mut words = line.split('#').next()?.split_whitespace().map(String::from);
            Some(Machine { address: words.next()?, labels: words.collect() })
        });
        Self(machines.collect())
    }

    /// Where each machine's tunnel listens. Names are looked up only here, so that a plan can be
    /// drawn anywhere.
    pub(super) fn addresses(&self) -> Result<Vec<SocketAddr>, String> {
        let resolve = |Machine { address, .. }: &Machine| {
            let found = address.to_socket_addrs().map_err(|error| format!("`{address}`: {error}"));
            found?.find(SocketAddr::is_ipv4).ok_or(format!("`{address}` has no IPv4 address"))
        };
        self.0.iter().map(resolve).collect()
    }

    /// The machine of each host. Tabs cost far more than apps, so each kind is dealt out by itself.
    pub(super) fn place(&self, world: &World) -> Result<Vec<usize>, String> {
        let mut dealt = BTreeMap::new();
        let place = |host| {
            let label = match world.host(host).kind {
                HostKind::Viewer { .. } => &world.scenario.network.regions[world.host(host).region],
                _ => role(world, host),
            };
            let labelled = self.matching(|labels| labels.iter().any(|it| it == label));
            let able = if labelled.is_empty() { self.matching(<[_]>::is_empty) } else { labelled };
            let turn = dealt.entry((able.clone(), role(world, host))).or_insert(0_usize);
            let nth = turn.checked_rem(able.len()).ok_or(format!("no machine is for `{label}`"))?;
            *turn += 1;
            Ok(able[nth])
        };
        world.hosts().map(place).collect()
    }

    fn matching(&self, test: impl Fn(&[String]) -> bool) -> Vec<usize> {
        (0..self.0.len()).filter(|&index| test(&self.0[index].labels)).collect()
    }
}

/// The program that a host runs.
pub(super) fn role(world: &World, host: HostId) -> &'static str {
    match world.host(host).kind {
        HostKind::Origin if host == HostId::ORIGIN => "origin",
        HostKind::Origin => "standby",
        HostKind::Tracker => "tracker",
        HostKind::Edge => "edge",
        HostKind::Viewer { .. } if world.is_tab(host) => "tab",
        HostKind::Viewer { .. } => "app",
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SCENARIO: &str = r#"
        duration_s = 10
        stream.bitrate_kbps = 100
        origin = { cap_kbps = 1000, region = "here", standby = true }
        network = { loss = 0, regions = ["here", "there"], rtt_ms = [[10, 90], [90, 10]] }
        [[viewers]]
        name = "near"
        count = 3
        join_s = [0, 1]
        upload_kbps = [800, 800]
        regions = { here = 1 }
        [[viewers]]
        name = "far"
        count = 2
        join_s = [0, 1]
        upload_kbps = [800, 800]
        regions = { there = 1 }
    "#;

    fn place(machines: &str) -> Result<Vec<usize>, String> {
        Machines::parse(machines).place(&World::new(&SCENARIO.parse().unwrap()))
    }

    #[test]
    fn labelled_machines_take_their_own_hosts_and_the_others_share_the_rest() {
        let machines = "a:1 origin\nb:1 # spare\n\nc:1 there standby\nd:1";
        assert_eq!(place(machines), Ok(vec![0, 1, 3, 1, 2, 2, 2]));
    }

    #[test]
    fn a_host_that_no_machine_takes_is_an_error() {
        assert_eq!(place("a:1 origin standby here"), Err("no machine is for `there`".into()));
    }
}
