//! Dividing this machine's cores, so that neither the crowd nor the watchers take time from a server.

use anyhow::{Result, ensure};
use rustix::thread::{CpuSet, sched_getaffinity};

use crate::storm::part::{Part, Server};

/// The watchers have one in this many of the cores that the servers leave. With fewer they share the crowd's.
const WATCHERS_SHARE: usize = 6;

pub struct Cores {
    /// Those that no server has taken yet.
    for_servers: Vec<usize>,
    /// For each origin, and for each tracker.
    each: [usize; 2],
    /// Those of the first tracker. One that is added as that is killed has them next.
    of_first_tracker: Vec<usize>,
    for_watchers: Vec<usize>,
    for_crowd: Vec<usize>,
}

fn count_for(server: Server, each: [usize; 2]) -> usize {
    each[usize::from(matches!(server, Server::Tracker(_)))]
}

impl Cores {
    /// Divides the cores that this process may use.
    pub fn divide(servers: impl Iterator<Item = Server>, each: [usize; 2]) -> Result<Self> {
        let needed = servers.map(|it| count_for(it, each)).sum();
        let allowed = sched_getaffinity(None)?;
        let all: Vec<_> = (0..CpuSet::MAX_CPU).filter(|&it| allowed.is_set(it)).collect();
        ensure!(
            all.len() > needed,
            "servers with {needed} cores in all leave none of {} for the crowd",
            all.len()
        );
        let (for_servers, rest) = all.split_at(needed);
        let (for_watchers, for_crowd) = rest.split_at(rest.len() / WATCHERS_SHARE);
        let for_watchers = if for_watchers.is_empty() { for_crowd } else { for_watchers };
        let [for_servers, for_watchers, for_crowd] =
            [for_servers, for_watchers, for_crowd].map(<[_]>::to_vec);
        Ok(Self { for_servers, each, of_first_tracker: Vec::new(), for_watchers, for_crowd })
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
            Part::Server(_) if self.for_servers.is_empty() => self.of_first_tracker.clone(),
            Part::Server(it) => self.for_servers.drain(..count_for(it, self.each)).collect(),
            Part::Watcher(..) | Part::Edge => self.for_watchers.clone(),
            Part::Crowd(_) => self.for_crowd.clone(),
        };
        if part == Part::Server(Server::Tracker(0)) {
            self.of_first_tracker.clone_from(&cores);
        }
        cores.iter().map(ToString::to_string).collect::<Vec<_>>().join(",")
    }
}
