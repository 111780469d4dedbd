//! `swarmcast tracker`.

use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::mpsc::{self, Receiver};
use std::thread;
use std::time::Duration;

use anyhow::{Result, ensure};
use swarmcast_node::{Driver, WebRtc, clock, fresh_seed};
use swarmcast_proto::connection::NodeConfig;
use swarmcast_proto::wire::ServerName;
use swarmcast_proto::{
    Instant, Params, Rate, SeparateTracker, StreamUrl, TRACKER_CONNECTIONS, TrackerConfig,
    TrackerKey, TrackerRefusal,
};
use swarmcast_server::monitor::{Figure, Reading, Warning};

use crate::quantity::{megabits, parse_rate};
use crate::signals::Stop;
use crate::status::{Meter, Status};
use crate::{address, browsers, link_file, log, reporter, tracker_key};

const LOOKUP_INTERVAL: Duration = Duration::from_secs(10);
const LOOKUP_RETRY: Duration = Duration::from_secs(1);

#[derive(clap::Args)]
pub struct Args {
    /// The broadcast's watch link, or a file that holds it
    #[arg(value_parser = link_file::parse)]
    link: StreamUrl,
    /// A file from `swarmcast tracker-key`. Without it the stream must be free, and the origin must name this tracker with --tracker
    #[arg(long, value_name = "FILE")]
    key: Option<PathBuf>,
    /// The address to list this tracker under, if viewers cannot reach the one listened on [default: the one in its key]
    #[arg(long, value_name = "HOST[:PORT]", requires = "key")]
    advertise: Option<String>,
    /// The address to listen on: UDP, and TCP for browsers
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
    let key = args.key.as_deref().map(tracker_key::read).transpose()?;
    ensure!(key.is_some() || !args.link.paid, "{}", explain(TrackerRefusal::NeedsKey));
    let mut socket = address::listen(args.listen)?;
    socket.answer_from_called_address()?;
    let stop = Stop::for_server()?;
    let mut status = Status::start_as(args.log.log_format);
    let origins = find_origins(&args.link, socket.local_addr()?);
    let advertised = args.advertise.as_deref().or(key.as_ref().and_then(TrackerKey::name));
    let name = address::public_name(advertised, socket.local_addr()?);
    ensure!(
        ServerName::new(&name).is_some(),
        "{name} is not a HOST:PORT of at most {} characters; check --advertise",
        ServerName::MAX_LEN
    );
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
    let node = NodeConfig {
        stream,
        seed: fresh_seed()?,
        cap: Some(args.cap),
        max_connections: TRACKER_CONNECTIONS,
    };
    let mut driver = Driver::new(SeparateTracker::new(config, name, key, started), node, socket);
    let mut sent = Meter::default();
    let mut is_paid = args.link.paid;
    while !stop.is_asked() {
        driver.turn(Instant::NEVER, |_, _| {})?;
        origins
            .try_iter()
            .for_each(|(standby, found)| driver.role_mut().set_origin(standby, found));
        if is_paid != driver.role().is_paid() {
            is_paid = !is_paid;
            renewals.public_status().inspect(|it| it.set_paid(is_paid));
            status.note(match is_paid {
                true => "The origin now asks for tickets, so this tracker does too.",
                false => "The origin no longer asks for tickets, so nor does this tracker.",
            });
        }
        renewals.update(driver.socket_mut(), &status);
        reporter.update(&mut status, (driver.sent(), args.cap), driver.drops(), |_| {
            let mut reading = reading(driver.role());
            renewals.read(&mut reading);
            renewals.public_status().inspect(|it| it.set(&reading, false));
            renewals
                .public_status()
                .inspect(|it| it.set_trackers(driver.role().tracker_list(), false));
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

/// Looks each origin up again and again, on a thread, since a resolver can stall. Each answer says
/// whether it is the standby's.
fn find_origins(link: &StreamUrl, bound: SocketAddr) -> Receiver<(bool, Vec<SocketAddr>)> {
    let (sender, answers) = mpsc::channel();
    let names = [link.origin.clone()].into_iter().chain(link.standby.clone());
    for (name, is_standby) in names.zip([false, true]) {
        let sender = sender.clone();
        thread::spawn(move || {
            loop {
                // A lookup that fails changes nothing.
                let found = address::resolve(&name, Some(bound));
                let pause = if found.is_ok() { LOOKUP_INTERVAL } else { LOOKUP_RETRY };
                if found.is_ok_and(|it| sender.send((is_standby, it)).is_err()) {
                    return;
                }
                thread::sleep(pause);
            }
        });
    }
    answers
}

/// What is wrong, and what to do about it.
fn explain(refusal: TrackerRefusal) -> &'static str {
    use TrackerRefusal::*;
    match refusal {
        Release => "the two are of different releases; run the same on both",
        Unknown => {
            "it has no key, and is not at an address that the origin was given as --tracker; \
            make a key with swarmcast tracker-key, and name it with --key"
        }
        NeedsKey => {
            "a paid stream's tracker needs a key; \
            make one at the origin with swarmcast tracker-key, and name it with --key"
        }
        WrongKey => "its key or its link is another stream's; get both from the origin",
        WrongName => "its key is for another name; check --advertise",
        Expired => "its key has expired; make a new one with swarmcast tracker-key",
        Withdrawn => "its key has been withdrawn; make a new one with swarmcast tracker-key",
        NameTaken => "another tracker has its name; check --advertise",
        TooMany => "the origin has 32 trackers already",
    }
}

fn reading(tracker: &SeparateTracker) -> Reading {
    let (stats, ready) = (tracker.stats(), tracker.is_serving());
    let refused = [(false, "origin"), (true, "standby")].into_iter().find_map(|(standby, who)| {
        let text =
            format!("The {who} refuses this tracker: {}.", explain(tracker.refusal(standby)?));
        Some(Warning { code: "tracker_refused", text })
    });
    let unheard = (!ready).then(|| Warning {
        code: "no_origin",
        text: "No origin answers, so this tracker admits nobody. Check that UDP reaches one."
            .into(),
    });
    let figures = vec![
        Figure::new(
            "tracked_viewers",
            "Viewers whose announcements it holds",
            stats.announcements as f64,
        ),
        Figure::new("answers_total", "Requests for parents answered", stats.answered as f64),
    ];
    let warnings = Vec::from_iter(refused.or(unheard));
    let state = if ready { "tracking" } else { "waiting for an origin" };
    Reading { state, ready, figures, warnings, ..Reading::default() }
}
