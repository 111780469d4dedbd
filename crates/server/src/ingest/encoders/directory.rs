//! Which stream an encoder is for, by the key or the stream id that it shows to a listener.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use parking_lot::RwLock;
use swarmcast_rtmp::Error;

use super::{Claim, Encoders};
use crate::ingest::operator::Operator;

/// What a backup encoder calls itself.
const BACKUP: &str = "backup";

/// The streams that listeners take encoders for. Clones share them.
#[derive(Clone, Default)]
pub struct EncoderDirectory {
    /// Each stream's key and encoders, by its name. One with no name takes any stream id.
    streams: Arc<RwLock<HashMap<String, (String, Encoders)>>>,
    /// The hashes of the keys of streams that have been ended.
    ended: Arc<RwLock<HashSet<blake3::Hash>>>,
    is_starting: Arc<AtomicBool>,
    pub(in crate::ingest) operator: Operator,
}

impl EncoderDirectory {
    /// One that calls no key wrong until it [has all its streams](Self::note_ready).
    pub fn starting() -> Self {
        Self { is_starting: Arc::new(true.into()), ..Self::default() }
    }

    /// A key that it does not know is wrong from now on.
    pub fn note_ready(&self) {
        self.is_starting.store(false, Ordering::SeqCst);
    }

    /// For a listener that has one stream, whatever encoders call it.
    pub(in crate::ingest) fn of_one(key: &str, encoders: Encoders, operator: Operator) -> Self {
        let directory = Self { operator, ..Self::default() };
        directory.insert("", key, encoders);
        directory
    }

    /// Encoders that show `key` are now these `encoders`.
    pub fn insert(&self, name: &str, key: &str, encoders: Encoders) {
        self.streams.write().insert(name.into(), (key.into(), encoders));
    }

    /// Encoders of this stream are refused from now on.
    pub fn remove(&self, name: &str) {
        self.streams.write().remove(name);
    }

    /// Encoders that show this `key` are told that their match has been ended.
    pub fn note_end(&self, key: &str) {
        let keys = [key.into(), Self::backup_key(key)];
        self.ended.write().extend(keys.map(|it| blake3::hash(it.as_bytes())));
    }

    /// News of refusals, in sentences for the operator.
    pub fn take_notices(&self) -> Vec<String> {
        self.operator.take_notices()
    }

    /// What a backup encoder shows in place of this RTMP key.
    pub fn backup_key(key: &str) -> String {
        format!("{key}-{BACKUP}")
    }

    /// What a backup encoder gives in place of this SRT stream id.
    pub fn backup_stream_id(name: &str) -> String {
        format!("{name}/{BACKUP}")
    }

    pub(in crate::ingest) fn by_key(&self, shown: &[u8]) -> Result<Claim, Error> {
        // Asked first, since the last stream may be added while we look.
        let is_starting = self.is_starting.load(Ordering::SeqCst);
        // Hashes are compared in constant time.
        let shown = blake3::hash(shown);
        let is_shown = |key: &str| blake3::hash(key.as_bytes()) == shown;
        let claim = self.streams.read().values().find_map(|(key, encoders)| {
            let is_backup = is_shown(&Self::backup_key(key));
            (is_backup || is_shown(key)).then(|| Claim::new(encoders, is_backup))
        });
        claim.ok_or_else(|| match self.ended.read().contains(&shown) {
            true => Error::Ended,
            false if is_starting => Error::Starting,
            false => Error::WrongKey,
        })
    }

    /// The key that an SRT caller with this stream `id` must prove, and what it then is.
    pub(in crate::ingest) fn by_stream_id(&self, id: &str) -> Option<(String, Claim)> {
        // Some encoders write only SRT's own syntax, in which `r` names the resource.
        let fields = id.strip_prefix("#!::").map(|it| it.split(','));
        let id = fields.and_then(|mut it| it.find_map(|it| it.strip_prefix("r="))).unwrap_or(id);
        let (name, role) = id.split_once('/').unwrap_or((id, ""));
        let streams = self.streams.read();
        let (key, encoders) = streams.get(name).or(streams.get(""))?;
        Some((key.clone(), Claim::new(encoders, role == BACKUP)))
    }
}
