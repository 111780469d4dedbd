//! Counts those who wait for a lease, for the dashboard. A viewer with no peers joins no other queue.

use std::collections::BTreeMap;
use std::net::SocketAddr;

use super::players::{PlayerRequest, PlayerStage, SILENCE};
use crate::edge::Purpose;
use crate::wire::EdgeDecision;
use crate::{Instant, TimeDelta};

const MOST_VIEWERS: usize = 1 << 16;
/// A viewer that is refused asks again after one to thirty seconds, the later the longer it has waited.
const PATIENCE: (TimeDelta, TimeDelta) = (TimeDelta::secs(4), TimeDelta::secs(45));

/// When each was last refused, and when it is taken to have left.
#[derive(Default)]
pub(super) struct LeaseQueue(BTreeMap<SocketAddr, (Instant, Instant)>);

impl LeaseQueue {
    pub fn note(
        &mut self,
        now: Instant,
        viewer: SocketAddr,
        purpose: Option<Purpose>,
        decision: &EdgeDecision,
    ) {
        let before = self.0.remove(&viewer).map_or(now, |(refused, _)| refused);
        let is_refused = purpose == Some(Purpose::NoPath) && *decision == EdgeDecision::Full;
        if is_refused && self.0.len() < MOST_VIEWERS {
            let patience = (PATIENCE.0 + (now - before) * 2).min(PATIENCE.1);
            self.0.insert(viewer, (now, now + patience));
        }
    }

    /// The same for an HLS player. A newcomer has a new session at each try, so those at one address count as one.
    pub fn note_player(&mut self, now: Instant, request: &PlayerRequest, is_refused: bool) {
        let port = if request.stage == PlayerStage::Joining { 0 } else { request.session as u16 };
        let player = SocketAddr::new(request.address, port);
        self.0.remove(&player);
        if is_refused && self.0.len() < MOST_VIEWERS {
            self.0.insert(player, (now, now + SILENCE));
        }
    }

    /// Those who are still asking.
    pub fn viewers(&mut self, now: Instant) -> impl Iterator<Item = SocketAddr> {
        self.0.retain(|_, &mut (_, gone)| now < gone);
        self.0.keys().copied()
    }
}
