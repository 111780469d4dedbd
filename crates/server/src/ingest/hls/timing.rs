//! How long playlists are waited for.

use std::time::Duration;

use swarmcast_proto::Instant;

use crate::clock;

pub(super) const PLAYLIST_TIMEOUT: Duration = Duration::from_secs(3);
/// How often a playlist is asked for, unless its server holds requests. Every viewer of the swarm
/// is later by the wait, and a CDN does not notice one client.
pub(super) const POLLS_PER_ENTRY: u32 = 5;
pub(super) const MIN_POLL_INTERVAL: Duration = Duration::from_millis(50);
pub(super) const MAX_POLL_INTERVAL: Duration = Duration::from_millis(250);

pub(super) fn seconds_since(then: Instant) -> f64 {
    (clock::now() - then).as_secs_f64()
}
