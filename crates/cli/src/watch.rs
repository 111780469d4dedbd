//! `swarmcast watch`.

use std::net::SocketAddr;

use anyhow::{Result, anyhow, bail};
use swarmcast_node::player::Cue;
use swarmcast_node::{
    Driver, Forward, PortMap, Throttled, Udp, WebRtc, any_port_like, clock, fresh_seed,
    local_ip_towards,
};
use swarmcast_proto::link::{NodeConfig, VIEWER_LINKS};
use swarmcast_proto::wire::Nat;
use swarmcast_proto::{
    Event, Fidelity, Instant, Rate, Refusal, Span, State, Viewer, ViewerConfig, WatchLink,
};

use crate::players::{self, Players};
use crate::quantity::{megabits, megabytes, parse_upload_limit};
use crate::relocation::Relocation;
use crate::signals::Stop;
use crate::status::{Meter, Status};
use crate::{MAX_DELAY, address, link_file};

pub const EXAMPLE: &str = "\
Examples:
  swarmcast watch LINK --player                opens mpv, VLC or ffplay
  swarmcast watch LINK --lan                   prints an address for a phone or TV
  swarmcast watch LINK --output - | ffplay -";

/// How long players get to take what is queued when a signal cuts the broadcast short.
const GRACE_AFTER_SIGNAL: Span = Span::millis(300);
/// Connecting for longer than this deserves a hint.
const USUAL_CONNECT: Span = Span::secs(10);

#[derive(clap::Args)]
pub struct Args {
    /// The broadcast's watch link, or a file that holds it
    #[arg(value_parser = link_file::parse)]
    link: WatchLink,
    #[command(flatten)]
    players: players::Args,
    /// The most to send in any second, headers and control included, in kbit, Mbit or Gbit
    /// [default: what the line can spare]
    #[arg(long, value_name = "RATE", value_parser = parse_upload_limit)]
    max_upload: Option<Rate>,
    /// Forward nothing. When the swarm is short of upload, such viewers wait longest
    #[arg(long, conflicts_with = "max_upload")]
    no_upload: bool,
    /// The UDP address to use for the swarm [default: any free port]
    #[arg(long, value_name = "IP:PORT", value_parser = address::parse)]
    listen: Option<SocketAddr>,
    /// Do not ask the home router to forward that port (by PCP, NAT-PMP or UPnP)
    #[arg(long)]
    no_port_mapping: bool,
}

pub fn run(args: &Args) -> Result<()> {
    let mut status = Status::start();
    let nothing = args.no_upload.then_some(Rate::ZERO);
    let (mut config, socket) = prepare(&args.link, args.listen, nothing, &status)?;
    let socket = Throttled::new(socket, args.max_upload);
    config.max_upload = config.max_upload.or(socket.rate());
    let mut players = Players::start(&args.players)?;
    let stop = Stop::on_signals()?;
    status.note(players.directions());

    let (local, port_map) = (config.local, ask_for_port(args, &config));
    let mut relocation = Relocation::new(&args.link.origin, config.origin, clock::now());
    let node = NodeConfig {
        stream: config.stream,
        seed: fresh_seed()?,
        cap: None,
        max_links: VIEWER_LINKS,
    };
    let socket = WebRtc::new(socket, VIEWER_LINKS, None)?;
    let mut driver = Driver::new(Viewer::new(config, clock::now()), node, socket);
    let mut progress = Progress::new();
    while !stop.is_asked() && !progress.is_over() && players.is_open() {
        driver.turn(Instant::NEVER, |viewer, now| {
            while let Some(event) = viewer.poll_event() {
                progress.observe(&event, now, &status);
                relocation.observe(&event, now);
                Cue::of(event, now).into_iter().for_each(|cue| players.push(cue));
            }
        })?;
        if let Some(forward) = port_map.as_ref().and_then(PortMap::poll) {
            driver.role_mut().set_local(forward.map_or(local, |forward| forward.public));
            status.note(describe_forward(forward));
        }
        relocation.follow(driver.role_mut(), &status);
        status.update(|elapsed| progress.describe(&driver, &players, elapsed));
    }
    driver.shut_down();
    driver.socket_mut().beneath().drain();

    let ended = progress.state == State::Ended;
    let tally = players.finish(if ended { MAX_DELAY } else { GRACE_AFTER_SIGNAL }, &stop)?;
    if let State::Refused(Refusal::Ticket(why)) = progress.state {
        bail!(why);
    }
    status.note(format!(
        "{}: {tally}, sent {}.",
        if ended { "The broadcast has ended" } else { "Stopped" },
        megabytes(driver.sent()),
    ));
    Ok(())
}

/// Finds the swarm and opens a socket to it.
pub fn prepare(
    link: &WatchLink,
    listen: Option<SocketAddr>,
    max_upload: Option<Rate>,
    status: &Status,
) -> Result<(ViewerConfig, Udp)> {
    let origin = address::resolve(&link.origin, listen)?;
    let socket = address::listen(listen.unwrap_or(any_port_like(origin)))?;
    let mut local = socket.local_addr()?;
    if local.ip().is_unspecified() {
        local.set_ip(local_ip_towards(origin).map_err(|error| {
            anyhow!("there is no route to {origin}: {error}; check the link and the network")
        })?);
    }
    // No tracker is needed, so one that cannot be found is no reason to stay away.
    let trackers = link.trackers.iter().filter_map(|name| {
        let found = address::resolve(name, Some(origin));
        found.map_err(|error| status.note(format!("Doing without a tracker: {error}"))).ok()
    });
    let config = ViewerConfig {
        stream: link.stream,
        origin,
        trackers: trackers.collect(),
        local,
        max_delay: MAX_DELAY,
        max_upload,
        ticket: link.ticket.clone(),
        seed: fresh_seed()?,
        fidelity: Fidelity::REAL,
    };
    Ok((config, socket))
}

/// Only IPv4 from a private network to a public one passes through a NAT that might oblige.
fn ask_for_port(args: &Args, ViewerConfig { local, origin, .. }: &ViewerConfig) -> Option<PortMap> {
    let behind_nat = address::is_private(local.ip()) && !address::is_private(origin.ip());
    (local.is_ipv4() && behind_nat && !args.no_port_mapping).then(|| PortMap::start(*local))
}

fn describe_forward(forward: Option<Forward>) -> String {
    match forward {
        Some(Forward { public, by }) => format!("The router forwards {public} here, by {by}."),
        None => "The router has stopped forwarding our port.".into(),
    }
}

/// What the status line is made from.
struct Progress {
    state: State,
    since: Instant,
    delay: Option<Span>,
    received: Meter,
    sent: Meter,
}

impl Progress {
    fn new() -> Self {
        let (delay, received, sent) = Default::default();
        Self { state: State::Connecting, since: clock::now(), delay, received, sent }
    }

    fn is_over(&self) -> bool {
        matches!(self.state, State::Ended | State::Refused(Refusal::Ticket(_)))
    }

    fn observe(&mut self, event: &Event, now: Instant, status: &Status) {
        match *event {
            Event::Play { delay, .. } => self.delay = Some(delay),
            Event::State(state) => (self.state, self.since) = (state, now),
            Event::Shunned(address) => status.note(format!("Dropped {address}: it sent bad data.")),
            _ => {}
        }
    }

    fn describe(
        &mut self,
        driver: &Driver<Viewer, WebRtc<Throttled<Udp>>>,
        players: &Players,
        elapsed: Span,
    ) -> String {
        let stats = driver.role().stats();
        format!(
            "{}: in {} from {}, out {} to {}, {}, sent {}, {}",
            self.headline(),
            megabits(self.received.read(stats.intake.received, elapsed)),
            stats.suppliers,
            megabits(self.sent.read(driver.sent(), elapsed)),
            stats.children,
            players.tally(),
            megabytes(driver.sent()),
            match driver.role().nat() {
                Nat::Open => "port open",
                Nat::Cone => "port closed",
                Nat::Symmetric => "strict NAT",
            },
        )
    }

    fn headline(&mut self) -> String {
        match (self.state, self.delay.take()) {
            (State::Connecting, _) if clock::now() - self.since > USUAL_CONNECT => {
                "still connecting (is the origin up, and UDP let through?)".into()
            }
            (State::Connecting, _) => "connecting".into(),
            (State::Queued { estimate: Some(wait) }, _) => {
                format!("queued for about {:.0} s", wait.as_secs_f64().ceil())
            }
            (State::Queued { estimate: None }, _) => "queued".into(),
            (State::Refused(Refusal::Full), _) => "the swarm is full; asking again".into(),
            (State::Refused(Refusal::Shed), _) => "the swarm ran short; asking again".into(),
            (State::Refused(Refusal::Ticket(why)), _) => why.to_string(),
            (State::Live, Some(delay)) => format!("live, {:.1} s behind", delay.as_secs_f64()),
            (State::Live, None) => "waiting for video".into(),
            (State::Ended, _) => "ended".into(),
        }
    }
}
