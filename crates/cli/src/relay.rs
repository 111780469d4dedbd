//! `swarmcast relay`: a viewer with no screen, whose upload the swarm takes on trust.

use std::net::{IpAddr, SocketAddr};

use anyhow::{Result, bail, ensure};
use swarmcast_node::bootstrap::{self, OriginNames};
use swarmcast_node::{Driver, WebRtc, clock, fresh_seed};
use swarmcast_proto::connection::{NodeConfig, RELAY_CONNECTIONS};
use swarmcast_proto::{
    Event, Instant, Profile, Rate, State, StreamUrl, Ticket, TimeDelta, Viewer, ViewerStats,
};
use swarmcast_server::monitor::{Figure, Reading};

use crate::quantity::{megabits, megabytes, parse_rate};
use crate::signals::Stop;
use crate::status::{Meter, Status};
use crate::{address, link_file, log, reporter};

pub const EXAMPLE: &str = "\
Example:
  swarmcast ticket --data match --relay > relay-link    on the origin's machine
  swarmcast relay relay-link --cap 1Gbit                on each rented one";

#[derive(clap::Args)]
pub struct Args {
    /// The link from `swarmcast ticket --relay`, or a file that holds it
    #[arg(value_parser = link_file::parse)]
    link: StreamUrl,
    /// The most to send in any second, in kbit, Mbit or Gbit. Viewers are admitted on its strength
    #[arg(long, value_name = "RATE", value_parser = parse_rate)]
    cap: Rate,
    /// The UDP address to listen on. Let it through the firewall
    #[arg(long, value_name = "IP:PORT", default_value = "0.0.0.0:7353")]
    #[arg(value_parser = address::parse)]
    listen: SocketAddr,
    /// Its public address behind a cloud NAT that passes the port on, so that anyone may dial it
    #[arg(long, value_name = "IP")]
    advertise: Option<IpAddr>,
    #[command(flatten)]
    reporter: reporter::Args,
    #[command(flatten)]
    log: log::Args,
}

fn is_for_relays(ticket: &Ticket, link: &StreamUrl) -> bool {
    // Whether it has expired is for the origin's clock to say.
    // One for all of a server's streams is signed with a key that only the server knows.
    ticket
        .check(&link.stream, &[], 0)
        .map_or(link.name.is_some() && ticket.seems_for_relays(), |claims| claims.relay)
}

pub fn run(args: &Args) -> Result<()> {
    let mut status = Status::start_as(args.log.log_format);
    let (mut config, socket, ipv6) =
        bootstrap::prepare(&args.link, Some(args.listen), Some(args.cap))
            .map_err(address::explain)?;
    ensure!(
        args.link.ticket.as_ref().is_some_and(|it| is_for_relays(it, &args.link)),
        "this link is not for relays; make one on the origin's machine: swarmcast ticket --relay"
    );
    config.profile = Profile::Relay;
    config.local.set_ip(args.advertise.unwrap_or(config.local.ip()));
    let stop = Stop::for_server()?;
    let mut socket = WebRtc::new(socket, RELAY_CONNECTIONS, Some(args.cap))?;
    socket.set_tag(swarmcast_node::StreamTag::needed_by(&args.link));
    // All of a relay's cap is meant for the stream, so strangers get the minimum.
    socket.egress().set_stranger_budget(Rate::ZERO);
    let mut reporter = args.reporter.start(socket.egress(), &status)?;
    status.note(format!("Relaying on {}", config.local));

    let mut dns = OriginNames::new(&args.link, &config, clock::now());
    let (stream, cap, port) = (config.stream, Some(args.cap), config.local.port());
    let node = NodeConfig { stream, seed: fresh_seed()?, cap, max_connections: RELAY_CONNECTIONS };
    let mut driver = Driver::new(Viewer::new(config, clock::now()), node, socket);
    ipv6.apply(&mut driver, port);
    let (mut state, mut sent) = (State::Connecting, Meter::default());
    let mut supply = Supply { received: 0, rose: Instant::LONG_AGO };
    while !stop.is_asked() && state != State::Ended && state.remedy().is_none() {
        driver.turn(Instant::NEVER, |relay, now| {
            while let Some(event) = relay.poll_event() {
                dns.observe(&event, now);
                if let Event::State(new) = event {
                    state = new;
                }
            }
        })?;
        reporter.update(&mut status, (driver.sent(), args.cap), driver.drops(), |_| {
            let stats = driver.role().stats();
            supply.note(&stats);
            reading(supply.has_stream(), &stats)
        });
        dns.follow(driver.role_mut());
        status.update(|elapsed| {
            describe(supply.has_stream(), &driver, sent.read(driver.sent(), elapsed))
        });
    }
    driver.shut_down();
    if let Some(why) = state.remedy() {
        bail!(why);
    }
    let why = if state == State::Ended { "The broadcast has ended" } else { "Stopped" };
    status.note(format!("{why}: sent {}.", megabytes(driver.sent())));
    Ok(())
}

/// Whether video is coming, in any rendition. Parents prove nothing, since relays can be each other's.
struct Supply {
    received: u64,
    rose: Instant,
}

impl Supply {
    fn note(&mut self, stats: &ViewerStats) {
        if std::mem::replace(&mut self.received, stats.counters.received) < self.received {
            self.rose = clock::now();
        }
    }

    /// An input that follows HLS may pause for a whole segment.
    fn has_stream(&self) -> bool {
        clock::now() < self.rose + TimeDelta::secs(7)
    }
}

fn describe(has_stream: bool, driver: &Driver<Viewer, WebRtc>, out: Rate) -> String {
    let stats = driver.role().stats();
    format!(
        "{}: out {} of {} to {} directly, sent {}",
        reading(has_stream, &stats).state,
        megabits(out),
        megabits(stats.uplink),
        stats.children,
        megabytes(driver.sent()),
    )
}

fn reading(ready: bool, stats: &ViewerStats) -> Reading {
    let figures = vec![
        Figure::new("children", "Neighbours that it sends to", stats.children as f64),
        Figure::new("parents", "Neighbours that it receives from", stats.parents as f64),
        Figure::new(
            "lag_seconds",
            "How old a generation is once verified",
            stats.lag.as_secs_f64(),
        ),
        reporter::rate("uplink_bytes_per_second", "What it finds it can send", stats.uplink),
    ];
    Reading {
        state: if ready { "relaying" } else { "connecting" },
        ready,
        figures,
        ..Reading::default()
    }
}
