//! A shipped server: `swarmcast origin`, `swarmcast tracker` or nginx, as a process of its own.
//!
//! It has a network namespace to itself, behind a gateway that carries and counts its packets. When
//! it dies the gateway goes first, so it closes no connection, as in a loss of power.

mod commands;
mod encoder;

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::mem::take;
use std::path::PathBuf;
use std::process::Stdio;

use anyhow::Result;
use commands::Commands;
use encoder::Encoder;
use rustix::process::{Pid, Signal, kill_process};
use swarmcast_proto::Instant;

use super::Fallible;
use super::gateway::{Burst, Gateway, POLL_INTERVAL};
use super::program::{Notifications, Program, WorkerContext};
use super::socket::EmulatedSocket;
use crate::emulation::load::Usage;
use crate::emulation::message::{Notification, StartState};
use crate::network::{HostId, HostKind, Protocol};
use crate::nginx;
use crate::observation::{OriginObservation, Stamped};
use crate::process::Process;
use crate::source::Source;

/// A gateway cannot read datagrams, and takes any that is this long for stream data.
const LEAST_STREAM_BYTES: usize = 900;

pub struct ServerProgram<'w> {
    context: &'w WorkerContext<'w>,
    /// It is dropped before the encoder, whose going would end the broadcast.
    process: Process,
    started: Instant,
    log: PathBuf,
    gateway: Gateway<'w>,
    /// Only an origin has one.
    encoder: Option<Encoder>,
    /// When it came back from a crash, until that has been noted.
    restarted: Option<Instant>,
    /// The hosts that an origin has sent stream data to since the last sample, and when.
    fed: BTreeMap<u32, Instant>,
}

impl<'w> ServerProgram<'w> {
    /// This process must have one thread, and can run nothing else afterwards.
    pub fn start(
        context: &'w WorkerContext<'w>,
        socket: EmulatedSocket<'w>,
        start_state: StartState,
    ) -> Result<Self> {
        let (world, host) = (context.world, socket.host());
        let gateway = Gateway::enter(socket, world.public_address(host))?;
        let name = world.server_name(host);
        let since_s = context.clock.now().max(Instant::ZERO).as_micros() / 1_000_000;
        let prefix = format!("{name}-from-{since_s}s-");
        let scratch = tempfile::TempDir::with_prefix_in(prefix, &context.setup.servers)?.keep();
        let (commands, log) = (Commands { context, scratch: &scratch }, scratch.join("error.log"));
        let start = |command: &mut std::process::Command| {
            command.arg(format!("--listen={}", world.server_address(host)));
            command.stdin(Stdio::null()).stdout(Stdio::null()).stderr(File::create(&log)?);
            Process::start(command)
        };
        let (mut encoder, mut restarted) = (None, None);
        let process = match world.host(host).kind {
            HostKind::Origin => {
                let mut command = commands.origin(host, &context.setup.servers.join(name))?;
                let (pipes, now) = (commands.add_inputs(&mut command), context.clock.now());
                encoder = Some(Encoder::open(&world.scenario, &pipes, Source::frame_from(now))?);
                restarted = (start_state.predecessors > 0).then_some(now);
                start(&mut command)?
            }
            HostKind::Tracker => start(&mut commands.tracker(host)?)?,
            HostKind::Edge => {
                let origin = commands.origin(HostId::ORIGIN, &scratch)?;
                nginx::start(&origin, world.server_address(HostId::ORIGIN), &scratch)?
            }
            HostKind::Viewer { .. } => unreachable!("a viewer is no server"),
        };
        let (started, fed) = (context.clock.now(), BTreeMap::new());
        Ok(Self { context, process, started, log, gateway, encoder, restarted, fed })
    }

    /// The id cannot have passed to a stranger, because a child that has ended fails the run.
    fn signal(&self, signal: Signal) -> Fallible {
        Ok(kill_process(Pid::from_child(&self.process.0), signal)?)
    }
}

impl<'w> Program<'w> for ServerProgram<'w> {
    fn poll(&mut self, notifications: &mut Notifications) -> Fallible<Instant> {
        let (world, host, now) =
            (self.context.world, self.gateway.socket.host(), self.context.clock.now());
        if self.process.has_ended() {
            let (name, log) = (world.server_name(host), fs::read_to_string(&self.log)?);
            return Err(format!("{name} ended by itself:\n{log}").into());
        }
        self.gateway.carry_in();
        let Burst { ip_bytes, since, at, is_cut_short } = self.gateway.carry_out(|packet| {
            let is_stream =
                packet.protocol == Protocol::Udp && packet.bytes.len() >= LEAST_STREAM_BYTES;
            if is_stream && host == HostId::ORIGIN {
                self.fed.extend(world.host_at(packet.to).map(|child| (child.0, now)));
            }
        });
        if let Some(encoder) = &mut self.encoder {
            encoder.poll(now)?;
            let age_us = (at - since).as_micros().try_into().unwrap_or(u32::MAX);
            let sent =
                (ip_bytes > 0).then_some((at, OriginObservation::SentSince { ip_bytes, age_us }));
            let restarted = self.restarted.take().map(|at| (at, OriginObservation::Restarted));
            for (at, seen) in restarted.into_iter().chain(sent) {
                notifications
                    .add(&Notification::Origin { host: host.0, seen: Stamped::new(at, seen) });
            }
        }
        Ok(if is_cut_short { now } else { now + POLL_INTERVAL })
    }

    fn socket(&mut self) -> &mut EmulatedSocket<'w> {
        &mut self.gateway.socket
    }

    fn sample(&mut self, notifications: &mut Notifications) {
        for (host, at) in take(&mut self.fed) {
            notifications.add(&Notification::Fed(Stamped::new(at, host)));
        }
        if let Some(encoder) = &mut self.encoder {
            let worst_us = encoder.take_worst_lag().as_micros();
            notifications.add(&Notification::FrameLag { worst_us });
        }
        notifications.add(&Notification::ServerUsage {
            host: self.gateway.socket.host().0,
            started_us: self.started.as_micros(),
            usage: Usage::of_family(&self.process.0.id().to_string()),
        });
        notifications.add(&Notification::Reading(self.socket().take_reading()));
    }

    /// Its kernel and its encoder carry on.
    fn pause(&mut self) -> Fallible<Option<Instant>> {
        self.signal(Signal::STOP).map(|()| Some(Instant::LONG_AGO))
    }

    fn resume(&mut self) -> Fallible {
        self.signal(Signal::CONT)
    }
}
