//! The file given as `--host-faults`.

use std::str::FromStr;

use serde::Deserialize;
use swarmcast_proto::Instant;
use toml::Spanned;

use super::error::{self, Checked, ScenarioError, reject};
use super::number::{Seconds, Whole};
use crate::scenario::{MachineFault, MachineFaultKind, MachineFaults};

const MOST_MACHINES: u64 = 1_000_000;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct File {
    hosts: Whole<1, MOST_MACHINES>,
    #[serde(default)]
    faults: Vec<FaultTable>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields, expecting = "a table")]
struct FaultTable {
    host: Spanned<Whole<0, MOST_MACHINES>>,
    kind: MachineFaultKind,
    start_s: Seconds,
    end_s: Option<Spanned<Seconds>>,
}

impl FromStr for MachineFaults {
    type Err = ScenarioError;

    fn from_str(text: &str) -> Result<Self, ScenarioError> {
        error::read(text, |file: File| {
            let machines = file.hosts.0 as u32;
            let faults = file.faults.iter().map(|table| table.check(machines));
            Ok(Self { machines, faults: faults.collect::<Checked<_>>()? })
        })
    }
}

impl FaultTable {
    fn check(&self, machines: u32) -> Checked<MachineFault> {
        let (machine, start) = (self.host.get_ref().0 as u32, self.start_s.instant());
        if machine >= machines {
            return reject(&self.host, format!("must be from 0 to {}", machines - 1));
        }
        let end = match &self.end_s {
            None => Instant::NEVER,
            Some(end) if end.get_ref().instant() >= start => end.get_ref().instant(),
            Some(end) => return reject(end, "is before `start_s`"),
        };
        Ok(MachineFault { machine, kind: self.kind, during: start..end })
    }
}
