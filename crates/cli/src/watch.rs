//! `swarmcast watch`.

use std::net::SocketAddr;

use anyhow::{Result, anyhow, bail};
use swarmcast_node::player::Cue;
use swarmcast_node::{Driver, Udp, any_port_like, clock, fresh_seed, local_ip_towards};
use swarmcast_proto::link::{NodeConfig, VIEWER_LINKS};
use swarmcast_proto::{
    Event, Fidelity, Instant, Rate, Refusal, Span, State, Viewer, ViewerConfig, WatchLink,
};

use crate::players::{self, Players};
use crate::quantity::{megabits, megabytes, parse_rate};
use crate::signals::Stop;
use crate::status::{Meter, Status};
use crate::{MAX_DELAY, address, link_file};

pub const EXAMPLE: &str = "\
Examples:
  swarmcast watch LINK                         then open the address that it prints in a player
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
    /// The most to forward to other viewers, in kbit, Mbit or Gbit [default: what the line can spare]
    #[arg(long, value_name = "RATE", value_parser = parse_rate)]
    max_upload: Option<Rate>,
    /// Forward nothing. When the swarm is short of upload, such viewers wait longest
    #[arg(long, conflicts_with = "max_upload")]
    no_upload: bool,
    /// The UDP address to use for the swarm [default: any free port]
    #[arg(long, value_name = "IP:PORT", value_parser = address::parse)]
    listen: Option<SocketAddr>,
}

pub fn run(args: &Args) -> Result<()> {
    let mut status = Status::start();
    let max_upload = if args.no_upload { Some(Rate::ZERO) } else { args.max_upload };
    let (config, socket) = prepare(&args.link, args.listen, max_upload, &status)?;
    let mut players = Players::start(&args.players)?;
    let stop = Stop::on_signals()?;
    status.note(format!("Open {} in ffplay, mpv or VLC.", players.url()));

    let node = NodeConfig {
        stream: config.stream,
        seed: fresh_seed()?,
        cap: None,
        max_links: VIEWER_LINKS,
    };
    let mut driver = Driver::new(Viewer::new(config, clock::now()), node, socket);
    let mut progress = Progress::new();
    while !stop.is_asked() && !progress.is_over() && players.is_open() {
        driver.turn(Instant::NEVER, |viewer, now| {
            while let Some(event) = viewer.poll_event() {
                progress.observe(&event, now, &status);
                Cue::of(event, now).into_iter().for_each(|cue| players.push(cue));
            }
        })?;
        status.update(|elapsed| progress.describe(&driver, &players, elapsed));
    }
    driver.shut_down();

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
        driver: &Driver<Viewer, Udp>,
        players: &Players,
        elapsed: Span,
    ) -> String {
        let stats = driver.role().stats();
        format!(
            "{}: in {} from {}, out {} to {}, {}, sent {}",
            self.headline(),
            megabits(self.received.read(stats.intake.received, elapsed)),
            stats.suppliers,
            megabits(self.sent.read(driver.sent(), elapsed)),
            stats.children,
            players.tally(),
            megabytes(driver.sent()),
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
