//! `swarmcast serve`: many streams on one port, made and ended by an API.
//!
//! ```text
//! api ─▶ store ◀─▶ pair ◀─▶ the other server
//!          └─▶ streams ─▶ a worker for each, which runs what `swarmcast origin` does
//! ```

mod api;
mod args;
mod arrivals;
mod body;
mod catalogue;
mod catch_up;
mod challenge;
mod deletions;
mod description;
mod edits;
mod folders;
mod host;
mod inputs;
mod keys;
mod levelling;
#[cfg(test)]
mod model;
mod overview;
mod pages;
mod pair;
mod removed_bills;
mod requests;
mod reservations;
mod room;
mod settings;
mod shelved;
mod state;
mod store;
mod streams;
mod tickets;
mod token;
mod withdrawals;
mod worker;

use std::ffi::OsString;
use std::sync::{Arc, OnceLock};
use std::thread::{self, JoinHandle};
use std::time::Duration;

use anyhow::{Context, Result, bail};
use parking_lot::Mutex;
use swarmcast_node::WebRtc;
use swarmcast_proto::{StreamKey, StreamUrl};
use swarmcast_server::gateway::{Gateway, Page, PublicStatus};
use swarmcast_server::monitor::Reading;
use swarmcast_server::{Change, EncoderDirectory, SharedBudget};

use self::api::Api;
pub use self::args::Args;
use self::host::Host;
use self::pair::Pair;
use self::store::Store;
pub use self::store::bills_in;
use self::streams::Streams;
use crate::browsers::Renewals;
use crate::directory::{Directory, line_to};
use crate::origin::calls::Callees;
use crate::origin::cap_file::CapFile;
use crate::origin::kernel_limit::KernelLimit;
use crate::origin::reload::{self, Reloader, Target};
use crate::origin::trackers::TrackerWatch;
use crate::origin::{self, dashboard, edge};
use crate::reporter::Reporter;
use crate::signals::Stop;
use crate::status::Status;
use crate::survivor::SurvivorCopy;

/// For the fuzz targets.
pub mod internals {
    pub use super::catalogue::{Catalogue, Stage};
    pub use super::edits::Author;
    pub use super::pages::over as over_page;
    pub use super::requests::{Target, advance, put};
    pub use super::settings::Settings;
}

pub const EXAMPLE: &str = "\
Examples:
  swarmcast serve --data matches --cap 1Gbit --domain live.example.org --input rtmps://0.0.0.0:1935 --input srt://0.0.0.0:9000
  swarmcast stream add derby --data matches --title 'City v United'

Edits to cap, when-full, edge-budget, ticket-issuer and rtp in the --config file take effect on air.";

const TURN: Duration = Duration::from_millis(100);

/// `arguments` are those that `args` was parsed from.
pub fn run(args: Arc<Args>, arguments: Vec<OsString>, reread: reload::Reread) -> Result<()> {
    let (settings, stop) = (args.settings(arguments)?, Stop::for_server()?);
    let (mut front, kernel_limit) = Front::open(&args)?;
    let api = front.api.clone();
    while api.pair.as_ref().is_some_and(|pair| !pair.has_caught_up()) {
        if stop.is_asked() {
            return Ok(());
        }
        front.report(overview::catching_up)?;
        thread::sleep(TURN);
    }

    let (host, nginx) = front.host(args)?;
    let egress = front.port.lock().egress().clone();
    let agreement = settings.agree(&host.args.server, &host.secret.server_key(), &egress)?;
    api.callees.get_or_init(|| Callees(agreement.iter().map(|it| it.clone() as _).collect()));
    let mut reloader = Reloader::start((settings, agreement), reread, nginx, kernel_limit);
    let host = Arc::new(host);
    let mut memory = overview::Memory::load(&host);
    let mut streams = Streams::new(host.clone());
    streams.apply(Change::TicketIssuers(reloader.sellers()))?;
    let (data, store) = (host.args.server.data.clone(), host.store.clone());
    let withdrawn = move || withdrawals::gather(&data, &store);
    let other = host.args.server.standby.other();
    let mut trackers = TrackerWatch::start(&front.link.trackers, other, withdrawn)?;
    streams.apply(Change::TrackerPolicy(trackers.policy()))?;
    streams.hears_partner = api.pair.as_ref().is_some_and(|it| it.is_heard());
    streams.update()?;
    front.encoders.note_ready();
    let streams = api.streams.get_or_init(|| streams.into());
    api.host.get_or_init(|| host);
    front.status.note("Ready. Add a match with: swarmcast stream add NAME");
    let mut turn = || {
        let mut streams = streams.lock();
        if let Some(pair) = &api.pair {
            pair.set_copies(streams.copy_news());
            pair.set_wanted(streams.wanted());
            let other = pair.other();
            streams.run(&other.wanted);
            streams.hear_of_copies(other.copies);
            streams.hears_partner = pair.is_heard();
        }
        streams.update()?;
        trackers.update(&mut *streams);
        reloader.update(&mut *streams, &front.status);
        front.report(|| {
            let mut reading = overview::reading(&streams, &mut memory);
            trackers.read(&mut reading);
            reloader.read(&mut reading);
            reading
        })
    };
    let mut outcome = Ok(());
    while outcome.is_ok() && !stop.is_asked() {
        outcome = turn();
        thread::sleep(TURN);
    }
    streams.lock().stop();
    outcome
}

/// The server's ports, which are open before it knows of any stream.
struct Front {
    status: Status,
    reporter: Reporter,
    renewals: Renewals,
    api: Arc<Api>,
    link: StreamUrl,
    port: Arc<Mutex<WebRtc>>,
    reader: Option<JoinHandle<std::io::Error>>,
    gateway: Arc<Gateway>,
    public_status: PublicStatus,
    page: Option<Page>,
    encoders: EncoderDirectory,
}

impl Front {
    fn open(all: &Args) -> Result<(Self, KernelLimit)> {
        let args = &all.server;
        let store = Arc::new(Store::open(&args.data)?);
        let (token, is_standby) =
            (token::obtain(all.api_token.as_deref(), args)?, args.standby.is_standby());
        let (cap_file, status) =
            (CapFile::start(&args.data, args.cap), Status::start_as(args.log.log_format));
        let socket = origin::listen(args)?;
        let bound = socket.local_addr()?;
        let name = origin::own_name(args, bound);
        let link = origin::make_link(args, (StreamKey([0; 32]), true), name.clone(), &status)?;
        let mut port = WebRtc::new(socket, 0, Some(args.cap))?;
        let egress = &port.egress().clone();

        let (certificate, encoders) = (
            args.browsers.certificate(&name, args.domain.acme(&args.data))?,
            EncoderDirectory::starting(),
        );
        let (advertised, tls) = (args.advertised_host(&name), certificate.tls.as_ref());
        let context = inputs::Context { data: &args.data, is_standby, advertised, tls, egress };
        let (inlets, mut listeners) =
            inputs::listen(&all.input, &all.encoders, context, &encoders)?;
        listeners.insert(0, bound);
        let kernel_limit = KernelLimit::start(listeners, args.cap, Some(cap_file));

        // The other server may catch up from this one before this one serves.
        withdrawals::gather(&args.data, &store).trouble.map_or(Ok(()), Err)?;
        let pair = args.standby.other().map(|other| {
            let line = line_to((other.clone(), pair::PATH), egress.clone());
            let copies = (store.clone(), SurvivorCopy::of(&args.data, &token));
            Pair::new((other, is_standby), copies, &token, line, inlets.clone()).map(Arc::new)
        });
        let pair = pair.transpose()?;
        if pair.is_none() {
            store.begin()?;
            // It would lack this run's changes.
            SurvivorCopy::<catalogue::Catalogue>::of(&args.data, &token).clear()?;
        }
        let reporter = dashboard::start(&args.dashboard, egress, &status)?;
        let renewals = args.browsers.open(&mut port, &name, (&link, None), certificate, &status)?;
        let gateway = renewals
            .gateway()
            .context("the API needs that TCP port; choose another with --listen")?;
        let mut root = gateway.sites().get("").expect("a gateway begins with one site");
        let page = root.page.take();
        if page.is_none() && !args.browsers.no_page {
            status.note("No match's page will open. Run make web, and add --page web/dist.");
        }
        root.refuse_tabs();
        root.status.is_standby = is_standby;
        root.page = page.as_ref().map(|it| it.with_html(&pages::starting(), false)).transpose()?;
        let public_status = root.status.clone();
        gateway.sites().insert("", root);
        let api = Arc::new(Api {
            token,
            own_ip: bound.ip(),
            arrivals: arrivals::Arrivals::new(swarmcast_node::clock::now(), store.read()).into(),
            store,
            pair: pair.clone(),
            inlets,
            shown: Mutex::default(),
            host: OnceLock::new(),
            streams: OnceLock::new(),
            directory: OnceLock::new(),
            callees: OnceLock::new(),
        });
        gateway.set_api(api.clone());
        api.clone().watch_for_pauses();
        token::note_address(&args.data, bound)?;
        pair.into_iter().for_each(|pair| _ = swarmcast_store::vital::spawn(move || pair.run()));
        let (reader, port) = (Some(port.start_sharing()?), Arc::new(port.into()));
        Ok((
            Self {
                status,
                reporter,
                renewals,
                api,
                link,
                port,
                reader,
                gateway,
                public_status,
                page,
                encoders,
            },
            kernel_limit,
        ))
    }

    /// Call it once the server has caught up.
    fn host(&self, args: Arc<Args>) -> Result<(Host, Option<edge::NginxFile>)> {
        let (store, server) = (self.api.store.clone(), &args.server);
        let secret = store.read().secret.expect("it has caught up");
        let key = secret.server_key();
        let own = StreamUrl {
            stream: key.stream(),
            name: Some(StreamUrl::EVERY_STREAM.into()),
            ..self.link.clone()
        };
        host::prepare_folder(&server.data, secret.of_server(), &own)?;
        self.api.directory.get_or_init(|| Directory::of(&own.stream));
        let (mut objects, nginx) = edge::prepare(
            server,
            &key,
            (&server.data, &self.link),
            (edge::Paths::Named, &[]),
            &self.status,
        )?;
        objects.edge_certificate.iter().try_for_each(|it| self.gateway.show_to_edge(&it.pair))?;
        objects.status = self.public_status.clone();
        self.gateway.sites().update("", |root| root.objects = Some(objects.clone()));
        let host = Host {
            rewind: server.rewind_setup(&key, self.port.lock().egress()),
            budget: SharedBudget::new(server.cap, server.edge.edge_budget),
            store,
            secret,
            link: edge::pinned(self.link.clone(), server, &key)?,
            port: self.port.clone(),
            gateway: self.gateway.clone(),
            page: self.page.clone(),
            objects,
            encoders: self.encoders.clone(),
            args,
        };
        Ok((host, nginx))
    }

    /// Tells the operator what there is to tell, with a reading if one is due.
    fn report(&mut self, read: impl FnOnce() -> Reading) -> Result<()> {
        if let Some(reader) = self.reader.take_if(|it| it.is_finished()) {
            bail!(
                "the UDP port cannot be read: {}",
                reader.join().map_or("a panic".into(), |it| it.to_string())
            );
        }
        self.encoders.take_notices().into_iter().for_each(|it| self.status.note(it));
        self.renewals.update(&mut self.port.lock(), &self.status);
        let egress = self.port.lock().egress().clone();
        let sent = (egress.sent(), egress.cap().unwrap_or_default());
        let reading = self.reporter.update(&mut self.status, sent, &Default::default(), |_| {
            let mut reading = read();
            self.renewals.read(&mut reading);
            reading.warnings.extend(self.api.pair.as_ref().and_then(|it| it.warning()));
            reading
        });
        if let Some(reading) = reading {
            self.reporter.set_bursty(reading.figure("live_streams") == Some(0.0));
            self.public_status
                .set(&reading, self.api.pair.as_ref().is_some_and(|it| it.is_heard()));
            self.public_status.set_warnings(&reading.warnings);
            self.status.update(|_| overview::status_line(&reading));
        }
        Ok(())
    }
}
