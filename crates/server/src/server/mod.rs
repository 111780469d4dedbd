//! The loop of a running origin: input in, through the log, out to the swarm.
//!
//! Whoever runs it gives it [`Change`]s, and takes [`Event`]s and [`Snapshot`]s. It prints nothing
//! and reads no settings.

mod arrivals;
mod backlog;
mod catch_up;
mod change;
mod clock_file;
mod partner;
mod pipeline;
mod rewind_share;
mod saved_share;
mod shared_budget;
mod snapshot;

use std::collections::VecDeque;
use std::io;
use std::ops::ControlFlow;

use swarmcast_node::{Driver, WebRtc};
use swarmcast_proto::copy::Copier;
use swarmcast_proto::edge;
use swarmcast_proto::{Instant, Origin, Rate, Sample, TakeoverCause, TimeDelta};

pub use self::catch_up::{CatchUpServer, CopyStatus};
pub use self::change::Change;
pub use self::clock_file::ClockFile;
pub use self::partner::PartnerWatch;
pub use self::pipeline::Pipeline;
use self::rewind_share::RewindShare;
pub use self::saved_share::SavedShare;
pub use self::shared_budget::SharedBudget;
use self::shared_budget::{Member, Promises};
pub use self::snapshot::{DeclaredRate, PartnerSnapshot, PipelineSnapshot, Snapshot};
use crate::log::LogError;
use crate::{IngestError, clock};

/// A new lease is honoured at most this long after it is granted.
const SHARING_INTERVAL: TimeDelta = TimeDelta::millis(20);

/// Why a server cannot go on.
#[derive(Debug, thiserror::Error)]
pub enum ServerError {
    /// The input cannot be read.
    #[error(transparent)]
    Ingest(#[from] IngestError),
    /// The log cannot be written.
    #[error(transparent)]
    Log(#[from] LogError),
    /// The socket has failed.
    #[error(transparent)]
    Socket(#[from] io::Error),
}

/// The other origin's input may end this much later than ours, though both are of one match.
const OUTLASTING_TIME: TimeDelta = TimeDelta::secs(10);

/// At the end, the two folders have this long to become level.
const LONGEST_LEVELLING: TimeDelta = TimeDelta::secs(60);
/// The last of the input was saved at least this long before the origin is done.
const SAVED_BEFORE_DONE: TimeDelta = TimeDelta::millis(700);

/// What an operator should be told once.
pub enum Event {
    /// News of the input, in words.
    Notice(String),
    /// This origin has begun to broadcast.
    TookOver(Option<TakeoverCause>),
    /// This origin stands by, and the one of this name broadcasts.
    GaveWay(String),
}

/// An origin on real sockets, with its input and its log.
pub struct Server {
    driver: Driver<Origin, WebRtc>,
    pipeline: Pipeline,
    partner: Option<PartnerWatch>,
    clock_file: ClockFile,
    saved_share: Option<SavedShare>,
    calendar: clock::Calendar,
    next_sharing: Instant,
    awaiting_leases: usize,
    old_video: crate::rewind::OldVideoAudience,
    events: VecDeque<Event>,
    /// If it is one stream of many.
    member: Option<Member>,
    rewind: Option<RewindShare>,
    last_called: Instant,
    /// Since when the other origin has had input, after ours has ended.
    carried_on_since: Option<Instant>,
    /// Since when it has had nothing more to record.
    recorded_all: Option<Instant>,
}

impl Server {
    /// It does nothing until it is [run](Self::run).
    pub fn new(
        mut driver: Driver<Origin, WebRtc>,
        mut pipeline: Pipeline,
        partner: Option<PartnerWatch>,
        clock_file: ClockFile,
        saved_share: Option<SavedShare>,
    ) -> Self {
        pipeline.start_hls(&mut driver);
        Self {
            rewind: pipeline.rewind().map(|it| RewindShare::new(it.clone(), driver.role_mut())),
            driver,
            pipeline,
            partner,
            clock_file,
            saved_share,
            calendar: clock::Calendar::default(),
            next_sharing: Instant::LONG_AGO,
            awaiting_leases: 0,
            old_video: Default::default(),
            events: VecDeque::new(),
            member: None,
            last_called: Instant::LONG_AGO,
            carried_on_since: None,
            recorded_all: None,
        }
    }

    /// Makes it one of the streams that share `budget`. Its socket must share their port.
    pub fn share(&mut self, budget: &SharedBudget) {
        self.driver.socket_mut().set_common_share(0.0);
        self.member = Some(budget.join());
        self.share_egress();
    }

    /// If it [shares](Self::share) a cap, says how fast its input is coming.
    pub fn note_input_rate(&mut self, rate: Rate) {
        self.member.iter_mut().for_each(|member| member.input_rate = rate);
    }

    /// If it [shares](Self::share) its port: when a viewer last asked for anything.
    pub fn last_called(&self) -> Instant {
        self.last_called
    }

    /// See [`Origin::defer_to_paid_partner`].
    pub fn defer_to_paid_partner(&mut self, was_paid: bool) {
        self.driver.role_mut().defer_to_paid_partner(was_paid);
    }

    /// See [`Origin::end_alone_after`].
    pub fn end_alone_after(&mut self, silence: TimeDelta) {
        self.driver.role_mut().end_alone_after(clock::now(), silence);
    }

    /// See [`Origin::has_paid_partner`].
    pub fn has_paid_partner(&self) -> bool {
        self.driver.role().has_paid_partner()
    }

    /// Closes its input and its log, and keeps its socket for another.
    pub fn into_socket(self) -> WebRtc {
        let mut socket = self.driver.into_socket();
        socket.set_common_share(0.0);
        socket
    }

    /// Serves until the broadcast is over or `control` breaks, and then closes every connection.
    /// `control` is called between turns, so it must not block.
    pub fn run(
        &mut self,
        control: impl FnMut(&mut Self) -> ControlFlow<()>,
    ) -> Result<(), ServerError> {
        let outcome = self.serve(control);
        if let Some((copier, since)) = self.driver.role_mut().copier_mut().zip(self.recorded_all) {
            copier.on_recorded_all(since);
            self.events.push_back(Event::Notice(catch_up::describe_end(copier, since).into()));
        }
        self.driver.shut_down();
        if let Some(rewind) = self.rewind.take() {
            rewind.end(self.driver.role_mut());
        }
        self.pipeline.stop_hls();
        outcome.inspect(|()| self.pipeline.note_stop())
    }

    fn serve(
        &mut self,
        mut control: impl FnMut(&mut Self) -> ControlFlow<()>,
    ) -> Result<(), ServerError> {
        while control(self).is_continue()
            && (!self.is_done(clock::now()) || self.pipeline.is_hls_awaited())
        {
            self.turn()?;
        }
        Ok(())
    }

    /// Once it has [run](Self::run), goes on with only the copy `until` then. The other origin may yet come back.
    pub fn keep_copying(&mut self, until: Instant) -> Result<(), ServerError> {
        while let Some(partner) = self.partner.as_mut().filter(|_| clock::now() < until) {
            partner.follow_address(self.driver.role_mut());
            self.driver.turn(until, |_, _| {})?;
            self.pipeline.record(self.driver.role_mut())?;
        }
        std::thread::sleep(clock::until(until));
        Ok(())
    }

    /// With a replay to serve, one that stands by waits to see whether the other ends the broadcast or carries it on.
    fn is_done(&mut self, now: Instant) -> bool {
        let origin = self.driver.role();
        let is_carried_on = origin.is_finished(now) && origin.partner_has_input(now);
        self.carried_on_since = self.carried_on_since.or(Some(now)).filter(|_| is_carried_on);
        let has_left = self.carried_on_since.is_some_and(|since| now - since > OUTLASTING_TIME);
        // The other origin's feed may be later than ours, and this folder should have the end too.
        let is_over = origin.is_done(now)
            && (has_left || !is_carried_on && (self.member.is_some() || !self.awaits_end()));
        self.recorded_all = self.recorded_all.or(Some(now - SAVED_BEFORE_DONE)).filter(|_| is_over);
        // One that leaves in mid-match will lack the rest anyway, so it stays only to hand over what it has.
        let is_copying =
            if has_left { Copier::is_supplying_since } else { Copier::is_levelling_since };
        self.recorded_all.is_some_and(|since| {
            now - since > LONGEST_LEVELLING
                || !origin.copier().is_some_and(|it| is_copying(it, now, since))
        })
    }

    /// See [`Origin::is_finished`].
    pub fn is_finished(&self) -> bool {
        self.driver.role().is_finished(clock::now())
    }

    /// Whether it keeps old video, and has neither signed the broadcast's end nor had that from the other origin.
    pub fn awaits_end(&self) -> bool {
        !self.driver.role().is_active()
            && self.pipeline.rewind().is_some_and(|it| !it.archive().is_over())
    }

    fn turn(&mut self) -> Result<(), ServerError> {
        let more_waiting =
            self.pipeline.take_input(self.driver.role_mut(), self.partner.is_some())?;
        self.pipeline.record(self.driver.role_mut())?;
        let latest = if more_waiting { Instant::LONG_AGO } else { Instant::NEVER };
        self.driver.turn(latest, |_, _| {})?;
        // Low-latency HLS drops what becomes durable while it takes the other origin to be broadcasting.
        self.follow_partner();
        self.pipeline.record(self.driver.role_mut())?;
        self.share_egress();
        if let Some((now, unix_s)) = self.calendar.poll() {
            self.driver.role_mut().set_wall_clock(now, unix_s);
        }
        self.pipeline.serve_objects(self.driver.role_mut());
        if let Some(is_resent) = self.pipeline.is_resent() {
            self.clock_file.update(self.driver.role(), is_resent);
        }
        if self.partner.is_some() {
            self.saved_share.iter_mut().for_each(|it| it.update(self.driver.role()));
        }
        self.events.extend(self.pipeline.notices().map(Event::Notice));
        Ok(())
    }

    /// Tells the gateway's threads what has been promised, and what is left for strangers.
    fn share_egress(&mut self) {
        let now = clock::now();
        if now >= self.next_sharing {
            self.next_sharing = now + SHARING_INTERVAL;
            if let Some(rewind) = &mut self.rewind {
                rewind.update(
                    now,
                    self.driver.role_mut(),
                    self.member.as_mut(),
                    self.awaiting_leases,
                );
            }
            let Some(member) = &mut self.member else {
                let promises = Promises::of(self.driver.role());
                return Promises::keep([promises].iter(), self.driver.socket_mut().egress());
            };
            if let calls @ 1.. = self.driver.socket_mut().take_calls() {
                self.last_called = now;
                member.count_calls(calls);
            }
            member.update(now, SHARING_INTERVAL, &mut self.driver, self.awaiting_leases);
        }
    }

    fn follow_partner(&mut self) {
        let Some(partner) = &mut self.partner else { return };
        let origin = self.driver.role_mut();
        partner.follow_address(origin);
        match partner.poll_change(origin) {
            Some(true) => self.events.push_back(Event::TookOver(origin.takeover_cause())),
            Some(false) => self.events.push_back(Event::GaveWay(partner.name().into())),
            None => {}
        }
        self.pipeline.follow_partner(origin, partner.name());
    }

    /// Only a cap can fail to take effect, and then nothing has changed.
    pub fn apply(&mut self, change: Change) -> io::Result<()> {
        let origin = self.driver.role_mut();
        match change.clone() {
            Change::Cap(cap) => {
                let of_socket = self.driver.socket_mut().beneath().prepare_for(cap)?;
                self.driver.socket_mut().set_cap(of_socket);
                self.driver.set_cap(cap);
                self.driver.role_mut().set_cap(cap);
            }
            Change::WhenFull(choice) => origin.set_when_full(choice),
            Change::Bitrates(bitrates) => self.pipeline.set_bitrates(bitrates),
            Change::EdgeBudget(budget) => origin.set_edge_budget(Some(budget)),
            Change::TicketIssuers(issuers) => origin.set_ticket_issuers(issuers),
            Change::TicketGroups(groups) => origin.set_ticket_groups(groups),
            Change::TrackerPolicy(policy) => origin.set_tracker_policy(policy),
            Change::Rtp(policy) => origin.set_rtp_policy(policy),
        }
        self.pipeline.rewind().inspect(|it| change.apply_to(it));
        Ok(())
    }

    /// The next event. Drain it between turns.
    pub fn poll_event(&mut self) -> Option<Event> {
        self.events.pop_front()
    }

    /// Counts what a [`Snapshot`] cannot, and returns what a sample of the audience sees. Call it about once a second.
    pub fn survey(&mut self) -> Sample {
        let origin = self.driver.role_mut();
        let sample = origin.poll_screens(clock::now());
        self.awaiting_leases = origin.awaiting_leases(clock::now());
        self.pipeline.survey(origin);
        self.old_video = self.pipeline.rewind().map(|it| it.audience()).unwrap_or_default();
        sample
    }

    /// How it stands.
    pub fn snapshot(&self) -> Snapshot {
        let origin = self.driver.role();
        let partner = self.partner.as_ref().map(|it| PartnerSnapshot {
            name: it.name().into(),
            has_input: self.pipeline.partner_has_input(origin),
            is_heard: origin.hears_partner(clock::now()),
            copy: origin.copier().map(CopyStatus::of).unwrap_or_default(),
            kept_of_edge: origin.edge_kept_for_partner().unwrap_or_default(),
        });
        Snapshot {
            pipeline: self.pipeline.snapshot(self.driver.role()),
            is_active: origin.is_active(),
            partner,
            trackers: origin.trackers(),
            stands_by: origin.is_partner_broadcasting(),
            stats: origin.stats(),
            audience: origin.audience(),
            renditions: origin.renditions(),
            awaiting_leases: self.awaiting_leases,
            hls_players: origin.hls_players(),
            old_video: self.old_video,
            is_replay: false,
            edge_leases: origin.edge_stats(edge::Server::Edge),
            own_leases: origin.edge_stats(edge::Server::Origin),
            max_delay: origin.max_delay(),
            cap: origin.cap(),
            sent: self.driver.sent(),
            share_of_http: self.member.as_ref().map_or(1.0, |it| it.share_of_common),
            drops: self.driver.drops().clone(),
        }
    }

    /// How it stands once it has [run](Self::run). Its role then stands still, with viewers who have gone.
    pub fn replay_snapshot(&mut self) -> Snapshot {
        let (sent, last) = (self.driver.socket_mut().egress().sent(), self.snapshot());
        let ended = |it| edge::EdgeStats { granted: Rate::ZERO, leases: Default::default(), ..it };
        Snapshot {
            audience: Default::default(),
            renditions: last.renditions.iter().map(|it| (it.0, Default::default())).collect(),
            stats: swarmcast_proto::OriginStats { children: 0, ..last.stats },
            awaiting_leases: 0,
            hls_players: 0,
            old_video: self.pipeline.rewind().map(|it| it.audience()).unwrap_or_default(),
            is_replay: true,
            edge_leases: ended(last.edge_leases),
            own_leases: ended(last.own_leases),
            sent,
            ..last
        }
    }

    /// Begins to serve HLS, which it was not started with.
    pub fn serve_hls(&mut self, hls: crate::gateway::Hls) {
        self.pipeline.add_hls(hls, &mut self.driver);
    }

    /// The socket, whose public addresses can change.
    pub fn socket_mut(&mut self) -> &mut WebRtc {
        self.driver.socket_mut()
    }
}
