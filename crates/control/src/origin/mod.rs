//! `swarmcast origin`: its flags, and everything that is settled before the first byte is read.

pub mod agreement;
mod bill_copy;
pub mod calls;
pub mod cap_file;
pub mod console;
pub mod dashboard;
mod declared_rates;
mod domain;
pub mod edge;
mod edge_args;
pub mod input;
pub mod kernel_limit;
mod next_broadcast;
mod nginx_limits;
mod offload;
mod paid_partner;
mod partners_hls;
pub mod reload;
mod resumed_wait;
pub mod rewind;
mod rtp;
mod screens;
mod sellers;
mod server_args;
mod standby;
pub mod trackers;
mod when_full;
mod withdrawals;

use std::ffi::OsString;
use std::net::{IpAddr, Ipv4Addr, SocketAddr, TcpListener};
use std::path::PathBuf;
use std::sync::Arc;

use anyhow::{Result, anyhow, bail};
use swarmcast_node::{Driver, Udp, WebRtc, clock, fresh_seed};
use swarmcast_proto::connection::{NodeConfig, ORIGIN_CONNECTIONS};
use swarmcast_proto::{
    Origin, OriginConfig, Params, Rate, SigningKey, StreamKey, StreamUrl, TicketPolicy, TimeDelta,
};
use swarmcast_server::gateway::Objects;
use swarmcast_server::{Ingest, Pipeline, Recorder, Server};
use swarmcast_store::key_file;
use swarmcast_store::log::{DataFolder, DiskWatch, Log};

use crate::signals::Stop;
use crate::status::Status;
use crate::{address, bill, link_file, ticket};
use console::{Console, Readings, Sequel};
use reload::{Reloader, Settings};
pub use server_args::ServerArgs;

pub const EXAMPLE: &str = "\
Examples:
  swarmcast origin --data match --cap 50Mbit --input rtmps://0.0.0.0:1935 --domain live.example.org
  swarmcast origin --data match --cap 12Mbit --input rtmp://127.0.0.1:1935
  swarmcast origin --data match --cap 12Mbit --input match.mp4 --ladder
  swarmcast origin --data match --cap 12Mbit --input srt://0.0.0.0:9000 --standby b.example.org:7350
  swarmcast origin --data match --cap 12Mbit --input srt://0.0.0.0:9000 --standby-for a.example.org:7350
  swarmcast origin --data match --cap 12Mbit --input https://cdn.example.org/live/master.m3u8 --public-input
  ffmpeg -re -i match.mp4 -c copy -f mpegts - | swarmcast origin --data match --cap 12Mbit

The broadcast ends when a file or pipe does; an encoder may leave and come back, even during a replay.
After a signal or a crash, viewers wait for a restart.
Edits to cap, when-full, bitrate, edge-budget, ticket-issuer and rtp in the --config file take effect on air.";

const DEFAULT_LISTEN: SocketAddr = SocketAddr::new(IpAddr::V4(Ipv4Addr::UNSPECIFIED), 7350);
const MOST_UNFIT_PORTS: usize = 16;

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    server: ServerArgs,
    #[command(flatten)]
    input: input::Args,
    /// The secret key, which is made if missing [default: DIR/key]
    #[arg(long, value_name = "FILE")]
    key: Option<PathBuf>,
    #[command(flatten)]
    tickets: ticket::PolicyArgs,
}

impl std::ops::Deref for Args {
    type Target = ServerArgs;

    fn deref(&self) -> &ServerArgs {
        &self.server
    }
}

impl Args {
    /// `arguments` are those that it was parsed from.
    pub fn settings(&self, arguments: Vec<OsString>) -> Result<Settings> {
        let TicketPolicy { required, issuers, .. } = self.tickets.load()?;
        let (bitrates, issuers) = (&self.input.bitrate, required.then_some(issuers));
        let mut settings =
            Settings::new((self, &self.input.encoders), bitrates, issuers, arguments);
        settings.input_key = self.input.stored_key(&self.data);
        Ok(settings.sharing("ladder", self.input.describe_ladder()))
    }
}

/// `arguments` are those that `args` was parsed from.
pub fn run(args: &Args, arguments: Vec<OsString>, reread: reload::Reread) -> Result<()> {
    let stdin = input::watch_stdin();
    if args.edge.hls && args.input.follows_hls() {
        bail!("the input is HLS already, so give players its address and leave out --hls");
    }
    if args.rewind.is_some() && args.input.follows_hls() {
        bail!("players of an HLS input rewind by its own playlist, so leave out --rewind");
    }
    let (mut tickets, mut settings) = (args.tickets.load()?, args.settings(arguments)?);
    if args.data.join(crate::api::ADDRESS_FILE).exists() {
        bail!("{} belongs to `swarmcast serve`; choose another --data", args.data.display());
    }
    let folder = DataFolder::lock(&args.data)?;
    let (key, is_new) = obtain_key(args, &folder)?;
    let stream = key.stream();
    let mut log = open_log(args, folder, &key)?;
    if let Some(side) = args.standby.side().filter(|_| is_new) {
        swarmcast_server::SavedShare::of(&key, side).begin();
    }
    let cap_file = cap_file::CapFile::start(&args.data, args.cap);
    let mut socket = listen(args)?;
    let name = own_name(args, socket.local_addr()?);
    let status = Status::start_as(args.log.log_format);
    let link = make_link(args, (stream, tickets.required), name.clone(), &status)?;
    let link = edge::pinned(link, args, &key)?;
    let shared = args
        .standby
        .other()
        .map(|other| withdrawals::Withdrawals::new(&args.data, other, &key, is_new))
        .transpose()?;
    let (data, withdrawals) = (args.data.clone(), shared.clone());
    let trackers =
        trackers::TrackerWatch::start(&link.trackers, args.standby.other(), move || {
            shared.as_ref().map_or_else(|| trackers::Withdrawn::in_folder(&data), |it| it.gather())
        })?;
    link_file::write(&args.data, &link)?;
    let host = args.advertised_host(&name);
    let cap = socket.prepare_for(args.cap)?;
    let mut socket = WebRtc::new(socket, ORIGIN_CONNECTIONS, Some(cap))?;
    let is_standby = args.standby.is_standby();
    let agreement = settings.agree(args, &key, socket.egress())?;
    agreement.iter().filter(|_| tickets.required).for_each(|it| tickets.issuers = it.sellers());
    let certificate = args.browsers.certificate(&name, args.domain.acme(&args.data))?;
    let (tls, needs_tickets) = (certificate.tls.clone(), link.paid);
    let max_delay = args.max_delay();
    let context = input::Context {
        data: &args.data,
        stream,
        is_standby,
        needs_tickets,
        max_delay,
        advertised: host,
        tls: tls.as_ref(),
    };
    let is_over = args.rewind.is_some()
        && args.input.only_listens()
        && next_broadcast::is_awaited(&args.data, &stream);
    let tap = log.save_input();
    let input::Started { ingest, inlets, mut listeners } =
        input::start(&args.input, (context, is_over), stdin, tap, &mut socket, &status)?;
    // It may only just have been made.
    settings.input_key = args.input.stored_key(&args.data);
    listeners.insert(0, socket.beneath().local_addr()?);
    let kernel_limit = kernel_limit::KernelLimit::start(listeners, args.cap, Some(cap_file));

    let (mut objects, nginx) = edge::prepare(
        args,
        &key,
        (&args.data, &link),
        (edge::Paths::Unnamed, &args.input.bitrate),
        &status,
    )?;
    objects.status.is_standby = is_standby;
    args.standby.await_backfill(&objects.past);
    let rewind = args.rewind_setup(&key, socket.egress());
    let rewind = rewind
        .map(|it| it.open(key.clone(), None, (&args.data, objects.past.clone()), tickets.clone()));
    rewind.iter().for_each(|it| objects.set_rewind(it.clone()));
    let paid_partner = (link.standby.is_some() && !link.paid)
        .then(|| paid_partner::PaidPartner::open(&args.data, rewind))
        .transpose()?;
    let stop = Stop::for_server()?;
    let reporter = dashboard::start(&args.dashboard, socket.egress(), &status)?;
    describe_log(&log, &status);
    status.note(match args.input.follows_hls() {
        true => format!("Add to your page: attachSwarm(hls, {{ link: \"{link}\" }})"),
        false => format!("Watch with: swarmcast watch {}", link_file::quoted(&link)),
    });
    if link.paid {
        status.note("Each viewer needs a ticket as well: see swarmcast ticket --help");
    }
    let served = (&link, Some(objects.clone()));
    let renewals = args.browsers.open(&mut socket, &name, served, certificate, &status)?;
    let ledger = bill::open_for_origin(&args.data, args.standby.side())?;
    if let Some((withdrawals, other)) = withdrawals.zip(args.standby.other()) {
        let bill_copy = bill_copy::BillCopy::start(ledger.clone(), other, &key, socket.egress());
        let mut callees = calls::Callees(vec![withdrawals.clone(), bill_copy]);
        agreement.iter().for_each(|it| callees.0.push(it.clone()));
        renewals.gateway().inspect(|it| it.set_api(Arc::new(callees)));
        withdrawals.keep_in_touch(socket.egress());
    }
    let partners_hls = (agreement.clone().filter(|_| !args.edge.hls && !args.input.follows_hls()))
        .map(|it| partners_hls::PartnersHls::new(it, (&link, &key), &args.data, &objects));
    let reloader = Reloader::start((settings, agreement), reread, nginx, kernel_limit);
    let public_status = objects.status.clone();
    let server_of = |log, ingest, socket| -> Result<Server> {
        let parts = Parts {
            key: key.clone(),
            server_key: key.clone(),
            tickets: tickets.clone(),
            folder: args.data.clone(),
            log,
            ingest,
            objects: objects.clone(),
            bitrates: args.input.bitrate.clone(),
        };
        let mut server = assemble((args, &args.input.encoders), parts, socket)?;
        if let Some(seconds) = args.input.end_after {
            server.end_alone_after(TimeDelta::secs(seconds.into()));
        }
        Ok(server)
    };
    let readings = Readings::new(ledger, args.dashboard.prices, &args.data);
    let watches = (trackers, paid_partner, partners_hls);
    let mut console =
        Console::new(status, (reporter, readings), reloader, watches, renewals, public_status)?;
    // It is dropped before the console, which must tell what closing its log finds.
    let mut server = server_of(log, ingest, socket)?;
    let watch_other = |is_late| Some(next_broadcast::watch(&link, &args.standby.other()?, is_late));
    let mut sequel = Sequel { inlets: inlets.as_ref(), watch_other: &watch_other, is_over };
    while let Some(inlets) = console.run(&mut server, &stop, sequel)? {
        let mut socket = server.into_socket();
        let mut log = open_log(args, DataFolder::lock(&args.data)?, &key)?;
        let ingest = input::reopen(&args.input, context, inlets, log.save_input(), &mut socket)?;
        args.standby.await_backfill(&objects.past);
        (server, sequel.is_over) = (server_of(log, ingest, socket)?, false);
        console.begin_again(&mut server)?;
    }
    Ok(())
}

pub fn open_log(args: &ServerArgs, folder: DataFolder, key: &SigningKey) -> Result<Log> {
    let mut log = Log::open(folder, &key.stream(), args.retention_bytes())?;
    if args.standby.other().is_some() {
        log.pair_as(args.standby.is_standby());
    }
    if let Some(window) = args.rewind {
        log.spare_window(std::time::Duration::from_secs_f64(window.as_secs_f64()));
    }
    Ok(log)
}

/// Says what was found wrong with a `log` as it was opened.
pub fn describe_log(log: &Log, status: &Status) {
    if let bytes @ 1.. = log.discarded_bytes() {
        status.note(format!("Cut {bytes} bytes of an unfinished write from the end of the log."));
    }
    if let bytes @ 1.. = log.damaged_bytes() {
        status.note(format!(
            "The last {bytes} bytes of the log cannot be read. They are kept: see swarmcast verify."
        ));
    }
}

/// What one stream's server is made of.
pub struct Parts {
    pub key: SigningKey,
    /// See [`Origin::set_server_key`].
    pub server_key: SigningKey,
    pub tickets: TicketPolicy,
    /// The one that its `log` is in.
    pub folder: PathBuf,
    pub log: Log,
    pub ingest: Ingest,
    pub objects: Objects,
    pub bitrates: Vec<Rate>,
}

/// One stream's server, whether or not others share the port of its `socket`.
pub fn assemble(
    (args, encoders): (&ServerArgs, &input::EncoderArgs),
    parts: Parts,
    mut socket: WebRtc,
) -> Result<Server> {
    let Parts { key, server_key, tickets, folder, log, ingest, objects, bitrates } = parts;
    let (stream, max_delay) = (key.stream(), args.max_delay());
    let (partner, partner_watch) = args.standby.find(socket.beneath().local_addr()?).unzip();
    let saved_share = args.standby.side().map(|it| swarmcast_server::SavedShare::of(&key, it));
    // Read before the calendar, so that a slow start cannot make tickets outlast their expiry.
    let started = clock::now();
    let config = OriginConfig {
        partner,
        key,
        cap: args.cap,
        max_delay,
        last_epoch: log.last_epoch(),
        wall_clock: clock::calendar_s(),
        tickets,
        seed: fresh_seed()?,
        params: &Params::DEFAULT,
    };
    let node = NodeConfig {
        stream,
        seed: fresh_seed()?,
        cap: Some(args.cap),
        max_connections: ORIGIN_CONNECTIONS,
    };
    let recorder = Recorder::start(log, socket.beneath().waker());
    let disk = DiskWatch::start(folder.clone(), args.retention_bytes());
    let mut origin = Origin::new(config, started).with_input_since(ingest.earliest());
    saved_share.iter().for_each(|it| origin.set_saved_edge_share(it.get()));
    ingest.waited_since().into_iter().for_each(|it| origin.note_waiting_input(it));
    origin.set_server_key(&server_key);
    let recent = swarmcast_store::log::recent(&folder, &stream);
    let clock_file = swarmcast_server::ClockFile::open(&folder, &mut origin, &recent);
    origin.set_rtp_policy(args.rtp.into());
    if let Some(seconds) = encoders.max_feed_lag {
        origin.set_max_feed_lag(TimeDelta::secs(seconds.into()));
    }
    origin.set_when_full(args.when_full.into());
    origin.set_edge_budget(args.edge.edge_budget);
    let driver = Driver::new(origin, node, socket);
    Ok(Server::new(
        driver,
        Pipeline::new(ingest, recorder, disk, objects, bitrates),
        partner_watch,
        clock_file,
        saved_share,
    ))
}

/// A folder keeps to one stream. Beside a log or a link, a key that is missing or new is a mistake.
/// It also returns whether the key has just been made.
fn obtain_key(args: &Args, folder: &DataFolder) -> Result<(SigningKey, bool)> {
    let path = args.key.clone().unwrap_or_else(|| args.data.join("key"));
    let (data, link) = (args.data.display(), link_file::path(&args.data));
    let linked = link_file::read(&args.data).ok().map(|link| link.stream);
    match key_file::load(&path)? {
        Some(key) if linked.is_some_and(|stream| stream != key.stream()) => bail!(
            "{} was made with another key than {}; use that key, \
             or delete the link if nobody has it",
            link.display(),
            path.display()
        ),
        Some(key) => Ok((key, false)),
        None if folder.has_log() || link.exists() => bail!(
            "{data} belongs to a stream, but there is no key at {}; \
             name it with --key, or choose another --data",
            path.display()
        ),
        None if args.standby.is_standby() => {
            bail!("a standby needs the origin's key; copy DIR/key from there to {}", path.display())
        }
        None => Ok((key_file::create(&path)?, true)),
    }
}

/// Asked for any port, it takes the one in the old link if it can, so that the link stays good.
pub fn listen(args: &ServerArgs) -> Result<Udp> {
    let address = args.listen.or_else(|| args.domain.default_listen()).unwrap_or(DEFAULT_LISTEN);
    let reclaim = || {
        let own = |link: StreamUrl| {
            link.standby.filter(|_| args.standby.is_standby()).unwrap_or(link.origin)
        };
        let of_api = || std::fs::read_to_string(args.data.join(crate::api::ADDRESS_FILE)).ok();
        let name = link_file::read(&args.data).ok().map(own).or_else(of_api)?;
        let port = name.trim().rsplit_once(':')?.1.parse().ok()?;
        Udp::bind(SocketAddr::new(address.ip(), port)).ok()
    };
    let reclaimed = if address.port() == 0 { reclaim() } else { None };
    let mut socket = reclaimed.map_or_else(|| listen_beside_tcp(address), Ok)?;
    socket.answer_from_called_address()?;
    Ok(socket)
}

/// Browsers need the same port number for TCP, so given the choice it lets TCP choose. Linux then offers one
/// that it keeps from outgoing connections, which could otherwise take it before the gateway opens.
fn listen_beside_tcp(address: SocketAddr) -> Result<Udp> {
    let choose = |_| Udp::bind(TcpListener::bind(address).ok()?.local_addr().ok()?).ok();
    let chosen = (address.port() == 0).then(|| (0..MOST_UNFIT_PORTS).find_map(choose));
    chosen.flatten().map_or_else(|| address::listen(address), Ok)
}

/// What viewers know this host as.
pub fn own_name(args: &ServerArgs, bound: SocketAddr) -> String {
    address::public_name(args.advertised().as_deref(), bound)
}

pub fn make_link(
    args: &ServerArgs,
    (stream, paid): (StreamKey, bool),
    own_name: String,
    status: &Status,
) -> Result<StreamUrl> {
    let trackers = args.trackers.clone();
    // With --domain the port is 443, where apps use TLS anyway.
    let tls = paid && args.browsers.offers_apps_tls(&own_name, status);
    let (origin, standby) = args.standby.names(own_name);
    if standby.as_ref().is_some_and(|it| it.eq_ignore_ascii_case(&origin)) {
        bail!(
            "{origin} is this server's own name: --standby or --standby-for must name the other server"
        );
    }
    let text = StreamUrl {
        standby,
        stream,
        name: None,
        origin,
        trackers,
        paid,
        tls,
        pin: None,
        edge: args.edge.edge.clone(),
        second_edge: args.edge.second_edge.clone(),
        ticket: None,
    }
    .to_string();
    text.parse().map_err(|error| anyhow!("check --advertise, --tracker and --standby: {error}"))
}
