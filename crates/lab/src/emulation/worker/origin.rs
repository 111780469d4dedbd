//! The origin, between the lab's source and a real disk.

use std::collections::BTreeMap;
use std::mem::take;
use std::sync::Arc;
use std::task::Wake;
use std::thread::{self, Thread};

use swarmcast_node::{clock, fresh_seed};
use swarmcast_proto::{Instant, Origin, TimeDelta};
use swarmcast_server::log::{DEFAULT_RETENTION_BYTES, DataFolder, Log};
use swarmcast_server::{Progress, Recorder};

use super::Fallible;
use super::program::{Driven, Notifications, Program, WorkerContext, next_due};
use super::socket::EmulatedSocket;
use crate::emulation::machines::{ClusterConfig, RecordFile};
use crate::emulation::message::{Notification, StartState};
use crate::emulation::origin_disk::LogEnd;
use crate::emulation::record::Record;
use crate::observation::{OriginObservation, Stamped};
use crate::source::Source;
use crate::wiretap::{Overheard, Wiretap};

pub struct OriginProgram<'w> {
    context: &'w WorkerContext<'w>,
    driver: Driven<'w, Wiretap<Origin>>,
    recorder: Recorder,
    source: Source,
    next_frame: u32,
    worst_frame_lag: TimeDelta,
    /// What it has been seen to do since that was last sent.
    seen: Vec<Stamped<OriginObservation>>,
    /// Where that goes on one of many machines, whose orchestrator would sync it too late.
    record: Option<RecordFile>,
    /// When it came back from a crash, until that has been noted.
    restarted: Option<Instant>,
    /// The hosts that it has sent stream data to since the last sample, and when.
    fed: BTreeMap<u32, Instant>,
}

struct Unpark(Thread);

impl Wake for Unpark {
    fn wake(self: Arc<Self>) {
        self.0.unpark();
    }
}

impl<'w> OriginProgram<'w> {
    /// Recovering the log is part of the outage: frames are fed only from when it is ready.
    pub fn start(
        context: &'w WorkerContext<'w>,
        socket: EmulatedSocket<'w>,
        start_state: StartState,
    ) -> Fallible<Self> {
        let folder = DataFolder::lock(&context.setup.data)?;
        let log = Log::open(folder, &context.configs.stream(), DEFAULT_RETENTION_BYTES)?;
        let wall_clock = clock::wall().as_secs();
        let config = context.configs.origin(
            crate::network::HostId::ORIGIN,
            log.last_epoch(),
            wall_clock,
            fresh_seed()?,
        );
        let origin = Origin::new(config, clock::now());
        let origin = origin.with_input_since(context.clock.on_machine(Source::time_of(0)));
        let driver = context.driver(Wiretap::new(origin), socket)?;
        let recorder = Recorder::start(log, Arc::new(Unpark(thread::current())).into());
        let source = Source::new(&context.world.scenario);
        let restarted = (start_state.predecessors > 0).then(|| context.clock.now());
        let next_frame = restarted.map_or(0, Source::frame_from);
        let open = |place: &ClusterConfig| RecordFile::open(&place.record, "origin", place.header);
        Ok(Self {
            seen: Vec::new(),
            record: context.setup.cluster.as_ref().map(open).transpose()?,
            context,
            driver,
            recorder,
            source,
            next_frame,
            worst_frame_lag: TimeDelta::ZERO,
            restarted,
            fed: BTreeMap::new(),
        })
    }

    fn feed(&mut self) {
        let now = self.context.clock.now();
        if let Some(keyframe) = self.source.resumption(self.next_frame, now) {
            self.seen.push(Stamped::new(now, OriginObservation::Missed));
            self.worst_frame_lag = now - Source::time_of(self.next_frame);
            self.next_frame = keyframe;
        }
        let due = Source::frame_from(now).min(self.source.frames());
        while self.recorder.has_room() && self.next_frame < due {
            let (frame, origin) = (self.next_frame, &mut self.driver.role_mut().role);
            let came = self.context.clock.on_machine(Source::time_of(frame));
            origin.ingest(came, &self.source.frame(frame), self.source.is_keyframe(frame));
            let lag = self.context.clock.now() - Source::time_of(frame);
            self.worst_frame_lag = self.worst_frame_lag.max(lag);
            self.next_frame += 1;
        }
    }

    /// Flushes its notifications, so that no kill or loss of power can hide a generation that
    /// viewers go on to play.
    fn exchange_with_disk(&mut self, notifications: &mut Notifications) -> Fallible {
        let (lab_clock, mut has_synced) = (self.context.clock, false);
        self.recorder.exchange(&mut self.driver.role_mut().role, |progress| {
            has_synced |= matches!(progress, Progress::Durable(_));
            let seen = match progress {
                Progress::Cut(generation) => OriginObservation::issued(generation),
                Progress::Durable(generation) => OriginObservation::Durable { id: generation.id() },
            };
            self.seen.push(Stamped::new(lab_clock.now(), seen));
        })?;
        if has_synced {
            let end = LogEnd::of(&self.context.setup.data)?;
            notifications.add(&Notification::Synced(Stamped::new(lab_clock.now(), end)));
        }
        match &mut self.record {
            None => {
                self.seen.drain(..).for_each(|seen| notifications.add(&Notification::Origin(seen)))
            }
            Some(record) if has_synced => {
                record.append(Record { origin: take(&mut self.seen), ..Record::default() })?;
            }
            Some(_) => {}
        }
        Ok(notifications.flush()?)
    }

    fn notification_what_it_sent(&mut self) {
        let Some((at, ip_bytes)) = self.driver.socket_mut().take_burst() else { return };
        self.seen.push(Stamped::new(at, OriginObservation::Sent { ip_bytes }));
        for overheard in self.driver.role_mut().drain() {
            match overheard {
                Overheard::Released(seen) => self.seen.push(Stamped::new(at, seen)),
                Overheard::Fed(address) => {
                    self.fed.extend(self.context.world.host_at(address).map(|host| (host.0, at)));
                }
            }
        }
    }
}

impl<'w> Program<'w> for OriginProgram<'w> {
    fn poll(&mut self, notifications: &mut Notifications) -> Fallible<Instant> {
        if let Some(at) = self.restarted.take() {
            self.seen.push(Stamped::new(at, OriginObservation::Restarted));
        }
        self.feed();
        self.driver.poll(|_, _| {})?;
        self.notification_what_it_sent();
        self.exchange_with_disk(notifications)?;
        let is_fed = self.recorder.has_room() && self.next_frame < self.source.frames();
        let next_frame = if is_fed { Source::time_of(self.next_frame) } else { Instant::NEVER };
        Ok(next_due(&mut self.driver).min(next_frame))
    }

    fn socket(&mut self) -> &mut EmulatedSocket<'w> {
        self.driver.socket_mut()
    }

    fn may_be_woken(&self) -> bool {
        true
    }

    fn sample(&mut self, notifications: &mut Notifications) {
        for (host, at) in take(&mut self.fed) {
            notifications.add(&Notification::Fed(Stamped::new(at, host)));
        }
        notifications
            .add(&Notification::FrameLag { worst_us: take(&mut self.worst_frame_lag).as_micros() });
        notifications.add(&Notification::Reading(self.socket().take_reading()));
    }
}
