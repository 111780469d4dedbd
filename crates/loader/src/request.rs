//! What a player asks for, and what in the store may answer it.

use std::ops::Range;

use swarmcast_proto::{Instant, TimeDelta};

use crate::names::{Address, hash_of};
use crate::store::{Store, StoredObject};

/// One of a player's media playlists.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Track {
    /// It is a variant stream's own, and not sound with a playlist apart.
    pub is_main: bool,
    /// Tells it from the others of its kind.
    pub number: u32,
}

/// A segment or a part of a live playlist. The swarm has no other.
#[derive(Clone, Debug)]
pub struct Wanted {
    /// As the URL standard writes it.
    pub url: String,
    /// Which bytes there, if not all.
    pub range: Option<Range<u64>>,
    /// The playlist that lists it.
    pub track: Track,
    /// How many discontinuities come before it.
    pub timeline: u32,
    /// How long it plays for.
    pub duration: TimeDelta,
    /// How much the playlist lists after it.
    pub behind_edge: TimeDelta,
    /// The playlist's target duration.
    pub target: TimeDelta,
    /// The `BANDWIDTH` of its variant stream in bit/s, or 0 if that is not known.
    pub bandwidth: u32,
    /// The player chooses its own quality, and is below the best.
    pub could_rise: bool,
}

/// What one segment that agrees with the CDN's vouches for.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) enum Scope {
    /// Whole paths, which mean the same in every stream.
    AnyStream,
    /// What is in one folder, and between the same two discontinuities, comes from one source.
    Folder { root: Address, timeline: u32 },
}

#[derive(Clone)]
pub(crate) struct Request {
    pub wanted: Wanted,
    pub address: Address,
    /// Those under which the swarm's copy may be used, the more exact first.
    pub names: Vec<String>,
    pub scope: Scope,
    pub asked_at: Instant,
    pub must_use_cdn: bool,
}

impl Request {
    /// What the swarm has brought of it.
    pub fn find<'a>(&self, store: &'a Store) -> Option<&'a StoredObject> {
        store.find(&self.names).filter(|it| !self.must_use_cdn && !it.bytes.is_empty())
    }

    /// Whether `object` may be an earlier one of that name, as when it came well before the playlist listed this.
    pub fn may_be_earlier(&self, object: &StoredObject, store: &Store) -> bool {
        let listed_at = self.asked_at - self.wanted.behind_edge;
        store.has_reused_name || object.began_at < listed_at - self.wanted.target
    }

    /// Whether some of `object` must be compared with the CDN's copy.
    pub fn doubts(&self, object: &StoredObject, store: &Store) -> bool {
        // Another folder than the origin's may differ by a token, or be another match's.
        let may_be_other_match = match (&self.scope, store.root_hash) {
            (Scope::Folder { root, .. }, Some(origins)) => origins != hash_of(&root.path),
            _ => false,
        };
        may_be_other_match
            || self.address.may_be_other_video(&object.name)
            || self.may_be_earlier(object, store)
    }
}
