//! A namespace for each server and watcher. This process's own routes between them, and holds the crowd.

use std::fs::{self, File};
use std::io::Read;
use std::net::Ipv4Addr;
use std::process::{Command, Stdio};

use anyhow::{Context, Result, ensure};

use super::cast::{CROWD, range_of};
use super::link::{Conditions, Links};
use crate::process::{self, Process};
use crate::storm::meter;
use crate::storm::part::Part;
use crate::storm::plan::Plan;

const ROUTER: Ipv4Addr = Ipv4Addr::new(11, 255, 0, 1);
/// One pair of TUN devices carries the packets of this many arrivals a second.
const RATE_PER_DEVICE: u32 = 150;
const MOST_DEVICES: u32 = 32;
/// In packets. It holds what comes while a link's thread waits for a core.
pub const TUN_QUEUE: usize = 30_000;
/// A host answers its router, which is outside its prefix, whatever the machine's own setting.
const HOLD: &str = "for it in all default; do echo 0 > /proc/sys/net/ipv4/conf/$it/arp_ignore; done \
    && echo && exec sleep infinity";

struct Host {
    part: Part,
    /// Keeps the namespace in being.
    holder: Process,
    interfaces: Vec<String>,
}

impl Host {
    fn new(part: Part) -> Result<Self> {
        let mut command = Command::new("unshare");
        command.args(["--net", "sh", "-c", HOLD]);
        let mut holder = Process::start(command.stdout(Stdio::piped()))?;
        let mut output = holder.0.stdout.take().expect("it is piped");
        output.read_exact(&mut [0]).context("cannot make a network namespace")?;
        Ok(Self { part, holder, interfaces: Vec::new() })
    }

    fn command(&self, program: &str) -> Command {
        let mut command = Command::new("nsenter");
        command.args(["--net", "--target", &self.holder.0.id().to_string(), program]);
        command
    }

    fn ip(&self, arguments: &str) -> Result<()> {
        process::run(self.command("ip").args(arguments.split(' ')))
    }
}

pub fn ip(arguments: &str) -> Result<()> {
    process::run(Command::new("ip").args(arguments.split(' ')))
}

pub struct Network {
    hosts: Vec<Host>,
    links: Links,
}

impl Network {
    pub fn build(plan: &Plan, parts: &[Part], conditions: Conditions) -> Result<Self> {
        // The table has a heading, and a line for each route.
        let routes = fs::read_to_string("/proc/net/route")?;
        ensure!(routes.lines().count() <= 1, "this network namespace is not a new one");
        ip("link set lo up")?;
        ip(&format!("address add {ROUTER} dev lo"))?;
        fs::write("/proc/sys/net/ipv4/ip_forward", "1")?;
        // A namespace inherits these from its machine, whose values may keep hosts from finding their router.
        for setting in ["arp_ignore", "arp_filter", "arp_announce", "rp_filter"] {
            for devices in ["all", "default"] {
                fs::write(format!("/proc/sys/net/ipv4/conf/{devices}/{setting}"), "0")?;
            }
        }
        let mut network = Self { hosts: Vec::new(), links: Links::new(conditions, CROWD) };
        for &part in parts {
            let range = range_of(plan, part)?;
            let (address, rate) = match part {
                Part::Server(_) => (range.addr(), plan.load.rate),
                Part::Watcher(..) | Part::Edge => (range.addr(), 1),
                Part::Crowd(_) => {
                    ip(&format!("route add local {range} dev lo"))?;
                    continue;
                }
            };
            let mut host = Host::new(part)?;
            host.ip("link set lo up")?;
            if conditions.is_perfect() {
                join_directly(&mut host, address)?;
            } else {
                let devices = rate.div_ceil(RATE_PER_DEVICE).min(MOST_DEVICES);
                join_by_links(&mut host, address, devices, &network.links)?;
            }
            network.hosts.push(host);
        }
        Ok(network)
    }

    fn host(&self, part: Part) -> Option<&Host> {
        self.hosts.iter().find(|host| host.part == part)
    }

    /// Runs `program` where `part` belongs.
    pub fn command(&self, part: Part, program: &str) -> Command {
        self.host(part).map_or_else(|| Command::new(program), |host| host.command(program))
    }

    pub fn interfaces(&self, part: Part) -> &[String] {
        self.host(part).map_or(&[], |host| &host.interfaces)
    }

    /// From now on no packet leaves `part`, if it is on this machine.
    pub fn unplug(&self, part: Part) -> Result<()> {
        let Some(host) = self.host(part) else { return Ok(()) };
        host.ip("route replace default dev lo")
    }

    /// How the network failed to behave as it was asked to, if it did.
    pub fn doubts(&self) -> Result<Vec<String>> {
        Ok(self.links.doubt(self.overflowed()?).into_iter().collect())
    }

    /// How many packets have found no room in a device's queue.
    pub fn overflowed(&self) -> Result<u64> {
        let mut overflowed = 0;
        for pid in self.hosts.iter().map(|it| it.holder.0.id()).chain([std::process::id()]) {
            overflowed += meter::sent_by_interface(pid)?.iter().map(|it| it.dropped).sum::<u64>();
        }
        Ok(overflowed)
    }
}

fn join_directly(host: &mut Host, address: Ipv4Addr) -> Result<()> {
    let (ours, pid) = (host.part, host.holder.0.id());
    ip(&format!("link add {ours} up type veth peer name eth0 netns {pid}"))?;
    host.ip(&format!("address add {address}/24 dev eth0"))?;
    // A run of segments would otherwise be counted with only one header.
    host.ip("link set eth0 gso_max_segs 1 up")?;
    host.ip(&format!("route add default via {ROUTER} dev eth0 onlink"))?;
    host.interfaces.push("eth0".into());
    ip(&format!("route add {address} dev {ours}"))
}

/// The kernel spreads flows over the `devices`, each of which has its own threads.
fn join_by_links(host: &mut Host, address: Ipv4Addr, devices: u32, links: &Links) -> Result<()> {
    let namespace = File::open(format!("/proc/{}/ns/net", host.holder.0.id()))?;
    let (mut inward, mut outward) =
        (format!("route add {address}"), "route add default".to_owned());
    for device in 0..devices {
        let (ours, theirs) = (format!("{}-{device}", host.part), format!("eth{device}"));
        links.add(&ours, &theirs, &namespace).context("cannot make a TUN device")?;
        ip(&format!("link set {ours} txqueuelen {TUN_QUEUE} up"))?;
        host.ip(&format!("address add {address}/24 dev {theirs}"))?;
        host.ip(&format!("link set {theirs} txqueuelen {TUN_QUEUE} up"))?;
        inward += &format!(" nexthop dev {ours}");
        outward += &format!(" nexthop dev {theirs}");
        host.interfaces.push(theirs);
    }
    ip(&inward)?;
    host.ip(&outward)
}
