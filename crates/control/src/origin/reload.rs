//! Settings that change on air, which are those in [`LIVE_OPTIONS`].
//!
//! The config file and the key files are read as they were at the start, so they are checked alike.

use std::collections::VecDeque;
use std::ffi::OsString;
use std::sync::Arc;
use std::sync::mpsc::{self, Receiver};
use std::time::Duration;
use std::{io, thread};

use anyhow::{Result, anyhow, bail};
use swarmcast_node::{Egress, clock};
use swarmcast_proto::{Instant, IssuerKey, Rate, SigningKey, TimeDelta};
use swarmcast_server::monitor::{Figure, Reading, Warning};
use swarmcast_server::{Change, Server};

use super::ServerArgs;
use super::agreement::{Agreement, Shared};
use super::declared_rates;
use super::edge::NginxFile;
use super::input::EncoderArgs;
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
    rtp: Rtp,
    /// What the other origin of a pair must have too.
    shared: Shared,
    /// What is in the file of the encoders' key, which counts only at a start.
    pub input_key: Option<String>,
    /// The arguments that count only at a start.
    others: Vec<OsString>,
}

impl Settings {
    /// A free stream has no `issuers`.
    pub fn new(
        (args, encoders): (&ServerArgs, &EncoderArgs),
        bitrates: &[Rate],
        issuers: Option<Vec<IssuerKey>>,
        mut others: Vec<OsString>,
    ) -> Self {
        others.retain(|it| !LIVE_OPTIONS.iter().any(|live| it.to_string_lossy().starts_with(live)));
        let (edge, mut trackers) = (&args.edge, args.trackers.clone());
        trackers.sort();
        let options = [
            ("edge", edge.edge.clone().unwrap_or_default()),
            ("second-edge", edge.second_edge.clone().unwrap_or_default()),
            ("edge-budget", edge.edge_budget.unwrap_or_default().as_kbps().to_string()),
            ("hls", edge.hls.to_string()),
            ("hls-outside-budget", edge.hls_outside_budget.to_string()),
            ("tracker", trackers.join(",")),
            ("rewind", args.rewind.map_or(0, TimeDelta::as_millis).to_string()),
            ("max-delay", args.max_delay.to_string()),
            ("when-full", (args.when_full == WhenFull::Soften).to_string()),
            ("rtp", (args.rtp as u8).to_string()),
            ("repackage", encoders.repackage.to_string()),
        ];
        Self {
            shared: Shared {
                options: options.map(|(name, value)| (name.into(), value)).into(),
                issuers,
            },
            input_key: None,
            cap: args.cap,
            when_full: args.when_full,
            bitrates: bitrates.into(),
            edge_budget: args.edge.edge_budget,
            rtp: args.rtp,
            others,
        }
    }

    /// With one more option that the other origin must have too.
    pub fn sharing(mut self, name: &str, value: String) -> Self {
        self.shared.options.insert(name.into(), value);
        self
    }

    /// Begins to compare them with the other origin's, if `args` name one.
    pub fn agree(
        &self,
        args: &ServerArgs,
        key: &SigningKey,
        egress: &Egress,
    ) -> Result<Option<Arc<Agreement>>> {
        let (own, is_standby) = ((&*args.data, self.shared.clone()), args.standby.is_standby());
        args.standby
            .other()
            .map(|it| Agreement::start(own, (it, is_standby), key, egress))
            .transpose()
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
    agreement: Option<Arc<Agreement>>,
    /// The sellers that the server has been told to accept. `None` on a free stream.
    sellers: Option<Vec<IssuerKey>>,
    changes: Receiver<Result<Settings, String>>,
    nginx: Option<NginxFile>,
    kernel_limit: KernelLimit,
    input: InputRate,
    /// Why what is in the files is not what is in force.
    warning: Option<Warning>,
    /// The file of the encoders' key has another than the one in use.
    has_new_input_key: bool,
}

impl Reloader {
    /// Reads on a thread of its own, because a disk can stall.
    pub fn start(
        (current, agreement): (Settings, Option<Arc<Agreement>>),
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
        let (input, sellers) = (InputRate::default(), sellers_in_force(&current, &agreement));
        Self {
            current,
            agreement,
            sellers,
            changes,
            nginx,
            kernel_limit,
            input,
            warning: None,
            has_new_input_key: false,
        }
    }

    /// The sellers to accept. Give them to the server before it runs.
    pub fn sellers(&self) -> Vec<IssuerKey> {
        self.sellers.clone().unwrap_or_default()
    }

    fn follow_sellers(&mut self, server: &mut impl Target, status: &Status) -> io::Result<()> {
        let sellers = sellers_in_force(&self.current, &self.agreement);
        if let Some(new) = sellers.clone().filter(|_| sellers != self.sellers) {
            status.note(format!("Sellers whose tickets are now good: {}.", new.len()));
            server.apply(Change::TicketIssuers(new))?;
            self.sellers = sellers;
        }
        Ok(())
    }

    /// This many bytes have come in so far. Call it about once a second.
    pub fn note_input(&mut self, bytes: u64) {
        self.input.note(clock::now(), bytes);
    }

    /// Gives a new `server` the settings that are in force.
    pub fn begin_again(&mut self, server: &mut impl Target) -> Result<()> {
        self.input.readings.clear();
        let Settings { cap, when_full, bitrates, edge_budget, rtp, .. } = self.current.clone();
        let changes = [
            Change::Cap(cap),
            Change::WhenFull(when_full.into()),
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
        if self.agreement.as_ref().is_some_and(|it| it.take_news())
            && let Err(error) = self.follow_sellers(server, status)
        {
            tracing::warn!("The other origin's sellers could not be taken on: {error}");
        }
        let Ok(change) = self.changes.try_recv() else { return };
        // A new key holds up no other change, since it may come with the dropping of a seller.
        let change = change.map(|new| {
            let (in_use, stored) = (self.current.input_key.clone(), new.input_key.as_ref());
            self.has_new_input_key =
                in_use.as_ref().zip(stored).is_some_and(|(old, new)| old != new);
            Settings { input_key: in_use, ..new }
        });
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
        if new.rtp != self.current.rtp {
            server.apply(Change::Rtp(new.rtp.into()))?;
            status.note(format!("RTP is now used by {}.", new.rtp.users()));
        }
        server.apply(Change::Bitrates(new.bitrates.clone()))?;
        self.agreement.iter().for_each(|it| it.set(new.shared.clone()));
        self.current = new;
        Ok(self.follow_sellers(server, status)?)
    }

    pub fn read(&self, reading: &mut Reading) {
        let help = "1 if pictures are softened before anyone is queued, and 0 if not";
        let softens = self.current.when_full == WhenFull::Soften;
        reading.figures.push(Figure::new("softens_when_full", help, f64::from(softens)));
        reading.warnings.extend(self.warning.clone());
        reading.warnings.extend(self.kernel_limit.warning());
        reading.warnings.extend(self.has_new_input_key.then(|| Warning {
            code: "input_key_changed",
            text: "The file input-key has changed, but encoders still need the old key. Restart this origin to use the new one.".into(),
        }));
        let is_paid = self.sellers.is_some();
        reading.warnings.extend(self.agreement.as_ref().and_then(|it| it.warning(is_paid)));
    }
}

fn sellers_in_force(own: &Settings, pair: &Option<Arc<Agreement>>) -> Option<Vec<IssuerKey>> {
    own.shared.issuers.clone().map(|listed| pair.as_ref().map_or(listed, |it| it.sellers()))
}

#[cfg(test)]
mod tests {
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
