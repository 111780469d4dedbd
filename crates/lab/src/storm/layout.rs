//! Which machine plays which parts, in a storm that is spread over several.

use std::fs;
use std::net::SocketAddr;
use std::str::FromStr;

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};

use super::part::Part;
use super::plan::Plan;

const FILE: &str = "machines.json";

#[derive(Clone, Serialize, Deserialize)]
pub struct Machine {
    /// Its end of the tunnel.
    pub address: SocketAddr,
    parts: Vec<String>,
}

impl FromStr for Machine {
    type Err = std::net::AddrParseError;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let (address, parts) = text.split_once('=').unwrap_or((text, ""));
        Ok(Self {
            address: address.parse()?,
            parts: parts.split_terminator(',').map(Into::into).collect(),
        })
    }
}

/// The machines, and the network between them.
#[derive(Clone, clap::Args, Serialize, Deserialize)]
pub struct Layout {
    /// A machine's UDP port, and its parts; repeat it for more. The first plays all that are not named
    #[arg(long = "machine", value_name = "IP:PORT=PART,...", required = true)]
    pub machines: Vec<Machine>,
    /// The longest packet between two machines. Each carries as many of the storm's as fit
    #[arg(long, default_value_t = 1_500, value_parser = clap::value_parser!(u16).range(1_280..))]
    pub mtu: u16,
}

impl Layout {
    pub fn read(plan: &Plan) -> Result<Self> {
        let json =
            fs::read(plan.folder.join(FILE)).context("the folder is not from `storm spread`")?;
        Ok(serde_json::from_slice(&json)?)
    }

    pub fn save(&self, plan: &Plan) -> Result<()> {
        Ok(fs::write(plan.folder.join(FILE), serde_json::to_vec_pretty(self)?)?)
    }

    pub fn record_name(machine: usize) -> String {
        format!("machine-{machine}")
    }

    fn names(&self) -> impl Iterator<Item = &String> {
        self.machines.iter().flat_map(|it| &it.parts)
    }

    pub fn crowds(&self) -> usize {
        self.names().filter(|it| it.starts_with("crowd-")).count().max(1)
    }

    pub fn check(&self, parts: &[Part]) -> Result<()> {
        for name in self.names() {
            ensure!(
                parts.iter().any(|it| it.to_string() == *name),
                "there is no part named {name}"
            );
            ensure!(self.names().filter(|&it| it == name).count() == 1, "{name} is named twice");
        }
        Ok(())
    }

    pub fn machine_of(&self, part: Part) -> usize {
        self.machines.iter().position(|it| it.parts.contains(&part.to_string())).unwrap_or(0)
    }
}
