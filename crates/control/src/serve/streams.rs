//! Makes what is running, served and on disk agree with the catalogue.

use std::cell::Cell;
use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::io;
use std::sync::Arc;

use anyhow::{Context, Result};
use parking_lot::Mutex;
use swarmcast_node::{clock, tcp};
use swarmcast_proto::{Instant, Rate, TimeDelta};
use swarmcast_server::Change;
use swarmcast_server::gateway::Site;
use swarmcast_server::monitor::{Reading, Warning};
use swarmcast_store::log::{Past, PastWatch};
use swarmcast_store::rewind::Rewind;

use super::catalogue::{Catalogue, Record, Stage, StreamId};
use super::catch_up::{CatchUps, Unlevel};
use super::deletions::Deletions;
use super::host::{Host, Running};
use super::levelling::Levelling;
use super::pages;
use super::shelved::{CopyNews, Shelved};
use super::state::State;
use super::worker::{Changes, Order, Report};
use crate::bill::summary::Summary;
use crate::bill::{self, IdleBill, Ledger};
use crate::directory::Entry;
use crate::origin::dashboard::Flow;
use crate::origin::reload::Target;

/// A stream that has failed is started again after this long.
const RETRY_INTERVAL: TimeDelta = TimeDelta::secs(5);
/// How often summaries are copied to the catalogue, and so to the other server.
const SAVE_INTERVAL: TimeDelta = TimeDelta::secs(15);
/// The same while a match that is over still runs for its last viewers, since its summary looks final.
const ENDING_SAVE_INTERVAL: TimeDelta = TimeDelta::secs(1);
/// The file descriptors of a stream that is idle, and with room to spare those of one that runs.
const IDLE_DESCRIPTORS: usize = 2;
const RUNNING_DESCRIPTORS: usize = 24;

/// How the other server stands, for one stream's copy.
#[derive(Clone, Copy)]
struct Partner {
    is_heard: bool,
    /// The copy's last turn was in vain.
    is_resting: bool,
}

/// One stream that has not been removed, or whose thread has yet to end.
pub struct Stream {
    /// As it was last acted on.
    pub record: Record,
    site: Site,
    running: Option<Running>,
    levelling: Levelling,
    /// What its site was last told of that, while no origin runs to tell it.
    told_past: Option<Past>,
    /// A viewer has asked for its old video since it was last level.
    is_asked: bool,
    report: Arc<Mutex<Report>>,
    /// Why it last failed, and when.
    fault: Option<(String, Instant)>,
    /// What its site last showed: its state, and whether the other server was heard.
    shown: Option<(State, bool)>,
    /// It is added to only while the stream has no thread, which has its own.
    replay_bill: IdleBill,
    ledger: Ledger,
    /// When it was last [surveyed](Self::survey), and what it had sent by then.
    surveyed: Cell<(Instant, u64)>,
}

impl Stream {
    pub fn reading(&self) -> Option<Reading> {
        self.report.lock().reading.clone()
    }

    /// How many watch its old video, and the rate that it has sent at since the last call.
    /// While no origin runs for it, that is all that there is to read.
    pub fn survey(&self) -> (usize, Rate) {
        let (now, sent) = (clock::now(), self.ledger.counted().sent_bytes);
        let (then, before) = self.surveyed.replace((now, sent));
        (self.old_viewers(), Rate::of(sent.saturating_sub(before), now - then))
    }

    pub fn old_viewers(&self) -> usize {
        let old = self.rewind().map(Rewind::audience).unwrap_or_default();
        old.pages + old.hls_players
    }

    pub fn has_replay(&self) -> bool {
        self.rewind().is_some() && self.summary().has_begun()
    }

    pub fn summary(&self) -> Summary {
        self.record.summary()
    }

    pub fn title<'a>(&'a self, id: &'a StreamId) -> &'a str {
        self.record.title(id)
    }

    pub fn fault(&self) -> Option<&str> {
        self.fault
            .as_ref()
            .filter(|(_, at)| clock::now() - *at < RETRY_INTERVAL * 4)
            .map(|(why, _)| &why[..])
    }

    pub fn state(&self) -> State {
        State::of(&self.record, self.report.lock().is_live)
    }

    fn rewind(&self) -> Option<&Rewind> {
        self.site.objects.as_ref()?.rewind()
    }

    fn past(&self) -> &PastWatch {
        &self.site.objects.as_ref().expect("a stream's site has objects").past
    }

    /// Has it run, or else copy its folder, for a while.
    fn want(&mut self) {
        self.order(Order::Run);
        self.levelling.want();
    }

    fn tend_copy(&mut self, host: &Host, id: &StreamId, partner: Partner) {
        let Some(side) = host.args.server.standby.side() else { return };
        let (Report { copy, is_live, .. }, is_running) = {
            let report = self.report.lock();
            (Report { reading: None, ..*report }, report.reading.is_some())
        };
        if is_live {
            self.levelling.doubt();
        }
        let (bill, is_over) = (self.record.bill(), self.record.stage == Stage::Over);
        self.levelling.update(copy, bill.total().last_on_air, partner.is_resting);
        self.is_asked = !self.levelling.is_level() && (self.is_asked || self.past().take_asked());
        let may_run = is_over && self.running.is_none() && self.fault().is_none();
        if let Err(error) = self.levelling.tend((host, id), &self.report, may_run) {
            self.fail(id, &error);
        }
        let other = bill.share_of(Some(1 - side)).video_until;
        let outlasting = self.levelling.outlasting(other, partner.is_heard);
        self.past().set_outlasting(outlasting.filter(|_| is_over && bill.total().has_begun()));
        let is_unanswered = !partner.is_heard || partner.is_resting || !bill.total().has_begun();
        let past = self.levelling.past(partner.is_heard).filter(|_| !is_running);
        match (past, std::mem::replace(&mut self.told_past, past)) {
            (Some(past), told) if told != Some(past) => self.past().set(past),
            (None, _) if !is_running && is_unanswered && self.past().peek() == Past::Behind => {
                self.past().set(Past::Partial)
            }
            _ => {}
        }
    }

    /// Whether it has had video, and its folder is not known to be level with the other server's.
    fn is_unlevel(&self) -> bool {
        !self.levelling.is_level() && self.summary().has_begun()
    }

    fn order(&self, order: Order) {
        if let Some(running) = &self.running {
            running.order(order);
        }
    }

    fn fail(&mut self, id: &StreamId, error: &anyhow::Error) {
        let why = format!("{error:#}");
        if self.fault() != Some(&why) {
            tracing::warn!(
                "{}: It has failed, and will be started again: {why}",
                self.record.label(id)
            );
        }
        self.fault = Some((why, clock::now()));
    }

    /// Acts on whatever differs in its new `record`.
    fn follow(&mut self, host: &Host, id: &StreamId, record: &Record) {
        if self.record.stage == Stage::Open && record.stage > Stage::Open {
            host.encoders.remove(&id.name);
            self.order(Order::End);
            self.levelling.on_end();
            self.shown = None;
            tracing::info!("{}: It is over.", record.label(id));
        }
        if record.stage >= Stage::Removed {
            self.record.stage = record.stage;
            return;
        }
        if record.stage == Stage::Open && record.settings != self.record.settings {
            match record.settings.fixed_change(&self.record.settings) {
                Some(_) => self.order(Order::Stop),
                None => host
                    .changes_for(&record.settings)
                    .into_iter()
                    .for_each(|it| self.order(Order::Change(it))),
            }
        }
        self.shown.take_if(|_| record.settings != self.record.settings);
        self.record = record.clone();
        self.ledger.learn(&record.bill());
    }

    fn renew_site(&mut self, host: &Host, id: &StreamId) {
        let (old, past) = (self.rewind().cloned(), self.past().peek());
        self.replay_bill = IdleBill::default();
        (self.site, self.shown) = (host.site_of(id, &self.record.settings), None);
        self.past().set(past);
        self.told_past = None;
        self.rewind().zip(old).inspect(|(new, old)| new.take_ticket_count(old));
    }

    /// Collects a thread that has ended, and starts one if it should have one. Returns whether one had ended.
    fn tend(&mut self, host: &Host, id: &StreamId, changes: &Changes, partner: Partner) -> bool {
        if self.record.stage == Stage::Open
            && let Some(folder) = self.running.as_mut().and_then(Running::take_lost_folder)
        {
            let name = self.record.label(id);
            tracing::warn!("{name}: Its folder has gone, so it starts again in a new one.");
            // As it closes, the recorder would take the name for a bare folder. The restart reports any error.
            let link = host.link_of(id, &self.record.settings);
            let _ = super::host::prepare_folder(&folder, host.secret.of_stream(id), &link);
            self.order(Order::Stop);
        }
        let outcome = self.running.take_if(|it| it.is_finished()).map(Running::join);
        if let Some(outcome) = &outcome {
            *self.report.lock() = Report::default();
            self.levelling.doubt();
            self.renew_site(host, id);
            outcome.as_ref().err().inspect(|error| self.fail(id, error));
        }
        let is_due = self.fault.as_ref().is_none_or(|(_, at)| clock::now() - *at >= RETRY_INTERVAL);
        if self.record.stage == Stage::Open && self.running.is_none() && is_due {
            let created = host.store.folder(id).create().context("its folder cannot be made");
            // The catalogue says so for both servers, which an empty folder does not.
            let side = host.args.server.standby.side();
            if let Some(side) = side.filter(|_| !self.summary().has_begun()) {
                let key = swarmcast_proto::SigningKey::from_bytes(&host.secret.of_stream(id));
                swarmcast_server::SavedShare::of(&key, side).begin();
            }
            self.renew_site(host, id);
            let (site, outputs) = (&mut self.site, (self.report.clone(), self.ledger.clone()));
            match created
                .and_then(|()| host.start((id, &self.record), site, changes.clone(), outputs))
            {
                Ok(running) => self.running = Some(running),
                Err(error) => self.fail(id, &error),
            }
        }
        let hls = self.site.objects.as_ref().and_then(|it| it.hls.as_ref());
        if hls.is_some_and(|it| it.take_want()) {
            self.order(Order::Run);
        }
        self.tend_copy(host, id, partner);
        let mut step = self.replay_bill.tally.step(self.rewind().map(Rewind::stats));
        step.sent_bytes += std::mem::take(&mut self.report.lock().unbilled_bytes);
        match &self.running {
            _ if step == Summary::default() => {}
            Some(running) => running.order(Order::Bill),
            None => {
                let (folder, prices) =
                    (host.store.folder_of(id), host.args.server.dashboard.prices);
                self.replay_bill.add(step, &self.ledger, (&folder, prices));
            }
        }
        // Its site stays for as long as its thread takes to tell live viewers of the end.
        if let Some(rewind) = self.rewind().filter(|_| self.record.stage >= Stage::Removed) {
            rewind.take_down();
        }
        // A replay has no thread to be told of changes.
        if let Some(rewind) = self.rewind().filter(|_| self.shown.is_none()) {
            rewind.require_tickets(self.record.settings.tickets);
            if self.record.stage > Stage::Open && self.running.is_none() {
                rewind.archive().end();
            }
            changes
                .iter()
                .chain(&host.changes_for(&self.record.settings))
                .for_each(|it| it.apply_to(rewind));
        }
        self.record.parts.merge(&self.ledger.parts(), Summary::latest);
        outcome.is_some()
    }

    /// Brings its page and its status up to date. Returns whether they were not.
    fn show(&mut self, host: &Host, id: &StreamId, hears_partner: bool) -> io::Result<bool> {
        let state = self.state();
        if self.shown.replace((state, hears_partner)) == Some((state, hears_partner)) {
            return Ok(false);
        }
        self.site.status.describe(self.title(id), self.summary().has_begun(), state == State::Over);
        if self.report.lock().reading.is_none() || state == State::Over {
            self.site
                .status
                .set(&Reading { state: Flow::NoInput.name(), ..Reading::default() }, hears_partner);
        }
        if let Some(player) = &host.page {
            let link = host.link_of(id, &self.record.settings).to_string();
            // The page was loaded before the server had its keys.
            let in_page = swarmcast_proto::StreamUrl { pin: None, ..host.link.clone() };
            let playing = player.html()?.replace(&in_page.to_string(), &link);
            let playing = pages::playing(&playing, self.title(id));
            let has_replay = self.has_replay();
            let html = match state {
                State::Over if has_replay => crate::origin::rewind::replay_page(&playing),
                State::Over => pages::over(self.title(id)),
                _ => playing,
            };
            self.site.page = Some(player.with_html(&html, state != State::Over || has_replay)?);
        }
        host.gateway.sites().insert(&id.name, self.site.clone());
        Ok(true)
    }
}

pub struct Streams {
    pub host: Arc<Host>,
    all: BTreeMap<StreamId, Stream>,
    followed: Arc<Catalogue>,
    /// To the whole server, since it started.
    changes: Changes,
    /// The streams of which only a status is served.
    removed: BTreeSet<StreamId>,
    deletions: Deletions,
    /// Those of them whose recordings are kept, if there is another server.
    shelved: BTreeMap<StreamId, Shelved>,
    catch_ups: CatchUps,
    /// What tells this start from any other, and what the other server last said of the copying.
    run: u64,
    others_copies: CopyNews,
    front_page: String,
    saved: Instant,
    pub hears_partner: bool,
    is_stopped: bool,
}

impl Streams {
    pub fn new(host: Arc<Host>) -> Self {
        let (all, followed, changes, removed, front_page) = Default::default();
        Self {
            deletions: Deletions::start(host.store.clone(), host.secret, host.side()),
            shelved: BTreeMap::new(),
            catch_ups: CatchUps::default(),
            run: clock::wall().as_nanos() as u64,
            others_copies: CopyNews::default(),
            host,
            all,
            followed,
            changes,
            removed,
            front_page,
            saved: clock::now(),
            hears_partner: false,
            is_stopped: false,
        }
    }

    /// Those that have not been removed.
    pub fn listed(&self) -> impl Iterator<Item = (&StreamId, &Stream)> {
        self.all.iter().filter(|(_, stream)| stream.record.stage < Stage::Removed)
    }

    /// The one with this `id`, unless it has been removed.
    pub fn get(&self, id: &StreamId) -> Option<&Stream> {
        self.all.get(id).filter(|stream| stream.record.stage < Stage::Removed)
    }

    /// Call it after every change to the catalogue, and a few times a second.
    pub fn update(&mut self) -> Result<()> {
        if self.is_stopped {
            return Ok(());
        }
        let catalogue = self.host.store.read();
        let has_changed =
            !Arc::ptr_eq(&std::mem::replace(&mut self.followed, catalogue.clone()), &catalogue);
        if has_changed {
            catalogue.streams.iter().try_for_each(|(id, record)| self.follow(id, record))?;
        }
        let Self { host, all, changes, hears_partner, catch_ups, .. } = self;
        let (mut must_save, mut has_new_site) = (false, false);
        for (id, stream) in all.iter_mut() {
            let partner =
                Partner { is_heard: *hears_partner, is_resting: catch_ups.is_resting(id) };
            must_save |= stream.tend(host, id, changes, partner);
            let saved = &catalogue.streams[id];
            must_save |= saved.stage == Stage::Open
                && stream.summary().has_begun()
                && !saved.summary().has_begun();
            if catalogue.last_named(&id.name).is_some_and(|(last, _)| last == id) {
                has_new_site |= stream.show(host, id, *hears_partner)?;
            }
        }
        let count = all.len();
        all.retain(|_, it| {
            it.record.stage < Stage::Removed || it.running.is_some() || it.levelling.has_thread()
        });
        // A removed stream goes only once its threads have ended, which may be long after its record changed.
        let has_changed = has_changed || all.len() < count;
        if has_changed {
            self.shelve(&catalogue);
        }
        let has_changed = self.tend_shelved(&catalogue) || has_changed;
        self.catch_up();
        if has_changed || must_save {
            self.delete_recordings(&catalogue);
            self.show_removed(&catalogue);
        }
        if has_changed || must_save || has_new_site {
            self.show_names(&catalogue);
        }
        // Connections that are open when a stream starts stay so.
        let open = self.all.values().filter(|it| it.running.is_some()).count();
        tcp::reserve_descriptors(self.descriptors(), open * RUNNING_DESCRIPTORS);
        let is_ending = |it: &Stream| it.record.stage > Stage::Open && it.running.is_some();
        let interval =
            if self.all.values().any(is_ending) { ENDING_SAVE_INTERVAL } else { SAVE_INTERVAL };
        if must_save || clock::now() - self.saved >= interval {
            self.save_summaries();
        }
        Ok(self.show_front_page()?)
    }

    /// Keeps an eye on the recordings of those that have just been removed.
    fn shelve(&mut self, catalogue: &Catalogue) {
        for (id, record) in &catalogue.streams {
            if record.stage == Stage::Removed
                && self.is_paired()
                && !self.all.contains_key(id)
                && !self.removed.contains(id)
            {
                self.shelved.extend(Shelved::find(&self.host, id).map(|it| (id.clone(), it)));
            }
        }
    }

    /// Returns whether one that is to be deleted has been let go of.
    fn tend_shelved(&mut self, catalogue: &Catalogue) -> bool {
        let Self { host, shelved, others_copies: other, .. } = self;
        let is_kept =
            |id: &_| catalogue.streams.get(id).is_some_and(|it| it.stage == Stage::Removed);
        for id in other.wanted.iter().filter(|&id| is_kept(id) && !self.all.contains_key(id)) {
            shelved.entry(id.clone()).or_insert_with(|| Shelved::new(host, id)).levelling.want();
        }
        for (id, it) in shelved.iter_mut() {
            let copy = it.report.lock().copy;
            it.levelling.update(copy, None, self.catch_ups.is_resting(id));
            it.tend(host, id, other.particulars.get(id), is_kept(id));
        }
        let count = shelved.len();
        shelved.retain(|id, it| is_kept(id) || it.levelling.has_thread());
        shelved.len() < count
    }

    /// The matches whose folders are not known to be level with the other server's, the listed ones first.
    fn unlevel(&self) -> impl Iterator<Item = (&StreamId, &Mutex<Report>, bool)> {
        let listed = self.all.iter().filter(|(_, it)| it.is_unlevel());
        let shelved = self.shelved.iter().filter(|(_, it)| !it.is_level());
        let listed = listed.map(|(id, it)| (id, &*it.report, it.is_asked));
        listed.chain(shelved.map(|(id, it)| (id, &*it.report, false)))
    }

    /// Takes turns at those.
    fn catch_up(&mut self) {
        let unlevel = self.unlevel().filter(|_| self.hears_partner);
        let unlevel = Vec::from_iter(
            unlevel.map(|(id, report, is_asked)| (id.clone(), report.lock().copy, is_asked)),
        );
        let unlevel =
            unlevel.iter().map(|&(ref id, copy, is_asked)| Unlevel { id, copy, is_asked });
        self.catch_ups.update(clock::now(), &Vec::from_iter(unlevel));
        for id in self.catch_ups.chosen() {
            self.all.get_mut(id).into_iter().for_each(Stream::want);
            self.shelved.get_mut(id).into_iter().for_each(|it| it.levelling.want());
        }
    }

    fn is_paired(&self) -> bool {
        self.host.args.server.standby.side().is_some()
    }

    /// Whether each server's folder is known to have every recording that the other's has, if there are two.
    pub fn are_folders_level(&self) -> Option<bool> {
        let is_told = self.hears_partner && self.others_copies.run != 0;
        let is_level = is_told && self.others_copies.unlevel == 0 && self.unlevel().count() == 0;
        self.is_paired().then_some(is_level)
    }

    /// What the other server is told of the copying.
    pub fn copy_news(&self) -> CopyNews {
        let is_chosen = |id| self.catch_ups.is_chosen(id);
        let copied =
            self.shelved.iter().filter(|(id, it)| is_chosen(id) || it.levelling.has_thread());
        CopyNews {
            run: self.run,
            unlevel: self.unlevel().count(),
            wanted: self.shelved.keys().filter(|id| is_chosen(id)).cloned().collect(),
            particulars: copied.map(|(id, it)| (id.clone(), it.particulars.clone())).collect(),
        }
    }

    /// Takes what it says of that.
    pub fn hear_of_copies(&mut self, news: CopyNews) {
        if news.run != self.others_copies.run {
            self.all.values_mut().for_each(|it| it.levelling.forget());
            self.shelved.values_mut().for_each(Shelved::forget);
            self.catch_ups = CatchUps::default();
        }
        self.others_copies = news;
    }

    /// Of matches for which no origin runs. One that runs has its own.
    pub fn copy_warning(&self) -> Option<Warning> {
        let idle =
            self.listed().filter(|(_, it)| it.is_unlevel() && it.report.lock().reading.is_none());
        let listed =
            idle.filter_map(|(id, it)| Some((it.levelling.obstacle()?, it.record.label(id))));
        let shelved =
            self.shelved.iter().filter_map(|(id, it)| Some((it.obstacle()?, &id.name[..])));
        let mut by_obstacle = BTreeMap::<_, Vec<_>>::new();
        listed
            .chain(shelved)
            .for_each(|(why, name)| by_obstacle.entry(why).or_default().push(name));
        let sentence = |(why, names): (_, Vec<&str>)| {
            let which = match names.len() {
                1 => names[0].into(),
                count => format!("{} and {} more", names[0], count - 1),
            };
            format!(
                "The two servers may each lack some of the recording of {which}, because {why}."
            )
        };
        let text = Vec::from_iter(by_obstacle.into_iter().map(sentence)).join(" ");
        (self.hears_partner && !text.is_empty()).then_some(Warning { code: "not_copied", text })
    }

    fn descriptors(&self) -> usize {
        let open = self.all.values().filter(|it| it.running.is_some());
        let is_idle = open.map(|it| it.report.lock().reading.is_none());
        is_idle.map(|it| if it { IDLE_DESCRIPTORS } else { RUNNING_DESCRIPTORS }).sum()
    }

    /// Whether the process has the file descriptors for one more stream.
    pub fn has_room(&self) -> bool {
        tcp::can_reserve_descriptors(self.descriptors() + RUNNING_DESCRIPTORS)
    }

    fn follow(&mut self, id: &StreamId, record: &Record) -> io::Result<()> {
        let was_open = self.all.get(id).is_none_or(|it| it.record.stage == Stage::Open);
        if was_open && record.stage > Stage::Open && !self.removed.contains(id) {
            self.host.encoders.note_end(&self.host.secret.input_key(id));
        }
        if let Some(stream) = self.all.get_mut(id) {
            stream.follow(&self.host, id, record);
        } else if record.stage < Stage::Removed {
            if record.stage > Stage::Open
                && let Err(error) = self.host.prepare_for_replay(id, &record.settings)
            {
                tracing::warn!("{}: Its replay cannot be copied here: {error:#}", record.label(id));
            }
            let site = self.host.site_of(id, &record.settings);
            // After a crash, the bill is later than the catalogue.
            let folder = self.host.store.folder_of(id);
            let ledger = bill::open(&folder, record.bill(), self.host.args.server.standby.side())?;
            bill::begin_by_log(&ledger, &folder, &self.host.secret.stream_key(id).stream());
            let (record, report) = (record.clone(), Arc::default());
            self.all.insert(
                id.clone(),
                Stream {
                    record,
                    site,
                    running: None,
                    levelling: Levelling::default(),
                    told_past: None,
                    is_asked: false,
                    report,
                    fault: None,
                    shown: None,
                    replay_bill: IdleBill::default(),
                    surveyed: (clock::now(), ledger.counted().sent_bytes).into(),
                    ledger,
                },
            );
        }
        Ok(())
    }

    /// Leaves only a status where a removed stream was, so that whoever has its link learns that it is over.
    fn show_removed(&mut self, catalogue: &Catalogue) {
        for (id, record) in catalogue.streams.iter().filter(|(id, _)| !self.all.contains_key(id)) {
            if self.removed.insert(id.clone()) && !self.has_path(&id.name) {
                self.host.gateway.sites().insert(&id.name, self.removed_site(id, record));
            }
        }
    }

    fn removed_site(&self, id: &StreamId, record: &Record) -> Site {
        let status = self.host.objects.status.sibling(&self.host.link_of(id, &record.settings));
        status.describe(record.name(id), false, true);
        status.set(&Reading::default(), false);
        Site::removed(status)
    }

    /// Serves each name as the stream that it stands for. A link from release 0.5 has the bare name
    /// as its path, so such a stream keeps that, until it is removed and another is listed.
    fn show_names(&self, catalogue: &Catalogue) {
        let mut streams = Vec::from_iter(&catalogue.streams);
        streams.sort_by_cached_key(|(id, record)| record.precedence(id));
        let by_name = streams.into_iter().map(|(id, record)| (record.name(id), (id, record)));
        for (name, (id, record)) in BTreeMap::from_iter(by_name) {
            let site = match self.all.get(id).filter(|_| record.stage < Stage::Removed) {
                _ if self.has_path(name) => continue,
                Some(stream) => stream.site.alias(&id.name),
                None => {
                    let (id, record) = catalogue.last_named(name).unwrap_or((id, record));
                    self.removed_site(id, record)
                }
            };
            self.host.gateway.sites().insert(name, site);
        }
    }

    fn has_path(&self, path: &str) -> bool {
        self.followed.last_named(path).is_some_and(|(id, _)| self.all.contains_key(id))
    }

    fn delete_recordings(&mut self, catalogue: &Catalogue) {
        for (id, record) in &catalogue.streams {
            if record.stage == Stage::Deleted
                && !self.all.contains_key(id)
                && !self.shelved.contains_key(id)
            {
                self.deletions.order(id);
            }
        }
    }

    fn save_summaries(&mut self) {
        self.saved = clock::now();
        // A disk that fails here fails the streams too, which say so.
        let _ = self.host.store.change(|catalogue| {
            for (id, stream) in &self.all {
                if let Some(record) =
                    catalogue.streams.get_mut(id).filter(|it| it.stage < Stage::Removed)
                {
                    record.parts.merge(&stream.ledger.parts(), Summary::latest);
                }
            }
            Ok::<_, Infallible>(())
        });
    }

    fn show_front_page(&mut self) -> io::Result<()> {
        let public = self.listed().filter(|(_, stream)| stream.record.settings.public);
        let html = pages::front(
            public
                .map(|(id, it)| (it.state(), it.record.label(id), it.title(id), it.has_replay()))
                .collect(),
        );
        if let Some(player) = self.host.page.as_ref().filter(|_| html != self.front_page) {
            let page = player.with_html(&html, false)?;
            self.host.gateway.sites().update("", |site| site.page = Some(page));
            self.front_page = html;
        }
        Ok(())
    }

    /// The names of those that have encoders or viewers here, or whose turn it is to be copied.
    pub fn wanted(&self) -> BTreeSet<String> {
        let wanted = self
            .listed()
            .filter(|(id, it)| it.report.lock().is_wanted || self.catch_ups.is_chosen(id));
        wanted.map(|(id, _)| id.name.clone()).collect()
    }

    /// What trackers and relays are told.
    pub fn running(&self) -> Vec<Entry> {
        let entry = |(id, stream): (_, &Stream)| {
            let reading = stream.reading().filter(|_| stream.state() != State::Over)?;
            let figure = |name| reading.figure(name).unwrap_or(0.0);
            let audience =
                figure("viewers") - figure("old_video_viewers") + figure("queued_viewers");
            let link = self.host.link_of(id, &stream.record.settings).to_string();
            let label = Some(stream.record.label(id).into());
            Some(Entry { link, label, is_live: stream.state() == State::Live, audience })
        };
        self.listed().filter_map(entry).collect()
    }

    /// Runs those with these `names` for a while, for the other server's sake.
    pub fn run(&mut self, names: &BTreeSet<String>) {
        let wanted = self.all.iter_mut().filter(|(id, _)| names.contains(&id.name));
        wanted.for_each(|(_, stream)| stream.want());
    }

    pub fn warning(&self) -> Option<Warning> {
        let faults = self.listed().filter_map(|(id, it)| {
            Some(format!("{} has failed: {}.", it.record.label(id), it.fault()?))
        });
        let text = Vec::from_iter(faults.chain(self.deletions.faults())).join(" ");
        (!text.is_empty()).then_some(Warning { code: "stream_failed", text })
    }

    /// Closes every log, and leaves viewers waiting for a restart.
    pub fn stop(&mut self) {
        self.is_stopped = true;
        let threads =
            self.all.values_mut().flat_map(|it| [it.running.take(), it.levelling.take_thread()]);
        let threads = threads.chain(self.shelved.values_mut().map(|it| it.levelling.take_thread()));
        let threads = Vec::from_iter(threads.flatten());
        threads.iter().for_each(|it| it.order(Order::Stop));
        threads.into_iter().for_each(|it| _ = it.join());
        self.save_summaries();
    }
}

impl Target for Streams {
    fn rates(&self, _: &[Rate]) -> (Rate, Rate) {
        (self.all.values().map(|stream| stream.report.lock().rate).sum(), Rate::ZERO)
    }

    fn apply(&mut self, change: Change) -> io::Result<()> {
        match change {
            // Each stream has its own.
            Change::Bitrates(_) => return Ok(()),
            Change::EdgeBudget(budget) => {
                self.host.budget.set_edge_budget(budget);
                self.host.rewind.iter().for_each(|it| it.budget.set_edge_budget(budget));
                return Ok(());
            }
            Change::Cap(cap) => {
                self.host.port.lock().set_cap(cap);
                self.host.budget.set_cap(cap);
                self.host.rewind.iter().for_each(|it| it.budget.set_cap(cap));
            }
            _ => self.all.values().filter_map(Stream::rewind).for_each(|it| change.apply_to(it)),
        }
        self.all.values().for_each(|stream| stream.order(Order::Change(change.clone())));
        self.changes.add(change);
        Ok(())
    }
}
