//! The HTTP API, as `openapi.json` describes it.

use std::io::{self, ErrorKind};
use std::net::IpAddr;
use std::sync::{Arc, OnceLock};
use std::task::Waker;
use std::thread;
use std::time::Duration;

use parking_lot::{Mutex, MutexGuard};
use serde_json::{Value, json};
use swarmcast_node::clock;
use swarmcast_server::Ingest;
use swarmcast_server::gateway::{self, ApiCaller, ApiRequest, ApiResponse};

use super::arrivals::Arrivals;
use super::catalogue::{Catalogue, Record, Stage, StreamId};
use super::edits::Author;
use super::host::Host;
use super::inputs::Inlet;
use super::pair::{self, Pair};
use super::requests::{self, Answer, Target, no_such_stream};
use super::reservations::Reservation;
use super::settings::Settings;
use super::store::Store;
use super::streams::{Stream, Streams};
use super::{deletions, description, tickets};
use crate::directory::{self, Directory};
use crate::origin::agreement;
use crate::origin::calls::Callees;

const OPENAPI: &str = include_str!("openapi.json");
const OPENAPI_PATH: &str = "/api/openapi.json";
const MAX_BODY_BYTES: usize = 16 << 10;
/// A server that has caught up is serving within this many tenths of a second.
const STARTING_TENTHS: usize = 50;
/// Less than the other server waits for an answer.
const UPDATE_WAIT: Duration = Duration::from_secs(1);

pub struct Api {
    pub token: String,
    /// Callers from here are on this machine.
    pub own_ip: IpAddr,
    pub store: Arc<Store>,
    pub arrivals: Mutex<Arrivals>,
    pub pair: Option<Arc<Pair>>,
    pub inlets: Vec<Inlet>,
    /// The catalogue as it was when the other server was last answered.
    pub shown: Mutex<Arc<Catalogue>>,
    /// These are empty until the server has caught up.
    pub host: OnceLock<Arc<Host>>,
    pub streams: OnceLock<Mutex<Streams>>,
    pub directory: OnceLock<Directory>,
    /// What answers the other server about settings, once this one has caught up.
    pub callees: OnceLock<Callees>,
}

/// A change that is on disk, and how it left its stream.
struct Committed {
    id: StreamId,
    record: Record,
    /// The HTTP status.
    status: u16,
    /// Whether the other server has it, if there is one.
    on_standby: Option<bool>,
}

fn too_late() -> ApiResponse {
    ApiResponse::error(
        503,
        "this waited too long, and has changed nothing; see whether a server was paused, or its disk has stalled",
    )
}

impl gateway::Api for Api {
    fn admit(&self, request: &ApiRequest) -> Answer<usize> {
        let (scheme, token) = request.authorization.split_once(' ').unwrap_or_default();
        // Hashes compare in constant time.
        let has_token = scheme.eq_ignore_ascii_case("bearer")
            && blake3::hash(token.trim().as_bytes()) == blake3::hash(self.token.as_bytes());
        let is_private =
            request.is_private || request.peer.is_loopback() || request.peer == self.own_ip;
        match (request.uri.path(), &self.pair) {
            (OPENAPI_PATH, _) => Err(ApiResponse {
                status: 200,
                media_type: "application/json",
                body: OPENAPI.into(),
            }),
            (pair::PATH, Some(pair)) if pair.admits(&request.authorization) => {
                Ok(directory::MAX_MESSAGE_BYTES)
            }
            (pair::PATH, Some(_)) => {
                Err(ApiResponse::error(401, "its --api-token is not the same as this one's"))
            }
            (pair::PATH, None) => {
                Err(ApiResponse::error(404, "it has neither --standby nor --standby-for"))
            }
            (directory::PATH, _) => match self.directory.get() {
                Some(directory) if directory.admits(&request.authorization) => Ok(MAX_BODY_BYTES),
                Some(_) => Err(ApiResponse::error(401, "the link is another server's")),
                None => Err(ApiResponse::error(503, "it is catching up")),
            },
            (agreement::PATH, _) => match self.callees.get() {
                Some(callees) => callees.admit(request),
                None => Err(ApiResponse::error(503, "it is catching up")),
            },
            _ if !is_private => Err(ApiResponse::error(
                403,
                "others can read a token that is sent by plain HTTP; use https://, or call from the server's own machine",
            )),
            _ if !has_token => Err(ApiResponse::error(
                401,
                "this needs the server's token, as Authorization: Bearer TOKEN",
            )),
            _ => Ok(MAX_BODY_BYTES),
        }
    }

    fn respond(&self, request: &ApiRequest, body: &[u8]) -> ApiResponse {
        match self.callees.get().filter(|_| request.uri.path() == agreement::PATH) {
            Some(callees) => callees.respond(request, body),
            None => self.route(request, body).unwrap_or_else(|error| error),
        }
    }

    fn is_behind(&self) -> bool {
        self.pair.is_some() && self.arrivals.lock().is_behind(clock::now())
    }
}

impl Api {
    pub fn watch_for_pauses(self: Arc<Self>) {
        // Each has a thread, since a wait for the other server is no pause.
        for step in [|api: &Self| drop(api.look()), Self::catch_up_after_a_pause] {
            let api = self.clone();
            swarmcast_store::vital::spawn(move || {
                loop {
                    step(&api);
                    thread::sleep(Duration::from_millis(100));
                }
            });
        }
    }

    fn catch_up_after_a_pause(&self) {
        let Some(streams) = self.streams.get().filter(|_| gateway::Api::is_behind(self)) else {
            return;
        };
        self.look();
        let Arrivals { paused_at, held_until, .. } = *self.arrivals.lock();
        self.pair.iter().for_each(|pair| pair.refresh_after_pause(paused_at));
        if self.host().is_ok() && streams.lock().update().is_ok() {
            self.arrivals.lock().caught_up_for = held_until;
        }
    }

    /// Just after a pause, the other server may seem to be away when it is not.
    fn wait_while_behind(&self) {
        while gateway::Api::is_behind(self) {
            thread::sleep(Duration::from_millis(10));
        }
    }

    /// It waits out a pause's backlog, so that the caller's next request is not taken for part of that.
    /// Returns the `caller` too, with the time that it may have spent in that pause counted.
    fn on_arrival(&self, caller: &ApiCaller) -> (Arc<Catalogue>, ApiCaller) {
        let catalogue = self.look();
        let arrivals = self.arrivals.lock();
        let (backlog_end, waited) = (arrivals.held_until, arrivals.longest_wait(clock::now()));
        drop(arrivals);
        let caller = caller.having_waited(Duration::from_secs_f64(waited.as_secs_f64()));
        thread::sleep(clock::until(backlog_end));
        (catalogue, caller)
    }

    fn look(&self) -> Arc<Catalogue> {
        let mut arrivals = self.arrivals.lock();
        // In this order, a pause between the two is seen.
        let current = self.store.read();
        arrivals.look(clock::now(), current)
    }

    fn route(&self, request: &ApiRequest, body: &[u8]) -> Answer {
        let caller = &request.caller;
        let sealed =
            |body| ApiResponse { status: 200, media_type: "application/octet-stream", body };
        let failed = |error: anyhow::Error| ApiResponse::error(500, format!("{error:#}"));
        if let Some(pair) = self.pair.as_ref().filter(|_| request.uri.path() == pair::PATH) {
            let answer = pair.answer(body);
            self.show_changes();
            return answer.map(sealed).map_err(failed);
        }
        if let Some(directory) =
            self.directory.get().filter(|_| request.uri.path() == directory::PATH)
        {
            return directory
                .answer(body, &self.streams(caller)?.running())
                .map(sealed)
                .map_err(failed);
        }
        let path = Vec::from_iter(request.uri.path().trim_end_matches('/').split('/').skip(2));
        let removal = match (&request.method[..], request.uri.query().unwrap_or_default()) {
            (_, "") | ("DELETE", "recording=keep") => Stage::Removed,
            ("DELETE", "recording=delete") => Stage::Deleted,
            _ => {
                return Err(ApiResponse::error(
                    400,
                    "the only query is recording=keep or recording=delete, for DELETE",
                ));
            }
        };
        let came_early = self.pair.as_ref().is_some_and(|it| !it.has_caught_up());
        let arrive = |name| {
            let (catalogue, caller) = self.on_arrival(caller);
            (Target::new(name, &catalogue).came_early(came_early), caller)
        };
        match (&request.method[..], &path[..]) {
            ("DELETE", _) | ("POST", ["streams", _, "end"])
                if !matches!(body.trim_ascii(), b"" | b"{}") =>
            {
                Err(ApiResponse::error(400, "this takes no body"))
            }
            ("GET" | "HEAD", ["streams"]) => self.list(caller),
            ("GET" | "HEAD", ["streams", name]) => self.show(name, caller),
            ("PUT", ["streams", name]) => {
                let (target, caller) = arrive(name);
                self.put(&target.look_up_name(|id| self.store.name_of_folder(id)), body, &caller)
            }
            ("POST", ["streams", name, "end"]) => {
                let (target, caller) = arrive(name);
                self.end(&target, &caller)
            }
            ("DELETE", ["streams", name]) => {
                let (target, caller) = arrive(name);
                self.remove(&target, removal, &caller)
            }
            ("POST", ["tickets"]) => self.sell(body),
            ("POST", ["carry-on"]) => {
                let refused = |error| ApiResponse::error(409, format!("{error:#}"));
                self.pair.iter().try_for_each(|pair| pair.carry_on()).map_err(refused)?;
                self.list(caller)
            }
            (
                method,
                ["streams" | "tickets" | "carry-on"] | ["streams", _] | ["streams", _, "end"],
            ) => Err(ApiResponse::error(
                405,
                format!("this path does not take {method}; see {OPENAPI_PATH}"),
            )),
            _ => Err(ApiResponse::error(404, format!("there is no such path; see {OPENAPI_PATH}"))),
        }
    }

    /// Once the other server has confirmed a change, this one's pages show it. That holds even if
    /// it came in the answer to a call of our own.
    fn show_changes(&self) {
        let catalogue = self.store.read();
        if *self.shown.lock() != catalogue {
            let streams = self.streams.get().and_then(|it| it.try_lock_for(UPDATE_WAIT));
            let _ = streams.map(|mut it| it.update());
            *self.shown.lock() = catalogue;
        }
    }

    /// Takes in what the other server has.
    fn catch_up(&self) -> Answer<&Host> {
        self.pair.as_ref().and_then(|pair| pair.refresh());
        self.host()
    }

    /// It is refused until the server has caught up.
    fn host(&self) -> Answer<&Host> {
        if let Some(pair) = self.pair.as_ref().filter(|it| !it.has_caught_up()) {
            return Err(ApiResponse::error(503, pair.why_waiting()));
        }
        for _ in (0..STARTING_TENTHS).take_while(|_| self.host.get().is_none()) {
            thread::sleep(Duration::from_millis(100));
        }
        Ok(self.host.get().ok_or(ApiResponse::error(503, "the server is starting"))?)
    }

    /// The streams, once they agree with the catalogue.
    fn streams(&self, caller: &ApiCaller) -> Answer<MutexGuard<'_, Streams>> {
        self.host()?;
        let mut streams =
            self.streams.wait().try_lock_until(caller.deadline).ok_or_else(too_late)?;
        streams.update().map_err(|error| ApiResponse::error(500, error))?;
        Ok(streams)
    }

    /// Makes a `change` to one stream durable, unless its `caller` has gone by then.
    /// Nothing after this may end in a refusal.
    fn commit(
        &self,
        caller: &ApiCaller,
        change: impl FnOnce(&mut Catalogue) -> Answer<(StreamId, u16)>,
    ) -> Answer<Committed> {
        let unsaved = |error: io::Error| match error.kind() {
            ErrorKind::TimedOut => too_late(),
            _ => ApiResponse::error(507, format!("the change cannot be saved: {error}")),
        };
        let change = |catalogue: &mut Catalogue| {
            change(catalogue).map(|(id, status)| (catalogue.streams[&id].clone(), id, status))
        };
        let (record, id, status) =
            self.store.change_if(|| caller.is_waiting(), change).map_err(unsaved)??;
        let on_standby = self.pair.as_ref().map(|pair| pair.replicate());
        Ok(Committed { id, record, status, on_standby })
    }

    fn confirm(
        &self,
        &Committed { status, on_standby, .. }: &Committed,
        mut answer: Value,
    ) -> ApiResponse {
        answer["on_standby"] = on_standby.into();
        if let Some(pair) = self.pair.as_ref().filter(|_| on_standby == Some(false)) {
            answer["warning"] = format!(
                "This is saved here, but not on the other server, {}. It will be copied once that answers.",
                pair.name
            )
            .into();
        }
        ApiResponse::json(status, &answer)
    }

    /// Confirms a change with its stream's description, even if another request has removed that since.
    fn confirm_stream(&self, host: &Host, change: &Committed, caller: &ApiCaller) -> ApiResponse {
        let streams = self.streams(caller);
        let stream = streams.as_ref().ok().and_then(|it| it.get(&change.id));
        let Record { summaries, parts, .. } =
            stream.map_or(&change.record, |it| &it.record).clone();
        let record = &Record { summaries, parts, ..change.record.clone() };
        self.confirm(change, self.describe(host, (&change.id, record, stream)))
    }

    fn describe(&self, host: &Host, stream: (&StreamId, &Record, Option<&Stream>)) -> Value {
        description::of(stream, host, &self.inlets, self.pair.as_deref())
    }

    fn show(&self, name: &str, caller: &ApiCaller) -> Answer {
        self.wait_while_behind();
        let (host, id) = (self.catch_up()?, self.store.read().listed_as(name).pop());
        let streams = self.streams(caller)?;
        let found = id.as_ref().and_then(|id| Some((id, streams.get(id)?)));
        let (id, stream) = found.ok_or_else(|| no_such_stream(name))?;
        Ok(ApiResponse::json(200, &self.describe(host, (id, &stream.record, Some(stream)))))
    }

    fn list(&self, caller: &ApiCaller) -> Answer {
        let (before, _) = self.on_arrival(caller);
        let on_standby = self.pair.as_ref().map(|pair| pair.refresh().is_some());
        let (host, streams) = (self.host()?, self.streams(caller)?);
        let mut all = Vec::from_iter(streams.listed());
        all.sort_by_key(|&(id, it)| it.record.name(id));
        let new = all.iter().filter(|(id, _)| !before.streams.contains_key(id));
        let new = Vec::from_iter(new.map(|(id, _)| id.in_full()));
        let all = all.into_iter().map(|(id, it)| self.describe(host, (id, &it.record, Some(it))));
        let all = Vec::from_iter(all);
        let answer = json!({ "streams": all, "added_meanwhile": new, "on_standby": on_standby });
        Ok(ApiResponse::json(200, &answer))
    }

    /// A ticket changes nothing, so it waits for no disk.
    fn sell(&self, body: &[u8]) -> Answer {
        self.wait_while_behind();
        let host = self.host().or_else(|_| self.catch_up())?;
        let both = self.pair.as_ref().and_then(|pair| pair.peek());
        let catalogue = both.map_or_else(|| self.store.read(), Arc::new);
        Ok(ApiResponse::json(200, &tickets::mint(host, &catalogue, body)?))
    }

    fn put(&self, target: &Target, body: &[u8], caller: &ApiCaller) -> Answer {
        let bad = |why: String| ApiResponse::error(400, why);
        let settings = Settings::parse(body).map_err(bad)?;
        let renditions = settings.renditions().map_err(bad)?;
        Ingest::builder(renditions, Waker::noop().clone())
            .map_err(|error| bad(format!("ladder: {error}")))?;
        loop {
            if let Some(answer) = self.try_to_put(target, settings.clone(), caller)? {
                return Ok(answer);
            }
        }
    }

    /// Returns `None` if the name fell free while the other server may be adding it.
    fn try_to_put(
        &self,
        target: &Target,
        settings: Settings,
        caller: &ApiCaller,
    ) -> Answer<Option<ApiResponse>> {
        let reservation = self.pair.as_ref().map(|pair| pair.reserve(target.name, caller));
        let (host, is_full) = (self.host()?, !self.streams(caller)?.has_room());
        if is_full && self.store.read().listed_as(target.name).is_empty() {
            return Err(ApiResponse::error(
                507,
                "the server may not open enough files for another stream; end some, or raise its hard limit (ulimit -Hn)",
            ));
        }
        let side = self.pair.as_ref().is_some_and(|it| it.is_standby).into();
        let is_alone = matches!(reservation, Some(Reservation::Alone));
        let author = Author { side, unix_ms: clock::wall().as_millis() as u64, is_alone };
        let mut fell_free = false;
        let change = self.commit(caller, |catalogue| {
            let (id, status) = requests::put(catalogue, target, settings, author)?;
            let record = &catalogue.streams[&id];
            if status == 201 && matches!(reservation, Some(Reservation::Contested)) {
                fell_free = true;
                return Err(too_late());
            }
            if status == 201
                && !record.settings.tickets
                && self.store.folder_for(&id, record).is_paid()
            {
                let why = "tickets: its recording is of a paid match; give it as before";
                return Err(ApiResponse::error(409, why));
            }
            Ok((id, status))
        });
        if fell_free {
            return Ok(None);
        }
        let change = change?;
        if change.status == 201 {
            self.arrivals.lock().note_added(&change.id, &change.record);
        }
        Ok(Some(self.confirm_stream(host, &change, caller)))
    }

    fn end(&self, target: &Target, caller: &ApiCaller) -> Answer {
        let host = self.catch_up()?;
        let change = self.commit(caller, |it| match it.listed_as(target.name).is_empty() {
            true => Err(no_such_stream(target.name)),
            false => Ok((requests::advance(it, target, Stage::Over)?, 200)),
        })?;
        Ok(self.confirm_stream(host, &change, caller))
    }

    fn remove(&self, target: &Target, stage: Stage, caller: &ApiCaller) -> Answer {
        let host = self.catch_up()?;
        let change = self.commit(caller, |catalogue| {
            let id = requests::advance(catalogue, target, stage)?;
            if stage == Stage::Deleted {
                let owned = deletions::check(&self.store, &id, &host.secret, host.side());
                owned.map_err(|error| ApiResponse::error(409, error))?;
            }
            Ok((id, 200))
        })?;
        drop(self.streams(caller));
        let Committed { id, record, .. } = &change;
        let recording = (record.stage == Stage::Removed)
            .then(|| self.store.folder_of(id).display().to_string());
        let (name, id) = (record.name(id), id.in_full());
        let answer = json!({ "name": name, "id": id, "state": "removed", "recording": recording });
        Ok(self.confirm(&change, answer))
    }
}
