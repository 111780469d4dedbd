//! Which entries of a media playlist are new, and what they are called in the swarm.

use std::collections::{BTreeSet, VecDeque};

use swarmcast_proto::{Instant, TimeDelta};
use url::Url;

use super::playlist::{Entry, Playlist};
use super::queries::Queries;

/// How many entries are remembered, to know a stale copy of the playlist by.
const REMEMBERED: usize = 256;
/// A playlist that stays behind for this many target durations is no stale copy: its packager has
/// started again, and is using the same names.
const STALE_TARGETS: f64 = 2.0;
/// Names tell nothing for this long after a playlist has given an entry another.
const DISTRUST: TimeDelta = TimeDelta::secs(600);
/// After falling behind, entries are still fetched if no more than this follows them.
const MAX_BEHIND_S: f64 = 2.0;

/// How far one media playlist has been followed.
pub struct Cursor {
    /// The folder of the playlist that the operator named.
    root: String,
    /// Entries that have been listed, oldest first.
    seen: VecDeque<Key>,
    /// When the playlist last had the newest of those.
    confirmed: Instant,
    /// When it last had that under a new name, as behind a load balancer or with a session in its paths.
    renamed: Instant,
    queries: Queries,
}

/// What tells an entry from others, whatever its query is.
#[derive(Clone, PartialEq, Eq)]
struct Key {
    sequence: u64,
    part: u32,
    name: String,
}

impl Key {
    fn has_place_of(&self, other: &Self) -> bool {
        (self.sequence, self.part) == (other.sequence, other.part)
    }
}

/// What a playlist has added.
#[derive(Debug, Default, PartialEq, Eq)]
pub struct News {
    /// Each entry that is worth fetching, with its name.
    pub entries: Vec<(String, Entry)>,
    /// The playlist did not follow on from the last.
    pub has_jumped: bool,
    /// It followed on by its numbers, but not by its names. Only bytes can show that it is the same.
    pub has_renamed: bool,
    /// It is an old copy, or empty, and so says nothing of the present.
    pub is_behind: bool,
    /// Some that are new are too old to be among the `entries`.
    pub has_skipped: bool,
}

impl Cursor {
    /// `input` is where the playlist that the operator named came from, after any redirection.
    pub fn new(input: &Url) -> Self {
        let root = root_of(input);
        let (seen, queries) = Default::default();
        Self { root, seen, confirmed: Instant::LONG_AGO, renamed: Instant::LONG_AGO, queries }
    }

    /// The same playlist has a new address, as [`Self::new`] takes it.
    pub fn readdress(&mut self, input: &Url) {
        self.root = root_of(input);
    }

    /// Moves on to the end of `playlist`. At first, and after a jump, only its last entry is new.
    pub fn advance(&mut self, now: Instant, playlist: &Playlist) -> News {
        let is_usual = self.queries.judge(now, &playlist.entries);
        let keys = self.keys(&playlist.entries);
        let behind = News { is_behind: true, ..News::default() };
        if keys.is_empty() {
            return behind;
        }
        let patience = TimeDelta::micros(playlist.target.as_micros() as i64).scaled(STALE_TARGETS);
        let newest = self.seen.back();
        let place = newest.and_then(|last| keys.iter().rposition(|it| it.has_place_of(last)));
        let has_renamed = place.is_some_and(|it| Some(&keys[it]) != newest);
        let (first_new, has_jumped) = match place {
            Some(last) => (last + 1, false),
            None if self.is_stale(now, &keys) && now - self.confirmed < patience => return behind,
            None => (keys.len() - 1, !std::mem::take(&mut self.seen).is_empty()),
        };
        if has_renamed {
            self.renamed = now;
            self.seen.pop_back();
            self.seen.push_back(keys[first_new - 1].clone());
        }
        self.confirmed = now;
        let new = &keys[first_new..];
        self.seen.extend(if self.seen.is_empty() { &keys } else { new }.iter().cloned());
        self.seen.drain(..self.seen.len().saturating_sub(REMEMBERED));

        let (mut entries, mut behind_s) = (Vec::new(), 0.0);
        let names = self.names(&playlist.entries, &is_usual);
        for (name, entry) in names.into_iter().zip(&playlist.entries).skip(first_new).rev() {
            if behind_s <= MAX_BEHIND_S {
                entries.insert(0, (name, entry.clone()));
            }
            behind_s += entry.duration.as_secs_f64();
        }
        News {
            has_skipped: entries.len() < new.len(),
            entries,
            has_jumped,
            has_renamed,
            is_behind: false,
        }
    }

    /// Whether a playlist with these `keys` is an old copy of one that has been seen. It may end with
    /// a part that was never seen, since parts are listed only for a few seconds.
    fn is_stale(&self, now: Instant, keys: &[Key]) -> bool {
        let is_old_part = |it: &Key| {
            it.part > 0 && self.seen.back().is_some_and(|last| it.sequence < last.sequence)
        };
        let telling = if keys.last().is_some_and(is_old_part) { keys.len() } else { 1 };
        let trusts_names = self.renamed < now - DISTRUST;
        let is_same = |a: &Key, b: &Key| a.has_place_of(b) && (a.name == b.name || !trusts_names);
        keys.iter().rev().take(telling).any(|it| self.seen.iter().any(|seen| is_same(it, seen)))
    }

    fn keys(&self, entries: &[Entry]) -> Vec<Key> {
        let names = self.names(entries, &vec![true; entries.len()]);
        let names = names.into_iter().map(|it| it.replacen('?', "", 1));
        let key = |(it, name): (&Entry, _)| Key { sequence: it.sequence, part: it.part, name };
        entries.iter().zip(names).map(key).collect()
    }

    /// A name is the whole address but for the root and the query, which is where tokens go.
    /// The query stays only where a host's usual entries cannot be told apart without it.
    /// A bare `?` stands for any other query, or an unusual lack of one. A player doubts those.
    /// `crates/loader/src/names.rs` must agree with this.
    fn names(&self, entries: &[Entry], is_usual: &[bool]) -> Vec<String> {
        // No path has a space, so none can pass for a host.
        let host = |entry: &Entry| entry.url.origin().ascii_serialization() + " ";
        let name = |entry: &Entry, query: &str| {
            let path = entry.url.path();
            let range = entry.range.as_ref().map(|it| format!("#{}-{}", it.start, it.end));
            let path = path.strip_prefix(&self.root).unwrap_or(path);
            [&host(entry), path, query, &range.unwrap_or_default()].concat()
        };
        // One entry alone cannot show that its path is enough.
        if entries.len() == 1 && entries[0].url.query().is_some() {
            return Vec::new();
        }
        let usual = entries.iter().zip(is_usual).filter_map(|(it, usual)| usual.then_some(it));
        let mut bare = BTreeSet::new();
        let repeats = usual.filter(|entry| !bare.insert(name(entry, "")));
        let needing_query: BTreeSet<_> = repeats.map(host).collect();
        let query = |entry: &Entry, is_usual| match entry.url.query() {
            None if is_usual => String::new(),
            Some(query) if is_usual && needing_query.contains(&host(entry)) => format!("?{query}"),
            _ => "?".into(),
        };
        entries.iter().zip(is_usual).map(|(it, &usual)| name(it, &query(it, usual))).collect()
    }
}

/// A path from outside the root, or a query, may hold the origin's own token. Viewers get only its hash.
pub fn without_secrets(name: String) -> String {
    let (host, rest) = name.split_once(' ').unwrap_or_default();
    let (address, range) = rest.split_at(rest.find('#').unwrap_or(rest.len()));
    let (secret, mark) = match address.split_once('?') {
        Some((path, "")) => (path, "?"),
        Some(_) => (address, "?*"),
        None => (address, ""),
    };
    if !secret.starts_with('/') && !secret.contains('?') {
        return name;
    }
    format!("{host} /{}{mark}{range}", hex::encode(hash_of(secret)))
}

/// The folder of a playlist, with its last slash.
pub fn root_of(playlist: &Url) -> String {
    playlist.path().rfind('/').map_or("", |slash| &playlist.path()[..=slash]).into()
}

/// What viewers get in place of a `secret`.
pub fn hash_of(secret: &str) -> [u8; 16] {
    let hash = ring::digest::digest(&ring::digest::SHA256, secret.as_bytes());
    *hash.as_ref().first_chunk().expect("a hash has 32 bytes")
}
