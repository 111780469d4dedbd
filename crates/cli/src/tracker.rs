//! `swarmcast tracker`.

use std::net::SocketAddr;
use std::sync::mpsc::{self, Receiver};
use std::thread;
use std::time::Duration;

use anyhow::Result;
use swarmcast_node::{Driver, WebRtc, clock, fresh_seed};
use swarmcast_proto::connection::NodeConfig;
use swarmcast_proto::{Instant, Params, Rate, StreamUrl, Tracker, TrackerConfig, TrackerStats};
use swarmcast_server::monitor::{Figure, Reading};

use crate::quantity::{megabits, parse_rate};
use crate::signals::Stop;
use crate::status::{Meter, Status};
use crate::{address, browsers, link_file, log, reporter};

const LOOKUP_INTERVAL: Duration = Duration::from_secs(10);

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
    let origins = find_origins(&args.link, socket.local_addr()?);
    let name = address::reachable(socket.local_addr()?).to_string();
    let mut socket = WebRtc::new(socket, 0, Some(args.cap))?;
    socket.set_tag(swarmcast_node::StreamTag::needed_by(&args.link));
    let mut reporter = args.reporter.start(socket.egress(), &status)?;
    status.note(format!("Tracking on {name}"));
    let certificate = args.browsers.certificate(None);
    let mut renewals =
        args.browsers.open(&mut socket, &name, (&args.link, None), certificate, &status)?;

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
    let mut is_paid = args.link.paid;
    while !stop.is_asked() {
        driver.turn(Instant::NEVER, |_, _| {})?;
        origins.try_iter().for_each(|found| driver.role_mut().set_origins(found));
        if is_paid != driver.role().is_paid() {
            is_paid = !is_paid;
            renewals.public_status().inspect(|it| it.set_paid(is_paid));
            status.note(match is_paid {
                true => "The origin now asks for tickets, so this tracker does too.",
                false => "The origin no longer asks for tickets, so nor does this tracker.",
            });
        }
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

/// Looks the origins up again and again, on a thread, since a resolver can stall.
fn find_origins(link: &StreamUrl, bound: SocketAddr) -> Receiver<Vec<SocketAddr>> {
    let names = Vec::from_iter([link.origin.clone()].into_iter().chain(link.standby.clone()));
    let (sender, answers) = mpsc::channel();
    thread::spawn(move || {
        let mut found = vec![Vec::new(); names.len()];
        loop {
            for (index, name) in names.iter().enumerate() {
                // A lookup that fails changes nothing.
                let Ok(addresses) = address::resolve(name, Some(bound)) else { continue };
                found[index] = addresses;
                let Ok(()) = sender.send(found.concat()) else { return };
            }
            thread::sleep(LOOKUP_INTERVAL);
        }
    });
    answers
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
