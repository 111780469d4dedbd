//! Makes one report from the machines' records, and says what is wrong with them.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::{fs, io};

use parking_lot::Mutex;
use rayon::prelude::*;
use serde_json::json;
use swarmcast_proto::{Instant, TimeDelta};

use super::{RecordFile, RecordHeader};
use crate::emulation::evaluator::{Evaluator, Tally};
use crate::emulation::load::Load;
use crate::emulation::origin_logs::{self, OriginLogError};
use crate::emulation::record::{Incarnation, Record};
use crate::network::{Placement, World};
use crate::observation::{OriginObservation, Stamped, ViewerObservation};
use crate::report::Report;
use crate::scenario::{MachineFault, MachineFaultKind, MachineFaults, Scenario};

/// A machine is behind through no fault of its own for this long after a freeze or a reboot.
const WAKING: TimeDelta = TimeDelta::secs(2);
/// With a clock that may be further out than this, emulated delays are no longer the scenario's.
const TOLERATED_CLOCK_ERROR_US: i64 = 10_000;
/// The real network may lose this share of packets on top of the scenario's loss.
const TOLERATED_LOSS: f64 = 0.01;
/// A warning names no more machines than this. The report has them all.
const MOST_NAMED: usize = 8;

/// Why records make no report.
#[derive(Debug, thiserror::Error)]
pub enum MergeError {
    /// A file or folder cannot be read or written.
    #[error("{0}: {1}")]
    Unreadable(PathBuf, io::Error),
    /// A record does not belong with the scenario or the others.
    #[error("{0} is of another run: its scenario, seed, start or list of hosts differs")]
    OtherRun(PathBuf),
    /// The same machine's record was given twice.
    #[error("{0} is a second copy of a record")]
    Repeated(PathBuf),
    /// Without it, nothing that viewers played can be judged.
    #[error("host-0.record, from the origin's host, is not among the records")]
    NoOrigin,
    /// Nor can it without these.
    #[error(transparent)]
    OriginLog(#[from] OriginLogError),
    /// The faults would hit the wrong viewers.
    #[error("the host faults are for {0} hosts, but the run had {1}")]
    OtherHosts(u32, u32),
    /// The viewers that were dealt to it afterwards would be missing from the figures.
    #[error("host {0} did not last the whole run, which with --deal only a server's host may do")]
    DealtHostStopped(u32),
}

/// Reads the records at or under `paths`. `scenario` was parsed from `text`. With a folder for the
/// `trace`, it also writes where the time went.
pub fn merge(
    scenario: &Scenario,
    text: &str,
    paths: &[PathBuf],
    trace: Option<&Path>,
) -> Result<Report, MergeError> {
    trace.map_or(Ok(()), |folder| fs::create_dir_all(folder).map_err(unreadable(folder)))?;
    let files = Files::find(RecordHeader::digest(text, scenario.seed), paths)?;
    let (machines, faults) = (files.machines, &scenario.machine_faults);
    if !faults.faults.is_empty() && faults.machines != machines {
        return Err(MergeError::OtherHosts(faults.machines, machines));
    }
    let doubts = Mutex::new(Warnings::default());
    let world = World::new(scenario);
    let first_for_viewers = Placement::new(&world, machines).first_for_viewers();
    let amended_record = |machine| {
        let mut record = files.record_of(machine)?;
        let has_lasted = record.incarnations.values().any(|it| it.is_finished);
        if files.is_dealt && machine >= first_for_viewers && !has_lasted {
            return Err(MergeError::DealtHostStopped(machine));
        }
        account_for_stops(&mut record, machine, faults, scenario.end(), &mut doubts.lock());
        faults.of(machine).for_each(|fault| excuse(&mut record, fault));
        doubts.lock().examine(machine, &record);
        Ok::<_, MergeError>(record)
    };
    let mut evaluator =
        Evaluator::new(&world, amended_record(0)?, origin_logs::read(&world, paths)?);
    let others = (1..machines).into_par_iter();
    let tallies = others
        .map(|machine| Ok::<_, MergeError>(evaluator.judge(machine, amended_record(machine)?)));
    evaluator.add(tallies.try_reduce(Tally::default, |one, other| Ok(one.merged(other)))?);
    let (sent, received) = evaluator.envelopes();
    let (mut report, rows) = evaluator.finish();
    trace.map_or(Ok(()), |folder| rows.write(folder).map_err(unreadable(folder)))?;
    report.run.details.insert("hosts".into(), machines.into());
    report.run.details.insert("host_faults".into(), faults.faults.len().into());
    doubts.into_inner().tell(&mut report, sent, received, faults.faults.is_empty());
    Ok(report)
}

/// Where a run's records are. Unpacked all at once, a large run's would not fit in memory.
struct Files {
    machines: u32,
    is_dealt: bool,
    orchestrators: BTreeMap<u32, PathBuf>,
}

impl Files {
    fn find(scenario: u64, paths: &[PathBuf]) -> Result<Self, MergeError> {
        let mut files = Vec::new();
        paths.iter().try_for_each(|path| find_records(path, &mut files))?;
        let (mut run, mut orchestrators) = (None, BTreeMap::new());
        for path in files {
            let header = RecordFile::header(&path).map_err(unreadable(&path))?;
            if header.scenario != scenario || run.get_or_insert(header).tag() != header.tag() {
                return Err(MergeError::OtherRun(path));
            }
            if orchestrators.insert(header.machine, path.clone()).is_some() {
                return Err(MergeError::Repeated(path));
            }
        }
        let run = run.filter(|_| orchestrators.contains_key(&0)).ok_or(MergeError::NoOrigin)?;
        Ok(Self { machines: run.machines, is_dealt: run.is_dealt, orchestrators })
    }

    /// Empty if the machine left none.
    fn record_of(&self, machine: u32) -> Result<Record, MergeError> {
        let Some(path) = self.orchestrators.get(&machine) else { return Ok(Record::default()) };
        Ok(RecordFile::read(path).map_err(unreadable(path))?.1)
    }
}

fn unreadable(path: &Path) -> impl FnOnce(io::Error) -> MergeError {
    move |error| MergeError::Unreadable(path.into(), error)
}

fn find_records(path: &Path, found: &mut Vec<PathBuf>) -> Result<(), MergeError> {
    if !path.is_dir() {
        found.push(path.into());
        return Ok(());
    }
    for entry in fs::read_dir(path).map_err(unreadable(path))? {
        let path = entry.map_err(unreadable(path))?.path();
        if path.is_dir() || path.extension().is_some_and(|it| it == RecordFile::EXTENSION) {
            find_records(&path, found)?;
        }
    }
    Ok(())
}

/// Ends the sessions that a dying machine could not. Without a crash to explain it, its viewers count
/// as connected and unserved, and its origin as up, until it is back.
fn account_for_stops(
    record: &mut Record,
    machine: u32,
    faults: &MachineFaults,
    end: Instant,
    doubts: &mut Warnings,
) {
    let incarnations: Vec<Incarnation> = record.incarnations.values().copied().collect();
    let crashes = || faults.of(machine).filter(|fault| fault.kind == MachineFaultKind::Crash);
    let mut explained = 0;
    for (index, incarnation) in incarnations.iter().enumerate().filter(|(_, it)| !it.is_finished) {
        let back = incarnations.get(index + 1).map_or(end, Incarnation::began);
        let mut starts = crashes().map(|crash| crash.during.start);
        let crash = starts.find(|start| (incarnation.began()..back).contains(start));
        explained += usize::from(crash.is_some());
        doubts.stopped.extend(crash.is_none().then_some(machine));
        let stopped = crash.unwrap_or(back);
        for session in record.sessions.values_mut().filter(|session| session.asked < back) {
            session.ended = session.ended.min(stopped.max(session.asked));
        }
        if machine == 0 && (crash.is_some() || back < end) {
            let signs_of_session = record.origin.iter().map(Stamped::at).filter(|at| *at < back);
            let died = signs_of_session.fold(stopped, Instant::max);
            record.origin.push(Stamped::new(died, OriginObservation::Crashed));
        }
    }
    if !incarnations.is_empty() && explained < crashes().count() {
        doubts.never_crashed.push(machine);
    }
}

fn excuse(record: &mut Record, fault: &MachineFault) {
    let (start, end) = (fault.during.start, fault.during.end);
    if fault.kind != MachineFaultKind::Cut {
        let waking = start - TimeDelta::secs(1)..end + WAKING;
        record
            .lags
            .retain(|&second, _| !waking.contains(&(Instant::ZERO + TimeDelta::secs(second))));
    }
    let seen = match fault.kind {
        MachineFaultKind::Crash => return,
        MachineFaultKind::Pause => ViewerObservation::Paused,
        MachineFaultKind::Cut => ViewerObservation::Cut,
    };
    for session in
        record.sessions.values_mut().filter(|session| session.asked < end && start < session.ended)
    {
        session.seen.push(Stamped::new(start.max(session.asked), seen));
        session
            .seen
            .extend((end < session.ended).then(|| Stamped::new(end, ViewerObservation::Back)));
    }
    if fault.machine == 0 {
        record.origin.push(Stamped::new(start, OriginObservation::Away));
        record
            .origin
            .extend((end < Instant::NEVER).then(|| Stamped::new(end, OriginObservation::Back)));
    }
}

/// The machines about which there is something to say.
#[derive(Default)]
struct Warnings {
    missing: Vec<u32>,
    late: Vec<u32>,
    stopped: Vec<u32>,
    never_crashed: Vec<u32>,
    overloaded: Vec<u32>,
    unsure_of_time: Vec<u32>,
}

impl Warnings {
    fn examine(&mut self, machine: u32, record: &Record) {
        let Some(first) = record.incarnations.values().next() else {
            return self.missing.push(machine);
        };
        let is_unsure = |incarnation: &Incarnation| {
            incarnation.clock_error_us.is_none_or(|error| error > TOLERATED_CLOCK_ERROR_US)
        };
        self.late.extend((first.began() > Instant::ZERO).then_some(machine));
        self.unsure_of_time.extend(record.incarnations.values().any(is_unsure).then_some(machine));
        self.overloaded.extend(Load::judge(record.all_lags()).warning().map(|_| machine));
    }

    /// Faults lose packets too, so loss is held against the network only in a run without any.
    fn tell(self, report: &mut Report, sent: u64, received: u64, had_no_faults: bool) {
        let run = &mut report.run;
        let lost = 1.0 - received.min(sent) as f64 / sent.max(1) as f64;
        run.details.insert("packets_between_hosts".into(), sent.into());
        run.details.insert("lost_between_hosts".into(), lost.into());
        run.warnings.clear();
        if lost > TOLERATED_LOSS && had_no_faults && sent > 0 && self.missing.is_empty() {
            run.warnings.push(format!("the real network lost {:.1}% of packets", 100.0 * lost));
        }
        for (key, mut machines, what) in [
            ("missing", self.missing, "left no record, and their viewers are not in the figures"),
            ("late", self.late, "started after the run had begun"),
            ("stopped", self.stopped, "stopped with no host fault to explain it"),
            ("never_crashed", self.never_crashed, "ran through a crash that the host faults list"),
            ("overloaded", self.overloaded, "were overloaded, so the figures describe them too"),
            ("unsure_of_time", self.unsure_of_time, "could not set their clocks by the others'"),
        ] {
            machines.sort_unstable();
            if !machines.is_empty() {
                let named = &machines[..machines.len().min(MOST_NAMED)];
                run.warnings.push(format!("{} host(s), such as {named:?}, {what}", machines.len()));
            }
            run.details.insert(format!("{key}_hosts"), json!(machines));
        }
    }
}
