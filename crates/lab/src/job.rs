//! What every way of running a scenario shares: reading it, and writing up what happened.

use std::error::Error;
use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::process::ExitCode;

use crate::metrics::{Ledger, Metrics};
use crate::report::{Report, Run, Table, charts, page};
use crate::scenario::{Expectation, MachineFaults, Scenario};

/// How a job ended. The numbers are the program's exit status.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Outcome {
    /// Every promise was kept, whether or not the expectations were met.
    Kept = 0,
    /// A promise was broken.
    Violated = 1,
    /// The scenario or the arguments are wrong.
    BadInput = 2,
    /// The lab itself could not finish.
    Failed = 3,
}

impl From<Outcome> for ExitCode {
    fn from(outcome: Outcome) -> Self {
        Self::from(outcome as u8)
    }
}

/// An error that is the user's to mend, and not the lab's.
#[derive(Debug, thiserror::Error)]
#[error(transparent)]
pub struct BadInput(pub Box<dyn Error>);

/// A scenario to run, and where its results go.
#[derive(Clone, Debug, Default, clap::Args)]
pub struct Job {
    /// The scenario, a TOML file
    pub scenario: PathBuf,
    /// Write the figures here, as JSON
    #[arg(long, value_name = "FILE")]
    pub report: Option<PathBuf>,
    /// Use this seed instead of the scenario's
    #[arg(long, value_name = "N")]
    pub seed: Option<u64>,
    /// Write a self-contained page of figures and charts here
    #[arg(long, value_name = "FILE")]
    pub html: Option<PathBuf>,
    /// Write the run second by second here, as CSV
    #[arg(long, value_name = "FILE")]
    pub series: Option<PathBuf>,
    /// Write each chart into this folder, as SVG
    #[arg(long, value_name = "DIR")]
    pub svg: Option<PathBuf>,
}

/// The faults of whole machines, for the commands that can allow for them.
#[derive(Clone, Debug, clap::Args)]
pub struct HostFaults {
    /// When whole hosts of a many-host run lost power, froze or were cut off (see
    /// docs/contributor/many-machines.md)
    #[arg(long, value_name = "FILE", value_parser = read_host_faults)]
    host_faults: Option<MachineFaults>,
}

impl HostFaults {
    /// `scenario`, with these faults as well as its own.
    pub fn added_to(self, scenario: &Scenario) -> Scenario {
        Scenario { machine_faults: self.host_faults.unwrap_or_default(), ..scenario.clone() }
    }
}

fn read_host_faults(path: &str) -> Result<MachineFaults, Box<dyn Error + Send + Sync>> {
    Ok(fs::read_to_string(path)?.parse()?)
}

impl Job {
    /// Reads the scenario, hands it to `run`, and writes up the report that comes back.
    pub fn execute(
        &self,
        run: impl FnOnce(&Scenario) -> Result<Report, Box<dyn Error>>,
    ) -> Outcome {
        let (scenario, expectations) = match self.prepare() {
            Ok(input) => input,
            Err(error) => return complain(&*error, Outcome::BadInput),
        };
        let report = match run(&scenario) {
            Ok(report) => report,
            Err(error) if error.is::<BadInput>() => return complain(&*error, Outcome::BadInput),
            Err(error) => return complain(&*error, Outcome::Failed),
        };
        let table = Table { report: &report, expectations: &expectations };
        // A closed pipe is no reason to lose the files.
        let _ = write!(io::stdout(), "{table}");
        let written = self.write_up(&scenario, table);
        let written =
            written.map_or_else(|error| complain(&*error, Outcome::Failed), |()| Outcome::Kept);
        if report.violations.total() > 0 { Outcome::Violated } else { written }
    }

    /// Reads the scenario and its expectations.
    pub fn prepare(&self) -> Result<(Scenario, Vec<Expectation>), Box<dyn Error>> {
        let (mut scenario, expectations) = read(&self.scenario)?;
        scenario.seed = self.seed.unwrap_or(scenario.seed);
        self.try_outputs()?;
        Ok((scenario, expectations))
    }

    /// Finds a mistyped path now, not after a run of an hour.
    fn try_outputs(&self) -> Result<(), Box<dyn Error>> {
        if let Some(folder) = &self.svg {
            fs::create_dir_all(folder).map_err(about(folder))?;
        }
        for path in [&self.report, &self.html, &self.series].into_iter().flatten() {
            File::options().create(true).append(true).open(path).map_err(about(path))?;
        }
        Ok(())
    }

    fn write_up(&self, scenario: &Scenario, table: Table) -> Result<(), Box<dyn Error>> {
        if let Some(path) = &self.report {
            fs::write(path, serde_json::to_string_pretty(table.report)? + "\n")
                .map_err(about(path))?;
        }
        let series = &table.report.series;
        if let Some(path) = &self.series {
            File::create(path).and_then(|file| series.write_csv(file)).map_err(about(path))?;
        }
        if let Some(path) = &self.html {
            let name = self.scenario.file_stem().unwrap_or_default().to_string_lossy();
            fs::write(path, page(&name, table, &charts(scenario, series)?)).map_err(about(path))?;
        }
        if let Some(folder) = &self.svg {
            for chart in charts(scenario, series)? {
                let path = folder.join(chart.name).with_extension("svg");
                fs::write(&path, chart.svg).map_err(about(&path))?;
            }
        }
        Ok(())
    }
}

/// Reads a scenario and says what it holds, without running it.
pub fn check(path: &Path) -> Outcome {
    match read(path) {
        Ok((Scenario { duration, groups, faults, .. }, expectations)) => {
            let viewers: usize = groups.iter().map(|group| group.count).sum();
            let (seconds, faults, expected) =
                (duration.as_secs_f64(), faults.len(), expectations.len());
            println!("{seconds} s, {viewers} viewers, {faults} faults, {expected} expectations");
            Outcome::Kept
        }
        Err(error) => complain(&*error, Outcome::BadInput),
    }
}

fn read(path: &Path) -> Result<(Scenario, Vec<Expectation>), Box<dyn Error>> {
    let text = fs::read_to_string(path).map_err(about(path))?;
    let scenario = Scenario::parse(&text, path.parent().unwrap_or(path)).map_err(about(path))?;
    let expectations = Expectation::all_in(&text).map_err(about(path))?;
    let ledger = Ledger::new(&scenario, usize::MAX);
    let blank = Report::new(&scenario, &ledger, &Metrics::default(), Run::default());
    for Expectation { key, line, .. } in &expectations {
        if blank.figure(key).is_none() && !key.starts_with("run.") {
            eprintln!("warning: {}: line {line}: `{key}`: no such figure", path.display());
        }
    }
    Ok((scenario, expectations))
}

fn about<E: Error>(path: &Path) -> impl FnOnce(E) -> String {
    move |error| format!("{}: {error}", path.display())
}

/// Says what went wrong, and passes `outcome` on.
pub fn complain(error: &dyn Error, outcome: Outcome) -> Outcome {
    eprintln!("error: {error}");
    outcome
}
