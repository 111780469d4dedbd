//! One report from the records of all the parts. `docs/contributor/storm.md` defines the main figures.

use std::collections::BTreeMap;
use std::path::Path;
use std::{fmt, fs};

use anyhow::{Context, Result};
use serde::Serialize;
use serde::de::DeserializeOwned;
use swarmcast_proto::TimeDelta;

use super::layout::Layout;
use super::part::{Part, Server, WatcherKind};
use super::phases::{Phase, PhaseSummary};
use super::plan::{Load, Plan};
use super::record::{Count, CrowdRecord, MachineRecord, ServerRecord, Violations, WatcherRecord};
use crate::histogram::Histogram;
use crate::job::Outcome;

/// The generator has kept up if it did all but a hundredth of its work within this time of when it
/// was due. That is less than the shortest time after which a browser repeats anything.
const MOST_LATENESS: TimeDelta = TimeDelta::millis(200);
/// If others used more cores than this of a server's, the reader is told.
const SHARED: f64 = 0.5;

#[derive(Serialize)]
pub struct Report {
    /// If not, the run proves nothing, and `doubts` says why.
    valid: bool,
    doubts: Vec<String>,
    joined: f64,
    joins_per_s: f64,
    join_s: Waits,
    phases: BTreeMap<Phase, PhaseSummary>,
    joins_per_core_s: f64,
    origin_cores: f64,
    origin_peak: f64,
    takeovers: usize,
    watchers: Watchers,
    violations: Violations,
    joined_by_second: Vec<u64>,
    browsers: BTreeMap<Count, u64>,
    servers: BTreeMap<String, ServerRecord>,
    generator: Generator,
    machines: Vec<MachineRecord>,
    load: Load,
}

/// `None` if that share of the waits never ended.
#[derive(Serialize)]
struct Waits {
    p50: Option<f64>,
    p99: Option<f64>,
}

impl Waits {
    fn of(waits: &Histogram) -> Self {
        let seconds = |per_mille| waits.quantile(per_mille).map(|it| it.as_secs_f64());
        Self { p50: seconds(500), p99: seconds(990) }
    }
}

impl fmt::Display for Waits {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let seconds = |time: Option<f64>| time.map_or("never".into(), |it| format!("{it:.2} s"));
        write!(f, "median {}, p99 {}", seconds(self.p50), seconds(self.p99))
    }
}

#[derive(Default, Serialize)]
struct Watchers {
    #[serde(flatten)]
    all: Viewing,
    #[serde(flatten)]
    by_kind: BTreeMap<WatcherKind, Viewing>,
}

#[derive(Default, Serialize)]
struct Viewing {
    on_time: f64,
    longest_still_s: f64,
    count: usize,
    played: u64,
    missed: u64,
}

impl Viewing {
    fn add(&mut self, watcher: &WatcherRecord) {
        self.count += 1;
        self.played += watcher.played;
        self.missed += watcher.missed;
        self.on_time = self.played as f64 / (self.played + self.missed).max(1) as f64;
        self.longest_still_s = self.longest_still_s.max(watcher.longest_still_s);
    }
}

#[derive(Serialize)]
struct Generator {
    kept_up: bool,
    late_p99_s: f64,
    cores: f64,
    processes: usize,
}

fn read<T: DeserializeOwned>(plan: &Plan, part: impl fmt::Display + Copy) -> Result<T> {
    let path = plan.record_path(part);
    let record = fs::read(&path).and_then(|json| Ok(serde_json::from_slice(&json)?));
    record.with_context(|| format!("cannot read the record of {part}, {}", path.display()))
}

/// The ways in which `crowd` fell short of offering so many `browsers`.
fn shortcomings(crowd: &CrowdRecord, browsers: u32) -> Vec<String> {
    let late = crowd.lateness.quantile(990).unwrap_or_default();
    let (arrived, errors) = (crowd.get(Count::Arrived), crowd.get(Count::LocalErrors));
    let all = [
        (late > MOST_LATENESS, format!("a hundredth of its work was {} ms late", late.as_millis())),
        (arrived < browsers.into(), format!("only {arrived} of {browsers} browsers arrived")),
        (errors > 0, format!("it lacked a socket or a buffer {errors} times")),
    ];
    let found = all.into_iter().filter_map(|(is_so, how)| is_so.then_some(how));
    found.map(|how| format!("the generator could not keep up: {how}")).collect()
}

/// Says so if over a hundredth of the packets between `machines` were late or lost.
fn tunnel_doubt(machines: &[MachineRecord]) -> Option<String> {
    let sum = |count: fn(&MachineRecord) -> u64| machines.iter().map(count).sum::<u64>();
    let (sent, late) = (sum(|it| it.sent), sum(|it| it.late));
    let lost = sent.saturating_sub(sum(|it| it.received));
    (late + lost > sent / 100).then(|| {
        format!(
            "the tunnels could not keep up: of {sent} packets, {late} were late and {lost} lost"
        )
    })
}

impl Report {
    /// `doubts` are the ways in which the emulated network did not keep up.
    pub fn gather(plan: &Plan, mut doubts: Vec<String>) -> Result<Self> {
        let (mut crowd, mut servers, mut watchers) = (CrowdRecord::default(), vec![], vec![]);
        for part in plan.parts() {
            match part {
                Part::Edge => {}
                Part::Crowd(_) => crowd.merge(&read(plan, part)?),
                Part::Server(server) => servers.push((server, read::<ServerRecord>(plan, part)?)),
                Part::Watcher(kind, _) => watchers.push((part, kind, read(plan, part)?)),
            }
        }
        doubts.extend(shortcomings(&crowd, plan.load.browsers()));
        let machines = 0..Layout::read(plan).map_or(0, |it| it.machines.len());
        let machines = machines.map(|it| read(plan, &Layout::record_name(it)));
        let machines = machines.collect::<Result<Vec<_>>>()?;
        doubts.extend(tunnel_doubt(&machines));
        let (duration, joined) = (f64::from(plan.load.duration), crowd.get(Count::Joined) as f64);
        let joined_in = |second| crowd.joined_by_second.get(&second).copied().unwrap_or(0);
        let records = || servers.iter().map(|(_, record)| record);
        let of_busier_origin = |figure: fn(&ServerRecord) -> f64| {
            let origins = servers.iter().filter(|(it, _)| !matches!(it, Server::Tracker(_)));
            origins.map(|(_, record)| figure(record)).fold(0.0, f64::max)
        };
        let mut report = Self {
            valid: doubts.is_empty(),
            joined: joined / f64::from(plan.load.browsers()),
            joins_per_s: crowd.get(Count::JoinedInSecondHalf) as f64 / (duration / 2.0),
            join_s: Waits::of(&crowd.join_times),
            phases: crowd.phases.summary(),
            joins_per_core_s: joined / records().map(|it| it.cpu_s).sum::<f64>(),
            origin_cores: of_busier_origin(|it| it.cores),
            origin_peak: of_busier_origin(|it| it.peak),
            takeovers: records().map(|it| it.takeovers).sum(),
            watchers: Watchers::default(),
            violations: Violations {
                over_cap: records().filter(|it| it.peak > 1.0).count() as u64,
                crashed: records().filter(|it| it.crashed).count() as u64,
                ..Violations::default()
            },
            joined_by_second: (0..plan.load.duration.into()).map(joined_in).collect(),
            generator: Generator {
                kept_up: doubts.is_empty(),
                late_p99_s: crowd.lateness.quantile(990).unwrap_or_default().as_secs_f64(),
                cores: crowd.cpu_s / (duration + f64::from(plan.load.tail)),
                processes: crowd.processes,
            },
            doubts,
            machines,
            browsers: crowd.counts,
            servers: (servers.into_iter())
                .map(|(server, record)| (Part::Server(server).to_string(), record))
                .collect(),
            load: plan.load.clone(),
        };
        report.add_watchers(&watchers);
        Ok(report)
    }

    fn add_watchers(&mut self, watchers: &[(Part, WatcherKind, WatcherRecord)]) {
        let mut hashes = BTreeMap::new();
        for (part, kind, record) in watchers {
            self.watchers.all.add(record);
            self.watchers.by_kind.entry(*kind).or_default().add(record);
            self.violations.add(record.violations);
            for (generation, hash) in &record.hashes {
                let first = *hashes.entry(generation).or_insert(hash);
                self.violations.reissued += u64::from(first != hash);
            }
            if !record.was_watching {
                self.valid = false;
                self.doubts.push(format!("{part} was not yet playing when the crowd came"));
            }
        }
    }

    /// Prints it, and writes it to `file`.
    pub fn publish(&self, file: Option<&Path>) -> Result<Outcome> {
        print!("{self}");
        if let Some(file) = file {
            fs::write(file, serde_json::to_string_pretty(self)? + "\n")
                .with_context(|| format!("cannot write {}", file.display()))?;
        }
        Ok(match (self.violations == Violations::default(), self.valid) {
            (false, _) => Outcome::Violated,
            (true, false) => Outcome::Failed,
            (true, true) => Outcome::Kept,
        })
    }
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let count = |what| self.browsers.get(&what).copied().unwrap_or(0);
        let each = |what| count(what) as f64 / count(Count::Arrived).max(1) as f64;
        let percent = |share: f64| format!("{:.1}%", 100.0 * share);
        let mut row = |name: &str, cells: &[String]| writeln!(f, "{name:<12}{}", cells.join(", "));
        let joins = [
            format!("{} of {}", percent(self.joined), self.load.browsers()),
            format!("{:.0} a second in the second half", self.joins_per_s),
            format!("{:.0} a core-second", self.joins_per_core_s),
            self.join_s.to_string(),
        ];
        row("Joined", &joins)?;
        for (phase, it) in &self.phases {
            let cells = [
                format!("ends at {:.2} {:.2} {:.2} {:.2} s", it.p50, it.p90, it.p99, it.last),
                format!("takes {:.2} s, or {:.2} for the slowest", it.typical, it.slowest),
                format!("{} stuck", it.stuck),
            ];
            row(&format!("{phase:?}"), &cells)?;
        }
        let steps = [
            ("loaded", Count::Loaded),
            ("admitted", Count::Admitted),
            ("had the time", Count::HadTime),
            ("had a STUN answer", Count::HadStunAnswer),
            ("joined by a lease", Count::JoinedByLease),
        ];
        row("Within 8 s", &steps.map(|(step, what)| format!("{} {step}", percent(each(what)))))?;
        let traffic = [
            ("visits", Count::PageVisits),
            ("times told to come back", Count::ToldToComeBack),
            ("sockets tried", Count::SocketsTried),
            ("opened", Count::SocketsOpened),
            ("POSTs", Count::Posts),
            ("failed", Count::PostsFailed),
            ("signals", Count::SignalsSent),
            ("parents dealt", Count::ParentsDealt),
            ("children", Count::ChildrenDealt),
            ("STUN requests", Count::StunRequests),
        ];
        row("Each", &traffic.map(|(name, what)| format!("{:.2} {name}", each(what))))?;
        if count(Count::OnHttpAlone) > 0 {
            let cells = [("browsers", Count::OnHttpAlone), ("leases lapsed", Count::LeaseLapses)];
            row("HTTP alone", &cells.map(|(name, what)| format!("{} {name}", count(what))))?;
        }
        for (index, MachineRecord { cores, tunnel_cores, .. }) in self.machines.iter().enumerate() {
            let usage = format!("{cores:.1} cores, of which its tunnel took {tunnel_cores:.1}");
            row(&Layout::record_name(index), &[usage])?;
        }
        for (name, server) in &self.servers {
            let cells = [
                format!(
                    "{:.2} cores (kernel {:.2}, busiest thread {:.2}, waiting {:.2}, others {:.2})",
                    server.cores,
                    server.kernel_cores,
                    server.busiest_thread,
                    server.threads_waiting,
                    server.cores_used_by_others
                ),
                format!("{} MB sent", server.bytes_sent / 1_000_000),
                format!("peak {} of its cap", percent(server.peak)),
                format!("{} descriptors", server.most_descriptors),
                format!("{} MB", server.most_memory_mb),
                format!("{} of UDP dropped", percent(server.udp_dropped)),
                format!("{} takeovers", server.takeovers),
            ];
            row(name, &cells)?;
        }
        for (kind, viewing) in &self.watchers.by_kind {
            let cells = [
                format!("{} watchers", viewing.count),
                format!("{} on time", percent(viewing.on_time)),
                format!("still for {:.1} s at most", viewing.longest_still_s),
            ];
            row(&format!("{kind:?}").to_lowercase(), &cells)?;
        }
        let Generator { late_p99_s, cores, processes, .. } = self.generator;
        let usage = format!("{processes} processes, {cores:.1} cores, p99 {late_p99_s:.3} s late");
        row("Generator", &[usage])?;
        let is_clean = self.violations == Violations::default();
        row(
            "Violations",
            &[if is_clean { "none".into() } else { format!("{:?}", self.violations) }],
        )?;
        for (name, _) in self.servers.iter().filter(|(_, it)| it.cores_used_by_others > SHARED) {
            writeln!(f, "Other programs used the cores of {name}, which may do better by itself.")?;
        }
        self.doubts.iter().try_for_each(|doubt| writeln!(f, "THIS RUN PROVES NOTHING: {doubt}."))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn crowd(late_turns: usize, arrived: u64, errors: u64) -> CrowdRecord {
        let mut crowd = CrowdRecord::default();
        for turn in 0..1_000 {
            crowd.lateness.record(TimeDelta::millis(if turn < late_turns { 201 } else { 2 }));
        }
        crowd.count(Count::Arrived, arrived);
        crowd.count(Count::LocalErrors, errors);
        crowd
    }

    #[test]
    fn a_generator_that_was_late_or_short_of_browsers_or_sockets_has_not_kept_up() {
        let crowds = [crowd(10, 50, 0), crowd(11, 50, 0), crowd(0, 49, 0), crowd(0, 50, 1)];
        assert_eq!(crowds.map(|it| shortcomings(&it, 50).len()), [0, 1, 1, 1]);
    }
}
