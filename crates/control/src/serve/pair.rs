//! Keeps two servers' catalogues alike. Each calls the other every second, and after every change.
//! All that they share at first is the API's token, so one with an empty disk can catch up. See journal 1231.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use parking_lot::{Condvar, Mutex, MutexGuard};
use serde::{Deserialize, Serialize};
use swarmcast_node::clock;
use swarmcast_proto::{Instant, TimeDelta};
use swarmcast_server::gateway::ApiCaller;
use swarmcast_server::monitor::Warning;
use swarmcast_store::Seal;

use super::catalogue::Catalogue;
use super::challenge::{Challenge, Challenger};
use super::inputs::Inlet;
use super::reservations::{Reservation, Reservations, Standing};
use super::shelved::CopyNews;
use super::store::Store;
use crate::directory::Line;
use crate::survivor::SurvivorCopy;

pub const PATH: &str = "/api/pair";
const INTERVAL: Duration = Duration::from_secs(1);
/// The API waits this long for the other server. A large catalogue may take longer in the background.
const API_TIMEOUT: Duration = Duration::from_secs(3);
const LONGEST_TIMEOUT: Duration = Duration::from_secs(24);
/// After this long unheard, the other server is taken to be gone.
const SILENCE: TimeDelta = TimeDelta::secs(2);

#[derive(Serialize, Deserialize)]
struct Message {
    digest: String,
    /// Left out if the receiver seems to have the same.
    catalogue: Option<Catalogue>,
    /// The streams that have encoders or viewers, which the receiver should have running too.
    wanted: BTreeSet<String>,
    #[serde(default)]
    copies: CopyNews,
    inlets: Vec<Inlet>,
    /// The names under which the sender may be about to add a stream.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    adding: Vec<String>,
    /// In an answer, a new one. In a call, the last that the caller was given.
    challenge: Option<Challenge>,
    /// This answer does not let the caller catch up, but the next may.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    call_again: bool,
}

/// What is known of the other server.
#[derive(Clone, Default)]
pub struct Other {
    heard: Option<Instant>,
    pub wanted: BTreeSet<String>,
    pub copies: CopyNews,
    pub inlets: Vec<Inlet>,
    /// Why the last call to it failed, if it did.
    fault: Option<String>,
    /// When a call to it first failed, since it was last heard.
    away_since: Option<Instant>,
}

/// What has become of the copy that an earlier run may have left.
enum Memory {
    /// There is none with this folder's secret.
    Empty,
    Merged,
    /// The folder's secret is not known yet.
    InDoubt(Catalogue),
}

pub struct Pair {
    /// The other's `HOST:PORT`.
    pub name: String,
    pub is_standby: bool,
    store: Arc<Store>,
    seal: Seal,
    /// It lets a body be read, and proves nothing more.
    authorization: String,
    line: Line,
    challenger: Mutex<Challenger>,
    /// The last that the other server gave us.
    challenge: Mutex<Option<Challenge>>,
    adding: Reservations,
    inlets: Vec<Inlet>,
    wanted: Mutex<BTreeSet<String>>,
    copies: Mutex<CopyNews>,
    has_news: Condvar,
    other: Mutex<Other>,
    survivor: Mutex<SurvivorCopy<Catalogue>>,
    has_caught_up: AtomicBool,
}

impl Pair {
    pub fn new(
        (name, is_standby): (String, bool),
        (store, survivor): (Arc<Store>, SurvivorCopy<Catalogue>),
        token: &str,
        line: Line,
        inlets: Vec<Inlet>,
    ) -> Result<Self> {
        let derive = |context| blake3::derive_key(context, token.as_bytes());
        let (wanted, has_news, other, has_caught_up, challenge, adding) = Default::default();
        Ok(Self {
            name,
            is_standby,
            store,
            seal: Seal(derive("swarmcast pair seal")),
            authorization: format!("Pair {}", hex::encode(derive("swarmcast pair caller"))),
            line,
            challenger: Challenger::new()?.into(),
            challenge,
            adding,
            inlets,
            wanted,
            copies: Mutex::default(),
            has_news,
            other,
            survivor: survivor.into(),
            has_caught_up,
        })
    }

    /// Keeps in touch until the process ends.
    pub fn run(&self) {
        let mut timeout = API_TIMEOUT;
        loop {
            let told = self.wanted.lock().clone();
            if self.exchange(timeout).is_some() {
                timeout = API_TIMEOUT;
            } else {
                timeout = if timeout < LONGEST_TIMEOUT && self.is_heard() {
                    timeout * 2
                } else {
                    API_TIMEOUT
                };
                self.catch_up_alone();
                self.note_survival(clock::now() - SILENCE);
            }
            self.has_news.wait_while_for(&mut self.wanted.lock(), |it| *it == told, INTERVAL);
        }
    }

    /// Whether this server is known to lack nothing that the other had confirmed before it started.
    pub fn has_caught_up(&self) -> bool {
        self.has_caught_up.load(Ordering::SeqCst)
    }

    /// Does so if an earlier run had outlived the other server.
    pub fn catch_up_alone(&self) {
        if !self.has_caught_up() && matches!(self.recall(), Ok(Memory::Merged)) {
            self.has_caught_up.store(true, Ordering::SeqCst);
        }
    }

    fn survivor(&self) -> MutexGuard<'_, SurvivorCopy<Catalogue>> {
        let mut survivor = self.survivor.lock();
        if let Some(secret) = self.store.read().secret {
            survivor.identify(&secret.0, &[self.is_standby.into()]);
        }
        survivor
    }

    /// Puts on disk what an earlier run left in memory.
    fn recall(&self) -> Result<Memory> {
        let Some(copy) = self.survivor().read()? else { return Ok(Memory::Empty) };
        Ok(match copy.secret.map_or(Some(false), |it| self.store.has_secret(it)) {
            Some(true) => self.store.merge(copy).map(|()| Memory::Merged)?,
            Some(false) => Memory::Empty,
            // A folder that was emptied may be meant as a new start.
            None => Memory::InDoubt(copy),
        })
    }

    /// Takes the operator's word that the other server is lost.
    pub fn carry_on(&self) -> Result<()> {
        if self.has_caught_up() || self.exchange(API_TIMEOUT).is_some() {
            return Ok(());
        }
        if let Memory::InDoubt(copy) = self.recall()? {
            self.store.merge(copy)?;
        }
        ensure!(
            self.store.read().secret.is_some(),
            "this server has no keys, and with new ones it could never join the other; restore streams.json, or to begin anew start it once with neither --standby nor --standby-for"
        );
        self.survivor().keep(self.store.read());
        self.has_caught_up.store(true, Ordering::SeqCst);
        Ok(())
    }

    fn is_known_to_be_away(&self) -> bool {
        self.other.lock().away_since.is_some()
    }

    /// Takes in what the other server has, if that answers. Returns the names that it is adding.
    pub fn refresh(&self) -> Option<Vec<String>> {
        if self.is_known_to_be_away() { None } else { self.exchange(API_TIMEOUT) }
    }

    /// The same, after a pause of this process that `began` then. A call that was under way fails
    /// because of the pause, which says nothing of the other server.
    pub fn refresh_after_pause(&self, began: Instant) {
        let was_away = self.other.lock().away_since.is_some_and(|it| it < began);
        if !was_away {
            self.exchange(API_TIMEOUT);
        }
    }

    /// The same, before a stream is added under this `name`, so that both servers do not add one.
    pub fn reserve(&self, name: &str, caller: &ApiCaller) -> Reservation {
        self.adding.reserve(name, caller, self.is_standby, || {
            let is_contested = self.refresh()?.iter().any(|it| it == name);
            Some(Standing {
                is_contested,
                is_listed: !self.store.read().listed_as(name).is_empty(),
            })
        })
    }

    /// What both servers have, if the other answers and has something else. It waits for no disk.
    pub fn peek(&self) -> Option<Catalogue> {
        let message = (!self.is_known_to_be_away()).then(|| self.message(None, |_| false))?;
        let mut both = self.send(&message, API_TIMEOUT).ok()?.catalogue?;
        both.merge(Catalogue::clone(&self.store.read())).ok().map(|()| both)
    }

    /// Returns whether the other server's disk now has all that ours had.
    pub fn replicate(&self) -> bool {
        let began = clock::now();
        let is_copied = self.exchange(API_TIMEOUT).is_some();
        if !is_copied {
            self.note_survival(began);
        }
        is_copied
    }

    /// Does so if the other has not been heard `since` then.
    fn note_survival(&self, since: Instant) {
        let mut survivor = self.survivor();
        if self.has_caught_up() && self.other.lock().heard.is_none_or(|it| it < since) {
            survivor.keep(self.store.read());
        }
    }

    pub fn set_wanted(&self, streams: BTreeSet<String>) {
        *self.wanted.lock() = streams;
        self.has_news.notify_one();
    }

    pub fn set_copies(&self, news: CopyNews) {
        *self.copies.lock() = news;
    }

    pub fn other(&self) -> Other {
        self.other.lock().clone()
    }

    pub fn is_heard(&self) -> bool {
        self.other.lock().heard.is_some_and(|it| clock::now() - it < SILENCE * 2)
    }

    pub fn warning(&self) -> Option<Warning> {
        let (name, fault) = (&self.name, self.other.lock().fault.clone()?);
        Some(match self.has_caught_up() {
            true => Warning {
                code: "not_replicated",
                text: format!("Changes to streams do not reach the other server, {name}: {fault}."),
            },
            false => Warning {
                code: "catching_up",
                text: format!("{} It says: {fault}.", self.why_waiting()),
            },
        })
    }

    pub fn why_waiting(&self) -> String {
        format!(
            "This server serves nothing until it has caught up with the other, {}. Start that one, or if it is lost, run: swarmcast stream carry-on.",
            self.name
        )
    }

    /// Leaves each server with all that the other had. Returns the names that the other is adding.
    fn exchange(&self, timeout: Duration) -> Option<Vec<String>> {
        // The first call may leave the catalogue out, and find that the other needs it after all.
        let outcome = self.call(false, timeout).and_then(|adding| match adding {
            Some(adding) => Ok(adding),
            None => self.call(true, timeout)?.context("it is starting"),
        });
        let mut other = self.other.lock();
        other.fault = outcome.as_ref().err().map(|error| format!("{error:#}"));
        other.away_since = outcome.is_err().then(|| other.away_since.unwrap_or_else(clock::now));
        if outcome.is_err() {
            other.wanted.clear();
            other.copies.wanted.clear();
        }
        outcome.ok()
    }

    /// The same, or `None` if that takes another call.
    fn call(&self, sends_all: bool, timeout: Duration) -> Result<Option<Vec<String>>> {
        let challenge = *self.challenge.lock();
        let message = self.message(challenge, |_| sends_all);
        let mut reply = self.send(&message, timeout)?;
        *self.challenge.lock() = reply.challenge;
        let (is_copied, is_whole) =
            (sends_all || reply.digest == message.digest, !reply.call_again);
        let adding = std::mem::take(&mut reply.adding);
        if self.take_in(reply)? && is_whole && self.store.read().secret.is_some() {
            self.has_caught_up.store(true, Ordering::SeqCst);
        }
        Ok((is_copied && is_whole).then_some(adding))
    }

    fn send(&self, message: &Message, timeout: Duration) -> Result<Message> {
        let request = self.seal.close(serde_json::to_vec(message)?, &[self.is_standby.into()])?;
        let reply = (self.line)(&self.authorization, &request, timeout)?;
        self.open(&reply, Seal::id_of(&request)).context("its answer is not genuine")
    }

    /// Whether a request with this header may be the other server's.
    pub fn admits(&self, authorization: &str) -> bool {
        blake3::hash(authorization.as_bytes()) == blake3::hash(self.authorization.as_bytes())
    }

    /// Answers the other server's call, once what it brought is durable.
    pub fn answer(&self, request: &[u8]) -> Result<Vec<u8>> {
        let message = self.open(request, &[(!self.is_standby).into()]);
        let mut message =
            message.context("one of the two needs --standby, and the other --standby-for")?;
        let theirs = message.digest.clone();
        // An old catalogue undoes nothing. All else in a call counts only if that is fresh.
        message.catalogue.take().map_or(Ok(()), |it| self.store.merge(it))?;
        let is_fresh =
            self.challenger.lock().accept(clock::now(), Seal::id_of(request), message.challenge);
        let call_again = !(is_fresh && self.take_in(message)?);
        let challenge = Some(self.challenger.lock().issue(clock::now()));
        let reply = Message { call_again, ..self.message(challenge, |ours| ours != theirs) };
        let reply = serde_json::to_vec(&reply)?;
        Ok(self.seal.close(reply, Seal::id_of(request))?)
    }

    fn message(
        &self,
        challenge: Option<Challenge>,
        sends_all: impl FnOnce(&str) -> bool,
    ) -> Message {
        // In this order, a stream that is being added is in one or the other.
        let adding = self.adding.names();
        let catalogue = self.store.saved();
        let digest = catalogue.digest();
        let catalogue = sends_all(&digest).then(|| Catalogue::clone(&catalogue));
        Message {
            adding,
            challenge,
            call_again: false,
            digest,
            catalogue,
            wanted: self.wanted.lock().clone(),
            copies: self.copies.lock().clone(),
            inlets: self.inlets.clone(),
        }
    }

    fn open(&self, sealed: &[u8], context: &[u8]) -> Option<Message> {
        serde_json::from_slice(&self.seal.open(sealed, context)?).ok()
    }

    /// Takes a fresh message. Returns whether our disk now has all that our memory had.
    fn take_in(
        &self,
        Message { digest, catalogue, wanted, copies, inlets, .. }: Message,
    ) -> Result<bool> {
        catalogue.map_or(Ok(()), |it| self.store.merge(it))?;
        // Our memory may have what neither disk has, and is about to be cleared.
        let is_in_doubt = !self.has_caught_up() && matches!(self.recall()?, Memory::InDoubt(_));
        if !self.is_standby && digest == Catalogue::default().digest() {
            self.store.begin()?;
        } else if is_in_doubt {
            return Ok(false);
        }
        // From now on the other may outlive us.
        let mut survivor = self.survivor();
        survivor.clear()?;
        let mut other = self.other.lock();
        let fault = other.fault.take();
        *other =
            Other { heard: Some(clock::now()), wanted, copies, inlets, fault, away_since: None };
        Ok(true)
    }
}
