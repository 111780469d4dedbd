//! Parents that fell silent, in case the silence was our own. See `journal/98-peer-exchange.md`.
//!
//! NAT mappings and data channels outlast a short outage. So a viewer that has lost every parent
//! calls the same ones again, and is back one round trip after its line is, with no tracker's help.
//! One that changes rendition calls them too.

use std::collections::VecDeque;

use crate::webrtc::CHANNEL_IDLE_TIME;
use crate::{Instant, PeerAddress};

/// This leaves room for those that a tracker names meanwhile.
const MOST: usize = 16;

/// Each with when it was last heard, latest first.
#[derive(Clone, Default)]
pub(super) struct FormerParents(VecDeque<(PeerAddress, Instant)>);

impl FormerParents {
    pub fn add(&mut self, parent: PeerAddress, heard: Instant) {
        self.0.retain(|&(it, _)| it != parent);
        self.0.truncate(MOST - 1);
        self.0.push_front((parent, heard));
    }

    /// Those that can still be reached without an introduction.
    pub fn reachable(&self, now: Instant) -> impl Iterator<Item = PeerAddress> {
        self.0.iter().filter(move |it| now - it.1 < CHANNEL_IDLE_TIME).map(|it| it.0)
    }
}
