//! The operator's side of a running origin: settings in, and notes, the status line and readings out.

use std::ops::ControlFlow;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use anyhow::{Result, ensure};
use swarmcast_media::Damage;
use swarmcast_node::clock;
use swarmcast_proto::{Sample, TimeDelta};
use swarmcast_server::gateway::PublicStatus;
use swarmcast_server::monitor::{Reading, ScreenTotals};
use swarmcast_server::{Change, Event, Inlets, Server, Snapshot};
use swarmcast_store::rewind::RewindStats;

use super::dashboard::{self, Flow};
use super::edge::EdgeMeter;
use super::next_broadcast::OtherOrigin;
use super::offload::playing_share;
use super::paid_partner::PaidPartner;
use super::partners_hls::PartnersHls;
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

/// An encoder that has come after the end waits no longer than this for that end to be logged.
const LONGEST_ENDING: TimeDelta = TimeDelta::secs(1);

/// What may follow a broadcast.
#[derive(Clone, Copy)]
pub struct Sequel<'a> {
    /// `None` unless every input is a listener.
    pub inlets: Option<&'a Inlets>,
    /// See [`next_broadcast::watch`](super::next_broadcast::watch).
    pub watch_other: &'a dyn Fn(bool) -> Option<OtherOrigin>,
    /// The broadcast ended before this program started.
    pub is_over: bool,
}

impl Sequel<'_> {
    fn has_caller(&self) -> bool {
        self.inlets.is_some_and(Inlets::has_caller)
    }
}

pub struct Console {
    status: Status,
    status_line: StatusLine,
    reporter: Reporter,
    reloader: Reloader,
    trackers: TrackerWatch,
    paid_partner: Option<PaidPartner>,
    partners_hls: Option<PartnersHls>,
    renewals: Renewals,
    public_status: PublicStatus,
    readings: Readings,
    replay: Option<rewind::Replay>,
    /// Set by SIGUSR1.
    end_alone: Arc<AtomicBool>,
}

impl Console {
    pub fn new(
        status: Status,
        (reporter, readings): (Reporter, Readings),
        reloader: Reloader,
        (trackers, paid_partner, partners_hls): (
            TrackerWatch,
            Option<PaidPartner>,
            Option<PartnersHls>,
        ),
        renewals: Renewals,
        public_status: PublicStatus,
    ) -> Result<Self> {
        let end_alone = Arc::<AtomicBool>::default();
        signal_hook::flag::register(signal_hook::consts::SIGUSR1, end_alone.clone())?;
        Ok(Self {
            status,
            status_line: StatusLine::default(),
            reporter,
            reloader,
            trackers,
            paid_partner,
            partners_hls,
            renewals,
            public_status,
            readings,
            replay: None,
            end_alone,
        })
    }

    /// Runs `server` until its broadcast and its replay are over, or it is asked to `stop`.
    /// Returns the inlets of another broadcast, if one is to begin.
    pub fn run<'a>(
        &mut self,
        server: &mut Server,
        stop: &Stop,
        sequel: Sequel<'a>,
    ) -> Result<Option<&'a Inlets>> {
        server.apply(Change::TrackerPolicy(self.trackers.policy()))?;
        server.apply(Change::TicketIssuers(self.reloader.sellers()))?;
        self.paid_partner.iter().for_each(|it| it.guard(server));
        let mut called = None;
        server.run(|server| {
            if sequel.is_over {
                return ControlFlow::Break(());
            }
            if self.end_alone.swap(false, Ordering::Relaxed) {
                self.status.note(
                    "Once its input has ended, this origin will not wait for a silent partner.",
                );
                server.end_alone_after(TimeDelta::ZERO);
            }
            self.update(server);
            called = called.or_else(|| sequel.has_caller().then(clock::now));
            let gives_way = |at| server.is_finished() || clock::now() - at > LONGEST_ENDING;
            let is_cut_short = stop.is_asked() || called.is_some_and(gives_way);
            if is_cut_short { ControlFlow::Break(()) } else { ControlFlow::Continue(()) }
        })?;
        tell_events(server, &self.status);
        let snapshot = server.snapshot();
        if !sequel.is_over {
            self.readings.count(&snapshot, TimeDelta::ZERO);
            self.status.note(summary(&snapshot));
        }
        let has_replay = snapshot.pipeline.rewind.is_some() && !server.awaits_end();
        let is_on_air = match sequel.is_over || (has_replay && called.is_none() && !stop.is_asked())
        {
            true => self.serve_replay(server, stop, sequel)?,
            // Its encoder may yet come back, and the replay is to be served here too.
            false => sequel.inlets.is_some() && called.is_none() && server.awaits_end(),
        };
        if stop.is_asked() || !(is_on_air || sequel.has_caller()) {
            return Ok(None);
        }
        self.readings.count(&server.replay_snapshot(), TimeDelta::ZERO);
        self.status.note(match is_on_air {
            true => "The other origin is on air, so this one stands by.",
            false => "An encoder has come, so another broadcast begins.",
        });
        Ok(sequel.inlets)
    }

    /// Gives the `server` of another broadcast the settings that have changed since the start.
    pub fn begin_again(&mut self, server: &mut Server) -> Result<()> {
        if let Some(replay) = self.replay.take() {
            replay.end();
            self.public_status
                .set(&Reading { state: Flow::NoInput.name(), ..Reading::default() }, false);
        }
        self.status_line.read = Meter::default();
        self.readings.begin_again();
        self.partners_hls.iter().for_each(|it| it.resume(server));
        self.reloader.begin_again(server)
    }

    /// The gateway's own threads do the serving. Certificates, settings and readings go on as before.
    /// Returns whether it has ended because the other origin is on air.
    fn serve_replay(&mut self, server: &mut Server, stop: &Stop, sequel: Sequel) -> Result<bool> {
        let gateway = self.renewals.gateway();
        if gateway.is_none() && !sequel.is_over {
            return Ok(false);
        }
        let status = self.public_status.clone();
        self.replay = gateway.map(|it| rewind::Replay::begin(it, status)).transpose()?;
        self.public_status.set(&Reading::default(), false);
        let or_else = if sequel.inlets.is_some() { " or an encoder comes" } else { "" };
        self.status.note(format!(
            "The same link now plays the replay, until this program is stopped{or_else}."
        ));
        let other = (sequel.watch_other)(sequel.is_over);
        while !stop.is_asked() && !sequel.has_caller() {
            if other.as_ref().is_some_and(OtherOrigin::is_on_air) {
                ensure!(
                    sequel.inlets.is_some(),
                    "the other origin is on air, so the broadcast is not over; start this one again to stand by"
                );
                return Ok(true);
            }
            sequel
                .inlets
                .iter()
                .flat_map(|it| it.take_notices())
                .for_each(|it| self.status.note(it));
            self.renewals.update(server.socket_mut(), &self.status);
            self.reloader.update(server, &self.status);
            if self.reporter.is_due() {
                self.report(&Sample::default(), &server.replay_snapshot());
            }
            server.keep_copying(clock::now() + TimeDelta::millis(100))?;
        }
        Ok(false)
    }

    fn update(&mut self, server: &mut Server) {
        self.renewals.update(server.socket_mut(), &self.status);
        self.reloader.update(server, &self.status);
        self.trackers.update(server);
        self.paid_partner.iter_mut().for_each(|it| it.update(server));
        tell_events(server, &self.status);
        if self.reporter.is_due() {
            let (sample, snapshot) = (server.survey(), server.snapshot());
            if let Some(gateway) = self.renewals.gateway()
                && let Some(hls) =
                    self.partners_hls.as_mut().filter(|it| !snapshot.is_active && it.is_wanted())
            {
                hls.begin(server, &gateway);
                self.public_status.serves_hls = true;
                self.status.note(
                    "The other origin serves HLS, so this one does too, until it is restarted.",
                );
            }
            self.report(&sample, &snapshot);
        }
    }

    fn report(&mut self, sample: &Sample, snapshot: &Snapshot) {
        self.reloader.note_input(snapshot.pipeline.read_bytes);
        self.reporter.set_bursty(snapshot.is_replay);
        let egress = (snapshot.sent, self.reloader.cap());
        let reading = self.reporter.update(&mut self.status, egress, &snapshot.drops, |elapsed| {
            let mut reading = self.readings.take(snapshot, sample, elapsed);
            self.trackers.read(&mut reading);
            reading.warnings.extend(self.paid_partner.as_ref().and_then(PaidPartner::warning));
            self.reloader.read(&mut reading);
            self.renewals.read(&mut reading);
            let hears_partner = snapshot.partner.as_ref().is_some_and(|it| it.is_heard);
            self.public_status.set(&reading, hears_partner);
            reading
        });
        reading.inspect(|it| self.public_status.set_warnings(&it.warnings));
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

    /// The snapshots that follow are of another run on the same socket.
    fn begin_again(&mut self) {
        (self.input, self.edge, self.trackers) = Default::default();
        self.tally.begin_again();
    }

    /// The whole match's, whichever origin of a pair served it.
    pub fn summary(&self) -> Summary {
        self.ledger.total_with(self.tally.summary)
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
