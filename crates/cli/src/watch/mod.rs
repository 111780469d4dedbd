//! `swarmcast watch`: its flags, and the loop from the swarm to the players.

mod events;
mod launch;
mod players;
mod progress;

use std::net::SocketAddr;

use anyhow::{Result, bail};
use swarmcast_node::player::PlayerCommand;
use swarmcast_node::{Driver, Forward, PortMap, Throttled, WebRtc, clock, fresh_seed};
use swarmcast_proto::connection::{NodeConfig, VIEWER_CONNECTIONS};
use swarmcast_proto::{Instant, Rate, State, StreamUrl, TimeDelta, Viewer, ViewerConfig};

use self::players::Players;
use self::progress::Progress;
use crate::quantity::{megabytes, parse_upload_limit};
use crate::relocation::Relocation;
use crate::signals::Stop;
use crate::status::Status;
use crate::{address, joining, link_file};

pub const EXAMPLE: &str = "\
Examples:
  swarmcast watch LINK --player                opens mpv, VLC or ffplay
  swarmcast watch LINK --lan                   prints an address for a phone or TV
  swarmcast watch LINK --output - | ffplay -analyzeduration 1M -";

/// How long players get to take what is queued when a signal cuts the broadcast short.
const GRACE_AFTER_SIGNAL: TimeDelta = TimeDelta::millis(300);

#[derive(clap::Args)]
pub struct Args {
    /// The broadcast's watch link, or a file that holds it
    #[arg(value_parser = link_file::parse)]
    link: StreamUrl,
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
    let (mut config, socket, ipv6) = joining::prepare(&args.link, args.listen, nothing, &status)?;
    let socket = Throttled::new(socket, args.max_upload);
    config.max_upload = config.max_upload.or(socket.rate());
    let mut players = Players::start(&args.players)?;
    let stop = Stop::on_signals()?;
    status.note(players.directions());

    let (local, port_map) = (config.local, ask_for_port(args, &config));
    let mut relocation = Relocation::new(&args.link.origin, config.origin, clock::now());
    let (stream, seed) = (config.stream, fresh_seed()?);
    let node = NodeConfig { stream, seed, cap: None, max_connections: VIEWER_CONNECTIONS };
    let socket = WebRtc::new(socket, VIEWER_CONNECTIONS, None)?;
    let mut driver = Driver::new(Viewer::new(config, clock::now()), node, socket);
    ipv6.apply(&mut driver, local.port());
    let mut progress = Progress::new();
    while !stop.is_asked() && !progress.is_over() && players.is_open() {
        driver.turn(Instant::NEVER, |viewer, now| {
            while let Some(event) = viewer.poll_event() {
                progress.observe(&event, now, &status);
                relocation.observe(&event, now);
                PlayerCommand::of(event, now).into_iter().for_each(|command| players.push(command));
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
    let tally = players
        .finish(if ended { driver.role().max_delay() } else { GRACE_AFTER_SIGNAL }, &stop)?;
    if let Some(why) = progress.state.remedy() {
        bail!(why);
    }
    let why = if ended { "The broadcast has ended" } else { "Stopped" };
    status.note(format!("{why}: {tally}, sent {}.", megabytes(driver.sent())));
    Ok(())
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
