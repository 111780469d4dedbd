//! `swarmcast tracker`.

use std::net::SocketAddr;

use anyhow::Result;
use swarmcast_node::{Driver, clock, fresh_seed};
use swarmcast_proto::link::NodeConfig;
use swarmcast_proto::{Fidelity, Instant, Rate, Tracker, TrackerConfig, WatchLink};

use crate::quantity::{megabits, parse_rate};
use crate::signals::Stop;
use crate::status::{Meter, Status};
use crate::{address, link_file};

#[derive(clap::Args)]
pub struct Args {
    /// The broadcast's watch link, or a file that holds it
    #[arg(value_parser = link_file::parse)]
    link: WatchLink,
    /// The UDP address to listen on. Give it to the origin as --tracker
    #[arg(long, value_name = "IP:PORT", default_value = "0.0.0.0:7351")]
    #[arg(value_parser = address::parse)]
    listen: SocketAddr,
    /// The most to send in any second, in kbit, Mbit or Gbit
    #[arg(long, value_name = "RATE", default_value = "100Mbit", value_parser = parse_rate)]
    cap: Rate,
}

pub fn run(args: &Args) -> Result<()> {
    let socket = address::listen(args.listen)?;
    let stop = Stop::on_signals()?;
    let mut status = Status::start();
    status.note(format!("Tracking on {}", address::reachable(socket.local_addr()?)));

    let stream = args.link.stream;
    let config = TrackerConfig {
        stream,
        budget: args.cap,
        paid: args.link.paid,
        wall_clock: clock::wall().as_secs(),
        seed: fresh_seed()?,
        fidelity: Fidelity::REAL,
    };
    let node = NodeConfig { stream, seed: fresh_seed()?, cap: Some(args.cap), max_links: 0 };
    let mut driver = Driver::new(Tracker::new(config, clock::now()), node, socket);
    let mut sent = Meter::default();
    while !stop.is_asked() {
        driver.turn(Instant::NEVER, |_, _| {})?;
        status.update(|elapsed| {
            let (stats, out) = (driver.role().stats(), megabits(sent.read(driver.sent(), elapsed)));
            format!("{} viewers with room, {} answers, out {out}", stats.adverts, stats.answered)
        });
    }
    Ok(())
}
