//! Dividing this machine's cores, so that neither the crowd nor the watchers take time from a server.

use anyhow::{Result, ensure};
use rustix::thread::{CpuSet, sched_getaffinity};

use crate::storm::part::Part;

/// The watchers have one in this many of the cores that the servers leave. With fewer they share the crowd's.
const WATCHERS_SHARE: usize = 6;

pub struct Cores {
    /// Those that no server has taken yet.
    for_servers: Vec<usize>,
    each: usize,
    for_watchers: Vec<usize>,
    for_crowd: Vec<usize>,
}

impl Cores {
    /// Divides the cores that this process may use.
    pub fn divide(servers: usize, each: usize) -> Result<Self> {
        let allowed = sched_getaffinity(None)?;
        let all: Vec<_> = (0..CpuSet::MAX_CPU).filter(|&it| allowed.is_set(it)).collect();
        ensure!(
            all.len() > servers * each,
            "{servers} servers with {each} cores each leave none of {} for the crowd",
            all.len()
        );
        let (for_servers, rest) = all.split_at(servers * each);
        let (for_watchers, for_crowd) = rest.split_at(rest.len() / WATCHERS_SHARE);
        let for_watchers = if for_watchers.is_empty() { for_crowd } else { for_watchers };
        let [for_servers, for_watchers, for_crowd] =
            [for_servers, for_watchers, for_crowd].map(<[_]>::to_vec);
        Ok(Self { for_servers, each, for_watchers, for_crowd })
    }

    /// Keeps this thread, and those that it starts, to the crowd's cores.
    pub fn join_crowd(&self) -> Result<()> {
        let mut set = CpuSet::new();
        self.for_crowd.iter().for_each(|&core| set.set(core));
        Ok(rustix::thread::sched_setaffinity(None, &set)?)
    }

    /// A list for `taskset`.
    pub fn take_for(&mut self, part: Part) -> String {
        let cores = match part {
            Part::Server(_) => self.for_servers.drain(..self.each).collect(),
            Part::Watcher(..) => self.for_watchers.clone(),
            Part::Crowd(_) => self.for_crowd.clone(),
        };
        cores.iter().map(ToString::to_string).collect::<Vec<_>>().join(",")
    }
}
