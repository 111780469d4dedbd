//! Whether the swarm carries the player's own stream, and not another that has the same names.
//!
//! Two streams may share a slate or an advertisement, so a segment that agrees with the CDN's vouches only for its
//! [`Scope`]. No sample would do, since they may also share their sound. See journals 1952 and 2900.

use swarmcast_proto::{Instant, TimeDelta};

use crate::names::hides_query;
use crate::request::{Request, Scope};
use crate::store::{Store, StoredObject};

/// The CDN's copy waits this long for the swarm's.
const KEPT: TimeDelta = TimeDelta::secs(10);
/// A player has passed the scopes before these.
const MAX_PROVEN: usize = 64;

/// All that the CDN gave for a request.
struct CdnCopy {
    request: Request,
    bytes: Vec<u8>,
    at: Instant,
}

#[derive(Default)]
pub(crate) struct Proof {
    /// Newest first.
    proven: Vec<Scope>,
    copies: Vec<CdnCopy>,
    /// The link is for another stream, or this viewer's copy has a watermark or a key of its own.
    pub has_mismatched: bool,
}

/// Whether a difference between `object` and the CDN's answer to `request` shows that the streams differ.
/// One advertisement, or one old segment, is no reason to leave the swarm for good.
pub(crate) fn is_telling(object: &StoredObject, request: &Request, store: &Store) -> bool {
    !hides_query(&object.name) && !request.may_be_earlier(object, store)
}

impl Proof {
    /// Whether the swarm may answer for `scope`.
    pub fn covers(&self, scope: &Scope) -> bool {
        let is_proven = match scope {
            Scope::AnyStream => !self.proven.is_empty(),
            folder => self.proven.contains(folder),
        };
        is_proven && !self.has_mismatched
    }

    pub fn add(&mut self, now: Instant, request: Request, bytes: Vec<u8>) {
        self.copies.push(CdnCopy { request, bytes, at: now });
    }

    /// Compares the CDN's copies with what the swarm has brought by `now`.
    pub fn review(&mut self, now: Instant, store: &Store) {
        for CdnCopy { request, bytes, .. } in &self.copies {
            let Some(object) = request.find(store) else { continue };
            let held = object.held.clone();
            // A longer one that begins alike was still being uploaded when the origin fetched it.
            let is_telling_of_scope = request.wanted.track.is_main && held.len() > object.total / 2;
            if bytes.len() < object.total || bytes[held.clone()] != object.bytes[held] {
                self.has_mismatched |= is_telling(object, request, store);
            } else if is_telling_of_scope && bytes.len() == object.total {
                self.proven.insert(0, request.scope.clone());
                self.proven.truncate(MAX_PROVEN);
            }
        }
        let mut copies = std::mem::take(&mut self.copies);
        copies.retain(|it| now - it.at < KEPT && !self.covers(&it.request.scope));
        self.copies = copies;
    }
}
