//! Measuring a server from outside, by what the kernel counts.

use std::collections::{BTreeMap, VecDeque};
use std::ffi::OsString;
use std::fs;
use std::ops::Range;
use std::process::Command;

use anyhow::{Context, Result, ensure};
use swarmcast_proto::{Instant, TimeDelta};

const SECOND: TimeDelta = TimeDelta::secs(1);
const ETHERNET_HEADER: u64 = 14;

/// The network interfaces by which a server's packets leave, each with the length of its frames' header.
pub struct Interfaces(Vec<(String, u64)>);

impl Interfaces {
    pub fn new(names: &[String]) -> Result<Self> {
        let look_up = |name: &String| {
            let shown = Command::new("ip").args(["link", "show", "dev", name]).output();
            let shown = shown.context("cannot run ip")?;
            ensure!(shown.status.success(), "there is no interface {name}; use --interface");
            let is_ethernet = String::from_utf8_lossy(&shown.stdout).contains("link/ether");
            Ok((name.clone(), if is_ethernet { ETHERNET_HEADER } else { 0 }))
        };
        names.iter().map(look_up).collect::<Result<_>>().map(Self)
    }

    pub fn ip_bytes_sent(&self) -> Result<u64> {
        let ip_bytes = |sent: &Sent| {
            let (_, header) = self.0.iter().find(|(name, _)| *name == sent.interface)?;
            Some(sent.bytes - header * sent.packets)
        };
        Ok(sent_by_interface(std::process::id())?.iter().filter_map(ip_bytes).sum())
    }
}

/// What one interface has sent, and how many packets it had no room for.
pub struct Sent {
    interface: String,
    bytes: u64,
    packets: u64,
    pub dropped: u64,
}

/// For each interface in the network namespace of process `pid`.
pub fn sent_by_interface(pid: u32) -> Result<Vec<Sent>> {
    let table = fs::read_to_string(format!("/proc/{pid}/net/dev"))?;
    let read = |(name, counters): (&str, &str)| {
        let [bytes, packets, dropped] = [8, 9, 11].map(|index| field(counters, index));
        Ok(Sent { interface: name.into(), bytes: bytes?, packets: packets?, dropped: dropped? })
    };
    table.lines().filter_map(|line| line.trim().split_once(':')).map(read).collect()
}

/// The most by which a counter has grown in any sliding second.
///
/// Two readings are compared only if both were made wholly within one second. So a reader that is held
/// up may understate the peak, but never overstates it.
#[derive(Default)]
pub struct Peak {
    /// When each of the last second's readings began, and its value.
    readings: VecDeque<(Instant, u64)>,
    pub most: u64,
}

impl Peak {
    pub fn note(&mut self, read: Range<Instant>, total: u64) {
        self.readings.push_back((read.start, total));
        let stale = self.readings.partition_point(|&(began, _)| read.end - began > SECOND);
        self.readings.drain(..stale);
        if let Some(&(_, earlier)) = self.readings.front() {
            self.most = self.most.max(total.saturating_sub(earlier));
        }
    }
}

/// What a process has used so far, and holds now.
#[derive(Clone, Copy, Default)]
pub struct Usage {
    pub cpu_s: f64,
    pub kernel_s: f64,
    /// The time for which the cores that we may use have been busy, or withheld by a hypervisor.
    pub cores_busy_s: f64,
    pub memory_mb: u64,
    pub descriptors: u64,
}

impl Usage {
    pub fn of(pid: u32) -> Result<Self> {
        let stat = fs::read_to_string(format!("/proc/{pid}/stat"))?;
        let (_, after_name) = stat.rsplit_once(')').context("a process has no name")?;
        let (user, system, pages) =
            (field(after_name, 11)?, field(after_name, 12)?, field(after_name, 21)?);
        let seconds = |ticks: u64| ticks as f64 / rustix::param::clock_ticks_per_second() as f64;
        Ok(Self {
            cpu_s: seconds(user + system),
            kernel_s: seconds(system),
            cores_busy_s: seconds(busy_ticks()?),
            memory_mb: pages * rustix::param::page_size() as u64 / 1_000_000,
            // Linux gives their number as the folder's size, since 6.2.
            descriptors: fs::metadata(format!("/proc/{pid}/fd"))?.len(),
        })
    }
}

/// For how long one thread has run, and has waited for a core.
#[derive(Clone, Copy, Default)]
pub struct ThreadTime {
    pub running_s: f64,
    pub waiting_s: f64,
}

/// By the id of each thread that process `pid` has now.
pub fn thread_times(pid: u32) -> BTreeMap<OsString, ThreadTime> {
    let read = |thread: fs::DirEntry| {
        let line = fs::read_to_string(thread.path().join("schedstat")).ok()?;
        let seconds = |index| field(&line, index).ok().map(|ns| ns as f64 / 1e9);
        Some((thread.file_name(), ThreadTime { running_s: seconds(0)?, waiting_s: seconds(1)? }))
    };
    let threads = fs::read_dir(format!("/proc/{pid}/task")).into_iter().flatten();
    threads.flatten().filter_map(read).collect()
}

fn busy_ticks() -> Result<u64> {
    let (ours, mut ticks) = (rustix::thread::sched_getaffinity(None)?, 0);
    for line in fs::read_to_string("/proc/stat")?.lines() {
        let core = line.strip_prefix("cpu").and_then(|it| it.split(' ').next()?.parse().ok());
        if core.is_some_and(|it| ours.is_set(it)) {
            // The two that are left out are idle time and waiting for a disk.
            ticks +=
                [1, 2, 3, 6, 7, 8].map(|it| field(line, it)).into_iter().sum::<Result<u64>>()?;
        }
    }
    Ok(ticks)
}

/// How many UDP datagrams this machine's programs have read, and how many were dropped unread.
pub fn udp_read_and_dropped() -> Result<(u64, u64)> {
    let table = fs::read_to_string("/proc/net/snmp")?;
    let lines: Vec<_> = table.lines().filter(|line| line.starts_with("Udp:")).collect();
    ensure!(lines.len() == 2, "the kernel does not count UDP datagrams");
    Ok((field(lines[1], 1)?, field(lines[1], 3)?))
}

fn field(line: &str, index: usize) -> Result<u64> {
    let number = line.split_whitespace().nth(index).and_then(|it| it.parse().ok());
    number.with_context(|| format!("cannot read the kernel's counters in: {line}"))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn peak(readings: &[(Range<i64>, u64)]) -> u64 {
        let (mut peak, at) = (Peak::default(), |ms| Instant::ZERO + TimeDelta::millis(ms));
        readings.iter().for_each(|(ms, total)| peak.note(at(ms.start)..at(ms.end), *total));
        peak.most
    }

    #[test]
    fn a_burst_across_two_whole_seconds_counts_in_one_sliding_second() {
        let readings = [(0..0, 0), (600..600, 0), (1000..1000, 70), (1500..1500, 140)];
        assert_eq!(peak(&readings), 140);
    }

    #[test]
    fn a_reading_that_was_held_up_does_not_overstate_the_peak() {
        assert_eq!(peak(&[(0..0, 0), (500..500, 500), (900..1400, 1400)]), 900);
    }
}
