//! Has each match's old video copied from the other server, one match at a time. Otherwise a server that
//! returns on an old or empty disk would lack a replay until somebody asked it for that. See journal 1828.

use std::collections::BTreeMap;

use swarmcast_node::clock;
use swarmcast_proto::{Instant, TimeDelta};
use swarmcast_server::rewind::Rewind;

use super::catalogue::StreamId;

/// A match that has been looked at stays indexed for half an hour, on both servers. So the next waits
/// for this part of its length, and about 60 hours of video are indexed at most.
const REST_DIVISOR: i64 = 120;
const LONGEST_REST: TimeDelta = TimeDelta::secs(120);
/// For a match of which the other server said nothing.
const RETRY_INTERVAL: TimeDelta = TimeDelta::secs(1_800);

#[derive(Default)]
pub struct ReplayCopies {
    /// When each match last had its turn.
    turns: BTreeMap<StreamId, Instant>,
    next_turn: Option<Instant>,
}

impl ReplayCopies {
    /// Call it a few times a second, with the matches that have had any video.
    pub fn update<'a>(&mut self, mut matches: impl Iterator<Item = (&'a StreamId, &'a Rewind)>) {
        let now = clock::now();
        if Some(now) < self.next_turn {
            return;
        }
        self.turns.retain(|_, at| now - *at < RETRY_INTERVAL);
        if let Some((id, rewind)) =
            matches.find(|(id, it)| !it.is_whole() && !self.turns.contains_key(id))
            && let Some(length) = rewind.catch_up()
        {
            self.turns.insert(id.clone(), now);
            self.next_turn = Some(now + (length / REST_DIVISOR).min(LONGEST_REST));
        }
    }
}
