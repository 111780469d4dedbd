//! Keeps two servers' catalogues alike. Each calls the other every second, and after every change.
//! All that they share at first is the API's token, so one with an empty disk can catch up. See journal 1231.

use std::collections::BTreeSet;
use std::net::Ipv4Addr;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use anyhow::{Context, Result};
use parking_lot::{Condvar, Mutex};
use serde::{Deserialize, Serialize};
use swarmcast_node::{Egress, clock};
use swarmcast_proto::{Instant, TimeDelta};
use swarmcast_server::Seal;
use swarmcast_server::monitor::Warning;

use super::catalogue::Catalogue;
use super::inputs::Inlet;
use super::store::Store;
use super::survivor::SurvivorCopy;
use crate::directory::post_sealed;

pub const PATH: &str = "/api/pair";
const INTERVAL: Duration = Duration::from_secs(1);
/// The API waits this long for the other server. A large catalogue may take longer in the background.
const API_TIMEOUT: Duration = Duration::from_secs(3);
const LONGEST_TIMEOUT: Duration = Duration::from_secs(24);
/// After this long unheard, the other server is taken to be gone.
const SILENCE: TimeDelta = TimeDelta::secs(2);
/// A call's HTTP head and its bare TCP segments, about.
const CALL_OVERHEAD_BYTES: usize = 600;

#[derive(Serialize, Deserialize)]
struct Message {
    digest: String,
    /// Left out if the receiver seems to have the same.
    catalogue: Option<Catalogue>,
    /// The streams that have encoders or viewers, which the receiver should have running too.
    wanted: BTreeSet<String>,
    inlets: Vec<Inlet>,
}

/// What is known of the other server.
#[derive(Clone, Default)]
pub struct Other {
    heard: Option<Instant>,
    pub wanted: BTreeSet<String>,
    pub inlets: Vec<Inlet>,
    /// Why the last call to it failed, if it did, and when.
    fault: Option<(String, Instant)>,
}

pub struct Pair {
    /// The other's `HOST:PORT`.
    pub name: String,
    pub is_standby: bool,
    store: Arc<Store>,
    seal: Seal,
    /// It lets a body be read, and proves nothing more.
    authorization: String,
    egress: Egress,
    inlets: Vec<Inlet>,
    wanted: Mutex<BTreeSet<String>>,
    has_news: Condvar,
    other: Mutex<Other>,
    survivor: Mutex<SurvivorCopy>,
    has_caught_up: AtomicBool,
}

impl Pair {
    pub fn new(
        (name, is_standby): (String, bool),
        (data, store): (&Path, Arc<Store>),
        token: &str,
        egress: Egress,
        inlets: Vec<Inlet>,
    ) -> Self {
        let derive = |context| blake3::derive_key(context, token.as_bytes());
        let (wanted, has_news, other, has_caught_up) = Default::default();
        Self {
            name,
            is_standby,
            store,
            seal: Seal(derive("swarmcast pair seal")),
            authorization: format!("Pair {}", hex::encode(derive("swarmcast pair caller"))),
            egress,
            inlets,
            wanted,
            has_news,
            other,
            survivor: SurvivorCopy::of(data, token).into(),
            has_caught_up,
        }
    }

    /// Keeps in touch until the process ends.
    pub fn run(&self) {
        let mut timeout = API_TIMEOUT;
        loop {
            let told = self.wanted.lock().clone();
            if self.exchange(timeout) {
                timeout = API_TIMEOUT;
            } else {
                timeout = if timeout < LONGEST_TIMEOUT && self.is_heard() {
                    timeout * 2
                } else {
                    API_TIMEOUT
                };
                if !self.has_caught_up() && self.catch_up_alone() {
                    self.has_caught_up.store(true, Ordering::SeqCst);
                }
                self.note_survival(clock::now() - SILENCE);
            }
            self.has_news.wait_while_for(&mut self.wanted.lock(), |it| *it == told, INTERVAL);
        }
    }

    /// Whether this server is known to lack nothing that the other had confirmed before it started.
    pub fn has_caught_up(&self) -> bool {
        self.has_caught_up.load(Ordering::SeqCst)
    }

    /// Returns whether an earlier run had outlived the other server, and all that it knew is now on disk.
    fn catch_up_alone(&self) -> bool {
        // A folder that was emptied may be meant as a new start.
        let copy = self.survivor.lock().read().filter(|it| it.secret == self.store.read().secret);
        copy.is_some_and(|copy| matches!(self.store.change(|ours| ours.merge(copy)), Ok(Ok(()))))
    }

    /// Takes the operator's word that the other server is lost.
    pub fn carry_on(&self) -> Result<()> {
        if !self.has_caught_up() && !self.exchange(API_TIMEOUT) {
            self.store.begin()?;
            self.survivor.lock().keep(self.store.read());
            self.has_caught_up.store(true, Ordering::SeqCst);
        }
        Ok(())
    }

    /// Takes in what the other server has, unless it is known to be away. Returns whether it did.
    pub fn refresh(&self) -> bool {
        let Other { heard, fault, .. } = self.other();
        fault.is_none_or(|(_, failed)| heard > Some(failed)) && self.exchange(API_TIMEOUT)
    }

    /// Returns whether the other server's disk now has all that ours had.
    pub fn replicate(&self) -> bool {
        let began = clock::now();
        let is_copied = self.exchange(API_TIMEOUT);
        if !is_copied {
            self.note_survival(began);
        }
        is_copied
    }

    /// Does so if the other has not been heard `since` then.
    fn note_survival(&self, since: Instant) {
        let mut survivor = self.survivor.lock();
        if self.has_caught_up() && self.other.lock().heard.is_none_or(|it| it < since) {
            survivor.keep(self.store.read());
        }
    }

    pub fn set_wanted(&self, streams: BTreeSet<String>) {
        *self.wanted.lock() = streams;
        self.has_news.notify_one();
    }

    pub fn other(&self) -> Other {
        self.other.lock().clone()
    }

    pub fn is_heard(&self) -> bool {
        self.other.lock().heard.is_some_and(|it| clock::now() - it < SILENCE * 2)
    }

    pub fn warning(&self) -> Option<Warning> {
        let (name, fault) = (&self.name, self.other.lock().fault.clone()?.0);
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

    fn exchange(&self, timeout: Duration) -> bool {
        // The first call may leave the catalogue out, and find that the other needs it after all.
        let outcome = self
            .call(false, timeout)
            .and_then(|is_copied| Ok(is_copied || self.call(true, timeout)?));
        let mut other = self.other.lock();
        other.fault = outcome.as_ref().err().map(|error| (format!("{error:#}"), clock::now()));
        if outcome.is_err() {
            other.wanted.clear();
        }
        outcome.is_ok()
    }

    /// Returns whether the other is known to have all that we had.
    fn call(&self, sends_all: bool, timeout: Duration) -> Result<bool> {
        let message = self.message(|_| sends_all);
        let request = self.seal.close(serde_json::to_vec(&message)?, &[self.is_standby.into()])?;
        self.egress.charge_datagram(
            clock::now(),
            (Ipv4Addr::UNSPECIFIED, 0).into(),
            request.len() + CALL_OVERHEAD_BYTES,
        );
        let reply = post_sealed((&self.name, PATH), &self.authorization, &request, timeout)?;
        let reply =
            self.open(&reply, Seal::id_of(&request)).context("its answer is not genuine")?;
        let is_copied = sends_all || reply.digest == message.digest;
        self.take_in(reply)?;
        self.has_caught_up.fetch_or(self.store.read().secret.is_some(), Ordering::SeqCst);
        Ok(is_copied)
    }

    /// Whether a request with this header may be the other server's.
    pub fn admits(&self, authorization: &str) -> bool {
        blake3::hash(authorization.as_bytes()) == blake3::hash(self.authorization.as_bytes())
    }

    /// Answers the other server's call, once what it brought is durable.
    pub fn answer(&self, request: &[u8]) -> Result<Vec<u8>> {
        let message = self.open(request, &[(!self.is_standby).into()]);
        let message =
            message.context("one of the two needs --standby, and the other --standby-for")?;
        let theirs = message.digest.clone();
        self.take_in(message)?;
        let reply = serde_json::to_vec(&self.message(|ours| ours != theirs))?;
        Ok(self.seal.close(reply, Seal::id_of(request))?)
    }

    fn message(&self, sends_all: impl FnOnce(&str) -> bool) -> Message {
        let catalogue = self.store.read();
        let digest = catalogue.digest();
        let catalogue = sends_all(&digest).then(|| Catalogue::clone(&catalogue));
        Message {
            digest,
            catalogue,
            wanted: self.wanted.lock().clone(),
            inlets: self.inlets.clone(),
        }
    }

    fn open(&self, sealed: &[u8], context: &[u8]) -> Option<Message> {
        serde_json::from_slice(&self.seal.open(sealed, context)?).ok()
    }

    fn take_in(&self, Message { digest, catalogue, wanted, inlets }: Message) -> Result<()> {
        if let Some(theirs) = catalogue {
            self.store.change(|ours| ours.merge(theirs))??;
        }
        if !self.is_standby && digest == Catalogue::default().digest() {
            self.store.begin()?;
        }
        // Our memory may have what neither disk has, and is about to be cleared.
        if !self.has_caught_up() {
            self.catch_up_alone();
        }
        // From now on the other may outlive us.
        let mut survivor = self.survivor.lock();
        survivor.clear()?;
        let mut other = self.other.lock();
        *other = Other { heard: Some(clock::now()), wanted, inlets, fault: other.fault.take() };
        Ok(())
    }
}
