//! The operator's side of a running origin: settings in, and notes, the status line and readings out.

use std::ops::ControlFlow;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::mpsc::Receiver;

use anyhow::{Result, ensure};
use swarmcast_media::Damage;
use swarmcast_proto::{Sample, TimeDelta};
use swarmcast_server::gateway::PublicStatus;
use swarmcast_server::monitor::{Reading, ScreenTotals};
use swarmcast_server::{Event, Server, Snapshot};
use swarmcast_store::rewind::RewindStats;

use super::dashboard::{self, Flow};
use super::edge::EdgeMeter;
use super::offload::playing_share;
use super::paid_partner::PaidPartner;
use super::reload::Reloader;
use super::trackers::{Roster, TrackerWatch};
use super::{declared_rates, rewind, screens, standby};
use crate::bill::summary::{Summary, Tally};
use crate::bill::{BillFile, Ledger, Prices};
use crate::browsers::Renewals;
use crate::quantity::{megabits, megabytes};
use crate::reporter::Reporter;
use crate::signals::Stop;
use crate::status::{Meter, Status};

pub struct Console {
    status: Status,
    status_line: StatusLine,
    reporter: Reporter,
    reloader: Reloader,
    trackers: TrackerWatch,
    paid_partner: Option<PaidPartner>,
    renewals: Renewals,
    public_status: PublicStatus,
    readings: Readings,
}

impl Console {
    pub fn new(
        status: Status,
        (reporter, readings): (Reporter, Readings),
        reloader: Reloader,
        (trackers, paid_partner): (TrackerWatch, Option<PaidPartner>),
        renewals: Renewals,
        public_status: PublicStatus,
    ) -> Self {
        Self {
            status,
            status_line: StatusLine::default(),
            reporter,
            reloader,
            trackers,
            paid_partner,
            renewals,
            public_status,
            readings,
        }
    }

    /// Runs `server` until its broadcast ends, or it is asked to `stop`.
    /// A replay lasts until `watch_other` says that the other origin is on air.
    pub fn run(
        mut self,
        mut server: Server,
        stop: &Stop,
        watch_other: impl FnOnce() -> Option<Receiver<()>>,
    ) -> Result<()> {
        // It is dropped before the console, which must tell what closing its log finds.
        let server = &mut server;
        let end_alone = Arc::<AtomicBool>::default();
        signal_hook::flag::register(signal_hook::consts::SIGUSR1, end_alone.clone())?;
        server.run(|server| {
            if end_alone.swap(false, Ordering::Relaxed) {
                self.status.note(
                    "Once its input has ended, this origin will not wait for a silent partner.",
                );
                server.end_alone_after(TimeDelta::ZERO);
            }
            self.update(server);
            if stop.is_asked() { ControlFlow::Break(()) } else { ControlFlow::Continue(()) }
        })?;
        tell_events(server, &self.status);
        let snapshot = server.snapshot();
        self.readings.count(&snapshot, TimeDelta::ZERO);
        self.status.note(summary(&snapshot));
        if snapshot.pipeline.rewind.is_some() && !stop.is_asked() && !server.awaits_end() {
            self.serve_replay(server, stop, watch_other())?;
        }
        Ok(())
    }

    /// The gateway's own threads do the serving. Certificates, settings and readings go on as before.
    fn serve_replay(
        &mut self,
        server: &mut Server,
        stop: &Stop,
        other_on_air: Option<Receiver<()>>,
    ) -> Result<()> {
        let Some(gateway) = self.renewals.gateway() else { return Ok(()) };
        rewind::begin_replay(&gateway, &self.public_status)?;
        self.public_status.set(&Reading::default(), false);
        self.status.note("The same link now plays the replay, until this program is stopped.");
        while !stop.is_asked() {
            ensure!(
                other_on_air.as_ref().is_none_or(|it| it.try_recv().is_err()),
                "the other origin is on air, so the broadcast is not over; start this one again to stand by"
            );
            self.renewals.update(server.socket_mut(), &self.status);
            self.reloader.update(server, &self.status);
            if self.reporter.is_due() {
                self.report(&Sample::default(), &server.replay_snapshot());
            }
            server.keep_copying(swarmcast_node::clock::now() + TimeDelta::millis(100))?;
        }
        Ok(())
    }

    fn update(&mut self, server: &mut Server) {
        self.renewals.update(server.socket_mut(), &self.status);
        self.reloader.update(server, &self.status);
        self.trackers.update(server);
        self.paid_partner.iter_mut().for_each(|it| it.update(server));
        tell_events(server, &self.status);
        if self.reporter.is_due() {
            self.report(&server.survey(), &server.snapshot());
        }
    }

    fn report(&mut self, sample: &Sample, snapshot: &Snapshot) {
        self.reloader.note_input(snapshot.pipeline.read_bytes);
        let egress = (snapshot.sent, self.reloader.cap());
        self.reporter.update(&mut self.status, egress, &snapshot.drops, |elapsed| {
            let mut reading = self.readings.take(snapshot, sample, elapsed);
            self.trackers.read(&mut reading);
            reading.warnings.extend(self.paid_partner.as_ref().and_then(PaidPartner::warning));
            self.reloader.read(&mut reading);
            self.renewals.read(&mut reading);
            let hears_partner = snapshot.partner.as_ref().is_some_and(|it| it.is_heard);
            self.public_status.set(&reading, hears_partner);
            reading
        });
        // From the same snapshot, so that the log is never ahead of `/status`.
        let watching = self.readings.tally.watching(snapshot);
        self.status.update(|elapsed| self.status_line.describe(snapshot, watching, elapsed));
    }
}

pub fn tell_events(server: &mut Server, status: &Status) {
    while let Some(event) = server.poll_event() {
        status.note(match event {
            Event::Notice(text) => text,
            Event::TookOver(cause) => {
                format!("This origin is now broadcasting. {}", standby::why(cause))
            }
            Event::GaveWay(name) => {
                format!("{name} has taken over, and this origin is standing by.")
            }
        });
    }
}

/// Turns one stream's snapshots into readings.
#[derive(Default)]
pub struct Readings {
    input: Meter,
    edge: EdgeMeter,
    rewind: RewindStats,
    screen_totals: ScreenTotals,
    pub tally: Tally,
    /// What its tally began with.
    pub sent_before: u64,
    trackers: Roster,
    prices: Prices,
    ledger: Ledger,
    file: Option<BillFile>,
}

impl Readings {
    /// They add to this `ledger`, which is kept in `folder`.
    pub fn new(ledger: Ledger, prices: Prices, folder: &Path) -> Self {
        let file = Some(BillFile::start(&ledger, folder, prices));
        let mut readings = Self { prices, ledger, file, ..Self::default() };
        readings.tally.summary = readings.ledger.counted();
        readings.sent_before = readings.tally.summary.sent_bytes;
        readings
    }

    pub fn summary(&self) -> Summary {
        self.ledger.share_with(self.tally.summary)
    }

    /// The last was taken this long ago.
    pub fn take(&mut self, snapshot: &Snapshot, sample: &Sample, elapsed: TimeDelta) -> Reading {
        let input = self.input.read(snapshot.pipeline.read_bytes, elapsed);
        let playing_share =
            playing_share(&sample.respondents, snapshot.audience.watching, snapshot.hls_players);
        self.tally.stopped_share = 1.0 - playing_share;
        let mut reading = dashboard::reading(snapshot, input, self.tally.watching(snapshot));
        screens::read(&self.screen_totals, sample, &mut reading);
        self.edge.read(elapsed, (snapshot, playing_share), &mut reading);
        rewind::read(snapshot.pipeline.rewind, &mut self.rewind, &mut reading);
        standby::read(snapshot, &mut reading);
        declared_rates::read(&snapshot.pipeline.declared_rates, &mut reading);
        self.trackers.note_changes(&snapshot.trackers);
        self.trackers.read(&snapshot.trackers, &mut reading);
        self.count(snapshot, elapsed);
        reading.figures.extend(self.summary().figures(self.prices));
        reading
    }

    /// Brings the bill up to date. Viewers make their last reports just before a run ends, so call it then too.
    pub fn count(&mut self, snapshot: &Snapshot, elapsed: TimeDelta) {
        self.tally.add(snapshot, elapsed);
        self.ledger.set_counted(self.tally.corrected());
        if let Some(file) = self.file.as_mut().filter(|_| self.ledger.total().is_used()) {
            file.update();
        }
    }
}

#[derive(Default)]
struct StatusLine {
    read: Meter,
    sent: Meter,
}

impl StatusLine {
    fn describe(&mut self, snapshot: &Snapshot, watching: usize, elapsed: TimeDelta) -> String {
        let Snapshot { pipeline, stats, audience, .. } = snapshot;
        let read = self.read.read(pipeline.read_bytes, elapsed);
        format!(
            "{}: {} watching, {:.0} queued, in {}{}, out {} to {} directly, {} generations, \
             sent {}{}",
            Flow::of(snapshot, read).name(),
            watching,
            audience.queued.max(snapshot.awaiting_leases as f64),
            megabits(read),
            describe_lag(pipeline.input_lag),
            megabits(self.sent.read(snapshot.sent, elapsed)),
            stats.children,
            stats.published,
            megabytes(snapshot.sent),
            describe_damage(pipeline.damage),
        )
    }
}

fn summary(snapshot: &Snapshot) -> String {
    format!(
        "{}: {} generations published, {} sent{}.",
        match (snapshot.pipeline.has_ended, snapshot.is_active) {
            (false, _) => "Stopped",
            (true, true) => "The broadcast has ended",
            (true, false) => "The input has ended, and the broadcast is left to the other origin",
        },
        snapshot.stats.published,
        megabytes(snapshot.sent),
        describe_damage(snapshot.pipeline.damage),
    )
}

/// A healthy feed's is left out.
fn describe_lag(lag: Option<TimeDelta>) -> String {
    let lag = lag.filter(|&it| it >= TimeDelta::secs(1));
    lag.map(|it| format!(" and {:.1} s late", it.as_secs_f64())).unwrap_or_default()
}

fn describe_damage(damage: Damage) -> String {
    match damage {
        Damage { places: 0, .. } => String::new(),
        Damage { places, bytes: 0 } => format!(", input packets lost in {places} places"),
        Damage { places, bytes } => {
            format!(", {bytes} damaged input bytes left out in {places} places")
        }
    }
}
