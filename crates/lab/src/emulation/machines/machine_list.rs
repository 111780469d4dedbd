//! The list of machines.

use std::fs;
use std::net::{Ipv4Addr, SocketAddr, ToSocketAddrs};

/// Where each machine of a run listens.
#[derive(Clone, Debug)]
pub struct MachineList(Vec<SocketAddr>);

impl MachineList {
    /// Reads a file of `ADDRESS:PORT` lines, in which `#` starts a comment.
    pub fn read(path: &str) -> Result<Self, String> {
        let text = fs::read_to_string(path).map_err(|error| error.to_string())?;
        let mut addresses = Vec::new();
        for (line, number) in text.lines().zip(1..) {
            let name = line.split('#').next().unwrap_or_default().trim();
            if name.is_empty() {
                continue;
            }
            let complain = |problem: &str| format!("line {number}: `{name}`: {problem}");
            let mut found = name.to_socket_addrs().map_err(|error| complain(&error.to_string()))?;
            let address = found.find(SocketAddr::is_ipv4).ok_or(complain("has no IPv4 address"))?;
            if addresses.contains(&address) {
                return Err(complain("is listed twice"));
            }
            addresses.push(address);
        }
        if addresses.is_empty() { Err("it lists no host".into()) } else { Ok(Self(addresses)) }
    }

    /// How many there are.
    pub fn count(&self) -> u32 {
        self.0.len() as u32
    }

    pub(super) fn address(&self, machine: u32) -> Option<SocketAddr> {
        self.0.get(machine as usize).copied()
    }

    /// What a machine binds. A cloud's public address is seldom on any of its interfaces.
    pub(super) fn local_address(&self, machine: u32) -> Option<SocketAddr> {
        let listed = self.address(machine)?;
        Some(if listed.ip().is_loopback() {
            listed
        } else {
            (Ipv4Addr::UNSPECIFIED, listed.port()).into()
        })
    }
}
