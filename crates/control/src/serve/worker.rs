//! One stream's thread. It runs an origin while the stream has an encoder or a viewer, here or on
//! the other server, and otherwise only waits for one. See journal 1230.

use std::ops::ControlFlow;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::mpsc::Receiver;
use std::time::Duration;

use anyhow::{Result, anyhow};
use parking_lot::Mutex;
use swarmcast_node::{Socket, WebRtc, clock};
use swarmcast_proto::{Instant, Rate, SigningKey, TicketPolicy, TimeDelta};
use swarmcast_server::gateway::Objects;
use swarmcast_server::monitor::Reading;
use swarmcast_server::{Change, CopyStatus, Encoders, Ingest, Server, SharedBudget};
use swarmcast_store::log::DataFolder;
use swarmcast_store::rewind::Rewind;

use super::Args;
use super::settings::Settings;
use crate::bill::summary::RewindTally;
use crate::bill::{IdleBill, Ledger};
use crate::origin::console::{self, Readings};
use crate::origin::{self, Parts};
use crate::reporter::Reporter;
use crate::status::Status;

/// A stream runs on for this long after it was last wanted. Waiting viewers ask more often.
const LINGER: TimeDelta = TimeDelta::secs(45);
/// An input that has not ended this long after its encoders were hung up on is stuck.
const LONGEST_END: TimeDelta = TimeDelta::secs(60);
const LONGEST_WAIT: Duration = Duration::from_secs(60);

pub enum Order {
    Change(Change),
    /// The other server has a use for this stream.
    Run,
    /// Old video has been served, which an idle stream would not notice.
    Bill,
    /// Tell viewers that it is over.
    End,
    /// Leave them waiting for a restart.
    Stop,
}

/// How a stream stands.
#[derive(Clone, Default)]
pub struct Report {
    /// `None` while it is idle.
    pub reading: Option<Reading>,
    /// Video is coming in, here or at the other server.
    pub is_live: bool,
    /// It has had an encoder or a viewer here lately.
    pub is_wanted: bool,
    /// Of all its renditions together.
    pub rate: Rate,
    pub copy: CopyStatus,
    /// The bytes that the copy of a match that is over has sent, until they are billed.
    pub unbilled_bytes: u64,
}

/// The latest of each kind of change.
#[derive(Clone, Default)]
pub struct Changes(Vec<Change>);

impl Changes {
    pub fn iter(&self) -> impl Iterator<Item = &Change> {
        self.0.iter()
    }

    pub fn add(&mut self, change: Change) {
        self.0.retain(|it| std::mem::discriminant(it) != std::mem::discriminant(&change));
        self.0.push(change);
    }
}

pub struct Worker {
    pub args: Arc<Args>,
    pub settings: Settings,
    pub key: SigningKey,
    pub server_key: SigningKey,
    pub folder: PathBuf,
    pub objects: Objects,
    pub encoders: Encoders,
    pub budget: SharedBudget,
    pub changes: Changes,
    pub orders: Receiver<Order>,
    pub report: Arc<Mutex<Report>>,
    pub ledger: Ledger,
}

/// Why a stream should run, or stop.
#[derive(Default)]
struct Cause {
    wanted_here: Option<Instant>,
    wanted_there: Option<Instant>,
    ended: Option<Instant>,
    is_stopped: bool,
}

impl Cause {
    fn is_recent(moment: Option<Instant>) -> bool {
        moment.is_some_and(|it| clock::now() - it < LINGER)
    }

    fn is_wanted(&self) -> bool {
        Self::is_recent(self.wanted_here.max(self.wanted_there))
    }
}

impl Worker {
    /// Returns once the stream has ended or been stopped.
    pub fn run(mut self, mut socket: WebRtc) -> Result<()> {
        let (mut cause, mut idle_bill) = (Cause::default(), IdleBill::default());
        loop {
            self.take_orders(&mut cause, None);
            let step = idle_bill.tally.step(self.objects.rewind().map(Rewind::stats));
            let prices = self.args.server.dashboard.prices;
            idle_bill.add(step, &self.ledger, (&self.folder, prices));
            if cause.is_stopped || cause.ended.is_some() {
                return Ok(());
            }
            if socket.take_calls() > 0 || self.encoders.count() > 0 {
                cause.wanted_here = Some(clock::now());
            }
            if cause.is_wanted() {
                self.report.lock().is_wanted = Cause::is_recent(cause.wanted_here);
                idle_bill.close();
                socket = self.serve(socket, &mut cause, &mut idle_bill.tally)?;
                *self.report.lock() = Report::default();
                self.objects.status.set_warnings(&[]);
            } else {
                // The call that wakes it goes unanswered, and is soon repeated.
                socket.wait(LONGEST_WAIT)?;
                socket.receive(|_, _| {})?;
                socket.send(std::iter::empty());
            }
        }
    }

    fn take_orders(&mut self, cause: &mut Cause, mut server: Option<&mut Server>) {
        for order in self.orders.try_iter() {
            match order {
                Order::Change(change) => {
                    if let Some(Err(error)) = server.as_mut().map(|it| it.apply(change.clone())) {
                        tracing::warn!("A setting could not be changed: {error}");
                    }
                    self.changes.add(change);
                }
                Order::Run => cause.wanted_there = Some(clock::now()),
                Order::Bill => {}
                Order::End => {
                    self.encoders.hang_up();
                    cause.ended.get_or_insert_with(clock::now);
                }
                Order::Stop => cause.is_stopped = true,
            }
        }
    }

    fn open(&self, mut socket: WebRtc, status: &Status) -> Result<Server> {
        let Args { server: args, encoders: encoder_args, .. } = &*self.args;
        let mut log = origin::open_log(args, DataFolder::lock(&self.folder)?, &self.key)?;
        origin::describe_log(&log, status);
        let renditions = self.settings.renditions().map_err(|it| anyhow!(it))?;
        let mut ingest = Ingest::builder(renditions, socket.beneath().waker())?;
        log.share_disk();
        ingest.save_through(log.save_input());
        encoder_args.configure(&mut ingest, args.max_delay());
        ingest.take_from(&self.encoders);
        socket.set_candidates(self.objects.status.candidates());
        let parts = Parts {
            key: self.key.clone(),
            server_key: self.server_key.clone(),
            tickets: TicketPolicy { required: self.settings.tickets, ..TicketPolicy::default() },
            folder: self.folder.clone(),
            log,
            ingest: ingest.build(),
            objects: self.objects.clone(),
            bitrates: Vec::new(),
        };
        let mut server = origin::assemble((args, encoder_args), parts, socket)?;
        self.changes.0.iter().try_for_each(|change| server.apply(change.clone()))?;
        server.share(&self.budget);
        // Its input ends only by the operator's command.
        server.end_alone_after(TimeDelta::ZERO);
        Ok(server)
    }

    fn serve(
        &mut self,
        socket: WebRtc,
        cause: &mut Cause,
        rewound: &mut RewindTally,
    ) -> Result<WebRtc> {
        let (mut status, mut reporter) = (Status::without_line(), Reporter::new(None));
        let mut server = self.open(socket, &status)?;
        let mut readings =
            Readings::new(self.ledger.clone(), self.args.server.dashboard.prices, &self.folder);
        readings.tally.rewound = *rewound;
        server.run(|server| {
            self.take_orders(cause, Some(server));
            console::tell_events(server, &status);
            if reporter.is_due() {
                self.take_reading(server, (&mut readings, &mut reporter, &mut status), cause);
                let is_idle =
                    cause.ended.is_none() && !cause.is_wanted() && self.encoders.close_if_unused();
                if is_idle || cause.ended.is_some_and(|it| clock::now() - it > LONGEST_END) {
                    return ControlFlow::Break(());
                }
            }
            if cause.is_stopped { ControlFlow::Break(()) } else { ControlFlow::Continue(()) }
        })?;
        self.bill_earmarked(&mut readings);
        readings.count(&server.snapshot(), TimeDelta::ZERO);
        *rewound = readings.tally.rewound;
        Ok(server.into_socket())
    }

    fn bill_earmarked(&self, readings: &mut Readings) {
        let calls = self.objects.rewind().map_or(0, |it| it.earmark().take());
        readings.tally.summary.sent_bytes += calls + self.encoders.earmark().take();
    }

    fn take_reading(
        &self,
        server: &mut Server,
        (readings, reporter, status): (&mut Readings, &mut Reporter, &mut Status),
        cause: &mut Cause,
    ) {
        server.socket_mut().set_candidates(self.objects.status.candidates());
        let (sample, snapshot) = (server.survey(), server.snapshot());
        self.bill_earmarked(readings);
        let has_encoder = self.encoders.count() > 0;
        // The socket's own count has a share of other streams' old video.
        let sent = readings.tally.summary.sent_bytes - readings.sent_before;
        let reading = reporter.update(status, (sent, snapshot.cap), &snapshot.drops, |elapsed| {
            let mut reading = readings.take(&snapshot, &sample, elapsed);
            // Viewers may come hours before the encoder does.
            let expects_input = has_encoder
                || readings.summary().has_begun()
                || snapshot.partner.as_ref().is_some_and(|it| it.has_input);
            reading.warnings.retain(|it| expects_input || it.code != "no_input");
            reading
        });
        let Some(reading) = reading else { return };
        server.note_input_rate(Rate::bytes_per_sec(
            reading.figure("input_bytes_per_second").unwrap_or(0.0) as u64,
        ));
        let copy = snapshot.partner.as_ref().map(|it| it.copy).unwrap_or_default();
        let is_in_use = has_encoder
            || copy.is_levelling
            || snapshot.hls_players > 0
            || snapshot.trackers.iter().any(|it| it.is_alive && it.viewers > 0);
        let partner = snapshot.partner.as_ref();
        self.objects.status.set(&reading, partner.is_some_and(|it| it.is_heard));
        self.objects.status.set_warnings(&reading.warnings);
        cause.wanted_here = cause.wanted_here.max(Some(if is_in_use {
            clock::now()
        } else {
            server.last_called()
        }));
        *self.report.lock() = Report {
            is_live: reading.ready || partner.is_some_and(|it| it.has_input),
            is_wanted: Cause::is_recent(cause.wanted_here),
            rate: snapshot.renditions.iter().map(|(it, _)| it.bitrate).sum(),
            reading: Some(reading),
            copy,
            unbilled_bytes: 0,
        };
    }
}
