//! A small internet of network namespaces, with the kernel's own rate limits, loss and NAT.
//!
//! The test's namespace is the backbone, and has no way out. Site N hangs from it at 11.N.0.2 and
//! 2001:db8:N::2; miniupnpd would refuse the IPv4 ranges that are reserved for tests.

use std::cell::Cell;
use std::ffi::OsStr;
use std::fs;
use std::process::{Command, Stdio};

use tempfile::NamedTempFile;

use super::{Process, Viewer, take_turn};

const INSIDE: &str = "SWARMCAST_TEST_IN_NAMESPACES";
/// Any user but root, or tcpdump would try to become one that is not mapped.
const UNSHARE: &str = "--map-user=1 --map-group=1 --keep-caps --net --mount --pid --kill-child";
const FORWARDING: &str = "echo 1 | tee /proc/sys/net/ipv[46]/conf/all/forwarding";
/// A home router lets in only replies, and what has been forwarded on request.
const FIREWALL: &str = "nft -f - <<END
    table inet filter {
        chain miniupnpd {}
        chain prerouting_miniupnpd {}
        chain postrouting_miniupnpd {}
        chain input { type filter hook input priority 0; iif wan ct state new drop; }
        chain forward { type filter hook forward priority 0; jump miniupnpd; iif wan ct state new drop; }
        chain prerouting { type nat hook prerouting priority -100; jump prerouting_miniupnpd; }
        chain postrouting { type nat hook postrouting priority 100; }
    }
END";

pub struct Internet {
    sites: Cell<u8>,
    hosts_file: NamedTempFile,
}

/// A machine with a network stack of its own.
pub struct Host {
    name: String,
    site: u8,
}

/// A computer behind a router.
pub struct Home {
    pub router: Host,
    pub computer: Host,
}

impl Internet {
    /// Runs the calling test again in new namespaces, and `test` there. It needs no privileges.
    pub fn run(loss_percent: u8, test: impl FnOnce(&Self)) {
        if std::env::var_os(INSIDE).is_some() {
            return test(&Self::new(loss_percent));
        }
        let (_turn, name) = (take_turn(), std::thread::current().name().unwrap().to_owned());
        let mut again = Command::new("unshare");
        again.args(UNSHARE.split(' ')).arg(std::env::current_exe().unwrap());
        again.env("PATH", std::env::var("PATH").unwrap() + ":/usr/sbin:/sbin");
        let output =
            again.args(["--exact", &name, "--nocapture"]).env(INSIDE, "1").output().unwrap();
        let said = String::from_utf8_lossy(&[output.stdout, output.stderr].concat()).into_owned();
        println!("{said}");
        assert!(said.contains("1 passed"), "it failed, or user namespaces are not allowed here");
    }

    fn new(loss_percent: u8) -> Self {
        let hosts_file = NamedTempFile::new().unwrap();
        backbone(&format!(
            "mount -n -t tmpfs none /run; mount -n --bind {} /etc/hosts; {FORWARDING}
            nft add table inet backbone
            nft add chain inet backbone transit '{{ type filter hook forward priority 0; }}'
            nft add rule inet backbone transit numgen random mod 100 lt {loss_percent} drop",
            hosts_file.path().display()
        ));
        Self { sites: Cell::new(0), hosts_file }
    }

    /// Replaces every host's idea of names with these lines of `/etc/hosts`.
    pub fn set_names(&self, lines: &str) {
        fs::write(self.hosts_file.path(), format!("{lines}\n")).unwrap();
    }

    /// A machine with public addresses, and an uplink of `rate`.
    pub fn server(&self, rate: &str) -> Host {
        let n = self.sites.replace(self.sites.get() + 1) + 1;
        let host = Host::new(format!("site{n}"), n);
        // One datagram to a packet, as on a real wire, so that each is counted and lost alone.
        backbone(&format!(
            "ip link add site{n} gso_max_segs 1 up type veth peer wan gso_max_segs 1 netns site{n}
            ip addr add 11.{n}.0.1/24 dev site{n}; ip addr add 2001:db8:{n}::1/64 dev site{n}"
        ));
        host.plug_in(&format!("11.{n}.0."), &format!("2001:db8:{n}::"));
        host.sh(&format!("tc qdisc add dev wan root tbf rate {rate} burst 4kb latency 100ms"));
        host
    }

    /// A home whose router translates IPv4 by the nftables statement `nat`, and firewalls IPv6.
    pub fn home(&self, rate: &str, nat: &str) -> Home {
        let router = self.server(rate);
        let n = router.site;
        let computer = Host::new(format!("computer{n}"), n);
        router.sh(&format!(
            "ip link add lan up type bridge
            ip link add first master lan up type veth peer wan gso_max_segs 1 netns computer{n}
            ip addr add 192.168.1.1/24 dev lan; ip addr add 2001:db8:{n}:1::1/64 dev lan
            {FORWARDING}
            {FIREWALL}
            nft add rule inet filter postrouting oif wan meta nfproto ipv4 {nat}"
        ));
        computer.plug_in("192.168.1.", &format!("2001:db8:{n}:1::"));
        backbone(&format!("ip route add 2001:db8:{n}::/48 via 2001:db8:{n}::2"));
        Home { router, computer }
    }

    /// Starts counting the bytes that cross from one site to another, and returns a way to read them.
    pub fn count(&self, from: &Host, to: &Host) -> impl Fn() -> u64 + use<> {
        let (from, to) = (from.site, to.site);
        let counter = format!("counter inet backbone c{from}_{to}");
        backbone(&format!(
            "nft add {counter}
            nft add rule inet backbone transit iif site{from} oif site{to} counter name c{from}_{to}"
        ));
        move || {
            let listing = backbone(&format!("nft list {counter}"));
            listing
                .split_whitespace()
                .skip_while(|&it| it != "bytes")
                .nth(1)
                .unwrap()
                .parse()
                .unwrap()
        }
    }
}

impl Home {
    /// Sets its line's rates, and the length of the queue in each direction.
    pub fn shape(&self, down: &str, up: &str, queue: &str) {
        self.router.sh(&format!(
            "tc qdisc replace dev lan root tbf rate {down} burst 4kb latency {queue}
            tc qdisc replace dev wan root tbf rate {up} burst 4kb latency {queue}"
        ));
    }

    /// The bytes that have reached its line from outside, whether or not they fitted in its queue.
    pub fn offered(&self) -> u64 {
        self.line_bytes("rx")
    }

    /// The bytes that have gone up its line.
    pub fn sent(&self) -> u64 {
        self.line_bytes("tx")
    }

    fn line_bytes(&self, direction: &str) -> u64 {
        let links = self.router.sh("ip -json -stats link show wan");
        let links: serde_json::Value = serde_json::from_str(&links).unwrap();
        links[0]["stats64"][direction]["bytes"].as_u64().unwrap()
    }
}

impl Home {
    /// A second computer behind the same router, with IPv4 alone. The router does not hairpin.
    pub fn housemate(&self) -> Host {
        let n = self.router.site;
        let host = Host::new(format!("housemate{n}"), n);
        self.router.sh(&format!(
            "ip link add second master lan up type veth peer wan gso_max_segs 1 netns housemate{n}"
        ));
        host.sh("ip link set wan up; ip addr add 192.168.1.3/24 dev wan
            ip route add default via 192.168.1.1");
        host
    }
}

impl Host {
    fn new(name: String, site: u8) -> Self {
        backbone(&format!("ip netns add {name}"));
        let host = Self { name, site };
        host.sh("ip link set lo up; echo 0 > /proc/sys/net/ipv6/conf/default/accept_dad");
        host
    }

    /// Takes address 2 under each prefix, with 1 as the way out.
    fn plug_in(&self, v4: &str, v6: &str) {
        self.sh(&format!(
            "ip link set wan up; ip addr add {v4}2/24 dev wan; ip addr add {v6}2/64 dev wan
            ip route add default via {v4}1; ip route add default via {v6}1"
        ));
    }

    /// The packets that its uplink's queue has sent, and those that it has dropped.
    pub fn queue_packets(&self) -> (u64, u64) {
        let queues = self.sh("tc -json -stats qdisc show dev wan");
        let queues: serde_json::Value = serde_json::from_str(&queues).unwrap();
        (queues[0]["packets"].as_u64().unwrap(), queues[0]["drops"].as_u64().unwrap())
    }

    /// Its site's public IPv4 address.
    pub fn public_ip(&self) -> String {
        format!("11.{}.0.2", self.site)
    }

    pub fn command(&self, program: impl AsRef<OsStr>) -> Command {
        let mut command = Command::new("nsenter");
        command.arg(format!("--net=/run/netns/{}", self.name)).arg(program);
        command.env_remove("http_proxy").stdin(Stdio::null());
        command
    }

    /// The same program, arguments and folder, on this host.
    pub fn adopt(&self, elsewhere: &Command) -> Command {
        let mut command = self.command(elsewhere.get_program());
        command
            .args(elsewhere.get_args())
            .current_dir(elsewhere.get_current_dir().unwrap_or(".".as_ref()));
        command
    }

    pub fn sh(&self, script: &str) -> String {
        shell(self.command("sh"), script)
    }

    pub fn viewer(&self, link: &str, flags: &str) -> Viewer {
        Viewer::recording_with(self.adopt(&super::swarmcast()), link, flags)
    }

    /// Starts noting each UDP datagram that it sends.
    pub fn tap(&self) -> Tap {
        let (mut command, lines) = (self.command("tcpdump"), NamedTempFile::new().unwrap());
        command.args("-i wan -Q out -s 96 -B 16384 -n -q -tt -l udp".split(' '));
        let tcpdump = Process::spawn(command.stdout(lines.reopen().unwrap()));
        tcpdump.wait_to_say("listening on");
        Tap { tcpdump, lines }
    }
}

pub struct Tap {
    tcpdump: Process,
    lines: NamedTempFile,
}

impl Tap {
    /// The kernel's time in seconds, and the IPv4 length, of each datagram.
    pub fn finish(mut self) -> Vec<(f64, u64)> {
        self.tcpdump.signal(rustix::process::Signal::TERM);
        self.tcpdump.succeeds();
        assert!(self.tcpdump.said().contains("\n0 packets dropped by kernel"));
        let text = fs::read_to_string(self.lines.path()).unwrap();
        let rows = text.lines().filter_map(|line| line.split_once(' ').zip(line.rsplit_once(' ')));
        rows.map(|((time, _), (_, len))| (time.parse().unwrap(), len.parse::<u64>().unwrap() + 28))
            .collect()
    }
}

#[track_caller]
fn shell(mut sh: Command, script: &str) -> String {
    let output = sh.args(["-ec", script]).output().unwrap();
    assert!(output.status.success(), "{script}\n{}", String::from_utf8_lossy(&output.stderr));
    String::from_utf8(output.stdout).unwrap()
}

#[track_caller]
fn backbone(script: &str) -> String {
    shell(Command::new("sh"), script)
}
