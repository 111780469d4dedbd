//! Tells the match's entries from others that their host serves under the same paths. See journal 621.
//!
//! Names leave out the query, since viewers' tokens are there. So an entry whose query might choose
//! other video, such as `9.ts?advertisement=1`, must not be carried as `9.ts`. Nor must one that
//! lacks the match's query. Both are called `9.ts?`, which a player checks. See journal 632.

use std::collections::BTreeMap;

use swarmcast_proto::{Instant, TimeDelta};

use super::playlist::Entry;

/// A host that has had no usual query for longer than advertisements last has a new one.
const FORGET_AFTER: TimeDelta = TimeDelta::secs(600);
/// The queries of no more hosts than this are remembered.
const MAX_HOSTS: usize = 64;

/// What each host's queries have been like, in one media playlist.
#[derive(Default)]
pub struct Queries(BTreeMap<String, Usual>);

struct Usual {
    /// Each key with its value, or with `None` once that has been seen to vary, as a token's does.
    parameters: Vec<(String, Option<String>)>,
    /// The sequence number and path of the newest entry that had such a query.
    newest: (u64, String),
    listed: Instant,
}

impl Queries {
    /// Whether each of a playlist's entries has its host's usual query. That is at first the one of the
    /// host's longest run. Within a run values may change freely, but advertisements begin another.
    pub fn judge(&mut self, now: Instant, entries: &[Entry]) -> Vec<bool> {
        self.0.retain(|_, usual| now - usual.listed < FORGET_AFTER);
        let runs = Vec::from_iter(entries.chunk_by(|before, entry| {
            !entry.follows_break && host(before) == host(entry) && keys(before) == keys(entry)
        }));
        let mut by_length = runs.clone();
        by_length.sort_by_key(|run| std::cmp::Reverse(run.len()));
        for first in by_length.into_iter().map(|run| &run[0]) {
            if self.0.len() < MAX_HOSTS {
                self.0.entry(host(first)).or_insert_with(|| Usual::of(now, first));
            }
        }
        let judge = |run: &[Entry]| {
            let usual = self.0.get_mut(&host(&run[0]));
            vec![usual.is_some_and(|it| it.accepts(now, run)); run.len()]
        };
        runs.into_iter().flat_map(judge).collect()
    }
}

impl Usual {
    fn of(now: Instant, entry: &Entry) -> Self {
        let parameters = parameters(entry).into_iter().map(|(key, it)| (key, Some(it))).collect();
        Self { parameters, newest: place(entry), listed: now }
    }

    /// Learns from a run that begins with the usual query, or that goes on from an entry which had it.
    fn accepts(&mut self, now: Instant, run: &[Entry]) -> bool {
        let first = parameters(&run[0]);
        let has_same_keys = self.parameters.iter().map(|it| &it.0).eq(first.iter().map(|it| &it.0));
        let mut values = self.parameters.iter().zip(&first);
        let fits = has_same_keys
            && values.all(|((_, usual), (_, value))| usual.as_ref().is_none_or(|it| it == value));
        if !fits && !run.iter().any(|entry| place(entry) == self.newest) {
            return false;
        }
        if !has_same_keys {
            *self = Self::of(now, &run[0]);
        }
        for entry in run {
            for ((_, usual), (_, value)) in self.parameters.iter_mut().zip(parameters(entry)) {
                usual.take_if(|usual| *usual != value);
            }
        }
        (self.newest, self.listed) = (place(&run[run.len() - 1]), now);
        true
    }
}

fn host(entry: &Entry) -> String {
    entry.url.origin().ascii_serialization()
}

fn place(entry: &Entry) -> (u64, String) {
    (entry.sequence, entry.url.path().into())
}

/// A query with no `=`, which is a bare token or time, is one value with no key.
fn parameters(entry: &Entry) -> Vec<(String, String)> {
    let pairs = entry.url.query().into_iter().flat_map(|query| query.split('&'));
    let pairs = pairs.map(|pair| pair.split_once('=').unwrap_or(("", pair)));
    let mut pairs = Vec::from_iter(pairs.map(|(key, value)| (key.to_owned(), value.to_owned())));
    pairs.sort_by(|a, b| a.0.cmp(&b.0));
    pairs
}

fn keys(entry: &Entry) -> Vec<String> {
    parameters(entry).into_iter().map(|(key, _)| key).collect()
}
