//! Settings that change on air, which are those in [`LIVE_OPTIONS`].
//!
//! The config file and the key files are read as they were at the start, so they are checked alike.

use std::collections::VecDeque;
use std::ffi::OsString;
use std::sync::mpsc::{self, Receiver};
use std::time::Duration;
use std::{io, thread};

use anyhow::{Result, anyhow, bail};
use swarmcast_node::clock;
use swarmcast_proto::{Instant, IssuerKey, Rate};
use swarmcast_server::monitor::{Figure, Reading, Warning};
use swarmcast_server::{Change, Server};

use super::ServerArgs;
use super::declared_rates;
use super::edge::NginxFile;
use super::kernel_limit::KernelLimit;
use super::rtp::Rtp;
use super::when_full::WhenFull;
use crate::quantity::megabits;
use crate::status::Status;

/// A change counts once two readings this far apart agree, since a file may be caught half written.
const CHECK_INTERVAL: Duration = Duration::from_millis(500);
const LIVE_OPTIONS: [&str; 6] =
    ["--cap=", "--when-full=", "--bitrate=", "--edge-budget=", "--ticket-issuer=", "--rtp="];
/// Under this many times the stream's rate, an origin cannot get even one copy out.
const LEAST_CAP_STREAMS: f64 = 1.5;
/// The input's rate is taken over this many readings, which are a second apart.
const INPUT_READINGS: usize = 30;

/// Parses the command line and its config file again. Only the program knows all its commands.
pub type Reread = fn() -> Result<Settings>;

#[derive(Clone, PartialEq)]
pub struct Settings {
    cap: Rate,
    when_full: WhenFull,
    bitrates: Vec<Rate>,
    edge_budget: Option<Rate>,
    issuers: Vec<IssuerKey>,
    rtp: Rtp,
    /// The arguments that count only at a start.
    others: Vec<OsString>,
}

impl Settings {
    pub fn new(
        args: &ServerArgs,
        bitrates: &[Rate],
        issuers: Vec<IssuerKey>,
        mut others: Vec<OsString>,
    ) -> Self {
        others.retain(|it| !LIVE_OPTIONS.iter().any(|live| it.to_string_lossy().starts_with(live)));
        Self {
            cap: args.cap,
            when_full: args.when_full,
            bitrates: bitrates.into(),
            edge_budget: args.edge.edge_budget,
            issuers,
            rtp: args.rtp,
            others,
        }
    }

    /// The name of an option that differs and needs a restart. Its value may be a secret.
    fn fixed_change(&self, new: &Self) -> Option<String> {
        let is_in_both = |it: &&OsString| self.others.contains(it) && new.others.contains(it);
        let changed = self.others.iter().chain(&new.others).find(|it| !is_in_both(it))?;
        changed.to_string_lossy().split('=').next().map(|it| it.trim_start_matches('-').into())
    }
}

#[derive(Default)]
struct InputRate {
    /// The count of bytes at each of the last readings, oldest first.
    readings: VecDeque<(Instant, u64)>,
    /// The highest rate over any full set of readings.
    busiest: Rate,
}

impl InputRate {
    fn note(&mut self, now: Instant, bytes: u64) {
        self.readings.push_back((now, bytes));
        if self.readings.len() > INPUT_READINGS {
            self.readings.pop_front();
            self.busiest = self.busiest.max(self.recent());
        }
    }

    fn recent(&self) -> Rate {
        match self.readings.front().zip(self.readings.back()) {
            Some((first, last)) if first.0 < last.0 => Rate::of(last.1 - first.1, last.0 - first.0),
            _ => Rate::ZERO,
        }
    }

    /// What a cap must allow for. With no rate `declared`, the busiest passage so far may return.
    fn expected(&self, declared: Rate) -> Rate {
        self.recent().max(if declared == Rate::ZERO { self.busiest } else { declared })
    }
}

/// One stream's server, or all of many.
pub trait Target {
    /// The rate that it publishes, and the one that would be declared with these `bitrates`.
    fn rates(&self, bitrates: &[Rate]) -> (Rate, Rate);

    fn apply(&mut self, change: Change) -> io::Result<()>;
}

impl Target for Server {
    fn rates(&self, bitrates: &[Rate]) -> (Rate, Rate) {
        let snapshot = self.snapshot();
        let declared = declared_rates::total_with(&snapshot.pipeline.declared_rates, bitrates);
        (snapshot.renditions.iter().map(|(it, _)| it.bitrate).sum(), declared)
    }

    fn apply(&mut self, change: Change) -> io::Result<()> {
        Self::apply(self, change)
    }
}

pub struct Reloader {
    current: Settings,
    changes: Receiver<Result<Settings, String>>,
    nginx: Option<NginxFile>,
    kernel_limit: KernelLimit,
    input: InputRate,
    /// Why what is in the files is not what is in force.
    warning: Option<Warning>,
}

impl Reloader {
    /// Reads on a thread of its own, because a disk can stall.
    pub fn start(
        current: Settings,
        reread: Reread,
        nginx: Option<NginxFile>,
        kernel_limit: KernelLimit,
    ) -> Self {
        let (sender, changes) = mpsc::channel();
        let (mut sent, mut last) = (Ok(current.clone()), Ok(current.clone()));
        thread::spawn(move || {
            loop {
                thread::sleep(CHECK_INTERVAL);
                let read = reread().map_err(|error| format!("{error:#}"));
                if read == last && read != sent {
                    sent = read.clone();
                    let Ok(()) = sender.send(read.clone()) else { return };
                }
                last = read;
            }
        });
        Self { current, changes, nginx, kernel_limit, input: InputRate::default(), warning: None }
    }

    /// This many bytes have come in so far. Call it about once a second.
    pub fn note_input(&mut self, bytes: u64) {
        self.input.note(clock::now(), bytes);
    }

    /// Gives a new `server` the settings that are in force.
    pub fn begin_again(&mut self, server: &mut impl Target) -> Result<()> {
        self.input.readings.clear();
        let Settings { cap, when_full, bitrates, edge_budget, issuers, rtp, .. } =
            self.current.clone();
        let changes = [
            Change::Cap(cap),
            Change::WhenFull(when_full.into()),
            Change::TicketIssuers(issuers),
            Change::Rtp(rtp.into()),
            Change::Bitrates(bitrates),
        ];
        let budget = edge_budget.filter(|_| self.nginx.is_some()).map(Change::EdgeBudget);
        Ok(changes.into_iter().chain(budget).try_for_each(|it| server.apply(it))?)
    }

    pub fn cap(&self) -> Rate {
        self.current.cap
    }

    /// Applies all of a change, or none of it.
    pub fn update(&mut self, server: &mut impl Target, status: &Status) {
        let Ok(change) = self.changes.try_recv() else { return };
        let applied =
            change.map_err(|it| anyhow!(it)).and_then(|it| self.apply(it, server, status));
        self.warning = applied.err().map(|error| Warning {
            code: "settings_refused",
            text: format!("The new settings are refused, and the old ones stay: {error}."),
        });
    }

    fn apply(&mut self, new: Settings, server: &mut impl Target, status: &Status) -> Result<()> {
        if let Some(option) = self.current.fixed_change(&new) {
            bail!("`{option}` changes only at a restart");
        }
        if new.cap != self.current.cap {
            let (published, declared) = server.rates(&new.bitrates);
            // A standby publishes nothing, and a quiet passage says little of what is to come.
            let stream = published.max(self.input.expected(declared));
            let least = stream.scaled(LEAST_CAP_STREAMS).min(self.current.cap);
            if new.cap < least {
                bail!("this stream needs a cap of {} or more", megabits(least));
            }
            server.apply(Change::Cap(new.cap))?;
            self.kernel_limit.set(new.cap);
            status.note(format!("The cap is now {}.", megabits(new.cap)));
        }
        if new.when_full != self.current.when_full {
            server.apply(Change::WhenFull(new.when_full.into()))?;
            status.note(format!("When the broadcast is full, {}.", new.when_full.effect()));
        }
        if let Some((budget, nginx)) = new.edge_budget.zip(self.nginx.clone())
            && new.edge_budget != self.current.edge_budget
        {
            server.apply(Change::EdgeBudget(budget))?;
            thread::spawn(move || nginx.rewrite(budget));
        }
        if new.issuers != self.current.issuers {
            server.apply(Change::TicketIssuers(new.issuers.clone()))?;
            status.note(format!("Sellers whose tickets are now good: {}.", new.issuers.len()));
        }
        if new.rtp != self.current.rtp {
            server.apply(Change::Rtp(new.rtp.into()))?;
            status.note(format!("RTP is now used by {}.", new.rtp.users()));
        }
        server.apply(Change::Bitrates(new.bitrates.clone()))?;
        self.current = new;
        Ok(())
    }

    pub fn read(&self, reading: &mut Reading) {
        let help = "1 if pictures are softened before anyone is queued, and 0 if not";
        let softens = self.current.when_full == WhenFull::Soften;
        reading.figures.push(Figure::new("softens_when_full", help, f64::from(softens)));
        reading.warnings.extend(self.warning.clone());
        reading.warnings.extend(self.kernel_limit.warning());
    }
}

#[cfg(test)]
mod tests {
    use swarmcast_proto::TimeDelta;

    use super::*;

    #[test]
    fn a_busy_passage_counts_through_a_long_quiet_one_unless_a_rate_is_declared() {
        let (mut input, mut now, mut bytes) = (InputRate::default(), Instant::ZERO, 0);
        for second in 0..600 {
            bytes += if second < 60 { 250_000 } else { 25_000 };
            now += TimeDelta::secs(1);
            input.note(now, bytes);
        }
        assert_eq!(input.expected(Rate::ZERO), Rate::kbps(2_000));
        assert_eq!(input.expected(Rate::kbps(500)), Rate::kbps(500));
    }
}
