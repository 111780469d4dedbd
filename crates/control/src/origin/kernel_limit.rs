//! Has the kernel limit its own replies on a server's TCP ports, since it answers a flood before
//! we can notice that. See journal 286 and 1043.
//!
//! The rules are in a table that one `nft` process owns. That process ends when its input closes,
//! and the kernel then drops the table, so not even a killed origin leaves a rule behind.

use std::io::{self, Write};
use std::net::{IpAddr, SocketAddr};
use std::os::unix::process::CommandExt;
use std::process::{self, Child, Command, Stdio};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::mpsc::{self, RecvTimeoutError, Sender};
use std::time::{Duration, Instant};
use std::{env, fs, thread};

use swarmcast_proto::Rate;
use swarmcast_server::gateway::PublicStatus;
use swarmcast_server::monitor::Warning;

use super::cap_file::CapFile;

/// Where `swarmcast-limit-replies` notes the process that it has set a limit for, less the role.
/// A server with no privilege cannot read the kernel's rules.
const SCRIPTS_NOTE: &str = "/run/swarmcast-limit-";
/// A service runs that script only once we have started.
const PATIENCE: Duration = Duration::from_secs(3);
const CHECK_INTERVAL: Duration = Duration::from_secs(1);
/// `nft` lives on after an old kernel has refused our table, so we look for that only this long.
const SETUP_TIMEOUT: Duration = Duration::from_secs(60);
/// About the size of a reply.
const REPLY_BYTES: u64 = 60;

pub struct KernelLimit {
    for_script: Option<CapFile>,
    caps: Sender<Rate>,
    is_missing: Arc<AtomicBool>,
}

impl KernelLimit {
    /// Limits those of the `listeners` that another machine can reach. A tracker has no file
    /// `for_script`, since its cap never changes.
    pub fn start(mut listeners: Vec<SocketAddr>, cap: Rate, for_script: Option<CapFile>) -> Self {
        let role = if for_script.is_some() { "origin" } else { "tracker" };
        listeners.retain(|it| !it.ip().to_canonical().is_loopback());
        let ((caps, new_caps), is_missing) = (mpsc::channel(), Arc::<AtomicBool>::default());
        let limit = Self { for_script, caps, is_missing: is_missing.clone() };
        if listeners.is_empty() {
            return limit;
        }
        thread::spawn(move || {
            let (began, mut table) = (Instant::now(), Table::open(listeners, cap).ok());
            loop {
                match new_caps.recv_timeout(CHECK_INTERVAL) {
                    Ok(cap) => table.iter_mut().for_each(|it| it.set(cap)),
                    Err(RecvTimeoutError::Timeout) => {}
                    Err(RecvTimeoutError::Disconnected) => return,
                }
                let is_set = table.as_mut().is_some_and(Table::is_in_force);
                if began.elapsed() >= PATIENCE {
                    let is_overdue = began.elapsed() >= SETUP_TIMEOUT;
                    table.take_if(|it| !is_set && (is_overdue || it.has_failed()));
                    is_missing.store(!is_set && !is_set_by_script(role), Ordering::Relaxed);
                }
            }
        });
        limit
    }

    pub fn set(&self, cap: Rate) {
        self.for_script.iter().for_each(|it| it.set(cap));
        let _ = self.caps.send(cap);
    }

    pub fn warning(&self) -> Option<Warning> {
        self.is_missing.load(Ordering::Relaxed).then(|| Warning {
            code: PublicStatus::NO_KERNEL_LIMIT,
            text:
                "A flood of TCP connections can take this server over its cap. Install nftables, \
                and run it as root or as the packaged service."
                    .into(),
        })
    }
}

fn is_set_by_script(role: &str) -> bool {
    fs::read_to_string(format!("{SCRIPTS_NOTE}{role}"))
        .is_ok_and(|it| it.trim().parse() == Ok(process::id()))
}

/// Our table of nftables.
struct Table {
    name: String,
    listeners: Vec<SocketAddr>,
    owner: Child,
    was_seen: bool,
}

impl Table {
    fn open(listeners: Vec<SocketAddr>, cap: Rate) -> io::Result<Self> {
        // An origin in another container may have our process id. One that was just killed had our
        // address, and its table may not have gone yet.
        let address = listeners[0].to_string().replace(|c: char| !c.is_alphanumeric(), "_");
        let owner = nft().arg("-i").stdin(Stdio::piped()).stdout(Stdio::null()).spawn()?;
        let name = format!("inet swarmcast_{address}_{}", process::id());
        let mut table = Self { name, listeners, owner, was_seen: false };
        table.set(cap);
        Ok(table)
    }

    /// Replies may take 40% of the cap, and 0.5% of it at once, as `swarmcast-limit-replies` explains.
    fn set(&mut self, cap: Rate) {
        let (name, bytes) = (&self.name, cap.as_bytes_per_sec());
        let (rate, burst) = (bytes * 40 / 100 / REPLY_BYTES + 1, bytes / 200 / REPLY_BYTES + 10);
        let mut commands = vec![
            format!("add table {name} {{ flags owner; }}"),
            format!("add chain {name} replies"),
            format!("add chain {name} ports {{ type filter hook output priority 0; }}"),
            format!("flush table {name}"),
            format!(
                "add rule {name} replies limit rate over {rate}/second burst {burst} packets drop"
            ),
        ];
        commands.extend(self.listeners.iter().map(|listener| {
            let from = match listener.ip().to_canonical() {
                ip if ip.is_unspecified() => String::new(),
                IpAddr::V4(ip) => format!("ip saddr {ip}"),
                IpAddr::V6(ip) => format!("ip6 saddr {ip}"),
            };
            let port = listener.port();
            format!("add rule {name} ports {from} tcp sport {port} meta length <= 80 jump replies")
        }));
        // One line is one transaction. If the owner has gone, the next check sees that.
        let input = self.owner.stdin.as_mut().expect("it is piped");
        let _ = input.write_all((commands.join("; ") + "\n").as_bytes());
    }

    /// Nobody but its owner can change the table, so it need be seen only once.
    fn is_in_force(&mut self) -> bool {
        self.was_seen = self.was_seen || succeeds(&format!("list table {}", self.name));
        self.was_seen && self.owner.try_wait().is_ok_and(|exit| exit.is_none())
    }

    /// Whether it will never be in force, as when we have no privilege.
    fn has_failed(&mut self) -> bool {
        !self.owner.try_wait().is_ok_and(|exit| exit.is_none()) || !succeeds("list tables")
    }
}

impl Drop for Table {
    fn drop(&mut self) {
        // This closes its input first.
        let _ = self.owner.wait();
    }
}

fn nft() -> Command {
    let mut path = env::var_os("PATH").filter(|it| !it.is_empty()).unwrap_or("/usr/bin".into());
    path.push(":/usr/sbin:/sbin");
    let mut command = Command::new("nft");
    // With a home, it would keep a history there.
    command.env("PATH", path).env("HOME", "/dev/null").stderr(Stdio::null());
    // A SIGHUP to our whole group, which we outlive, must not end it.
    command.process_group(0);
    command
}

fn succeeds(command: &str) -> bool {
    nft().arg(command).output().is_ok_and(|it| it.status.success())
}
