//! The running origin: input in, through the log, out to the swarm.

use anyhow::Result;
use swarmcast_media::{Damage, picture_height};
use swarmcast_node::{Driver, WebRtc, clock};
use swarmcast_proto::{Heights, Instant, Origin, Rate, Role, TimeDelta};
use swarmcast_server::gateway::Objects;
use swarmcast_server::log::DiskWatch;
use swarmcast_server::monitor::ScreenTotals;
use swarmcast_server::{Ingest, Input, Progress, Recorder};

use super::dashboard::{Flow, Snapshot};
use super::declared_rates::DeclaredRates;
use super::edge::EdgeMeter;
use super::reload::Reloader;
use super::screens;
use super::standby::PartnerWatch;
use crate::browsers::Renewals;
use crate::quantity::{megabits, megabytes};
use crate::reporter::Reporter;
use crate::signals::Stop;
use crate::status::{Meter, Status};

/// A writer that floods us must not keep the loop from the socket.
const CHUNKS_PER_TURN: usize = 32;
/// A new lease is honoured at most this long after it is granted.
const SHARING_INTERVAL: TimeDelta = TimeDelta::millis(20);

pub struct Broadcast {
    driver: Driver<Origin, WebRtc>,
    /// `None` once the input has ended.
    ingest: Option<Ingest>,
    recorder: Recorder,
    disk: DiskWatch,
    renewals: Renewals,
    objects: Objects,
    partner: Option<PartnerWatch>,
    reloader: Reloader,
    damage: Damage,
    heights: Heights,
    declared_rates: DeclaredRates,
    next_sharing: Instant,
    awaiting_leases: usize,
    read_bytes: u64,
    read: Meter,
    sent: Meter,
}

impl Broadcast {
    pub fn new(
        driver: Driver<Origin, WebRtc>,
        ingest: Ingest,
        (recorder, disk): (Recorder, DiskWatch),
        (renewals, objects): (Renewals, Objects),
        reloader: Reloader,
    ) -> Self {
        let (damage, read, sent) = Default::default();
        Self {
            driver,
            ingest: Some(ingest),
            recorder,
            disk,
            renewals,
            objects,
            partner: None,
            reloader,
            damage,
            next_sharing: Instant::LONG_AGO,
            heights: Heights::default(),
            declared_rates: DeclaredRates::default(),
            awaiting_leases: 0,
            read_bytes: 0,
            read,
            sent,
        }
    }

    pub fn with_partner(self, partner: Option<PartnerWatch>) -> Self {
        Self { partner, ..self }
    }

    pub fn run(mut self, stop: &Stop, mut status: Status, mut reporter: Reporter) -> Result<()> {
        let outcome = self.serve(stop, &mut status, &mut reporter);
        self.driver.shut_down();
        outcome?;
        let published = self.driver.role().stats().published;
        status.note(format!(
            "{}: {published} generations published, {} sent{}.",
            match (&self.ingest, self.driver.role().is_active()) {
                (Some(_), _) => "Stopped",
                (None, true) => "The broadcast has ended",
                (None, false) =>
                    "The input has ended, and the broadcast is left to the other origin",
            },
            megabytes(self.driver.sent()),
            self.describe_damage(),
        ));
        Ok(())
    }

    fn serve(&mut self, stop: &Stop, status: &mut Status, reporter: &mut Reporter) -> Result<()> {
        let (mut input, mut edge) = (Meter::default(), EdgeMeter::default());
        let mut calendar = clock::Calendar::default();
        let screen_totals = ScreenTotals::default();
        while !stop.is_asked() && !self.driver.role().is_done(clock::now()) {
            let more_waiting = self.take_input()?;
            self.exchange()?;
            let latest = if more_waiting { Instant::LONG_AGO } else { Instant::NEVER };
            self.driver.turn(latest, |_, _| {})?;
            self.exchange()?;
            self.share_egress();
            if let Some((now, unix_s)) = calendar.poll() {
                self.driver.role_mut().set_wall_clock(now, unix_s);
            }
            self.objects.follow(self.driver.role().objects());
            self.driver.role_mut().set_edge_request_limit(self.objects.request_limit());
            self.renewals.update(self.driver.socket_mut(), status);
            self.reloader.update(&mut self.driver, &self.declared_rates, status);
            self.partner.iter_mut().for_each(|it| it.update(self.driver.role_mut(), status));
            if let Some((hls, partner)) = self.objects.hls.as_ref().zip(self.partner.as_ref()) {
                hls.refer_to(partner.broadcaster(self.driver.role()));
            }
            if reporter.is_due() {
                let sample = self.driver.role_mut().poll_screens(clock::now());
                self.awaiting_leases = self.driver.role_mut().awaiting_leases(clock::now());
                self.disk.set_idle(!self.driver.role().is_active());
                self.reloader.note_input(self.read_bytes);
                let outrun = self.declared_rates.warning(self.driver.role_mut());
                let (origin, sent) = (self.driver.role(), self.driver.sent());
                reporter.update(
                    status,
                    (sent, self.reloader.cap()),
                    self.driver.drops(),
                    |elapsed| {
                        let mut reading =
                            self.snapshot(input.read(self.read_bytes, elapsed)).reading();
                        screens::read(&screen_totals, &sample, &mut reading);
                        edge.read(elapsed, origin, sent, &mut reading);
                        edge.read_old_key(elapsed, &self.objects, &mut reading);
                        self.partner.iter().for_each(|it| it.read(origin, &mut reading));
                        self.reloader.read(&mut reading);
                        self.declared_rates.read(&mut reading);
                        reading.warnings.extend(outrun);
                        self.renewals.read(&mut reading);
                        self.objects.status.set(&reading, origin.hears_partner(clock::now()));
                        reading
                    },
                );
            }
            self.ingest.iter().flat_map(Ingest::notices).for_each(|notice| status.note(notice));
            status.update(|elapsed| self.describe(elapsed));
        }
        Ok(())
    }

    /// Tells the gateway's threads what has been promised, and what is left for strangers.
    fn share_egress(&mut self) {
        let now = clock::now();
        if now >= self.next_sharing {
            self.next_sharing = now + SHARING_INTERVAL;
            let egress = self.driver.socket_mut().egress().clone();
            let origin = self.driver.role();
            egress.set_stranger_budget(origin.spare_egress());
            egress.set_edge_allowance(origin.edge_allowance());
            egress.set_leases(origin.own_leases());
        }
    }

    fn exchange(&mut self) -> Result<()> {
        Ok(self.recorder.exchange(self.driver.role_mut(), |progress| {
            if let (Progress::Durable(generation), Some(hls)) = (progress, &self.objects.hls) {
                hls.push(generation);
            }
        })?)
    }

    /// Returns whether it stopped with input perhaps left over.
    fn take_input(&mut self) -> Result<bool> {
        for _ in 0..CHUNKS_PER_TURN {
            let ingest = self.ingest.as_mut().filter(|_| self.recorder.has_room());
            let origin = self.driver.role_mut();
            let input = ingest.map_or(Ok(None), Ingest::poll)?;
            // The origin must know of a leap before it signs what has shown that.
            if self.ingest.as_ref().is_some_and(Ingest::take_leap) {
                origin.on_time_lost();
            }
            let Some(input) = input else { return Ok(false) };
            self.damage = self.ingest.as_ref().map_or(self.damage, Ingest::damage);
            match input {
                Input::Media(part) => {
                    if part.keyframe {
                        let height = picture_height(&part.bytes).unwrap_or(0);
                        self.heights.0[usize::from(part.rendition)] = height;
                        origin.set_manifest_extensions(self.heights.to_extensions());
                        let of_input =
                            || self.ingest.as_ref()?.declared_rate(part.rendition, &part.bytes);
                        let rate = self.reloader.bitrate(part.rendition).or_else(of_input);
                        self.declared_rates.set(origin, part.rendition, rate);
                    }
                    if let Some(ingest) = self.ingest.as_mut().filter(|_| self.partner.is_some()) {
                        if let Some((came, picture)) = ingest.source_keyframe(&part) {
                            origin.identify_keyframe(came, &picture);
                        }
                        for bytes in ingest.frame_sizes(&part) {
                            origin.note_frame_size(part.came, bytes);
                        }
                    }
                    origin.ingest_frames(
                        clock::now(),
                        part.rendition,
                        part.came,
                        &part.bytes,
                        part.keyframe,
                        part.frames,
                    );
                    self.read_bytes += part.bytes.len() as u64;
                }
                Input::End => {
                    origin.finish(clock::now());
                    self.ingest = None;
                }
            }
        }
        Ok(true)
    }

    fn flow(&self, input: Rate) -> Flow {
        let is_passive = !self.driver.role().is_active();
        match self.ingest {
            None => Flow::Ending,
            _ if self.recorder.is_slow() => Flow::SlowDisk,
            _ if input == Rate::ZERO => Flow::NoInput,
            _ if input > self.reloader.cap() => Flow::OverCap,
            _ if is_passive && self.disk.fault().is_some() => Flow::CannotRecord,
            _ if is_passive => Flow::StandingBy,
            _ if self.driver.role().stats().published == 0 => Flow::NoKeyframe,
            _ => Flow::Live,
        }
    }

    fn snapshot(&self, input: Rate) -> Snapshot {
        let (stats, audience) = (self.driver.role().stats(), self.driver.role().audience());
        Snapshot {
            flow: self.flow(input),
            input,
            damage: self.damage,
            disk_fault: self.disk.fault(),
            awaiting_leases: self.awaiting_leases,
            renditions: self.driver.role().renditions(),
            input_warnings: self.ingest.iter().flat_map(Ingest::warnings).collect(),
            stats,
            audience,
            max_delay: self.driver.role().max_delay(),
        }
    }

    fn describe(&mut self, elapsed: TimeDelta) -> String {
        let stats = self.driver.role().stats();
        let read = self.read.read(self.read_bytes, elapsed);
        let (state, audience) = (self.flow(read).name(), self.driver.role().audience());
        format!(
            "{state}: {} watching, {:.0} queued, in {}, out {} to {} directly, {} generations, \
             sent {}{}",
            audience.watching,
            audience.queued.max(self.awaiting_leases as f64),
            megabits(read),
            megabits(self.sent.read(self.driver.sent(), elapsed)),
            stats.children,
            stats.published,
            megabytes(self.driver.sent()),
            self.describe_damage(),
        )
    }

    fn describe_damage(&self) -> String {
        match self.damage {
            Damage { places: 0, .. } => String::new(),
            Damage { places, bytes: 0 } => format!(", input packets lost in {places} places"),
            Damage { places, bytes } => {
                format!(", {bytes} damaged input bytes left out in {places} places")
            }
        }
    }
}
