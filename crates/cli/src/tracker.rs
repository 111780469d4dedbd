//! `swarmcast tracker`.

use std::net::SocketAddr;

use anyhow::Result;
use swarmcast_node::{Driver, WebRtc, clock, fresh_seed};
use swarmcast_proto::connection::NodeConfig;
use swarmcast_proto::{Instant, Params, Rate, StreamUrl, Tracker, TrackerConfig, TrackerStats};
use swarmcast_server::monitor::{Figure, Reading};

use crate::quantity::{megabits, parse_rate};
use crate::signals::Stop;
use crate::status::{Meter, Status};
use crate::{address, browsers, link_file, log, reporter};

#[derive(clap::Args)]
pub struct Args {
    /// The broadcast's watch link, or a file that holds it
    #[arg(value_parser = link_file::parse)]
    link: StreamUrl,
    /// The address to listen on: UDP, and TCP for browsers. Give it to the origin as --tracker
    #[arg(long, value_name = "IP:PORT", default_value = "0.0.0.0:7351")]
    #[arg(value_parser = address::parse)]
    listen: SocketAddr,
    /// The most to send in any second, in kbit, Mbit or Gbit
    #[arg(long, value_name = "RATE", default_value = "100Mbit", value_parser = parse_rate)]
    cap: Rate,
    #[command(flatten)]
    browsers: browsers::Args,
    #[command(flatten)]
    reporter: reporter::Args,
    #[command(flatten)]
    log: log::Args,
}

pub fn run(args: &Args) -> Result<()> {
    let mut socket = address::listen(args.listen)?;
    socket.answer_from_called_address()?;
    let stop = Stop::for_server()?;
    let mut status = Status::start_as(args.log.log_format);
    let name = address::reachable(socket.local_addr()?).to_string();
    let mut socket = WebRtc::new(socket, 0, Some(args.cap))?;
    let mut reporter = args.reporter.start(socket.egress(), &status)?;
    status.note(format!("Tracking on {name}"));
    let mut renewals = args.browsers.open(&mut socket, &name, (&args.link, None), None, &status)?;

    let stream = args.link.stream;
    let started = clock::now();
    let config = TrackerConfig {
        stream,
        budget: args.cap,
        paid: args.link.paid,
        wall_clock: clock::calendar_s(),
        seed: fresh_seed()?,
        params: &Params::DEFAULT,
    };
    let node = NodeConfig { stream, seed: fresh_seed()?, cap: Some(args.cap), max_connections: 0 };
    let mut driver = Driver::new(Tracker::new(config, started), node, socket);
    let (mut sent, mut calendar) = (Meter::default(), clock::Calendar::default());
    while !stop.is_asked() {
        driver.turn(Instant::NEVER, |_, _| {})?;
        if let Some((now, unix_s)) = calendar.poll() {
            driver.role_mut().set_wall_clock(now, unix_s);
        }
        renewals.update(driver.socket_mut(), &status);
        reporter.update(&mut status, (driver.sent(), args.cap), driver.drops(), |_| {
            let mut reading = reading(driver.role().stats());
            renewals.read(&mut reading);
            renewals.public_status().inspect(|it| it.set(&reading, false));
            reading
        });
        status.update(|elapsed| {
            let (stats, out) = (driver.role().stats(), megabits(sent.read(driver.sent(), elapsed)));
            format!(
                "{} viewers with room, {} answers, out {out}",
                stats.announcements, stats.answered
            )
        });
    }
    Ok(())
}

fn reading(stats: TrackerStats) -> Reading {
    let figures = vec![
        Figure::new(
            "tracked_viewers",
            "Viewers whose announcements it holds",
            stats.announcements as f64,
        ),
        Figure::new("answers_total", "Requests for parents answered", stats.answered as f64),
    ];
    Reading { state: "tracking", ready: true, figures, ..Reading::default() }
}
