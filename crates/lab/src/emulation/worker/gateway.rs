//! Joins a server's or a browser's network namespace to the emulated network, by a TUN device.

use std::fs;
use std::net::Ipv4Addr;
use std::process::Command;

use anyhow::{Context, Result};
use nix::sched::{CloneFlags, unshare};
use rustix::process::{getegid, geteuid};
use swarmcast_proto::{Instant, TimeDelta};
use tappers::{Interface, Tun};

use crate::emulation::envelope::MTU;
use crate::emulation::worker::ip;
use crate::emulation::worker::socket::{EmulatedSocket, Outgoing};
use crate::process;

/// A gateway sleeps rather than wait for a packet, since waking it would be charged to the server.
pub const POLL_INTERVAL: TimeDelta = TimeDelta::millis(1);
const DEVICE: &str = "eth0";
/// In packets. It holds what a server sends while its gateway waits for a core.
const QUEUE: usize = 30_000;
/// No more packets than this leave before those that are due to arrive get their turn.
const BATCH: usize = 1_024;

pub struct Gateway<'w> {
    pub socket: EmulatedSocket<'w>,
    device: Tun,
    address: Ipv4Addr,
    /// All that left the server before this has been read.
    emptied: Instant,
    buffers: Vec<[u8; MTU]>,
}

/// What a server sent at some time from `since` to `at`.
pub struct Burst {
    pub ip_bytes: u32,
    pub since: Instant,
    pub at: Instant,
    /// More may be waiting.
    pub is_cut_short: bool,
}

impl<'w> Gateway<'w> {
    /// Moves this process, which must have one thread, to a network whose only way out is the
    /// gateway. Programs that it starts from then on have `address`. `socket` stays outside.
    pub fn enter(socket: EmulatedSocket<'w>, address: Ipv4Addr) -> Result<Self> {
        let (user, group) = (geteuid().as_raw(), getegid().as_raw());
        unshare(CloneFlags::CLONE_NEWUSER | CloneFlags::CLONE_NEWNET)
            .context("this machine does not let us make namespaces")?;
        fs::write("/proc/self/setgroups", "deny")?;
        fs::write("/proc/self/uid_map", format!("0 {user} 1"))?;
        fs::write("/proc/self/gid_map", format!("0 {group} 1"))?;
        let mut device =
            Tun::new_named(Interface::new(DEVICE)?).context("cannot make a TUN device")?;
        device.set_nonblocking(true)?;
        for arguments in [
            "link set lo up".into(),
            format!("link set {DEVICE} mtu {MTU} txqueuelen {QUEUE} up"),
            format!("address add {address} dev {DEVICE}"),
            format!("route add default dev {DEVICE}"),
        ] {
            process::run(Command::new("ip").args(arguments.split(' ')))?;
        }
        let emptied = socket.clock.now();
        Ok(Self { socket, device, address, emptied, buffers: vec![[0; MTU]; BATCH] })
    }

    /// Hands the server what has come for it.
    pub fn carry_in(&mut self) {
        // A packet that the kernel will not take is a lost packet.
        self.socket.receive_packets(|it| drop(self.device.send(&ip::write(it, self.address))))
    }

    /// Sends on what the server has sent, and shows `watch` each packet.
    pub fn carry_out(&mut self, watch: impl FnMut(&Outgoing)) -> Burst {
        let (began, since, device) = (self.socket.clock.now(), self.emptied, &self.device);
        let packets: Vec<_> = (self.buffers.iter_mut())
            .map_while(|buffer| device.recv(buffer).ok().map(|len| &buffer[..len]))
            .collect();
        let (at, is_cut_short) = (self.socket.clock.now(), packets.len() == BATCH);
        if !is_cut_short {
            self.emptied = began;
        }
        let ip_bytes =
            self.socket.send_packets(packets.into_iter().filter_map(ip::parse).inspect(watch));
        Burst { ip_bytes, since, at, is_cut_short }
    }
}
