//! `swarmcast watch`: its flags, and a client that feeds the players.

mod client;
mod events;
mod launch;
mod mp4_recording;
mod mpv;
mod players;
mod progress;
mod proxy;

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, ensure};
use parking_lot::Mutex;
use swarmcast_client::{Builder, Client, Quality, Rate, State, Upload};
use swarmcast_proto::{StreamUrl, TimeDelta};

use self::client::{POLL_INTERVAL, explain};
use self::players::Players;
use self::progress::Progress;
use crate::quantity::{megabytes, parse_rate, parse_upload_limit};
use crate::signals::Stop;
use crate::status::Status;
use crate::{address, link_file};

pub const EXAMPLE: &str = "\
Examples:
  swarmcast watch LINK --player                opens mpv, VLC or ffplay
  swarmcast watch LINK --lan                   prints an address for a phone or TV
  swarmcast watch LINK --playlist URL          a proxy for the broadcaster's own HLS
  swarmcast watch LINK --output - | ffplay -analyzeduration 1M -";

/// How long players get to take what is queued when a signal cuts the broadcast short.
const GRACE_AFTER_SIGNAL: Duration = Duration::from_millis(300);

#[derive(clap::Args)]
pub struct Args {
    /// The broadcast's watch link, or a file that holds it
    #[arg(value_parser = link_file::parse_stream)]
    link: StreamUrl,
    #[command(flatten)]
    players: players::Args,
    #[command(flatten)]
    proxy: proxy::Args,
    /// Which rendition to play: auto, best, lowest, the one nearest to a rate such as 1Mbit, or auto
    /// under a ceiling, such as max:3Mbit
    #[arg(long, value_name = "CHOICE", default_value = "auto", value_parser = parse_quality)]
    quality: Quality,
    /// The most to send in any second, headers and control included, in kbit, Mbit or Gbit
    /// [default: what the line can spare]
    #[arg(long, value_name = "RATE", value_parser = parse_upload_limit)]
    max_upload: Option<Rate>,
    /// How to deal with other viewers
    #[arg(long, value_name = "MODE", default_value = "share")]
    peers: Peers,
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

#[derive(Clone, Copy, PartialEq, clap::ValueEnum)]
enum Peers {
    /// Take video from them, and pass it on
    Share,
    /// Only take video from them, as with --no-upload. Those that send it see your IP address
    Take,
    /// Get video only from the broadcaster's servers. No other viewer sees your IP address
    None,
}

pub fn run(args: &Args) -> Result<()> {
    let mut status = Status::start();
    if let Some(site) = args.proxy.site() {
        ensure!(
            args.quality == Quality::Auto,
            "with --playlist the player chooses the quality; leave out --quality"
        );
        return proxy::run(args.players.serve_by(builder(args).playlist(site)), status);
    }
    let players = Arc::new(Mutex::new(Players::start(&args.players)?));
    let stop = Stop::on_signals()?;
    let fed = players.clone();
    let client = builder(args).on_command(move |command| fed.lock().push(command));
    let client = client.start().map_err(explain)?;
    status.note(players.lock().directions());

    let mut progress = Progress::new(&args.link, args.peers != Peers::None);
    while !client.wait_timeout(POLL_INTERVAL) && !stop.is_asked() && players.lock().is_open() {
        let renditions = client.renditions();
        let players_choice = players.lock().offer_renditions(&renditions);
        if args.quality == Quality::Auto {
            client.set_quality(players_choice.map_or(Quality::Auto, Quality::Id));
        }
        status.update(|elapsed| {
            progress.describe(&client.stats(), &renditions, &players.lock(), elapsed)
        });
    }
    let stats = client.stats();
    let outcome = client.stop();

    let ended = stats.state == State::Ended;
    let players = Arc::into_inner(players).expect("the client has stopped").into_inner();
    let grace = if ended { stats.max_delay + players.extra_lag() } else { GRACE_AFTER_SIGNAL };
    let tally = players.finish(TimeDelta::from_secs_f64(grace.as_secs_f64()), &stop)?;
    outcome?;
    let why = if ended { "The broadcast has ended" } else { "Stopped" };
    status.note(format!("{why}: {tally}, sent {}.", megabytes(stats.sent_bytes)));
    Ok(())
}

fn builder(args: &Args) -> Builder {
    let upload = match args.max_upload {
        _ if args.no_upload || args.peers == Peers::Take => Upload::Off,
        Some(limit) => Upload::AtMost(limit),
        None => Upload::Auto,
    };
    let builder = Client::builder(args.link.to_string())
        .quality(args.quality)
        .upload(upload)
        .peers(args.peers != Peers::None)
        .port_mapping(!args.no_port_mapping);
    match args.listen {
        Some(address) => builder.listen(address),
        None => builder,
    }
}

fn parse_quality(text: &str) -> Result<Quality, &'static str> {
    match text {
        "auto" => Ok(Quality::Auto),
        "best" => Ok(Quality::Best),
        "lowest" => Ok(Quality::Lowest),
        _ => match text.strip_prefix("max:") {
            Some(rate) => parse_rate(rate).map(Quality::AtMost),
            None => parse_rate(text).map(Quality::Nearest),
        }
        .map_err(|_| "write auto, best, lowest, or a rate such as 1Mbit or max:3Mbit"),
    }
}
