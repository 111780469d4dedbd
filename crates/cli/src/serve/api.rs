//! The HTTP API, as `openapi.json` describes it.

use std::io;
use std::net::IpAddr;
use std::sync::{Arc, OnceLock};
use std::task::Waker;
use std::thread;
use std::time::Duration;

use parking_lot::{Mutex, MutexGuard};
use serde_json::{Value, json};
use swarmcast_node::clock;
use swarmcast_server::Ingest;
use swarmcast_server::gateway::{self, ApiRequest, ApiResponse};

use super::catalogue::{Catalogue, Stage, StreamId};
use super::edits::Author;
use super::inputs::Inlet;
use super::pair::{self, Pair};
use super::requests::{self, Answer, no_such_stream};
use super::settings::Settings;
use super::store::Store;
use super::streams::Streams;
use super::{description, tickets};
use crate::directory::{self, Directory};

const OPENAPI: &str = include_str!("openapi.json");
const OPENAPI_PATH: &str = "/api/openapi.json";
const MAX_BODY_BYTES: usize = 16 << 10;
/// A server that has caught up is serving within this many tenths of a second.
const STARTING_TENTHS: usize = 50;

pub struct Api {
    pub token: String,
    /// Callers from here are on this machine.
    pub own_ip: IpAddr,
    pub store: Arc<Store>,
    pub pair: Option<Arc<Pair>>,
    pub inlets: Vec<Inlet>,
    /// Empty until the server has caught up.
    pub streams: OnceLock<Mutex<Streams>>,
    pub directory: OnceLock<Directory>,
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
        self.route(request, body).unwrap_or_else(|error| error)
    }
}

impl Api {
    fn route(&self, request: &ApiRequest, body: &[u8]) -> Answer {
        let sealed =
            |body| ApiResponse { status: 200, media_type: "application/octet-stream", body };
        let failed = |error: anyhow::Error| ApiResponse::error(500, format!("{error:#}"));
        if let Some(pair) = self.pair.as_ref().filter(|_| request.uri.path() == pair::PATH) {
            return pair.answer(body).map(sealed).map_err(failed);
        }
        if let Some(directory) =
            self.directory.get().filter(|_| request.uri.path() == directory::PATH)
        {
            return directory.answer(body, &self.streams()?.running()).map(sealed).map_err(failed);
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
        match (&request.method[..], &path[..]) {
            ("DELETE", _) | ("POST", ["streams", _, "end"])
                if !matches!(body.trim_ascii(), b"" | b"{}") =>
            {
                Err(ApiResponse::error(400, "this takes no body"))
            }
            ("GET" | "HEAD", ["streams"]) => self.list(),
            ("GET" | "HEAD", ["streams", name]) => {
                self.catch_up()?;
                let id = self.store.read().listed_as(name).pop();
                Ok(ApiResponse::json(
                    200,
                    &self.describe(&id.ok_or_else(|| no_such_stream(name))?)?,
                ))
            }
            ("PUT", ["streams", name]) => self.put(name, body),
            ("POST", ["streams", name, "end"]) => self.end(name),
            ("DELETE", ["streams", name]) => self.remove(name, removal),
            ("POST", ["tickets"]) => {
                self.catch_up()?;
                Ok(ApiResponse::json(200, &tickets::mint(&self.streams()?.host, body)?))
            }
            ("POST", ["carry-on"]) => {
                self.pair.iter().try_for_each(|pair| pair.carry_on()).map_err(failed)?;
                self.list()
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

    /// Returns whether there is another server, which did not answer.
    fn catch_up(&self) -> Answer<bool> {
        let is_alone = self.pair.as_ref().is_some_and(|pair| !pair.refresh());
        match &self.pair {
            Some(pair) if !pair.has_caught_up() => Err(ApiResponse::error(503, pair.why_waiting())),
            _ => self.streams().map(|_| is_alone),
        }
    }

    /// The streams, once they agree with the catalogue.
    fn streams(&self) -> Answer<MutexGuard<'_, Streams>> {
        for _ in (0..STARTING_TENTHS).take_while(|_| self.streams.get().is_none()) {
            thread::sleep(Duration::from_millis(100));
        }
        let mut streams =
            self.streams.get().ok_or(ApiResponse::error(503, "the server is starting"))?.lock();
        streams.update().map_err(|error| ApiResponse::error(500, error))?;
        Ok(streams)
    }

    /// Makes a `change` durable, and tells it whether this server is alone.
    /// It also returns whether the other server has it, if there is one.
    fn commit<T>(
        &self,
        change: impl FnOnce(&mut Catalogue, bool) -> Answer<T>,
    ) -> Answer<(T, Option<bool>)> {
        let is_alone = self.catch_up()?;
        let unsaved = |error: io::Error| {
            ApiResponse::error(507, format!("the change cannot be saved: {error}"))
        };
        let outcome = self.store.change(|it| change(it, is_alone)).map_err(unsaved)??;
        Ok((outcome, self.pair.as_ref().map(|pair| pair.replicate())))
    }

    fn confirm(&self, status: u16, mut answer: Value, on_standby: Option<bool>) -> ApiResponse {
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

    fn describe(&self, id: &StreamId) -> Answer<Value> {
        let streams = self.streams()?;
        let stream =
            streams.listed().find(|(it, _)| *it == id).ok_or_else(|| no_such_stream(&id.name))?;
        Ok(description::of(stream, &streams.host, &self.inlets, self.pair.as_deref()))
    }

    fn list(&self) -> Answer {
        self.catch_up()?;
        let streams = self.streams()?;
        let describe =
            |stream| description::of(stream, &streams.host, &self.inlets, self.pair.as_deref());
        Ok(ApiResponse::json(
            200,
            &json!({ "streams": Vec::from_iter(streams.listed().map(describe)) }),
        ))
    }

    fn put(&self, name: &str, body: &[u8]) -> Answer {
        let bad = |why: String| ApiResponse::error(400, why);
        let settings = Settings::parse(body).map_err(bad)?;
        let renditions = settings.renditions().map_err(bad)?;
        Ingest::builder(renditions, Waker::noop().clone())
            .map_err(|error| bad(format!("ladder: {error}")))?;
        let is_full = self.streams.get().is_some_and(|it| !it.lock().has_room());
        if is_full && self.store.read().listed_as(name).is_empty() {
            return Err(ApiResponse::error(
                507,
                "the server may not open enough files for another stream; end some, or raise its hard limit (ulimit -Hn)",
            ));
        }
        let side = self.pair.as_ref().is_some_and(|it| it.is_standby).into();
        let author = Author { side, unix_ms: clock::wall().as_millis() as u64 };
        let ((id, status), on_standby) = self.commit(|catalogue, is_alone| {
            requests::put(catalogue, name, settings, author, is_alone)
        })?;
        Ok(self.confirm(status, self.describe(&id)?, on_standby))
    }

    fn end(&self, name: &str) -> Answer {
        let ((id, _), on_standby) =
            self.commit(|catalogue, _| requests::advance(catalogue, name, Stage::Over))?;
        Ok(self.confirm(200, self.describe(&id)?, on_standby))
    }

    fn remove(&self, name: &str, stage: Stage) -> Answer {
        let ((id, stage), on_standby) =
            self.commit(|catalogue, _| requests::advance(catalogue, name, stage))?;
        drop(self.streams()?);
        let recording =
            (stage == Stage::Removed).then(|| self.store.folder_of(&id).display().to_string());
        Ok(self.confirm(
            200,
            json!({ "name": name, "state": "removed", "recording": recording }),
            on_standby,
        ))
    }
}
