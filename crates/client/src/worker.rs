//! The network's thread: one session after another, until the broadcast ends or its owner says stop.

use std::sync::Arc;
use std::sync::mpsc::Receiver;
use std::task::Waker;
use std::time::Duration;

use parking_lot::{Condvar, Mutex};
use swarmcast_media::objects::is_object_stream;
use swarmcast_node::clock;
use swarmcast_proto::{Event, GenerationId, Instant, Played, SkipReason, StreamUrl, TimeDelta};

use crate::local_server::LocalServer;
use crate::off_air::OffAirWatch;
use crate::outputs::{Ending, Outputs};
use crate::session::{Session, Settings};
use crate::{Error, PlayerCommand, Quality, Rendition, State, Stats, Upload};

/// How often the route to the origin is looked at, and a session that could not be opened tried again.
const NETWORK_CHECK_INTERVAL: TimeDelta = TimeDelta::secs(2);
const STATS_INTERVAL: TimeDelta = TimeDelta::millis(100);

pub(crate) enum Command {
    Upload(Upload),
    Quality(Quality),
    Metered(bool),
    Peers(bool),
    NetworkChanged,
    Suspend,
    Resume,
    Stop,
}

/// What the client's handle can see of its thread.
#[derive(Default)]
pub(crate) struct Shared {
    pub stats: Mutex<Stats>,
    pub renditions: Mutex<Vec<Rendition>>,
    /// The present session's. With none, the thread waits for commands alone.
    pub waker: Mutex<Option<Waker>>,
    pub is_finished: Mutex<bool>,
    pub finished: Condvar,
}

pub(crate) struct Worker {
    link: StreamUrl,
    settings: Settings,
    session: Option<Session>,
    is_suspended: bool,
    playback: Playback,
    off_air: OffAirWatch,
    shared: Finishing,
    next_network_check: Instant,
    next_stats: Instant,
    /// When to ask a proxy again whether it wants the swarm.
    next_review: Instant,
}

/// What outlasts a session.
struct Playback {
    outputs: Outputs,
    /// It is here only between sessions.
    played: Played,
    /// The first generation that has been neither played nor reported skipped.
    expected: Option<GenerationId>,
    /// Its byte counts are those of the sessions that have ended.
    stats: Stats,
    /// The stream has turned out to be the files of an HLS playlist and there is no proxy for them, or the reverse.
    is_of_wrong_kind: bool,
}

/// Says that the thread has finished, even if it panics.
struct Finishing(Arc<Shared>);

impl Drop for Finishing {
    fn drop(&mut self) {
        *self.0.is_finished.lock() = true;
        self.0.finished.notify_all();
    }
}

impl Worker {
    pub fn new(
        link: StreamUrl,
        settings: Settings,
        outputs: Outputs,
        shared: Arc<Shared>,
    ) -> Result<Self, Error> {
        // A proxy joins only once its player has a picture.
        let has_proxy = outputs.proxy().is_some();
        let session = (!has_proxy).then(|| Session::open(&link, settings)).transpose()?;
        *shared.waker.lock() = session.as_ref().map(Session::waker);
        Ok(Self {
            off_air: OffAirWatch::new(&link),
            link,
            settings,
            session,
            is_suspended: false,
            playback: Playback {
                outputs,
                played: Played::default(),
                expected: None,
                stats: Stats::default(),
                is_of_wrong_kind: false,
            },
            shared: Finishing(shared),
            next_network_check: clock::now() + NETWORK_CHECK_INTERVAL,
            next_stats: clock::now(),
            next_review: if has_proxy { clock::now() } else { Instant::NEVER },
        })
    }

    pub fn run(mut self, commands: &Receiver<Command>) -> Ending {
        let has_proxy = self.playback.outputs.proxy().is_some();
        while has_proxy || !self.playback.is_over() {
            let next_turn = self.next_network_check.min(self.next_review);
            let command = match &self.session {
                Some(_) => commands.try_recv().ok(),
                None if self.is_suspended => Some(commands.recv().unwrap_or(Command::Stop)),
                None => commands.recv_timeout(clock::until(next_turn)).ok(),
            };
            match command {
                None => self.turn(),
                Some(Command::Stop) => break,
                Some(Command::Upload(upload)) => self.apply(Settings { upload, ..self.settings }),
                Some(Command::Quality(quality)) => {
                    self.apply(Settings { quality, ..self.settings })
                }
                Some(Command::Metered(is_metered)) => {
                    self.apply(Settings { is_metered, ..self.settings });
                }
                Some(Command::Peers(uses_peers)) => {
                    if self.settings.uses_peers && !uses_peers {
                        self.interrupt();
                        self.next_network_check = clock::now();
                    }
                    self.apply(Settings { uses_peers, ..self.settings });
                }
                Some(Command::NetworkChanged) => self.next_network_check = clock::now(),
                Some(Command::Suspend) => {
                    // It may wake on another network.
                    (self.is_suspended, self.settings.has_narrow_path) = (true, false);
                    self.interrupt();
                }
                Some(Command::Resume) => {
                    (self.is_suspended, self.next_network_check) = (false, clock::now());
                    self.playback.outputs.server.iter_mut().for_each(LocalServer::reopen_if_lost);
                }
            }
        }
        self.close_session();
        let state = self.playback.stats.state;
        self.playback.outputs.finish(match state {
            _ if has_proxy => Ok(()),
            State::Refused(why) if state.remedy().is_some() => Err(Error::Refused(why)),
            _ if self.playback.is_of_wrong_kind => Err(Error::NotVideo),
            _ => Ok(()),
        })
    }

    fn apply(&mut self, settings: Settings) {
        self.settings = settings;
        self.session.iter_mut().for_each(|session| session.apply(settings));
    }

    fn turn(&mut self) {
        let now = clock::now();
        if now >= self.next_review {
            self.next_review = now + STATS_INTERVAL;
            self.follow_proxy(now);
        }
        if now >= self.next_network_check {
            self.next_network_check = now + NETWORK_CHECK_INTERVAL;
            if self.playback.stats.proxy.is_none_or(|it| it.rendition.is_some()) {
                self.follow_network();
            }
        }
        let Some(session) = &mut self.session else { return };
        if now >= self.next_stats {
            self.next_stats = now + STATS_INTERVAL;
            self.off_air.update(&self.playback.stats);
            self.playback.stats.off_air = self.off_air.cause();
            if self.off_air.is_over() {
                return self.playback.end_unseen(now);
            }
            *self.shared.0.stats.lock() =
                self.playback.outputs.correct(session.add_to(self.playback.stats));
            let (renditions, server) = (session.renditions(), &self.playback.outputs.server);
            session.follow_quality(server.as_ref().and_then(|it| it.offer_renditions(&renditions)));
            *self.shared.0.renditions.lock() = renditions;
        }
        if let Err(error) = session.turn(|event, now| self.playback.handle(event, now)) {
            tracing::warn!("The socket has failed, so another will be opened: {error}");
            self.interrupt();
        } else if session.has_lost_udp() {
            tracing::info!("The network has begun to block UDP; joining again.");
            self.interrupt();
            self.next_network_check = now;
        } else if session.has_narrow_path() {
            tracing::info!("This network loses large UDP packets, so the video will come by HTTP.");
            self.settings.has_narrow_path = true;
            self.interrupt();
            self.next_network_check = now;
        }
    }

    /// Joins, leaves or changes rendition, as the proxy wants.
    fn follow_proxy(&mut self, now: Instant) {
        let Some(proxy) = self.playback.outputs.proxy() else { return };
        let is_allowed = self.settings.suits_a_proxy() && !self.playback.is_over();
        let received = self.shared.0.stats.lock().received_bytes;
        let mut standing = proxy.review(is_allowed, received);
        standing.has_mismatched |= self.playback.is_of_wrong_kind;
        let was_in =
            self.playback.stats.proxy.replace(standing).and_then(|it| it.rendition).is_some();
        self.shared.0.stats.lock().proxy = Some(standing);
        match standing.rendition {
            Some(id) => {
                self.apply(Settings { quality: Quality::Id(id), ..self.settings });
                self.next_network_check = if was_in { self.next_network_check } else { now };
            }
            None => self.interrupt(),
        }
    }

    /// A new network has its own NAT, router, uplink and perhaps version of IP, so all that a session
    /// has learned is void there. One that merely goes away for a while keeps its session.
    fn follow_network(&mut self) {
        let is_same = self.session.as_ref().map_or(Some(false), Session::is_on_its_network);
        if is_same == Some(true) {
            return;
        }
        self.settings.has_narrow_path &= self.session.is_none();
        // An address that the owner chose cannot be bound twice.
        if is_same == Some(false) && self.settings.listen.is_some() {
            self.interrupt();
        }
        match Session::open(&self.link, self.settings) {
            Ok(mut session) => {
                if self.session.is_some() {
                    tracing::info!("The network has changed; joining again.");
                    self.interrupt();
                }
                session.resume(std::mem::take(&mut self.playback.played));
                *self.shared.0.waker.lock() = Some(session.waker());
                self.session = Some(session);
            }
            Err(error) => tracing::debug!("Cannot join yet: {error}"),
        }
    }

    /// Ends the session. Another may follow, unless the last state says why not.
    fn interrupt(&mut self) {
        if !self.playback.is_over() {
            self.playback.handle(Event::State(State::Connecting), clock::now());
        }
        self.close_session();
    }

    fn close_session(&mut self) {
        let Some(session) = self.session.take() else { return };
        let totals = session.add_to(self.playback.stats);
        self.playback.stats = Stats { parents: 0, children: 0, reach: None, delay: None, ..totals };
        *self.shared.0.stats.lock() = self.playback.outputs.correct(self.playback.stats);
        *self.shared.0.waker.lock() = None;
        self.playback.played = session.close();
    }
}

impl Playback {
    fn is_over(&self) -> bool {
        let state = self.stats.state;
        state == State::Ended
            || state.remedy().is_some()
            || self.is_of_wrong_kind
            || self.outputs.has_failed()
    }

    fn handle(&mut self, event: Event, now: Instant) {
        match event {
            Event::State(state) if state != self.stats.state => {
                self.stats.state = state;
                self.outputs.notify(state);
            }
            Event::Banned(peer) => tracing::info!("Dropped {peer}: it sent bad data."),
            event => PlayerCommand::of(event, now).into_iter().for_each(|it| self.play(it, now)),
        }
    }

    /// The broadcast is over, but its signed end never came, so nobody can say how much was missed.
    fn end_unseen(&mut self, now: Instant) {
        if let Some(from) = self.expected {
            let until = GenerationId { seq: u32::MAX, ..from };
            self.handle(Event::Skip { from, until, reason: SkipReason::Outage }, now);
        }
        self.handle(Event::State(State::Ended), now);
    }

    fn play(&mut self, command: PlayerCommand, now: Instant) {
        if let PlayerCommand::Play { generation, .. } = &command {
            self.is_of_wrong_kind |= generation.manifest().keyframe
                && is_object_stream(generation.bytes()) != self.outputs.proxy().is_some();
        }
        if self.is_of_wrong_kind {
            return self.handle(Event::State(State::Connecting), now);
        }
        match command {
            PlayerCommand::Play { ingest_time, ref generation, .. } => {
                self.stats.rendition = Some(generation.id().epoch.rendition);
                self.stats.played += 1;
                let delay_us = (now - ingest_time).as_micros().max(0);
                self.stats.delay = Some(Duration::from_micros(delay_us as u64));
            }
            PlayerCommand::Skip(..) => self.stats.gaps += 1,
        }
        self.expected = Some(command.generations().end);
        self.outputs.push(command);
    }
}
