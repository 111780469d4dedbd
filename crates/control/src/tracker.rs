//! `swarmcast tracker`.

use std::net::SocketAddr;
use std::path::PathBuf;

use anyhow::{Result, ensure};
use parking_lot::Mutex;
use swarmcast_node::{Driver, StreamTag, WebRtc, clock, fresh_seed};
use swarmcast_proto::connection::NodeConfig;
use swarmcast_proto::wire::ServerName;
use swarmcast_proto::{
    HlsTerms, Instant, Params, PlayerRefusal, Rate, SeparateTracker, StreamUrl,
    TRACKER_CONNECTIONS, TrackerConfig, TrackerKey, TrackerRefusal,
};
use swarmcast_server::gateway::{AdmissionSecret, Gateway, HlsAdmission, PublicStatus, Site};
use swarmcast_server::monitor::{Figure, Reading, Warning};

use crate::browsers::Renewals;
use crate::follower::{self, Task};
use crate::origin::kernel_limit::KernelLimit;
use crate::origin_names::OriginNames;
use crate::quantity::{megabits, parse_rate};
use crate::reporter::Reporter;
use crate::signals::Stop;
use crate::status::{Meter, Status};
use crate::{address, browsers, link_file, log, reporter, tracker_key};

#[derive(clap::Args)]
pub struct Args {
    /// The broadcast's watch link, or a file that holds it
    #[arg(value_parser = link_file::parse)]
    link: StreamUrl,
    /// A file from `swarmcast tracker-key`. Without it the stream must be free, and the origin must name this tracker with --tracker
    #[arg(long, value_name = "FILE")]
    key: Option<PathBuf>,
    /// The address to list this tracker under, if viewers cannot reach the one listened on [default: the one in its key, or this machine's in the link]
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
    let advertised = args.advertise.as_deref().or(key.as_ref().and_then(TrackerKey::name));
    let bound = socket.local_addr()?;
    // A tracker in the link has its certificate for the name that it has there.
    let advertised = advertised.or_else(|| address::own_among(&args.link.trackers, bound));
    let name = address::public_name(advertised, bound);
    ensure!(
        ServerName::new(&name).is_some(),
        "{name} is not a HOST:PORT of at most {} characters; check --advertise",
        ServerName::MAX_LEN
    );
    let mut socket = WebRtc::new(socket, 0, Some(args.cap))?;
    let mut reporter = args.reporter.start(socket.egress(), &status)?;
    status.note(format!("Tracking on {name}"));
    let certificate = args.browsers.certificate(&name, None)?;
    let mut renewals =
        args.browsers.open(&mut socket, &name, (&args.link, None), certificate, &status)?;
    let kernel_limit = KernelLimit::start(vec![bound], args.cap, None);

    if args.link.is_of_server() {
        return track_all(
            args,
            (name, key),
            (socket, renewals, &kernel_limit),
            (&mut reporter, &mut status),
            &stop,
        );
    }
    let public_status = renewals.public_status().cloned().unwrap_or_default();
    let mut tracker = Tracking::new((&args.link, args.cap), (name, key), socket, public_status)?;
    let (mut sent, gateway) = (Meter::default(), renewals.gateway());
    while !stop.is_asked() {
        tracker.turn(&status)?;
        tracker.admit_players(gateway.as_deref(), &args.link)?;
        renewals.update(tracker.driver.socket_mut(), &status);
        tracker.report((&mut reporter, &mut status), args.cap, |reading| {
            renewals.read(reading);
            reading.warnings.extend(kernel_limit.warning());
        });
        status.update(|elapsed| {
            let (stats, out) = (
                tracker.driver.role().stats(),
                megabits(sent.read(tracker.driver.sent(), elapsed)),
            );
            format!(
                "{} viewers with room, {} answers, out {out}",
                stats.announcements, stats.answered
            )
        });
    }
    Ok(())
}

/// Tracks every running stream of a server, on one port and under one cap.
fn track_all(
    args: &Args,
    identity: (String, Option<TrackerKey>),
    (mut port, mut renewals, kernel_limit): (WebRtc, Renewals, &KernelLimit),
    (reporter, status): (&mut Reporter, &mut Status),
    stop: &Stop,
) -> Result<()> {
    port.start_sharing()?;
    let (gateway, own_status) =
        (renewals.gateway(), renewals.public_status().cloned().unwrap_or_default());
    let (sites, egress, port) =
        (gateway.as_deref().map(Gateway::sites), port.egress().clone(), Mutex::new(port));
    let site_with = |status: &PublicStatus| {
        let mut site = Site::default();
        site.status = status.clone();
        site
    };
    sites
        .inspect(|it| it.remove(StreamUrl::EVERY_STREAM))
        .inspect(|it| it.insert("", site_with(&own_status)));
    let carry = |link: &StreamUrl, task: &Task| {
        let (name, public_status) =
            (link.name.as_deref().unwrap_or_default(), own_status.sibling(link));
        let (mut socket, mut site) =
            (port.lock().share(StreamTag::of(&link.stream), 0)?, site_with(&public_status));
        site.accept_tabs(&mut socket);
        sites.inspect(|it| it.insert(name, site));
        let mut tracker = Tracking::new((link, args.cap), identity.clone(), socket, public_status)?;
        let (mut reporter, mut status) = (Reporter::new(None), Status::without_line());
        while !task.is_stopped() {
            tracker.turn(&status)?;
            tracker.admit_players(gateway.as_deref(), link)?;
            if let Some(reading) = tracker.report((&mut reporter, &mut status), args.cap, |_| {}) {
                let (own, all) = *task.audience.lock();
                tracker.driver.socket_mut().set_common_share(own / all);
                *task.reading.lock() = Some(reading);
            }
        }
        sites.inspect(|it| it.remove(name));
        Ok(())
    };
    follower::follow(
        &args.link,
        stop,
        |_| true,
        carry,
        |read| {
            renewals.update(&mut port.lock(), status);
            let reading =
                reporter.update(status, (egress.sent(), args.cap), &Default::default(), |_| {
                    let mut reading = read();
                    renewals.read(&mut reading);
                    reading.warnings.extend(kernel_limit.warning());
                    reading
                });
            if let Some(reading) = reading {
                own_status.set(&reading, false);
                own_status.set_warnings(&reading.warnings);
                status.update(|_| follower::status_line(&reading));
            }
        },
    )
}

/// One stream's tracker, on its socket.
struct Tracking {
    driver: Driver<SeparateTracker, WebRtc>,
    origins: OriginNames,
    public_status: PublicStatus,
    is_paid: bool,
    hls: Option<(HlsAdmission, HlsTerms)>,
    name: String,
}

impl Tracking {
    fn new(
        (link, cap): (&StreamUrl, Rate),
        (name, key): (String, Option<TrackerKey>),
        mut socket: WebRtc,
        public_status: PublicStatus,
    ) -> Result<Self> {
        socket.set_tag(StreamTag::needed_by(link));
        let origins = OriginNames::start(link, socket.beneath().local_addr()?);
        let stream = link.stream;
        let started = clock::now();
        let config = TrackerConfig {
            stream,
            budget: cap,
            paid: link.paid,
            wall_clock: clock::calendar_s(),
            seed: fresh_seed()?,
            params: &Params::DEFAULT,
        };
        let node = NodeConfig {
            stream,
            seed: fresh_seed()?,
            cap: Some(cap),
            max_connections: TRACKER_CONNECTIONS,
        };
        let driver =
            Driver::new(SeparateTracker::new(config, name.clone(), key, started), node, socket);
        Ok(Self { driver, origins, public_status, is_paid: link.paid, hls: None, name })
    }

    fn turn(&mut self, status: &Status) -> Result<()> {
        let Self { driver, origins, public_status, is_paid, .. } = self;
        driver.turn(Instant::NEVER, |_, _| {})?;
        public_status.set_trackers(driver.role().tracker_list(), false);
        origins.update(driver.role_mut());
        if *is_paid != driver.role().is_paid() {
            *is_paid = !*is_paid;
            public_status.set_paid(*is_paid);
            status.note(match is_paid {
                true => "The origin now asks for tickets, so this tracker does too.",
                false => "The origin no longer asks for tickets, so nor does this tracker.",
            });
        }
        Ok(())
    }

    /// Answers the edge's questions about HLS players, once an origin has said that there may be any.
    fn admit_players(&mut self, gateway: Option<&Gateway>, link: &StreamUrl) -> Result<()> {
        let terms = self.driver.role().hls_terms();
        let new_terms = terms.filter(|&it| self.hls.as_ref().is_none_or(|(_, old)| old != it));
        if let Some((terms, gateway)) = new_terms.cloned().zip(gateway) {
            let admission = self.hls.take().map(|(it, _)| it).unwrap_or_default();
            let waker = self.driver.socket_mut().beneath().waker();
            admission.open(AdmissionSecret(terms.secret), waker);
            gateway.show_to_edge(&terms.certificate)?;
            let name = link.name.as_deref().unwrap_or_default();
            gateway.sites().update(name, |site| site.hls_admission = Some(admission.clone()));
            self.hls = Some((admission, terms));
        }
        let tracker = self.driver.role_mut();
        if let Some((admission, _)) = &self.hls {
            admission.answer(|request| {
                let mut listed = tracker.tracker_list().into_iter().flat_map(|it| &it.trackers);
                let is_open = listed.any(|it| it.weight > 0 && it.name.as_str() == self.name);
                // A spare has no share of the budget, so the edge must ask another.
                if is_open {
                    tracker.admit_player(clock::now(), request)
                } else {
                    Err(PlayerRefusal::OffAir)
                }
            });
        }
        Ok(())
    }

    /// Takes a reading if one is due, to which the caller may `add`.
    fn report(
        &self,
        (reporter, status): (&mut Reporter, &mut Status),
        cap: Rate,
        add: impl FnOnce(&mut Reading),
    ) -> Option<Reading> {
        let reading =
            reporter.update(status, (self.driver.sent(), cap), self.driver.drops(), |_| {
                let mut reading = reading(self.driver.role());
                reading.warnings.extend(self.origins.warning(self.driver.role()));
                add(&mut reading);
                self.public_status.set(&reading, false);
                reading
            });
        reading.inspect(|it| self.public_status.set_warnings(&it.warnings))
    }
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
        CatchingUp => "the origin has yet to learn from the other which keys are withdrawn",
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
