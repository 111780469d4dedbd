//! `swarmcast relay`: a viewer with no screen, whose upload the swarm takes on trust.

mod threads;

use std::collections::BTreeSet;
use std::net::{IpAddr, SocketAddr, UdpSocket};
use std::num::NonZero;
use std::sync::atomic::{AtomicU64, Ordering};

use anyhow::{Context, Result, bail, ensure};
use parking_lot::Mutex;
use swarmcast_node::bootstrap::{self, OriginNames};
use swarmcast_node::{Driver, Egress, WebRtc, clock, fresh_seed};
use swarmcast_proto::connection::{NodeConfig, RELAY_CONNECTIONS};
use swarmcast_proto::{
    Event, Instant, Pool, PoolDemand, Profile, Rate, State, StreamUrl, Ticket, TimeDelta, Viewer,
    ViewerStats,
};
use swarmcast_server::monitor::{Figure, Reading};

use crate::follower::{self, LinkRefused, Task};
use crate::quantity::{megabits, megabytes, parse_rate};
use crate::signals::Stop;
use crate::status::{Meter, Status};
use crate::{address, link_file, log, reporter};

pub const EXAMPLE: &str = "\
Example:
  swarmcast ticket --data match --relay > relay-link    on the origin's machine
  swarmcast relay relay-link --cap 1Gbit                on each rented one";

/// With several threads, this share of the cap is left for `--metrics`.
const METRICS_SHARE: f64 = 0.01;
/// The rest are for a relay of many streams. Each keeps this many times what it is sending, since a swarm is never loaded to the full.
const KEPT_PER_SENT: f64 = 1.5;
/// Every stream has this much, however small its audience.
const LEAST_SHARE: Rate = Rate::kbps(1_000);
/// A share moves only by more than this, since each move restarts the estimate of the uplink.
const SHARE_STEP: f64 = 0.04;

#[derive(clap::Args)]
pub struct Args {
    /// The link from `swarmcast ticket --relay`, or a file that holds it
    #[arg(value_parser = link_file::parse)]
    link: StreamUrl,
    /// The most to send in any second, in kbit, Mbit or Gbit. Viewers are admitted on its strength
    #[arg(long, value_name = "RATE", value_parser = parse_rate)]
    cap: Rate,
    /// The UDP address to listen on. Let it through the firewall. With many streams, each takes the next free port
    #[arg(long, value_name = "IP:PORT", default_value = "0.0.0.0:7353")]
    #[arg(value_parser = address::parse)]
    listen: SocketAddr,
    /// Threads to share one stream's cap, each on the next port [default: one for each Gbit, up to the cores]
    #[arg(long, value_name = "N")]
    threads: Option<NonZero<u8>>,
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
    ensure!(
        args.link.ticket.as_ref().is_some_and(|it| is_for_relays(it, &args.link)),
        "this link is not for relays; make one on the origin's machine: swarmcast ticket --relay"
    );
    let stop = Stop::for_server()?;
    if args.link.is_of_server() {
        ensure!(
            args.threads.is_none(),
            "--threads is for one stream's link; with a server's, each stream has a thread"
        );
        return relay_all(args, &stop, &mut status);
    }
    let threads = args.threads.map_or_else(|| threads::usual_count(args.cap), |it| it.get().into());
    if threads > 1 {
        return relay_on_threads(args, threads, &stop, &mut status);
    }
    let limit = |_| (!stop.is_asked()).then_some(args.cap);
    relay(args, (&args.link, args.listen), &args.reporter, &mut status, limit)
}

/// Relays one stream on so many threads, which share the cap equally.
fn relay_on_threads(args: &Args, count: u16, stop: &Stop, status: &mut Status) -> Result<()> {
    let for_metrics = args.cap.scaled(METRICS_SHARE);
    let mut reporter = args.reporter.start(&Egress::new(Some(for_metrics)), status)?;
    let share = args.cap.less(for_metrics).scaled(f64::from(count).recip());
    let one = |listen, goes_on: threads::Progress| {
        let limit = |reading| (goes_on(reading) && !stop.is_asked()).then_some(share);
        relay(args, (&args.link, listen), &Default::default(), &mut Status::without_line(), limit)
    };
    threads::run(&threads::addresses(args.listen, count)?, one, |parts| {
        let sum = |name| parts.iter().filter_map(|it| it.figure(name)).sum::<f64>() as u64;
        let (ready, sent) = (parts.iter().any(|it| it.ready), sum("sent_bytes_total"));
        let whole = threads::combine(reading(ready, &ViewerStats::default()), &parts);
        reporter.update(status, (sent, args.cap), &whole.drops.clone(), |_| whole);
        let [uplink, out] = ["uplink_bytes_per_second", "egress_bytes_per_second"]
            .map(|it| Rate::bytes_per_sec(sum(it)));
        let stats =
            ViewerStats { uplink, children: sum("children") as usize, ..Default::default() };
        status.update(|_| describe(ready, &stats, out, sent));
    })
}

/// Relays every stream that is live or has viewers waiting, each on a port of its own, under one cap.
fn relay_all(args: &Args, stop: &Stop, status: &mut Status) -> Result<()> {
    let for_metrics = args.cap.scaled(METRICS_SHARE);
    let mut reporter = args.reporter.start(&Egress::new(Some(for_metrics)), status)?;
    let (pool, sent) = (Mutex::new(Pool::new(args.cap.less(for_metrics))), AtomicU64::new(0));
    let free_ports = Mutex::new(BTreeSet::from_iter(args.listen.port()..=u16::MAX));
    let carry = |link: &StreamUrl, task: &Task| {
        let port = free_ports.lock().pop_first().context("there is no port left above --listen")?;
        let listen =
            SocketAddr::new(args.listen.ip(), if args.listen.port() == 0 { 0 } else { port });
        let mut share = Share { pool: &pool, number: port.into(), limit: None, sent: 0 };
        let outcome = relay(
            args,
            (link, listen),
            &Default::default(),
            &mut Status::without_line(),
            |reading| {
                if reading.is_some() || share.limit.is_none() {
                    sent.fetch_add(
                        share.update(reading.as_ref(), task.audience.lock().0),
                        Ordering::Relaxed,
                    );
                    *task.reading.lock() = reading;
                }
                share.limit.filter(|_| !task.is_stopped())
            },
        );
        drop(share);
        // A port that another program has is not tried again.
        if !outcome.as_ref().is_err_and(|_| UdpSocket::bind(listen).is_err()) {
            free_ports.lock().insert(port);
        }
        outcome
    };
    follower::follow(
        &args.link,
        stop,
        |entry| entry.is_live || entry.audience.round() > 0.0,
        carry,
        |read| {
            let sent = (sent.load(Ordering::Relaxed), args.cap);
            if let Some(reading) = reporter.update(status, sent, &Default::default(), |_| read()) {
                status.update(|_| follower::status_line(&reading));
            }
        },
    )
}

/// One stream's part of the cap.
struct Share<'a> {
    pool: &'a Mutex<Pool>,
    number: u64,
    limit: Option<Rate>,
    sent: u64,
}

impl Share<'_> {
    /// Returns the bytes that the stream has sent since the last `reading`.
    fn update(&mut self, reading: Option<&Reading>, audience: f64) -> u64 {
        let figure = |name| reading.and_then(|it| it.figure(name)).unwrap_or(0.0) as u64;
        let in_use = Rate::bytes_per_sec(figure("egress_bytes_per_second")).scaled(KEPT_PER_SENT);
        let share = self.pool.lock().take(
            self.number,
            PoolDemand { least: LEAST_SHARE, in_use, audience, ..PoolDemand::default() },
        );
        if self.limit.is_none_or(|it| it > share || it < share.scaled(1.0 - 2.0 * SHARE_STEP)) {
            self.limit = Some(share.scaled(1.0 - SHARE_STEP).max(Rate::kbps(1)));
        }
        let sent = figure("sent_bytes_total");
        sent - std::mem::replace(&mut self.sent, sent)
    }
}

impl Drop for Share<'_> {
    fn drop(&mut self) {
        self.pool.lock().leave(self.number);
    }
}

/// Relays one stream. After each turn `limit` is given any new reading, and says what may be sent, or to stop.
fn relay(
    args: &Args,
    (link, listen): (&StreamUrl, SocketAddr),
    metrics: &reporter::Args,
    status: &mut Status,
    mut limit: impl FnMut(Option<Reading>) -> Option<Rate>,
) -> Result<()> {
    let (mut config, socket, ipv6) =
        bootstrap::prepare(link, Some(listen), Some(args.cap)).map_err(address::explain)?;
    config.profile = Profile::Relay;
    config.local.set_ip(args.advertise.unwrap_or(config.local.ip()));
    let mut socket = WebRtc::new(socket, RELAY_CONNECTIONS, Some(args.cap))?;
    socket.set_tag(swarmcast_node::StreamTag::needed_by(link));
    // All of a relay's cap is meant for the stream, so strangers get the minimum.
    socket.egress().set_stranger_budget(Rate::ZERO);
    let mut reporter = metrics.start(socket.egress(), status)?;
    status.note(format!("Relaying on {}", config.local));

    let mut dns = OriginNames::new(link, &config, clock::now());
    let (stream, cap, port) = (config.stream, Some(args.cap), config.local.port());
    let node = NodeConfig { stream, seed: fresh_seed()?, cap, max_connections: RELAY_CONNECTIONS };
    let mut driver = Driver::new(Viewer::new(config, clock::now()), node, socket);
    ipv6.apply(&mut driver, port);
    let (mut state, mut sent) = (State::Connecting, Meter::default());
    let mut supply = Supply { received: 0, rose: Instant::LONG_AGO };
    let (mut in_force, mut latest) = (args.cap, None);
    while let Some(cap) = limit(latest)
        && state != State::Ended
        && state.remedy().is_none()
    {
        if std::mem::replace(&mut in_force, cap) != cap {
            driver.socket_mut().set_cap(cap);
            driver.socket_mut().egress().set_stranger_budget(Rate::ZERO);
            driver.role_mut().set_max_upload(Some(cap));
        }
        driver.turn(Instant::NEVER, |relay, now| {
            while let Some(event) = relay.poll_event() {
                dns.observe(&event, now);
                if let Event::State(new) = event {
                    state = new;
                }
            }
        })?;
        latest = reporter.update(status, (driver.sent(), args.cap), driver.drops(), |_| {
            let stats = driver.role().stats();
            supply.note(&stats);
            reading(supply.has_stream(), &stats)
        });
        dns.follow(driver.role_mut());
        status.update(|elapsed| {
            let out = sent.read(driver.sent(), elapsed);
            describe(supply.has_stream(), &driver.role().stats(), out, driver.sent())
        });
    }
    driver.shut_down();
    if let Some(why) = state.remedy() {
        bail!(LinkRefused(why));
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

fn describe(has_stream: bool, stats: &ViewerStats, out: Rate, sent: u64) -> String {
    format!(
        "{}: out {} of {} to {} directly, sent {}",
        reading(has_stream, stats).state,
        megabits(out),
        megabits(stats.uplink),
        stats.children,
        megabytes(sent),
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
