//! Whether the machine kept up, and what the run cost it.

use serde::{Deserialize, Serialize};
use swarmcast_proto::TimeDelta;

/// A packet that waits longer than this for the processor looks to its node like a filling queue.
const LATE: TimeDelta = TimeDelta::millis(10);
/// With more packets late than this, the figures describe the machine as much as the protocol.
const TOLERATED_SHARE: f64 = 0.01;
/// Joins and faults later than this are no longer those of the scenario.
const TOLERATED_ACTION_LAG: TimeDelta = TimeDelta::millis(250);
/// The origin dates a frame when it reads it, so a later one eats into the margin for `too_late`.
const TOLERATED_FRAME_LAG: TimeDelta = TimeDelta::millis(100);

/// How far behind its plan a run fell.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Lags {
    pub packets: Lateness,
    /// The longest that a join or a fault waited for the orchestrator.
    pub action_us: i64,
    /// The longest that a frame waited to be fed to an origin.
    pub frame_us: i64,
}

impl Lags {
    pub fn merge(&mut self, other: &Self) {
        self.packets.merge(&other.packets);
        self.action_us = self.action_us.max(other.action_us);
        self.frame_us = self.frame_us.max(other.frame_us);
    }
}

/// How long after the emulated network delivered them packets were handed to their nodes.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Lateness {
    packets: u64,
    late: u64,
    total_us: i64,
    worst_us: i64,
}

impl Lateness {
    pub fn record(&mut self, lag: TimeDelta) {
        let lag_us = lag.as_micros();
        let late = u64::from(lag > LATE);
        self.merge(&Self { packets: 1, late, total_us: lag_us, worst_us: lag_us });
    }

    pub fn merge(&mut self, other: &Self) {
        self.packets += other.packets;
        self.late += other.late;
        self.total_us += other.total_us;
        self.worst_us = self.worst_us.max(other.worst_us);
    }
}

/// The report's account of whether the machine kept up.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct Load {
    too_busy: bool,
    pub late_packet_share: f64,
    mean_packet_lag_ms: f64,
    worst_packet_lag_ms: i64,
    worst_action_lag_ms: i64,
    worst_frame_lag_ms: i64,
}

impl Load {
    pub fn judge(Lags { packets, action_us, frame_us }: Lags) -> Self {
        let [action, frame] = [action_us, frame_us].map(TimeDelta::micros);
        let count = packets.packets.max(1) as f64;
        let late_packet_share = packets.late as f64 / count;
        Self {
            too_busy: late_packet_share > TOLERATED_SHARE
                || action > TOLERATED_ACTION_LAG
                || frame > TOLERATED_FRAME_LAG,
            late_packet_share,
            mean_packet_lag_ms: packets.total_us as f64 / 1e3 / count,
            worst_packet_lag_ms: packets.worst_us / 1_000,
            worst_action_lag_ms: action.as_millis(),
            worst_frame_lag_ms: frame.as_millis(),
        }
    }

    pub fn warning(&self) -> Option<String> {
        self.too_busy.then(|| {
            format!(
                "the machine was too busy for these figures to be trusted: {:.1}% of packets were \
                 handled over {} ms late, joins and faults up to {} ms, and frames up to {} ms; \
                 free some cores, or raise --viewers-per-process",
                100.0 * self.late_packet_share,
                LATE.as_millis(),
                self.worst_action_lag_ms,
                self.worst_frame_lag_ms,
            )
        })
    }
}

/// What all the processes of a run have used.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Cost {
    pub processes: usize,
    pub viewers_per_process: usize,
    pub cpu_s: f64,
    pub peak_resident_bytes: u64,
}

/// What one process has used.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Usage {
    /// Since it started.
    pub cpu_s: f64,
    /// At present, without the program's code, which all the processes share.
    pub resident_bytes: u64,
}

impl Usage {
    pub fn of_this_process() -> Self {
        let cpu = rustix::time::clock_gettime(rustix::time::ClockId::ProcessCPUTime);
        let cpu_s = cpu.tv_sec as f64 + cpu.tv_nsec as f64 * 1e-9;
        Self { cpu_s, resident_bytes: own_resident_bytes("self") }
    }

    /// The sum over a process and those of its descendants that are alive.
    pub fn of_family(pid: &str) -> Self {
        let stat = read_proc(pid, "stat");
        let after_name = stat.rsplit_once(')').unwrap_or_default().1;
        let ticks = number_in(after_name, 11) + number_in(after_name, 12);
        let own = Self {
            cpu_s: ticks as f64 / rustix::param::clock_ticks_per_second() as f64,
            resident_bytes: own_resident_bytes(pid),
        };
        let children = read_proc(pid, &format!("task/{pid}/children"));
        children.split_whitespace().map(Self::of_family).fold(own, |sum, child| Self {
            cpu_s: sum.cpu_s + child.cpu_s,
            resident_bytes: sum.resident_bytes + child.resident_bytes,
        })
    }

    /// Keeps the greater of each figure.
    pub fn raise_to(&mut self, other: Self) {
        self.cpu_s = self.cpu_s.max(other.cpu_s);
        self.resident_bytes = self.resident_bytes.max(other.resident_bytes);
    }
}

fn own_resident_bytes(pid: &str) -> u64 {
    let statm = read_proc(pid, "statm");
    number_in(&statm, 1).saturating_sub(number_in(&statm, 2)) * rustix::param::page_size() as u64
}

/// Empty if the process has gone.
fn read_proc(pid: &str, file: &str) -> String {
    std::fs::read_to_string(format!("/proc/{pid}/{file}")).unwrap_or_default()
}

fn number_in(line: &str, index: usize) -> u64 {
    line.split_whitespace().nth(index).and_then(|it| it.parse().ok()).unwrap_or(0)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn with_late_packets(per_mille: i64) -> Lags {
        let mut packets = Lateness::default();
        (0..1000)
            .for_each(|n| packets.record(TimeDelta::millis(if n < per_mille { 40 } else { 1 })));
        Lags { packets, action_us: 20_000, frame_us: 20_000 }
    }

    #[test]
    fn a_hiccup_is_tolerated_but_a_machine_that_falls_behind_in_any_way_is_reported() {
        let hiccup = with_late_packets(5);
        assert_eq!(Load::judge(hiccup).warning(), None);
        let warning = Load::judge(with_late_packets(50)).warning();
        assert!(warning.is_some_and(|text| text.contains("5.0% of packets")));
        assert!(Load::judge(Lags { action_us: 1_000_000, ..hiccup }).too_busy);
        assert!(Load::judge(Lags { frame_us: 200_000, ..hiccup }).too_busy);
    }
}
