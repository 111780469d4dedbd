//! What all of a server's streams share, and giving one more its part of each.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::mpsc::{self, Sender};
use std::task::Waker;
use std::thread::{self, JoinHandle};

use anyhow::{Result, anyhow, ensure};
use parking_lot::Mutex;
use swarmcast_node::{StreamTag, WebRtc};
use swarmcast_proto::connection::ORIGIN_CONNECTIONS;
use swarmcast_proto::{StreamUrl, TicketPolicy};
use swarmcast_server::gateway::{Gateway, Hls, HlsAuthority, Objects, Page, Site};
use swarmcast_server::{CatchUpServer, Change, EncoderDirectory, Encoders, SharedBudget};
use swarmcast_store::key_file;
use swarmcast_store::log::{DataFolder, create_durably};

use super::Args;
use super::catalogue::{Record, StreamId};
use super::keys::ServerSecret;
use super::settings::Settings;
use super::store::Store;
use super::worker::{Changes, Order, Report, Worker};
use crate::bill::Ledger;
use crate::origin::{self, rewind};
use crate::{link_file, log};

pub struct Host {
    pub args: Arc<Args>,
    pub store: Arc<Store>,
    pub secret: ServerSecret,
    /// A paid stream's link, but for its key and its name.
    pub link: StreamUrl,
    pub port: Arc<Mutex<WebRtc>>,
    pub gateway: Arc<Gateway>,
    /// The player, set to play `link`.
    pub page: Option<Page>,
    pub objects: Objects,
    pub encoders: EncoderDirectory,
    pub budget: SharedBudget,
    pub rewind: Option<rewind::Setup>,
}

/// A handle on a stream's thread.
pub struct Running {
    orders: Sender<Order>,
    waker: Waker,
    encoders: Encoders,
    thread: JoinHandle<Result<()>>,
    folder: Option<PathBuf>,
}

impl Running {
    pub fn order(&self, order: Order) {
        let _ = self.orders.send(order);
        self.waker.wake_by_ref();
    }

    /// Its folder, once, if that has been moved or deleted. No tool would find what it records.
    pub fn take_lost_folder(&mut self) -> Option<PathBuf> {
        self.folder.take_if(|it| matches!(it.join("link").try_exists(), Ok(false)))
    }

    pub fn is_finished(&self) -> bool {
        self.thread.is_finished()
    }

    pub fn join(self) -> Result<()> {
        let outcome = self.thread.join().unwrap_or_else(|_| Err(anyhow!("its thread panicked")));
        self.encoders.hang_up();
        outcome
    }
}

impl Host {
    /// It is 0 for the first server, and 1 for the standby.
    pub fn side(&self) -> usize {
        self.args.server.standby.is_standby().into()
    }

    pub fn link_of(&self, id: &StreamId, settings: &Settings) -> StreamUrl {
        StreamUrl {
            stream: self.secret.stream_key(id).stream(),
            name: Some(id.name.clone()),
            paid: settings.tickets,
            tls: settings.tickets && self.link.tls,
            pin: self.link.pin.filter(|_| settings.tickets),
            edge: self.link.edge.as_ref().map(|edge| format!("{edge}/{}", id.name)),
            second_edge: self.link.second_edge.as_ref().map(|edge| format!("{edge}/{}", id.name)),
            ..self.link.clone()
        }
    }

    /// A stream's site, with no page yet, and no node for tabs to call.
    pub fn site_of(&self, id: &StreamId, settings: &Settings) -> Site {
        let link = &self.link_of(id, settings);
        let mut site = Site::default();
        site.status = self.objects.status.sibling(link);
        site.status.serves_hls = self.args.server.edge.hls;
        let objects = site.objects.insert(self.objects.sibling(site.status.clone()));
        self.args.server.standby.await_backfill(&objects.past);
        objects.hls = site.status.serves_hls.then(|| {
            let admission = HlsAuthority::of(&self.secret.server_key());
            Hls::new(
                link,
                &self.secret.stream_key(id),
                admission,
                &self.store.folder_of(id),
                objects.past.clone(),
            )
        });
        if let Some(setup) = &self.rewind {
            let tickets = TicketPolicy { required: link.paid, ..TicketPolicy::default() };
            let (key, folder) = (self.secret.stream_key(id), self.store.folder_of(id));
            objects.set_rewind(setup.open(
                key,
                Some(&id.name),
                (&folder, objects.past.clone()),
                tickets,
            ));
        }
        site
    }

    /// A stream that ended while this server was away has no folder here, for the copy of its recording.
    pub fn prepare_for_replay(&self, id: &StreamId, settings: &Settings) -> Result<()> {
        let folder = self.store.folder(id);
        if folder.path().exists() || self.args.server.standby.other().is_none() {
            return Ok(());
        }
        folder.create()?;
        prepare_folder(folder.path(), self.secret.of_stream(id), &self.link_of(id, settings))
    }

    /// What a running stream must be told of its `settings`.
    pub fn changes_for(&self, settings: &Settings) -> Vec<Change> {
        let competition = settings.competition.iter().map(|it| self.secret.competition_key(it));
        let of_all = [self.secret.server_key(), self.secret.all_streams_key()];
        let groups = competition.chain(of_all).map(|key| key.stream());
        vec![
            Change::Bitrates(settings.bitrates().unwrap_or_default()),
            Change::TicketGroups(groups.collect()),
        ]
    }

    pub fn start(
        &self,
        (id, record): (&StreamId, &Record),
        site: &mut Site,
        mut changes: Changes,
        (report, ledger): (Arc<Mutex<Report>>, Ledger),
    ) -> Result<Running> {
        let link = self.link_of(id, &record.settings);
        prepare_folder(&self.store.folder_of(id), self.secret.of_stream(id), &link)?;
        let mut socket = self.port.lock().share(StreamTag::of(&link.stream), ORIGIN_CONNECTIONS)?;
        site.accept_tabs(&mut socket);
        let (waker, (orders, to_obey)) = (socket.beneath().waker(), mpsc::channel());
        let encoders = Encoders::waking(waker.clone());
        self.changes_for(&record.settings).into_iter().for_each(|it| changes.add(it));
        let worker = Worker {
            args: self.args.clone(),
            settings: record.settings.clone(),
            key: self.secret.stream_key(id),
            server_key: self.secret.server_key(),
            folder: self.store.folder_of(id),
            objects: site.objects.clone().expect("a stream's site has objects"),
            encoders: encoders.clone(),
            budget: self.budget.clone(),
            changes,
            orders: to_obey,
            report,
            ledger,
        };
        let name = record.label(id).to_owned();
        let thread = thread::Builder::new().name(name.clone()).spawn(move || {
            log::set_stream(name);
            worker.run(socket)
        })?;
        self.encoders.insert(&id.name, &self.secret.input_key(id), encoders.clone());
        Ok(Running { orders, waker, encoders, thread, folder: Some(self.store.folder_of(id)) })
    }

    /// Has a thread level the folder of a stream that is over with the other server's, until it is stopped.
    pub fn start_catch_up(&self, id: &StreamId, report: Arc<Mutex<Report>>) -> Result<Running> {
        let (key, folder) = (self.secret.stream_key(id), self.store.folder_of(id));
        let mut socket = self.port.lock().share(StreamTag::of(&key.stream()), 0)?;
        let (waker, (orders, to_obey)) = (socket.beneath().waker(), mpsc::channel());
        let (args, budget) = (self.args.clone(), self.budget.clone());
        let thread = thread::Builder::new().name(id.name.clone()).spawn(move || {
            ensure!(link_file::path(&folder).exists(), "its folder has gone");
            let log = origin::open_log(&args.server, DataFolder::lock(&folder)?, &key)?;
            let found = args.server.standby.find(socket.beneath().local_addr()?);
            let partner = found.expect("only one of a pair catches up").0.address;
            let mut server = CatchUpServer::new(log, &key, (socket, partner), &budget)?;
            let mut sent = 0;
            while !to_obey.try_iter().any(|it| matches!(it, Order::Stop)) {
                let (copy, mut report) = (server.turn()?, report.lock());
                report.copy = copy;
                report.unbilled_bytes +=
                    server.sent() - std::mem::replace(&mut sent, server.sent());
            }
            Ok(())
        })?;
        Ok(Running {
            orders,
            encoders: Encoders::waking(waker.clone()),
            waker,
            thread,
            folder: None,
        })
    }
}

/// Gives a `folder` the files by which `ticket`, `verify` and `export` know it.
pub fn prepare_folder(folder: &Path, secret: [u8; 32], link: &StreamUrl) -> Result<()> {
    create_durably(folder)?;
    let path = folder.join("key");
    let key = key_file::load(&path)?.map_or_else(|| key_file::store(&path, secret), Ok)?;
    ensure!(
        key.stream() == link.stream,
        "{} has another stream's key; move it away",
        folder.display()
    );
    if !link_file::read(folder).is_ok_and(|it| it == *link) {
        link_file::write(folder, link)?;
    }
    Ok(())
}
