//! What a whole machine has done, by its kernel's counters. Other programs on it count too.

use std::fs;

use serde::{Deserialize, Serialize};

/// Totals since the machine started. Times are summed over its cores.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct MachineUse {
    pub computing_s: f64,
    /// In system calls and interrupts, which is nearly all sending and receiving.
    pub kernel_s: f64,
    /// Idle, while something waited for the disk.
    pub disk_s: f64,
    pub idle_s: f64,
    /// Taken by whatever this is a virtual machine on.
    pub stolen_s: f64,
    /// Real datagrams that found a socket's buffer full.
    pub overflowed: u64,
}

impl MachineUse {
    pub fn now() -> Self {
        let read = |path| fs::read_to_string(path).unwrap_or_default();
        let ticks_per_second = rustix::param::clock_ticks_per_second() as f64;
        Self::parse(&read("/proc/stat"), &read("/proc/net/snmp"), ticks_per_second)
    }

    /// The share of the time since an `earlier` sample in which its cores were not free.
    pub fn busy_since(&self, earlier: &Self) -> f64 {
        let busy = |it: &Self| it.computing_s + it.kernel_s + it.stolen_s;
        let free = |it: &Self| it.idle_s + it.disk_s;
        let (busy, free) = (busy(self) - busy(earlier), free(self) - free(earlier));
        if busy > 0.0 { busy / (busy + free.max(0.0)) } else { 0.0 }
    }

    fn parse(stat: &str, snmp: &str, ticks_per_second: f64) -> Self {
        let mut seconds = stat.split_whitespace().skip(1).map(|it| it.parse().unwrap_or(0.0));
        let [user, nice, system, idle, iowait, irq, softirq, steal] =
            [(); 8].map(|()| seconds.next().unwrap_or(0.0) / ticks_per_second);
        let mut udp = snmp.lines().filter(|line| line.starts_with("Udp:"));
        let [names, values] = [(); 2].map(|()| udp.next().unwrap_or_default().split(' '));
        let overflowed = names.zip(values).find(|(name, _)| *name == "RcvbufErrors");
        Self {
            computing_s: user + nice,
            kernel_s: system + irq + softirq,
            disk_s: iowait,
            idle_s: idle,
            stolen_s: steal,
            overflowed: overflowed.and_then(|(_, value)| value.parse().ok()).unwrap_or(0),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_counter_goes_to_its_own_total() {
        let stat = "cpu  100 200 400 800 1600 3200 6400 12800 0 0\ncpu0 1 2 3 4 5 6 7 8 0 0";
        let snmp = "Tcp: A\nTcp: 1\nUdp: InErrors RcvbufErrors SndbufErrors\nUdp: 5 7 9";
        let it = MachineUse::parse(stat, snmp, 100.0);
        let times = [it.computing_s, it.kernel_s, it.disk_s, it.idle_s, it.stolen_s];
        assert_eq!((times, it.overflowed), ([3.0, 100.0, 16.0, 8.0, 128.0], 7));
    }
}
